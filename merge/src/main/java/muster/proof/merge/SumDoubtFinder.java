package muster.proof.merge;

import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import muster.proof.crypto.Hash;
import muster.proof.log.Op;
import muster.proof.log.RecordRole;
import muster.proof.scratch.ScratchTable;

/** The causes of doubt that only a sum can have, and that name a record. */
public final class SumDoubtFinder {
  private final MergedSum merged;
  private final SeriesRecords sum;
  private final FrontierRecords records;
  private final BiConsumer<Cause, PlacedRecord> found;

  private SumDoubtFinder(MergedSum merged, BiConsumer<Cause, PlacedRecord> found) {
    this.merged = merged;
    this.sum = merged.records();
    this.records = sum.frontier();
    this.found = found;
  }

  static void find(MergedSum merged, BiConsumer<Cause, PlacedRecord> found) {
    SumDoubtFinder finder = new SumDoubtFinder(merged, found);
    finder.findEnteredTwice();
    finder.findIdsThatAreNames();
    finder.findOtherSpellings();
    finder.findStillCounted();
    if (finder.sum.version() != QueryVersion.V1) {
      finder.findDisputedDeliveries();
      merged
          .added()
          .filter(RevivalFinder.inSum(finder.sum))
          .forEach(one -> found.accept(Cause.REVIVED, one));
    }
    if (finder.sum.version().isAtLeast(QueryVersion.V3)) {
      WaybillDoubts.find(merged, found);
    }
    finder.findOldRecords();
    finder.findTakesOfCancelledRefs();
    ImportDoubts.find(merged, found);
    CountCoverage coverage = merged.coverage();
    if (coverage == null) {
      return;
    }
    finder.findRivalCounts();
    finder.findLackedRecords(coverage);
    if (finder.sum.version() == QueryVersion.V1) {
      finder.findCrossings(coverage, _ -> false);
      return;
    }
    UnseenAdds unseen = new UnseenAdds(finder.sum, coverage);
    finder.findCrossings(coverage, unseen::isSecondLoad);
    finder.findLostMoves(coverage);
    unseen.crossing().forEach(one -> found.accept(Cause.CROSSED_COUNT, one));
    unseen.presumed().forEach(one -> found.accept(Cause.PRESUMED_COUNTED, one));
  }

  static boolean isTake(PlacedRecord record) {
    BatchName batch = record.batch();
    return record.details().role() == RecordRole.TAKE
        || record.oldTakeId() != null
        || (batch != null && batch.role() == BatchName.Role.TAKE);
  }

  private void findEnteredTwice() {
    ScratchTable byAny = records.newTable();
    ScratchTable byUnnamed = records.newTable();
    sum.counted()
        .filter(SumDoubtFinder::mayBeEnteredTwice)
        .forEach(one -> {
          Hash entry = entryOf(one);
          byAny.put(entry, byAny.get(entry) + 1);
          if (hasOnlyAnId(one)) {
            byUnnamed.add(entry);
          }
        });
    if (!byUnnamed.isEmpty()) {
      merged
          .added()
          .filter(SumDoubtFinder::mayBeEnteredTwice)
          .filter(one -> byAny.get(entryOf(one)) > 1 && byUnnamed.has(entryOf(one)))
          .forEach(one -> found.accept(Cause.ENTERED_TWICE, one));
    }
  }

  private void findOtherSpellings() {
    CountCoverage coverage = merged.coverage();
    Stream<PlacedRecord> inTheSum =
        coverage == null
            ? merged.added()
            : Stream.concat(merged.added(), sum.standing().filter(coverage::takesIn));
    NameSpellings names = new NameSpellings(records, inTheSum.filter(SumDoubtFinder::isNamedAdd));
    merged
        .added()
        .filter(
            one -> names.hasAnother(one) || (coverage != null && coverage.includesLookAlike(one)))
        .filter(SumDoubtFinder::isOrdinaryAdd)
        .forEach(one -> found.accept(Cause.ENTERED_TWICE, one));
  }

  private void findDisputedDeliveries() {
    merged
        .added()
        .filter(sum.deliveries().disputed())
        .forEach(one -> found.accept(Cause.ENTERED_TWICE, one));
  }

  private void findStillCounted() {
    CountCoverage coverage = merged.coverage();
    sum.live()
        .filter(one -> one.record().op() == Op.ADD && isWithdrawnInVain(one))
        .filter(one -> one.amount().signum() != 0 && (coverage == null || !coverage.takesIn(one)))
        .forEach(one -> found.accept(Cause.STILL_COUNTED, one));
  }

  private boolean isWithdrawnInVain(PlacedRecord add) {
    return records.superseding(add).anyMatch(by -> Withdrawals.isMeant(add.record(), by.record()))
        && records
            .superseding(add)
            .noneMatch(by -> Withdrawals.isOpposite(add.record(), by.record()));
  }

  /** Finds a waybill that one writer gave as an id, as 0.3 advised, and another as a name. */
  private void findIdsThatAreNames() {
    if (sum.counted().noneMatch(SumDoubtFinder::hasOnlyAnId)) {
      return;
    }
    ScratchTable ids = records.newTable();
    ScratchTable names = records.newTable();
    sum.counted().filter(SumDoubtFinder::hasOnlyAnId).forEach(one -> ids.add(entryOf(one)));
    sum.counted().filter(SumDoubtFinder::isNamedAdd).forEach(one -> names.add(namedEntryOf(one)));
    merged
        .added()
        .filter(one ->
            isNamedAdd(one)
                ? ids.has(namedEntryOf(one))
                : hasOnlyAnId(one) && names.has(entryOf(one)))
        .forEach(one -> found.accept(Cause.ENTERED_TWICE, one));
  }

  private static boolean hasOnlyAnId(PlacedRecord record) {
    return mayBeEnteredTwice(record) && record.details().name().isEmpty();
  }

  private static boolean isNamedAdd(PlacedRecord record) {
    return !record.details().name().isEmpty() && isOrdinaryAdd(record);
  }

  private static Hash namedEntryOf(PlacedRecord record) {
    return LookupKey.of(
        record.record().valueText() + " " + Spelling.foldName(record.details().name()));
  }

  private static boolean mayBeEnteredTwice(PlacedRecord record) {
    return !record.record().requestId().isEmpty() && isOrdinaryAdd(record);
  }

  private static boolean isOrdinaryAdd(PlacedRecord record) {
    BatchName batch = record.batch();
    return record.record().op() == Op.ADD
        && record.amount().signum() != 0
        && (batch == null || batch.role() == BatchName.Role.TAKE);
  }

  private static Hash entryOf(PlacedRecord record) {
    return LookupKey.of(
        record.record().valueText() + " " + Spelling.foldName(record.record().requestId()));
  }

  private void findOldRecords() {
    merged
        .added()
        .filter(one ->
            one.batch() instanceof BatchName(var role, _) && role == BatchName.Role.CORRECTION)
        .forEach(one -> found.accept(Cause.OLD_CORRECTION, one));
    if (merged.added().allMatch(one -> one.oldTakeId() == null)) {
      return;
    }
    ScratchTable takes = records.newTable();
    sum.counted().forEach(one -> refOf(one).forEach(ref -> takes.put(ref, takes.get(ref) + 1)));
    merged
        .added()
        .filter(one -> one.oldTakeId() != null && refOf(one).anyMatch(ref -> takes.get(ref) > 1))
        .forEach(one -> found.accept(Cause.ENTERED_TWICE, one));
  }

  /** The decision that a take belongs to, if its request id or its place shows one. */
  private static Stream<Hash> refOf(PlacedRecord record) {
    String requestId = isTake(record) ? record.record().requestId() : "";
    return Stream.ofNullable(
            Subtraction.of(record.unit(), record.record().op(), requestId, record.oldTakeId()))
        .map(take -> LookupKey.of(take.ref()));
  }

  /** Whoever cancelled a ref may not have known that another unit took under it too. */
  private void findTakesOfCancelledRefs() {
    Predicate<PlacedRecord> hasRef = one -> isTake(one) && !one.record().requestId().isEmpty();
    ScratchTable cancelled = records.newTable();
    sum.with(Report.Status.VOID).filter(hasRef).forEach(one -> refsOf(one).forEach(cancelled::add));
    if (!cancelled.isEmpty()) {
      merged
          .added()
          .filter(one -> hasRef.test(one) && isOrdinaryAdd(one))
          .filter(one -> refsOf(one).anyMatch(cancelled::has))
          .forEach(one -> found.accept(Cause.ENTERED_TWICE, one));
    }
  }

  /** A take whose ref has small letters is named by the id that it would have in capitals. */
  private Stream<Hash> refsOf(PlacedRecord take) {
    return sum.version() == QueryVersion.V1
        ? Stream.of(LookupKey.of(take.record().requestId()))
        : Inclusions.textsOf(take.record()).map(LookupKey::ofFold);
  }

  private void findRivalCounts() {
    merged
        .chosen()
        .inDoubt(one -> new CountCoverage(sum, one).total())
        .forEach(one -> found.accept(Cause.RIVAL_COUNTS, one));
  }

  private void findCrossings(CountCoverage coverage, Predicate<PlacedRecord> isSecondLoad) {
    boolean lostRow = hasLostRow(coverage);
    ScratchTable correcting = records.newTable();
    sum.standing()
        .filter(
            one -> one.record().op() == Op.ADD && (coverage.takesIn(one) || coverage.isLate(one)))
        .filter(isSecondLoad.negate())
        .flatMap(records::superseding)
        .forEach(one -> correcting.add(LookupKey.of(one.id())));
    Predicate<PlacedRecord> corrects =
        one ->
            correcting.has(LookupKey.of(one.id()))
                || (one.details().role() == RecordRole.CANCEL
                    && one.record().supersedes().stream()
                        .anyMatch(id -> !records.namesStanding(id, sum.series())));
    coverage
        .added()
        .filter(one ->
            one.amount().signum() == 0
                ? one.details().role() == RecordRole.CANCEL && corrects.test(one)
                : corrects.test(one)
                    || (lostRow && one.details().row() != null)
                    || coverage.isLate(one))
        .forEach(one -> found.accept(Cause.CROSSED_COUNT, one));
  }

  /** Whether a sheet or an old import has dropped a row since the count, which nothing repeats. */
  private boolean hasLostRow(CountCoverage coverage) {
    ScratchTable counted = records.newTable();
    sum.counted()
        .filter(one -> one.record().op() == Op.ADD && !one.details().name().isEmpty())
        .forEach(one -> counted.add(LookupKey.ofFact(one)));
    return sum.standing()
        .anyMatch(one ->
            one.record().op() == Op.ADD
                && one.amount().signum() != 0
                && sum.sheets().leaveOut(one)
                && (coverage.wasThere(one)
                    || (sum.version() != QueryVersion.V1
                        && !coverage.covers().has(one)
                        && coverage.takesIn(one)))
                && !counted.has(LookupKey.ofFact(one)));
  }

  /** Finds the records that were added to the count's amount while it waited, and are now gone. */
  private void findLostMoves(CountCoverage coverage) {
    PlacedRecord count = coverage.count();
    Objects.requireNonNull(count.details().count()).records().stream()
        .map(records::find)
        .filter(Objects::nonNull)
        .filter(one -> one.series().equals(sum.series()) && coverage.covers().has(one))
        .filter(one -> one.record().timeMillis() > count.record().timeMillis())
        .filter(one -> !records.namesStanding(one.id(), sum.series()))
        .forEach(one -> found.accept(Cause.CROSSED_COUNT, one));
  }

  private void findLackedRecords(CountCoverage coverage) {
    ListedEntries covers = coverage.covers();
    if (covers.lacksAny()
        && (sum.standing().anyMatch(covers::mayHave)
            || coverage
                .added()
                .anyMatch(one -> !one.details().name().isEmpty() || one.details().row() != null))) {
      found.accept(Cause.LACKED_RECORDS, coverage.count());
    }
  }
}
