package muster.protocol.hub;

import java.util.List;
import muster.proof.log.FieldRecord;
import muster.proof.log.Run;
import muster.proof.log.UnitId;
import muster.proof.roster.HubInfo;
import muster.proof.roster.Roster;
import muster.proof.tree.Peaks;
import muster.protocol.intake.LogsOnDisk;
import muster.protocol.node.HubSetup;
import muster.protocol.replica.Branch;
import muster.protocol.replica.Replica;
import muster.protocol.standing.RosterRepair;

/** Brings a replica to the state that the rest of the protocol relies on. */
final class ReplicaSetup {
  private ReplicaSetup() {}

  /**
   * This hub's id.
   *
   * @throws IllegalArgumentException if the folder's roster, key and cluster do not go together
   */
  static int hubId(HubSetup setup) {
    Run enrolment = setup.enrolment();
    Roster roster = Roster.of(enrolment.records());
    if (!roster.cluster().equals(setup.cluster())
        || enrolment.sealedAfter(Peaks.EMPTY) == null
        || !roster.signed(enrolment.head())) {
      throw new IllegalArgumentException("the roster in this hub's folder is not its cluster's");
    }
    HubInfo self = roster.hubWithKey(setup.key().verifyingKey());
    if (self == null) {
      throw new IllegalArgumentException("this hub's key is not on the roster; have it enrolled");
    }
    return self.id();
  }

  /** Leaves the replica with a readable roster that includes the folder's, and gives the latter. */
  static Roster ensureRoster(HubSetup setup, Replica replica, RosterRepair repair) {
    Run enrolment = setup.enrolment();
    Roster enrolled = Roster.of(enrolment.records());
    repair.open(enrolled);
    Branch base = null;
    int held = 0;
    for (Branch branch : replica.branches(UnitId.ROSTER)) {
      int shared = (int) enrolled.sharedSize(Roster.of(LogsOnDisk.readAll(branch)));
      if (shared > held) {
        base = branch;
        held = shared;
      }
    }
    if (held < enrolled.size()) {
      List<FieldRecord> rest = enrolment.records().subList(held, enrolment.records().size());
      replica.append(base, held, rest, enrolment.seal(), enrolled.entry().root());
    }
    return enrolled;
  }
}
