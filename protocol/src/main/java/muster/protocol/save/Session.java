package muster.protocol.save;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import muster.proof.claim.Standing;
import muster.proof.crypto.Hash;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Run;
import muster.proof.roster.Roster;
import muster.proof.tree.Peaks;
import muster.protocol.node.Effect;
import muster.protocol.node.Turn;
import muster.protocol.replica.Branch;
import muster.protocol.view.Holdings;
import muster.protocol.wire.HubMessage;
import muster.protocol.wire.Message;
import muster.protocol.wire.Wire;
import org.jspecify.annotations.Nullable;

/** One connection from a unit. */
final class Session {
  private static final int MAX_STANDINGS = 256;
  private static final int MAX_UNSAVED_RUNS = 1_024;
  private static final long STUCK_MILLIS = 5_000;

  private record Unsaved(long end, int bytes, long atMillis) {}

  final long id;
  final long unit;
  private final Turn turn;
  private final Deque<Unsaved> unsaved = new ArrayDeque<>();
  private final Deque<Message> unread = new ArrayDeque<>(0);
  private long unsavedBytes;
  private long savedAtMillis = Long.MIN_VALUE / 2;
  private final Set<Hash> standingsSent = new HashSet<>();

  /** The roster that the unit holds, as far as we know; null until it has said hello. */
  @Nullable Entry roster;

  /** The peaks after its last run. */
  @Nullable Peaks peaks;

  /** The newest head that wants receipts and has not had enough. */
  @Nullable Entry waiting;

  /** What the unit was last asked for. */
  HubMessage.Gather gather = HubMessage.Gather.NONE;

  long mayAdviseAtMillis = Long.MIN_VALUE;
  long savedSize;
  long askAtMillis;
  long progressAtMillis;
  long patienceMillis;
  long fillAtMillis = Long.MIN_VALUE / 2;
  long excusedAtMillis = Long.MIN_VALUE / 2;
  long mayShedAtMillis = Long.MIN_VALUE;
  long flushingAtMillis = Long.MIN_VALUE / 2;
  boolean closed;

  Session(long id, long unit, Turn turn) {
    this.id = id;
    this.unit = unit;
    this.turn = turn;
  }

  /** Counts a run that now waits to be saved. */
  void took(long end, int bytes) {
    if (unsaved.size() == MAX_UNSAVED_RUNS) {
      unsavedBytes -= unsaved.removeFirst().bytes();
    }
    unsaved.add(new Unsaved(end, bytes, turn.millis()));
    unsavedBytes += bytes;
  }

  void saved(long size) {
    savedSize = size;
    savedAtMillis = turn.millis();
    while (!unsaved.isEmpty() && unsaved.getFirst().end() <= size) {
      unsavedBytes -= unsaved.removeFirst().bytes();
    }
  }

  long savedAtMillis() {
    return savedAtMillis;
  }

  long unsavedBytes() {
    return unsavedBytes;
  }

  /** When its newest unsaved run came. It must have one. */
  long tookAtMillis() {
    return unsaved.getLast().atMillis();
  }

  /** How long its oldest unsaved run has waited. */
  long waitedMillis() {
    return unsaved.isEmpty() ? 0 : turn.millis() - unsaved.getFirst().atMillis();
  }

  /**
   * Whether nothing has been saved for longer than load explains. Sending less would not help then,
   * and the records that close a gap may be among those to come.
   */
  boolean isStuck() {
    return Math.min(waitedMillis(), turn.millis() - savedAtMillis) > STUCK_MILLIS;
  }

  boolean isBusy() {
    return waiting != null || isHolding();
  }

  /**
   * How long most of the units that wait for receipts have waited, at least. Stuck ones count only
   * while hubs or links are loaded.
   */
  static long usualWaitMillis(Collection<Session> sessions, boolean loaded) {
    long[] waits =
        sessions.stream()
            .filter(session -> session.waiting != null && (loaded || !session.isStuck()))
            .mapToLong(Session::waitedMillis)
            .sorted()
            .toArray();
    return waits.length == 0 ? 0 : waits[(waits.length - 1) / 2];
  }

  /** Keeps a message for later. The connection is not read meanwhile, which bounds how many. */
  void hold(Message message) {
    if (unread.isEmpty()) {
      turn.emit(new Effect.Throttle(id, true));
    }
    unread.add(message);
  }

  boolean isHolding() {
    return !unread.isEmpty();
  }

  Message release() {
    if (unread.size() == 1) {
      turn.emit(new Effect.Throttle(id, false));
    }
    return unread.remove();
  }

  void send(Message message) {
    if (!closed) {
      turn.emit(new Effect.ToUnit(id, message));
    }
  }

  void refuse(HubMessage.Refused.Cause cause, String text) {
    send(new HubMessage.Refused(cause, text));
    closed = true;
  }

  void introduce(Standing standing) {
    if (standingsSent.size() == MAX_STANDINGS) {
      standingsSent.clear();
    }
    if (standingsSent.add(standing.hash())) {
      send(new Message.StandingBody(standing));
    }
  }

  /** Sends what the unit lacks of the roster, from memory, so that damage cannot hold it up. */
  void updateRoster(Holdings held) {
    Roster current = held.roster();
    Entry known = roster;
    if (known == null || held.rosterForked() || known.equals(current.entry())) {
      return;
    }
    boolean behind = current.hasPrefix(known);
    if (!behind && !held.holds(known)) {
      // The unit has seen more of the roster than this hub has.
      return;
    }
    Branch branch = Objects.requireNonNull(held.branchWith(current.entry()));
    List<FieldRecord> records = current.records();
    for (int from = behind ? (int) known.size() : 0, to; from < records.size(); from = to) {
      int bytes = 0;
      for (to = from; to < records.size() && bytes < Wire.MAX_RUN_BYTES; to++) {
        bytes += records.get(to).encodedSize();
      }
      Run run = new Run(from, null, records.subList(from, to), branch.seal().at(branch, to));
      send(new HubMessage.RosterUpdate(run));
    }
    roster = current.entry();
  }
}
