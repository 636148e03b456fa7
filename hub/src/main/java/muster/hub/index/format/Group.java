package muster.hub.index.format;

import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.log.Device;
import muster.proof.log.FieldRecord;

/**
 * The postings of a series that are summed up together.
 *
 * @param traits their {@link Trait}s
 * @param batch the number of their {@link ImportBatch}, or {@link #NO_BATCH}
 * @param device the number of their phone, or 0
 */
public record Group(int segment, int traits, long batch, int device) {
  public static final long NO_BATCH = 0;

  Group(int segment, int traits, long batch) {
    this(segment, traits, batch, 0);
  }

  public static Group of(int segment, int traits, long batch, FieldRecord record) {
    Device device = record.details().device();
    return new Group(segment, traits, batch, device == null ? 0 : device.number());
  }

  public boolean has(Trait trait) {
    return trait.in(traits);
  }

  /** One byte for a record with neither a batch nor a rare trait. */
  public Encoder write(Encoder out) {
    out.varint(segment).varint(2L * traits + (batch == NO_BATCH ? 0 : 1));
    if (has(Trait.OF_DEVICE)) {
      out.varint(device);
    }
    return batch == NO_BATCH ? out : out.varint(batch);
  }

  public static Group read(Decoder in) {
    int segment = in.count(Integer.MAX_VALUE);
    int flags = in.count(Integer.MAX_VALUE);
    int device = Trait.OF_DEVICE.in(flags / 2) ? in.count(Device.MAX_NUMBER) : 0;
    return new Group(segment, flags / 2, flags % 2 == 0 ? NO_BATCH : in.varint(), device);
  }
}
