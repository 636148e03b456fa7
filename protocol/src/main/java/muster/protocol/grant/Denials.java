package muster.protocol.grant;

import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.log.Entry;

/**
 * What a unit's grants make of its log.
 *
 * @param log the records that were judged
 * @param bytes what a quota counts of those
 * @param supersedesDenied records that count, but list one that the unit may not supersede
 */
public record Denials(Entry log, long bytes, LogPositions denied, LogPositions supersedesDenied) {
  /** Before any record is judged. */
  public static Denials ofEmptyLog(long unit) {
    return new Denials(Entry.empty(unit), 0, LogPositions.NONE, LogPositions.NONE);
  }

  /** The records that are denied, wholly or in what they supersede. */
  public long count() {
    return denied.count() + supersedesDenied.count();
  }

  /** The position of the last of those, or -1. */
  public long last() {
    return Math.max(denied.last(), supersedesDenied.last());
  }

  public void write(Encoder out) {
    log.write(out);
    denied.write(out.varint(bytes));
    supersedesDenied.write(out);
  }

  public static Denials read(Decoder in) {
    return new Denials(Entry.read(in), in.varint(), LogPositions.read(in), LogPositions.read(in));
  }
}
