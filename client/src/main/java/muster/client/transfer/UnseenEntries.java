package muster.client.transfer;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import muster.io.transfer.TransferReader;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Run;
import muster.proof.tree.Peaks;
import org.jspecify.annotations.Nullable;

/** The entries whose records have yet to pass in an export. */
public final class UnseenEntries {
  private final Map<Long, Set<Entry>> byUnit = new HashMap<>();
  private Peaks branch = Peaks.EMPTY;

  public UnseenEntries(List<Entry> entries) {
    entries.stream()
        .filter(entry -> entry.size() > 0)
        .forEach(entry -> byUnit.computeIfAbsent(entry.unit(), _ -> new HashSet<>()).add(entry));
  }

  /**
   * The first and the last record of each run of an export, which may begin in the middle of its
   * logs. Null if it does not say what a run follows, as a unit's export does not.
   */
  public static @Nullable UnseenEntries ofRunsIn(TransferReader export) throws IOException {
    List<Entry> ends = new ArrayList<>();
    Peaks peaks = Peaks.EMPTY;
    for (Run run = export.next(); run != null; run = export.next()) {
      Peaks before = before(run, peaks);
      Peaks after = before.size() == run.start() ? run.sealedAfter(before) : null;
      if (after == null) {
        return null;
      }
      ends.add(
          Entry.of(run.unit(), before.appendAll(List.of(run.records().getFirst().leafHash()))));
      ends.add(Entry.of(run.unit(), after));
      peaks = after;
    }
    return new UnseenEntries(ends);
  }

  private static Peaks before(Run run, Peaks afterLastRun) {
    return run.start() == 0 ? Peaks.EMPTY : Objects.requireNonNullElse(run.before(), afterLastRun);
  }

  public void see(Run run) {
    Set<Entry> unseen = byUnit.get(run.unit());
    if (unseen == null) {
      return;
    }
    Peaks before = before(run, branch);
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

  public boolean isEmpty() {
    return byUnit.isEmpty();
  }
}
