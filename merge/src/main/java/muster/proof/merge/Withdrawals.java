package muster.proof.merge;

import java.math.BigInteger;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.RecordId;

/** What a writer means by superseding a record, and what may bring that back. */
public final class Withdrawals {
  private Withdrawals() {}

  /**
   * Whether the writer may think that the add is gone. Earlier releases supersede adds for other
   * reasons, so one that they could have written must have been moved to another key.
   */
  public static boolean isMeant(FieldRecord add, FieldRecord by) {
    return !add.details().name().isEmpty()
        || add.details().row() != null
        || (by.op() == Op.ADD && !Series.of(by).equals(Series.of(add)) && !isOfOldBatch(by));
  }

  /** Whether it puts the sum right by adding the opposite amount. */
  public static boolean isOpposite(FieldRecord add, FieldRecord by) {
    return by.op() == Op.ADD
        && Series.of(by).equals(Series.of(add))
        && new BigInteger(by.valueText()).negate().equals(new BigInteger(add.valueText()));
  }

  /**
   * Whether it adds 0 in another's place or for a phone's files, and so is no report of how a sum
   * stands.
   */
  public static boolean reportsNothing(FieldRecord record, QueryVersion version) {
    return version != QueryVersion.V1
        && record.op() == Op.ADD
        && record.valueText().equals("0")
        && (!record.supersedes().isEmpty()
            || (FileCarriers.hasId(record.requestId()) && !record.details().name().isEmpty()));
  }

  /** Whether an add that supersedes another tells of the same delivery, since it keeps its time. */
  public static boolean isMendedBy(FieldRecord add, FieldRecord by) {
    return by.op() == Op.ADD
        && Series.of(by).equals(Series.of(add))
        && !by.details().name().isEmpty()
        && by.timeMillis() == add.timeMillis();
  }

  /** Whether it is superseded under another name or key, and not just corrected. */
  public static boolean isByAnotherFact(FieldRecord record, FieldRecord by) {
    return !Series.of(by).equals(Series.of(record)) || isRenamedBy(record, by);
  }

  public static boolean isRenamedBy(FieldRecord record, FieldRecord by) {
    return !by.details().name().equals(record.details().name());
  }

  /** Whether a named log entry is meant to be gone. Its own unit may move it, and move it back. */
  public static boolean endsEntry(FieldRecord entry, FieldRecord by, boolean byItsUnit) {
    return byItsUnit ? isRenamedBy(entry, by) : isByAnotherFact(entry, by);
  }

  /** Whether a log entry may be a withdrawn namesake over again, or an edit of that. */
  public static boolean mayRevive(FieldRecord entry, FieldRecord withdrawn) {
    return !entry.supersedes().isEmpty()
        || entry.isProtected()
        || withdrawn.isProtected()
        || Content.of(entry, false).agreesWith(Content.of(withdrawn, false));
  }

  /** Whether a record is a copy of one that came after that report, in the log of either. */
  public static boolean isCarriedPast(FieldRecord copy, RecordId id, FieldRecord report) {
    RecordId origin = copy.details().origin();
    return origin != null
        && copy.details().device() == null
        && report.details().device() == null
        && Stream.of(id, Objects.requireNonNullElse(report.details().origin(), id))
            .anyMatch(own -> own.unit() == origin.unit() && own.position() < origin.position());
  }

  /**
   * The same for a row and for that row written again. An add has its amount, and its name or else
   * its time. Of any other protected row, only the time tells.
   */
  public static Hash markOf(FieldRecord row) {
    Encoder out = new Encoder().i64(row.timeMillis());
    if (row.op() == Op.ADD) {
      String name = row.details().name();
      return Hash.of(
          (name.isEmpty() ? out : new Encoder().i64(0)).text(name).text(row.valueText()));
    }
    return Hash.of(row.isProtected() ? out : Content.of(row, false).writeWhatItSays(out));
  }

  /** Whether the records that supersede a row of a sum were meant to take its amount away. */
  public static boolean endAmount(FieldRecord row, List<FieldRecord> superseders) {
    return row.op() == Op.ADD
        && !row.valueText().equals("0")
        && superseders.stream()
            .anyMatch(by -> row.details().name().isEmpty() || isByAnotherFact(row, by))
        && superseders.stream().noneMatch(by -> isOpposite(row, by));
  }

  private static boolean isOfOldBatch(FieldRecord add) {
    BatchName batch = add.hasSpelledId() ? BatchName.of(Op.ADD, add.requestId()) : null;
    return batch != null && batch.role() != BatchName.Role.TAKE;
  }
}
