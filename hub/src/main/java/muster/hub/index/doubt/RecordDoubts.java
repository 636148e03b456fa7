package muster.hub.index.doubt;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import muster.hub.index.format.FactLabel;
import muster.hub.index.format.Group;
import muster.hub.index.format.ImportBatch;
import muster.hub.index.format.IndexKeys;
import muster.hub.index.format.Posting;
import muster.hub.index.format.RecordAddress;
import muster.hub.index.format.Slot;
import muster.hub.index.format.Subtotal;
import muster.hub.index.format.Trait;
import muster.hub.index.judge.AddsAfterCount;
import muster.hub.index.judge.ByStatus;
import muster.hub.index.judge.Dependencies;
import muster.hub.index.judge.ListedLogs;
import muster.hub.index.judge.QuerySource;
import muster.hub.index.judge.Selection;
import muster.hub.index.judge.SheetReader;
import muster.hub.index.judge.Verdicts;
import muster.hub.index.scope.GrantScope;
import muster.hub.index.scope.Scope;
import muster.hub.index.store.RequestIds;
import muster.proof.log.OldImport;
import muster.proof.log.Op;
import muster.proof.log.SheetRow;
import muster.proof.merge.Content;
import muster.proof.merge.QueryVersion;
import muster.proof.merge.Report.Status;
import muster.proof.merge.Series;
import muster.proof.merge.Spelling;
import muster.proof.merge.Trucks;
import org.jspecify.annotations.Nullable;

/** The selections of records that are in doubt for a cause that any op can have. */
final class RecordDoubts {
  private RecordDoubts() {}

  /** Whether two records have names that differ, and look the same. */
  static boolean spellOneName(Posting one, Posting other, Verdicts verdicts) {
    String name = verdicts.nameOf(one);
    String otherName = verdicts.nameOf(other);
    return !name.equals(otherName) && Spelling.areAlike(name, otherName);
  }

  /** For {@link Cause#REUSED_ID}. {@code covers} is null unless the series has a count. */
  record ReusedId(@Nullable ListedLogs covers, QueryVersion version) implements Selection {
    @Override
    public Rule ruleFor(byte[] series, Subtotal all, Verdicts verdicts) {
      if (!all.group().has(Trait.HAS_ID)) {
        return Rule.NEVER;
      }
      return covers == null
          ? Rule.ONLY_IF_FLAGGED
          : Rule.ONLY_IF_FLAGGED.and(covers.extentOf(all, verdicts).beyond());
    }

    @Override
    public boolean includes(Posting record, Verdicts verdicts) {
      if (verdicts.stands(record) || (covers != null && covers.has(record, verdicts))) {
        return false;
      }
      boolean clashes =
          record.has(Trait.REPEAT)
              ? record.has(Trait.REUSES_ID)
              : verdicts.tracer().isOutranked(record.address(), RequestIds::differs);
      if (!verdicts.isSuperseded(record)) {
        return clashes || takesAgain(record, verdicts);
      }
      Posting first = clashes ? null : firstUseOf(record, verdicts);
      return first != null
          && Arrays.equals(first.series(), record.series())
          && !verdicts.isSuperseded(first);
    }

    /** A unit that was restored may not know that its first take under a ref was cancelled. */
    private boolean takesAgain(Posting repeat, Verdicts verdicts) {
      QuerySource source = verdicts.source();
      if (!version.isAtLeast(QueryVersion.V4)
          || !repeat.has(Trait.TAKE)
          || !Trucks.isTake(source.read(repeat.address()))) {
        return false;
      }
      Posting first = firstUseOf(repeat, verdicts);
      return Arrays.equals(first.series(), repeat.series())
          && verdicts.statusOf(first) == Status.VOID
          && source.read(first.address()).timeMillis()
              != source.read(repeat.address()).timeMillis();
    }

    private static Posting firstUseOf(Posting repeat, Verdicts verdicts) {
      QuerySource source = verdicts.source();
      long unit = source.scope().unitOf(repeat.segment());
      List<RecordAddress> uses =
          RequestIds.firstUses(source.store(), unit, source.read(repeat.address()).requestId());
      uses.forEach(use -> verdicts.tracer().note(new Slot(unit, use.position())));
      GrantScope grants = source.scope().grantsOf(unit);
      Comparator<RecordAddress> byCutOffs =
          Comparator.comparingLong(use -> grants == null ? 0 : -grants.cutOffsOver(use));
      return source.postingAt(
          uses.stream()
              .filter(use -> use.position() < source.scope().standingEnd(use.segment()))
              .min(byCutOffs.thenComparing(source.idOrder()))
              .orElseThrow());
    }
  }

  /** For {@link Cause#NAME_CONFLICT}. */
  record NameConflict(AddsAfterCount onTop, QueryVersion version) implements Selection {
    @Override
    public Rule ruleFor(byte[] series, Subtotal all, Verdicts verdicts) {
      return all.group().has(Trait.NAMED)
          ? onTop.ruleFor(series, all, verdicts).and(Rule.ONLY_IF_FLAGGED)
          : Rule.NEVER;
    }

    @Override
    public boolean includes(Posting record, Verdicts verdicts) {
      if (verdicts.statusByItself(record) != Status.COUNTED) {
        return false;
      }
      QuerySource source = verdicts.source();
      RecordAddress holder = verdicts.holderOfNameOf(record);
      return !holder.equals(record.address())
          && !Content.isSame(source.read(holder), source.read(record.address()), version)
          && !onTop.takesIn(record, verdicts)
          && (!verdicts.isLeftBehind(record)
              || DeliveryVersions.firstOf(record, verdicts)
                  .equals(DeliveryVersions.firstOf(source.postingAt(holder), verdicts)));
    }
  }

  /** For {@link Cause#ENTERED_TWICE} in a log. */
  record LoggedTwice() implements Selection {
    @Override
    public Rule ruleFor(byte[] series, Subtotal all, Verdicts verdicts) {
      return all.group().has(Trait.NAMED)
          ? ByStatus.COUNTED.ruleFor(series, all, verdicts).and(Rule.ONLY_IF_FLAGGED)
          : Rule.NEVER;
    }

    @Override
    public boolean includes(Posting record, Verdicts verdicts) {
      Selection shown = ByStatus.COUNTED_AND_NOT_SUPERSEDED;
      return shown.includes(record, verdicts)
          && verdicts
              .tracer()
              .anyWith(
                  record.series(),
                  FactLabel.ofFold(record.series(), verdicts.nameOf(record)),
                  false,
                  other ->
                      spellOneName(record, other, verdicts) && shown.includes(other, verdicts));
    }
  }

  /**
   * For {@link Cause#EXCLUDED_ROW}, among excluded records. {@code covers} is null unless the
   * series has a count.
   */
  record MissedRows(@Nullable ListedLogs covers) implements Selection {
    private record Inherited(String kind, SheetRow row, long writer)
        implements Dependencies.Condition {
      @Override
      public boolean holdsIn(QuerySource source) {
        return source.sheets().choice(SheetReader.seriesOf(kind, row)).inherits(row, writer);
      }
    }

    @Override
    public Rule ruleFor(byte[] series, Subtotal all, Verdicts verdicts) {
      QuerySource source = verdicts.source();
      long writer = source.scope().unitOf(all.segment());
      if (source.batchOf(all.group()) instanceof ImportBatch.Part(SheetRow row)
          && verdicts.tracer().holds(new Inherited(IndexKeys.kindOf(series), row, writer))) {
        return covers == null ? Rule.UNLESS_FLAGGED : covers.extentOf(all, verdicts).beyond();
      }
      return Rule.NEVER;
    }

    @Override
    public boolean includes(Posting record, Verdicts verdicts) {
      return !isSettled(record, covers, verdicts)
          && !verdicts.anyWithIdentity(record.series(), verdicts.identityOf(record), _ -> true);
    }
  }

  /**
   * For {@link Cause#DENIED_TAKE}, among denied records. {@code covers} is null unless the series
   * has a count.
   */
  record UncoveredTakes(@Nullable ListedLogs covers) implements Selection {
    @Override
    public Rule ruleFor(byte[] series, Subtotal all, Verdicts verdicts) {
      if (!all.group().has(Trait.TAKE)) {
        return Rule.NEVER;
      }
      return covers == null ? Rule.UNLESS_FLAGGED : covers.extentOf(all, verdicts).beyond();
    }

    @Override
    public boolean includes(Posting record, Verdicts verdicts) {
      return covers == null || !covers.has(record, verdicts);
    }
  }

  /** The standing records whose status a unit may have decided whose cut-off is lacking. */
  record OnSuspect(Set<Long> suspects, boolean onlyLeftOut) implements Selection {
    static OnSuspect at(Scope scope) {
      return new OnSuspect(scope.lackingCutOff(), false);
    }

    private record OfSuspect(String kind, long unit, ImportBatch batch)
        implements Dependencies.Condition {
      @Override
      public boolean holdsIn(QuerySource source) {
        return switch (batch) {
          case ImportBatch.Part(SheetRow row) ->
              source.holds(new SuspectSheet(SheetReader.seriesOf(kind, row)));
          case ImportBatch.Old(OldImport old, _) ->
              SheetReader.anyReplacing(
                  source, kind, unit, old, by -> source.scope().lacksCutOff(by.segment()));
        };
      }
    }

    private record SuspectSheet(Series sheet) implements Dependencies.Condition {
      @Override
      public boolean holdsIn(QuerySource source) {
        return source.withSeries(
            sheet, open -> !open.selector().totals(at(source.scope())).isEmpty());
      }
    }

    @Override
    public Rule ruleFor(byte[] series, Subtotal all, Verdicts verdicts) {
      if (onlyLeftOut && !verdicts.isLeftOut(series, all.group())) {
        return Rule.NEVER;
      }
      return ByStatus.STANDING
          .ruleFor(series, all, verdicts)
          .and(
              isSuspect(series, all.group(), verdicts)
                  ? Rule.UNLESS_FLAGGED
                  : Rule.ONLY_IF_FLAGGED);
    }

    @Override
    public boolean includes(Posting record, Verdicts verdicts) {
      Scope scope = verdicts.source().scope();
      return verdicts.stands(record)
          && (isSuspect(record.series(), record.group(), verdicts)
              || verdicts.anySuperseding(record, by -> scope.lacksCutOff(by.address().segment())));
    }

    private static boolean isSuspect(byte[] series, Group group, Verdicts verdicts) {
      Scope scope = verdicts.source().scope();
      ImportBatch batch = verdicts.source().batchOf(group);
      return scope.lacksCutOff(group.segment())
          || (batch != null
              && verdicts
                  .tracer()
                  .holds(
                      new OfSuspect(
                          IndexKeys.kindOf(series), scope.unitOf(group.segment()), batch)));
    }
  }

  /** For {@link Cause#PARTLY_DENIED}, among the denied rows of these sheets. */
  record DeniedRows(Set<String> sheets, @Nullable ListedLogs covers) implements Selection {
    private record Listed(String kind, SheetRow row, long writer)
        implements Dependencies.Condition {
      @Override
      public boolean holdsIn(QuerySource source) {
        return source.sheets().choice(SheetReader.seriesOf(kind, row)).listsOwn(row, writer);
      }
    }

    @Override
    public Rule ruleFor(byte[] series, Subtotal all, Verdicts verdicts) {
      long writer = verdicts.source().scope().unitOf(all.segment());
      return verdicts.source().batchOf(all.group()) instanceof ImportBatch.Part(SheetRow row)
              && sheets.contains(row.sheet())
              && verdicts.tracer().holds(new Listed(IndexKeys.kindOf(series), row, writer))
          ? Rule.MIXED
          : Rule.NEVER;
    }

    @Override
    public boolean includes(Posting record, Verdicts verdicts) {
      return !isSettled(record, covers, verdicts);
    }
  }

  private static boolean isSettled(Posting record, @Nullable ListedLogs covers, Verdicts verdicts) {
    return IndexKeys.opOf(record.series()) == Op.ADD
        ? covers != null && covers.has(record, verdicts)
        : verdicts.isSuperseded(record);
  }
}
