package muster.hub.index.write;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import muster.hub.index.format.IndexedLog;
import muster.proof.log.Entry;
import muster.proof.log.Frontier;
import muster.proof.log.UnitId;
import muster.protocol.replica.Branch;
import muster.protocol.view.Holdings;

/** How much of a hub's holdings the indexed logs cover. Either may be newer than the other. */
public record IndexCoverage(Holdings holdings, Map<Long, IndexedLog> logs) {
  /** How many records of each log's longest branch are not indexed. */
  public long backlogRecords() {
    return IntStream.range(1, holdings.count()).mapToLong(this::backlogAt).sum();
  }

  long backlogAt(int ordinal) {
    IndexedLog log = logs.get(holdings.unitAt(ordinal));
    long indexed = 0;
    for (int i = 0; log != null && i < log.segments().size(); i++) {
      indexed = Math.max(indexed, log.segments().get(i).end());
    }
    return Math.max(0, holdings.sizeAt(ordinal) - indexed);
  }

  /** A frontier's roster, with each of its records that is both held and indexed. */
  public Frontier within(Frontier limit) {
    List<Entry> entries = new ArrayList<>(limit.entriesOf(UnitId.ROSTER));
    limit.entries().stream()
        .mapToLong(Entry::unit)
        .distinct()
        .filter(unit -> unit != UnitId.ROSTER)
        .forEach(unit -> entries.addAll(indexedOf(unit, limit.entriesOf(unit))));
    return Frontier.of(entries);
  }

  private List<Entry> indexedOf(long unit, List<Entry> limits) {
    IndexedLog log = logs.get(unit);
    Map<Entry, Branch> indexed = new LinkedHashMap<>();
    for (Entry limit : limits) {
      Branch branch = holdings.branchWith(limit);
      if (log != null && branch != null) {
        long size = Math.min(limit.size(), log.indexedSizeOf(branch));
        indexed.put(new Entry(unit, size, branch.rootAt(size)), branch);
      }
    }
    return indexed.isEmpty()
        ? List.of(Entry.empty(unit))
        : indexed.keySet().stream().filter(entry -> !isExtended(entry, indexed)).toList();
  }

  private static boolean isExtended(Entry entry, Map<Entry, Branch> others) {
    return others.entrySet().stream()
        .anyMatch(other ->
            other.getKey().size() > entry.size()
                && other.getValue().holds(entry.size(), entry.root()));
  }
}
