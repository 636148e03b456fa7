package muster.protocol.save;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import muster.proof.log.FieldRecord;
import muster.proof.log.Run;
import muster.proof.roster.Quorum;
import muster.proof.roster.UnitInfo;
import muster.protocol.intake.Intake;
import muster.protocol.intake.LogBytes;
import muster.protocol.intake.LogsOnDisk;
import muster.protocol.inventory.Witnesses;
import muster.protocol.link.Peer;
import muster.protocol.link.Peers;
import muster.protocol.node.Turn;
import muster.protocol.replica.Replica;
import muster.protocol.view.ReceivedInventory;
import muster.protocol.view.SyncStatus;
import muster.protocol.wire.PeerMessage;

/**
 * Applies the {@link RoomRule} to what units send here. Every hub must hold what one hub takes, so
 * hubs tell each other their room. A hub that has not told its room is taken to have enough. Hubs
 * that are not heard from may be taking records too, so room is kept back for those.
 */
public final class SharedRoom {
  /** Peers are told again, and the note is written again, after a change of this part. */
  private static final int STEPS = 32;

  private static final long MAX_UNNOTED_BYTES = 256 << 20;

  /** Disks that differ by this part of what they hold are alike, and stop together. */
  private static final int ALIKE_PART = 16;

  /** A link that has been cut seems to be up for far longer. */
  private static final long AWAY_AFTER_MILLIS = 4_000;

  private record Told(long session, long bytes) {}

  private final Replica replica;
  private final LogsOnDisk onDisk;
  private final Intake intake;
  private final LogBytes logBytes;
  private final Peers peers;
  private final Witnesses witnesses;
  private final Turn turn;

  private final Map<Integer, PeerRoom> rooms = new HashMap<>();
  private final Map<Integer, Told> told = new HashMap<>();
  private Map<Integer, PeerRoom.Noted> noted;
  private long notedTotal;

  private long reviewedTotal;

  /** At that total, the least room of any peer, and what was kept back. */
  private long leastPeerBytes;

  private long reviewedKeptBackBytes;

  public SharedRoom(
      Replica replica,
      LogsOnDisk onDisk,
      Intake intake,
      Peers peers,
      Witnesses witnesses,
      Turn turn) {
    this.turn = turn;
    this.replica = replica;
    this.onDisk = onDisk;
    this.intake = intake;
    this.logBytes = intake.logBytes();
    this.peers = peers;
    this.witnesses = witnesses;
    RoomNote note = RoomNote.load(replica);
    note.takenByUnit().forEach(logBytes::add);
    noted = note.peers();
    for (var peer : noted.entrySet()) {
      rooms.put(peer.getKey(), new PeerRoom(peer.getValue(), written()));
    }
    notedTotal = logBytes.total();
    reviewedTotal = notedTotal;
  }

  /** Takes a hub's own word, over a direct link. */
  public void heard(Peer peer, PeerMessage.Room room) {
    roomOf(peer).told(room.bytes(), logBytes.total(), turn.millis());
    leastPeerBytes = Math.min(leastPeerBytes, roomAt(peer));
  }

  /** New attachments use up this side's part of the room, as records do. */
  public void keptNewShare(long bytes) {
    servingPeers().forEach(peer -> roomOf(peer).keptNewShare(bytes));
  }

  /** Whether the disks have room for a run from its own unit. */
  boolean admits(Run run) {
    if (isUnlimited() || run.records().isEmpty()) {
      return true;
    }
    long bytes = LogBytes.of(run, run.start());
    long taken = logBytes.takenBy(run.unit());
    if (allHaveAfter(bytes, RoomRule.leftBy(taken + bytes))) {
      return true;
    }
    long room = Math.min(replica.roomBytes(), roomFor(taken));
    return room - bytes >= mustLeave(run.unit(), taken + bytes, keptBackAfter(bytes))
        || onDisk.hasWritten(run.head().entry());
  }

  /**
   * The room that is kept for what hubs beyond a partition may have taken, and for the runs that
   * wait beyond a gap, which are written again when it closes.
   */
  public long keptBackBytes() {
    return keptBackAfter(0);
  }

  /** Whose records hubs turn away, or are about to. */
  public SyncStatus.Refusing refusing() {
    if (isUnlimited()
        || allHaveAfter(
            3L * FieldRecord.MAX_BYTES,
            2 * RoomRule.leftBy(logBytes.total()) + keptBackBytes() / 8)) {
      return SyncStatus.Refusing.NOBODY;
    }
    long least = roomFor(logBytes.total());
    long mostKeptBack = keptBackAfter(FieldRecord.MAX_BYTES);
    return new SyncStatus.Refusing(
        roomFor(0) <= Math.min(logBytes.total() / ALIKE_PART, FieldRecord.MAX_BYTES),
        onDisk.roster().units().stream()
            .filter(unit -> !unit.revoked())
            .map(UnitInfo::id)
            .filter(unit -> isAtItsLimit(unit, least, mostKeptBack) && isAtItsLimit(unit))
            .toList());
  }

  private boolean isAtItsLimit(long unit) {
    long taken = logBytes.takenBy(unit);
    return isAtItsLimit(
        unit, roomFor(taken), keptBackAfter(Math.min(taken, FieldRecord.MAX_BYTES)));
  }

  /** Hubs know each other's room only roughly, so each says this a little early. */
  private boolean isAtItsLimit(long unit, long roomBytes, long keptBackBytes) {
    long taken = logBytes.takenBy(unit);
    return taken > 0
        && roomBytes
            < mustLeave(unit, taken, keptBackBytes) * 9 / 8
                + Math.min(taken, 2L * FieldRecord.MAX_BYTES);
  }

  public void tick() {
    review();
    tell();
  }

  private void review() {
    PeerRoom.Written written = written();
    for (Peer peer : peers.all()) {
      ReceivedInventory newest = witnesses.of(peer.hub()).newest();
      if (newest != null && isHeard(peer)) {
        roomOf(peer).reviewPresent(peer, newest, written, onDisk.stored());
      } else {
        roomOf(peer).reviewAway(newest, written);
      }
    }
    List<PeerRoom> serving =
        servingPeers().map(this::roomOf).sorted(PeerRoom.MOST_AHEAD_FIRST).toList();
    for (int place = 0, ahead = 0; place < serving.size(); place++) {
      ahead =
          PeerRoom.MOST_AHEAD_FIRST.compare(serving.get(ahead), serving.get(place)) < 0
              ? place
              : ahead;
      serving.get(place).rank(ahead);
    }
    reviewedTotal = written.bytes();
    leastPeerBytes = servingPeers().mapToLong(this::roomAt).min().orElse(PeerRoom.UNKNOWN);
    reviewedKeptBackBytes = keptBackBytes();
  }

  /** Tells the peers of a change in this hub's room. */
  private void tell() {
    long room = Math.max(0, replica.roomBytes());
    for (Peer peer : peers.all()) {
      Told last = told.get(peer.hub());
      boolean news =
          last == null
              ? room != Long.MAX_VALUE
              : last.session() != peer.session()
                  || Math.abs(room - last.bytes()) > last.bytes() / STEPS;
      if (news && peer.direct() && peer.greeted()) {
        told.put(peer.hub(), new Told(peer.session(), room));
        peers.send(peer, new PeerMessage.Room(room));
      }
    }
  }

  /**
   * Keeps the counts across a restart, closely enough that restarts gain a unit next to nothing.
   */
  public void save() {
    if (isUnlimited() || !intake.room().writable()) {
      return;
    }
    long total = logBytes.total();
    Map<Integer, PeerRoom.Noted> now = new HashMap<>();
    servingPeers()
        .forEach(peer ->
            now.put(peer.hub(), new PeerRoom.Noted(roomAt(peer), roomOf(peer).unseenBytes(total))));
    long dueBytes = Math.max(leastStepBytes(), Math.min(roomFor(0) / STEPS, MAX_UNNOTED_BYTES));
    if (total - notedTotal > dueBytes
        || now.entrySet().stream().anyMatch(peer -> isNews(peer.getKey(), peer.getValue()))) {
      new RoomNote(logBytes.byUnit(), now).save(replica);
      noted = now;
      notedTotal = total;
    }
  }

  private boolean isNews(int hub, PeerRoom.Noted now) {
    PeerRoom.Noted last = noted.getOrDefault(hub, PeerRoom.Noted.NOTHING);
    long stepBytes =
        Math.max(leastStepBytes(), Math.min(now.roomBytes(), replica.roomBytes()) / STEPS);
    return Math.abs(now.roomBytes() - last.roomBytes()) > stepBytes
        || Math.abs(now.unseenBytes() - last.unseenBytes())
            > Math.max(leastStepBytes(), stepBytes / rooms.size());
  }

  /** The notes themselves must take little of the room. */
  private long leastStepBytes() {
    return STEPS * 16L * (logBytes.logs() + 2L * rooms.size());
  }

  /** Whether other hubs are full, and too few are left to save a record. */
  public boolean haveFilledTogether() {
    return !canSave() && peers.all().stream().anyMatch(peer -> peer.reachable() && isFull(peer));
  }

  private boolean canSave() {
    long working = peers.all().stream().filter(peer -> peer.reachable() && !isFull(peer)).count();
    return working + (intake.room().writable() ? 1 : 0) >= onDisk.roster().quorum().receipts();
  }

  /** Whether every disk would surely have that room left. It spares most runs the exact sum. */
  private boolean allHaveAfter(long addedBytes, long leftBytes) {
    long grownBytes = logBytes.total() - reviewedTotal + addedBytes;
    return intake.room().writable()
        && Math.min(leastPeerBytes, replica.roomBytes())
            >= leftBytes + reviewedKeptBackBytes + grownBytes * (peers.all().size() + 2);
  }

  private boolean isUnlimited() {
    return leastPeerBytes == PeerRoom.UNKNOWN && replica.roomBytes() == Long.MAX_VALUE;
  }

  private long mustLeave(long unit, long takenBytes, long keptBackBytes) {
    for (UnitInfo other : onDisk.roster().units()) {
      if (other.id() != unit && !other.revoked()) {
        return RoomRule.leftBy(takenBytes, keptBackBytes);
      }
    }
    return 0;
  }

  private long keptBackAfter(long addedBytes) {
    return intake.keptBytes()
        + servingPeers()
            .mapToLong(peer -> roomOf(peer).unseenBytes(logBytes.total() + addedBytes))
            .sum();
  }

  /** What is taken while too few hubs are in reach will go to those that return. */
  private long roomFor(long takenBytes) {
    boolean canSave = canSave();
    long[] all =
        LongStream.concat(
                servingPeers()
                    .filter(peer -> (peer.reachable() || !canSave) && !isFull(peer))
                    .mapToLong(this::roomAt),
                intake.room().writable() ? LongStream.of(replica.roomBytes()) : LongStream.empty())
            .toArray();
    return all.length == 0
        ? 0
        : RoomRule.roomOf(
            all, onDisk.roster().quorum(), Math.max(takenBytes, logBytes.total() / ALIKE_PART));
  }

  private long roomAt(Peer peer) {
    return roomOf(peer).roomBytes(logBytes.total());
  }

  private boolean isFull(Peer peer) {
    ReceivedInventory newest = witnesses.of(peer.hub()).newest();
    return newest != null && !newest.echo().writable();
  }

  private boolean isHeard(Peer peer) {
    return peer.reachable() && turn.millis() - peer.heardAtMillis() < AWAY_AFTER_MILLIS;
  }

  private Stream<Peer> servingPeers() {
    Quorum quorum = onDisk.roster().quorum();
    return peers.all().stream().filter(peer -> quorum.contains(peer.hub()));
  }

  private PeerRoom roomOf(Peer peer) {
    return rooms.computeIfAbsent(peer.hub(), _ -> new PeerRoom(PeerRoom.Noted.NOTHING, written()));
  }

  private PeerRoom.Written written() {
    return new PeerRoom.Written(onDisk.writtenRecords(), logBytes.total());
  }
}
