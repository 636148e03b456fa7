package muster.proof.merge;

import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import muster.proof.crypto.Hash;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.scratch.ScratchLists;
import muster.proof.scratch.ScratchTable;
import org.jspecify.annotations.Nullable;

/** The doubts on a sum's named adds that version 3 brings. */
final class WaybillDoubts implements Moves {
  private final SeriesRecords sum;
  private final FrontierRecords records;
  private final ScratchLists liveByName;

  private WaybillDoubts(SeriesRecords sum) {
    this.sum = sum;
    records = sum.frontier();
    liveByName = records.newLists();
    live().forEach(one -> liveByName.add(LookupKey.ofFact(one), one.address()));
  }

  static void find(MergedSum merged, BiConsumer<Cause, PlacedRecord> found) {
    WaybillDoubts doubts = new WaybillDoubts(merged.records());
    CountCoverage coverage = merged.coverage();
    doubts
        .unsure()
        .filter(one -> coverage == null || !coverage.covers().has(one))
        .forEach(one -> found.accept(Cause.UNSURE_NAME, one));
    Stream.concat(doubts.citingOthers(merged), doubts.writtenOtherwise(merged))
        .forEach(one -> found.accept(Cause.ENTERED_TWICE, one));
    merged
        .added()
        .filter(one -> isNamedAdd(one) && one.amount().signum() != 0)
        .filter(one -> doubts.isDisputed(versionOf(one)))
        .forEach(one -> found.accept(Cause.DISPUTED_MOVE, one));
    if (coverage != null) {
      doubts.changedSince(coverage).forEach(one -> found.accept(Cause.PRESUMED_COUNTED, one));
    }
  }

  /** The added rows whose load is also on record by itself. */
  private Stream<PlacedRecord> citingOthers(MergedSum merged) {
    ScratchLists byText = records.newLists();
    sum.live()
        .filter(one -> one.record().op() == Op.ADD && one.amount().signum() != 0)
        .forEach(one ->
            Inclusions.textsOf(one.record())
                .forEach(text -> byText.add(LookupKey.ofFold(text), one.address())));
    return merged
        .added()
        .filter(row ->
            Citations.labelsOf(row.record()).stream()
                .flatMapToLong(label -> byText.get(LookupKey.ofFold(label)))
                .anyMatch(other -> !records.at(other).id().equals(row.id())));
  }

  /** The added records whose number is also in the sum, or in its count, with other punctuation. */
  private Stream<PlacedRecord> writtenOtherwise(MergedSum merged) {
    CountCoverage coverage = merged.coverage();
    Predicate<PlacedRecord> isTakenIn = one -> coverage != null && coverage.takesIn(one);
    Function<PlacedRecord, String> stem = one -> SerialNumbers.stemOf(one.details().name());
    return differing(
            () ->
                Stream.concat(merged.added(), sum.standing().filter(isTakenIn))
                    .filter(one ->
                        isNamedAdd(one)
                            && one.amount().signum() != 0
                            && !stem.apply(one).isEmpty()),
            stem,
            one -> one.details().name())
        .filter(isTakenIn.negate());
  }

  private Stream<PlacedRecord> unsure() {
    Supplier<Stream<PlacedRecord>> loads = () -> live().filter(one -> one.amount().signum() != 0);
    return Stream.concat(
        differing(
            () -> loads.get().filter(one -> !SerialNumbers.isPlain(one.details().name())),
            one -> one.details().name(),
            one -> SerialNumbers.sourceOf(one.identity(), one.record())),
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

  private static Version versionOf(PlacedRecord held) {
    return new Version(held.id(), held.record());
  }
}
