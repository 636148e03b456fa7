package muster.proof.merge;

import java.math.BigInteger;
import java.util.Objects;
import java.util.stream.Stream;
import muster.proof.log.Count;
import muster.proof.log.Op;
import muster.proof.merge.Report.Status;
import muster.proof.scratch.ScratchTable;

/** The facts of a sum that one count takes in. */
final class CountCoverage {
  private final SeriesRecords sum;
  private final PlacedRecord count;
  private final ListedEntries covers;
  private final CurrentSheets sheetsThen;
  private final ScratchTable facts;

  CountCoverage(SeriesRecords sum, PlacedRecord count) {
    this.sum = sum;
    this.count = count;
    FrontierRecords records = sum.frontier();
    covers = new ListedEntries(records, countOf(count).covers());
    sheetsThen = new CurrentSheets(records, covers::has);
    ScratchTable listed = records.newTable();
    Stream.concat(sum.counts(), sum.with(Status.REPEAT)).forEach(one -> noteListed(one, listed));
    facts = records.newTable();
    sum.standing()
        .filter(
            one -> one.record().op() == Op.ADD && (wasThereOrACopy(one) || isListed(one, listed)))
        .forEach(one -> facts.add(LookupKey.ofFact(one)));
  }

  static Count countOf(PlacedRecord count) {
    return Objects.requireNonNull(count.details().count());
  }

  PlacedRecord count() {
    return count;
  }

  ListedEntries covers() {
    return covers;
  }

  boolean takesIn(PlacedRecord add) {
    return facts.has(LookupKey.ofFact(add));
  }

  /** Whether it lies within what the count covers, and its sheet had it then. */
  boolean wasThere(PlacedRecord add) {
    return covers.has(add) && !sheetsThen.leaveOut(add);
  }

  /** The counted adds that come on top of the count. */
  Stream<PlacedRecord> added() {
    return sum.counted().filter(one -> one.record().op() == Op.ADD && !takesIn(one));
  }

  BigInteger total() {
    return added().map(PlacedRecord::amount).reduce(count.amount(), BigInteger::add);
  }

  private boolean wasThereOrACopy(PlacedRecord add) {
    return Stream.concat(Stream.of(add), sum.frontier().allCopiesOf(add)).anyMatch(covers::has)
        && !sheetsThen.leaveOut(add);
  }

  /** Notes what counts include, and the request ids of the repeats that are covered. */
  private void noteListed(PlacedRecord record, ScratchTable listed) {
    if (!record.id().equals(count.id()) && !covers.has(record)) {
      return;
    }
    Status status = sum.statusOf(record);
    if (status == Status.REPEAT) {
      listed.add(LookupKey.of(record.unit(), record.record().requestId()));
    }
    if (status == Status.COUNTED && record.record().op() == Op.COUNT && !sum.isSuperseded(record)) {
      countOf(record).names().forEach(name -> listed.add(LookupKey.of(name)));
      countOf(record).records().forEach(id -> listed.add(LookupKey.of(id)));
    }
  }

  private static boolean isListed(PlacedRecord add, ScratchTable listed) {
    String requestId = add.record().requestId();
    String name = add.details().name().isEmpty() ? requestId : add.details().name();
    return !listed.isEmpty()
        && Stream.of(
                LookupKey.of(name),
                LookupKey.of(add.id()),
                LookupKey.of(add.identity()),
                LookupKey.of(add.unit(), requestId))
            .anyMatch(listed::has);
  }
}
