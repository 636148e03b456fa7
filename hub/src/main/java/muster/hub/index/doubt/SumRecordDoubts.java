package muster.hub.index.doubt;

import java.util.function.Predicate;
import java.util.stream.Stream;
import muster.hub.index.format.FactLabel;
import muster.hub.index.format.Group;
import muster.hub.index.format.ImportBatch;
import muster.hub.index.format.IndexKeys;
import muster.hub.index.format.Posting;
import muster.hub.index.format.RecordAddress;
import muster.hub.index.format.Subtotal;
import muster.hub.index.format.Trait;
import muster.hub.index.judge.AddsAfterCount;
import muster.hub.index.judge.ByStatus;
import muster.hub.index.judge.FactsAtCount;
import muster.hub.index.judge.FormReader;
import muster.hub.index.judge.ListedLogs;
import muster.hub.index.judge.ListedLogs.Extent;
import muster.hub.index.judge.QuerySource;
import muster.hub.index.judge.Selection;
import muster.hub.index.judge.SheetReader;
import muster.hub.index.judge.Verdicts;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.merge.Inclusions;
import muster.proof.merge.OldTakes;
import muster.proof.merge.QueryVersion;
import muster.proof.merge.Report.Status;
import muster.proof.merge.Spelling;
import muster.proof.merge.Subtraction;
import muster.proof.merge.Withdrawals;
import muster.protocol.replica.Branch;
import org.jspecify.annotations.Nullable;

/** The selections behind the causes of doubt that only a sum can have. */
final class SumRecordDoubts {
  private SumRecordDoubts() {}

  /** For {@link Cause#ENTERED_TWICE}. */
  record EnteredTwice(AddsAfterCount onTop, QueryVersion version) implements Selection {
    @Override
    public Rule ruleFor(byte[] series, Subtotal all, Verdicts verdicts) {
      return mayBeEnteredTwice(all.group(), verdicts)
          ? onTop.ruleFor(series, all, verdicts).and(Rule.ONLY_IF_FLAGGED)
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
      FieldRecord own = verdicts.source().read(record.address());
      return Stream.of(own.requestId(), own.details().name())
              .filter(text -> !text.isEmpty())
              .map(text -> FactLabel.ofFold(series, text))
              .anyMatch(fold ->
                  verdicts
                      .tracer()
                      .anyWith(series, fold, false, other -> mayBeOneFact(record, other, verdicts)))
          || onTop.includesLookAlike(record, version, verdicts);
    }

    private boolean mayBeOneFact(Posting record, Posting other, Verdicts verdicts) {
      if (other.address().equals(record.address())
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
      FieldRecord one = verdicts.source().read(record.address());
      FieldRecord two = verdicts.source().read(other.address());
      return Spelling.areAlike(one.requestId(), two.requestId())
          || Spelling.areAlike(one.nameOrRequestId(), two.nameOrRequestId());
    }

    private static boolean isOfACancelledRef(Posting record, Verdicts verdicts) {
      if (!record.has(Trait.TAKE) || !record.has(Trait.HAS_ID)) {
        return false;
      }
      QuerySource source = verdicts.source();
      FieldRecord take = source.read(record.address());
      Predicate<Posting> cancelled =
          other ->
              other.has(Trait.TAKE)
                  && other.has(Trait.HAS_ID)
                  && verdicts.statusOf(other) == Status.VOID
                  && Inclusions.textsOf(source.read(other.address()))
                      .anyMatch(its ->
                          Inclusions.textsOf(take).anyMatch(own -> Spelling.areAlike(its, own)));
      return Inclusions.textsOf(take)
          .map(text -> FactLabel.ofFold(record.series(), text))
          .anyMatch(fold -> verdicts.tracer().anyWith(record.series(), fold, false, cancelled));
    }

    private static boolean isRetaken(Posting take, Verdicts verdicts) {
      QuerySource source = verdicts.source();
      long unit = source.scope().unitOf(take.segment());
      Branch branch = source.carrier(unit, take.segment());
      FieldRecord record = source.read(take.address());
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
                  other -> !other.address().equals(take.address()) && verdicts.counts(other));
    }
  }

  /** For {@link Cause#STILL_COUNTED}. With copies, a record may be superseded through another. */
  record StillCounted(AddsAfterCount onTop, boolean hasCopies) implements Selection {
    @Override
    public byte[] flagsOf(byte[] series) {
      return hasCopies ? series : IndexKeys.supersededIn(series);
    }

    @Override
    public Rule ruleFor(byte[] series, Subtotal all, Verdicts verdicts) {
      return all.group().has(Trait.ZERO)
          ? Rule.NEVER
          : onTop.ruleFor(series, all, verdicts).and(Rule.ONLY_IF_FLAGGED);
    }

    @Override
    public boolean includes(Posting record, Verdicts verdicts) {
      QuerySource source = verdicts.source();
      RecordAddress add = record.address();
      return verdicts.anySuperseding(
              record, by -> Withdrawals.isMeant(source.read(add), source.read(by.address())))
          && !verdicts.anySuperseding(
              record, by -> Withdrawals.isOpposite(source.read(add), source.read(by.address())))
          && verdicts.statusByItself(record) == Status.COUNTED
          && !onTop.takesIn(record, verdicts);
    }
  }

  /**
   * For {@link Cause#CROSSED_COUNT}.
   *
   * @param lostRow whether any record is among the {@link LostRows}
   */
  record Crossing(FactsAtCount facts, boolean lostRow) implements Selection {
    @Override
    public Rule ruleFor(byte[] series, Subtotal all, Verdicts verdicts) {
      Rule onTop = facts.onTop().ruleFor(series, all, verdicts);
      if (onTop == Rule.NEVER || all.group().has(Trait.ZERO)) {
        return onTop.and(Rule.ONLY_IF_FLAGGED);
      }
      // A covered row is added if the count did not cover its sheet record.
      Extent covered = facts.covers().extentOf(all, verdicts);
      if (covered == Extent.INSIDE || replacesLostRow(all.group(), verdicts)) {
        return onTop;
      }
      if (covered == Extent.ACROSS) {
        return Rule.MIXED;
      }
      Extent checked = facts.checked().extentOf(all, verdicts);
      if (all.oldestMillis() > facts.countedMillis() || checked == Extent.INSIDE) {
        return onTop.and(Rule.ONLY_IF_FLAGGED);
      }
      return onTop
          .and(checked.beyond())
          .and(all.newestMillis() <= facts.countedMillis() ? Rule.UNLESS_FLAGGED : Rule.MIXED);
    }

    @Override
    public boolean includes(Posting record, Verdicts verdicts) {
      if (!facts.onTop().includes(record, verdicts)) {
        return false;
      }
      return record.has(Trait.ZERO)
          ? record.has(Trait.CANCEL) && corrects(record, verdicts)
          : replacesLostRow(record.group(), verdicts)
              || facts.isLate(record, verdicts)
              || corrects(record, verdicts)
              || !facts.isPlainlyNew(record, verdicts);
    }

    private boolean replacesLostRow(Group group, Verdicts verdicts) {
      return lostRow && verdicts.source().batchOf(group) instanceof ImportBatch.Part;
    }

    /**
     * Whether it supersedes an add that is late or taken in, or cancels one that does not stand.
     */
    private boolean corrects(Posting record, Verdicts verdicts) {
      return FactsAtCount.supersedesAny(
              record,
              verdicts,
              add ->
                  (facts.isLate(add, verdicts) || facts.onTop().takesIn(add, verdicts))
                      && !facts.isSecondLoad(add, verdicts))
          || (record.has(Trait.CANCEL)
              && !verdicts.source().read(record.address()).supersedes().stream()
                  .allMatch(id -> namesStanding(record.series(), id, verdicts)));
    }

    static boolean namesStanding(byte[] series, RecordId id, Verdicts verdicts) {
      Posting listed = verdicts.tracer().find(series, id);
      return (listed != null && verdicts.stands(listed))
          || verdicts.anyCopyOf(series, id, _ -> true);
    }
  }

  /** The rows that a sheet or an old import has dropped since a count, and nothing repeats. */
  record LostRows(ListedLogs covers) implements Selection {
    @Override
    public Rule ruleFor(byte[] series, Subtotal all, Verdicts verdicts) {
      Group group = all.group();
      boolean dropped =
          Stream.of(Trait.REPEAT, Trait.COUNT, Trait.ZERO).noneMatch(group::has)
              && verdicts.isLeftOut(series, group);
      if (!dropped) {
        return Rule.NEVER;
      }
      Extent covered = covers.extentOf(all, verdicts);
      return SheetReader.leavesOut(verdicts, series, group, covers)
          ? covered.beyond().and(Rule.ONLY_IF_FLAGGED)
          : covered.within();
    }

    @Override
    public boolean includes(Posting record, Verdicts verdicts) {
      return verdicts.stands(record)
          && (covers.has(record, verdicts)
              ? AddsAfterCount.wasThere(record, covers, verdicts)
              : new AddsAfterCount(covers.count()).takesIn(record, verdicts))
          && (!record.has(Trait.NAMED)
              || verdicts.holderOf(record.series(), verdicts.nameOf(record)) == null);
    }
  }

  /** The standing records that a covered entry which the frontier lacks may have. */
  record MaybeCovered(ListedLogs covers) implements Selection {
    @Override
    public Rule ruleFor(byte[] series, Subtotal all, Verdicts verdicts) {
      long end = covers.lackedEnd(verdicts.source().scope().unitOf(all.segment()), verdicts);
      return ByStatus.STANDING.ruleFor(series, all, verdicts).and(Extent.of(all, end).within());
    }

    @Override
    public boolean includes(Posting record, Verdicts verdicts) {
      return verdicts.stands(record) && covers.mayHave(record, verdicts);
    }
  }

  /** For {@link Cause#PARTLY_DENIED}. {@code covers} is null unless the sum has a count. */
  record HalfMoved(@Nullable ListedLogs covers) implements Selection {
    @Override
    public Rule ruleFor(byte[] series, Subtotal all, Verdicts verdicts) {
      return Stream.of(Trait.REPEAT, Trait.COUNT, Trait.ZERO).anyMatch(all.group()::has)
          ? Rule.NEVER
          : Rule.ONLY_IF_FLAGGED;
    }

    @Override
    public byte[] flagsOf(byte[] series) {
      return IndexKeys.supersededIn(series);
    }

    @Override
    public boolean includes(Posting record, Verdicts verdicts) {
      QuerySource source = verdicts.source();
      RecordId id = source.idAt(record.address());
      return verdicts
              .tracer()
              .any(
                  IndexKeys.superseded(id),
                  by ->
                      by.unit() == id.unit()
                          && source.scope().denies(source.postingAt(by.address())))
          && verdicts.statusOf(record) == Status.VOID
          && (covers == null || !covers.has(record, verdicts));
    }
  }

  /** For {@link Cause#ENTERED_TWICE}: the renamed adds whose deliveries are disputed. */
  record Renamed(AddsAfterCount onTop, boolean hasCopies) implements Selection {
    @Override
    public byte[] flagsOf(byte[] series) {
      return hasCopies ? series : IndexKeys.supersededIn(series);
    }

    @Override
    public Rule ruleFor(byte[] series, Subtotal all, Verdicts verdicts) {
      return all.group().has(Trait.COUNT) ? Rule.NEVER : Rule.ONLY_IF_FLAGGED;
    }

    @Override
    public boolean includes(Posting add, Verdicts verdicts) {
      return DeliveryVersions.successorsOf(add, verdicts).stream()
              .anyMatch(by -> !verdicts.nameOf(by).equals(verdicts.nameOf(add)))
          && !DeliveryVersions.disputedWith(add, onTop, verdicts).isEmpty();
    }
  }

  /** The same for the readings of forms that went to gateways of two releases. */
  record ReadTwice(AddsAfterCount onTop) implements Selection {
    @Override
    public Rule ruleFor(byte[] series, Subtotal all, Verdicts verdicts) {
      return all.group().has(Trait.NAMED) && all.group().has(Trait.HAS_ID)
          ? Rule.ONLY_IF_FLAGGED
          : Rule.NEVER;
    }

    @Override
    public boolean includes(Posting add, Verdicts verdicts) {
      return !FormReader.readTwiceWith(add, verdicts).isEmpty()
          && verdicts.stands(add)
          && !DeliveryVersions.disputedWith(add, onTop, verdicts).isEmpty();
    }
  }
}
