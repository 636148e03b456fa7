package muster.proof.merge;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import muster.proof.log.FieldRecord;
import muster.proof.tree.Peaks;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive records of one log, hashed and sorted by key once for any number of merges. Not
 * thread-safe.
 */
public final class RecordBatch {
  private record Spelt(String kind, String key) {
    static Spelt of(String kind, String key, DoubtRules rules) {
      return new Spelt(rules.fold(kind), rules.fold(key));
    }
  }

  private final List<FieldRecord> records;

  /** The log before the batch, and after each record as far as anyone has asked. */
  private final List<Peaks> logs = new ArrayList<>();

  /** The records that supersede or restate others. */
  private final BitSet referring = new BitSet();

  private final Map<DoubtRules, Map<Spelt, List<Integer>>> sorted = new EnumMap<>(DoubtRules.class);

  private final FirstUses firstUses;
  private boolean noted;

  /** All batches of one branch are given the same {@code firstUses}. */
  public RecordBatch(Peaks before, List<FieldRecord> records, FirstUses firstUses) {
    this.firstUses = firstUses;
    this.records = records;
    logs.add(before);
  }

  /** The log with the batch's first {@code count} records. */
  public Peaks after(int count) {
    while (logs.size() <= count) {
      logs.add(logs.getLast().append(records.get(logs.size() - 1).leafHash()));
    }
    return logs.get(count);
  }

  /** Those of the branch, as far as the end of this batch. */
  FirstUses firstUses() {
    for (int index = 0; !noted && index < records.size(); index++) {
      if (!records.get(index).requestId().isEmpty()) {
        firstUses.note(records.get(index), after(index + 1));
      }
    }
    noted = true;
    return firstUses;
  }

  FieldRecord get(int index) {
    return records.get(index);
  }

  /** In order, the indexes below {@code count} that could bear on an answer about these keys. */
  IntStream bearingOn(@Nullable Keys keys, DoubtRules rules, int count) {
    if (keys == null || !keys.exact() || count == 1) {
      return IntStream.range(0, count);
    }
    Map<Spelt, List<Integer>> bySpelling = sorted.computeIfAbsent(rules, this::sort);
    BitSet indexes = (BitSet) referring.clone();
    bySpelling
        .getOrDefault(Spelt.of(keys.kind(), keys.text(), rules), List.of())
        .forEach(indexes::set);
    return indexes.get(0, count).stream();
  }

  private Map<Spelt, List<Integer>> sort(DoubtRules rules) {
    Map<Spelt, List<Integer>> bySpelling = new HashMap<>();
    for (int index = 0; index < records.size(); index++) {
      FieldRecord record = records.get(index);
      referring.set(
          index, !record.supersedes().isEmpty() || Restatement.originalOf(record) != null);
      bySpelling
          .computeIfAbsent(Spelt.of(record.kind(), record.key(), rules), _ -> new ArrayList<>(1))
          .add(index);
    }
    return bySpelling;
  }
}
