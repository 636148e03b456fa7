package muster.proof.merge;

import java.math.BigInteger;
import java.util.Objects;
import java.util.stream.Stream;
import muster.proof.log.Count;
import muster.proof.log.Op;
import muster.proof.merge.Report.Status;
import muster.proof.scratch.ScratchLists;
import muster.proof.scratch.ScratchTable;

/** The facts of a sum that one count takes in. */
final class CountCoverage {
  private final SeriesRecords sum;
  private final PlacedRecord count;
  private final ListedEntries covers;
  private final ListedEntries checked;
  private final CurrentSheets sheetsThen;
  private final ScratchTable listed;
  private final ScratchTable facts;

  /** The counts that it heeds, by the stems and numbers of the names that they include. */
  private final ScratchLists includersByForm;

  /** The digests by which a row may cite one of those names. */
  private final ScratchTable citable;

  /** The adds that mend one which was there, each with its number of steps. */
  private final ScratchTable mending;

  CountCoverage(SeriesRecords sum, PlacedRecord count) {
    this.sum = sum;
    this.count = count;
    FrontierRecords records = sum.frontier();
    covers = new ListedEntries(records, countOf(count).covers());
    checked = new ListedEntries(records, countOf(count).checked());
    sheetsThen =
        new CurrentSheets(
            records, sum.version() == QueryVersion.V1 ? covers::has : this::coversItOrACopy);
    listed = records.newTable();
    includersByForm = records.newLists();
    citable = records.newTable();
    Stream.concat(sum.counts(), sum.with(Status.REPEAT)).forEach(this::noteListed);
    sum.with(Status.VOID)
        .filter(covers::has)
        .flatMap(one -> sum.readings().keyOf(one, FormLine::isOldReading))
        .forEach(listed::add);
    mending = records.newTable();
    int maxSteps = sum.version() == QueryVersion.V1 ? 0 : UnseenAdds.MAX_RENAMINGS;
    for (int steps = 0; steps < maxSteps && noteMending(steps); ) {
      steps++;
    }
    facts = records.newTable();
    sum.standing()
        .filter(one ->
            one.record().op() == Op.ADD && (wasThereOrACopy(one) || mends(one) || isListed(one)))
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

  /** Whether it is a later version of an add that was there. */
  boolean mends(PlacedRecord add) {
    return !mending.isEmpty() && mending.has(LookupKey.of(add.id()));
  }

  /** Returns whether any new add mends one that is so many steps from one that was there. */
  private boolean noteMending(int steps) {
    boolean[] found = {false};
    sum.standing()
        .filter(one -> one.record().op() == Op.ADD)
        .filter(
            one -> steps == 0 ? wasThereOrACopy(one) : mending.get(LookupKey.of(one.id())) == steps)
        .flatMap(one ->
            sum.frontier()
                .superseding(one)
                .filter(by -> Withdrawals.isMendedBy(one.record(), by.record())))
        .filter(by -> !mends(by))
        .forEach(by -> {
          mending.put(LookupKey.of(by.id()), steps + 1L);
          found[0] = true;
        });
    return found[0];
  }

  /** Whether the count includes a name that looks like the one by which it would include this. */
  boolean includesLookAlike(PlacedRecord add) {
    String name = add.record().nameOrRequestId();
    if (listed.isEmpty() || name.isEmpty()) {
      return false;
    }
    String waybill = sum.version().isAtLeast(QueryVersion.V4) ? add.details().name() : "";
    return listed.has(LookupKey.ofFold(name))
        || SerialNumbers.formsOf(waybill)
            .flatMapToLong(form -> includersByForm.get(LookupKey.of(form)))
            .mapToObj(sum.frontier()::at)
            .flatMap(includer -> countOf(includer).names().stream())
            .anyMatch(included -> SerialNumbers.mayBeOne(included, waybill));
  }

  /** Whether the count includes a name that this row cites. */
  boolean includesCited(PlacedRecord row) {
    return !citable.isEmpty()
        && Citations.digestsForCounts(row.record(), sum.version())
            .anyMatch(digest -> citable.has(LookupKey.of(digest)));
  }

  /** Whether it lies within what the count covers, and its sheet had it then. */
  boolean wasThere(PlacedRecord add) {
    return covers.has(add) && !sheetsThen.leaveOut(add);
  }

  /** Whether it is dated at or before the count, and nobody has said that it came later. */
  boolean isLate(PlacedRecord add) {
    return add.record().timeMillis() <= count.record().timeMillis() && !checked.has(add);
  }

  /** The counted adds that come on top of the count. */
  Stream<PlacedRecord> added() {
    return sum.counted().filter(one -> one.record().op() == Op.ADD && !takesIn(one));
  }

  SummedAdds summedOnTop() {
    return sum.summed().beyond(count);
  }

  BigInteger total() {
    return Stream.concat(added().map(PlacedRecord::amount), summedOnTop().parts().map(Part::sum))
        .reduce(count.amount(), BigInteger::add);
  }

  boolean wasThereOrACopy(PlacedRecord add) {
    return coversItOrACopy(add) && !sheetsThen.leaveOut(add);
  }

  boolean coversItOrACopy(PlacedRecord record) {
    return covers.has(record) || sum.frontier().allCopiesOf(record).anyMatch(covers::has);
  }

  /** Notes what counts include, and the request ids of the repeats that are covered. */
  private void noteListed(PlacedRecord record) {
    if (!record.id().equals(count.id()) && !covers.has(record)) {
      return;
    }
    Status status = sum.statusOf(record);
    if (status == Status.REPEAT) {
      listed.add(LookupKey.of(record.unit(), record.record().requestId()));
    }
    if (status == Status.COUNTED && record.record().op() == Op.COUNT && !sum.isSuperseded(record)) {
      countOf(record).names().forEach(name -> listed.add(LookupKey.of(name)));
      countOf(record).names().forEach(name -> listed.add(LookupKey.ofFold(name)));
      countOf(record).names().stream()
          .flatMap(SerialNumbers::formsOf)
          .forEach(form -> includersByForm.add(LookupKey.of(form), record.address()));
      countOf(record).names().stream()
          .flatMap(Citations::digestsNaming)
          .forEach(digest -> citable.add(LookupKey.of(digest)));
      countOf(record).records().forEach(id -> listed.add(LookupKey.of(id)));
    }
  }

  /** Whether it covers a repeat of the add, or the old reading of its line. */
  boolean coversARetryOf(PlacedRecord add) {
    return !listed.isEmpty()
        && (listed.has(LookupKey.of(add.unit(), add.record().requestId()))
            || sum.readings().keyOf(add, FormLine::isNewReading).anyMatch(listed::has));
  }

  private boolean isListed(PlacedRecord add) {
    return coversARetryOf(add)
        || (!listed.isEmpty()
            && Stream.concat(
                    Stream.of(LookupKey.of(add.record().nameOrRequestId())),
                    add.ids().map(LookupKey::of))
                .anyMatch(listed::has));
  }
}
