package muster.lab.history;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import muster.lab.history.Observation.Proved;
import muster.lab.history.Observation.Tip;
import muster.proof.log.Entry;
import muster.proof.log.Frontier;
import muster.proof.log.StateTrees;

/** The written records that lie at or below a proof's frontier. */
final class Cut {
  private final WrittenLogs truth;
  private final Proved proof;

  Cut(WrittenLogs truth, Proved proof) {
    this.truth = truth;
    this.proof = proof;
  }

  /** The frontier's entries for this unit, without empty ones and any that it never wrote. */
  List<Prefix> branches(int unit) {
    if (unit < proof.sizes().length && proof.sizes()[unit] > 0) {
      Prefix only = truth.unit(unit).find(proof.sizes()[unit], ShortHash.NONE);
      return only == null ? List.of() : List.of(only);
    }
    List<Prefix> branches = new ArrayList<>();
    for (Tip tip : proof.named()) {
      Prefix branch = tip.unit() == unit ? truth.unit(unit).find(tip.size(), tip.mark()) : null;
      if (branch != null) {
        branches.add(branch);
      }
    }
    return branches;
  }

  /** The position up to which the cut holds the stretch; its start if it holds none of it. */
  int endIn(Stretch stretch) {
    int end = stretch.start();
    for (Prefix branch : branches(stretch.unit())) {
      end = Math.max(end, branch.endIn(stretch));
    }
    return end;
  }

  boolean holds(Fact fact) {
    return fact.position() < endIn(fact.stretch());
  }

  /** Whether the written logs' own roots give the state root that the hub signed. */
  boolean matchesRoot(ClusterFacts cluster, StateTrees roots) {
    List<Entry> entries = new ArrayList<>(proof.unwatched());
    Set<Long> unwatched = entries.stream().map(Entry::unit).collect(Collectors.toSet());
    for (int unit = 0; unit < proof.sizes().length; unit++) {
      long id = cluster.unitIds().get(unit);
      List<Prefix> branches = branches(unit);
      if (branches.isEmpty() && !unwatched.contains(id)) {
        entries.add(new Entry(id, 0, LogRoot.EMPTY));
      }
      branches.forEach(branch -> entries.add(new Entry(id, branch.size(), branch.root())));
    }
    return entries.stream().mapToLong(Entry::size).sum() == records()
        && ShortHash.of(roots.rootOf(Frontier.of(entries))) == proof.rootMark();
  }

  private long records() {
    return proof.records() + proof.unwatched().stream().mapToLong(Entry::size).sum();
  }
}
