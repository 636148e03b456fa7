package muster.client.sheet;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;
import muster.proof.log.FieldRecord;
import muster.proof.merge.Citations;
import org.jspecify.annotations.Nullable;

/**
 * A row on its way from a file, or from the log, to be compared or written.
 *
 * @param value canonical JSON
 * @param timeMillis 0 if it is as old as a file that has no times
 * @param name what it counts once under, or ""
 * @param number its line or feature
 * @param cells a hash of all its cells or, for a row from a log, the unit that wrote it. A report
 *     has the position in this log of its last version, or -1.
 * @param tag what the step that sorts it needs to know of it
 * @param place null unless it is an add that has no name from a column, or cites something
 */
record TableRow(
    String key,
    String value,
    long timeMillis,
    String name,
    long number,
    long cells,
    int tag,
    @Nullable RowPlace place) {
  /** Brings a key's rows together, and among those the rows with one name. */
  static final Comparator<TableRow> BY_KEY =
      (one, other) -> {
        int order = one.key.compareTo(other.key);
        order = order != 0 ? order : one.name.compareTo(other.name);
        order = order != 0 ? order : Long.compare(one.timeMillis, other.timeMillis);
        return order != 0 ? order : one.value.compareTo(other.value);
      };

  static final Comparator<TableRow> BY_FACT =
      Comparator.comparing(TableRow::key).thenComparing(TableRow::name);
  static final Comparator<TableRow> BY_LINE = Comparator.comparingLong(TableRow::number);

  TableRow(
      String key, String value, long timeMillis, String name, long number, long cells, int tag) {
    this(key, value, timeMillis, name, number, cells, tag, null);
  }

  static TableRow of(FieldRecord record, int tag) {
    RowPlace place = record.details().row() == null ? null : RowPlace.decode(record.blob());
    String name = record.details().name();
    return new TableRow(
        record.key(), record.valueText(), record.timeMillis(), name, 0, 0, tag, place);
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
        (int) in.i64(),
        in.bool()
            ? new RowPlace(
                new BigDecimal(in.text(limit)),
                (int) in.i64(),
                (int) in.i64(),
                in.list(Citations.MAX_IN_A_ROW, cell -> cell.text(limit)))
            : null);
  }

  void write(Encoder out) {
    out.text(key).text(value).i64(timeMillis).text(name).varint(number).i64(cells).i64(tag);
    out.bool(place != null);
    if (place != null) {
      out.text(place.order().toPlainString()).i64(place.others()).i64(place.othersWithKey());
      out.list(place.cited(), (cell, to) -> to.text(cell));
    }
  }

  TableRow named(String other) {
    return new TableRow(key, value, timeMillis, other, number, cells, tag, place);
  }

  TableRow namedByHash(Encoder message) {
    return named(
        Base64.getUrlEncoder().encodeToString(Arrays.copyOf(Hash.of(message).toArray(), 15)));
  }

  TableRow valued(String other) {
    return new TableRow(key, other, timeMillis, name, number, cells, tag, place);
  }

  TableRow withCells(long other) {
    return new TableRow(key, value, timeMillis, name, number, other, tag, place);
  }

  TableRow tagged(int other) {
    return new TableRow(key, value, timeMillis, name, number, cells, other, place);
  }

  TableRow at(BigDecimal order) {
    return placed(Objects.requireNonNull(place).at(order));
  }

  TableRow dated(long millis) {
    return new TableRow(key, value, millis, name, number, cells, tag, place);
  }

  TableRow placed(@Nullable RowPlace other) {
    return new TableRow(key, value, timeMillis, name, number, cells, tag, other);
  }

  BigDecimal order() {
    return Objects.requireNonNull(place).order();
  }

  List<String> cited() {
    return place == null ? List.of() : place.cited();
  }

  int otherCells() {
    return Objects.requireNonNull(place).others();
  }

  /** A hash of its key and value, whose low half may be in a sheet's sample. */
  long fingerprint() {
    return Hash.of(new Encoder().text(key).text(value)).w0();
  }

  /** Whether its tag has any of these bits. */
  boolean has(int bits) {
    return (tag & bits) != 0;
  }

  /** Whether it is this earlier row again. Release 0.4.0 hashed the key among the other cells. */
  boolean isCopiedBy(TableRow row) {
    return addsTheSameAs(row)
        && (otherCells() == row.otherCells()
            || otherCells() == Objects.requireNonNull(row.place).othersWithKey());
  }

  boolean addsTheSameAs(TableRow other) {
    return key.equals(other.key) && value.equals(other.value);
  }

  long writer() {
    return cells;
  }
}
