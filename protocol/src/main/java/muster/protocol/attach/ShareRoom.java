package muster.protocol.attach;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import muster.proof.codec.Encoder;
import muster.proof.roster.Roster;
import muster.protocol.save.RoomRule;

/**
 * Holds each unit's new files to the {@link RoomRule}, so that files never take the room of
 * records.
 */
final class ShareRoom {
  static final String NOTE = "taken";

  private static final long RESERVED_BYTES = 64 << 20;

  /** A little more than a hub needs free to go on writing. */
  private static final long LEAST_FREE_BYTES = 40 << 20;

  private static final long NOTE_MILLIS = 5_000;

  private final ShareContext context;
  private final Map<Long, Long> takenByUnit = new TreeMap<>();
  private long noteAtMillis = Long.MAX_VALUE;

  ShareRoom(ShareContext context) {
    this.context = context;
    List<Map.Entry<Long, Long>> noted =
        ShareContext.parse(
            context.disk.read(NOTE, 0, (int) context.disk.size(NOTE)),
            in -> in.list(Roster.MAX_UNITS, from -> Map.entry(from.i64(), from.varint())));
    if (noted != null) {
      noted.forEach(each -> takenByUnit.put(each.getKey(), each.getValue()));
    }
  }

  /** All records are counted as this unit's own, so its files stop before any unit's records do. */
  boolean admits(long unit, long bytes) {
    long taken = context.host.recordBytes() + takenByUnit.getOrDefault(unit, 0L) + bytes;
    return context.host.freeBytes() - bytes
        >= RESERVED_BYTES + RoomRule.leftBy(taken, context.host.keptBackBytes());
  }

  /** What has been saved before is held to no unit's limit, which sinks as the disk fills. */
  boolean fits(long bytes) {
    return context.host.freeBytes() - bytes >= LEAST_FREE_BYTES;
  }

  void add(long unit, long bytes) {
    takenByUnit.put(unit, Math.max(0, takenByUnit.getOrDefault(unit, 0L) + bytes));
    noteAtMillis = Math.min(noteAtMillis, context.millis + NOTE_MILLIS);
  }

  void tick() {
    if (context.millis >= noteAtMillis) {
      Encoder out =
          new Encoder()
              .list(
                  List.copyOf(takenByUnit.entrySet()),
                  (each, to) -> to.i64(each.getKey()).varint(each.getValue()));
      noteAtMillis =
          context.disk.delete(NOTE) && context.disk.append(NOTE, out.toByteArray())
              ? Long.MAX_VALUE
              : context.millis + NOTE_MILLIS;
    }
  }
}
