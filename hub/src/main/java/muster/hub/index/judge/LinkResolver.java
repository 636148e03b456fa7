package muster.hub.index.judge;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import muster.hub.index.format.FactLabel;
import muster.hub.index.format.IndexKeys;
import muster.hub.index.format.LabelHolders;
import muster.hub.index.format.Posting;
import muster.hub.index.format.RecordAddress;
import muster.hub.index.format.RecordLink;
import muster.hub.index.format.Slot;
import muster.hub.index.format.Span;
import muster.hub.index.format.Superseder;
import muster.hub.index.format.Trait;
import muster.hub.index.scope.GrantScope;
import muster.hub.index.scope.Scope;
import muster.hub.index.scope.UnitScope;
import muster.hub.index.store.RequestIds;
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
public final class LinkResolver {
  /** What was found for a key earlier in the read, and what that rests on. */
  record Finding(Optional<RecordAddress> found, Dependencies.Frozen dependencies) {}

  record Kept(Object found, Dependencies.Frozen dependencies, int items) {}

  /** What grants ask of a record that may be superseded. */
  record Target(Bytes series, Op op, long writer, boolean pending) {}

  private record RosterIs(Entry roster) implements Dependencies.Condition {
    @Override
    public boolean holdsIn(QuerySource source) {
      return source.scope().roster().entry().equals(roster);
    }
  }

  private final QuerySource source;
  private final Scope scope;
  private final @Nullable Dependencies dependencies;

  LinkResolver(QuerySource source, Scope scope, @Nullable Dependencies dependencies) {
    this.source = source;
    this.scope = scope;
    this.dependencies = dependencies;
  }

  /** Whether it has dependencies to note. */
  boolean notes() {
    return dependencies != null;
  }

  public boolean holds(Dependencies.Condition condition) {
    boolean holds = source.holds(condition);
    if (dependencies != null) {
      dependencies.add(condition, holds);
    }
    return holds;
  }

  /** Searches once in a read for each key, since any number of records may share a name. */
  public Optional<RecordAddress> remembering(
      Object key, Function<Verdicts, Optional<RecordAddress>> search) {
    Finding finding =
        source
            .findings()
            .get(
                key,
                () -> {
                  Dependencies own = new Dependencies();
                  Optional<RecordAddress> found = search.apply(new Verdicts(source, scope, own));
                  return new Finding(found, own.at(scope));
                });
    if (dependencies != null) {
      dependencies.addAll(finding.dependencies());
    }
    return finding.found();
  }

  /** The same for a search that may be large. Far more of these results are kept. */
  public <T> T keeping(Object key, Function<Verdicts, T> search) {
    return keeping(key, search, found -> found instanceof List<?> list ? list.size() : 0);
  }

  /** {@code itemsIn} says how many records a result holds. */
  @SuppressWarnings("unchecked") // Each sort of key has one sort of result.
  public <T> T keeping(Object key, Function<Verdicts, T> search, ToIntFunction<T> itemsIn) {
    Kept kept = source.kept().get(key);
    if (kept == null) {
      Dependencies own = new Dependencies();
      T found = search.apply(new Verdicts(source, scope, own));
      Dependencies.Frozen frozen = own.at(scope);
      kept = new Kept(found, frozen, 1 + frozen.items() + itemsIn.applyAsInt(found));
      source.kept().put(key, kept);
    }
    if (dependencies != null) {
      dependencies.addAll(kept.dependencies());
    }
    return (T) kept.found();
  }

  /** Has what {@link #keeping} has found for a key stand for others too. */
  public void keepAlike(Object key, List<?> others) {
    Kept kept = Objects.requireNonNull(source.kept().get(key));
    Kept shared = new Kept(kept.found, kept.dependencies, 1);
    others.forEach(other -> source.kept().put(other, shared));
  }

  /** A test that nothing passes, so a search shows it every record. */
  public static Predicate<Posting> visitingAll(Consumer<Posting> visitor) {
    return one -> {
      visitor.accept(one);
      return false;
    };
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
  public boolean stands(RecordAddress address) {
    return isUsable(address)
        && (scope.grantsOn(address.segment()) == null || !scope.denies(source.postingAt(address)));
  }

  boolean stands(Posting record) {
    return isUsable(record.address()) && !scope.denies(record);
  }

  private boolean isUsable(RecordAddress address) {
    note(source.slotOf(address));
    return address.position() < scope.standingEnd(address.segment())
        && !isOutranked(address, _ -> true);
  }

  /** Whether a record of another branch takes its request id, and its link passes a test. */
  public boolean isOutranked(RecordAddress address, Predicate<RecordLink> test) {
    return scope.forked(address.segment())
        && any(IndexKeys.rivals(address), rival -> outranks(rival, address) && test.test(rival));
  }

  private boolean outranks(RecordLink rival, RecordAddress address) {
    GrantScope grants = scope.grantsOn(address.segment());
    long lead =
        grants == null ? 0 : grants.cutOffsOver(rival.address()) - grants.cutOffsOver(address);
    return lead == 0 ? RequestIds.isLower(rival) : lead > 0;
  }

  public Target targetOf(Posting record) {
    Op op = record.has(Trait.COUNT) ? Op.COUNT : IndexKeys.opOf(record.series());
    return new Target(
        Bytes.of(record.series()),
        op,
        scope.unitOf(record.segment()),
        scope.countsPending() && scope.withoutPending().denies(record));
  }

  /** A segment's records from this position on cannot supersede the target. */
  public long endOfRightOver(Target target, int segment) {
    if (scope.grantsOn(segment) == null) {
      return scope.standingEnd(segment);
    }
    Series series = IndexKeys.parse(target.series.toArray());
    boolean own = scope.unitOf(segment) == target.writer;
    Scope rights = (target.pending && !own) ? scope.withoutPending() : scope;
    GrantScope grants = Objects.requireNonNull(rights.grantsOn(segment));
    return Math.min(
        scope.standingEnd(segment),
        grants.end(
            segment, grant -> grant.allowsEnding(target.op, series.kind(), series.key(), own)));
  }

  /** Null if the frontier lacks that record. */
  public @Nullable RecordAddress find(RecordId id) {
    note(Slot.of(id));
    return source.addressOf(id);
  }

  /** The same, or if it is in another series. */
  public @Nullable Posting find(byte[] series, RecordId id) {
    RecordAddress address = find(id);
    Posting found = address == null ? null : source.postingAt(address);
    return found != null && Arrays.equals(found.series(), series) ? found : null;
  }

  /** The frontier's records of a series at a slot, of any status. */
  List<Posting> allAt(byte[] series, Slot slot) {
    note(slot);
    UnitScope unit = scope.unit(slot.unit());
    return (unit == null ? List.<Span>of() : unit.all())
        .stream()
            .filter(span -> span.start() <= slot.position() && slot.position() < span.end())
            .map(span -> source.postingAt(new RecordAddress(span.segment(), slot.position())))
            .filter(one -> Arrays.equals(one.series(), series))
            .toList();
  }

  /**
   * Whether a standing record that passes a test lists the id of this one, and may supersede the
   * target by that.
   */
  boolean anySuperseding(RecordAddress address, Posting target, Predicate<Superseder> test) {
    note(source.slotOf(address));
    return source.relations().hasKeys(IndexKeys.superseded(source.slotOf(address)))
        && anySuperseding(source.idAt(address), targetOf(target), test);
  }

  boolean anySuperseding(RecordId id, Target target, Predicate<Superseder> test) {
    note(Slot.of(id));
    return !firstOnEachSegment(
            IndexKeys.superseded(id),
            segment -> endOfRightOver(target, segment),
            link -> test.test(Superseder.of(link)) && stands(link.address()),
            1)
        .isEmpty();
  }

  /**
   * Whether a copy that states that origin passes a test, and is not excluded.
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

  /** Whether a copy in the frontier that states that origin passes a test, and is not denied. */
  boolean anyCopyAtAll(byte[] series, RecordId origin, Predicate<Posting> test) {
    note(Slot.of(origin));
    byte[] prefix = IndexKeys.labelled(FactLabel.ofOrigin(series, origin), false);
    return !firstOnEachSegment(prefix, scope::end, unlessDenied(series, test), 1).isEmpty();
  }

  /** As {@link #anyWithOrigin}, for any other label. */
  public boolean anyWith(
      byte[] series, FactLabel label, boolean includers, Predicate<Posting> test) {
    return !with(series, label, includers, scope::standingEnd, test, 1).isEmpty();
  }

  /**
   * The standing records with a label. There may be millions, so they are read as they are used.
   */
  public Stream<Posting> standingWith(byte[] series, FactLabel label) {
    LabelHolders holders = LabelHolders.decode(source.store().uses(IndexKeys.holders(label)));
    holders.first().forEach(holder -> note(holder.link().slot()));
    byte[] rest = IndexKeys.labelled(label, false);
    return Stream.concat(
            holders.first().stream().filter(one -> !one.includer()).map(LabelHolders.Holder::link),
            Stream.iterate(
                holders.overflowed() ? source.relations().next(rest, 0, 0) : null,
                Objects::nonNull,
                link -> after(rest, link)))
        .filter(this::isWithin)
        .map(link -> Posting.of(series, link))
        .filter(one -> !one.has(Trait.REPEAT) && stands(one));
  }

  private boolean isWithin(RecordLink link) {
    note(link.slot());
    return link.address().position() < scope.standingEnd(link.address().segment());
  }

  private @Nullable RecordLink after(byte[] prefix, RecordLink link) {
    RecordAddress at = link.address();
    return isWithin(link)
        ? source.relations().next(prefix, at.segment(), at.position() + 1)
        : source.relations().next(prefix, at.segment() + 1, 0);
  }

  /** Whether a record with a label passes a test, excluded or not. */
  boolean anyAtAll(byte[] series, FactLabel label, Predicate<Posting> test) {
    return !with(series, label, false, scope::end, test, 1).isEmpty();
  }

  /** At least each segment's first record with a label that passes a test, and is not excluded. */
  public List<RecordAddress> firstOnEachSegment(
      byte[] series, FactLabel label, Predicate<Posting> test) {
    return with(series, label, false, scope::standingEnd, test, Integer.MAX_VALUE);
  }

  /** Whether a link under a prefix passes a test, and names a record that is not excluded. */
  public boolean any(byte[] prefix, Predicate<RecordLink> test) {
    return !firstOnEachSegment(prefix, scope::standingEnd, test, 1).isEmpty();
  }

  /** A new record with a label touches the first that had it, so that one is always noted. */
  private List<RecordAddress> with(
      byte[] series,
      FactLabel label,
      boolean includers,
      IntToLongFunction ends,
      Predicate<Posting> test,
      int limit) {
    LabelHolders holders = LabelHolders.decode(source.store().uses(IndexKeys.holders(label)));
    holders.first().forEach(holder -> note(holder.link().slot()));
    Predicate<RecordLink> wanted = unlessDenied(series, test);
    List<RecordAddress> found =
        holders.first().stream()
            .filter(holder -> holder.includer() == includers)
            .map(LabelHolders.Holder::link)
            .filter(link ->
                link.address().position() < ends.applyAsLong(link.address().segment())
                    && wanted.test(link))
            .limit(limit)
            .map(RecordLink::address)
            .collect(Collectors.toCollection(ArrayList::new));
    if (holders.overflowed() && found.size() < limit) {
      byte[] rest = IndexKeys.labelled(label, includers);
      found.addAll(firstOnEachSegment(rest, ends, wanted, limit - found.size()));
    }
    return found;
  }

  private List<RecordAddress> firstOnEachSegment(
      byte[] prefix, IntToLongFunction ends, Predicate<RecordLink> test, int limit) {
    List<RecordAddress> found = new ArrayList<>(0);
    RecordLink link = source.relations().next(prefix, 0, 0);
    while (link != null) {
      note(link.slot());
      RecordAddress address = link.address();
      boolean within = address.position() < ends.applyAsLong(address.segment());
      boolean passes = within && test.test(link);
      if (passes) {
        found.add(address);
      }
      if (found.size() == limit) {
        break;
      }
      link =
          within && !passes
              ? source.relations().next(prefix, address.segment(), address.position() + 1)
              : source.relations().next(prefix, address.segment() + 1, 0);
    }
    return found;
  }

  private Predicate<RecordLink> unlessDenied(byte[] series, Predicate<Posting> test) {
    return link -> {
      Posting record = Posting.of(series, link);
      return !scope.denies(record) && test.test(record);
    };
  }

  /** Records can name any number of units that do not exist, so those share one condition. */
  public void note(Slot slot) {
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
