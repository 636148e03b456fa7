package muster.proof.file;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import muster.proof.TestCluster;
import muster.proof.TestLog;
import muster.proof.check.Checker;
import muster.proof.codec.MalformedException;
import muster.proof.log.Entry;
import muster.proof.log.Frontier;
import muster.proof.log.Sizes;
import org.junit.jupiter.api.Test;

/** A writer that is kept, and the patches between its proofs, against writing each afresh. */
class ProofWriterTest {
  private static final int UNITS = 70;

  private final TestCluster cluster = new TestCluster("kept", 6, UNITS, 1, 1);
  private final Random random = new Random(4);
  private final List<TestLog> logs = new ArrayList<>(List.of(cluster.rosterLog));

  @Test
  void itWritesTheSameBytesAsLogsGrowAndShrinkAndEachPatchGivesThemToo() {
    ProofWriter kept = start();
    List<Proof> proofs = new ArrayList<>(List.of(kept.write(List.of(), null)));
    for (int step = 0; step < 60; step++) {
      for (int ordinal : random.ints(random.nextInt(6), 1, UNITS + 1).toArray()) {
        TestLog log = logs.get(ordinal);
        logs.set(ordinal, random.nextInt(5) == 0 ? log.prefix(log.size() / 2) : log.plus(1, step));
        assertThat(kept.replace(List.of(logs.get(ordinal).proved()))).isTrue();
      }
      List<Witness> witnesses =
          IntStream.range(0, random.nextInt(6)).mapToObj(this::behind).toList();

      Proof proof = kept.write(witnesses.stream().map(ProofWriterTest::bySizes).toList(), null);

      assertThat(proof).isEqualTo(cluster.proof(logs, witnesses, null));
      assertThat(proof.frontier().root()).isEqualTo(TestCluster.frontier(logs).root());
      new Checker(cluster.id).check(cluster.attest(proof, Label.PROVISIONAL).toBytes()).orThrow();
      Proof base = proofs.get(random.nextInt(proofs.size()));
      assertThat(ProofPatch.apply(patch(base, proof), base.bytes())).isEqualTo(proof.bytes());
      proofs.add(proof);
    }
  }

  @Test
  void aPatchHasOnlyWhatChangedAndFitsNoOtherProof() {
    ProofWriter kept = start();
    Proof before = kept.write(List.of(), null);
    assertThat(kept.replace(List.of(logs.get(9).plus(1).proved(), logs.get(9).plus(2).proved())))
        .isFalse();
    assertThat(kept.replace(List.of(logs.get(9).plus(1).proved()))).isTrue();
    byte[] patch = patch(before, kept.write(List.of(), null));
    Proof other = cluster.proof(logs.subList(0, 5), List.of(), null);

    assertThat(patch).hasSizeLessThan(140);
    assertThat(ProofPatch.isPatch(before.bytes())).isFalse();
    assertThat(ProofPatch.apply(patch(other, before), other.bytes())).isEqualTo(before.bytes());
    assertThat(ProofPatch.apply(patch(before, other), before.bytes())).isEqualTo(other.bytes());
    assertThatThrownBy(() -> ProofPatch.apply(patch, other.bytes()))
        .isInstanceOf(MalformedException.class);
    assertThatThrownBy(() -> ProofPatch.apply(Arrays.copyOf(patch, 50), before.bytes()))
        .isInstanceOf(MalformedException.class);
  }

  private ProofWriter start() {
    IntStream.range(0, UNITS).forEach(unit -> logs.add(cluster.log(unit).plus(new long[unit % 7])));
    return new ProofWriter(
        cluster.id,
        List.of(cluster.rosterLog.records()),
        logs.stream().map(TestLog::proved).toList());
  }

  private Witness behind(int hub) {
    List<TestLog> held = new ArrayList<>(logs);
    random
        .ints(4, 1, UNITS + 1)
        .forEach(at -> held.set(at, logs.get(at).prefix(random.nextInt(logs.get(at).size() + 1))));
    return cluster.witness(hub, 1_000, held.subList(0, held.size() - random.nextInt(2)));
  }

  private static SizedWitness bySizes(Witness whole) {
    Sizes sizes = Sizes.of(whole.frontier().entries().stream().mapToLong(Entry::size).toArray());
    return new SizedWitness(
        whole.inventory(), whole.standing(), sizes, Frontier.of(List.of()), 0, List.of());
  }

  private static byte[] patch(Proof base, Proof wanted) {
    return ProofPatch.between(requireNonNull(base.layout()), requireNonNull(wanted.layout()));
  }
}
