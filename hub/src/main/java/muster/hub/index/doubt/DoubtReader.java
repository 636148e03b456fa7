package muster.hub.index.doubt;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import muster.hub.index.format.Group;
import muster.hub.index.format.ImportBatch;
import muster.hub.index.format.IndexKeys;
import muster.hub.index.format.Posting;
import muster.hub.index.format.RecordAddress;
import muster.hub.index.format.Slot;
import muster.hub.index.format.Trait;
import muster.hub.index.judge.AddsAfterCount;
import muster.hub.index.judge.ByStatus;
import muster.hub.index.judge.FactsAtCount;
import muster.hub.index.judge.ListedLogs;
import muster.hub.index.judge.MissedCopies;
import muster.hub.index.judge.OpenSeries;
import muster.hub.index.judge.QuerySource;
import muster.hub.index.judge.Selection;
import muster.hub.index.judge.Selector;
import muster.hub.index.judge.SheetReader;
import muster.hub.index.judge.Verdicts;
import muster.hub.index.scope.Scope;
import muster.hub.index.store.Relations;
import muster.hub.index.value.DeviceReportReader;
import muster.hub.index.value.HiddenReportReader;
import muster.hub.index.value.SetReader;
import muster.hub.index.value.SumReader;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.log.SheetRow;
import muster.proof.merge.Cause;
import muster.proof.merge.Content;
import muster.proof.merge.Mention;
import muster.proof.merge.PageBuilder;
import muster.proof.merge.Place;
import muster.proof.merge.Query;
import muster.proof.merge.QueryVersion;
import muster.proof.merge.Result;
import muster.proof.merge.Series;

/** Puts on a page the rows that one series gives a {@link Query.Doubts}. */
public final class DoubtReader {
  private final Query.Doubts query;
  private final PageBuilder page;
  private final OpenSeries series;
  private final QuerySource source;
  private final Selector selector;
  private final boolean own;

  /** The first doubted records, and perhaps more. */
  private final Map<RecordAddress, Cause> causes;

  public DoubtReader(Query.Doubts query, PageBuilder page, OpenSeries series) {
    this.query = query;
    this.page = page;
    this.series = series;
    this.source = series.source();
    this.selector = series.selector();
    this.own = query.keys().contains(series.series());
    this.causes = new TreeMap<>(source.idOrder());
  }

  /** False if a series can have no doubt, but as a look-alike, a hidden report or with two ops. */
  public static boolean mayHaveDoubts(QuerySource source, byte[] series) {
    Relations relations = source.relations();
    return !source.scope().lackingCutOff().isEmpty()
        || relations.hasFlags(series)
        || relations.hasKeys(IndexKeys.doubtful(series));
  }

  public void list() {
    switch (series.series().op()) {
      case ADD -> findInSum();
      case SET -> findInSet();
      case LOG -> findInLog();
      case COUNT, SHEET -> {}
    }
    if (series.series().op() != Op.SHEET && !source.scope().lackingCutOff().isEmpty()) {
      findOnSuspects(series.series().op() == Op.SET);
    }
    for (Map.Entry<RecordAddress, Cause> doubt : causes.entrySet()) {
      if (!page.closed()) {
        page.add(
            new Result.Doubt(
                doubt.getValue(), source.report(doubt.getKey(), query.page().blobs())));
      }
    }
  }

  private void findInLog() {
    if (!own) {
      findFirst(Cause.LOOK_ALIKE, ByStatus.COUNTED_AND_NOT_SUPERSEDED);
    } else if (mayHaveDoubts(source, series.key())) {
      findInAnyOp(new AddsAfterCount(null));
      if (isPossible(Cause.ENTERED_TWICE)) {
        findFirst(Cause.ENTERED_TWICE, new RecordDoubts.LoggedTwice());
      }
      if (series.mayHaveFlags()) {
        findFirst(Cause.REVIVED, RevivalReader.Rows.of(series));
        findFirst(Cause.REVIVED, new RevivalReader.Namesakes());
      }
    }
  }

  private void findInSet() {
    SetReader set = new SetReader(series);
    if (own && PlainSeries.isPlain(set)) {
      return;
    }
    List<SetReader.Tip> candidates = set.candidates();
    if (!candidates.isEmpty() && !own) {
      page.add(new Result.Doubt(Cause.LOOK_ALIKE, set.row(candidates, query)));
    } else if (!candidates.isEmpty() && isWholeNumber(set, candidates) && hasSum()) {
      page.add(new Result.Doubt(Cause.TWO_OPS, set.row(candidates, query)));
    }
    if (own && mayHaveDoubts(source, series.key())) {
      findInAnyOp(new AddsAfterCount(null));
      candidates.stream()
          .map(SetReader.Tip::posting)
          .filter(one -> DeviceReportReader.isWithdrawn(one, source.verdicts()))
          .forEach(one -> note(Cause.STILL_COUNTED, one.address()));
      if (!candidates.isEmpty() && series.mayHaveFlags()) {
        RecordAddress winner = winnerOf(candidates).posting().address();
        if (RevivalReader.isRevived(winner, set)) {
          note(Cause.REVIVED, winner);
        }
      }
    }
    if (own) {
      DeviceReportReader.buriedIn(set).forEach(one -> note(Cause.HIDDEN_REPORT, one));
      HiddenReportReader.in(set).forEach(address -> note(Cause.HIDDEN_REPORT, address));
      if (!candidates.isEmpty() && series.mayHaveFlags()) {
        findRevived(winnerOf(candidates).posting().address());
      }
    }
  }

  private void findRevived(RecordAddress winner) {
    FieldRecord again = source.read(winner);
    long unit = source.scope().unitOf(winner.segment());
    if (again.requestId().isEmpty()
        && again.supersedes().isEmpty()
        && selector
            .lastOnEachBranch(
                HiddenReportReader.Settled.RECORDS.without(Trait.OF_DEVICE), one -> one == unit)
            .stream()
            .map(source::read)
            .anyMatch(settled ->
                settled.timeMillis() == again.timeMillis()
                    && Content.mayBeSame(settled, again, source.version()))) {
      note(Cause.HIDDEN_REPORT, winner);
    }
  }

  private static SetReader.Tip winnerOf(List<SetReader.Tip> candidates) {
    return Collections.max(candidates, Comparator.comparing(SetReader.Tip::mention, Mention.RANK));
  }

  private boolean isWholeNumber(SetReader set, List<SetReader.Tip> candidates) {
    return set.contentOf(winnerOf(candidates), false).mayBeWholeNumber(source.version());
  }

  private boolean hasSum() {
    Series sum = new Series(series.series().kind(), series.series().key(), Op.ADD);
    return series.keyMayHave(Op.ADD)
        && source.withSeries(sum, open -> new SumReader(open).value().total().signum() != 0);
  }

  private void findInSum() {
    boolean doubtful = mayHaveDoubts(source, series.key());
    boolean maybeSuperseded = source.relations().hasFlagsOfUnknownSeries();
    if (own && !doubtful && !maybeSuperseded) {
      return;
    }
    SumReader sum = new SumReader(series);
    if (own && PlainSeries.isPlain(series)) {
      return;
    }
    if (!own || series.hasAny(Trait.TAKE)) {
      findInTotal(sum.value());
    }
    AddsAfterCount onTop = sum.onTop();
    if (series.mayHaveFlags()) {
      findFirst(
          Cause.STILL_COUNTED,
          new SumRecordDoubts.StillCounted(onTop, source.relations().hasOrigins(series.key())));

      findDisputedDeliveries(onTop);
    }
    if (!doubtful) {
      return;
    }
    findInAnyOp(onTop);
    if (source.version().isAtLeast(QueryVersion.V3)) {
      findOnWaybills(onTop);
    }
    if (isPossible(Cause.ENTERED_TWICE) || series.hasAny(Trait.OLD_TAKE)) {
      findFirst(Cause.ENTERED_TWICE, new SumRecordDoubts.EnteredTwice(onTop, source.version()));
    }
    if (source.scope().hasGrants()) {
      findDeniedTakes(onTop);
      findFirst(Cause.PARTLY_DENIED, new SumRecordDoubts.HalfMoved(onTop.covers()));
    }
    if (series.hasAny(Trait.OLD_CORRECTION)) {
      findFirst(Cause.OLD_CORRECTION, onTop.with(Trait.OLD_CORRECTION));
    }
    if (series.hasBatches()) {
      new BatchDoubts(series, onTop, this::note).findImports();
    }
    if (series.hasBatches() && series.mayHaveFlags()) {
      findFirst(Cause.REVIVED, RevivalReader.Rows.of(series, onTop));
    }
    if (!sum.counts().isEmpty()) {
      sum.countsInDoubt().forEach(count -> note(Cause.RIVAL_COUNTS, count));
      findAroundCount(sum.counts().getFirst());
    }
  }

  private void findOnWaybills(AddsAfterCount onTop) {
    QueryVersion version = source.version();
    boolean fourth = version.isAtLeast(QueryVersion.V4);
    boolean sharedRefs =
        fourth
            && series.mayHaveFlags()
            && source.relations().hasKeys(IndexKeys.sharedRef(series.series().kind()));
    if (sharedRefs || isPossible(Cause.UNSURE_NAME)) {
      findFirst(Cause.UNSURE_NAME, new WaybillSelections.UnsureName(onTop, version, sharedRefs));
    }
    if (isPossible(Cause.DISPUTED_MOVE)) {
      findFirst(Cause.DISPUTED_MOVE, new WaybillSelections.DisputedMove(onTop));
    }
    if (isPossible(Cause.ENTERED_TWICE)) {
      findFirst(Cause.ENTERED_TWICE, new WaybillSelections.WrittenOtherwise(onTop, version));

      findFirst(Cause.ENTERED_TWICE, new WaybillSelections.CitesAnother(onTop, version));
    }
    if (onTop.count() != null && series.hasBatches()) {
      findFirst(Cause.PRESUMED_COUNTED, new WaybillSelections.ChangedSinceCount(onTop, version));
    }
    if (fourth && series.hasBatches() && series.mayHaveFlags()) {
      findFirst(Cause.DROPPED_ROW, new WaybillSelections.DroppedRow(onTop));
    }
    if (fourth && series.hasAny(Trait.TAKE)) {
      selector
          .first(new TruckReader.Cancelled(onTop.covers()), pageStart(), Integer.MAX_VALUE)
          .addresses()
          .filter(take -> TruckReader.isReceived(take, source))
          .forEach(take -> note(Cause.DISPUTED_CANCEL, take));
    }
  }

  private void findDisputedDeliveries(AddsAfterCount onTop) {
    noteDisputed(
        new SumRecordDoubts.Renamed(onTop, source.relations().hasOrigins(series.key())), onTop);
    if (isPossible(Cause.ENTERED_TWICE)) {
      noteDisputed(new SumRecordDoubts.ReadTwice(onTop), onTop);
    }
  }

  private void noteDisputed(Selection versions, AddsAfterCount onTop) {
    selector
        .first(versions, Slot.of(null), Integer.MAX_VALUE)
        .addresses()
        .map(add -> DeliveryVersions.firstOf(source.postingAt(add), source.verdicts()))
        .distinct()
        .flatMap(first ->
            DeliveryVersions.disputedWith(source.postingAt(first), onTop, source.verdicts())
                .stream())
        .forEach(one -> note(Cause.ENTERED_TWICE, one));
  }

  private void findDeniedTakes(AddsAfterCount onTop) {
    Selection takes = new RecordDoubts.UncoveredTakes(onTop.covers());
    selector
        .firstDenied(takes, pageStart(), slotsWanted())
        .addresses()
        .forEach(take -> note(Cause.DENIED_TAKE, take));
  }

  private void findInTotal(Result.Sum value) {
    int sign = value.total().signum();
    if (!own && sign != 0) {
      page.add(new Result.Doubt(Cause.LOOK_ALIKE, value));
    } else if (own && sign < 0 && hasAny(ByStatus.STANDING.with(Trait.TAKE))) {
      page.add(new Result.Doubt(Cause.OVERDRAWN, value));
    }
  }

  private void findAroundCount(RecordAddress count) {
    ListedLogs covers = new ListedLogs(count, false);
    boolean lostRow = series.hasBatches() && hasAny(new SumRecordDoubts.LostRows(covers));
    FactsAtCount facts = new FactsAtCount(count, source.read(count).timeMillis());
    findFirst(Cause.CROSSED_COUNT, new SumRecordDoubts.Crossing(facts, lostRow));
    findFirst(Cause.PRESUMED_COUNTED, new FactsAtCount.Presumed(facts));
    findLostMoves(source.read(count), covers);
    if (covers.lacksAny(source.verdicts())
        && (hasAny(new SumRecordDoubts.MaybeCovered(covers)) || hasNameOrRowOnTop(count))) {
      note(Cause.LACKED_RECORDS, count);
    }
  }

  private void findLostMoves(FieldRecord count, ListedLogs covers) {
    Verdicts verdicts = source.verdicts();
    for (RecordId id : Objects.requireNonNull(count.details().count()).records()) {
      Posting move = verdicts.tracer().find(series.key(), id);
      if (move != null
          && source.read(move.address()).timeMillis() > count.timeMillis()
          && !SumRecordDoubts.Crossing.namesStanding(series.key(), id, verdicts)
          && covers.has(move, verdicts)) {
        note(Cause.CROSSED_COUNT, move.address());
      }
    }
  }

  private boolean hasNameOrRowOnTop(RecordAddress count) {
    return selector.totalsByGroup(new AddsAfterCount(count)).keySet().stream()
        .anyMatch(
            group -> group.has(Trait.NAMED) || source.batchOf(group) instanceof ImportBatch.Part);
  }

  private void findInAnyOp(AddsAfterCount onTop) {
    if (series.mayHaveFlags()) {
      findFirst(Cause.REUSED_ID, new RecordDoubts.ReusedId(onTop.covers(), source.version()));
    }
    if (source.version().isAtLeast(QueryVersion.V4)
        && source.relations().hasOrigins(series.key())) {
      findFirst(Cause.UNMATCHED_ID, new MissedCopies(onTop.covers()));
    }
    if (isPossible(Cause.NAME_CONFLICT)) {
      findFirst(Cause.NAME_CONFLICT, new RecordDoubts.NameConflict(onTop, source.version()));
    }
    if (series.series().op() != Op.ADD || series.hasBatches()) {
      BatchDoubts batches = new BatchDoubts(series, onTop, this::note);
      batches.findRivalVersions();
      batches.findFirstRow(Cause.IMPORTED_TWICE, SheetReader.HasLookAlike::new);
      batches.findFirstRow(Cause.STILL_COUNTED, SheetReader.IsSuperseded::new);
    }
    selector
        .firstExcluded(new RecordDoubts.MissedRows(onTop.covers()), pageStart(), slotsWanted())
        .addresses()
        .forEach(row -> note(Cause.EXCLUDED_ROW, row));
    if (source.scope().hasGrants()) {
      findDeniedRows(onTop);
    }
  }

  private void findDeniedRows(AddsAfterCount onTop) {
    if (selector.lastDeniedOfEachUnit().isEmpty()) {
      return;
    }
    Set<String> displaced = new HashSet<>();
    for (Group group : selector.totalsByGroup(ByStatus.STANDING).keySet()) {
      if (source.batchOf(group) instanceof ImportBatch.Part(SheetRow row)
          && source.verdicts().isLeftOut(series.key(), group)) {
        displaced.add(row.sheet());
      }
    }
    selector
        .firstDenied(
            new RecordDoubts.DeniedRows(displaced, onTop.covers()), pageStart(), slotsWanted())
        .addresses()
        .forEach(row -> note(Cause.PARTLY_DENIED, row));
  }

  private void findOnSuspects(boolean set) {
    Scope scope = source.scope();
    Selection onSuspect = new RecordDoubts.OnSuspect(scope.lackingCutOff(), set);
    selector.totals(onSuspect).values().stream()
        .map(some -> new RecordAddress(some.segment(), some.first()))
        .min(source.idOrder())
        .ifPresent(address -> note(Cause.LACKED_CUT_OFF, address));
    for (SetReader.Tip tip : set ? new SetReader(series).tips() : List.<SetReader.Tip>of()) {
      RecordAddress address = tip.posting().address();
      Posting last = Objects.requireNonNull(source.postingAt(address));
      Verdicts verdicts = source.verdicts();
      if (onSuspect.includes(last, verdicts)
          && !verdicts.anySuperseding(last, by -> !scope.lacksCutOff(by.address().segment()))) {
        note(Cause.LACKED_CUT_OFF, address);
      }
    }
  }

  private boolean isPossible(Cause cause) {
    return source.relations().hasKeys(IndexKeys.possible(series.key(), cause));
  }

  private boolean hasAny(Selection selection) {
    return !selector.totals(selection).isEmpty();
  }

  private void findFirst(Cause cause, Selection selection) {
    selector
        .first(selection, pageStart(), slotsWanted())
        .addresses()
        .forEach(address -> note(cause, address));
  }

  private Slot pageStart() {
    Place after = query.page().after();
    return Slot.of(after != null && series.series().equals(after.series()) ? after.record() : null);
  }

  /** Enough to close the page, even if the first was on the page before. */
  private int slotsWanted() {
    return page.rowsWanted() + 1;
  }

  private void note(Cause cause, RecordAddress address) {
    causes.merge(address, cause, BinaryOperator.minBy(Comparator.naturalOrder()));
  }
}
