package muster.proof.merge;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import muster.proof.log.Entry;
import muster.proof.log.RecordId;
import muster.proof.log.UnitId;

/** Entries that a count lists, and which of a frontier's records lie within them. */
final class ListedEntries {
  private record Held(HeldLog log, long size) {}

  private final Map<Long, List<Held>> held = new HashMap<>();

  /** The longest entry of each unit that the frontier lacks. */
  private final Map<Long, Long> lacked = new HashMap<>();

  ListedEntries(FrontierRecords records, List<Entry> entries) {
    for (Entry entry : entries) {
      if (entry.unit() == UnitId.ROSTER || entry.size() == 0) {
        continue;
      }
      UnitBranches unit = records.unit(entry.unit());
      List<Integer> branches = unit.startingWith(entry);
      if (branches.isEmpty()) {
        lacked.merge(entry.unit(), entry.size(), Math::max);
      } else {
        held.computeIfAbsent(entry.unit(), _ -> new ArrayList<>())
            .add(new Held(unit.logOf(branches.getFirst()), entry.size()));
      }
    }
  }

  boolean lacksAny() {
    return !lacked.isEmpty();
  }

  /** Whether the record, or its origin, is in an entry that the frontier has. */
  boolean surelyHas(PlacedRecord record) {
    long position = record.id().position();
    RecordId origin = record.origin();
    return held.getOrDefault(record.unit(), List.of()).stream()
            .anyMatch(one -> position < one.size() && position < one.log().sharedWith(record.log()))
        || (origin != null && surelyHas(origin));
  }

  /** Whether a lacked entry reaches past the position of the record, or of its origin. */
  boolean mayHave(PlacedRecord record) {
    return mayHave(record.id()) || mayHave(record.identity());
  }

  /** Whether the record or its origin lies within, or may. */
  boolean has(PlacedRecord record) {
    return surelyHas(record) || mayHave(record);
  }

  private boolean mayHave(RecordId id) {
    return id.position() < lacked.getOrDefault(id.unit(), 0L);
  }

  private boolean surelyHas(RecordId id) {
    return held.getOrDefault(id.unit(), List.of()).stream()
        .anyMatch(one ->
            id.position() < one.size() && one.log().rootAt(id.position() + 1).equals(id.root()));
  }
}
