package muster.proof.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import muster.proof.TestCluster;
import muster.proof.TestLog;
import muster.proof.crypto.Hash;
import muster.proof.file.Answers;
import muster.proof.file.Attested;
import muster.proof.file.Confirmation;
import muster.proof.file.Label;
import muster.proof.file.Proof;
import muster.proof.file.ProofFile;
import muster.proof.roster.HubInfo;
import muster.proof.roster.RosterChange;
import org.junit.jupiter.api.Test;

/** Hub 0 answers, and one hub may lie. */
class ConfirmationTest extends CheckerCase {
  private final ProofFile file = fileAt(logs);

  @Test
  void oneMoreHubConfirmsAFileAndOneWithNoneIsOneHubsWord() {
    Verdict.Valid confirmed = valid(checker.check(signedBy(file, 4).toBytes()));
    Verdict.Valid bare = valid(checker.check(file.toBytes()));

    assertThat(confirmed.confirmedBy()).extracting(HubInfo::name).containsExactly("h4");
    assertThat(confirmed.lacksConfirmation()).isFalse();
    assertThat(bare.lacksConfirmation()).isTrue();
  }

  @Test
  void aHubCannotConfirmItselfOrCountTwice() {
    assertThat(reason(checker.check(signedBy(file, 0)))).contains("its own answer");
    assertThat(reason(checker.check(signedBy(file, 4, 4)))).contains("repeated");
  }

  @Test
  void aConfirmationHoldsForNoOtherAnswerFrontierOrChoiceOfReads() {
    List<Confirmation> honest = signedBy(file, 4).confirmations();
    Attested lie = cluster.answer(file.proof(), Label.HISTORICAL, QUERY, OTHER_ANSWER);
    ProofFile later = fileAt(List.of(roster, u0, u1, u2.plus(0)));
    Attested sameAnswer = cluster.answer(later.proof(), Label.HISTORICAL, QUERY, ANSWER);

    for (ProofFile other :
        List.of(
            new ProofFile(file.proof(), List.of(lie)),
            new ProofFile(file.proof(), List.of(file.reads().getFirst(), lie)),
            new ProofFile(later.proof(), List.of(sameAnswer)))) {
      valid(checker.check(other));
      assertThat(reason(checker.check(other.confirmedBy(honest)))).contains("not of these answers");
    }
  }

  @Test
  void twoLiarsCallForTwoConfirmations() {
    TestLog stricter = roster.plus(new RosterChange.ChangeHubs(List.of(), List.of(), 0, 2, false));
    ProofFile answered = fileAt(List.of(stricter, u0, u1, u2));

    assertThat(reason(checker.check(signedBy(answered, 4)))).contains("only 1 of 2");
    valid(checker.check(signedBy(answered, 2, 4)));
  }

  @Test
  void aRetiredKeyConfirmsNothingAndItsOwnAnswerNeedsOneMore() {
    TestLog without =
        roster.plus(new RosterChange.ChangeHubs(List.of(), List.of(0, 5), 0, 1, false));
    ProofFile answered = fileAt(List.of(without, u0, u1, u2));

    assertThat(reason(checker.check(signedBy(answered, 1, 5)))).contains("not a serving hub's");
    assertThat(reason(checker.check(signedBy(answered, 1)))).contains("only 1 of 2");
    valid(checker.check(signedBy(answered, 1, 2)));
  }

  private ProofFile fileAt(List<TestLog> held) {
    Proof proof = cluster.proof(held, List.of(), null);
    return new ProofFile(proof, List.of(cluster.answer(proof, Label.HISTORICAL, QUERY, ANSWER)));
  }

  private ProofFile signedBy(ProofFile bare, int... hubs) {
    Hash digest = Answers.of(bare.reads()).digest(bare.proof().frontier().root());
    return bare.confirmedBy(
        Arrays.stream(hubs)
            .mapToObj(hub -> Confirmation.sign(cluster.id, TestCluster.key("h" + hub), hub, digest))
            .toList());
  }
}
