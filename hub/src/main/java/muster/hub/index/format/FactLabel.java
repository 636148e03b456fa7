package muster.hub.index.format;

import muster.proof.codec.Bytes;
import muster.proof.codec.Encoder;
import muster.proof.log.RecordId;
import muster.proof.merge.Citations;
import muster.proof.merge.FormLine;
import muster.proof.merge.Subtraction;

/** Something that records of one series may have in common, by which each finds the others. */
public record FactLabel(Bytes bytes) {
  private static final int NAME = 0;
  private static final int FOLD = 1;
  private static final int IDENTITY = 2;
  private static final int REF = 3;
  private static final int FORM = 4;
  private static final int LINE = 5;

  public static FactLabel ofName(byte[] series, String name) {
    return of(start(series, NAME).text(name));
  }

  /** That of the names, and in a sum of the request ids, that look like this text. */
  public static FactLabel ofFold(byte[] series, String text) {
    return ofDigest(series, Citations.digestOf(text));
  }

  /** The same, from what a row cites in place of the text. */
  public static FactLabel ofDigest(byte[] series, String digest) {
    return of(start(series, FOLD).text(digest));
  }

  /** That of the copies of a record. The record itself does not have it. */
  public static FactLabel ofOrigin(byte[] series, RecordId origin) {
    Encoder out = start(series, IDENTITY);
    origin.write(out);
    return of(out);
  }

  /** What those start with whose origins have that unit and position. */
  public static FactLabel ofOriginsAt(byte[] series, Slot slot) {
    return of(start(series, IDENTITY).i64(slot.unit()).varint(slot.position()));
  }

  /** What all of those in a series start with. */
  public static FactLabel ofAnyOrigin(byte[] series) {
    return of(start(series, IDENTITY));
  }

  public static FactLabel ofRef(byte[] series, Subtraction taken) {
    return of(start(series, REF).text(taken.ref()));
  }

  /** That of the old and new readings of one version of a phone's form. */
  public static FactLabel ofForm(byte[] series, FormLine reading) {
    return of(start(series, FORM).text(reading.version()));
  }

  public static FactLabel ofLine(byte[] series, FormLine reading) {
    return of(start(series, LINE).text(reading.line()));
  }

  private static Encoder start(byte[] series, int type) {
    return new Encoder(series.length + 48).raw(series).u8(type);
  }

  private static FactLabel of(Encoder out) {
    return new FactLabel(Bytes.of(out.toByteArray()));
  }
}
