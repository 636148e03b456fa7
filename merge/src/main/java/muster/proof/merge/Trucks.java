package muster.proof.merge;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import muster.proof.crypto.Hash;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.log.RecordRole;

/** Joins a truck's takes to the deliveries that bear its ref, on any key of one kind. */
public final class Trucks {
  private static final Pattern TAKE_ID = Pattern.compile(TakeIds.PREFIX + "[0-9a-f]{16}");

  /** A receipt that has only a date may start that long before its truck left. */
  private static final long EARLIEST_MILLIS = Duration.ofDays(2).toMillis();

  private Trucks() {}

  public static boolean isTake(FieldRecord record) {
    return record.op() == Op.ADD && record.details().role() == RecordRole.TAKE;
  }

  /**
   * The marks of the refs of which it may be a take or a receipt. A take has only a hash of one.
   */
  public static List<String> marksOf(FieldRecord record) {
    String name = record.details().name();
    if (isTake(record)) {
      Matcher start = TAKE_ID.matcher(record.nameOrRequestId().toLowerCase(Locale.ROOT));
      return start.lookingAt() ? List.of(start.group()) : List.of();
    }
    boolean delivers =
        record.op() == Op.ADD
            && !name.isEmpty()
            && !(record.details().row() != null && SerialNumbers.isMade(name))
            && !record.valueText().equals("0")
            && !record.valueText().startsWith("-");
    return delivers ? marksOf(name) : List.of();
  }

  /** Those of the refs that a name may mean. */
  public static List<String> marksOf(String name) {
    if (name.isEmpty()) {
      return List.of();
    }
    String ref = TakeIds.inCapitals(name);
    String stem = SerialNumbers.stemOf(name);
    String other = stem.isEmpty() ? ref : TakeIds.inCapitals(stem);
    return other.equals(ref) ? List.of(markOf(ref)) : List.of(markOf(ref), markOf(other));
  }

  private static String markOf(String ref) {
    return TakeIds.PREFIX + TakeIds.shortHex(ref);
  }

  /**
   * For a delivery with its mark. A depot may send goods on under the waybill that they came by.
   */
  public static boolean isReceipt(FieldRecord add, FieldRecord take) {
    long slackMillis = add.key().equals(take.key()) ? 0 : EARLIEST_MILLIS;
    return add.timeMillis() >= take.timeMillis()
        || Long.compareUnsigned(take.timeMillis() - add.timeMillis(), slackMillis) <= 0;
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
