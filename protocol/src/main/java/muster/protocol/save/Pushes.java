package muster.protocol.save;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import muster.proof.log.FieldRecord;
import muster.proof.log.Run;

/**
 * The runs that wait for a bundle. A unit's runs leave in as few bundles as they can, since a hub
 * that loses a packet of any of those can sign for none of the unit's later records.
 */
final class Pushes {
  /** A run on its way out, and the session that wants receipts for it. */
  record Push(UnitSession session, Run run) {}

  private static final class Lane {
    final Deque<Push> pushes = new ArrayDeque<>(2);
    long bytes;
  }

  /** In the order of their turns. */
  private final SequencedMap<Long, Lane> byUnit = new LinkedHashMap<>();

  private long bytes;

  void add(Push push) {
    Lane lane = byUnit.computeIfAbsent(push.run().unit(), _ -> new Lane());
    int size = push.run().byteSize();
    lane.pushes.add(push);
    lane.bytes += size;
    bytes += size;
  }

  boolean isEmpty() {
    return byUnit.isEmpty();
  }

  long bytes() {
    return bytes;
  }

  /**
   * Takes what fits of the unit whose turn it is, and at least one run. Then it takes each other
   * unit whose runs all fit.
   */
  List<Push> take(int maxBytes, int maxRuns) {
    List<Push> taken = new ArrayList<>();
    if (byUnit.isEmpty()) {
      return taken;
    }
    long leaveBytes = bytes - maxBytes;
    var first = byUnit.pollFirstEntry();
    drain(first.getValue(), leaveBytes, maxRuns, taken);
    for (var each = byUnit.values().iterator(); each.hasNext(); ) {
      Lane lane = each.next();
      if (bytes - lane.bytes >= leaveBytes && taken.size() + lane.pushes.size() <= maxRuns) {
        drain(lane, leaveBytes, maxRuns, taken);
        each.remove();
      }
    }
    if (!first.getValue().pushes.isEmpty()) {
      byUnit.put(first.getKey(), first.getValue());
    }
    return taken;
  }

  private void drain(Lane lane, long leaveBytes, int maxRuns, List<Push> taken) {
    while (!lane.pushes.isEmpty() && taken.size() < maxRuns) {
      int size = lane.pushes.getFirst().run().byteSize();
      if (!taken.isEmpty() && bytes - size < leaveBytes) {
        return;
      }
      lane.bytes -= size;
      bytes -= size;
      join(lane.pushes.removeFirst(), taken);
    }
  }

  /** Joins a session's consecutive runs, so that other hubs check only its newest head. */
  private static void join(Push next, List<Push> taken) {
    Push last = taken.isEmpty() ? null : taken.getLast();
    if (last == null
        || !last.session().equals(next.session())
        || last.run().end() != next.run().start()) {
      taken.add(next);
      return;
    }
    List<FieldRecord> records = new ArrayList<>(last.run().records());
    records.addAll(next.run().records());
    Run joined = new Run(last.run().start(), null, records, next.run().seal());
    taken.set(taken.size() - 1, new Push(next.session(), joined));
  }
}
