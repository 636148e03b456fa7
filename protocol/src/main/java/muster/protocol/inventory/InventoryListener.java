package muster.protocol.inventory;

import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import muster.proof.claim.Inventory;
import muster.proof.claim.Standing;
import muster.proof.codec.Bytes;
import muster.proof.codec.Decoder;
import muster.proof.codec.Deltas;
import muster.proof.crypto.Hash;
import muster.proof.log.Entry;
import muster.proof.log.Sizes;
import muster.proof.roster.Roster;
import muster.proof.roster.UnitInfo;
import muster.protocol.Moment;
import muster.protocol.intake.Costs;
import muster.protocol.intake.LogsOnDisk;
import muster.protocol.intake.WorkShare;
import muster.protocol.link.LinkMonitor;
import muster.protocol.link.Peer;
import muster.protocol.link.Peers;
import muster.protocol.node.Turn;
import muster.protocol.view.Echo;
import muster.protocol.view.Holdings;
import muster.protocol.view.OwnInventory;
import muster.protocol.view.ReceivedInventory;
import muster.protocol.view.Statement;
import muster.protocol.wire.PeerMessage.Explain;
import muster.protocol.wire.PeerMessage.InventoryUpdate;
import muster.protocol.wire.PeerMessage.Resync;
import muster.transport.circuit.CircuitClock;
import muster.transport.flow.PathState;
import org.jspecify.annotations.Nullable;

/**
 * Turns peers' updates into {@link ReceivedInventory}s, and in the background asks for whatever it
 * would take to use them in a proof, so that a read never has to.
 */
public final class InventoryListener {
  private static final long ASK_EVERY_MILLIS = 1_000;
  private static final long AUDIT_EVERY_MILLIS = 2_000;

  /**
   * With many peers, the time from one's audit to the next one's. A hub that is on the rarer branch
   * of a fork finds out from almost any of them, and then tells the rest.
   */
  private static final long AUDIT_GAP_MILLIS = 150;

  /** An audit hashes every log, so the gap grows by as much again for each this many. */
  private static final int LOGS_FOR_EACH_GAP = 1_024;

  /** A log that a peer has listed this long, and we still lack, is not simply on its way. */
  private static final long STUCK_MILLIS = 400;

  private static final int MAX_EXPLAINED = 256;

  /** An inventory with this many logs more than ours shows only that the roster has grown. */
  private static final int MAX_UNKNOWN_LOGS = 1_024;

  private static final int SIZES_READ_IN_A_MICRO = 256;

  /** What waits for one peer, and when it was last asked for something, and last checked. */
  private static final class PeerState {
    final EarlyUpdates early = new EarlyUpdates();
    long resyncAtMillis = Long.MIN_VALUE / 2;

    long auditAtMillis = Long.MIN_VALUE / 2;
    long refutedCounter;
    @Nullable Hash auditedRoot;
  }

  private final LogsOnDisk onDisk;
  private final Peers peers;
  private final Witnesses witnesses;
  private final InventoryAnnouncer announcer;
  private final LinkMonitor monitor;
  private final Turn turn;
  private final Map<Integer, PeerState> states = new HashMap<>();
  private long askedAtMillis = Long.MIN_VALUE / 2;

  public InventoryListener(
      LogsOnDisk onDisk,
      Peers peers,
      Witnesses witnesses,
      InventoryAnnouncer announcer,
      LinkMonitor monitor,
      Turn turn) {
    this.onDisk = onDisk;
    this.peers = peers;
    this.witnesses = witnesses;
    this.announcer = announcer;
    this.monitor = monitor;
    this.turn = turn;
  }

  public void receive(Peer peer, InventoryUpdate update, WorkShare share) {
    if (update.inventory().hub() != peer.hub()
        || update.inventory().counter() <= lastCounter(peer)) {
      return;
    }
    long last = lastCounter(peer);
    // One whose base has been passed will never be readable.
    boolean mayWait = last > 0 && (update.base() == 0 || update.base() >= last);
    if (isReadable(update)) {
      take(peer, update, share);
      takeEarly(peer, share);
    } else if (!mayWait || !stateOf(peer).early.keep(update, turn.millis())) {
      resync(peer, false);
    }
  }

  /** Reads the updates that have waited for what this peer has just sent. */
  public void takeEarly(Peer peer, WorkShare share) {
    EarlyUpdates early = stateOf(peer).early;
    for (InventoryUpdate next;
        (next = early.poll(lastCounter(peer), this::isReadable, turn.millis())) != null; ) {
      take(peer, next, share);
    }
  }

  private long lastCounter(Peer peer) {
    return witnesses.of(peer.hub()).lastCounter();
  }

  private boolean isReadable(InventoryUpdate update) {
    int hub = update.inventory().hub();
    return witnesses.standing(hub, update.inventory().standing()) != null
        && (update.base() == 0 || update.base() == witnesses.of(hub).lastCounter());
  }

  private void take(Peer peer, InventoryUpdate update, WorkShare share) {
    Inventory inventory = update.inventory();
    ReceivedInventory last = witnesses.of(peer.hub()).newest();
    Standing standing =
        Objects.requireNonNull(witnesses.standing(peer.hub(), inventory.standing()));
    if (last == null) {
      // Counters begin again when an id passes to another key.
      stateOf(peer).refutedCounter = 0;
    }
    Statement statement = new Statement(inventory, standing);
    if (!peer.direct() && !statement.verifies(onDisk.roster())) {
      return;
    }
    ReceivedInventory base = update.base() == 0 ? null : last;
    Holdings held = onDisk.holdings();
    Sizes sizes = sizes(base, update.growth(), held);
    share.charge(sizes.count() / SIZES_READ_IN_A_MICRO);
    if (sizes.count() > held.count() + MAX_UNKNOWN_LOGS) {
      // One at a time is kept, and for long enough that the roster is pulled on its word.
      if (last != null && turn.millis() - last.arrivedAt().millis() < AUDIT_EVERY_MILLIS) {
        return;
      }
      witnesses.clear(peer.hub());
    }
    OwnInventory echoed = echoedBy(update.echo());
    if (echoed != null) {
      peer.measure(update.echo(), echoed.madeAt().millis(), turn.millis());
    }
    if (echoed == null || base == null) {
      // One of us is new to the other, and should not wait long for a first echo.
      announcer.stir();
    }
    Map<Integer, List<Entry>> spelled = ExplicitEntries.of(held, base, sizes, update.spelled());
    for (List<Entry> entries : spelled.values()) {
      share.charge(Costs.LOOKUP * entries.stream().filter(entry -> !held.isTip(entry)).count());
    }
    peers.heard(peer);
    Moment after = echoed == null ? null : madeAfter(peer, update.echo(), echoed.madeAt());
    var received =
        new ReceivedInventory(statement, sizes, spelled, update.echo(), echoed, after, turn.now());
    if (base != null) {
      received.grewFrom(base);
    }
    witnesses.add(received, onDisk.roster().maxAgeMillis());
    announcer.requests().heardFrom(peer);
  }

  /** The counter alone may be of a disk that this hub no longer has. A path is checked later. */
  private @Nullable OwnInventory echoedBy(Echo echo) {
    OwnInventory own = announcer.own(echo.counter());
    Echo.Direct direct = echo.direct();
    return own != null && (direct == null || direct.hashStart() == own.inventory().hash().w0())
        ? own
        : null;
  }

  /** When we made what the update echoes, or sent a later packet whose clock it returns. */
  private Moment madeAfter(Peer peer, Echo echo, Moment echoedAt) {
    PathState path = monitor.pathTo(peer);
    CircuitClock.Reading reading = echo.direct() == null ? null : echo.direct().reading();
    long millis =
        path == null || reading == null ? Long.MIN_VALUE : path.clock().ownMillis(reading);
    return millis > echoedAt.millis() && millis <= turn.millis()
        ? new Moment(millis * 1_000_000, echoedAt.wallMillis() + millis - echoedAt.millis() - 1)
        : echoedAt;
  }

  public void tick() {
    long gapMillis = AUDIT_GAP_MILLIS * Math.ceilDiv(onDisk.holdings().count(), LOGS_FOR_EACH_GAP);
    long everyMillis = Math.max(AUDIT_EVERY_MILLIS, gapMillis * peers.all().size());
    for (Peer peer : peers.all()) {
      if (stateOf(peer).early.expire(turn.millis())) {
        resync(peer, false);
      }
      if (isHeard(peer)) {
        audit(peer, stateOf(peer), everyMillis);
      }
    }
    if (turn.millis() - askedAtMillis >= ASK_EVERY_MILLIS / 2) {
      askedAtMillis = turn.millis();
      askAboutStuckLogs();
    }
  }

  /** Equal sizes can hide a fork, so each peer's state root is checked now and then. */
  private void audit(Peer peer, PeerState state, long everyMillis) {
    Holdings held = onDisk.holdings();
    // Each peer has its own phase, which spreads the checks out in time.
    long phaseMillis = everyMillis * peer.hub() / witnesses.all().size();
    boolean due =
        Math.floorDiv(turn.millis() + phaseMillis, everyMillis)
            > Math.floorDiv(state.auditAtMillis + phaseMillis, everyMillis);
    List<ReceivedInventory> inventories = witnesses.of(peer.hub()).inventories();
    if (due && isLatelyConfirmed(inventories, everyMillis)) {
      due = false;
      state.auditAtMillis = turn.millis();
    }
    for (int i = inventories.size() - 1; i >= 0; i--) {
      ReceivedInventory received = inventories.get(i);
      if ((due || received.refuted()) && received.inventory().counter() <= state.refutedCounter) {
        return;
      }
      if (due && received.gaps(held) != null) {
        due = false;
        state.auditAtMillis = turn.millis();
        Hash root = received.inventory().stateRoot();
        if (!root.equals(state.auditedRoot) && received.confirm(held)) {
          state.auditedRoot = root;
        }
      }
      if (received.refuted()) {
        refuted(peer, state, received);
        return;
      }
    }
  }

  /** A proof checks its witnesses, which leaves a hub that is read little to audit. */
  private boolean isLatelyConfirmed(List<ReceivedInventory> inventories, long everyMillis) {
    long sinceMillis = turn.millis() - everyMillis / 4;
    return inventories.stream()
        .anyMatch(each -> each.confirmed() && each.arrivedAt().millis() >= sinceMillis);
  }

  private void refuted(Peer peer, PeerState state, ReceivedInventory received) {
    if (peer.direct() && !received.statement().verifies(onDisk.roster())) {
      peers.suspect(peer, "it sent an inventory with a bad signature");
    }
    if (resync(peer, true)) {
      state.refutedCounter = received.inventory().counter();
    }
  }

  /**
   * With their entries spelled out, a few stuck logs leave the rest of an inventory usable. That
   * helps only while a quorum lists no more than we hold. Otherwise we are simply behind, and
   * catching up is the cure.
   */
  private void askAboutStuckLogs() {
    Holdings held = onDisk.stored();
    int[] listing = new int[held.count()];
    Map<Peer, BitSet> asks = new LinkedHashMap<>();
    for (Peer peer : peers.all()) {
      long stuckMillis = STUCK_MILLIS + 2 * peer.roundTripMillis();
      ReceivedInventory aged = witnesses.of(peer.hub()).arrivedBy(turn.millis() - stuckMillis);
      if (isHeard(peer) && aged != null && aged.comparable(held)) {
        asks.put(peer, stuckLogs(aged, held, listing));
      }
    }
    int spare = asks.size() + 1 - held.roster().quorum().witnesses();
    boolean behind =
        IntStream.range(0, listing.length)
            .anyMatch(ordinal ->
                listing[ordinal] > spare
                    && listing[ordinal] > 0
                    && !isRevoked(held.unitAt(ordinal)));
    if (behind) {
      // Only spelling out can show which branch of a forked log to fetch.
      BitSet forked = new BitSet();
      held.forked().forEach(forked::set);
      asks.values().forEach(stuck -> stuck.and(forked));
    }
    asks.forEach((peer, stuck) -> {
      if (!stuck.isEmpty() && stuck.cardinality() <= MAX_EXPLAINED) {
        peers.send(peer, new Explain(stuck.stream().mapToObj(held::unitAt).toList()));
      }
    });
  }

  /**
   * The logs whose entries we cannot work out. It counts those that are longer in {@code listing}.
   */
  private static BitSet stuckLogs(ReceivedInventory aged, Holdings held, int[] listing) {
    BitSet stuck = aged.sizes().above(held.sizes());
    for (int at = stuck.nextSetBit(0); at >= 0; at = stuck.nextSetBit(at + 1)) {
      listing[at]++;
    }
    for (int ordinal : held.forked()) {
      List<Entry> spelled = aged.spelled().get(ordinal);
      if (spelled == null && held.prefixAt(ordinal, aged.sizeAt(ordinal)) == null) {
        stuck.set(ordinal);
      }
    }
    return stuck;
  }

  /** A revoked unit's log can be accounted for by its cut-off alone. */
  private boolean isRevoked(long unit) {
    UnitInfo info = onDisk.roster().unit(unit);
    return info != null && info.cutOff() != null;
  }

  private boolean isHeard(Peer peer) {
    return peer.reachable() && turn.millis() - peer.heardAtMillis() < 2 * AUDIT_EVERY_MILLIS;
  }

  private boolean resync(Peer peer, boolean spellAll) {
    PeerState state = stateOf(peer);
    if (turn.millis() - state.resyncAtMillis < (spellAll ? 2 : 1) * ASK_EVERY_MILLIS) {
      return false;
    }
    state.resyncAtMillis = turn.millis();
    peers.send(peer, new Resync(spellAll));
    return true;
  }

  private Sizes sizes(@Nullable ReceivedInventory base, Bytes growth, Holdings held) {
    ReceivedInventory own = witnesses.of(peers.self()).newest();
    Sizes near = own == null ? held.sizes() : own.sizes();
    return Decoder.whole(
        growth.toArray(),
        in ->
            base == null
                ? Sizes.of(Deltas.read(in, Roster.MAX_UNITS + 1))
                : base.sizes().grown(in, near));
  }

  private PeerState stateOf(Peer peer) {
    return states.computeIfAbsent(peer.hub(), _ -> new PeerState());
  }
}
