package muster.hub.read;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import muster.proof.crypto.Hash;
import muster.proof.crypto.SigningKey;
import muster.proof.file.ProofWriter;
import muster.proof.file.ProvedLog;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Head;
import muster.proof.log.Seal;
import muster.proof.roster.ReleaseLevel;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange.Genesis;
import muster.proof.roster.RosterChange.NewHub;
import muster.proof.tree.HashTree;
import muster.proof.tree.Merkle;
import muster.proof.tree.Peaks;
import muster.protocol.Moment;
import muster.protocol.prove.Claim;
import muster.protocol.prove.Reasons;
import org.junit.jupiter.api.Test;

class KeptProofsTest {
  private static final Reasons NONE =
      new Reasons(List.of(), List.of(), 0, List.of(), List.of(), List.of(), List.of());

  private final SigningKey key = SigningKey.fromSeed(new byte[32]);
  private final FieldRecord genesis =
      new Genesis(
              key.verifyingKey(),
              Hash.ZERO,
              30_000,
              List.of(
                  new NewHub(
                      "h0",
                      "north",
                      SigningKey.fromSeed(Merkle.EMPTY.toArray()).verifyingKey(),
                      "localhost",
                      1)),
              0,
              0)
          .toRecord(0, ReleaseLevel.NEWEST);
  private final Roster roster = Roster.of(List.of(genesis));

  @Test
  void manyProofsFitIfTheyShareTheirBytesAndFewIfTheyDoNot() {
    List<ProvedLog> logs = new ArrayList<>(List.of(logOf(0, genesis.leafHash())));
    IntStream.rangeClosed(1, 1_000).forEach(unit -> logs.add(logOf(unit, Hash.ZERO)));
    Supplier<ProofWriter> afresh =
        () -> new ProofWriter(roster.cluster(), List.of(roster.records()), logs);
    ProofWriter one = afresh.get();

    assertThat(keptOfForty(() -> one)).isEqualTo(40);
    assertThat(keptOfForty(afresh)).isBetween(2L, 6L);
  }

  private long keptOfForty(Supplier<ProofWriter> writers) {
    KeptProofs<Integer> kept = new KeptProofs<>(1 << 20);
    for (int unit = 0; unit < 40; unit++) {
      ProofWriter writer = writers.get();
      assertThat(writer.replace(List.of(logOf(unit + 1, Hash.ZERO, Hash.ZERO)))).isTrue();
      Claim claim = new Claim(writer.write(List.of(), null), roster, null, NONE, unit);
      kept.put(unit, new SharedProof(claim, 0, new Moment(0, 0), SharedProof.Choice.NEWEST));
    }
    return IntStream.range(0, 40).filter(unit -> kept.get(unit) != null).count();
  }

  private ProvedLog logOf(int ordinal, Hash... leaves) {
    HashTree tree = HashTree.of(List.of(leaves));
    Entry entry = new Entry((long) ordinal << 32, leaves.length, tree.root());
    return new ProvedLog(
        entry,
        Seal.of(Head.sign(roster.cluster(), key, entry, 0)),
        tree,
        size -> Peaks.of(tree, size).root());
  }
}
