package muster.protocol.save;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import muster.proof.log.Entry;
import muster.proof.log.Run;
import muster.proof.log.UnitId;
import muster.protocol.intake.Ledger;
import muster.protocol.intake.Listing;
import muster.protocol.inventory.Witnesses;
import muster.protocol.link.LinkMonitor;
import muster.protocol.link.Peer;
import muster.protocol.link.Peers;
import muster.protocol.node.Effect;
import muster.protocol.node.Turn;
import muster.protocol.replica.Branch;
import muster.protocol.view.Holdings;
import muster.protocol.view.ReceivedInventory;
import muster.protocol.wire.Lane;
import muster.protocol.wire.PeerMessage.Bundle;
import muster.protocol.wire.PeerMessage.Pull;
import muster.protocol.wire.Want;
import org.jspecify.annotations.Nullable;

/**
 * Pushes the records that this hub alone holds: when it comes back to the others, and again and
 * again for those that it does not {@linkplain Listing list}, which nobody can pull. Pushed, they
 * reach all hubs together, as live records do, so no hub's witnesses are far ahead of it.
 *
 * <p>Pulls for those logs are declined meanwhile, but only while the pushes keep arriving.
 */
public final class BacklogPush {

  /** Fewer are pulled in one go. */
  private static final long MIN_RECORDS = 100;

  private static final int MIN_BUNDLE_BYTES = 16 << 10;
  private static final int MAX_BUNDLE_BYTES = 256 << 10;

  private static final int MAX_UNLISTED_BULK_BYTES = 1 << 20;

  /** A bundle takes the uplink about this long. */
  private static final long BUNDLE_MILLIS = 30;

  /** Larger bundles would each make a queue by themselves, and so keep the rate from growing. */
  private static final long MAX_SPACING_MILLIS = 200;

  private static final long HEARD_MILLIS = 4_000;

  /** A peer that links after the first pushes would have to pull them. */
  private static final long GATHER_MILLIS = 500;

  /** Long enough for a relay to be found out, and for another to take its place. */
  private static final long FIRST_PUSH_MILLIS = 1_200;

  private static final long STALL_MILLIS = 5_000;

  /** With this much waiting for the uplink, a large record is still on its way out. */
  private static final long SENDING_MILLIS = 1_000;

  /** After a stall, pulls get this long, however often the links come and go. */
  private static final long REST_MILLIS = 60_000;

  /**
   * @param admitted whether it takes room that the log's new runs were given
   */
  private record Fetch(LogRelease log, long size, boolean admitted) {}

  private record Sent(int ordinal, long end, int bytes, boolean endsLog) {}

  private final Ledger ledger;
  private final Listing listing;
  private final Peers peers;
  private final Fanout fanout;
  private final Witnesses witnesses;
  private final Admission admission;
  private final LinkMonitor monitor;
  private final Turn turn;

  /** The logs being released, by ordinal. */
  private final Map<Integer, LogRelease> logs = new HashMap<>();

  private final Deque<Sent> unlisted = new ArrayDeque<>();
  private List<ReceivedInventory> heard = List.of();
  private boolean joined;
  private boolean begun;
  private @Nullable Fetch fetching;
  private int mostHeard;
  private long gatheredAtMillis;
  private long movedAtMillis;
  private long sendingAtMillis = Long.MIN_VALUE / 2;

  /** When the uplink last had room for more than new records. */
  private long roomAtMillis;

  private long restUntilMillis;
  private int stalls;

  /** What has been handed to one peer since the last stall. */
  private long handedBytes;

  private final Set<Integer> handedTo = new HashSet<>();

  public BacklogPush(
      Ledger ledger,
      Listing listing,
      Peers peers,
      Fanout fanout,
      Witnesses witnesses,
      Admission admission,
      LinkMonitor monitor,
      Turn turn) {
    this.ledger = ledger;
    this.listing = listing;
    this.peers = peers;
    this.fanout = fanout;
    this.witnesses = witnesses;
    this.admission = admission;
    this.monitor = monitor;
    this.turn = turn;
    this.gatheredAtMillis = turn.millis();
    this.restUntilMillis = turn.millis();
  }

  public boolean isBusy() {
    return !logs.isEmpty();
  }

  /** Whether this log's records are on their way to every hub, so that nobody need pull them. */
  public boolean covers(long unit) {
    return logs.containsKey(UnitId.ordinal(unit)) && !isResting();
  }

  private boolean isResting() {
    return turn.millis() < restUntilMillis;
  }

  public void tick() {
    int heardBefore = heard.size();
    heard = heardNow();
    boolean answered =
        peers.all().stream().anyMatch(peer -> peer.direct() && !monitor.isSilent(peer));
    if (!answered) {
      // What was on its way may be lost, though the links last, so each log must begin again.
      logs.clear();
    }
    if (logs.isEmpty()) {
      unlisted.clear();
      handedTo.clear();
      begun = false;
      mostHeard = heardBefore;
      movedAtMillis = turn.millis();
    }
    if (monitor.links().own().sendWaitMillis() > SENDING_MILLIS) {
      sendingAtMillis = turn.millis();
      movedAtMillis = turn.millis();
    }
    roomAtMillis = admission.isUplinkFull() ? roomAtMillis : turn.millis();
    if (isResting() && isBulkStarvedSince(restUntilMillis - REST_MILLIS)) {
      restUntilMillis = turn.millis();
      logs.clear();
    }
    if (!joined && heard.size() > heardBefore && !isResting()) {
      findSoleLogs();
    }
    if (answered && turn.millis() - sendingAtMillis > SENDING_MILLIS + FIRST_PUSH_MILLIS) {
      findStuckLogs();
    }
    joined = heard.size() + 1 >= ledger.roster().quorum().receipts();
    if (logs.isEmpty()) {
      return;
    }
    if (heard.size() > mostHeard) {
      mostHeard = heard.size();
      movedAtMillis = turn.millis();
      gatheredAtMillis = turn.millis() + GATHER_MILLIS;
    }
    noteListed();
    if (logs.entrySet().removeIf(log -> lackedRecords(log) <= 0)) {
      stalls = 0;
    }
    if (turn.millis() - movedAtMillis > patienceMillis()) {
      logs.clear();
      stalls++;
      handedBytes = 0;
      restUntilMillis = turn.millis() + REST_MILLIS;
    }
    fetch();
  }

  /** Takes over a new run that was admitted for a push, if older records need its room more. */
  boolean defers(Run run) {
    LogRelease log = logs.get(UnitId.ordinal(run.unit()));
    return log != null
        && !isResting()
        && Branch.isOneFrom(ledger.written(run.unit()), run.end())
        && log.defers(run, admission.isUplinkFull());
  }

  /** A save is overdue. What its peers lack is pushed, if their pulls can get no room here. */
  void overdue(Entry entry, long sinceMillis) {
    int ordinal = UnitId.ordinal(entry.unit());
    LogRelease log = logs.get(ordinal);
    if (joined
        && !isResting()
        && isBulkStarvedSince(sinceMillis)
        && (log == null || !log.isForSave())
        && listedByEnough(ordinal) < Math.min(entry.size(), heldSize(ordinal))
        && isPastForks(ordinal)) {
      logs.put(ordinal, LogRelease.forSave());
    }
  }

  /** Whether a steady flow of new records has long left nothing for bulk, and so for pulls. */
  private boolean isBulkStarvedSince(long millis) {
    return turn.millis() - Math.max(millis, Math.max(roomAtMillis, sendingAtMillis)) > STALL_MILLIS;
  }

  /** A link has come, gone or been replaced, and what was handed to that peer may be lost. */
  public void linkChanged(int hub) {
    if (handedTo.remove(hub)) {
      logs.replaceAll((_, _) -> new LogRelease(0));
      unlisted.clear();
    }
  }

  /** Takes the answer to its {@link Effect.Fetch}. */
  public void fetched(List<Run> runs) {
    Fetch done = Objects.requireNonNull(fetching);
    fetching = null;
    for (Run run : runs) {
      int ordinal = UnitId.ordinal(run.unit());
      // The log may have begun again meanwhile.
      if (done.log().equals(logs.get(ordinal))) {
        send(run);
        begun = true;
        if (!done.admitted()) {
          admission.released(run.byteSize());
        }
        boolean endsLog = done.log().sentUpTo(run.end(), done.size());
        unlisted.add(new Sent(ordinal, run.end(), run.byteSize(), endsLog));
        fetch();
      }
    }
  }

  /**
   * A thin path drops pushes that wait for it too long. So after a stall the records go to one peer
   * at a time, as bulk, which is never dropped. Once that peer lists them, all can pull them.
   */
  private void send(Run run) {
    Bundle bundle = new Bundle(peers.self(), Bundle.UNNUMBERED, List.of(run), List.of(), List.of());
    Peer one = isResting() ? nextLevelPeer(UnitId.ordinal(run.unit())) : null;
    if (one != null && one.direct()) {
      peers.send(one, bundle);
      handedTo.add(one.hub());
      handedBytes += run.byteSize();
    } else {
      fanout.send(bundle, listing.leavesOut(run.head().entry()));
    }
  }

  /** A peer that is far behind in that log could only drop the records. */
  private @Nullable Peer nextLevelPeer(int ordinal) {
    long enough = listedByEnough(ordinal);
    List<ReceivedInventory> level =
        heard.stream().filter(received -> received.sizeAt(ordinal) >= enough).toList();
    return level.isEmpty() ? null : peers.get(level.get(stalls % level.size()).hub());
  }

  /** It doubles with each stall, up to what the thinnest link needs, at a byte a millisecond. */
  private long patienceMillis() {
    return STALL_MILLIS
        + 4 * monitor.roundTripMillis()
        + Math.min(handedBytes, STALL_MILLIS << Math.min(stalls, Byte.SIZE));
  }

  private List<ReceivedInventory> heardNow() {
    List<ReceivedInventory> all = new ArrayList<>();
    for (Peer peer : peers.all()) {
      ReceivedInventory newest = witnesses.of(peer.hub()).newest();
      if (peer.direct()
          && peer.partner()
          && newest != null
          && turn.millis() - newest.arrivedAt().millis() < HEARD_MILLIS
          && newest.comparable(ledger.holdings())) {
        all.add(newest);
      }
    }
    return all;
  }

  private void findSoleLogs() {
    Holdings held = ledger.holdings();
    List<Integer> sole =
        IntStream.range(1, held.count())
            .filter(ordinal -> soleRecords(ordinal) > 0 && isPastForks(ordinal))
            .boxed()
            .toList();
    if (sole.stream().mapToLong(this::soleRecords).sum() >= MIN_RECORDS) {
      sole.forEach(ordinal -> logs.putIfAbsent(ordinal, new LogRelease(0)));
    }
  }

  /**
   * Finds the logs whose first push has reached nobody, or was never made. What is listed can be
   * pulled, so only the rest is pushed, and only once some peer has all that comes before it.
   */
  private void findStuckLogs() {
    long wayMillis =
        monitor.roundTripMillis() + monitor.queueMillis() + monitor.links().own().sendWaitMillis();
    for (int ordinal : listing.shortenedFor(FIRST_PUSH_MILLIS + 2 * wayMillis).stream().toArray()) {
      long listed = listing.listedOf(ledger.stored().unitAt(ordinal));
      if (heard.stream().anyMatch(received -> received.sizeAt(ordinal) >= listed)) {
        logs.putIfAbsent(ordinal, new LogRelease(listed));
      }
    }
  }

  private void noteListed() {
    while (!unlisted.isEmpty()
        && listedByEnough(unlisted.getFirst().ordinal()) >= unlisted.getFirst().end()) {
      Sent sent = unlisted.removeFirst();
      if (sent.endsLog()) {
        logs.remove(sent.ordinal());
      }

      movedAtMillis = turn.millis();
    }
  }

  /** The shortest log goes first, since its unit can save nothing more until all of it is out. */
  void fetch() {
    boolean gathered = !heard.isEmpty() && turn.millis() >= gatheredAtMillis;
    if (logs.isEmpty() || !gathered || fetching != null || isBulkQueued()) {
      return;
    }
    boolean anyMayGo = admission.allowsRelease();
    logs.entrySet().stream()
        .filter(log -> anyMayGo || log.getValue().hasRoomFor(MIN_BUNDLE_BYTES))
        .filter(log -> log.getValue().sent() < log.getValue().endOf(heldSize(log.getKey())))
        .min(Comparator.comparingLong(this::lackedRecords))
        .ifPresent(log -> fetch(log.getKey(), log.getValue()));
  }

  /** Bulk shows in no measure of the uplink, and the transport would drop too much of it. */
  private boolean isBulkQueued() {
    return isResting() && unlisted.stream().mapToLong(Sent::bytes).sum() > MAX_UNLISTED_BULK_BYTES;
  }

  private void fetch(int ordinal, LogRelease log) {
    boolean admitted = log.hasRoomFor(MIN_BUNDLE_BYTES);
    int bytes =
        admitted ? Math.clamp(log.takeRoom(), MIN_BUNDLE_BYTES, MAX_BUNDLE_BYTES) : bundleBytes();
    long to = log.endOf(heldSize(ordinal));
    long from = Math.max(log.sent(), Math.min(listedByEnough(ordinal), to - 1));
    Want want = new Want(ledger.holdings().unitAt(ordinal), from, to, null, List.of());
    fetching = new Fetch(log, to, admitted);
    turn.emit(new Effect.Fetch(new Pull(0, Lane.BULK, bytes, List.of(want))));
  }

  /** The first is not held to the rate, so that it shows at once if the uplink is thin. */
  private int bundleBytes() {
    double bytes = monitor.links().uplinkBytesPerSecond() * BUNDLE_MILLIS / 1000;
    if (begun) {
      bytes = Math.min(bytes, admission.releaseBytesPerSecond() * MAX_SPACING_MILLIS / 1000);
    }
    return Math.clamp((long) bytes, MIN_BUNDLE_BYTES, MAX_BUNDLE_BYTES);
  }

  private long lackedRecords(Map.Entry<Integer, LogRelease> log) {
    int ordinal = log.getKey();
    return log.getValue().isForSave()
        ? heldSize(ordinal) - listedByEnough(ordinal)
        : soleRecords(ordinal);
  }

  /** How many of a log's records no peer lists. */
  private long soleRecords(int ordinal) {
    long most = 0;
    for (ReceivedInventory received : heard) {
      most = Math.max(most, received.sizeAt(ordinal));
    }
    return heldSize(ordinal) - most;
  }

  /**
   * Whether sizes alone say what the peers lack, as only one branch goes on from what they list.
   */
  private boolean isPastForks(int ordinal) {
    return Branch.isOneFrom(ledger.holdings().branchesAt(ordinal), listedByEnough(ordinal));
  }

  /** A log may be gone, if the authority has since chosen another branch of the roster. */
  private long heldSize(int ordinal) {
    Holdings held = ledger.holdings();
    return ordinal < held.count() ? held.sizeAt(ordinal) : 0;
  }

  /** How much of a log most peers list, or as many as a save needs if those list more. */
  long listedByEnough(int ordinal) {
    long[] sizes =
        heard.stream().mapToLong(received -> received.sizeAt(ordinal)).sorted().toArray();
    int needed = Math.max(1, ledger.roster().quorum().receipts() - 1);
    return sizes.length == 0 ? 0 : sizes[Math.max(sizes.length / 2, sizes.length - needed)];
  }
}
