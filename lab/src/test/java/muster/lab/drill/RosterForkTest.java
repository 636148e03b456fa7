package muster.lab.drill;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import muster.io.folder.ClusterPlan;
import muster.lab.drill.SamplingRig.RigHub;
import muster.proof.crypto.Hash;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange;
import muster.proof.roster.RosterChange.NewUnit;
import muster.protocol.sample.StoppingRule;
import org.junit.jupiter.api.Test;

/** The authority abandons a branch of the roster, and with it a unit that only that one had. */
class RosterForkTest {
  private final SamplingRig rig = new SamplingRig(5, 1, StoppingRule.DEFAULT);

  @Test
  void aHubThatIsPushingThatUnitsRecordsCarriesOn() {
    int units = rig.roster.units().size();
    ClusterPlan larger =
        ClusterPlan.of(ClusterPlan.loopback(5, 1), units + 1, 1, 1).withSecret(Hash.ZERO, 0);
    MadeLog log = MadeLog.of(larger, units, 200_000);
    NewUnit unit = new NewUnit("late", "", larger.keyOf(log.unitName()).verifyingKey(), List.of(0));
    RigHub holder = rig.hubs.getFirst();
    holder.start(Conduct.HONEST);
    Roster abandoned = rig.change(holder, new RosterChange.EnrolUnits(List.of(unit)));
    rig.runUntil(() -> holder.view.roster().entry().equals(abandoned.entry()));
    holder.ingest(log.run());
    rig.runUntil(() -> holder.holds(log));
    rig.hubs.stream().skip(1).forEach(hub -> hub.start(Conduct.HONEST));
    rig.run(2_000);

    Roster chosen = rig.change(holder, new RosterChange.ResolveFork(List.of(abandoned.entry())));
    rig.run(10_000);

    assertThat(rig.hubs).allMatch(hub -> hub.view.roster().entry().equals(chosen.entry()));
  }
}
