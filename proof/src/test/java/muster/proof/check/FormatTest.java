package muster.proof.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import muster.proof.TestCluster;
import muster.proof.TestLog;
import muster.proof.claim.Inventory;
import muster.proof.codec.Bytes;
import muster.proof.crypto.Hash;
import muster.proof.file.Anchor;
import muster.proof.file.Label;
import muster.proof.file.Proof;
import muster.proof.file.Witness;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Frontier;
import muster.proof.roster.RosterChange.ChangeHubs;
import muster.proof.tree.Merkle;
import org.junit.jupiter.api.Test;

/** Signed bytes cannot be migrated. If one of these fails, a format needs a new version. */
class FormatTest extends CheckerCase {
  @Test
  void theExampleInTheDocsHolds() {
    FieldRecord record = TestLog.water(5);
    Frontier frontier = Frontier.of(List.of(new Entry(1L << 32, 1, record.leafHash())));
    assertThat(Path.of(System.getProperty("muster.root", ".."), "spec", "formats.md"))
        .content(StandardCharsets.UTF_8)
        .contains(
            "record      " + Bytes.of(record.toArray()),
            "leaf hash   " + record.leafHash(),
            "state root  " + frontier.root());
  }

  @Test
  void aFileWithAForkARevocationAndAnAnchorKeepsItsBytes() {
    TestLog changed =
        roster
            .plus(new ChangeHubs(List.of(TestCluster.newHub(6)), List.of(5), 1, 1, false))
            .plus(List.of(TestCluster.revokeByFirstRule(cluster.log(1).plus(1).entry())));
    TestLog longer = u0.plus(6, 7, 8, 9, 10, 11);
    TestLog revoked = cluster.log(1);
    List<TestLog> held = List.of(changed, longer, u0.prefix(2).plus(9, 9), revoked.plus(1, 2), u2);
    List<Witness> witnesses = cluster.witnesses(3, held);
    witnesses.add(
        cluster.witness(3, 900, List.of(changed.prefix(3), longer.prefix(7), revoked.plus(5), u2)));
    witnesses.add(cluster.witness(6, 5_000, List.of(changed, longer.plus(1), revoked, u2)));
    List<Hash> parts = List.of(Hash.ZERO);
    Hash standing = witnesses.getFirst().standing().hash();
    Inventory first =
        Inventory.sign(
            cluster.id,
            TestCluster.key("h0"),
            new Inventory.Fields(
                0,
                1,
                1,
                1,
                Inventory.nonceOf(parts),
                0,
                standing,
                Hash.ZERO,
                Hash.ZERO,
                0,
                Merkle.EMPTY));
    Proof proof = cluster.proof(held, witnesses, new Anchor(parts, List.of(first)));
    byte[] file = cluster.attest(proof, Label.COMPLETE).toBytes();

    assertThat(valid(checker.check(file)).currency().asOfMillis()).isEqualTo(900);
    assertThat(Hash.of(file).hex())
        .isEqualTo("e9776628b430065995f87f5f3a96ede807d048a88774e8ae553d63ac27fb0efe");
  }
}
