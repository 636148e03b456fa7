package muster.hub.index.value;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import muster.hub.index.format.Fold;
import muster.hub.index.format.Postings;
import muster.hub.index.format.RecordAddress;
import muster.hub.index.format.Subtotal;
import muster.hub.index.format.Trait;
import muster.hub.index.judge.AddsAfterCount;
import muster.hub.index.judge.ByStatus;
import muster.hub.index.judge.ListedLogs;
import muster.hub.index.judge.OpenSeries;
import muster.hub.index.judge.QuerySource;
import muster.hub.index.scope.Scope;
import muster.proof.log.FieldRecord;
import muster.proof.merge.CountChoice;
import muster.proof.merge.Mention;
import muster.proof.merge.Part;
import muster.proof.merge.Result;

/** One sum: the count that it starts from, if it has one, and what comes on top of that. */
public final class SumReader {
  private final OpenSeries sum;
  private final QuerySource source;
  private final CountChoice.Chosen<RecordAddress> chosen;

  public SumReader(OpenSeries sum) {
    this.sum = sum;
    this.source = sum.source();
    this.chosen =
        sum.hasAny(Trait.COUNT)
            ? new Counts().choose()
            : new CountChoice.Chosen<>(List.of(), false);
  }

  /** The candidates among its counts, the winner first. */
  public List<RecordAddress> counts() {
    return chosen.counts();
  }

  public List<RecordAddress> countsInDoubt() {
    return chosen.inDoubt(this::totalFrom);
  }

  public AddsAfterCount onTop() {
    return new AddsAfterCount(counts().isEmpty() ? null : counts().getFirst());
  }

  /** It has no parts if no record stands. */
  public Result.Sum value() {
    boolean mayDeny = source.scope().hasGrants() && mayHaveDenied();
    boolean plain = !mayDeny && !sum.hasAny(Trait.COUNT) && !sum.hasBatches() && !sum.hasFlags();
    Map<Integer, BigInteger> amounts = plain ? null : amounts(onTop());
    List<Part> ofSegments = new ArrayList<>(sum.fold().tallies().size());
    Map<Integer, Subtotal> standing =
        mayDeny || mayHaveRivals() ? sum.selector().totals(ByStatus.STANDING) : null;
    for (Fold.Tally tally : source.scope().talliesInUnitOrder(sum.fold())) {
      int segment = tally.segment();
      long unit = source.scope().unitOf(segment);
      Postings.Added all = tally.added();
      BigInteger amount =
          amounts == null ? all.sum() : amounts.getOrDefault(segment, BigInteger.ZERO);
      Subtotal some = standing == null ? null : standing.get(segment);
      if (standing == null) {
        add(new Part(unit, amount, all.count(), tally.position(), all.timeMillis()), ofSegments);
      } else if (some != null) {
        add(new Part(unit, amount, some.count(), some.last(), some.lastMillis()), ofSegments);
      }
    }
    return new Result.Sum(sum.series(), ofSegments);
  }

  /** What the sum would be if this count won. */
  private BigInteger totalFrom(RecordAddress count) {
    return amounts(new AddsAfterCount(count)).values().stream()
        .reduce(BigInteger.ZERO, BigInteger::add);
  }

  private static void add(Part part, List<Part> parts) {
    boolean sameUnit = !parts.isEmpty() && parts.getLast().unit() == part.unit();
    parts.add(sameUnit ? parts.removeLast().plus(part) : part);
  }

  /** A tally has the traits of all its records, and its adds need another right than its counts. */
  private boolean mayHaveDenied() {
    Scope scope = source.scope();
    for (Fold.Tally tally : sum.fold().tallies()) {
      if (scope.grantsOn(tally.segment()) != null
          && (tally.group().has(Trait.COUNT)
              || tally.position() >= scope.allowedEnd(sum.key(), tally.group()))) {
        return true;
      }
    }
    return false;
  }

  private boolean mayHaveRivals() {
    return source.scope().hasForks()
        && sum.fold().tallies().stream().anyMatch(tally -> source.scope().forked(tally.segment()))
        && sum.hasFlags();
  }

  /** By segment. */
  private Map<Integer, BigInteger> amounts(AddsAfterCount onTop) {
    Map<Integer, BigInteger> amounts = new HashMap<>();
    sum.selector().totals(onTop).forEach((segment, added) -> amounts.put(segment, added.sum()));
    RecordAddress count = onTop.count();
    if (count != null) {
      amounts.merge(
          count.segment(), new BigInteger(source.read(count).valueText()), BigInteger::add);
    }
    return amounts;
  }

  private final class Counts implements CountChoice<RecordAddress> {
    @Override
    public List<RecordAddress> lastsBeyond(List<RecordAddress> taken) {
      return sum.selector().lastOnEachBranch(new CountsBeyond(taken));
    }

    @Override
    public Mention mentionOf(RecordAddress count) {
      return new Mention(source.idAt(count), source.read(count).timeMillis());
    }

    @Override
    public FieldRecord recordOf(RecordAddress count) {
      return source.read(count);
    }

    @Override
    public Predicate<RecordAddress> coveredBy(RecordAddress count) {
      ListedLogs covers = new ListedLogs(count, false);
      return other ->
          covers.surelyHas(
              other, source.verdicts().originOf(source.postingAt(other)), source.verdicts());
    }
  }
}
