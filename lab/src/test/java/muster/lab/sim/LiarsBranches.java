package muster.lab.sim;

import muster.protocol.view.Holdings;

/**
 * What a lying hub with a unit's key can leave at the only two honest hubs that are up, of four:
 * branches that differ. They come by hand here, in the numbers that the quotas would let through.
 */
final class LiarsBranches {
  final ScriptedCluster stage = new ScriptedCluster(4, 1, 1);
  private final StolenUnit thief = new StolenUnit(stage.world, stage.unit(1));
  private int givenToEach;

  /** In the last {@link #goOnFor}. */
  int renewals;

  LiarsBranches(int branchesAtEach) {
    give(branchesAtEach);
    stage.world.hubs.subList(2, 4).forEach(stage.world::destroy);
  }

  /**
   * Gives each hub another quota of branches whenever its quotas have been renewed. Returns the
   * longest time after such a gift at which the first hub was still complete.
   */
  long goOnFor(long millis) {
    long longestMillis = 0;
    long givenAtMillis = 0;
    renewals = 0;
    for (long passed = 0; passed < millis; passed += 50) {
      stage.run(50);
      if (stage.isComplete(0)) {
        longestMillis = Math.max(longestMillis, passed - givenAtMillis);
      }
      if (held(0) - givenToEach > Holdings.MAX_BRANCHES * (renewals + 1)) {
        renewals++;
        givenAtMillis = passed;
        give(Holdings.MAX_BRANCHES);
      }
    }
    return longestMillis;
  }

  int held(int hub) {
    return stage.view(hub).holdings().branches(thief.id).size();
  }

  private void give(int branches) {
    stage.hub(0).ingest(thief.comb(branches));
    stage.hub(1).ingest(thief.comb(branches));
    givenToEach += branches;
  }
}
