package muster.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import java.util.function.Function;
import muster.client.authority.ForkResolution;
import muster.client.authority.KindChanges;
import muster.proof.crypto.Hash;
import muster.proof.crypto.SigningKey;
import muster.proof.crypto.VerifyingKey;
import muster.proof.log.Entry;
import muster.proof.log.Op;
import muster.proof.roster.Grants;
import muster.proof.roster.KindReader;
import muster.proof.roster.ReleaseLevel;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange;
import muster.proof.roster.WriteGrant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** In a script, a number revokes the first unit there, and {@code new} gives its name away. */
class ForkResolutionTest {
  private final SplittableRandom random = new SplittableRandom(1);
  private long time;

  @ParameterizedTest
  @CsvSource({
    "edit, edit, 5, 5",
    "5, edit, 2, 2",
    "5, edit, 9, 9",
    "5, 9, edit, 9",
    "edit, 8, 5, 5",
    "edit, 5, 8, 5",
    "edit, 8, 0 9, 8",
    "edit, 8, 0 6, 6",
    "4, new, 10, 4",
    "4, new, 2, 2",
    "4, 10, new, 4",
    "edit, 10, 4 new, 4",
    "edit, edit, 4 new, 4"
  })
  void theCutOffThatStandsNeitherLetsAThiefInNorCountsCarriedRecordsTwice(
      String shared, String kept, String other, long stands) {
    Roster fork = after(first(), shared);
    Roster keep = after(fork, kept);

    var resolution = new ForkResolution(keep, List.of(keep, after(fork, other)));

    assertThat(cutOff(resolution)).isEqualTo(stands);
    assertThat(resolution.losesRecords()).isFalse();
  }

  @Test
  void aLevelThatOnlyTheOtherBranchHasIsKept() {
    var hub = new RosterChange.NewHub("h0", "", newKey(), "host", 1);
    var genesis = new RosterChange.Genesis(newKey(), Hash.ZERO, 1, List.of(hub), 0, 0);
    Roster old = Roster.of(List.of(genesis.toRecord(0, ReleaseLevel.V0_3)));
    var turnOn = new RosterChange.SetRelease(ReleaseLevel.V0_4);
    var next = new RosterChange.SetRelease(ReleaseLevel.V0_5);
    Roster upgraded = old.apply(turnOn.toRecord(0)).apply(next.toRecord(0));
    Roster rival = old.apply(new RosterChange.SetMaxAge(2).toRecord(0));

    assertThat(new ForkResolution(rival, List.of(rival, upgraded)).carried())
        .containsExactly(turnOn, next);
    assertThat(new ForkResolution(upgraded, List.of(rival, upgraded)).carried()).isEmpty();
  }

  @Test
  void tokensThatEitherBranchRevokedStayRevoked() {
    Roster fork = first();
    Roster keep = sign(fork, new RosterChange.RevokeTokens(List.of(1L, 2L), 0));
    Roster other = sign(fork, new RosterChange.RevokeTokens(List.of(2L, 3L), 1));

    assertThat(new ForkResolution(keep, List.of(keep, other)).carried())
        .containsExactly(new RosterChange.RevokeTokens(List.of(3L), 1));
    assertThat(new ForkResolution(other, List.of(keep, other)).carried())
        .containsExactly(new RosterChange.RevokeTokens(List.of(1L), 0));
  }

  @Test
  void aUnitMayDoOnlyWhatBothBranchesAllow() {
    Roster fork = first();
    List<Long> unit = List.of(fork.units().getFirst().id());
    Function<String, RosterChange> writing =
        list ->
            new RosterChange.SetGrants(
                unit,
                Grants.only(
                    new GrantWords(list, null, null, null).appliedTo(WriteGrant.UNLIMITED)));
    Roster open = after(fork, "edit");
    Roster one = sign(fork, writing.apply("road,stock"));
    Roster other = sign(fork, writing.apply("note,stock:d7/"));

    assertThat(new ForkResolution(open, List.of(open, one)).carried())
        .containsExactly(writing.apply("road,stock"));
    assertThat(new ForkResolution(one, List.of(open, one)).carried()).isEmpty();
    assertThat(new ForkResolution(one, List.of(one, other)).carried())
        .containsExactly(writing.apply("stock:d7/"));
  }

  @ParameterizedTest
  @CsvSource({"edit", "stock", "note"})
  void whatAUnitWasOnceGrantedOnEitherBranchStaysPending(String kept) {
    Roster fork = first();
    List<Long> unit = List.of(fork.units().getFirst().id());
    Function<String, RosterChange> writing =
        list ->
            new RosterChange.SetGrants(
                unit,
                Grants.only(
                    new GrantWords(list, null, null, null).appliedTo(WriteGrant.UNLIMITED)));
    Roster keep = kept.equals("edit") ? after(fork, kept) : sign(fork, writing.apply(kept));
    Roster other =
        sign(
            sign(fork, new RosterChange.SetGrants(unit, Grants.UNLIMITED)), writing.apply("stock"));

    Roster resolved = keep;
    for (RosterChange change : new ForkResolution(keep, List.of(keep, other)).carried()) {
      resolved = sign(resolved, change);
    }

    assertThat(resolved.pendingGrant(unit.getFirst()))
        .isNotNull()
        .matches(pending -> pending.includes(WriteGrant.UNLIMITED));
    assertThat(resolved.presentGrant(unit.getFirst()).includes(WriteGrant.UNLIMITED)).isFalse();
  }

  @Test
  void aSuccessorThatIsDroppedDoesNotHoldTheCutOffDown() {
    Roster fork = after(first(), "4");
    Roster keep = sign(after(fork, "10"), enrolment("another"));

    var resolution = new ForkResolution(keep, List.of(keep, after(fork, "new")));

    assertThat(cutOff(resolution)).isEqualTo(10);
  }

  @Test
  void aCutOffOfABranchThatWasAbandonedBeforeIsNotRevived() {
    Roster fork = first();
    Roster old = after(fork, "2");
    Roster keep = after(fork, "edit");
    Roster resolved = sign(after(keep, "2"), new RosterChange.ResolveFork(List.of(old.entry())));
    List<Roster> tips = List.of(after(keep, "edit"), after(resolved, "7"), old);

    assertThat(cutOff(new ForkResolution(tips.getFirst(), tips))).isEqualTo(7);
  }

  @Test
  void aUnitThatAnEarlierChoiceDroppedIsNotEnrolledAgain() {
    Roster fork = first();
    var pair = new RosterChange.EnrolUnits(List.of(newUnit("a"), newUnit("b")));
    Roster old = sign(sign(fork, pair), enrolment("dropped"));
    Roster keep = sign(fork, enrolment("c"));
    var earlier = new ForkResolution(keep, List.of(keep, old));
    assertThat(earlier.carried()).isEmpty();
    var forced = new RosterChange.ChangeHubs(List.of(), List.of(), 0, 0, true);
    Roster resolved = sign(sign(keep, forced), earlier.choice());
    // The next free id is now that of the dropped unit.
    Roster second = sign(resolved, enrolment("a"));
    List<Roster> tips = List.of(after(second, "edit"), after(second, "edit"), old);

    var resolution = new ForkResolution(tips.getFirst(), tips);

    assertThat(resolution.carried()).isEmpty();
    assertThat(resolution.losesRecords()).isFalse();
  }

  @Test
  void aUnitThatWasDroppedWithNoLossDeclaredIsEnrolledAgain() {
    Roster fork = first();
    RosterChange enrolment = enrolment("dropped");
    Roster old = sign(fork, enrolment);
    Roster second = sign(after(fork, "edit"), new RosterChange.ResolveFork(List.of(old.entry())));
    List<Roster> tips = List.of(after(second, "edit"), after(second, "edit"), old);

    var resolution = new ForkResolution(tips.getFirst(), tips);

    assertThat(resolution.carried()).containsExactly(enrolment);
    assertThat(resolution.losesRecords()).isFalse();
  }

  @Test
  void whatEitherBranchGrantedStaysGrantedOrKeepsItsPast() {
    Roster start = first();
    long unit = start.units().getFirst().id();
    Entry end = new Entry(unit, 5, Hash.ZERO);
    Roster fork = granting(start, "road", "100MB");
    Roster stock = granting(fork, "road,stock", "100MB");
    Function<Roster, Grants> resolved =
        other ->
            new ForkResolution(stock, List.of(stock, other), _ -> List.of(end))
                .carrying()
                .grants(unit);

    assertThat(resolved.apply(granting(fork, "road,note", "500MB")))
        .isEqualTo(Grants.only(grant("road,stock,note", "500MB")));
    assertThat(resolved.apply(granting(fork, "road:R1", "100MB")))
        .isEqualTo(Grants.only(grant("road:R1,stock", "100MB")));

    List<Roster> clash = List.of(granting(fork, "*", "100MB"), granting(fork, "road:R1", "100MB"));
    assertThat(
            new ForkResolution(clash.getFirst(), clash, _ -> List.of(end)).carrying().grants(unit))
        .isEqualTo(
            clash.getFirst().grants(unit).replacedBy(grant("road:R1", "100MB"), List.of(end)));
  }

  @Test
  void ifBothBranchesRevokedAllTokensNoneOfEitherIsLeft() {
    Roster fork = first();
    Roster one = sign(fork, new RosterChange.RevokeTokens(List.of(), 1));
    Roster other = sign(fork, new RosterChange.RevokeTokens(List.of(), 1));

    Roster resolved = new ForkResolution(one, List.of(one, other)).carrying();

    assertThat(resolved.revokedTokens().includes(7, "any", 1)).isTrue();
  }

  @Test
  void aKeyThatAnAbandonedBranchGaveAwayIsReplaced() {
    KindChanges kinds = new KindChanges(SigningKey.generate(random));
    List<KindReader> medic = List.of(new KindReader("medic", newKey()));
    List<KindReader> both = List.of(medic.getFirst(), new KindReader("guest", newKey()));
    Roster start = first();
    Roster fork = sign(start, kinds.sealed(start, "casualty", List.of(), medic, false));
    Roster kept = after(fork, "edit");
    Roster other = sign(fork, kinds.sealed(fork, "casualty", List.of(), both, false));

    Roster resolved = sign(kept, kinds.merged(kept, List.of(kept, other)).getFirst());

    assertThat(resolved.protection("casualty").key())
        .isNotEqualTo(other.protection("casualty").key());
  }

  @Test
  void ofTwoCutOffsOfOneGrantTheLowerStands() {
    Roster fork = first();
    long unit = fork.units().getFirst().id();
    BiFunction<WriteGrant, Long, Roster> ending =
        (next, size) ->
            sign(
                fork,
                new RosterChange.SetGrants(
                    List.of(unit),
                    Grants.UNLIMITED.replacedBy(next, List.of(new Entry(unit, size, Hash.ZERO)))));
    List<Roster> tips =
        List.of(ending.apply(grant("road", "none"), 1L), ending.apply(grant(null, "1GB"), 2L));

    for (Roster kept : tips) {
      assertThat(new ForkResolution(kept, tips).carrying().grants(unit).ended())
          .filteredOn(one -> one.grant().allows(Op.ADD, "stock", "water", false))
          .extracting(one -> one.cutOff().size())
          .containsOnly(1L);
    }
  }

  @Test
  void aLongBranchCanBeAbandoned() {
    Roster fork = first();
    Roster kept = after(fork, "edit");
    Roster other = after(fork, "edit ".repeat(300).strip());

    for (RosterChange part : ForkResolution.choiceInParts(kept, List.of(kept, other))) {
      kept = sign(kept, part);
    }

    assertThat(Roster.choose(List.of(kept, other))).isEqualTo(kept);
  }

  private Roster granting(Roster base, String writes, String quota) {
    List<Long> unit = List.of(base.units().getFirst().id());
    return sign(base, new RosterChange.SetGrants(unit, Grants.only(grant(writes, quota))));
  }

  private static WriteGrant grant(String writes, String quota) {
    return new GrantWords(writes, null, null, quota).appliedTo(WriteGrant.UNLIMITED);
  }

  private static long cutOff(ForkResolution resolution) {
    return resolution.carrying().units().getFirst().cutOff().size();
  }

  private Roster first() {
    var hub = new RosterChange.NewHub("h", "", newKey(), "localhost", 1);
    var genesis = new RosterChange.Genesis(newKey(), Hash.ZERO, 1, List.of(hub), 0, 0);
    return sign(Roster.of(List.of(genesis.toRecord(0))), enrolment("u"));
  }

  private Roster after(Roster base, String script) {
    long unit = base.units().getFirst().id();
    Roster roster = base;
    for (String step : script.split(" ", -1)) {
      RosterChange change =
          switch (step) {
            case "edit" -> new RosterChange.SetMaxAge(1);
            case "new" -> enrolment("u");
            case "0" -> new RosterChange.Revoke(Entry.empty(unit));
            default -> new RosterChange.Revoke(new Entry(unit, Long.parseLong(step), Hash.ZERO));
          };
      roster = sign(roster, change);
    }
    return roster;
  }

  private Roster sign(Roster base, RosterChange change) {
    assertThat(base.objection(change)).isNull();
    return base.apply(change.toRecord(++time));
  }

  private RosterChange enrolment(String name) {
    return new RosterChange.EnrolUnits(List.of(newUnit(name)));
  }

  private RosterChange.NewUnit newUnit(String name) {
    return new RosterChange.NewUnit(name, "", newKey(), List.of());
  }

  private VerifyingKey newKey() {
    return SigningKey.generate(random).verifyingKey();
  }
}
