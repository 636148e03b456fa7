package muster.client.unit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import muster.io.folder.ClusterPlan;
import muster.proof.claim.Manifest;
import muster.proof.claim.Receipt;
import muster.proof.claim.Standing;
import muster.proof.crypto.Hash;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Head;
import muster.proof.log.Run;
import muster.proof.log.Seal;
import muster.proof.roster.Roster;
import muster.proof.tree.HashTree;
import muster.proof.tree.Peaks;
import muster.protocol.wire.HubMessage.Receipts;
import muster.protocol.wire.HubMessage.Welcome;

/** Five hubs, of which four save a record, that share one copy of the log of {@code u0}. */
final class ScriptedHubs {
  static final ClusterPlan PLAN =
      ClusterPlan.of(ClusterPlan.loopback(5, 1), 1, 1, 1)
          .withHomes(_ -> List.of(0, 1, 2))
          .withSecret(Hash.ZERO, 0);
  static final Roster ROSTER = Roster.of(PLAN.signedRoster().records());
  static final long UNIT = ROSTER.unitNamed("u0").id();
  static final Standing SOUND = Standing.sound(ROSTER);

  /** A branch of the log, with its newest head. */
  record Branch(List<FieldRecord> records, Head head) {
    HashTree tree() {
      return HashTree.of(FieldRecord.leafHashes(records));
    }

    boolean holds(Entry entry) {
      return entry.size() <= records.size()
          && Records.peaks(records.subList(0, (int) entry.size())).root().equals(entry.root());
    }
  }

  final List<Branch> branches = new ArrayList<>();

  /** Checks a run against its head, and stores it. */
  void store(Run run, Peaks before) {
    assertThat(run.head().verifies(ROSTER.cluster(), ROSTER.keyOf(UNIT))).isTrue();
    assertThat(run.sealedAfter(before)).isNotNull();
    if (run.records().isEmpty() || holds(run.head().entry())) {
      return;
    }
    Entry start = new Entry(UNIT, before.size(), before.root());
    List<FieldRecord> records = new ArrayList<>();
    if (start.size() > 0) {
      Branch base = branches.stream().filter(branch -> branch.holds(start)).findAny().orElseThrow();
      records.addAll(base.records.subList(0, (int) start.size()));
    }
    records.addAll(run.records());
    Branch grown = new Branch(records, run.head());
    branches.removeIf(branch -> grown.holds(branch.head.entry()));
    branches.add(grown);
  }

  boolean holds(Entry entry) {
    return branches.stream().anyMatch(branch -> branch.holds(entry));
  }

  Welcome welcome(Entry log) {
    return new Welcome(
        branches.stream().map(branch -> branch.head.entry()).toList(),
        branches.stream()
            .filter(branch -> branch.holds(log) && branch.records.size() > log.size())
            .map(branch -> Seal.of(branch.head).at(branch.tree(), log.size()))
            .toList(),
        List.of());
  }

  static Receipts receipts(Entry entry, List<Integer> signers) {
    return receipts(entry, signers, SOUND, List.of());
  }

  /** The entry is the second of its manifest, which differs with the signers. */
  static Receipts receipts(
      Entry entry, List<Integer> signers, Standing standing, List<Integer> except) {
    Manifest manifest =
        new Manifest(List.of(), List.of(new Entry(1, signers.getFirst(), Hash.ZERO), entry));
    List<Receipt> receipts = new ArrayList<>();
    for (int hub : signers) {
      receipts.add(
          Receipt.sign(
              ROSTER.cluster(),
              PLAN.keyOf("h" + hub),
              hub,
              standing.hash(),
              manifest.root(),
              except));
    }
    return new Receipts(entry.size(), null, 1, 2, manifest.path(1), receipts);
  }
}
