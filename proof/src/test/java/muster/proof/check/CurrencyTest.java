package muster.proof.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import muster.proof.TestCluster;
import muster.proof.TestLog;
import muster.proof.claim.Standing;
import muster.proof.file.Attestation;
import muster.proof.file.Label;
import muster.proof.file.Proof;
import muster.proof.file.ProofFile;
import muster.proof.file.Witness;
import muster.proof.log.Entry;
import muster.proof.roster.RosterChange.ChangeHubs;
import muster.proof.roster.RosterChange.EnrolUnits;
import muster.proof.roster.RosterChange.ResolveFork;
import muster.proof.roster.RosterChange.Revoke;
import muster.proof.roster.RosterChange.SetMaxAge;
import org.junit.jupiter.api.Test;

/** Claim 2, offline. Four witnesses are needed. */
class CurrencyTest extends CheckerCase {
  /** Three hubs that hold just {@code held}, and one more. */
  private Currency withFourth(List<TestLog> held, Witness fourth) {
    List<Witness> witnesses = cluster.witnesses(3, held);
    witnesses.add(fourth);
    return currency(held, witnesses);
  }

  private Witness holding(TestLog... held) {
    return cluster.witness(3, 1_003, List.of(held));
  }

  private Witness standing(Entry itsRoster, int epoch, boolean lost, Long... damaged) {
    Standing standing = new Standing(itsRoster, epoch, lost, List.of(), List.of(damaged));
    return cluster.witness(3, 1_003, standing, TestCluster.frontier(logs));
  }

  @Test
  void tooFewWitnessesMakeCompleteInvalid() {
    assertThat(reason(check(logs, cluster.witnesses(3, logs), Label.COMPLETE)))
        .contains("only 3 of 4");
    assertThat(currency(logs, cluster.witnesses(3, logs)).unaccounted()).hasSize(4);
    assertThat(currency(logs, cluster.witnesses(4, logs)).isShown()).isTrue();
  }

  @Test
  void aRepeatedWitnessIsRejected() {
    List<Witness> witnesses = cluster.witnesses(3, logs);
    witnesses.add(cluster.witness(2, 5_000, logs));
    assertThat(reason(check(logs, witnesses, Label.COMPLETE))).contains("repeated");
  }

  @Test
  void aWitnessCannotBeGivenOtherEntriesOrAnotherStanding() {
    Witness ahead = holding(roster, u0.plus(6), u1, u2);
    Witness trimmed =
        new Witness(ahead.inventory(), ahead.standing(), TestCluster.frontier(logs), 0, List.of());
    assertThat(reason(check(logs, List.of(trimmed), Label.PROVISIONAL)))
        .contains("not those that it signed");
    Witness lost = standing(roster.entry(), 0, true);
    Witness cured = new Witness(lost.inventory(), ahead.standing(), lost.frontier(), 0, List.of());
    assertThat(reason(check(logs, List.of(cured), Label.PROVISIONAL))).contains("standing");
  }

  @Test
  void theTimeIsTheOldestOfTheBestFourForTheWorstLog() {
    List<Witness> witnesses = cluster.witnesses(5, logs);
    assertThat(currency(logs, witnesses).asOfMillis()).isEqualTo(1_001);
    witnesses.set(4, cluster.witness(4, Long.MAX_VALUE, List.of(roster, u0.plus(6), u1, u2)));
    assertThat(currency(logs, witnesses).asOfMillis()).isEqualTo(1_000);
  }

  @Test
  void prefixesAreComparedByHashAndNotBySize() {
    for (TestLog other : List.of(u0.plus(6), u0.prefix(4).plus(-1), u0.prefix(1).plus(-1))) {
      assertThat(withFourth(logs, holding(roster, other, u1, u2)).unaccounted())
          .containsExactly(u0.unit());
    }
  }

  @Test
  void aHiddenBranchLeavesItsUnitUnaccountedFor() {
    TestLog branch = u0.prefix(2).plus(-1, -2);
    assertThat(withFourth(logs, holding(roster, u0, branch, u1, u2)).unaccounted())
        .containsExactly(u0.unit());
    List<TestLog> both = List.of(roster, u0, branch, u1, u2);
    for (TestLog seen : List.of(u0, branch, branch.prefix(3), branch.prefix(1))) {
      assertThat(withFourth(both, holding(roster, seen, u1, u2)).isShown()).isTrue();
    }
  }

  @Test
  void aLostHubIsNoWitnessAndADamagedLogCountsForNothing() {
    assertThat(withFourth(logs, standing(roster.entry(), 0, true)).witnesses())
        .containsExactly(0, 1, 2);
    assertThat(withFourth(logs, standing(roster.entry(), 0, false, u1.unit())).unaccounted())
        .containsExactly(u1.unit());
  }

  @Test
  void onlyAUnitThatTheWitnessDoesNotKnowYetCountsAsEmpty() {
    TestLog longer = roster.plus(new EnrolUnits(List.of(TestCluster.newUnit(3))));
    TestLog u3 = cluster.log(3).plus(7);
    List<TestLog> held = List.of(longer, u0, u1, u2, u3);
    assertThat(withFourth(held, holding(roster, u0, u1, u2)).isShown()).isTrue();
    assertThat(withFourth(held, holding(longer, u0, u1, u2)).unaccounted())
        .containsExactly(u3.unit());
  }

  @Test
  void aRosterChangeCannotBeHidden() {
    assertThat(withFourth(logs, holding(roster.plus(new SetMaxAge(9_000)), u0, u1, u2)).isShown())
        .isFalse();
  }

  @Test
  void onlySettledHubsOfTheNewEpochCount() {
    TestLog changed =
        roster.plus(new ChangeHubs(List.of(TestCluster.newHub(6)), List.of(5), 1, 1, false));
    List<TestLog> held = List.of(changed, u0, u1, u2);
    assertThat(withFourth(held, cluster.witness(6, 1, held)).isShown()).isTrue();
    assertThat(withFourth(held, cluster.witness(5, 1, held)).isShown()).isFalse();
    assertThat(withFourth(held, cluster.witness(7, 1, held)).isShown()).isFalse();
    assertThat(withFourth(held, holding(roster, u0, u1, u2)).isShown()).isFalse();
    assertThat(withFourth(held, standing(changed.entry(), 0, false)).isShown()).isFalse();
  }

  @Test
  void laterProofsSayThatAChangeWasForced() {
    TestLog forced =
        roster
            .plus(new ChangeHubs(List.of(), List.of(4, 5), 1, 0, true))
            .plus(new ChangeHubs(List.of(), List.of(), 0, 0, false));
    List<TestLog> held = List.of(forced, u0, u1, u2);
    Currency currency = currency(held, cluster.witnesses(4, held));
    assertThat(List.of(currency.isShown(), currency.forced())).containsOnly(true);
  }

  @Test
  void aRevokedLogNeedsNoWitnessOnceTheFrontierIncludesItsCutOff() {
    BiConsumer<TestLog, Boolean> expect =
        (cutOff, accounted) -> {
          TestLog revoked = roster.plus(new Revoke(cutOff.entry()));
          Witness ahead = holding(revoked, u0.plus(6, 7), u1, u2);
          assertThat(withFourth(List.of(revoked, u0, u1, u2), ahead).isShown())
              .isEqualTo(accounted);
        };
    expect.accept(u0, true);
    expect.accept(u0.prefix(3), true);
    expect.accept(u0.prefix(0), true);
    expect.accept(u0.plus(6), false);
    expect.accept(u0.prefix(2).plus(-1), false);
  }

  @Test
  void aForkedRosterIsNeverCompleteUntilTheAuthorityPicks() {
    TestLog left = roster.plus(new SetMaxAge(9_000));
    TestLog right = roster.plus(new EnrolUnits(List.of(TestCluster.newUnit(3))));
    List<TestLog> forked = List.of(left, right, u0, u1, u2);
    Currency currency = currency(forked, cluster.witnesses(6, forked));
    assertThat(List.of(currency.rosterForked(), !currency.isShown())).containsOnly(true);
    List<TestLog> picked =
        List.of(left.plus(new ResolveFork(List.of(right.entry()))), right, u0, u1, u2);
    assertThat(currency(picked, cluster.witnesses(4, picked)).isShown()).isTrue();
  }

  @Test
  void aCompleteReadAccountsForEveryUnit() {
    for (int i = 1; i < logs.size(); i++) {
      List<TestLog> ahead = new ArrayList<>(logs);
      ahead.set(i, logs.get(i).plus(6));
      List<Witness> witnesses = cluster.witnesses(3, logs);
      witnesses.add(cluster.witness(3, 1_000, ahead));

      assertThat(currency(logs, witnesses).unaccounted()).containsExactly(logs.get(i).unit());
      assertThat(check(logs, witnesses, Label.COMPLETE)).isInstanceOf(Verdict.Invalid.class);
    }
  }

  @Test
  void anAgePastTheRostersLimitIsNotComplete() {
    Proof proof = cluster.proof(logs, cluster.witnesses(4, logs), null);
    Attestation stale =
        Attestation.sign(cluster.id, TestCluster.key("h0"), 0, proof, Label.COMPLETE, 30_001, 0);
    assertThat(reason(checker.check(ProofFile.of(proof, stale)))).contains("max_age");
  }

  @Test
  void randomForksAndLagsAgreeWithComparingTheRecords() {
    Random random = new Random(5);
    Set<Boolean> outcomes = new HashSet<>();
    for (int round = 0; round < 200; round++) {
      List<TestLog> written = new ArrayList<>();
      for (int i = 0; i < 6; i++) {
        written.add(cluster.log(i % 3).plus(random.longs(random.nextInt(12), 0, 2).toArray()));
      }
      List<TestLog> held = someOf(written, random, 0.05);
      List<List<TestLog>> views =
          Stream.generate(() -> someOf(written, random, 0.6)).limit(6).toList();
      List<Witness> witnesses =
          IntStream.range(0, 6).mapToObj(hub -> cluster.witness(hub, 1, views.get(hub))).toList();
      List<Long> expected =
          Stream.of(u0.unit(), u1.unit(), u2.unit())
              .filter(unit -> views.stream().filter(view -> isWithin(view, held, unit)).count() < 4)
              .toList();
      assertThat(currency(held, witnesses).unaccounted()).as("round %d", round).isEqualTo(expected);
      outcomes.add(expected.isEmpty());
    }
    assertThat(outcomes).hasSize(2);
  }

  /** The roster and a prefix of each branch, less those that are prefixes of others. */
  private List<TestLog> someOf(List<TestLog> written, Random random, double lagChance) {
    List<TestLog> tips = new ArrayList<>(List.of(roster));
    for (TestLog log : written) {
      TestLog seen =
          random.nextDouble() < lagChance ? log.prefix(random.nextInt(log.size() + 1)) : log;
      if (tips.stream().noneMatch(tip -> isPrefix(seen, tip))) {
        tips.removeIf(tip -> isPrefix(tip, seen));
        tips.add(seen);
      }
    }
    return tips;
  }

  private static boolean isWithin(List<TestLog> view, List<TestLog> held, long unit) {
    return view.stream()
        .filter(log -> log.unit() == unit)
        .allMatch(log -> held.stream().anyMatch(tip -> isPrefix(log, tip)));
  }

  private static boolean isPrefix(TestLog log, TestLog of) {
    return log.unit() == of.unit()
        && log.size() <= of.size()
        && log.records().equals(of.records().subList(0, log.size()));
  }
}
