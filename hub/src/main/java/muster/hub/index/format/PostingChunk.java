package muster.hub.index.format;

import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;

/**
 * The bytes of a chunk: flags, a number if it is listed, and then {@link Postings}. A reader goes
 * back through the chunks of a series, and the flags tell it where it can stop.
 */
public final class PostingChunk {

  private static final int LISTED = 1;
  private static final int FOLDED = 2;

  private PostingChunk() {}

  /** {@code leaves} is as {@link #leaves} gives it. */
  public static byte[] of(boolean folded, long leaves, byte[] postings) {
    Encoder out =
        new Encoder(1 + postings.length).u8((folded ? FOLDED : 0) | (leaves > 0 ? LISTED : 0));
    return (leaves > 0 ? out.varint(leaves) : out).raw(postings).toByteArray();
  }

  public static int postingsStart(byte[] chunk) {
    if ((chunk[0] & LISTED) == 0) {
      return 1;
    }
    Decoder in = new Decoder(chunk, 1, chunk.length - 1);
    in.varint();
    return in.position();
  }

  /** Whether the series has a {@link Fold} at this chunk's epoch. */
  public static boolean isFolded(byte[] chunk) {
    return (chunk[0] & FOLDED) != 0;
  }

  /**
   * How many leaves the {@code SubtotalTree} has, if the last ends with this chunk. It and the
   * older ones are then each in some {@code SortedPostings} too. Otherwise 0.
   */
  public static long leaves(byte[] chunk) {
    return (chunk[0] & LISTED) == 0 ? 0 : new Decoder(chunk, 1, chunk.length - 1).varint();
  }
}
