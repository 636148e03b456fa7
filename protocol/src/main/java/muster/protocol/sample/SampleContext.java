package muster.protocol.sample;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import muster.proof.log.UnitId;
import muster.proof.roster.Quorum;
import muster.proof.roster.Roster;
import muster.protocol.Moment;
import muster.protocol.replica.Branch;
import muster.protocol.stripe.Certificate;
import muster.protocol.stripe.ColumnAssignment;
import muster.protocol.stripe.Custody;
import muster.protocol.view.Holdings;
import muster.protocol.view.HubView;
import muster.protocol.view.ReceivedInventory;
import muster.protocol.view.SyncStatus;
import muster.protocol.view.WitnessLog;
import org.jspecify.annotations.Nullable;

/** The time and the hub's newest view, and what they say about its neighbours. */
final class SampleContext {
  private final RandomGenerator random;
  private final Map<Integer, SyncStatus.Peer> direct = new TreeMap<>();
  private HubView view;
  private Moment now;

  SampleContext(HubView view, Moment now, RandomGenerator random) {
    this.view = view;
    this.now = now;
    this.random = random;
    findNeighbours();
  }

  @SuppressWarnings("ReferenceEquality") // A status is replaced when it changes.
  void advance(HubView next, Moment time) {
    boolean changed = next.sync() != view.sync();
    view = next;
    now = time;
    if (changed) {
      findNeighbours();
    }
  }

  HubView view() {
    return view;
  }

  Moment now() {
    return now;
  }

  long millis() {
    return now.millis();
  }

  RandomGenerator random() {
    return random;
  }

  int self() {
    return view.hub();
  }

  Roster roster() {
    return view.roster();
  }

  Holdings held() {
    return view.holdings();
  }

  ColumnAssignment layout() {
    return ColumnAssignment.of(roster().quorum());
  }

  /**
   * Whether that is the column which this epoch gives this hub. An abandoned branch of the roster
   * may have had an epoch of the same number.
   */
  boolean isAssigned(Custody custody) {
    Certificate certificate = custody.certificate();
    ColumnAssignment layout = layout();
    return certificate.epoch() == layout.epoch()
        && certificate.isCertified(roster())
        && layout.columnOf(self()) >= 0
        && certificate.columns().get(layout.columnOf(self())).equals(custody.column().root());
  }

  /** Every hub that holds the same branches picks the same one. */
  @Nullable Branch longest(long unit) {
    return held().branches(unit).stream()
        .max(Comparator.comparingLong(Branch::size).thenComparing(Branch::root))
        .orElse(null);
  }

  /** The hubs with a direct link, by id. */
  List<Integer> neighbours() {
    return List.copyOf(direct.keySet());
  }

  /** A hub always reaches itself. */
  boolean reaches(int hub) {
    return hub == self() || direct.containsKey(hub);
  }

  /**
   * Whether so many are in reach, with inventories that this hub can read, that an honest one among
   * them has signed for each saved record.
   */
  boolean reachesQuorum() {
    Quorum quorum = roster().quorum();
    return quorum.hubs().stream()
            .filter(hub -> hub == self() || (reaches(hub) && inventory(hub, 0) != null))
            .count()
        >= quorum.witnesses();
  }

  /** Whether so many that have lost nothing are heard that one of them lists each saved record. */
  boolean hearsSoundQuorum() {
    return hasSoundQuorum(listed -> reaches(listed.hub()) || isFresh(listed));
  }

  /** Whether so many have lately listed a log as empty that none of it can have been saved. */
  boolean isShownEmpty(long unit) {
    return hasSoundQuorum(listed -> isFresh(listed) && listed.sizeAt(UnitId.ordinal(unit)) == 0);
  }

  private boolean hasSoundQuorum(Predicate<ReceivedInventory> counted) {
    Quorum quorum = roster().quorum();
    return quorum.hubs().stream()
            .map(hub -> inventory(hub, 0))
            .filter(listed -> listed != null && !listed.standing().lost() && counted.test(listed))
            .count()
        >= quorum.witnesses();
  }

  /** Whether a hub lists records that this one lacks. */
  boolean isBehind(int hub) {
    ReceivedInventory listed = inventory(hub, 0);
    return listed != null && !listed.sizes().isWithin(held().sizes());
  }

  boolean isSuspect(int hub) {
    SyncStatus.Peer peer = direct.get(hub);
    return peer != null && peer.suspicion() != null;
  }

  boolean failsPulls(int hub) {
    SyncStatus.Peer peer = direct.get(hub);
    return peer != null && (peer.failsPulls() || peer.suspicion() != null);
  }

  /** Whether some neighbours list a record, and pulls bring nothing from any of them. */
  boolean isWithheld(long unit, long position) {
    return direct.keySet().stream().noneMatch(hub -> !failsPulls(hub) && lists(hub, unit, position))
        && direct.keySet().stream().anyMatch(hub -> lists(hub, unit, position));
  }

  long roundTripMillis(int hub) {
    SyncStatus.Peer peer = direct.get(hub);
    return peer != null ? Math.max(0, peer.roundTripMillis()) : 0;
  }

  /** A hub's newest inventory that had come this long ago, if we can read its sizes. */
  @Nullable ReceivedInventory inventory(int hub, long ageMillis) {
    List<WitnessLog> logs = view.witnesses();
    ReceivedInventory received =
        hub >= logs.size()
            ? null
            : ageMillis == 0
                ? logs.get(hub).newest()
                : logs.get(hub).arrivedBy(millis() - ageMillis);
    return received != null && received.comparable(held()) ? received : null;
  }

  /** The neighbours that list an undamaged copy of a record, in {@link #preferred} order. */
  List<Integer> holders(long unit, long position) {
    return preferred(neighbours().stream().filter(hub -> lists(hub, unit, position)).toList());
  }

  /** The holders, and then those that have damage in that log, which may well be elsewhere. */
  List<Integer> mayHold(long unit, long position) {
    List<Integer> hubs = new ArrayList<>(holders(unit, position));
    neighbours().stream().filter(hub -> lists(hub, unit, position, true)).forEach(hubs::add);
    return hubs;
  }

  boolean lists(int hub, long unit, long position) {
    return lists(hub, unit, position, false);
  }

  private boolean lists(int hub, long unit, long position, boolean damaged) {
    ReceivedInventory received = inventory(hub, 0);
    return received != null
        && received.sizeAt(UnitId.ordinal(unit)) > position
        && received.standing().isDamaged(unit) == damaged;
  }

  /** The hubs in a random order, with suspects last. */
  List<Integer> preferred(List<Integer> hubs) {
    List<Integer> order = new ArrayList<>(hubs);
    Collections.shuffle(order, random);
    order.sort(Comparator.comparing(this::isSuspect));
    return order;
  }

  private boolean isFresh(ReceivedInventory listed) {
    return now.millisSince(listed.arrivedAt()) <= roster().maxAgeMillis();
  }

  private void findNeighbours() {
    direct.clear();
    for (SyncStatus.Peer peer : view.sync().peers()) {
      if (peer.reach() == SyncStatus.Reach.DIRECT) {
        direct.put(peer.hub(), peer);
      }
    }
  }
}
