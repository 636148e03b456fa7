package muster.lab.timed;

import java.util.Set;
import muster.io.folder.ClusterPlan;
import muster.lab.history.ClusterFacts;
import muster.lab.load.Script;
import muster.lab.rig.EmulatedWorlds;
import muster.lab.scenario.NodeId;
import muster.lab.scenario.Scenario;
import muster.lab.scenario.Timeline;
import muster.lab.scenario.World;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;
import muster.proof.crypto.SignatureMemo;
import muster.proof.crypto.SigningKey;
import muster.proof.log.Run;
import muster.proof.roster.Quorum;
import muster.proof.roster.Roster;
import muster.protocol.unit.SharedChecks;

/** What all the nodes of a run share. Nothing that one of them does here changes another's run. */
record Setting(
    Script script,
    World beforeStart,
    Hardware hardware,
    ClusterPlan plan,
    Run enrolment,
    Roster roster,
    SharedLogs logs,
    SharedMessages messages,
    SharedChecks unitChecks,
    SignatureMemo signatures) {
  /** Several seconds of all that sixty busy hubs sign. */
  private static final int SIGNATURES_FOR_EACH_HUB = 8_192;

  static Setting of(Scenario scenario, Quorum quorum, Hardware hardware) {
    Timeline timeline = Timeline.of(scenario);
    ClusterPlan plan =
        ClusterPlan.of(
                ClusterPlan.loopback(scenario.hubs(), 1),
                scenario.units(),
                quorum.crashes(),
                quorum.liars())
            .withHomes(unit -> timeline.initial().unit(unit).homes())
            .withSecret(Hash.of(new Encoder().i64(scenario.seed())), 0);
    Run enrolment = plan.signedRoster();
    Roster roster = Roster.of(enrolment.records());
    Script script = Script.of(scenario, timeline, ClusterFacts.of(roster));
    return new Setting(
        script,
        new EmulatedWorlds(scenario, Set.of()).beforeStart(timeline.initial()),
        hardware,
        plan,
        enrolment,
        roster,
        new SharedLogs(script.workload(), scenario.units(), enrolment.records()),
        new SharedMessages(),
        new SharedChecks(),
        new SignatureMemo(SIGNATURES_FOR_EACH_HUB * scenario.hubs()));
  }

  Scenario scenario() {
    return script.scenario();
  }

  long unitId(int unit) {
    return script.cluster().unitIds().get(unit);
  }

  SigningKey keyOf(NodeId node) {
    return plan.keyOf(node.toString());
  }
}
