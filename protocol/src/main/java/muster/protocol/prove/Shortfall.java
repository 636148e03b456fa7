package muster.protocol.prove;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import muster.proof.log.Entry;
import muster.proof.log.UnitId;
import muster.proof.merge.Revocation;
import muster.proof.roster.Quorum;
import muster.proof.roster.UnitInfo;
import muster.protocol.Moment;
import muster.protocol.prove.Reasons.Fault;
import muster.protocol.prove.Reasons.Range;
import muster.protocol.prove.Reasons.Silence;
import muster.protocol.view.Heard;
import muster.protocol.view.Holdings;
import muster.protocol.view.HubView;
import muster.protocol.view.ReceivedInventory;
import muster.protocol.view.WitnessLog;
import org.jspecify.annotations.Nullable;

/** Works out the {@link Reasons} that go with an answer. */
final class Shortfall {
  /** Three missed heartbeats. */
  private static final long SILENT_AFTER_MILLIS = 95_000;

  private final HubView view;
  private final Holdings held;
  private final Moment now;

  Shortfall(HubView view, Moment now) {
    this.view = view;
    this.held = view.holdings();
    this.now = now;
  }

  List<Fault> faults() {
    List<Fault> faults = Reasons.faultsOf(view);
    long listing = view.witnesses().stream().filter(this::hasLongListedMoreOfRoster).count();
    if (listing > held.roster().quorum().liars()) {
      faults.add(Fault.ROSTER_BEHIND);
    }
    if (held.roster().revoked().stream().anyMatch(this::isHiddenByCutOff)) {
      faults.add(Fault.CUT_OFF_HIDES);
    }
    return faults;
  }

  private boolean isHiddenByCutOff(UnitInfo unit) {
    Entry cutOff = unit.cutOff();
    return cutOff != null
        && !held.holds(cutOff)
        && held.branches(unit.id()).stream().anyMatch(branch -> branch.size() >= cutOff.size())
        && new Revocation(cutOff, held.roster()).followsFirstRule();
  }

  /** Each hub's newest inventory that is older than {@code max_age}, if it has one. */
  List<ReceivedInventory> aged() {
    return view.witnesses().stream().map(this::agedOf).filter(Objects::nonNull).toList();
  }

  /** Reasons for a read that makes claim 2, or does not try to. */
  Reasons notes(List<Integer> unheard, ProvedLogs proved) {
    List<Range> leftOut = KnownRecords.beyond(proved, view, now);
    return new Reasons(List.of(), unheard, 0, List.of(), List.of(), silent(), leftOut);
  }

  /** Reasons for a read that cannot make claim 2. */
  Reasons explain(long maxAgeMillis) {
    Quorum quorum = held.roster().quorum();
    Predicate<ReceivedInventory> recent = recent(maxAgeMillis);
    List<Integer> unheard = unheard(maxAgeMillis);
    long heard = quorum.hubs().stream().filter(hub -> isHeard(hub, recent)).count();
    int hubsNeeded = (int) Math.max(0, quorum.witnesses() - heard);
    List<Range> missing = missing();
    List<Range> others = new ArrayList<>(KnownRecords.beyond(ProvedLogs.whole(held), view, now));
    others.removeAll(Set.copyOf(missing));
    return new Reasons(
        faults(),
        unheard,
        hubsNeeded,
        unaccounted(recent, quorum.witnesses()),
        missing,
        silent(),
        others);
  }

  List<Integer> unheard(long maxAgeMillis) {
    Predicate<ReceivedInventory> recent = recent(maxAgeMillis);
    return held.roster().quorum().hubs().stream()
        .filter(hub -> hub != view.hub() && !isHeard(hub, recent))
        .toList();
  }

  private boolean isHeard(int hub, Predicate<ReceivedInventory> recent) {
    return view.witnesses().get(hub).inventories().stream().anyMatch(recent);
  }

  /** This hub's own last inventory is always recent enough, since the next needs no link. */
  private Predicate<ReceivedInventory> recent(long maxAgeMillis) {
    ReceivedInventory own = view.witnesses().get(view.hub()).newest();
    int epoch = held.roster().quorum().epoch();
    return received -> {
      Moment after = received.after();
      return (received.equals(own) || (after != null && now.millisSince(after) <= maxAgeMillis))
          && !received.refuted()
          && received.standing().countsFor(received.hub(), held.roster(), epoch);
    };
  }

  /** Judges by sizes where it must, so that one missing log does not get all the others blamed. */
  private List<Long> unaccounted(Predicate<ReceivedInventory> recent, int needed) {
    int heard = 0;
    int[] failing = new int[held.count()];
    for (WitnessLog log : view.witnesses()) {
      ReceivedInventory oldest = log.inventories().stream().filter(recent).findFirst().orElse(null);
      if (oldest != null) {
        heard++;
        BitSet gaps = oldest.ahead(held).get(0, held.count());
        oldest.standing().damaged().stream()
            .mapToInt(held::ordinalOf)
            .filter(ordinal -> ordinal >= 0)
            .forEach(gaps::set);
        gaps.stream().forEach(ordinal -> failing[ordinal]++);
      }
    }
    int spare = heard - needed;
    return IntStream.range(0, failing.length)
        .filter(ordinal -> failing[ordinal] > spare)
        .mapToObj(held::unitAt)
        .toList();
  }

  private List<Range> missing() {
    long[] listed = new long[held.count()];
    for (Entry awaited : view.awaited()) {
      int ordinal = held.ordinalOf(awaited.unit());
      listed[ordinal] = Math.max(listed[ordinal], awaited.size());
    }
    for (ReceivedInventory received : newestOfEach()) {
      aheadIn(received)
          .forEach(
              ordinal -> listed[ordinal] = Math.max(listed[ordinal], received.sizeAt(ordinal)));
    }
    return IntStream.range(0, listed.length)
        .filter(ordinal -> listed[ordinal] > 0)
        .mapToObj(
            ordinal -> Range.toward(held.unitAt(ordinal), held.sizeAt(ordinal), listed[ordinal]))
        .toList();
  }

  /** The ordinals at which it lists more. On another roster, only that of the roster is known. */
  private IntStream aheadIn(ReceivedInventory received) {
    return received.ahead(held).get(0, received.comparable(held) ? held.count() : 1).stream();
  }

  private @Nullable ReceivedInventory agedOf(WitnessLog log) {
    return log.arrivedBy(now.millis() - held.roster().maxAgeMillis());
  }

  /** An unsaved change of the roster may be a revocation, and is too small to be a backlog. */
  private boolean hasLongListedMoreOfRoster(WitnessLog log) {
    ReceivedInventory old = agedOf(log);
    if (old == null || old.equals(log.newest()) || old.refuted()) {
      return false;
    }
    List<ReceivedInventory> all = log.inventories();
    return all.subList(all.indexOf(old), all.size()).stream()
        .allMatch(each -> each.aheadAt(held, 0) > 0);
  }

  List<Silence> silent() {
    List<Silence> silent = new ArrayList<>();
    for (UnitInfo unit : held.roster().units()) {
      Heard heard = view.heard().get(UnitId.ordinal(unit.id()));
      boolean quiet = heard == null || now.millisSince(heard.at()) > SILENT_AFTER_MILLIS;
      if (quiet && unit.cutOff() == null) {
        silent.add(new Silence(unit.id(), heard == null ? null : heard.at()));
      }
    }
    return silent;
  }

  private List<ReceivedInventory> newestOfEach() {
    List<ReceivedInventory> newest = new ArrayList<>();
    for (WitnessLog log : view.witnesses()) {
      ReceivedInventory received = log.newest();
      if (received != null && !received.refuted()) {
        newest.add(received);
      }
    }
    return newest;
  }
}
