package muster.proof.merge;

import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import org.jspecify.annotations.Nullable;

/**
 * Which rows of an answer are wanted, and in how much detail. A row is one {@code add} value, one
 * {@code set} value, or one listed record.
 *
 * @param limit the most rows on this page
 * @param blobs whether to carry each blob's bytes, and not only its hash and length
 * @param abridged whether a {@code set} value past {@link #WHOLE_ROW_BYTES} leaves contents out
 * @param after {@link Answer#next()} of the page before; null for the first page
 * @param version the rules by which the rows are worked out
 */
public record Page(
    int limit, boolean blobs, boolean abridged, @Nullable Place after, QueryVersion version) {
  public static final int MAX_LIMIT = 10_000;

  /** A page also ends with the row that takes it to this many bytes. */
  public static final int FULL_BYTES = 1 << 20;

  /** The most that the values and carried blobs of one row come to, on an abridged page. */
  public static final int WHOLE_ROW_BYTES = 4 << 20;

  public static final Page FIRST = first(1_000);

  private static final int BLOBS = 1;
  private static final int ABRIDGED = 2;

  public Page {
    if (limit < 1 || limit > MAX_LIMIT) {
      throw new IllegalArgumentException("a page has 1 to " + MAX_LIMIT + " rows, not " + limit);
    }
  }

  public Page(int limit, boolean blobs, boolean abridged, @Nullable Place after) {
    this(limit, blobs, abridged, after, QueryVersion.LATEST);
  }

  public Page(int limit, boolean blobs, @Nullable Place after) {
    this(limit, blobs, false, after);
  }

  public static Page first(int limit) {
    return new Page(limit, false, null);
  }

  public Page withBlobs() {
    return new Page(limit, true, abridged, after, version);
  }

  public Page abridging() {
    return new Page(limit, blobs, true, after, version);
  }

  public Page startingAfter(Place place) {
    return new Page(limit, blobs, abridged, place, version);
  }

  public Page in(QueryVersion other) {
    return new Page(limit, blobs, abridged, after, other);
  }

  void write(Encoder out) {
    out.varint(limit)
        .u8((blobs ? BLOBS : 0) | (abridged ? ABRIDGED : 0))
        .optional(after, Place::write);
  }

  static Page read(Decoder in, QueryVersion version) {
    int limit = in.count(MAX_LIMIT);
    MalformedException.require(limit > 0, "a page must have room for a row");
    int flags = in.u8();
    MalformedException.require(flags <= (BLOBS | ABRIDGED), "a page has unknown flags");
    return new Page(
        limit, (flags & BLOBS) != 0, (flags & ABRIDGED) != 0, in.optional(Place::read), version);
  }
}
