package muster.hub.index.doubt;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import muster.hub.index.format.FactLabel;
import muster.hub.index.format.ImportBatch;
import muster.hub.index.format.IndexKeys;
import muster.hub.index.format.Posting;
import muster.hub.index.format.RecordAddress;
import muster.hub.index.format.Subtotal;
import muster.hub.index.format.Trait;
import muster.hub.index.judge.AddsAfterCount;
import muster.hub.index.judge.Dependencies;
import muster.hub.index.judge.FactsAtCount;
import muster.hub.index.judge.ListedLogs;
import muster.hub.index.judge.QuerySource;
import muster.hub.index.judge.Selection;
import muster.hub.index.judge.SheetReader;
import muster.hub.index.judge.Verdicts;
import muster.proof.log.FieldRecord;
import muster.proof.log.RecordId;
import muster.proof.log.SheetRow;
import muster.proof.merge.Cause;
import muster.proof.merge.Citations;
import muster.proof.merge.FormLine;
import muster.proof.merge.Moves;
import muster.proof.merge.QueryVersion;
import muster.proof.merge.Report.Status;
import muster.proof.merge.SerialNumbers;
import muster.proof.merge.Series;
import org.jspecify.annotations.Nullable;

/** The selections behind the doubts on a sum's named adds that versions 3 and 4 bring. */
final class WaybillSelections {
  private WaybillSelections() {}

  /** For {@link Cause#UNSURE_NAME}. {@code sharedRefs} is false if no two units share a ref. */
  record UnsureName(AddsAfterCount onTop, QueryVersion version, boolean sharedRefs)
      implements Selection {
    private record Differing(FactLabel label) {}

    @Override
    public Rule ruleFor(byte[] series, Subtotal all, Verdicts verdicts) {
      return all.group().has(Trait.ZERO) ? Rule.NEVER : flaggedNames(onTop, series, all, verdicts);
    }

    @Override
    public boolean includes(Posting add, Verdicts verdicts) {
      ListedLogs covers = onTop.covers();
      if (!isLive(add, verdicts) || (covers != null && covers.has(add, verdicts))) {
        return false;
      }
      FieldRecord record = verdicts.source().read(add.address());
      String name = record.details().name();
      FormLine line = FormLine.of(record);
      boolean plain = SerialNumbers.isPlain(name);
      boolean restsOnTakes =
          version.isAtLeast(QueryVersion.V4) && (sharedRefs || SerialNumbers.isNumberedWord(name));
      return ((!plain || restsOnTakes)
              && differ(
                  add,
                  FactLabel.ofName(add.series(), name),
                  one -> sourceOf(one, verdicts),
                  verdicts)
              && !(plain && verdicts.tracer().holds(new TruckReader.IsSure(record.kind(), name))))
          || (isNamedUnsurely(record)
              && differ(
                  add,
                  FactLabel.ofLine(add.series(), Objects.requireNonNull(line)),
                  one ->
                      isNamedUnsurely(verdicts.source().read(one.address()))
                          ? verdicts.nameOf(one)
                          : "",
                  verdicts));
    }

    private static boolean isNamedUnsurely(FieldRecord add) {
      FormLine line = FormLine.of(add);
      return line != null && SerialNumbers.mayBeNamedOtherwise(line, add);
    }

    private static String sourceOf(Posting add, Verdicts verdicts) {
      return SerialNumbers.sourceOf(
          verdicts.identityOf(add), verdicts.source().read(add.address()));
    }

    /** Whether two live amounts with a label differ in a detail. An empty one is left aside. */
    private static boolean differ(
        Posting add, FactLabel label, Function<Posting, String> detail, Verdicts verdicts) {
      return verdicts
          .tracer()
          .keeping(
              new Differing(label),
              own ->
                  own.tracer()
                          .standingWith(add.series(), label)
                          .filter(one -> !one.has(Trait.ZERO) && isLive(one, own))
                          .map(detail)
                          .filter(text -> !text.isEmpty())
                          .distinct()
                          .limit(2)
                          .count()
                      > 1);
    }
  }

  /** For {@link Cause#PRESUMED_COUNTED}: a sheet had another amount or time under its name. */
  record ChangedSinceCount(AddsAfterCount onTop, QueryVersion version) implements Selection {
    @Override
    public Rule ruleFor(byte[] series, Subtotal all, Verdicts verdicts) {
      return flaggedNames(onTop, series, all, verdicts);
    }

    @Override
    public boolean includes(Posting add, Verdicts verdicts) {
      FieldRecord record = verdicts.source().read(add.address());
      ListedLogs covers = Objects.requireNonNull(onTop.covers());
      return hasOtherAmount(add, record, covers, verdicts)
          || (version.isAtLeast(QueryVersion.V4) && isDatedAfter(add, covers, verdicts));
    }

    private static boolean isDatedAfter(Posting add, ListedLogs covers, Verdicts verdicts) {
      long countedMillis = verdicts.source().read(covers.count()).timeMillis();
      return loadedRowOf(add, verdicts) != null
          && !add.has(Trait.MADE_NAME)
          && add.timeMillis() > countedMillis
          && FactsAtCount.anyOfItsFact(
              add,
              verdicts,
              one ->
                  loadedRowOf(one, verdicts) != null
                      && one.timeMillis() <= countedMillis
                      && verdicts.isLeftOut(add.series(), one.group())
                      && AddsAfterCount.wasThereOrACopy(one, covers, verdicts))
          && isLive(add, verdicts)
          && !covers.has(add, verdicts);
    }

    private boolean hasOtherAmount(
        Posting add, FieldRecord record, ListedLogs covers, Verdicts verdicts) {
      return (record.details().row() != null || record.supersedes().isEmpty())
          && FactsAtCount.anyOfItsFact(
              add,
              verdicts,
              one ->
                  !one.amount().equals(add.amount())
                      && verdicts.isLeftOut(add.series(), one.group())
                      && (!covers.hasItOrACopy(one, verdicts)
                          || AddsAfterCount.wasThereOrACopy(one, covers, verdicts)))
          && isLive(add, verdicts)
          && onTop.takesIn(add, verdicts)
          && !FactsAtCount.anyOfItsFact(
              add,
              verdicts,
              one ->
                  one.amount().equals(add.amount())
                      && AddsAfterCount.wasThereOrACopy(one, covers, verdicts));
    }
  }

  /** For {@link Cause#DROPPED_ROW}. */
  record DroppedRow(AddsAfterCount onTop) implements Selection {
    private record MayBeDropped(Series sheet, long unit, long position)
        implements Dependencies.Condition {
      @Override
      public boolean holdsIn(QuerySource source) {
        return source.sheets().choice(sheet).mayHaveDropped(unit, position);
      }
    }

    @Override
    public Rule ruleFor(byte[] series, Subtotal all, Verdicts verdicts) {
      return all.group().has(Trait.ZERO) ? Rule.NEVER : flaggedNames(onTop, series, all, verdicts);
    }

    @Override
    public boolean includes(Posting add, Verdicts verdicts) {
      if (!onTop.includes(add, verdicts)) {
        return false;
      }
      byte[] series = add.series();
      FactLabel name = FactLabel.ofName(series, verdicts.nameOf(add));
      Set<String> listing = new HashSet<>();
      verdicts
          .tracer()
          .standingWith(series, name)
          .forEach(one -> {
            if (one.isAdd()
                && verdicts.source().batchOf(one.group()) instanceof ImportBatch.Part part
                && !verdicts.isLeftOut(series, one.group())) {
              listing.add(part.row().sheet());
            }
          });
      return verdicts
          .tracer()
          .standingWith(series, name)
          .anyMatch(
              row -> verdicts.isLeftOut(series, row.group()) && isDropped(row, listing, verdicts));
    }

    private static boolean isDropped(Posting leftOut, Set<String> listing, Verdicts verdicts) {
      SheetRow row = loadedRowOf(leftOut, verdicts);
      return row != null
          && !listing.contains(row.sheet())
          && verdicts
              .tracer()
              .holds(
                  new MayBeDropped(
                      SheetReader.seriesOf(IndexKeys.kindOf(leftOut.series()), row),
                      verdicts.source().scope().unitOf(leftOut.segment()),
                      leftOut.position()));
    }
  }

  /** For {@link Cause#ENTERED_TWICE}: the rows whose load is also on record by itself. */
  record CitesAnother(AddsAfterCount onTop, QueryVersion version) implements Selection {
    @Override
    public Rule ruleFor(byte[] series, Subtotal all, Verdicts verdicts) {
      return all.group().has(Trait.NAMED)
              || all.group().has(Trait.TAKE)
              || verdicts.source().batchOf(all.group()) instanceof ImportBatch.Part
          ? onTop.ruleFor(series, all, verdicts).and(Rule.ONLY_IF_FLAGGED)
          : Rule.NEVER;
    }

    @Override
    public boolean includes(Posting row, Verdicts verdicts) {
      boolean citesAnAdd =
          Citations.digestsCitedBy(verdicts.source().read(row.address()), version).stream()
              .flatMap(digest -> bearersOf(row.series(), digest, verdicts).stream())
              .anyMatch(other -> !other.equals(row.address()));
      return (citesAnAdd || onTop.includesCited(row, version, verdicts))
          && onTop.includes(row, verdicts);
    }

    /** Rows that only cite it have its label too, so the search is made once in a read. */
    private List<RecordAddress> bearersOf(byte[] series, String digest, Verdicts verdicts) {
      record Bearers(FactLabel label) {}
      FactLabel label = FactLabel.ofDigest(series, digest);
      return verdicts
          .tracer()
          .keeping(
              new Bearers(label),
              own ->
                  own.tracer()
                      .standingWith(series, label)
                      .filter(one -> one.isAdd() && !one.has(Trait.ZERO) && isLive(one, own))
                      .map(Posting::address)
                      .filter(one ->
                          Citations.digestsNaming(own.source().read(one), version)
                              .anyMatch(digest::equals))
                      .distinct()
                      .limit(2)
                      .toList());
    }
  }

  /** For {@link Cause#ENTERED_TWICE}: its number is also there, written another way. */
  record WrittenOtherwise(AddsAfterCount onTop, QueryVersion version) implements Selection {
    @Override
    public Rule ruleFor(byte[] series, Subtotal all, Verdicts verdicts) {
      return all.group().has(Trait.ZERO) ? Rule.NEVER : flaggedNames(onTop, series, all, verdicts);
    }

    @Override
    public boolean includes(Posting add, Verdicts verdicts) {
      FieldRecord record = verdicts.source().read(add.address());
      String name = record.details().name();
      Predicate<Posting> isTwin =
          other ->
              other.isAdd()
                  && !other.has(Trait.ZERO)
                  && SerialNumbers.mayBeOne(
                      record, verdicts.source().read(other.address()), version)
                  && verdicts.stands(other)
                  && (verdicts.counts(other) || onTop.takesIn(other, verdicts));
      return onTop.includes(add, verdicts)
          && Stream.of(SerialNumbers.stemOf(name), SerialNumbers.numberOf(name))
              .filter(form -> !form.isEmpty())
              .map(form -> FactLabel.ofFold(add.series(), form))
              .anyMatch(label -> verdicts.tracer().anyWith(add.series(), label, false, isTwin));
    }
  }

  /** For {@link Cause#DISPUTED_MOVE}. */
  record DisputedMove(AddsAfterCount onTop) implements Selection {
    @Override
    public Rule ruleFor(byte[] series, Subtotal all, Verdicts verdicts) {
      return all.group().has(Trait.ZERO) ? Rule.NEVER : flaggedNames(onTop, series, all, verdicts);
    }

    @Override
    public boolean includes(Posting add, Verdicts verdicts) {
      IndexedMoves moves = new IndexedMoves(verdicts);
      return !verdicts.source().read(add.address()).supersedes().isEmpty()
          && onTop.includes(add, verdicts)
          && moves.isDisputed(moves.versionAt(add.address()));
    }
  }

  private record IndexedMoves(Verdicts verdicts) implements Moves {
    @Override
    public boolean isElsewhere(RecordId id, Series series) {
      RecordAddress address = verdicts.tracer().find(id);
      return address != null && !Series.of(verdicts.source().read(address)).equals(series);
    }

    @Override
    public @Nullable Version standing(RecordId id) {
      RecordAddress address = verdicts.tracer().find(id);
      return address != null && verdicts.stands(verdicts.source().postingAt(address))
          ? versionAt(address)
          : null;
    }

    @Override
    public Stream<Version> listing(RecordId id) {
      List<RecordAddress> found = new ArrayList<>();
      var _ = verdicts.tracer().any(IndexKeys.superseded(id), link -> !found.add(link.address()));
      return found.stream().filter(verdicts.tracer()::stands).map(this::versionAt);
    }

    @Override
    public Stream<Version> namesakes(Version add) {
      byte[] series = IndexKeys.series(Series.of(add.record()));
      return verdicts
          .tracer()
          .standingWith(series, FactLabel.ofName(series, add.record().details().name()))
          .filter(one -> isLive(one, verdicts))
          .map(one -> versionAt(one.address()));
    }

    Version versionAt(RecordAddress address) {
      return new Version(verdicts.source().idAt(address), verdicts.source().read(address));
    }
  }

  private static Selection.Rule flaggedNames(
      AddsAfterCount onTop, byte[] series, Subtotal all, Verdicts verdicts) {
    return all.group().has(Trait.NAMED)
        ? onTop.ruleFor(series, all, verdicts).and(Selection.Rule.ONLY_IF_FLAGGED)
        : Selection.Rule.NEVER;
  }

  /** Null unless it is a sheet's row that adds something. */
  private static @Nullable SheetRow loadedRowOf(Posting one, Verdicts verdicts) {
    return one.isAdd()
            && !one.has(Trait.ZERO)
            && verdicts.source().batchOf(one.group()) instanceof ImportBatch.Part(SheetRow row)
        ? row
        : null;
  }

  private static boolean isLive(Posting add, Verdicts verdicts) {
    return verdicts.statusByItself(add) == Status.COUNTED;
  }
}
