package muster.cli.read;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import muster.proof.log.Frontier;
import muster.proof.log.RecordId;
import muster.proof.merge.Report;

/**
 * Finds the counted records of a sum that a reader has not seen. A record that was seen vouches for
 * its unit's earlier ones, unless the log has forked: an id does not show its branch.
 */
final class UnseenAdditions {
  private static final int MAX_OF_A_UNIT = 20;

  private final Set<RecordId> seen;
  private final Frontier frontier;
  private final Map<Long, List<RecordId>> byUnit = new LinkedHashMap<>();

  UnseenAdditions(Set<RecordId> seen, Frontier frontier) {
    this.seen = seen;
    this.frontier = frontier;
  }

  /** Takes the sum's history at that frontier, in order. */
  void add(Report record) {
    RecordId id = record.id();
    List<RecordId> unseen = byUnit.computeIfAbsent(id.unit(), _ -> new ArrayList<>());
    if (seen.contains(id)) {
      if (frontier.entriesOf(id.unit()).size() == 1) {
        unseen.clear();
      }
    } else if (record.status() == Report.Status.COUNTED && unseen.size() < MAX_OF_A_UNIT) {
      unseen.add(id);
    }
  }

  /** The first few of each unit. */
  Stream<RecordId> ids() {
    return byUnit.values().stream().flatMap(List::stream);
  }
}
