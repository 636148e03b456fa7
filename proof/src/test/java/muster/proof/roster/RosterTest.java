package muster.proof.roster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static muster.proof.TestCluster.newHub;
import static muster.proof.TestCluster.newUnit;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import muster.proof.TestCluster;
import muster.proof.TestLog;
import muster.proof.codec.Bytes;
import muster.proof.crypto.SealingKey;
import muster.proof.crypto.VerifyingKey;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Frontier;
import muster.proof.log.Op;
import muster.proof.log.UnitId;
import muster.proof.roster.RosterChange.ChangeHubs;
import muster.proof.roster.RosterChange.EnrolUnits;
import muster.proof.roster.RosterChange.NewHub;
import muster.proof.roster.RosterChange.NewUnit;
import muster.proof.roster.RosterChange.ResolveFork;
import muster.proof.roster.RosterChange.Revoke;
import muster.proof.roster.RosterChange.SetHub;
import muster.proof.roster.RosterChange.SetMaxAge;
import muster.proof.roster.RosterChange.SetUnit;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class RosterTest {
  private static final byte[] NULL = "null".getBytes(UTF_8);

  private final TestCluster cluster = TestCluster.small();
  private final Roster roster = cluster.roster;
  private final Roster protecting = after(roster, new RosterChange.SetRelease(ReleaseLevel.V0_4));
  private final long unit = cluster.log(0).unit();

  private static Roster after(Roster roster, RosterChange change) {
    assertThat(roster.objection(change)).isNull();
    assertThat(RosterChange.from(change.toRecord(0))).isEqualTo(change);
    return roster.apply(change.toRecord(0));
  }

  @Test
  void theDefaultBudgetOfSixtyHubsSavesWith24AndProvesWith38() {
    Quorum quorum =
        new Quorum(0, IntStream.range(0, 60).boxed().toList(), Quorum.defaultCrashes(60), 1, false);
    assertThat(quorum.receipts()).isEqualTo(24);
    assertThat(quorum.witnesses()).isEqualTo(38);
  }

  @Test
  void aReplacedHubKeepsItsIdAndPassesOnItsName() {
    NewHub fresh = new NewHub("h2", "", newHub(9).key(), "localhost", 9);
    Roster next = after(roster, new ChangeHubs(List.of(fresh), List.of(2), 1, 1, false));
    assertThat(next.quorum()).isEqualTo(new Quorum(1, List.of(0, 1, 3, 4, 5, 6), 1, 1, false));
    assertThat(next.hubNamed("h2").id()).isEqualTo(6);
    assertThat(next.hubWithKey(newHub(2).key()).id()).isEqualTo(2);
    assertThat(List.of(next.epochAt(2), next.epochAt(3))).containsExactly(0, 1);
    assertThat(next.at(2).hubs()).isEqualTo(roster.hubs()).hasSize(6);
  }

  @Test
  void settingsChangeWithoutANewEpoch() {
    Roster next = after(roster, new SetUnit(unit, "alpha", "south", List.of(4)));
    next = after(after(next, new SetHub(1, "port", "south", "hub.test", 99)), new SetMaxAge(5_000));
    assertThat(next.unitNamed("alpha").homes()).containsExactly(4);
    assertThat(next.unitNamed("u0")).isNull();
    assertThat(next.hubNamed("port").port()).isEqualTo(99);
    assertThat(next.maxAgeMillis()).isEqualTo(5_000);
    assertThat(next.quorum()).isEqualTo(roster.quorum());
    assertThat(Roster.of(next.records()).units()).isEqualTo(next.units());
  }

  @Test
  void aRevokedUnitStaysListedAndANewKeyStartsANewLog() {
    Entry cutOff = cluster.log(0).plus(1).entry();
    NewUnit again = new NewUnit("u0", "", newUnit(9).key(), List.of());
    Roster next = after(after(roster, new Revoke(cutOff)), new EnrolUnits(List.of(again)));
    assertThat(next.unit(unit).cutOff()).isEqualTo(cutOff);
    assertThat(UnitId.ordinal(next.unitNamed("u0").id())).isEqualTo(4);
    assertThat(roster.unit(unit).revoked()).isFalse();
  }

  @Test
  void noProtectionIsEverTakenOff() {
    List<String> spellings = List.of("casualty", "Casualty", " CASUALTY ");
    SealingKey key = new SealingKey(Bytes.of(new byte[32]));
    Random random = new Random(1);
    for (int story = 0; story < 100; story++) {
      Roster now = protecting;
      boolean wasSealed = false;
      for (int step = 0; step < 6; step++) {
        String kind = spellings.get(random.nextInt(spellings.size()));
        boolean seals = random.nextInt(3) == 0;
        var change =
            new RosterChange.ProtectKind(
                kind, List.of("field" + step), seals ? key : null, List.of(), List.of());
        now = now.apply(change.toRecord(0)).apply(new SetMaxAge(10_000 + step).toRecord(0));
        wasSealed |= seals;

        for (String spelling : spellings) {
          assertThat(now.protection(spelling)).isNotNull();
          assertThat(now.protection(spelling).key() != null).isEqualTo(wasSealed);
        }
      }
    }
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/roster-confirms-a-guess-of-an-erased-key.md",
      withExceptions = AssertionError.class)
  void theRosterAloneConfirmsNoGuessOfAnErasedKey() {
    var order = new RosterChange.Erase(List.of(ErasedKey.of("casualty", "C-17")), List.of());
    Roster published = Roster.of(after(protecting, order).records());

    assertThat(published.erasures().covers("casualty", "C-17", 0))
        .isEqualTo(published.erasures().covers("casualty", "C-18", 0));
  }

  @Test
  void anInvalidChangeIsRefusedWholeAndAltersOnlyTheLog() {
    List<RosterChange> invalid =
        List.of(
            RosterChange.from(roster.records().getFirst()),
            new EnrolUnits(List.of(newUnit(7), newUnit(0))),
            new EnrolUnits(List.of(newUnit(7), newUnit(7))),
            new EnrolUnits(List.of(new NewUnit("x", "", newHub(0).key(), List.of()))),
            new EnrolUnits(List.of(new NewUnit("x", "", newUnit(7).key(), List.of(6)))),
            new EnrolUnits(List.of(new NewUnit("x".repeat(256), "", newUnit(7).key(), List.of()))),
            new ChangeHubs(List.of(newHub(6)), List.of(0, 1, 2, 3), 1, 1, false),
            new ChangeHubs(List.of(), List.of(0, 0), 1, 1, true),
            new SetUnit(unit, "u1", "", List.of()),
            new SetHub(0, "h1", "", "localhost", 1),
            new SetMaxAge(0),
            new Revoke(Entry.empty(UnitId.ROSTER)),
            new Revoke(Entry.empty(unit + 1)));
    for (RosterChange change : invalid) {
      Roster next = roster.apply(change.toRecord(0));
      assertThat(roster.objection(change)).as(change.toString()).isNotNull();
      assertThat(List.of(next.units(), next.hubs(), next.quorum(), next.maxAgeMillis()))
          .isEqualTo(List.of(roster.units(), roster.hubs(), roster.quorum(), 30_000L));
      assertThat(next.size()).isEqualTo(3);
    }
    assertThat(roster.apply(TestLog.water(1)).units()).isEqualTo(roster.units());
  }

  @Test
  void theAuthorityRefusesToEnrolAWeakKey() {
    NewUnit weak = new NewUnit("x", "", VerifyingKey.of(new byte[32]), List.of());
    assertThat(roster.objection(new EnrolUnits(List.of(weak)))).contains("prime order");
  }

  @Test
  void theAuthorityRefusesToGrowPastWhatHubsAndCheckersCanCarry() {
    Roster full = new TestCluster("full", 1_000, 2_000, 300, 1).roster;
    List<NewHub> hub = List.of(newHub(1_000));

    assertThat(full.objection(new EnrolUnits(List.of(newUnit(2_000))))).contains("at most 2,000");
    assertThat(full.objection(new ChangeHubs(hub, List.of(), 300, 1, false))).contains("1,998");
    assertThat(full.objection(new ChangeHubs(hub, List.of(0), 300, 1, false))).isNull();
  }

  @Test
  void aRosterNeedsAGenesisWhoseBudgetFits() {
    assertThatThrownBy(() -> Roster.of(roster.records().subList(1, 2)))
        .hasMessageContaining("genesis");
    assertThatThrownBy(() -> new TestCluster("tight", 3, 0, 1, 1))
        .hasMessageContaining("need 4 hubs");
  }

  @Test
  void aSecondForkIsNotGovernedByTheBranchThatTheFirstAbandoned() {
    assertThat(IntStream.range(1, 20).filter(n -> abandonedGoverns(n, UnaryOperator.identity())))
        .isEmpty();
  }

  /** Their proofs were signed under the rule of the lowest root alone. */
  @Test
  void unlessAnEarlierReleaseAbandonedIt() {
    UnaryOperator<FieldRecord> asOfOld =
        now -> FieldRecord.of(now.kind(), "", Op.LOG, 0, "", List.of(), NULL, now.blob());

    assertThat(IntStream.range(1, 20).filter(n -> abandonedGoverns(n, asOfOld))).isNotEmpty();
  }

  private boolean abandonedGoverns(int salt, UnaryOperator<FieldRecord> written) {
    Roster abandoned = after(roster, new SetMaxAge(salt));
    Roster kept =
        roster.apply(written.apply(new ResolveFork(List.of(abandoned.entry())).toRecord(0)));
    List<Roster> branches =
        List.of(abandoned, after(kept, new SetMaxAge(1)), after(kept, new SetMaxAge(2)));
    Stream<Entry> logs = roster.units().stream().map(each -> Entry.empty(each.id()));
    Frontier frontier =
        Frontier.of(Stream.concat(branches.stream().map(Roster::entry), logs).toList());
    return Roster.governing(branches, frontier).equals(abandoned);
  }

  @Test
  void aForkStandsUntilOneBranchAbandonsAllOthers() {
    Roster left = after(roster, new SetMaxAge(1));
    Roster right = after(roster, new SetMaxAge(2));
    Roster resolved = after(left, new ResolveFork(List.of(right.entry())));
    assertThat(left.hasPrefix(right.entry())).isFalse();
    assertThat(Roster.choose(List.of(left))).isEqualTo(left);
    assertThat(Roster.choose(List.of(left, right))).isNull();
    assertThat(Roster.choose(List.of(right, resolved))).isEqualTo(resolved);
    assertThat(Roster.choose(List.of(right, resolved, after(roster, new SetMaxAge(3))))).isNull();
    assertThat(Roster.choose(List.of(after(right, new SetMaxAge(4)), resolved))).isNull();
  }
}
