package muster.protocol.save;

import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import muster.protocol.wire.HubMessage;
import muster.protocol.wire.UnitMessage.Reserve;

/**
 * One budget for the records that all of a hub's units have on their way to it or waiting in it.
 * Large batches wait in their outboxes for a reservation, and get one in the order of asking.
 */
final class UnitMemory {
  static final long MAX_RESERVED_BYTES = 48 << 20;

  /** While this much waits to be admitted, a large batch could only wait too. */
  private static final long AMPLE_HELD_BYTES = 8 << 20;

  /** Credits alone reach this only in a crowd of thousands, some of whom must then go elsewhere. */
  private static final long MAX_HELD_BYTES = 96 << 20;

  private final Collection<UnitSession> sessions;
  private final SequencedMap<UnitSession, Reserve> asked = new LinkedHashMap<>();

  /** The collection is a live view. */
  UnitMemory(Collection<UnitSession> sessions) {
    this.sessions = sessions;
  }

  void ask(UnitSession session, Reserve reserve) {
    session.reservedBytes = 0;
    session.awaitsMemory = true;
    asked.putLast(session, reserve);
    grant();
  }

  void closed(UnitSession session) {
    asked.remove(session);
  }

  void tick() {
    shed();
    grant();
  }

  private void grant() {
    if (asked.isEmpty() || heldBytes() > AMPLE_HELD_BYTES) {
      return;
    }
    long freeBytes =
        MAX_RESERVED_BYTES - sessions.stream().mapToLong(session -> session.reservedBytes).sum();
    while (!asked.isEmpty() && asked.firstEntry().getValue().neededBytes() <= freeBytes) {
      UnitSession session = asked.firstEntry().getKey();
      Reserve reserve = asked.pollFirstEntry().getValue();
      boolean plenty = freeBytes > MAX_RESERVED_BYTES * 3 / 4;
      session.reservedBytes = plenty ? reserve.wantedBytes() : reserve.neededBytes();
      session.awaitsMemory = false;
      session.send(new HubMessage.Reserved(session.reservedBytes));
      freeBytes -= session.reservedBytes;
    }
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
          .turnAway(
              HubMessage.Refused.Cause.BUSY,
              "this hub has too many records waiting; use another hub");
    }
  }

  private long heldBytes() {
    return sessions.stream().mapToLong(UnitSession::heldBytes).sum();
  }
}
