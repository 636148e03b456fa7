package muster.lab.history;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import muster.proof.log.FieldRecord;
import muster.proof.log.RecordId;
import muster.proof.merge.Restatement;
import muster.proof.merge.Series;

/** The records of one unit that can bear on an answer that was given. */
final class Facts {
  private final Set<Read.Key> asked;
  private final Map<Series, List<List<Fact>>> bySeries = new HashMap<>();
  private final Map<String, List<Fact>> byRequestId = new HashMap<>();
  private final Map<RecordId, List<Fact>> bySuperseded = new HashMap<>();
  private final Map<Fact, RecordId> originals = new HashMap<>();

  Facts(Set<Read.Key> asked) {
    this.asked = asked;
  }

  void note(Stretch stretch, int position, FieldRecord record) {
    Series series = Series.of(record);
    boolean wanted = asked.contains(new Read.Key(series.kind(), series.key()));
    if (!wanted && record.requestId().isEmpty() && record.supersedes().isEmpty()) {
      return;
    }
    Fact fact = Fact.of(stretch, position, record);
    if (wanted) {
      List<List<Fact>> runs = bySeries.computeIfAbsent(series, _ -> new ArrayList<>(1));
      if (runs.isEmpty() || runs.getLast().getFirst().stretch() != stretch) {
        runs.add(new ArrayList<>(1));
      }
      runs.getLast().add(fact);
    }
    if (!record.requestId().isEmpty()) {
      put(byRequestId, record.requestId(), fact);
    }
    record.supersedes().forEach(id -> put(bySuperseded, id, fact));
    RecordId original = Restatement.originalOf(record);
    if (original != null) {
      originals.put(fact, original);
    }
  }

  private static <K> void put(Map<K, List<Fact>> facts, K key, Fact fact) {
    facts.computeIfAbsent(key, _ -> new ArrayList<>(1)).add(fact);
  }

  /** A list for each stretch, in the order written, and by position within each. */
  Map<Series, List<List<Fact>>> bySeries() {
    return bySeries;
  }

  List<Fact> withRequestId(String requestId) {
    return byRequestId.getOrDefault(requestId, List.of());
  }

  /** What each restatement names. */
  Map<Fact, RecordId> originals() {
    return originals;
  }

  /** The records that supersede each id. */
  Map<RecordId, List<Fact>> bySuperseded() {
    return bySuperseded;
  }
}
