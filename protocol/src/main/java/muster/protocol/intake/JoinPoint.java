package muster.protocol.intake;

import java.util.List;
import muster.proof.log.FieldRecord;
import muster.proof.log.Run;
import muster.proof.tree.Peaks;
import muster.protocol.replica.Branch;
import org.jspecify.annotations.Nullable;

/**
 * Where a checked run meets a log.
 *
 * @param base the branch that shares most with the run, or null if none shares anything
 * @param position the first of the run's records that the log lacks
 * @param after the peaks at the run's end
 */
record JoinPoint(@Nullable Branch base, long position, Peaks after) {
  /** Null if the run does not lead to its head from any of these branches. */
  static @Nullable JoinPoint find(List<Branch> branches, Run run) {
    if (run.start() == 0) {
      return from(null, Peaks.EMPTY, branches, run);
    }
    for (Branch branch : branches) {
      if (branch.size() >= run.start()) {
        Peaks before =
            branch.size() == run.start() ? branch.peaks() : Peaks.of(branch, run.start());
        JoinPoint splice = from(branch, before, branches, run);
        if (splice != null) {
          return splice;
        }
      }
    }
    return null;
  }

  boolean forks(List<Branch> branches) {
    return base == null ? !branches.isEmpty() : position < base.size();
  }

  /** {@code source} gave the peaks, which spares hashing them to find that it has them. */
  private static @Nullable JoinPoint from(
      @Nullable Branch source, Peaks before, List<Branch> branches, Run run) {
    Peaks after = run.sealedAfter(before);
    if (after == null) {
      return null;
    }
    Branch base = null;
    long position = 0;
    for (Branch branch : branches) {
      boolean leadsToRun =
          (source != null && branch.id() == source.id())
              || branch.holds(run.start(), before.root());
      long shared = leadsToRun ? sharedUpTo(branch, run) : 0;
      if (shared > position) {
        base = branch;
        position = shared;
      }
    }
    return new JoinPoint(base, position, after);
  }

  private static long sharedUpTo(Branch branch, Run run) {
    long position = run.start();
    for (FieldRecord record : run.records()) {
      if (position == branch.size() || !branch.node(0, position).equals(record.leafHash())) {
        break;
      }
      position++;
    }
    return position;
  }
}
