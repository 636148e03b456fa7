package muster.hub.index;

import java.util.function.Predicate;
import java.util.stream.Stream;
import muster.hub.index.ListedLogs.Extent;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.merge.OldTakes;
import muster.proof.merge.Report.Status;
import muster.proof.merge.Spelling;
import muster.proof.merge.Subtraction;
import muster.proof.merge.Withdrawals;
import muster.protocol.replica.Branch;

/** The selections behind the causes of doubt that only a sum can have. */
final class SumRecordDoubts {
  private SumRecordDoubts() {}

  /** For {@link Cause#ENTERED_TWICE}. */
  record EnteredTwice(OnTop onTop) implements Selection {
    @Override
    public Rule ruleFor(byte[] series, Subtotal all, Verdicts verdicts) {
      return mayBeEnteredTwice(all.group(), verdicts)
          ? onTop.ruleFor(series, all, verdicts).and(Rule.ONLY_IF_MARKED)
          : Rule.NEVER;
    }

    @Override
    public boolean includes(Posting record, Verdicts verdicts) {
      boolean twice =
          record.has(Trait.OLD_TAKE)
              ? isRetaken(record, verdicts)
              : isEnteredAgain(record, verdicts) || isOfACancelledRef(record, verdicts);
      return twice && onTop.includes(record, verdicts);
    }

    private static boolean mayBeEnteredTwice(Group group, Verdicts verdicts) {
      return (group.has(Trait.HAS_ID) || group.has(Trait.NAMED) || group.has(Trait.OLD_TAKE))
          && !group.has(Trait.COUNT)
          && !group.has(Trait.ZERO)
          && !group.has(Trait.OLD_CORRECTION)
          && !(verdicts.source().batchOf(group) instanceof ImportBatch.Old old
              && old.role() != null);
    }

    private boolean isEnteredAgain(Posting record, Verdicts verdicts) {
      if (!verdicts.counts(record)) {
        return false;
      }
      byte[] series = record.series();
      FieldRecord own = verdicts.source().read(record.spot());
      return Stream.of(own.requestId(), own.details().name())
              .filter(text -> !text.isEmpty())
              .map(text -> FactLabel.ofFold(series, text))
              .anyMatch(fold ->
                  verdicts
                      .tracer()
                      .anyWith(series, fold, false, other -> mayBeOneFact(record, other, verdicts)))
          || onTop.includesLookAlike(record, verdicts);
    }

    private boolean mayBeOneFact(Posting record, Posting other, Verdicts verdicts) {
      if (other.spot().equals(record.spot())
          || !mayBeEnteredTwice(other.group(), verdicts)
          || !verdicts.stands(other)) {
        return false;
      }
      if (record.has(Trait.NAMED) && other.has(Trait.NAMED)) {
        return RecordDoubts.spellOneName(record, other, verdicts)
            && (verdicts.counts(other) || onTop.takesIn(other, verdicts));
      }
      if (!other.amount().equals(record.amount()) || !verdicts.counts(other)) {
        return false;
      }
      FieldRecord one = verdicts.source().read(record.spot());
      FieldRecord two = verdicts.source().read(other.spot());
      return Spelling.areAlike(one.requestId(), two.requestId())
          || Spelling.areAlike(one.nameOrRequestId(), two.nameOrRequestId());
    }

    private static boolean isOfACancelledRef(Posting record, Verdicts verdicts) {
      if (!record.has(Trait.TAKE) || !record.has(Trait.HAS_ID)) {
        return false;
      }
      QuerySource source = verdicts.source();
      String requestId = source.read(record.spot()).requestId();
      Predicate<Posting> cancelled =
          other ->
              other.has(Trait.TAKE)
                  && verdicts.statusOf(other) == Status.VOID
                  && source.read(other.spot()).requestId().equals(requestId);
      FactLabel id = FactLabel.ofFold(record.series(), requestId);
      return verdicts.tracer().anyWith(record.series(), id, false, cancelled);
    }

    private static boolean isRetaken(Posting take, Verdicts verdicts) {
      QuerySource source = verdicts.source();
      long unit = source.scope().unitOf(take.strand());
      Branch branch = source.carrier(unit, take.strand());
      FieldRecord record = source.read(take.spot());
      String oldTakeId =
          OldTakes.from(record, take.position(), at -> branch.read(at, at + 1, 1).getFirst())
              .next(record);
      Subtraction taken = Subtraction.of(unit, Op.ADD, "", oldTakeId);
      return taken != null
          && verdicts
              .tracer()
              .anyWith(
                  take.series(),
                  FactLabel.ofRef(take.series(), taken),
                  false,
                  other -> !other.spot().equals(take.spot()) && verdicts.counts(other));
    }
  }

  /** For {@link Cause#STILL_COUNTED}. With copies, a record may be superseded through another. */
  record StillCounted(OnTop onTop, boolean hasCopies) implements Selection {
    @Override
    public byte[] marksOf(byte[] series) {
      return hasCopies ? series : IndexKeys.supersededIn(series);
    }

    @Override
    public Rule ruleFor(byte[] series, Subtotal all, Verdicts verdicts) {
      return all.group().has(Trait.ZERO)
          ? Rule.NEVER
          : onTop.ruleFor(series, all, verdicts).and(Rule.ONLY_IF_MARKED);
    }

    @Override
    public boolean includes(Posting record, Verdicts verdicts) {
      QuerySource source = verdicts.source();
      Spot add = record.spot();
      return verdicts.anySuperseding(
              record, by -> Withdrawals.isMeant(source.read(add), source.read(by.spot())))
          && !verdicts.anySuperseding(
              record, by -> Withdrawals.isOpposite(source.read(add), source.read(by.spot())))
          && verdicts.statusByItself(record) == Status.COUNTED
          && !onTop.takesIn(record, verdicts);
    }
  }

  /**
   * For {@link Cause#CROSSED_COUNT}.
   *
   * @param lostRow whether any record is among the {@link LostRows}
   */
  record Crossing(Spot count, long countedMillis, boolean lostRow) implements Selection {
    @Override
    public Rule ruleFor(byte[] series, Subtotal all, Verdicts verdicts) {
      Rule onTop = new OnTop(count).ruleFor(series, all, verdicts);
      if (onTop == Rule.NEVER || all.group().has(Trait.ZERO)) {
        return onTop.and(Rule.ONLY_IF_MARKED);
      }
      if (replacesLostRow(all.group(), verdicts)) {
        return onTop;
      }
      Extent checked = checked().extentOf(all, verdicts);
      if (all.oldestMillis() > countedMillis || checked == Extent.INSIDE) {
        return onTop.and(Rule.ONLY_IF_MARKED);
      }
      return onTop
          .and(checked.beyond())
          .and(all.newestMillis() <= countedMillis ? Rule.UNLESS_MARKED : Rule.MIXED);
    }

    @Override
    public boolean includes(Posting record, Verdicts verdicts) {
      boolean crosses =
          record.has(Trait.ZERO)
              ? record.has(Trait.CANCEL) && corrects(record, verdicts)
              : replacesLostRow(record.group(), verdicts)
                  || isLate(record, verdicts)
                  || corrects(record, verdicts);
      return crosses && new OnTop(count).includes(record, verdicts);
    }

    private boolean isLate(Posting record, Verdicts verdicts) {
      return record.timeMillis() <= countedMillis && !checked().has(record, verdicts);
    }

    private ListedLogs checked() {
      return new ListedLogs(count, true);
    }

    private boolean replacesLostRow(Group group, Verdicts verdicts) {
      return lostRow && verdicts.source().batchOf(group) instanceof ImportBatch.Part;
    }

    /**
     * Whether it supersedes an add that is late or taken in, or cancels one that does not stand.
     */
    private boolean corrects(Posting record, Verdicts verdicts) {
      byte[] series = record.series();
      Predicate<Posting> takenIn =
          add ->
              add.isAdd()
                  && record.position()
                      < verdicts
                          .tracer()
                          .endOfRightOver(verdicts.tracer().targetOf(add), record.strand())
                  && (isLate(add, verdicts) || new OnTop(count).takesIn(add, verdicts));
      for (RecordId id : verdicts.source().read(record.spot()).supersedes()) {
        Posting listed = verdicts.tracer().find(series, id);
        RecordId origin =
            listed != null && verdicts.stands(listed) ? verdicts.originOf(listed) : null;
        boolean stands =
            (listed != null && verdicts.stands(listed))
                || verdicts.anyCopyOf(series, id, _ -> true);
        if ((record.has(Trait.CANCEL) && !stands)
            || verdicts.anyWithIdentity(series, id, takenIn)
            || (origin != null && verdicts.anyWithIdentity(series, origin, takenIn))) {
          return true;
        }
      }
      return false;
    }
  }

  /** The rows that a sheet or an old import has dropped since a count, and nothing repeats. */
  record LostRows(ListedLogs covers) implements Selection {
    @Override
    public Rule ruleFor(byte[] series, Subtotal all, Verdicts verdicts) {
      Group group = all.group();
      boolean dropped =
          Stream.of(Trait.REPEAT, Trait.COUNT, Trait.ZERO).noneMatch(group::has)
              && verdicts.isLeftOut(series, group)
              && !SheetReader.leavesOut(verdicts, series, group, covers);
      return dropped ? covers.extentOf(all, verdicts).within() : Rule.NEVER;
    }

    @Override
    public boolean includes(Posting record, Verdicts verdicts) {
      return verdicts.stands(record)
          && covers.has(record, verdicts)
          && (!record.has(Trait.NAMED)
              || verdicts.holderOf(record.series(), verdicts.nameOf(record)) == null);
    }
  }

  /** The standing records that a covered entry which the frontier lacks may have. */
  record MaybeCovered(ListedLogs covers) implements Selection {
    @Override
    public Rule ruleFor(byte[] series, Subtotal all, Verdicts verdicts) {
      long end = covers.lackedEnd(verdicts.source().scope().unitOf(all.strand()), verdicts);
      return ByStatus.STANDING.ruleFor(series, all, verdicts).and(Extent.of(all, end).within());
    }

    @Override
    public boolean includes(Posting record, Verdicts verdicts) {
      return verdicts.stands(record) && covers.mayHave(record, verdicts);
    }
  }
}
