package muster.hub.index.judge;

import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import muster.hub.index.format.Group;
import muster.hub.index.format.ImportBatch;
import muster.hub.index.format.IndexKeys;
import muster.hub.index.format.Posting;
import muster.hub.index.format.RecordAddress;
import muster.hub.index.format.Subtotal;
import muster.hub.index.store.SpellingScan;
import muster.proof.cache.BoundedCache;
import muster.proof.log.OldImport;
import muster.proof.log.Op;
import muster.proof.log.SheetRow;
import muster.proof.log.SheetVersion;
import muster.proof.merge.Keys;
import muster.proof.merge.QueryVersion;
import muster.proof.merge.Report;
import muster.proof.merge.Report.Status;
import muster.proof.merge.Series;
import muster.proof.merge.SheetChoice;
import org.jspecify.annotations.Nullable;

/** The current version of each sheet that one read meets, and which batches are void. */
public final class SheetReader {
  private static final int KEPT_BYTES = 4 << 20;
  private static final int BYTES_PER_ITEM = 120;
  private static final int KEPT_SHEETS = 4096;

  /** A sheet as the frontier has it or, unless {@code within} is null, as those records do. */
  private record Known(Series sheet, @Nullable ListedLogs within) {}

  private record LeftOut(String kind, long unit, ImportBatch batch, @Nullable ListedLogs within)
      implements Dependencies.Condition {
    @Override
    public boolean holdsIn(QuerySource source) {
      return switch (batch) {
        case ImportBatch.Part(SheetRow row) ->
            !source.sheets().choice(new Known(seriesOf(kind, row), within)).counts(row);
        case ImportBatch.Old(OldImport old, _) ->
            anyReplacing(source, kind, unit, old, by -> isKnown(source, by, within));
      };
    }
  }

  /** Another sheet of its kind has rows that count, and a name that looks the same. */
  public record HasLookAlike(Series sheet) implements Dependencies.Condition {
    @Override
    public boolean holdsIn(QuerySource source) {
      Keys name = Keys.one(sheet.kind(), sheet.key());
      // Sheets are alike only by their folds, in every version.
      try (var scan = new SpellingScan(source.store(), name, List.of(Op.SHEET), QueryVersion.V3)) {
        return Stream.generate(scan::next)
            .takeWhile(Objects::nonNull)
            .filter(other -> other.kind().equals(sheet.kind()) && !other.equals(sheet))
            .anyMatch(other -> !source.sheets().choice(other).parts().isEmpty());
      }
    }
  }

  /** The version that counts is superseded, by a record that cannot end it. */
  public record IsSuperseded(Series sheet) implements Dependencies.Condition {
    @Override
    public boolean holdsIn(QuerySource source) {
      return source.sheets().choice(sheet).agreeing().stream()
          .map(one -> source.postingAt(Objects.requireNonNull(source.addressOf(one.id()))))
          .anyMatch(source.verdicts()::isSuperseded);
    }
  }

  private record Within(ListedLogs logs) implements Selection {
    @Override
    public Rule ruleFor(byte[] series, Subtotal all, Verdicts verdicts) {
      return ByStatus.STANDING_ONCE
          .ruleFor(series, all, verdicts)
          .and(logs.extentOf(all, verdicts).within());
    }

    @Override
    public boolean includes(Posting record, Verdicts verdicts) {
      return ByStatus.STANDING_ONCE.includes(record, verdicts)
          && logs.hasItOrACopy(record, verdicts);
    }
  }

  private final QuerySource source;
  private final BoundedCache<Known, SheetChoice> choices =
      new BoundedCache<>(KEPT_BYTES, SheetReader::heldBytes);

  private final BoundedCache<Series, Boolean> plain = new BoundedCache<>(KEPT_SHEETS);

  SheetReader(QuerySource source) {
    this.source = source;
  }

  public static Series seriesOf(String kind, SheetRow row) {
    return new Series(kind, row.sheet(), Op.SHEET);
  }

  /**
   * Whether a group is of a part that its sheet's version lacks, or of an old import that is
   * replaced.
   *
   * @param within the records to go by; null for all
   */
  public static boolean leavesOut(
      Verdicts verdicts, byte[] series, Group group, @Nullable ListedLogs within) {
    QuerySource source = verdicts.source();
    ImportBatch batch = source.batchOf(group);
    return batch != null
        && verdicts
            .tracer()
            .holds(
                new LeftOut(
                    IndexKeys.kindOf(series),
                    source.scope().unitOf(group.segment()),
                    batch,
                    within));
  }

  /** Whether a standing sheet record that passes a test replaces what a unit has of an import. */
  public static boolean anyReplacing(
      QuerySource source, String kind, long unit, OldImport old, Predicate<RecordAddress> test) {
    LinkResolver tracer = source.verdicts().tracer();
    return Stream.of(old, new OldImport(unit, old.name()))
        .distinct()
        .anyMatch(one ->
            tracer.any(
                IndexKeys.replacers(kind, one),
                link -> tracer.stands(link.address()) && test.test(link.address())));
  }

  /** Whether it has no rival versions and no look-alike, and is not superseded. */
  public boolean isPlain(Series sheet) {
    return plain.get(
        sheet,
        () ->
            choice(sheet).rivals().isEmpty()
                && !source.holds(new HasLookAlike(sheet))
                && !source.holds(new IsSuperseded(sheet)));
  }

  public SheetChoice choice(Series sheet) {
    return choice(new Known(sheet, null));
  }

  private SheetChoice choice(Known known) {
    return choices.get(
        known, () -> source.withSeries(known.sheet, open -> choose(open, known.within)));
  }

  private SheetChoice choose(OpenSeries sheet, @Nullable ListedLogs within) {
    Selection selection = within == null ? ByStatus.STANDING_ONCE : new Within(within);
    return SheetChoice.among(
        sheet.selector().lastOnEachBranch(selection).stream()
            .filter(last ->
                !source
                    .verdicts()
                    .anySuperseding(
                        source.postingAt(last),
                        by ->
                            IndexKeys.opOf(by.series()) == Op.SHEET
                                && isKnown(source, by.address(), within)))
            .map(last ->
                Report.of(source.idAt(last), source.read(last), false, Status.COUNTED, false))
            .toList(),
        source.version());
  }

  private static boolean isKnown(
      QuerySource source, RecordAddress address, @Nullable ListedLogs within) {
    return within == null || within.hasItOrACopy(source.postingAt(address), source.verdicts());
  }

  private static long heldBytes(SheetChoice choice) {
    long items = 1;
    for (Report candidate : choice.candidates()) {
      SheetVersion sheet = SheetChoice.sheetOf(candidate);
      items += sheet.parts().size() + sheet.follows().size() + sheet.replaces().size();
      items += sheet.sample().size() / 4 + candidate.content().valueBytes() / BYTES_PER_ITEM;
    }
    return items * BYTES_PER_ITEM;
  }
}
