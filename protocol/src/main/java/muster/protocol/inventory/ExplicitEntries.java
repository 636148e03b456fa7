package muster.protocol.inventory;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import muster.proof.codec.MalformedException;
import muster.proof.log.Entry;
import muster.proof.log.Sizes;
import muster.proof.log.UnitId;
import muster.protocol.view.Holdings;
import muster.protocol.view.ReceivedInventory;
import org.jspecify.annotations.Nullable;

/**
 * Works out which entries an update spells out, and keeps no more of them than the hub's own
 * holdings make likely. An inventory that was cut short fails its check, and so is no witness. It
 * still shows branches to fetch, and each of those makes room for two more.
 */
final class ExplicitEntries {
  /** Room for the branches that we have not heard of, in all logs together. */
  private static final int LEAST_SPARE_ENTRIES = 1_024;

  private ExplicitEntries() {}

  /**
   * By ordinal, in order: the entries just told, and earlier ones of logs that have not changed,
   * unless their sizes now say enough.
   */
  static Map<Integer, List<Entry>> of(
      Holdings held, @Nullable ReceivedInventory base, Sizes sizes, List<Entry> told) {
    if (told.isEmpty() && (base == null || base.spelled().isEmpty())) {
      return Map.of();
    }
    Map<Integer, List<Entry>> spelled = new TreeMap<>();
    for (Entry entry : told) {
      int ordinal = UnitId.ordinal(entry.unit());
      MalformedException.require(
          ordinal >= 0 && ordinal < sizes.count(), "an update's log is unknown");
      spelled.computeIfAbsent(ordinal, _ -> new ArrayList<>()).add(entry);
    }
    spelled.values().forEach(Collections::sort);
    if (base != null) {
      base.spelled()
          .forEach((ordinal, entries) -> {
            if (base.sizeAt(ordinal) == sizes.get(ordinal)) {
              spelled.putIfAbsent(ordinal, entries);
            }
          });
    }
    spelled.entrySet().removeIf(log -> isImplied(held, log.getKey(), log.getValue()));
    return bounded(held, spelled);
  }

  private static boolean isImplied(Holdings held, int ordinal, List<Entry> entries) {
    return entries.size() == 1
        && ordinal < held.count()
        && entries.getFirst().equals(held.prefixAt(ordinal, entries.getFirst().size()));
  }

  private static Map<Integer, List<Entry>> bounded(
      Holdings held, Map<Integer, List<Entry>> spelled) {
    int spareForOne = Holdings.MAX_BRANCHES * held.roster().hubs().size();
    int spare = Math.max(LEAST_SPARE_ENTRIES, spareForOne);
    Map<Integer, List<Entry>> kept = new TreeMap<>();
    for (Map.Entry<Integer, List<Entry>> log : spelled.entrySet()) {
      int ordinal = log.getKey();
      List<Entry> entries = log.getValue();
      int likely = ordinal < held.count() ? Math.max(1, 2 * held.branchesAt(ordinal).size()) : 0;
      int count = Math.min(entries.size(), likely + Math.min(spare, spareForOne));
      spare -= Math.max(0, count - likely);
      if (count > 0) {
        kept.put(
            ordinal, count == entries.size() ? entries : List.copyOf(entries.subList(0, count)));
      }
    }
    return kept;
  }
}
