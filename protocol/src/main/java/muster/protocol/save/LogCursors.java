package muster.protocol.save;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import muster.proof.log.Entry;
import muster.protocol.intake.LogsOnDisk;
import muster.protocol.replica.Branch;
import muster.protocol.replica.BranchPrefix;
import org.jspecify.annotations.Nullable;

/** The cursors of a hub: one for each log, or for each branch if a forked log has two writers. */
final class LogCursors {
  private final LogsOnDisk onDisk;
  private final Set<LogCursor> all = new LinkedHashSet<>();
  private final Map<Long, List<LogCursor>> byUnit = new HashMap<>();

  LogCursors(LogsOnDisk onDisk) {
    this.onDisk = onDisk;
  }

  Collection<LogCursor> all() {
    return all;
  }

  boolean has(long unit) {
    return byUnit.containsKey(unit);
  }

  List<LogCursor> of(long unit) {
    return byUnit.getOrDefault(unit, List.of());
  }

  void add(LogCursor log) {
    all.add(log);
    byUnit.computeIfAbsent(log.unit, _ -> new ArrayList<>(1)).add(log);
  }

  void remove(LogCursor log) {
    all.remove(log);
    byUnit.computeIfPresent(log.unit, (_, own) -> own.remove(log) && own.isEmpty() ? null : own);
  }

  @Nullable LogCursor of(UnitSession session) {
    for (LogCursor log : of(session.unit)) {
      if (session.equals(log.session)) {
        return log;
      }
    }
    return null;
  }

  /** The cursor that an earlier session has left on the branch of this entry, if there is one. */
  @Nullable LogCursor leftAt(Entry entry) {
    for (LogCursor log : of(entry.unit())) {
      Branch longer = holding(entry.size() > log.tip.size() ? entry : log.tip);
      Entry shorter = entry.size() > log.tip.size() ? log.tip : entry;
      // Beyond a gap, nothing tells two branches apart.
      if (longer == null ? log.waiter() == null : longer.holds(shorter.size(), shorter.root())) {
        return log;
      }
    }
    return null;
  }

  /** As much of a cursor's branch as this hub has with no gap, if it can tell which that is. */
  @Nullable Branch branchOf(LogCursor log) {
    Branch whole = holding(log.tip);
    Entry filled = log.filled;
    if (whole != null || filled == null) {
      return whole;
    }
    Branch begun = holding(filled);
    return begun == null ? null : new BranchPrefix(begun, filled.size(), filled.root());
  }

  private @Nullable Branch holding(Entry entry) {
    for (Branch branch : onDisk.written(entry.unit())) {
      if (branch.holds(entry.size(), entry.root())) {
        return branch;
      }
    }
    return null;
  }
}
