package muster.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import muster.lab.lie.Lies;
import muster.lab.scenario.LieMode;
import muster.proof.codec.Bytes;
import muster.proof.crypto.Hash;
import muster.proof.file.Answers;
import muster.proof.file.Confirmation;
import muster.proof.file.HubRoster;
import muster.proof.file.Proof;
import muster.proof.file.ShortClaim;
import muster.proof.log.Entry;
import muster.proof.log.Frontier;
import muster.proof.log.StateTrees;
import muster.proof.merge.Keys;
import muster.proof.merge.Page;
import muster.proof.merge.Query;
import muster.proof.roster.Roster;
import muster.protocol.Moment;
import muster.protocol.confirm.ConfirmationGatherer;
import muster.protocol.link.Peers;
import muster.protocol.node.Effect;
import muster.protocol.node.Event;
import muster.protocol.node.Gathered;
import muster.protocol.node.Turn;
import muster.protocol.node.Wanted;
import muster.protocol.prove.Claim;
import muster.protocol.prove.Prover;
import muster.protocol.prove.ShortDraft;
import muster.protocol.view.Holdings;
import muster.protocol.view.SyncStatus;
import muster.protocol.wire.ConfirmMessage;
import muster.protocol.wire.Message;
import muster.protocol.wire.PeerMessage;
import muster.protocol.wire.Wire;
import muster.transport.circuit.TrafficClass;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Hubs ask each other for confirmations, in virtual time. One hub may be down, and one may lie. */
class ConfirmingTest {
  private static final Query TOTAL = new Query.Values(Keys.one("kind", "key"), Page.FIRST);
  private static final Query LIST = new Query.Values(Keys.all("kind"), Page.FIRST);
  private static final long WAIT_MILLIS = 20_000;

  private final ScriptedCluster stage = new ScriptedCluster(6, 1, 1);
  private long tickets;

  @Test
  void itTakesOneRoundTripAndNoMoreWithOneOfThoseAskedDead() {
    stage.add(stage.unit(1), 5);
    stage.awaitSaved(stage.unit(1));
    stage.run(3_000);
    long tripMillis =
        stage.view(0).sync().peers().stream()
            .mapToLong(SyncStatus.Peer::roundTripMillis)
            .max()
            .orElseThrow();

    long startMillis = stage.world.scheduler.millis();
    int first = confirm(0, held(0)).confirmations().getFirst().hub();
    stage.world.network.cut(stage.hub(first), stage.hub(0));
    assertThat(confirm(0, held(0)).confirmations()).hasSize(1);

    assertThat(stage.world.scheduler.millis() - startMillis)
        .isLessThanOrEqualTo(2 * (tripMillis + 30));
  }

  @Test
  void aHubWhoseOnlyNeighbourLiesIsConfirmedThroughIt() {
    IntStream.range(2, 6)
        .forEach(hub -> stage.world.network.separate(stage.hub(0), stage.hub(hub)));
    stage.hub(1).liar.tell(new Lies(Set.of(LieMode.WRONG_ANSWER), Set.of()));
    stage.run(30_000);

    Gathered got = confirm(0, held(0));

    assertThat(got.confirmations()).singleElement().extracting(Confirmation::hub).isNotEqualTo(1);
    assertThat(got.differing()).containsExactly(1);
  }

  @Test
  void peersWaitForTheFrontierAndRequestsThatWereLostAreMadeAgain() {
    stage.isolate(stage.unit(0), 0);
    stage.add(stage.unit(0), 5);
    stage.until(() -> stage.held(0, stage.unit(0)) == 1);
    long ticket = seek(0, held(0), 1, answer(0, held(0)));
    stage.run(8_000);
    assertThat(stage.hub(0).gathered(ticket)).isNull();

    stage.world.network.heal();

    assertThat(outcome(0, ticket).confirmations()).hasSize(1);
  }

  @Test
  void aFrontierFromBeforeAForkIsConfirmedByHubsThatHoldBothBranches() {
    SimUnit clone = stage.unit(0).cloned(List.of(3));
    stage.world.units.add(clone);
    stage.add(stage.unit(0), 5);
    stage.awaitSaved(stage.unit(0));
    Frontier unforked = held(0);
    clone.start();
    stage.add(clone, 7);
    stage.awaitSaved(clone);
    stage.run(5_000);

    assertThat(held(0).entriesOf(clone.id)).hasSize(2);
    assertThat(confirm(0, unforked).confirmations()).hasSize(1);
    assertThat(confirm(0, held(0)).confirmations()).hasSize(1);
  }

  @Test
  void aWrongAnswerGetsNoneAndIsFoundOutAtOnce() {
    long startMillis = stage.world.scheduler.millis();

    Gathered got = outcome(0, seek(0, held(0), 1, Hash.ZERO));

    assertThat(got.confirmations()).isEmpty();
    assertThat(got.differing()).hasSize(2);
    assertThat(stage.world.scheduler.millis() - startMillis).isLessThan(1_000);
  }

  @Test
  void aLostHubSignsNothing() {
    stage.wipe(1);
    stage.isolate(stage.unit(0), 0, 1);
    stage.run(10_000);

    Gathered got = confirm(0, held(0));

    assertThat(stage.view(1).standing().lost()).isTrue();
    assertThat(got.confirmations()).isEmpty();
    assertThat(got.silent()).contains(1);
  }

  @Test
  void aHubThatAsksWithoutEndGetsItsShareAndDelaysNoOther() {
    stage.isolate(stage.unit(0), 0, 1, 2);
    Hash answer = answer(1, held(1));
    // Each is a second's work. A peer has two in hand for each asker, and earns one in four.
    List<Long> flood =
        LongStream.range(0, 40).mapToObj(_ -> seek(1, held(1), 1_000, answer)).toList();
    stage.run(1_000);

    long startMillis = stage.world.scheduler.millis();
    assertThat(confirm(0, held(0)).confirmations()).hasSize(1);
    assertThat(stage.world.scheduler.millis() - startMillis).isLessThan(500);
    long confirmed =
        flood.stream().filter(one -> !outcome(1, one).confirmations().isEmpty()).count();
    assertThat(confirmed).isLessThanOrEqualTo(2 * (2 + WAIT_MILLIS / 4_000));
  }

  /** Each is half a second's work, so one peer has time for fourteen. */
  @Test
  void someOfACrowdOfLongRequestsAreFinished() {
    Hash answer = answer(0, held(0));
    List<Long> crowd =
        LongStream.range(0, 30).mapToObj(_ -> seek(0, held(0), 500, answer)).toList();

    assertThat(crowd.stream().filter(one -> !outcome(0, one).confirmations().isEmpty()).count())
        .isGreaterThan(5);
  }

  /** It is twelve seconds' work, and each try waits for twenty. */
  @Test
  void idleHubsConfirmOneCostlyRequestWithinThreeTries() {
    List<Confirmation> got = new ArrayList<>();
    for (int tries = 0; tries < 3 && got.isEmpty(); tries++) {
      got.addAll(outcome(0, seek(0, held(0), 12_000, answer(0, held(0)))).confirmations());
      stage.run(15_000);
    }

    assertThat(got).isNotEmpty();
  }

  /** They come to more than a peer has room for, and to ten times what it does in one wait. */
  @Test
  void longRequestsAllEndWhileOtherHubsAreAtWork() {
    List<Long> crowd = IntStream.range(0, 4).mapToObj(one -> seekPatiently(20_000 + one)).toList();

    stage.run(400_000);

    assertThat(crowd).allSatisfy(one -> assertThat(outcome(0, one).confirmations()).hasSize(1));
  }

  @Test
  void aShortListPassesLongOnes() {
    IntStream.range(0, 3).forEach(one -> seekPatiently(10_000 + one));
    stage.run(30_000);

    long startMillis = stage.world.scheduler.millis();
    Hash answer =
        Objects.requireNonNull(stage.hub(0).answer(LIST, held(0), stage.view(0).roster())).hash();
    assertThat(outcome(0, seek(0, held(0), LIST, 10, answer)).confirmations()).hasSize(1);
    assertThat(stage.world.scheduler.millis() - startMillis).isLessThan(500);
  }

  @Test
  void aLongWaitEndsOnceNoHubCanBeAtWork() {
    long ticket = seekPatiently(30_000);
    stage.run(30_000);
    assertThat(stage.hub(0).gathered(ticket)).isNull();

    stage.isolate(stage.unit(0), 0);
    stage.run(WAIT_MILLIS);

    assertThat(outcome(0, ticket).confirmations()).isEmpty();
  }

  @Test
  void aReaderThatHasGoneIsNotWaitedFor() {
    long ticket = seekPatiently(30_000);

    stage.hub(0).handle(new Event.ConfirmationsUnwanted(ticket));
    stage.run(10);

    assertThat(stage.hub(0).gathered(ticket)).isNotNull();
  }

  @ParameterizedTest
  @CsvSource({"2000, 1", "16000, 1", "16000, 4", "250000, 4"})
  void copiesOfAMirrorsRequestLeaveRoomOnAThinUplinkAndWaitForRecords(int uplink, int mirrors) {
    Turn turn = new Turn(new Moment(0, 0));
    Peers peers = new Peers(0, turn);
    List<Integer> others = List.of(1, 2, 3, 4, 5);
    peers.enrol(others, others);
    others.forEach(hub -> peers.linked(hub, true));
    var gatherer =
        new ConfirmationGatherer(
            peers, stage.view(0)::witnesses, () -> uplink, new Random(1), turn);
    IntStream.range(0, mirrors).forEach(one -> gatherer.seek(one, wantedForAMirror(8_000)));
    int seconds = 500;

    for (long millis = 0; millis < 1_000L * seconds; millis += 100) {
      turn.begin(new Moment(1_000_000 * millis, millis));
      gatherer.tick();
    }

    List<Message> sent =
        turn.end().stream().map(effect -> ((Effect.ToPeer) effect).message()).toList();
    int bytes = Wire.encode(sent.getFirst()).length;
    assertThat(sent).hasSizeGreaterThan(2 * mirrors);
    assertThat(sent.size()).isLessThan(uplink / 2 * seconds / bytes + 2 * mirrors + others.size());
    assertThat(sent.getFirst().trafficClass(bytes)).isEqualTo(TrafficClass.BULK);
    assertThat(new PeerMessage.Routed(List.of(0, 1, 2), sent.getFirst()).trafficClass(bytes))
        .isEqualTo(TrafficClass.BULK);
  }

  private long seekPatiently(int queries) {
    stage.hub(0).handle(new Event.ConfirmationsWanted(++tickets, wantedForAMirror(queries)));
    return tickets;
  }

  /** Each query is a millisecond's work. */
  private Wanted wantedForAMirror(int queries) {
    Roster roster = stage.view(0).roster();
    Hash answer = Objects.requireNonNull(stage.hub(0).answer(LIST, held(0), roster)).hash();
    var answers =
        new Answers(
            Collections.nCopies(queries, Bytes.of(LIST.encode())),
            Collections.nCopies(queries, answer));
    Hash digest = answers.digest(held(0).root());
    return new Wanted(roster, held(0), answers, 1, WAIT_MILLIS, 600_000, null, digest);
  }

  @Test
  void anAnswerOnOneKeyDoesNotWaitBehindTheSameHubsLongQuestions() {
    for (int figure = 0; figure < 40; figure++) {
      seek(0, held(0), LIST, 1_000, Hash.ZERO);
    }
    stage.run(5_000);

    long startMillis = stage.world.scheduler.millis();
    assertThat(confirm(0, held(0)).confirmations()).hasSize(1);
    assertThat(stage.world.scheduler.millis() - startMillis).isLessThan(100);
  }

  @Test
  void aBacklogHoldsUpNoConfirmationWhoseFrontierHasEverySavedRecord() {
    stage.add(stage.unit(1), 5);
    stage.awaitSaved(stage.unit(1));
    stage.isolate(stage.unit(0), 0);
    stage.add(stage.unit(0), 1);
    stage.until(() -> stage.held(0, stage.unit(0)) == 1);
    stage.run(1_000);
    stage.hub(0).restart();
    stage.hub(0).liar.tell(new Lies(Set.of(LieMode.WITHHOLD), Set.of()));
    stage.world.network.isolate(List.of(stage.unit(0)), stage.world.machines());
    stage.run(4_000);
    Moment asked = stage.hub(0).now();
    stage.run(2_900);

    Claim lean =
        Objects.requireNonNull(
            new Prover().proveLean(stage.view(0), stage.hub(0).now(), asked, asked, null));

    assertThat(stage.held(0, stage.unit(0))).isOne();
    assertThat(lean.proof().frontier().entriesOf(stage.unit(0).id))
        .containsExactly(Entry.empty(stage.unit(0).id));
    assertThat(lean.proof().frontier().entriesOf(stage.unit(1).id))
        .extracting(Entry::size)
        .containsExactly(1L);
    assertThat(confirm(0, lean.proof().frontier()).confirmations()).hasSize(1);
  }

  @Test
  void aPeerSignsAShortProofOnlyIfTheWitnessesShowThatFrontierAtThatTime() {
    Proof stale = Prover.prove(stage.view(0), stage.hub(0).now(), Long.MAX_VALUE).proof();
    stage.add(stage.unit(1), 5);
    stage.awaitSaved(stage.unit(1));
    stage.run(3_000);
    Proof current = Prover.prove(stage.view(0), stage.hub(0).now(), Long.MAX_VALUE).proof();
    ShortClaim claim =
        ShortDraft.of(
                0,
                stage.view(0).holdings(),
                current.frontier(),
                shortening(current),
                new StateTrees())
            .claim();
    var redated =
        new ShortClaim(
            stale.frontier().root(), claim.asOfMillis(), 0, claim.names(), claim.facts());

    assertThat(claim.names()).containsValue("u1");
    assertThat(shorten(current.frontier(), current, claim).confirmations()).hasSize(1);
    assertThat(shorten(stale.frontier(), current, redated).confirmations()).isEmpty();
    assertThat(shorten(stale.frontier(), stale, redated).confirmations()).isEmpty();
    assertThatThrownBy(() ->
            ShortDraft.of(
                0,
                stage.view(0).holdings(),
                stale.frontier(),
                shortening(current),
                new StateTrees()))
        .hasMessageContaining("not those that it signed");
  }

  @Test
  void noShortProofHasAPrefixThatPosesAsABranch() {
    stage.add(stage.unit(1), 5, 6);
    stage.settle();
    Holdings held = stage.view(0).holdings();
    Proof proof = Prover.prove(stage.view(0), stage.hub(0).now(), Long.MAX_VALUE).proof();
    List<Entry> entries = new ArrayList<>(proof.frontier().entries());
    entries.add(Objects.requireNonNull(held.prefixAt(held.ordinalOf(stage.unit(1).id), 1)));

    assertThatThrownBy(
            () -> ShortDraft.of(0, held, Frontier.of(entries), shortening(proof), new StateTrees()))
        .hasMessageContaining("prefix of another");
  }

  private ConfirmMessage.Shortening shortening(Proof witnessed) {
    return new ConfirmMessage.Shortening(
        Objects.requireNonNull(witnessed.layout()).currency(),
        List.of(stage.unit(1).id),
        new ConfirmMessage.FactsWanted(0, List.of()));
  }

  private Gathered shorten(Frontier frontier, Proof witnessed, ShortClaim claim) {
    Roster roster = stage.view(0).roster();
    var answers = new Answers(List.of(Bytes.of(TOTAL.encode())), List.of(answer(0, frontier)));
    Hash digest = claim.digest(HubRoster.rootOf(roster), answers);
    stage
        .hub(0)
        .handle(
            new Event.ConfirmationsWanted(
                ++tickets,
                new Wanted(
                    roster,
                    frontier,
                    answers,
                    1,
                    WAIT_MILLIS,
                    WAIT_MILLIS,
                    shortening(witnessed),
                    digest)));
    return outcome(0, tickets);
  }

  private Frontier held(int hub) {
    return stage.view(hub).holdings().frontier();
  }

  private Hash answer(int hub, Frontier frontier) {
    return Objects.requireNonNull(stage.hub(hub).answer(TOTAL, frontier, stage.view(hub).roster()))
        .hash();
  }

  private Gathered confirm(int hub, Frontier frontier) {
    return outcome(hub, seek(hub, frontier, 1, answer(hub, frontier)));
  }

  private long seek(int hub, Frontier frontier, int queries, Hash answer) {
    return seek(hub, frontier, TOTAL, queries, answer);
  }

  private long seek(int hub, Frontier frontier, Query query, int queries, Hash answer) {
    var answers =
        new Answers(
            Collections.nCopies(queries, Bytes.of(query.encode())),
            Collections.nCopies(queries, answer));
    Wanted wanted = new Wanted(stage.view(hub).roster(), frontier, answers, 1, WAIT_MILLIS);
    stage.hub(hub).handle(new Event.ConfirmationsWanted(++tickets, wanted));
    return tickets;
  }

  private Gathered outcome(int hub, long ticket) {
    for (long waited = 0;
        waited <= WAIT_MILLIS + 100 && stage.hub(hub).gathered(ticket) == null;
        waited++) {
      stage.run(1);
    }
    return Objects.requireNonNull(stage.hub(hub).gathered(ticket));
  }
}
