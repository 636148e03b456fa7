package muster.lab.standin;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import muster.proof.crypto.Hash;
import muster.proof.log.Entry;
import muster.proof.log.Frontier;
import muster.proof.log.StateTree;
import muster.proof.log.UnitId;
import muster.proof.roster.Roster;

/** What all the stand-ins say that they hold. For one thread. */
final class CommonListing {
  /** The state root is worked out no more often. */
  private static final long STEP_MILLIS = 10;

  /** The size of each log by its ordinal, which nobody may change, and the state root. */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  record Listed(long[] sizes, Hash root) {}

  private record Arrival(long atMillis, List<Entry> entries) {}

  private final Queue<Arrival> arriving =
      new PriorityQueue<>(Comparator.comparingLong(Arrival::atMillis));
  private final StateTree tree;
  private Listed listed;
  private long stepAtMillis = Long.MIN_VALUE;

  CommonListing(Roster roster) {
    List<Entry> entries = new ArrayList<>(List.of(roster.entry()));
    roster.units().forEach(unit -> entries.add(Entry.empty(unit.id())));
    tree = new StateTree(Frontier.of(entries));
    listed = new Listed(entries.stream().mapToLong(Entry::size).toArray(), tree.root());
  }

  void add(List<Entry> entries, long fromMillis) {
    arriving.add(new Arrival(fromMillis, entries));
  }

  Listed at(long nowMillis) {
    if (nowMillis >= stepAtMillis) {
      stepAtMillis = nowMillis + STEP_MILLIS;
      long[] sizes = listed.sizes().clone();
      while (!arriving.isEmpty() && arriving.element().atMillis() <= nowMillis) {
        for (Entry entry : arriving.remove().entries()) {
          int ordinal = UnitId.ordinal(entry.unit());
          if (entry.size() > sizes[ordinal]) {
            sizes[ordinal] = entry.size();
            tree.set(ordinal, entry);
          }
        }
      }
      listed = new Listed(sizes, tree.root());
    }
    return listed;
  }
}
