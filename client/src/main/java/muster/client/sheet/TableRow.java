package muster.client.sheet;

import java.util.Comparator;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.log.FieldRecord;

/**
 * A row on its way from a file, or from the log, to be compared or written.
 *
 * @param value canonical JSON
 * @param timeMillis 0 if the file has no times
 * @param name what it counts once under, or ""
 * @param number its line or feature
 * @param cells a hash of all its cells
 * @param tag what the step that sorts it needs to know of it
 */
record TableRow(
    String key, String value, long timeMillis, String name, long number, long cells, int tag) {
  /** Brings a key's rows together, and among those the rows with one name. */
  static final Comparator<TableRow> BY_KEY =
      (one, other) -> {
        int order = one.key.compareTo(other.key);
        order = order != 0 ? order : one.name.compareTo(other.name);
        order = order != 0 ? order : Long.compare(one.timeMillis, other.timeMillis);
        return order != 0 ? order : one.value.compareTo(other.value);
      };

  static TableRow of(FieldRecord record, long timeMillis, int tag) {
    return new TableRow(
        record.key(), record.valueText(), timeMillis, record.details().name(), 0, 0, tag);
  }

  static TableRow read(Decoder in) {
    int limit = 2 * FieldRecord.MAX_BYTES;
    return new TableRow(
        in.text(limit),
        in.text(limit),
        in.i64(),
        in.text(limit),
        in.varint(),
        in.i64(),
        (int) in.i64());
  }

  void write(Encoder out) {
    out.text(key).text(value).i64(timeMillis).text(name).varint(number).i64(cells).i64(tag);
  }

  TableRow named(String other) {
    return new TableRow(key, value, timeMillis, other, number, cells, tag);
  }
}
