package muster.proof.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import muster.proof.TestCluster;
import muster.proof.TestLog;
import muster.proof.codec.Bytes;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.file.Attestation;
import muster.proof.file.Attested;
import muster.proof.file.Label;
import muster.proof.file.Proof;
import muster.proof.file.ProofFile;
import muster.proof.file.ProofWriter;
import muster.proof.file.ProvedLog;
import muster.proof.file.Witness;
import muster.proof.log.FieldRecord;
import muster.proof.roster.RosterChange.ChangeHubs;
import muster.proof.roster.RosterChange.EnrolUnits;
import muster.proof.roster.RosterChange.SetMaxAge;
import org.junit.jupiter.api.Test;

/** Claim 1 and the attestation. Most lies here are signed by the hub, as a lying hub's would be. */
class CompletenessTest extends CheckerCase {
  private Proof proof() {
    List<Witness> witnesses = cluster.witnesses(3, logs);
    witnesses.add(cluster.witness(3, 900, List.of(roster, u0.prefix(3), u1.prefix(0), u2)));
    return cluster.proof(logs, witnesses, null);
  }

  private Proof write(List<FieldRecord> rosterRecords, ProvedLog... proved) {
    return new ProofWriter(cluster.id, List.of(rosterRecords), List.of(proved))
        .write(List.of(), null);
  }

  @Test
  void anHonestFileSaysEachThingSeparately() {
    Verdict.Valid verdict = valid(check(proof(), Label.COMPLETE));
    assertThat(verdict.hub().name()).isEqualTo("h0");
    assertThat(verdict.label()).isEqualTo(Label.COMPLETE);
    assertThat(verdict.frontier()).isEqualTo(TestCluster.frontier(logs));
    assertThat(verdict.currency())
        .isEqualTo(
            new Currency(
                900L, 1_002, false, List.of(), List.of(0, 1, 2, 3), 4, false, false, List.of()));
    assertThat(verdict.answerRecomputed()).isFalse();
  }

  @Test
  void changingCuttingOrAddingAnyByteOfAFileMakesItInvalid() {
    Proof proof = proof();
    Attested read = cluster.answer(proof, Label.COMPLETE, QUERY, ANSWER);
    byte[] file = new ProofFile(proof, List.of(read)).toBytes();
    valid(checker.check(file));
    for (int i = 0; i < file.length; i++) {
      byte[] changed = file.clone();
      changed[i] ^= (byte) (1 << i % 8);
      assertThat(checker.check(changed)).as("byte %d", i).isInstanceOf(Verdict.Invalid.class);
      assertThat(checker.check(Arrays.copyOf(file, i))).isInstanceOf(Verdict.Invalid.class);
    }
    assertThat(reason(checker.check(Arrays.copyOf(file, file.length + 1)))).contains("extra bytes");
  }

  @Test
  void theHubItselfCannotChangeAnyByteOfAProof() {
    Proof proof = proof();
    for (int i = 0; i < proof.size(); i++) {
      byte[] changed = proof.bytes();
      changed[i] ^= (byte) (1 << i % 8);
      Proof lie = Proof.fromBytes(changed);
      if (parses(lie)) {
        assertThat(check(lie, Label.COMPLETE)).as("byte %d", i).isInstanceOf(Verdict.Invalid.class);
      }
    }
  }

  private static boolean parses(Proof proof) {
    try {
      proof.parse();
      return true;
    } catch (MalformedException _) {
      return false;
    }
  }

  @Test
  void aTruncatedPrefixProofDoesNotParse() {
    byte[] bytes = proof().bytes();
    assertThat(parses(Proof.fromBytes(Arrays.copyOf(bytes, bytes.length - Hash.BYTES)))).isFalse();
  }

  @Test
  void aFrontierHasAnEntryForEveryUnitOnItsRosterAndNoOther() {
    for (List<TestLog> held :
        List.of(
            List.of(roster, u0, u2),
            List.of(roster, u0, u1),
            List.of(roster, u0, u1, u2, cluster.log(3)))) {
      assertThat(reason(check(held, cluster.witnesses(4, held), Label.PROVISIONAL)))
          .contains("exactly the roster's units");
    }
    assertThat(reason(check(List.of(u0, u1, u2), List.of(), Label.PROVISIONAL))).contains("roster");
  }

  @Test
  void anotherClustersProofIsRejectedEvenUnderThisClustersId() {
    TestCluster other = new TestCluster("other", 6, 0, 1, 1);
    Proof proof = other.proof(List.of(other.rosterLog), List.of(), null);
    assertThat(reason(checker.check(other.attest(proof, Label.PROVISIONAL))))
        .contains("another cluster");
    Proof relabeled = write(other.rosterLog.records(), other.rosterLog.proved());
    assertThat(reason(check(relabeled, Label.PROVISIONAL))).contains("another cluster");
  }

  @Test
  void verifyShowsThatEveryHeadIsItsOwnUnitsAndForThisCluster() {
    List<TestLog> units = List.of(u0, u1, u2.plus(1));
    for (int i = 0; i < units.size(); i++) {
      TestLog real = units.get(i);
      for (TestLog forged :
          List.of(
              TestLog.of(cluster.id, real.unit(), units.get((i + 1) % 3).key(), real.records()),
              TestLog.of(Hash.ZERO, real.unit(), real.key(), real.records()))) {
        List<TestLog> held = new ArrayList<>(units);
        held.set(i, forged);
        held.addFirst(roster);
        assertThat(reason(check(held, List.of(), Label.HISTORICAL)))
            .contains("u" + i + " is not a prefix of a signed head");
      }
    }
  }

  @Test
  void onlyTheAuthorityExtendsTheRoster() {
    TestLog forged =
        TestLog.of(cluster.id, 0, TestCluster.key("h0"), roster.records())
            .plus(new SetMaxAge(1 << 30));
    assertThat(reason(check(List.of(forged, u0, u1, u2), List.of(), Label.PROVISIONAL)))
        .contains("the roster is not a prefix of a signed head");
  }

  @Test
  void aPrefixCannotPoseAsABranch() {
    valid(check(List.of(roster, u0, u0.prefix(2).plus(-1), u1, u2), List.of(), Label.PROVISIONAL));
    for (int size : new int[] {0, 3}) {
      assertThat(
              reason(
                  check(
                      List.of(roster, u0, u0.prefix(size), u1, u2), List.of(), Label.PROVISIONAL)))
          .contains("branches differ");
    }
  }

  @Test
  void aHubEnrolledLaterCanSignForAnOldFrontier() {
    TestLog later =
        roster
            .plus(new ChangeHubs(List.of(TestCluster.newHub(6)), List.of(), 1, 1, false))
            .plus(new EnrolUnits(List.of(TestCluster.newUnit(3))));
    Function<Proof, Verdict> signedByNewHub =
        proof ->
            checker.check(
                ProofFile.of(
                    proof,
                    Attestation.sign(
                        cluster.id, TestCluster.key("h6"), 6, proof, Label.HISTORICAL, 0, 0)));
    ProvedLog[] old = {later.provedAt(2), u0.provedAt(3), u1.provedAt(0), u2.proved()};
    Verdict.Valid verdict = valid(signedByNewHub.apply(write(later.records(), old)));
    assertThat(verdict.roster()).isEqualTo(cluster.roster);
    assertThat(verdict.frontier().entriesOf(u0.unit())).containsExactly(u0.prefix(3).entry());
    assertThat(reason(signedByNewHub.apply(write(roster.records(), old))))
        .contains("not on the roster");
  }

  @Test
  void anAttestationHoldsForOneProofAndOneAnswer() {
    Proof proof = proof();
    Attested read = cluster.answer(proof, Label.COMPLETE, QUERY, ANSWER);
    Proof other = cluster.proof(logs, cluster.witnesses(4, logs), null);
    assertThat(reason(checker.check(new ProofFile(other, List.of(read)))))
        .contains("another proof");
    Attested swapped = new Attested(read.attestation(), Bytes.of(OTHER_ANSWER));
    assertThat(reason(checker.check(new ProofFile(proof, List.of(read, swapped)))))
        .contains("answer");
  }

  @Test
  void aFileIsAsWeakAsItsWeakestRead() {
    Proof proof = proof();
    List<Attested> reads =
        Stream.of(Label.COMPLETE, Label.PROVISIONAL, Label.HISTORICAL)
            .map(label -> cluster.answer(proof, label, QUERY, ANSWER))
            .toList();
    assertThat(valid(checker.check(new ProofFile(proof, reads))).label())
        .isEqualTo(Label.PROVISIONAL);
  }
}
