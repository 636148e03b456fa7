package muster.protocol.sample;

import java.util.List;
import java.util.random.RandomGenerator;
import muster.protocol.replica.Branch;
import muster.protocol.replica.DamagedException;
import muster.protocol.stripe.Custody;
import muster.protocol.stripe.Stripe;

/** How far this hub's columns of one log reach without a gap, and whether another is due. */
final class CodedLog {
  /** A tail is coded once its log has not grown for this long. */
  static final long IDLE_MILLIS = 20_000;

  private static final long RECOUNT_MILLIS = 30_000;
  private static final long SCRUB_MILLIS = 3_600_000;
  private static final int PROBES = 8;

  final long unit;

  /** Before this, the log is left alone. */
  long restUntilMillis;

  private final ColumnStore columnStore;
  private int epoch = -1;
  private long boundary;
  private int fullStripes;
  private long tailTo;
  private long heardTo;
  private boolean walked;
  private int files;
  private long recountAtMillis;
  private long scrubAtMillis;
  private long size;
  private long grewAtMillis;
  private double recordBytes = 700;
  private long probedRecords;

  CodedLog(long unit, ColumnStore columnStore, long nowMillis) {
    this.unit = unit;
    this.columnStore = columnStore;
    this.restUntilMillis = nowMillis;
    this.grewAtMillis = nowMillis;
  }

  /** Where the first stripe starts of which this hub has no full column. */
  long boundary() {
    return boundary;
  }

  /** The first position that no column here covers. */
  long codedTo() {
    return Math.max(boundary, tailTo);
  }

  /** How long the log has been, going by certificates. */
  long certifiedTo() {
    return Math.max(codedTo(), heardTo);
  }

  /** A certificate shows that the log has had this many records. */
  void heard(long records) {
    heardTo = Math.max(heardTo, records);
  }

  int codedStripes() {
    return fullStripes + (tailTo > boundary ? 1 : 0);
  }

  /** A position before {@link #codedTo}, each stripe being as likely however few its records. */
  long anyCodedStripe(RandomGenerator random) {
    List<Long> starts = columnStore.starts(unit).stream().filter(from -> from < codedTo()).toList();
    return starts.isEmpty()
        ? random.nextLong(codedTo())
        : starts.get(random.nextInt(starts.size()));
  }

  /** How many stripes a log of this size has; those that are not yet coded are estimated. */
  long stripes(long records) {
    double bytes = Math.max(0, records - boundary) * recordBytes;
    return fullStripes + (long) Math.ceil(bytes / Stripe.FULL_BYTES);
  }

  long size() {
    return size;
  }

  long unchangedMillis(long nowMillis) {
    return nowMillis - grewAtMillis;
  }

  void observe(long heldSize, long nowMillis) {
    if (heldSize != size) {
      size = heldSize;
      grewAtMillis = nowMillis;
    }
  }

  /** The column store has a new column of this log. */
  void stored(long from) {
    if (from < boundary) {
      rewind();
    }
    walked = false;
  }

  /** Reads the next column, if there is one that has not been checked. False when there is none. */
  boolean walk(int currentEpoch, long nowMillis) {
    if (epoch != currentEpoch || nowMillis >= scrubAtMillis || hasLostFiles(nowMillis)) {
      epoch = currentEpoch;
      scrubAtMillis = nowMillis + SCRUB_MILLIS;
      rewind();
    }
    if (walked) {
      return false;
    }
    Custody custody = columnStore.read(unit, boundary);
    Stripe stripe =
        custody != null && custody.certificate().epoch() == epoch ? custody.stripe() : null;
    tailTo = stripe == null ? boundary : stripe.to();
    if (stripe != null && stripe.isFull()) {
      boundary = stripe.to();
      fullStripes++;
      probedRecords = 0;
    } else {
      walked = true;
      files = codedStripes() == 0 ? 0 : columnStore.starts(unit).size();
      recountAtMillis = nowMillis + RECOUNT_MILLIS;
    }
    return true;
  }

  /** Whether a full stripe seems to lie past the boundary, going by the sizes of a few records. */
  boolean hasFullStripe(Branch branch, RandomGenerator random) {
    long records = branch.size() - boundary;
    if (records >= Math.max(4, 4 * probedRecords)) {
      probedRecords = records;
      try {
        recordBytes =
            random
                .longs(PROBES, boundary, branch.size())
                .map(at -> branch.recordBytes(at) + 2)
                .average()
                .orElseThrow();
      } catch (DamagedException _) {
        return false;
      }
    }
    return records * recordBytes >= Stripe.FULL_BYTES;
  }

  /** Corrects the estimate with a stripe that has been read. */
  void measured(Stripe stripe) {
    probedRecords = stripe.to() - stripe.from();
    // Erring low saves reading the stripe again only to find it a few records short.
    recordBytes = 0.98 * stripe.bytes() / probedRecords;
  }

  boolean hasIdleTail(long nowMillis) {
    return size > codedTo() && unchangedMillis(nowMillis) >= IDLE_MILLIS;
  }

  private boolean hasLostFiles(long nowMillis) {
    if (!walked || files == 0 || nowMillis < recountAtMillis) {
      return false;
    }
    recountAtMillis = nowMillis + RECOUNT_MILLIS;
    return columnStore.starts(unit).size() < files;
  }

  private void rewind() {
    boundary = 0;
    fullStripes = 0;
    tailTo = 0;
    walked = false;
  }
}
