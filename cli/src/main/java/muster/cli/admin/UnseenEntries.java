package muster.cli.admin;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Run;
import muster.proof.tree.Peaks;

/** The entries whose records have yet to pass, in an export that has each branch from its start. */
final class UnseenEntries {
  private final Map<Long, Set<Entry>> byUnit = new HashMap<>();
  private Peaks branch = Peaks.EMPTY;

  UnseenEntries(List<Entry> entries) {
    entries.stream()
        .filter(entry -> entry.size() > 0)
        .forEach(entry -> byUnit.computeIfAbsent(entry.unit(), _ -> new HashSet<>()).add(entry));
  }

  void see(Run run) {
    Set<Entry> unseen = byUnit.get(run.unit());
    if (unseen == null) {
      return;
    }
    Peaks before = run.start() == 0 ? Peaks.EMPTY : branch;
    var leaves = FieldRecord.leafHashes(run.records());
    unseen.removeIf(entry ->
        entry.size() > run.start()
            && entry.size() <= run.end()
            && before
                .appendAll(leaves.subList(0, (int) (entry.size() - run.start())))
                .root()
                .equals(entry.root()));
    branch = before.appendAll(leaves);
    if (unseen.isEmpty()) {
      byUnit.remove(run.unit());
    }
  }

  boolean isEmpty() {
    return byUnit.isEmpty();
  }
}
