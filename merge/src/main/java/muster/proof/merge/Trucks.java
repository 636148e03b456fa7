package muster.proof.merge;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigInteger;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import muster.proof.crypto.Hash;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.log.RecordRole;
import muster.proof.merge.Refs.Marks;

/** Joins a truck's takes to the deliveries that bear its ref, on any key of one kind. */
public final class Trucks {
  /** A receipt that has only a date may start that long before its truck left. */
  public static final Duration EARLIEST = Duration.ofDays(2);

  private Trucks() {}

  public static boolean isTake(FieldRecord record) {
    return record.op() == Op.ADD && record.details().role() == RecordRole.TAKE;
  }

  /** Those that a take bears, or that a delivery seeks. That of the text itself is the first. */
  public static List<String> marksOf(FieldRecord record) {
    String name = record.details().name();
    if (isTake(record)) {
      return Stream.concat(Refs.markIn(record.nameOrRequestId()), Marks.ofTake(record).borne())
          .distinct()
          .toList();
    }
    boolean delivers =
        record.op() == Op.ADD
            && !name.isEmpty()
            && !(record.details().row() != null && SerialNumbers.isMade(name))
            && !record.valueText().equals("0")
            && !record.valueText().startsWith("-");
    if (!delivers) {
      return List.of();
    }
    Stream<String> sought = Marks.of(name, new BigInteger(record.valueText())).sought();
    // An import joins the columns that name a row, such as a truck's and a line's.
    Stream<String> parts =
        record.details().row() == null || !name.contains("/")
            ? Stream.empty()
            : Stream.of(name.split("/")).filter(part -> !SerialNumbers.numberOf(part).isEmpty());
    return Stream.concat(Stream.concat(Stream.of(name), parts).map(Refs::markOf), sought)
        .distinct()
        .toList();
  }

  /** Those of the takes that may share a receipt with this one. */
  public static List<String> marksSoughtBy(FieldRecord take) {
    return isTake(take) ? Marks.ofTake(take).sought().toList() : List.of();
  }

  /** Those of a name and of its stem. Each has its own dispatchers. */
  public static List<String> marksOf(String name) {
    return Stream.of(name, SerialNumbers.stemOf(name))
        .filter(text -> !text.isEmpty())
        .map(Refs::markOf)
        .distinct()
        .toList();
  }

  /**
   * For a delivery with its mark. A depot may send goods on under the waybill that they came by.
   */
  public static boolean isReceipt(FieldRecord add, FieldRecord take) {
    return add.key().equals(take.key())
        ? add.timeMillis() >= take.timeMillis()
        : isNotLongBefore(add.timeMillis(), take.timeMillis());
  }

  /** Whether one time is later than another, or at most two days earlier. */
  public static boolean isNotLongBefore(long millis, long otherMillis) {
    return millis >= otherMillis
        || Long.compareUnsigned(otherMillis - millis, EARLIEST.toMillis()) <= 0;
  }

  /** Whether a delivery that only may be of {@code take} has the very ref of another truck. */
  public static boolean isAnothers(FieldRecord add, FieldRecord take, FieldRecord other) {
    String mark = Refs.markOf(add.details().name());
    return Refs.markIn(take.nameOrRequestId()).noneMatch(mark::equals)
        && Refs.markIn(other.nameOrRequestId()).anyMatch(mark::equals)
        && isNotLongBefore(other.timeMillis(), take.timeMillis())
        && isNotLongBefore(add.timeMillis(), other.timeMillis());
  }

  /** The blob of a cancellation whose writer says that receipts on these keys are other loads. */
  public static byte[] waiving(List<String> keys) {
    return keys.stream().map(Trucks::waiverOf).collect(Collectors.joining()).getBytes(UTF_8);
  }

  /** For a record that supersedes a take. */
  public static boolean waives(FieldRecord cancel, FieldRecord receipt) {
    return cancel.details().role() == RecordRole.CANCEL
        && new String(cancel.blob(), UTF_8).contains(waiverOf(receipt.key()));
  }

  private static String waiverOf(String key) {
    return Hash.of(key.getBytes(UTF_8)).hex() + "\n";
  }

  /** The unit that first wrote a take. */
  public static long dispatcherOf(long unit, FieldRecord take) {
    RecordId origin = take.details().origin();
    return origin == null ? unit : origin.unit();
  }
}
