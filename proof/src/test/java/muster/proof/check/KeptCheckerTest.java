package muster.proof.check;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import muster.proof.TestCluster;
import muster.proof.TestLog;
import muster.proof.claim.Standing;
import muster.proof.codec.MalformedException;
import muster.proof.file.Label;
import muster.proof.file.Proof;
import muster.proof.file.ProofContents;
import muster.proof.file.ProofPatch;
import muster.proof.file.Witness;
import muster.proof.log.Entry;
import muster.proof.log.Frontier;
import muster.proof.log.Head;
import org.junit.jupiter.api.Test;

/** A checker that builds on its last proof, against a new one and against the rules done whole. */
class KeptCheckerTest {
  private static final int UNITS = 11;

  private final TestCluster cluster = new TestCluster("kept", 6, UNITS, 1, 1);
  private final Checker kept = new Checker(cluster.id);
  private final Random random = new Random(9);
  private final List<TestLog> logs = new ArrayList<>(List.of(cluster.rosterLog));

  KeptCheckerTest() {
    IntStream.range(0, UNITS).forEach(unit -> logs.add(cluster.log(unit)));
  }

  @Test
  void itsRollCallIsThatOfComparingEveryLogOfEveryWitness() {
    int shown = 0;
    for (int step = 0; step < 300; step++) {
      List<TestLog> held = changeLogs();
      List<Witness> witnesses = witnessesOf(held);
      Verdict.Valid verdict = check(kept, cluster.proof(held, witnesses, null)).orThrow();

      List<Long> unaccounted = new ArrayList<>();
      long asOfMillis = Long.MAX_VALUE;
      for (TestLog log : logs) {
        List<Long> times =
            witnesses.stream()
                .filter(witness -> vouches(witness.frontier().entriesOf(log.unit()), held))
                .map(witness -> witness.inventory().timeMillis())
                .sorted(Comparator.reverseOrder())
                .toList();
        if (times.size() < 4) {
          unaccounted.add(log.unit());
        } else {
          asOfMillis = Math.min(asOfMillis, times.get(3));
        }
      }
      assertThat(verdict.frontier().root()).isEqualTo(TestCluster.frontier(held).root());
      assertThat(verdict.currency().unaccounted()).isEqualTo(unaccounted);
      assertThat(verdict.currency().asOfMillis())
          .isEqualTo(unaccounted.isEmpty() ? asOfMillis : null);
      shown += unaccounted.isEmpty() ? 1 : 0;
    }
    assertThat(shown).isBetween(50, 250);
  }

  @Test
  void aLyingPatchThatItsHubSignsGetsTheVerdictOfAWholeCheckAndSpoilsNoLaterOne() {
    Proof base = cluster.proof(logs, List.of(), null);
    int refused = 0;
    for (int step = 0; step < 60; step++) {
      List<TestLog> held = changeLogs();
      Proof honest = cluster.proof(held, witnessesOf(held), null);
      byte[] patch =
          ProofPatch.between(requireNonNull(base.layout()), requireNonNull(honest.layout()));
      for (int lie = 0; lie < 20; lie++) {
        // Half of the lies differ by a bit from what the checker has just passed.
        if (lie >= 10) {
          check(kept, honest).orThrow();
        }
        byte[] lying = patch.clone();
        lying[random.nextInt(lying.length)] ^= (byte) (1 << random.nextInt(8));
        refused += isRefused(lying, base) ? 1 : 0;
      }
      base = honest;
    }
    assertThat(refused).isGreaterThan(700);
  }

  /** False also if the result does not parse, since no hub can then sign for its frontier. */
  private boolean isRefused(byte[] patch, Proof base) {
    Proof patched;
    ProofContents contents;
    try {
      patched = Proof.fromBytes(ProofPatch.apply(patch, base.bytes()));
      contents = patched.parse();
    } catch (MalformedException _) {
      return false;
    }
    Verdict verdict = check(kept, patched);
    assertThat(gist(verdict)).isEqualTo(gist(check(new Checker(cluster.id), patched)));
    if (verdict instanceof Verdict.Valid) {
      assertSignedWhole(contents);
    }
    return verdict instanceof Verdict.Invalid;
  }

  private void assertSignedWhole(ProofContents proof) {
    for (ProofContents.Log log : proof.logs()) {
      Head head = log.head();
      assertThat(
              head == null
                  || head.verifies(cluster.id, requireNonNull(cluster.roster.keyOf(head.unit()))))
          .isTrue();
    }
    for (var testimony : proof.testimonies()) {
      Frontier whole = testimony.witness().frontier();
      assertThat(whole.root()).isEqualTo(testimony.witness().inventory().stateRoot());
    }
  }

  private static Object gist(Verdict verdict) {
    return verdict instanceof Verdict.Valid valid
        ? List.of(valid.frontier(), valid.frontier().root(), valid.currency())
        : verdict;
  }

  private Verdict check(Checker checker, Proof proof) {
    return checker.check(cluster.attest(proof, Label.PROVISIONAL).toBytes());
  }

  private static boolean vouches(List<Entry> listed, List<TestLog> held) {
    return !listed.isEmpty()
        && listed.stream()
            .allMatch(entry ->
                held.stream()
                    .anyMatch(log ->
                        log.unit() == entry.unit()
                            && log.size() >= entry.size()
                            && log.prefix((int) entry.size()).entry().equals(entry)));
  }

  /** Logs grow, go back and grow otherwise. Now and then one has a second branch. */
  private List<TestLog> changeLogs() {
    for (int at : random.ints(3, 1, UNITS + 1).toArray()) {
      TestLog log = logs.get(at);
      logs.set(at, random.nextInt(4) == 0 ? otherBranchOf(log) : log.plus(random.nextLong()));
    }
    List<TestLog> held = new ArrayList<>(logs);
    TestLog forking = logs.get(random.nextInt(1, UNITS + 1));
    if (forking.size() > 0 && random.nextInt(3) == 0) {
      held.add(otherBranchOf(forking));
    }
    return held;
  }

  private TestLog otherBranchOf(TestLog log) {
    return log.prefix(Math.max(0, log.size() - random.nextInt(1, 3))).plus(random.nextLong());
  }

  private List<Witness> witnessesOf(List<TestLog> held) {
    return IntStream.range(0, random.nextInt(4, 7)).mapToObj(hub -> witness(hub, held)).toList();
  }

  private Witness witness(int hub, List<TestLog> held) {
    List<TestLog> own = new ArrayList<>(held);
    for (int change = random.nextInt(5); change > 0; change--) {
      int at = random.nextInt(1, own.size());
      TestLog log = own.get(at);
      switch (random.nextInt(12)) {
        case 0 -> own.set(at, log.plus(1));
        case 1 -> own.set(at, otherBranchOf(log));
        case 2 -> own.add(otherBranchOf(log));
        case 3 -> own.remove(at);
        default -> own.set(at, log.prefix(random.nextInt(log.size() + 1)));
      }
    }
    // No hub lists a branch beside one of its own prefixes.
    List<Entry> entries =
        own.stream()
            .map(TestLog::entry)
            .distinct()
            .filter(entry ->
                !vouches(
                    List.of(entry), own.stream().filter(log -> log.size() > entry.size()).toList()))
            .toList();
    return cluster.witness(
        hub, random.nextInt(1_000), Standing.sound(cluster.roster), Frontier.of(entries));
  }
}
