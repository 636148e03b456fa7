package muster.protocol.save;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import muster.protocol.node.Turn;
import muster.protocol.wire.HubMessage;
import muster.protocol.wire.UnitMessage.Reserve;

/**
 * One budget for the records that all of a hub's units have on their way to it or waiting in it.
 * Large batches wait in their outboxes for a reservation, and get one in the order of asking.
 *
 * <p>Slow uploads can hold theirs for minutes. So a little is kept for trials: while the line is
 * slow, the newest in it gets a reservation that it must use at once.
 */
final class UnitMemory {
  static final long MAX_RESERVED_BYTES = 48 << 20;

  /** While this much waits to be admitted, a large batch could only wait too. */
  private static final long AMPLE_HELD_BYTES = 8 << 20;

  /** Credits alone reach this only in a crowd of thousands, some of whom must then go elsewhere. */
  private static final long MAX_HELD_BYTES = 96 << 20;

  private static final long TRIAL_BYTES = 4 << 20;
  private static final long TRIAL_MILLIS = 5_000;

  private record Asked(Reserve reserve, long atMillis) {}

  private final Collection<UnitSession> sessions;
  private final Turn turn;
  private final SequencedMap<UnitSession, Asked> asked = new LinkedHashMap<>();

  /** When each trial began, oldest first. */
  private final SequencedMap<UnitSession, Long> trials = new LinkedHashMap<>();

  /** The units that have failed a trial since the line was last empty. They wait their turn. */
  private final Set<Long> slowUnits = new HashSet<>();

  /** The collection is a live view. */
  UnitMemory(Collection<UnitSession> sessions, Turn turn) {
    this.turn = turn;
    this.sessions = sessions;
  }

  void ask(UnitSession session, Reserve reserve) {
    session.reservedBytes = 0;
    session.awaitsMemory = true;
    trials.remove(session);
    asked.putLast(session, new Asked(reserve, turn.millis()));
    grant();
  }

  void closed(UnitSession session) {
    asked.remove(session);
    trials.remove(session);
  }

  void tick() {
    shed();
    grant();
  }

  private void grant() {
    if (asked.isEmpty() || heldBytes() > AMPLE_HELD_BYTES) {
      return;
    }
    trials.keySet().removeIf(session -> session.reservedBytes == 0);
    long freeBytes =
        MAX_RESERVED_BYTES - TRIAL_BYTES - reservedBy(sessions) + reservedBy(trials.keySet());
    while (!asked.isEmpty() && asked.firstEntry().getValue().reserve.neededBytes() <= freeBytes) {
      Map.Entry<UnitSession, Asked> first = asked.firstEntry();
      Reserve reserve = first.getValue().reserve;
      boolean plenty = freeBytes > MAX_RESERVED_BYTES * 3 / 4 - TRIAL_BYTES;
      reserve(first.getKey(), plenty ? reserve.wantedBytes() : reserve.neededBytes());
      freeBytes -= first.getKey().reservedBytes;
    }
    if (asked.isEmpty()) {
      slowUnits.clear();
    } else if (turn.millis() - asked.firstEntry().getValue().atMillis > TRIAL_MILLIS) {
      asked.reversed().keySet().stream()
          .filter(session -> !slowUnits.contains(session.unit))
          .findFirst()
          .ifPresent(this::tryOut);
    }
  }

  private void tryOut(UnitSession session) {
    long bytes = Objects.requireNonNull(asked.get(session)).reserve.neededBytes();
    if (reservedBy(trials.keySet()) + bytes <= TRIAL_BYTES) {
      trials.put(session, turn.millis());
      reserve(session, bytes);
    } else if (!trials.isEmpty() && turn.millis() - trials.firstEntry().getValue() > TRIAL_MILLIS) {
      UnitSession slow = trials.pollFirstEntry().getKey();
      slowUnits.add(slow.unit);
      slow.reservedBytes = 0;
      slow.turnAway(
          HubMessage.Refused.Cause.BUSY,
          "this hub has too many slow uploads under way; wait, or use another hub");
    }
  }

  private void reserve(UnitSession session, long bytes) {
    asked.remove(session);
    session.reservedBytes = bytes;
    session.awaitsMemory = false;
    session.send(new HubMessage.Reserved(bytes));
  }

  private static long reservedBy(Collection<UnitSession> some) {
    return some.stream().mapToLong(session -> session.reservedBytes).sum();
  }

  private void shed() {
    long excessBytes = heldBytes() - MAX_HELD_BYTES;
    if (excessBytes <= 0) {
      return;
    }
    List<UnitSession> fullestFirst =
        sessions.stream()
            .sorted(Comparator.comparingLong(UnitSession::heldBytes).reversed())
            .toList();
    for (int i = 0; excessBytes > 0; i++) {
      excessBytes -= fullestFirst.get(i).heldBytes();
      fullestFirst
          .get(i)
          .turnAway(HubMessage.Refused.Cause.BUSY, HubMessage.Refused.CROWDED.text());
    }
  }

  private long heldBytes() {
    return sessions.stream().mapToLong(UnitSession::heldBytes).sum();
  }
}
