package muster.hub.index;

import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;

/**
 * The postings of a series that are summed up together.
 *
 * @param traits their {@link Trait}s
 * @param batch the number of their {@link ImportBatch}, or {@link #NO_BATCH}
 */
record Group(int strand, int traits, long batch) {
  static final long NO_BATCH = 0;

  boolean has(Trait trait) {
    return trait.in(traits);
  }

  /** One byte for a record with neither a batch nor a rare trait. */
  Encoder write(Encoder out) {
    out.varint(strand).varint(2L * traits + (batch == NO_BATCH ? 0 : 1));
    return batch == NO_BATCH ? out : out.varint(batch);
  }

  static Group read(Decoder in) {
    int strand = in.count(Integer.MAX_VALUE);
    int flags = in.count(Integer.MAX_VALUE);
    return new Group(strand, flags / 2, flags % 2 == 0 ? NO_BATCH : in.varint());
  }
}
