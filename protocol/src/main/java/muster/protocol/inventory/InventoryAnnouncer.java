package muster.protocol.inventory;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import muster.proof.claim.Inventory;
import muster.proof.codec.Bytes;
import muster.proof.crypto.Hash;
import muster.proof.file.Anchor;
import muster.proof.log.Entry;
import muster.proof.tree.HashTree;
import muster.protocol.Moment;
import muster.protocol.intake.Listing;
import muster.protocol.intake.LogsOnDisk;
import muster.protocol.link.LinkMonitor;
import muster.protocol.link.Peer;
import muster.protocol.link.Peers;
import muster.protocol.node.Turn;
import muster.protocol.standing.CurrentStanding;
import muster.protocol.standing.Identity;
import muster.protocol.view.Echo;
import muster.protocol.view.Holdings;
import muster.protocol.view.OwnInventory;
import muster.protocol.view.ReceivedInventory;
import muster.protocol.view.RunningTree;
import muster.protocol.view.Statement;
import muster.protocol.view.WitnessLog;
import muster.protocol.wire.PeerMessage;
import muster.protocol.wire.PreviousRelease;
import muster.protocol.wire.Wire;
import muster.transport.circuit.CircuitClock;
import muster.transport.circuit.Packet;
import muster.transport.flow.Batching;
import muster.transport.flow.PathState;
import org.jspecify.annotations.Nullable;

/** Signs this hub's inventories, and sends them to all peers in rounds, and to any that asks. */
public final class InventoryAnnouncer {
  /** An inventory is kept up to this long for its challenge, or for a far hub's echo of it. */
  private static final long KEEP_MILLIS = 30_000;

  /** So many are kept however old they are. */
  private static final int LEAST_KEPT = 256;

  private static final int MAX_CHALLENGES = 256;

  /** A request costs either end about half of what an update does. */
  private static final int REQUESTS_FOR_AN_UPDATE = 2;

  private static final int REQUEST_BYTES = Packet.OVERHEAD_BYTES + 8;

  private final LogsOnDisk onDisk;
  private final Listing listing;
  private final CurrentStanding currentStanding;
  private final Peers peers;
  private final Witnesses witnesses;
  private final LinkMonitor monitor;
  private final RandomGenerator random;
  private final Turn turn;

  private final InventorySchedule inventorySchedule;
  private final UpdateRequests requests;
  private final RunningTree stateTree = new RunningTree();
  private final Map<Integer, UpdateStream> feeds = new HashMap<>();
  private final List<Hash> challenges = new ArrayList<>();
  private List<OwnInventory> own = List.of();

  /** The counter of the last inventory that took in a challenge. */
  private long challengedCounter = -1;

  private long updateBytes;

  public InventoryAnnouncer(
      LogsOnDisk onDisk,
      Listing listing,
      CurrentStanding currentStanding,
      Peers peers,
      Witnesses witnesses,
      LinkMonitor monitor,
      RandomGenerator random,
      Turn turn) {
    this.onDisk = onDisk;
    this.listing = listing;
    this.currentStanding = currentStanding;
    this.peers = peers;
    this.witnesses = witnesses;
    this.monitor = monitor;
    this.random = random;
    this.turn = turn;

    this.inventorySchedule = new InventorySchedule(monitor, turn);
    this.requests = new UpdateRequests(peers, witnesses, monitor, this::freeAtMillis, turn);
  }

  public UpdateRequests requests() {
    return requests;
  }

  /** Oldest first. */
  public List<OwnInventory> own() {
    return own;
  }

  public @Nullable OwnInventory own(long counter) {
    // Counters are consecutive, except after a jump, when earlier ones no longer matter.
    long back = own.isEmpty() ? -1 : own.getLast().inventory().counter() - counter;
    OwnInventory made =
        back >= 0 && back < own.size() ? own.get(own.size() - 1 - (int) back) : null;
    return made != null && made.inventory().counter() == counter ? made : null;
  }

  /** There is something new to say, or someone new to say it to. */
  public void stir() {
    inventorySchedule.stir();
  }

  public long dueAtMillis() {
    return currentStanding.identity().maySign()
        ? Math.min(inventorySchedule.dueAtMillis(), requests.dueAtMillis())
        : Long.MAX_VALUE;
  }

  public void challenge(Hash nonce) {
    if (challenges.size() < MAX_CHALLENGES && !challenges.contains(nonce)) {
      challenges.add(nonce);
    }
  }

  public void explain(Peer peer, PeerMessage.Explain explain) {
    feed(peer).explain(explain.units(), onDisk.holdings(), turn.millis());
  }

  public void resync(Peer peer, PeerMessage.Resync resync) {
    peer.restart();
    if (resync.spellAll()) {
      feed(peer).spellAll();
    }
    stir();
  }

  /** Makes and sends an inventory. */
  public void announce(boolean writable) {
    Holdings held = listing.listed();
    List<Hash> seen = new ArrayList<>();
    for (WitnessLog log : witnesses.all()) {
      ReceivedInventory newest = toEcho(log);
      seen.add(newest == null ? Hash.ZERO : newest.inventory().hash());
    }
    OwnInventory previous = own.isEmpty() ? null : own.getLast();
    Hash previousHash = previous == null ? Hash.ZERO : previous.inventory().hash();
    seen.set(peers.self(), previousHash);
    HashTree echoes = Inventory.echoTree(seen);
    Inventory inventory = sign(held, previousHash, echoes);
    witness(inventory, held, previous, echoes);
    Map<Long, Bytes> growths = new HashMap<>();
    send(peer ->
        feed(peer)
            .update(
                peer, inventory, held, echoFor(peer, echoes, writable), growths, turn.millis()));
  }

  private void send(Function<Peer, PeerMessage> updateFor) {
    boolean round = turn.millis() >= inventorySchedule.dueAtMillis();
    boolean measured = false;
    int free = 0;
    int asked = 0;
    int prompted = 0;
    int answered = 0;
    for (Peer peer : peers.all()) {
      boolean asks = requests.asksNow(peer) && !inventorySchedule.fills(peer);
      boolean answers = requests.answersNow(peer);
      boolean prompts = asks && needsEcho(peer);
      if (peer.greeted() && (round || answers || prompts) && turn.millis() >= freeAtMillis(peer)) {
        free++;
        boolean inRound = round && !inventorySchedule.spares(peer, feed(peer));
        if (inRound || answers || prompts) {
          PeerMessage update = updateFor.apply(peer);
          peers.sendSigned(peer, currentStanding.standing(), update);
          requests.updated(peer);
          updateBytes = measured ? updateBytes : Wire.encode(update).length + Packet.OVERHEAD_BYTES;
          measured = true;
        }
        if (!inRound && (answers || prompts)) {
          feed(peer).extraAtMillis = turn.millis();
          answered += answers ? 1 : 0;
          prompted += answers ? 0 : 1;
        }
      }
      if (asks) {
        asked++;
        requests.asked(peer);
        peers.send(
            peer,
            new PeerMessage.UpdateWanted(
                prompts ? own.getLast().inventory().counter() : Math.max(0, challengedCounter)));
      }
    }
    Batching batching = monitor.batching();
    requests.made(
        batching.updatingMillis(
            prompted + asked / REQUESTS_FOR_AN_UPDATE,
            prompted * updateBytes + (long) asked * REQUEST_BYTES),
        batching.updatingMillis(answered, answered * updateBytes));
    if (round) {
      inventorySchedule.made(free * updateBytes);
    }
  }

  private long freeAtMillis(Peer peer) {
    return feed(peer).sentAtMillis() + inventorySchedule.gapMillis(peer);
  }

  /** Whether the clock in a request's packet is not enough to date the answer. */
  private boolean needsEcho(Peer peer) {
    return !peer.direct()
        || monitor.pathTo(peer) == null
        || feed(peer).counter() < challengedCounter;
  }

  private Inventory sign(Holdings held, Hash previous, HashTree echoes) {
    List<Hash> nonceParts = new ArrayList<>(List.of(Hash.random(random)));
    nonceParts.addAll(challenges);

    Identity identity = currentStanding.identity();
    Inventory.Fields fields =
        new Inventory.Fields(
            identity.hub(),
            identity.nextCounter(),
            identity.boot(),
            onDisk.syncedMark(),
            Inventory.nonceOf(nonceParts),
            turn.now().wallMillis(),
            currentStanding.standing().hash(),
            stateTree.of(held).root(),
            previous,
            echoes.size(),
            echoes.root());
    Inventory inventory = Inventory.sign(held.roster().cluster(), identity.key(), fields);
    challengedCounter = challenges.isEmpty() ? challengedCounter : inventory.counter();
    challenges.clear();
    List<OwnInventory> kept = new ArrayList<>(own.subList(firstToKeep(), own.size()));
    BitSet shortened = onDisk.stored().sizes().above(held.sizes());
    kept.add(new OwnInventory(inventory, turn.now(), List.copyOf(nonceParts), shortened));
    own = Collections.unmodifiableList(kept);
    return inventory;
  }

  private int firstToKeep() {
    int first = own.size() < Anchor.MAX_CHAIN ? 0 : 1;
    while (own.size() - first >= LEAST_KEPT && !isNeeded(own.get(first))) {
      first++;
    }
    return first;
  }

  private boolean isNeeded(OwnInventory made) {
    long ageMillis = turn.millis() - made.madeAt().millis();
    boolean challenged = made.nonceParts().size() > 1;
    return ageMillis <= KEEP_MILLIS
        && (challenged || peers.all().stream().anyMatch(peer -> ageMillis <= echoMillis(peer)));
  }

  /** How old an inventory may be when this peer's echo of it comes. */
  private long echoMillis(Peer peer) {
    PathState path = monitor.pathTo(peer);
    if (path == null) {
      return peer.reachable() && !peer.direct() ? KEEP_MILLIS : 0;
    }
    return 2 * (LinkMonitor.MAX_SPACING_MILLIS + path.roundTripMillis() + path.waitMillis());
  }

  /** This hub is a witness like any other, and echoes its own last inventory. */
  private void witness(
      Inventory inventory, Holdings held, @Nullable OwnInventory previous, HashTree echoes) {
    Map<Integer, List<Entry>> spelled = new HashMap<>();
    held.forked().forEach(ordinal -> spelled.put(ordinal, held.entriesAt(ordinal)));
    long echoed = previous == null ? 0 : previous.inventory().counter();
    Echo echo = new Echo(echoed, echoes.path(peers.self()), 0, true);
    Statement statement = new Statement(inventory, currentStanding.standing());
    // A hub needs no echo to know when it made one of its own.
    Moment after = previous == null ? null : turn.now();
    witnesses.add(
        new ReceivedInventory(statement, held.sizes(), spelled, echo, previous, after, turn.now()),
        held.roster().maxAgeMillis());
  }

  /**
   * Only an echo lets a hub date an inventory. So one that is too old to follow the roster finds no
   * fresh witnesses, whoever passes inventories on to it.
   */
  private @Nullable ReceivedInventory toEcho(WitnessLog log) {
    ReceivedInventory newest = log.newest();
    return newest != null && PreviousRelease.isOutdated(newest.inventory(), onDisk.release())
        ? null
        : newest;
  }

  private Echo echoFor(Peer peer, HashTree echoes, boolean writable) {
    ReceivedInventory newest = toEcho(witnesses.of(peer.hub()));
    if (newest == null) {
      return new Echo(0, List.of(), 0, writable);
    }
    Inventory echoed = newest.inventory();
    boolean withPath = !peer.direct() || newest.echo().wantsPath();
    PathState path = monitor.pathTo(peer);
    CircuitClock.Reading reading = path == null ? null : path.clock().heard();
    return new Echo(
        echoed.counter(),
        withPath ? echoes.path(peer.hub()) : List.of(),
        turn.millis() - newest.arrivedAt().millis(),
        writable,
        peer.direct()
            ? new Echo.Direct(echoed.hash().w0(), reading, own(challengedCounter) != null)
            : null);
  }

  private UpdateStream feed(Peer peer) {
    return feeds.computeIfAbsent(peer.hub(), _ -> new UpdateStream());
  }
}
