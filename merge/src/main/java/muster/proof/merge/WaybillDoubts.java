package muster.proof.merge;

import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import muster.proof.crypto.Hash;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.scratch.ScratchLists;
import muster.proof.scratch.ScratchTable;
import org.jspecify.annotations.Nullable;

/** The doubts on a sum's named adds that versions 3 and 4 bring. */
final class WaybillDoubts implements Moves {
  private final SeriesRecords sum;
  private final FrontierRecords records;
  private final ScratchLists liveByName;
  private final boolean fourth;

  private WaybillDoubts(SeriesRecords sum) {
    this.sum = sum;
    records = sum.frontier();
    fourth = sum.version().isAtLeast(QueryVersion.V4);
    liveByName = records.newLists();
    live().forEach(one -> liveByName.add(LookupKey.ofFact(one), one.address()));
  }

  static void find(MergedSum merged, BiConsumer<Cause, PlacedRecord> found) {
    WaybillDoubts doubts = new WaybillDoubts(merged.records());
    CountCoverage coverage = merged.coverage();
    Predicate<PlacedRecord> uncovered = one -> coverage == null || !coverage.covers().has(one);
    doubts.unsure().filter(uncovered).forEach(one -> found.accept(Cause.UNSURE_NAME, one));
    if (doubts.fourth) {
      doubts.received().filter(uncovered).forEach(one -> found.accept(Cause.DISPUTED_CANCEL, one));
      doubts.droppedBySheets(merged).forEach(one -> found.accept(Cause.DROPPED_ROW, one));
    }
    Stream.concat(doubts.citingOthers(merged), doubts.writtenOtherwise(merged))
        .forEach(one -> found.accept(Cause.ENTERED_TWICE, one));
    merged
        .added()
        .filter(one -> isNamedAdd(one) && one.amount().signum() != 0)
        .filter(one -> doubts.isDisputed(versionOf(one)))
        .forEach(one -> found.accept(Cause.DISPUTED_MOVE, one));
    if (coverage != null) {
      Stream.concat(doubts.changedSince(coverage), doubts.datedAfter(coverage))
          .forEach(one -> found.accept(Cause.PRESUMED_COUNTED, one));
    }
  }

  /** The added rows whose load is also on record by itself, or in the count. */
  private Stream<PlacedRecord> citingOthers(MergedSum merged) {
    CountCoverage coverage = merged.coverage();
    ScratchLists byDigest = records.newLists();
    sum.live()
        .filter(one -> one.record().op() == Op.ADD && one.amount().signum() != 0)
        .forEach(one ->
            Citations.digestsNaming(one.record(), sum.version())
                .forEach(digest -> byDigest.add(LookupKey.of(digest), one.address())));
    return merged
        .added()
        .filter(row ->
            Citations.digestsCitedBy(row.record(), sum.version()).stream()
                    .flatMapToLong(digest -> byDigest.get(LookupKey.of(digest)))
                    .anyMatch(other -> !records.at(other).id().equals(row.id()))
                || (coverage != null && coverage.includesCited(row)));
  }

  /** The added records whose number is also in the sum, or in its count, written another way. */
  private Stream<PlacedRecord> writtenOtherwise(MergedSum merged) {
    CountCoverage coverage = merged.coverage();
    ScratchTable seen = records.newTable();
    ScratchLists byForm = records.newLists();
    Stream.concat(
            merged.added(), sum.standing().filter(one -> coverage != null && coverage.takesIn(one)))
        .filter(one -> isLoad(one) && seen.add(LookupKey.ofLoad(one)))
        .forEach(one -> {
          String name = one.details().name();
          byForm.add(LookupKey.of(0, SerialNumbers.stemOf(name)), one.address());
          byForm.add(LookupKey.of(1, SerialNumbers.numberOf(name)), one.address());
        });
    return merged
        .added()
        .filter(WaybillDoubts::isLoad)
        .filter(one -> {
          String stem = SerialNumbers.stemOf(one.details().name());
          String number = SerialNumbers.numberOf(one.details().name());
          Stream<Hash> forms =
              Stream.concat(
                  Stream.of(LookupKey.of(0, stem), LookupKey.of(1, stem)),
                  number.isEmpty() ? Stream.empty() : Stream.of(LookupKey.of(0, number)));
          return !stem.isEmpty()
              && forms
                  .flatMapToLong(byForm::get)
                  .mapToObj(other -> records.at(other).record())
                  .anyMatch(other -> SerialNumbers.mayBeOne(one.record(), other, sum.version()));
        });
  }

  /** The cancelled takes whose goods somebody has entered as received. */
  private Stream<PlacedRecord> received() {
    return sum.with(Report.Status.VOID)
        .filter(take -> Trucks.isTake(take.record()))
        .filter(take ->
            records
                .ofTrucks(sum.series().kind(), Trucks.marksOf(take.record()), false)
                .filter(add -> Trucks.isReceipt(add.record(), take.record()))
                .filter(add -> !isAnothers(add.record(), take.record()))
                .filter(add ->
                    records
                        .superseding(take)
                        .noneMatch(by -> Trucks.waives(by.record(), add.record())))
                .anyMatch(add -> !sum.sheets().leaveOut(add) && !records.isPlainlySuperseded(add)));
  }

  private boolean isAnothers(FieldRecord add, FieldRecord take) {
    return records
        .ofTrucks(add.kind(), Trucks.marksOf(add).subList(0, 1), true)
        .anyMatch(other -> Trucks.isAnothers(add, take, other.record()));
  }

  /** The added records under a name that a sheet had, and has no more. */
  private Stream<PlacedRecord> droppedBySheets(MergedSum merged) {
    Supplier<Stream<PlacedRecord>> rows =
        () -> sum.standing().filter(one -> isNamedAdd(one) && one.details().row() != null);
    ScratchTable listed = records.newTable();
    ScratchTable dropped = records.newTable();
    rows.get().filter(row -> !sum.sheets().leaveOut(row)).forEach(row -> listed.add(lineOf(row)));
    rows.get()
        .filter(row -> isLoad(row) && !listed.has(lineOf(row)))
        .filter(
            row -> sum.sheets().of(sheetOf(row)).mayHaveDropped(row.unit(), row.id().position()))
        .forEach(row -> dropped.add(LookupKey.ofFact(row)));
    return merged.added().filter(one -> isLoad(one) && dropped.has(LookupKey.ofFact(one)));
  }

  private Series sheetOf(PlacedRecord row) {
    return CurrentSheets.seriesOf(sum.series().kind(), Objects.requireNonNull(row.details().row()));
  }

  private Hash lineOf(PlacedRecord row) {
    return LookupKey.of(LookupKey.of(sheetOf(row)).hex() + row.details().name());
  }

  private boolean isSure(String name) {
    if (!fourth) {
      return SerialNumbers.isPlain(name);
    }
    return SerialNumbers.isSure(
        name,
        Trucks.marksOf(name).stream()
            .mapToLong(mark ->
                records
                    .ofTrucks(sum.series().kind(), List.of(mark), true)
                    .map(take -> Trucks.dispatcherOf(take.unit(), take.record()))
                    .distinct()
                    .count())
            .max()
            .orElse(0));
  }

  private Stream<PlacedRecord> unsure() {
    Supplier<Stream<PlacedRecord>> loads = () -> live().filter(one -> one.amount().signum() != 0);
    return Stream.concat(
        differing(
                loads,
                one -> one.details().name(),
                one -> SerialNumbers.sourceOf(one.identity(), one.record()))
            .filter(one -> !isSure(one.details().name())),
        differing(
            () -> loads.get().filter(one -> !unsureLineOf(one).isEmpty()),
            WaybillDoubts::unsureLineOf,
            one -> one.details().name()));
  }

  private static String unsureLineOf(PlacedRecord add) {
    FormLine line = FormLine.of(add.record());
    return line != null && SerialNumbers.mayBeNamedOtherwise(line, add.record()) ? line.line() : "";
  }

  /** The records of each group in which two differ in a detail. */
  private Stream<PlacedRecord> differing(
      Supplier<Stream<PlacedRecord>> some,
      Function<PlacedRecord, String> group,
      Function<PlacedRecord, String> detail) {
    ScratchTable seen = records.newTable();
    ScratchTable details = records.newTable();
    some.get()
        .forEach(one -> {
          Hash key = LookupKey.of(group.apply(one));
          if (seen.add(LookupKey.of(key.hex() + detail.apply(one)))) {
            details.put(key, details.get(key) + 1);
          }
        });
    return some.get().filter(one -> details.get(LookupKey.of(group.apply(one))) > 1);
  }

  /** The adds that the count takes in by their names, though a sheet had another amount there. */
  private Stream<PlacedRecord> changedSince(CountCoverage coverage) {
    ScratchTable counted = records.newTable();
    ScratchTable dropped = records.newTable();
    sum.standing()
        .filter(WaybillDoubts::isNamedAdd)
        .forEach(one -> {
          if (coverage.wasThereOrACopy(one)) {
            counted.add(LookupKey.ofLoad(one));
          }
          boolean wasGone = coverage.coversItOrACopy(one) && !coverage.wasThereOrACopy(one);
          if (sum.sheets().leaveOut(one) && !wasGone && dropped.add(LookupKey.ofLoad(one))) {
            dropped.put(LookupKey.ofFact(one), dropped.get(LookupKey.ofFact(one)) + 1);
          }
        });
    Predicate<PlacedRecord> hadOtherAmount =
        one -> dropped.get(LookupKey.ofFact(one)) > (dropped.has(LookupKey.ofLoad(one)) ? 1 : 0);
    return live()
        .filter(one -> one.details().row() != null || one.record().supersedes().isEmpty())
        .filter(one -> coverage.takesIn(one) && !counted.has(LookupKey.ofLoad(one)))
        .filter(hadOtherAmount);
  }

  /** The rows that now say that their goods came after the count, which took them in. */
  private Stream<PlacedRecord> datedAfter(CountCoverage coverage) {
    long countedMillis = coverage.count().record().timeMillis();
    Predicate<PlacedRecord> isRow = one -> fourth && isLoad(one) && one.details().row() != null;
    ScratchTable before = records.newTable();
    sum.standing()
        .filter(one -> isRow.test(one) && one.record().timeMillis() <= countedMillis)
        .filter(one -> sum.sheets().leaveOut(one) && coverage.wasThereOrACopy(one))
        .forEach(one -> before.add(LookupKey.ofFact(one)));
    return live()
        .filter(one -> isRow.test(one) && one.record().timeMillis() > countedMillis)
        .filter(one -> before.has(LookupKey.ofFact(one)) && !coverage.covers().has(one))
        .filter(one -> !SerialNumbers.isMade(one.details().name()));
  }

  @Override
  public boolean isElsewhere(RecordId id, Series series) {
    PlacedRecord held = records.find(id);
    return held == null ? !records.lacks(id) : !held.series().equals(series);
  }

  @Override
  public @Nullable Version standing(RecordId id) {
    PlacedRecord held = records.find(id);
    return held != null && records.stands(held) ? versionOf(held) : null;
  }

  @Override
  public Stream<Version> listing(RecordId id) {
    return records.superseding(id).map(WaybillDoubts::versionOf);
  }

  @Override
  public Stream<Version> namesakes(Version add) {
    return liveByName
        .get(LookupKey.of(add.record().details().name()))
        .mapToObj(address -> versionOf(records.at(address)));
  }

  private Stream<PlacedRecord> live() {
    return sum.live().filter(WaybillDoubts::isNamedAdd);
  }

  private static boolean isNamedAdd(PlacedRecord record) {
    return record.record().op() == Op.ADD && !record.details().name().isEmpty();
  }

  private static boolean isLoad(PlacedRecord record) {
    return isNamedAdd(record) && record.amount().signum() != 0;
  }

  private static Version versionOf(PlacedRecord held) {
    return new Version(held.id(), held.record());
  }
}
