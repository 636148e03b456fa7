package muster.depot.audit;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Frontier;
import muster.proof.log.RecordId;
import muster.proof.merge.HeldLog;
import muster.proof.merge.HeldRecords;
import muster.proof.roster.Roster;
import muster.proof.roster.UnitInfo;
import org.jspecify.annotations.Nullable;

/** The frontiers that a hub would have had at past times, had every record reached it at once. */
record PastFrontiers(HeldRecords held, Frontier present, DatedPrefixes dated) {
  /** The roster up to its first record that is dated at that time or later. */
  static Roster rosterBefore(Roster present, long timeMillis, long leastSize) {
    List<FieldRecord> records = present.records();
    int size = Math.toIntExact(Math.max(1, leastSize));
    while (size < records.size() && records.get(size).timeMillis() < timeMillis) {
      size++;
    }
    return present.at(size);
  }

  /**
   * @param decision the dispatcher's log with the decision as its last record. A branch that has it
   *     ends just before it, whatever its dates.
   * @param known held entries that it must include all the same
   */
  Frontier before(long timeMillis, Roster roster, @Nullable Entry decision, List<Entry> known) {
    Map<Long, List<Entry>> floors = known.stream().collect(Collectors.groupingBy(Entry::unit));
    List<Entry> entries = new ArrayList<>(List.of(roster.entry()));
    for (UnitInfo unit : roster.units()) {
      Stream<Entry> cut =
          present.entriesOf(unit.id()).stream()
              .map(this::logOf)
              .map(log ->
                  log.prefix(
                      decision != null && log.startsWith(decision)
                          ? decision.size() - 1
                          : dated.sizeBefore(log, timeMillis)));
      List<Entry> all =
          Stream.concat(cut, floors.getOrDefault(unit.id(), List.of()).stream())
              .distinct()
              .toList();
      all.stream()
          .filter(one -> all.stream().noneMatch(other -> isShorter(one, other)))
          .forEach(entries::add);
    }
    return Frontier.of(entries);
  }

  boolean has(Frontier frontier, RecordId id) {
    Entry through = OverrideReview.entryThrough(id);
    return frontier.entriesOf(id.unit()).stream()
        .anyMatch(entry -> entry.equals(through) || isShorter(through, entry));
  }

  /** Whether {@code one} is a prefix of {@code other}, and not the whole. */
  private boolean isShorter(Entry one, Entry other) {
    return one.size() < other.size() && logOf(other).startsWith(one);
  }

  private HeldLog logOf(Entry entry) {
    return Objects.requireNonNull(held.holding(entry));
  }
}
