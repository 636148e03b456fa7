package muster.hub.index.format;

import java.math.BigInteger;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;
import muster.proof.merge.Content;
import org.jspecify.annotations.Nullable;

/**
 * A walk over postings that are written end to end. A posting is what the index keeps of one
 * record: its {@link Group}, its position, and a body. The body is enough to merge values without
 * reading the replica; a {@code log} record needs none.
 */
public final class Postings {
  public static final byte[] NO_BODY = {};

  /** The body of a {@code set} record. The content is left out if it is long. */
  public record Assigned(long timeMillis, Hash root, @Nullable Content content) {
    public Encoder write(Encoder out) {
      return out.i64(timeMillis).hash(root).optional(content, Content::write);
    }

    public static Assigned read(Decoder in) {
      return new Assigned(in.i64(), Hash.read(in), in.optional(Content::read));
    }
  }

  /** The body of an {@code add}, or of several that are folded into the last. A count adds 0. */
  public record Added(long timeMillis, BigInteger sum, long count) {
    public Encoder write(Encoder out) {
      return out.i64(timeMillis).bytes(sum.toByteArray()).varint(count);
    }
  }

  private final byte[] bytes;
  private final Decoder in;
  private int segment;
  private int traits;
  private long batch;
  private int device;
  private long position;
  private int bodyStart;

  public Postings(byte[] bytes, int offset) {
    this.bytes = bytes;
    this.in = new Decoder(bytes, offset, bytes.length - offset);
  }

  public static Encoder write(Encoder out, Group group, long position, byte[] body) {
    return group.write(out).varint(position).bytes(body);
  }

  /** Moves to the next posting, if there is one. */
  public boolean next() {
    if (in.remaining() == 0) {
      return false;
    }
    Group group = Group.read(in);
    segment = group.segment();
    traits = group.traits();
    batch = group.batch();
    device = group.device();
    position = in.varint();
    bodyStart = in.skip(in.count(Integer.MAX_VALUE));
    return true;
  }

  public int segment() {
    return segment;
  }

  public int traits() {
    return traits;
  }

  public long batch() {
    return batch;
  }

  public Group group() {
    return new Group(segment, traits, batch, device);
  }

  public long position() {
    return position;
  }

  /** Whether the record counts at no frontier. It then has no body. */
  public boolean repeat() {
    return Trait.REPEAT.in(traits);
  }

  /** All the postings, of which this one's body is a part. They must not be changed. */
  byte[] bytes() {
    return bytes;
  }

  int bodyStart() {
    return bodyStart;
  }

  int bodyEnd() {
    return in.position();
  }

  public Decoder body() {
    return new Decoder(bytes, bodyStart, bodyEnd() - bodyStart);
  }
}
