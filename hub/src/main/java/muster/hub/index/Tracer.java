package muster.hub.index;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import muster.proof.codec.Bytes;
import muster.proof.log.Entry;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.merge.Series;
import org.jspecify.annotations.Nullable;

/**
 * Follows {@link RecordLink}s at a frontier, and notes each record that it looks at as a
 * dependency.
 */
final class Tracer {
  /** What was found for a key earlier in the read, and what that rests on. */
  record Finding(Optional<Spot> found, Dependencies.Frozen dependencies) {}

  /** What grants ask of a record that may be superseded. */
  record Target(Bytes series, Op op, long writer) {}

  private record RosterIs(Entry roster) implements Dependencies.Condition {
    @Override
    public boolean holdsIn(QuerySource source) {
      return source.scope().roster().entry().equals(roster);
    }
  }

  private final QuerySource source;
  private final Scope scope;
  private final @Nullable Dependencies dependencies;

  Tracer(QuerySource source, Scope scope, @Nullable Dependencies dependencies) {
    this.source = source;
    this.scope = scope;
    this.dependencies = dependencies;
  }

  /** Whether it has dependencies to note. */
  boolean notes() {
    return dependencies != null;
  }

  boolean holds(Dependencies.Condition condition) {
    boolean holds = source.holds(condition);
    if (dependencies != null) {
      dependencies.add(condition, holds);
    }
    return holds;
  }

  /** Searches once in a read for each key, since any number of records may share a name. */
  Optional<Spot> remembering(Object key, Function<Verdicts, Optional<Spot>> search) {
    Finding finding =
        source
            .findings()
            .get(
                key,
                () -> {
                  Dependencies own = new Dependencies();
                  Optional<Spot> found = search.apply(new Verdicts(source, scope, own));
                  return new Finding(found, own.at(scope));
                });
    if (dependencies != null) {
      dependencies.addAll(finding.dependencies());
    }
    return finding.found();
  }

  /** What {@link #remembering} has found for a key, if it still knows. */
  @Nullable Finding recall(Object key) {
    Finding finding = source.findings().get(key);
    if (finding != null && dependencies != null) {
      dependencies.addAll(finding.dependencies());
    }
    return finding;
  }

  /** For a record of the frontier that is its branch's first with its request id, or has none. */
  boolean stands(Spot spot) {
    return isUsable(spot)
        && (scope.grantsOn(spot.strand()) == null || !scope.denies(source.postingAt(spot)));
  }

  boolean stands(Posting record) {
    return isUsable(record.spot()) && !scope.denies(record);
  }

  private boolean isUsable(Spot spot) {
    note(source.slotOf(spot));
    return spot.position() < scope.standingEnd(spot.strand()) && !isOutranked(spot, _ -> true);
  }

  /** Whether a record of another branch takes its request id, and its link passes a test. */
  boolean isOutranked(Spot spot, Predicate<RecordLink> test) {
    return scope.forked(spot.strand())
        && any(IndexKeys.rivals(spot), rival -> outranks(rival, spot) && test.test(rival));
  }

  private boolean outranks(RecordLink rival, Spot spot) {
    GrantScope grants = scope.grantsOn(spot.strand());
    long lead = grants == null ? 0 : grants.cutOffsOver(rival.spot()) - grants.cutOffsOver(spot);
    return lead == 0 ? RequestIds.isLower(rival) : lead > 0;
  }

  Target targetOf(Posting record) {
    Op op = record.has(Trait.COUNT) ? Op.COUNT : IndexKeys.opOf(record.series());
    return new Target(Bytes.of(record.series()), op, scope.unitOf(record.strand()));
  }

  /** A strand's records from this position on cannot supersede the target. */
  long endOfRightOver(Target target, int strand) {
    GrantScope grants = scope.grantsOn(strand);
    if (grants == null) {
      return scope.standingEnd(strand);
    }
    Series series = IndexKeys.parse(target.series.toArray());
    boolean own = scope.unitOf(strand) == target.writer;
    return Math.min(
        scope.standingEnd(strand),
        grants.end(
            strand, grant -> grant.allowsEnding(target.op, series.kind(), series.key(), own)));
  }

  /** Null if the frontier lacks that record. */
  @Nullable Spot find(RecordId id) {
    note(Slot.of(id));
    return source.spotOf(id);
  }

  /** The same, or if it is in another series. */
  @Nullable Posting find(byte[] series, RecordId id) {
    Spot spot = find(id);
    Posting found = spot == null ? null : source.postingAt(spot);
    return found != null && Arrays.equals(found.series(), series) ? found : null;
  }

  /**
   * Whether a standing record that passes a test lists the id of this one, and may supersede the
   * target by that.
   */
  boolean anySuperseding(Spot spot, Posting target, Predicate<Superseder> test) {
    note(source.slotOf(spot));
    return source.relations().hasKeys(IndexKeys.superseded(source.slotOf(spot)))
        && anySuperseding(source.idAt(spot), targetOf(target), test);
  }

  boolean anySuperseding(RecordId id, Target target, Predicate<Superseder> test) {
    note(Slot.of(id));
    return !firstOnEachStrand(
            IndexKeys.superseded(id),
            strand -> endOfRightOver(target, strand),
            link -> test.test(Superseder.of(link)) && stands(link.spot()),
            1)
        .isEmpty();
  }

  /**
   * Whether a copy of that record passes a test, and is not excluded.
   *
   * @param includers whether to look instead at the counts that include the record
   */
  boolean anyWithOrigin(
      byte[] series, RecordId origin, boolean includers, Predicate<Posting> test) {
    note(Slot.of(origin));
    return any(
        IndexKeys.labelled(FactLabel.ofOrigin(series, origin), includers),
        unlessDenied(series, test));
  }

  /** Whether a copy of that record in the frontier passes a test, and is not denied. */
  boolean anyCopyAtAll(byte[] series, RecordId origin, Predicate<Posting> test) {
    note(Slot.of(origin));
    byte[] prefix = IndexKeys.labelled(FactLabel.ofOrigin(series, origin), false);
    return !firstOnEachStrand(prefix, scope::end, unlessDenied(series, test), 1).isEmpty();
  }

  /** As {@link #anyWithOrigin}, for any other label. */
  boolean anyWith(byte[] series, FactLabel label, boolean includers, Predicate<Posting> test) {
    return !with(series, label, includers, test, 1).isEmpty();
  }

  /** At least each strand's first record with a label that passes a test, and is not excluded. */
  List<Spot> firstOnEachStrand(byte[] series, FactLabel label, Predicate<Posting> test) {
    return with(series, label, false, test, Integer.MAX_VALUE);
  }

  /** Whether a link under a prefix passes a test, and names a record that is not excluded. */
  boolean any(byte[] prefix, Predicate<RecordLink> test) {
    return !firstOnEachStrand(prefix, scope::standingEnd, test, 1).isEmpty();
  }

  /** A new record with a label touches the first that had it, so that one is always noted. */
  private List<Spot> with(
      byte[] series, FactLabel label, boolean includers, Predicate<Posting> test, int limit) {
    LabelHolders holders = LabelHolders.decode(source.store().uses(IndexKeys.holders(label)));
    holders.first().forEach(holder -> note(holder.link().slot()));
    Predicate<RecordLink> wanted = unlessDenied(series, test);
    List<Spot> found =
        holders.first().stream()
            .filter(holder -> holder.includer() == includers)
            .map(LabelHolders.Holder::link)
            .filter(link -> isWithin(link) && wanted.test(link))
            .limit(limit)
            .map(RecordLink::spot)
            .collect(Collectors.toCollection(ArrayList::new));
    if (holders.overflowed() && found.size() < limit) {
      byte[] rest = IndexKeys.labelled(label, includers);
      found.addAll(firstOnEachStrand(rest, scope::standingEnd, wanted, limit - found.size()));
    }
    return found;
  }

  private List<Spot> firstOnEachStrand(
      byte[] prefix, IntToLongFunction ends, Predicate<RecordLink> test, int limit) {
    List<Spot> found = new ArrayList<>(0);
    RecordLink link = source.relations().next(prefix, 0, 0);
    while (link != null) {
      note(link.slot());
      Spot spot = link.spot();
      boolean within = spot.position() < ends.applyAsLong(spot.strand());
      boolean passes = within && test.test(link);
      if (passes) {
        found.add(spot);
      }
      if (found.size() == limit) {
        break;
      }
      link =
          within && !passes
              ? source.relations().next(prefix, spot.strand(), spot.position() + 1)
              : source.relations().next(prefix, spot.strand() + 1, 0);
    }
    return found;
  }

  private Predicate<RecordLink> unlessDenied(byte[] series, Predicate<Posting> test) {
    return link -> {
      Posting record = Posting.of(series, link);
      return !scope.denies(record) && test.test(record);
    };
  }

  private boolean isWithin(RecordLink link) {
    return link.spot().position() < scope.standingEnd(link.spot().strand());
  }

  /** Records can name any number of units that do not exist, so those share one condition. */
  void note(Slot slot) {
    if (dependencies == null) {
      return;
    }
    if (scope.roster().unit(slot.unit()) != null) {
      dependencies.add(slot);
    } else {
      holds(new RosterIs(scope.roster().entry()));
    }
  }
}
