package muster.protocol.save;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import java.util.stream.LongStream;
import muster.proof.codec.Bytes;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.log.FieldRecord;
import muster.proof.log.Run;
import muster.proof.log.UnitId;
import muster.proof.roster.Quorum;
import muster.proof.roster.UnitInfo;
import muster.protocol.intake.Intake;
import muster.protocol.intake.Ledger;
import muster.protocol.intake.LogBytes;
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
 * hubs tell each other their room. A hub that has not told its room is taken to have enough.
 */
public final class SharedRoom {
  private static final String NOTE = "room";
  private static final int VERSION = 1;

  /** Peers are told again, and the note is written again, after a change of this part. */
  private static final int STEPS = 32;

  private static final long MAX_UNNOTED_BYTES = 256 << 20;

  /** Disks that differ by this part of what they hold are alike, and stop together. */
  private static final int ALIKE_PART = 16;

  /** What a hub told before it was linked anew holds this long, unless it tells again. */
  private static final long RETELL_MILLIS = 5_000;

  private record Told(long session, long bytes) {}

  private final Replica replica;
  private final Ledger ledger;
  private final Intake intake;
  private final LogBytes logBytes;
  private final Peers peers;
  private final Witnesses witnesses;
  private final Turn turn;

  /** By hub. */
  private final Map<Long, Long> heard = new HashMap<>();

  private final Map<Integer, Long> heardAtMillis = new HashMap<>();
  private final Map<Integer, Told> told = new HashMap<>();
  private long notedTotal;
  private long leastHeardBytes;

  public SharedRoom(
      Replica replica, Ledger ledger, Intake intake, Peers peers, Witnesses witnesses, Turn turn) {
    this.turn = turn;
    this.replica = replica;
    this.ledger = ledger;
    this.intake = intake;
    this.logBytes = intake.logBytes();
    this.peers = peers;
    this.witnesses = witnesses;
    Bytes note = replica.notes().get(NOTE);
    if (note != null) {
      Decoder in = new Decoder(note.toArray());
      in.version(VERSION, "the note of room");
      readAmounts(in).forEach(log -> logBytes.add(log.getKey(), log.getValue()));
      readAmounts(in).forEach(hub -> heard.put(hub.getKey(), hub.getValue()));
    }
    notedTotal = logBytes.total();
    leastHeardBytes = leastOf(heard);
  }

  /** Takes a hub's own word, over a direct link. */
  public void heard(Peer peer, PeerMessage.Room room) {
    heard.put((long) peer.hub(), room.bytes());
    heardAtMillis.put(peer.hub(), turn.millis());
    leastHeardBytes = leastOf(heard);
  }

  /** Whether the disks have room for a run from its own unit. */
  boolean admits(Run run) {
    long ownRoom = replica.roomBytes();
    if (isUnlimited() || run.records().isEmpty()) {
      return true;
    }
    long bytes = LogBytes.of(run, run.start());
    long taken = logBytes.takenBy(run.unit());
    if (allHave(taken + bytes + RoomRule.leftBy(taken + bytes))) {
      return true;
    }
    long recordBytes = bytes / run.records().size();
    long room = roomFor(taken, hub -> Math.min(taken, recordBytes * lackedAt(hub, run)));
    return Math.min(ownRoom, room) - bytes >= mustLeave(run.unit(), taken + bytes)
        || ledger.hasWritten(run.head().entry());
  }

  /** Whose records hubs turn away, or are about to. */
  public SyncStatus.Refusing refusing() {
    if (isUnlimited()
        || allHave(2 * RoomRule.leftBy(logBytes.total()) + 3L * FieldRecord.MAX_BYTES)) {
      return SyncStatus.Refusing.NOBODY;
    }
    long least = roomFor(logBytes.total(), _ -> 0);
    return new SyncStatus.Refusing(
        roomFor(0, _ -> 0) <= Math.min(logBytes.total() / ALIKE_PART, FieldRecord.MAX_BYTES),
        ledger.roster().units().stream()
            .filter(unit -> !unit.revoked())
            .map(UnitInfo::id)
            .filter(unit -> isAtItsLimit(unit, least))
            .toList());
  }

  /** Hubs know each other's room only roughly, so each says this a little early. */
  private boolean isAtItsLimit(long unit, long leastRoom) {
    long taken = logBytes.takenBy(unit);
    long needed = mustLeave(unit, taken) * 9 / 8 + Math.min(taken, 2L * FieldRecord.MAX_BYTES);
    return taken > 0 && leastRoom < needed && roomFor(taken, _ -> 0) < needed;
  }

  /** Tells the peers of a change in this hub's room. */
  public void tell() {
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
    long noteBytes = 16L * (logBytes.logs() + heard.size());
    long dueBytes =
        Math.max(STEPS * noteBytes, Math.min(roomFor(0, _ -> 0) / STEPS, MAX_UNNOTED_BYTES));
    if (!isUnlimited() && intake.room().writable() && logBytes.total() - notedTotal > dueBytes) {
      Encoder out = new Encoder().u8(VERSION);
      writeAmounts(logBytes.byUnit(), out);
      writeAmounts(heard, out);
      replica.putNote(NOTE, Bytes.of(out.toByteArray()));
      notedTotal = logBytes.total();
    }
  }

  /** Whether other hubs are full, and too few are left to save a record. */
  public boolean haveFilledTogether() {
    return !canSave() && peers.all().stream().anyMatch(peer -> peer.reachable() && isFull(peer));
  }

  private boolean canSave() {
    long working = peers.all().stream().filter(peer -> peer.reachable() && !isFull(peer)).count();
    return working + (intake.room().writable() ? 1 : 0) >= ledger.roster().quorum().receipts();
  }

  private boolean allHave(long bytes) {
    return intake.room().writable() && Math.min(leastHeardBytes, replica.roomBytes()) >= bytes;
  }

  private static long leastOf(Map<Long, Long> amounts) {
    return amounts.values().stream().reduce(Long.MAX_VALUE, Math::min);
  }

  private boolean isUnlimited() {
    return heard.isEmpty() && replica.roomBytes() == Long.MAX_VALUE;
  }

  private long mustLeave(long unit, long takenBytes) {
    for (UnitInfo other : ledger.roster().units()) {
      if (other.id() != unit && !other.revoked()) {
        return RoomRule.leftBy(takenBytes);
      }
    }
    return 0;
  }

  /** What is taken while too few hubs are in reach will go to those that return. */
  private long roomFor(long takenBytes, IntToLongFunction owedBytesAt) {
    Quorum quorum = ledger.roster().quorum();
    boolean canSave = canSave();
    LongStream.Builder rooms = LongStream.builder();
    for (Peer peer : peers.all()) {
      if (quorum.contains(peer.hub()) && (peer.reachable() || !canSave) && !isFull(peer)) {
        rooms.add(roomAt(peer) - owedBytesAt.applyAsLong(peer.hub()));
      }
    }
    if (intake.room().writable()) {
      rooms.add(replica.roomBytes());
    }
    long[] all = rooms.build().toArray();
    return all.length == 0
        ? 0
        : RoomRule.roomOf(all, quorum, Math.max(takenBytes, logBytes.total() / ALIKE_PART));
  }

  private long roomAt(Peer peer) {
    boolean outdated =
        peer.direct()
            && turn.millis() - peer.routedAtMillis() > RETELL_MILLIS
            && heardAtMillis.getOrDefault(peer.hub(), Long.MIN_VALUE) < peer.routedAtMillis();
    return outdated ? Long.MAX_VALUE : heard.getOrDefault((long) peer.hub(), Long.MAX_VALUE);
  }

  private boolean isFull(Peer peer) {
    ReceivedInventory newest = witnesses.of(peer.hub()).newest();
    return newest != null && !newest.echo().writable();
  }

  /** How many of the records before a run that hub has yet to store. */
  private long lackedAt(int hub, Run run) {
    ReceivedInventory newest = witnesses.of(hub).newest();
    return newest == null
        ? 0
        : Math.max(0, run.start() - newest.sizeAt(UnitId.ordinal(run.unit())));
  }

  private static void writeAmounts(Map<Long, Long> amounts, Encoder out) {
    out.list(
        List.copyOf(new TreeMap<>(amounts).entrySet()),
        (amount, to) -> to.i64(amount.getKey()).varint(amount.getValue()));
  }

  private static List<Map.Entry<Long, Long>> readAmounts(Decoder in) {
    return in.list(Integer.MAX_VALUE, from -> Map.entry(from.i64(), from.varint()));
  }
}
