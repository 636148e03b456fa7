package muster.cli.read;

import static muster.cli.read.RunningCluster.PATIENCE;
import static muster.cli.read.RunningCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import muster.client.read.ApiException;
import muster.client.read.Evidence;
import muster.client.read.Question;
import muster.client.read.ReadOptions;
import muster.client.read.Reading;
import muster.hub.index.QueryIndex;
import muster.hub.index.kv.MemoryHome;
import muster.hub.net.PeerVersion;
import muster.hub.pace.LastingLag;
import muster.hub.read.HubGauges;
import muster.hub.read.LastComplete;
import muster.hub.read.PauseWatch;
import muster.hub.read.ReadRoom;
import muster.hub.read.ReadService;
import muster.hub.store.DiskTrouble;
import muster.io.folder.NodeFolder;
import muster.proof.check.Checker;
import muster.proof.check.Verdict;
import muster.proof.claim.LossNotice;
import muster.proof.claim.Standing;
import muster.proof.crypto.Hash;
import muster.proof.file.ProofPatch;
import muster.proof.log.Frontier;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange;
import muster.protocol.Moment;
import muster.protocol.invite.InvitationUses;
import muster.protocol.prove.Claim;
import muster.protocol.prove.Prover;
import muster.protocol.view.HubView;
import muster.protocol.view.SyncStatus;
import muster.protocol.view.SyncStatus.Reach;
import muster.protocol.view.Unsaved;
import muster.transport.circuit.Tally;
import muster.transport.flow.LinkState;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Replays two views of a real hub to a read service, under a clock that the test moves. */
class SharingProofsTest {
  private static final Question WATER = Question.ofKey("supply", "water");
  private static final ReadOptions FRESH = ReadOptions.RECENT.withFresh(PATIENCE);
  private static final Hash NONCE = Hash.of(new byte[1]);

  @TempDir static Path temp;
  private static RunningCluster cluster;
  private static NodeFolder folder;

  /** Complete and linked, with no record. */
  private static HubView before;

  /** Later than {@link #before}. */
  private static Moment between;

  /** Current as of {@link #between}, with a record from each of two units and {@link #NONCE}. */
  private static HubView after;

  private static Moment afterSeenAt;

  private volatile Moment now = between;
  private volatile DiskTrouble trouble = DiskTrouble.NONE;
  private volatile long pausedMillis;
  private QueryIndex index;
  private ReadService reads;

  @BeforeAll
  static void recordViews() throws Exception {
    cluster = new RunningCluster(temp);
    folder = NodeFolder.open(cluster.folder.hub(0));
    cluster.awaitCurrent(0);
    before = eventually(cluster.hub(0)::view, SharingProofsTest::isLinkedToBoth);
    cluster.save(0, "{'kind':'supply','key':'water','op':'add','value':5}");
    cluster.save(1, "{'kind':'supply','key':'water','op':'add','value':2}");
    between = new Moment(System.nanoTime(), System.currentTimeMillis());
    assertThat(cluster.client(0).prove(FRESH.withChallenge(NONCE)).complete()).isTrue();
    after = eventually(cluster.hub(0)::view, view -> Prover.currentSince(view, between));
    afterSeenAt = new Moment(System.nanoTime(), System.currentTimeMillis());
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void start() {
    index = QueryIndex.start(new MemoryHome());
    PauseWatch pauses =
        new PauseWatch(
            () -> now, () -> now.monotonicNanos(), List.of(() -> now.millis() + pausedMillis));
    reads =
        new ReadService(
            folder.key(),
            () -> now,
            new LastingLag(),
            pauses,
            new LastComplete(() -> now, pauses, null),
            index,
            _ -> {},
            _ -> new CompletableFuture<>(),
            () ->
                new HubGauges(
                    0,
                    0,
                    new Tally(),
                    LinkState.UNMEASURED,
                    _ -> PeerVersion.UNKNOWN,
                    0,
                    0,
                    trouble,
                    false,
                    _ -> false,
                    List.of(),
                    new InvitationUses()),
            () -> null);
    publish(before);
  }

  @AfterEach
  void stop() {
    reads.close();
    index.close();
  }

  @Test
  void aHubServesOnAFullDiskButNotOnAFailingOneOrWithItsProtocolStopped() throws Exception {
    trouble = DiskTrouble.FULL;
    reads.requireServing();

    trouble = DiskTrouble.FAILING;
    assertThatThrownBy(reads::requireServing).isInstanceOf(ApiException.class);

    trouble = DiskTrouble.NONE;
    pass(11_000, 11_000);
    assertThatThrownBy(reads::requireServing).isInstanceOf(ApiException.class);
    publish(after);
    reads.requireServing();
  }

  @Test
  void aReaderThatHoldsAProofCanBeSentOnlyTheChanges() throws Exception {
    byte[] first = reads.prove(ReadOptions.RECENT).evidence().proof();
    publish(after);
    pass(2_500, 2_500);
    byte[] second = reads.prove(ReadOptions.RECENT).evidence().proof();

    assertThat(second).isNotEqualTo(first);
    assertThat(ProofPatch.apply(reads.patch(Hash.of(first), Hash.of(second)), first))
        .isEqualTo(second);
    assertThat(reads.patch(NONCE, Hash.of(second))).isNull();
  }

  @Test
  void readsShareAProofAndEachGetsItsOwnAge() throws Exception {
    Reading first = read(ReadOptions.RECENT);
    publish(after);
    pass(10, 10);
    Reading second = read(ReadOptions.RECENT);

    assertThat(second.evidence().proofHash()).isEqualTo(first.evidence().proofHash());
    assertThat(second.ageMillis()).isEqualTo(first.ageMillis() + 10);
    assertThat(second.results()).as("the answer at the proof's frontier").isEmpty();
  }

  @Test
  void whileReadsKeepComingNoneWaitsForTheNextProof() throws Exception {
    Reading first = read(ReadOptions.RECENT);
    publish(after);
    pass(15, 15);
    read(ReadOptions.RECENT);
    pass(15, 15);

    assertThat(read(ReadOptions.RECENT).root()).isEqualTo(first.root());
    eventually(() -> read(ReadOptions.RECENT), reading -> !reading.results().isEmpty());
    assertThat(reads.status(false).counters().proofsBuilt()).isEqualTo(2);
  }

  @Test
  void whileTheIndexCatchesUpWithTheNextProofReadsKeepTheLastOne() throws Exception {
    Reading first = read(ReadOptions.RECENT);
    reads.publish(after);
    pass(30, 30);
    read(ReadOptions.RECENT);
    eventually(() -> reads.status(false).counters().proofsBuilt(), built -> built == 2);
    pass(3_000, 3_000);

    Reading kept = read(ReadOptions.RECENT);
    assertThat(kept.complete()).isTrue();
    assertThat(kept.root()).isEqualTo(first.root());
    assertThat(kept.ageMillis()).isEqualTo(first.ageMillis() + 3_030);

    index.follow(after.holdings());
    eventually(() -> read(ReadOptions.RECENT), reading -> !reading.results().isEmpty());
  }

  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void anOrdinaryReadIsNoOlderThanAFreshOneBeforeIt(boolean proofAlone, boolean challenged)
      throws Exception {
    ReadOptions options = challenged ? FRESH.withChallenge(NONCE) : FRESH;
    read(ReadOptions.RECENT);
    FutureTask<Reading> fresh = waitingFor(() -> proofAlone ? reads.prove(options) : read(options));
    pass(1, 1);
    publish(after);
    assertThat(fresh.get().root()).isEqualTo(after.holdings().frontier().root().hex());

    Reading ordinary = read(ReadOptions.RECENT);
    assertThat(ordinary.root()).isEqualTo(fresh.get().root());
    assertThat(ordinary.results()).hasSize(1);
    assertThat(ordinary.evidence().proofHash().equals(fresh.get().evidence().proofHash()))
        .as("shares the proof, unless that carries another reader's nonce")
        .isEqualTo(!challenged);
  }

  @Test
  void aReadAfterAQuietSpellGetsANewProof() throws Exception {
    read(ReadOptions.RECENT);
    publish(after);
    pass(100, 100);

    assertThat(read(ReadOptions.RECENT).results()).hasSize(1);
  }

  @Test
  void eitherClockAgesAProofIntoProvisional() throws Exception {
    Hash proof = Hash.fromHex(read(ReadOptions.RECENT).evidence().proofHash());
    assertThat(read(ReadOptions.RECENT.withMaxAge(Duration.ZERO)).provisional()).isTrue();

    for (long monotonicMillis : new long[] {0, 31_000}) {
      now = between;
      pass(monotonicMillis, 31_000 - monotonicMillis);
      assertThat(read(ReadOptions.RECENT.citing(proof)).provisional()).isTrue();
      Reading aged = read(ReadOptions.RECENT.withProof());
      assertThat(aged.provisional()).isTrue();
      assertThat(aged.reasons())
          .anyMatch(reason -> reason.matches("1 more hub needed; linked, but .*: h1, h2\\. .*"));
      assertThat(check(aged)).isInstanceOf(Verdict.Valid.class);
    }
  }

  @Test
  void soDoesAPauseThatOnlyTheHardwareClockSaw() throws Exception {
    // A pause is added to the monotonic age, which must therefore be the greater of the two.
    pass(1_000, 0);
    long ageMillis = read(ReadOptions.RECENT).ageMillis();
    pausedMillis = 5_000;
    assertThat(read(ReadOptions.RECENT).ageMillis()).isEqualTo(ageMillis + 5_000);

    pausedMillis = 31_000;
    assertThat(read(ReadOptions.RECENT).provisional()).isTrue();
    assertThat(reads.status(false).status()).isEqualTo(Reading.PROVISIONAL);
  }

  @Test
  void aLostMarkWithdrawsTheSharedProofAtOnce() throws Exception {
    Hash proof = Hash.fromHex(read(ReadOptions.RECENT).evidence().proofHash());
    publish(with(before, true, List.of()));

    Reading lost = read(ReadOptions.RECENT);
    assertThat(lost.provisional()).isTrue();
    assertThat(lost.reasons()).anyMatch(reason -> reason.contains("lost its disk"));
    assertThatThrownBy(() -> reads.proof(proof)).hasMessageContaining("any more");
  }

  @Test
  void aHubThatCanNeverRecoverSaysToReplaceItAndNotToWait() throws Exception {
    List<LossNotice> notices =
        IntStream.range(0, Standing.MAX_NOTICES_PER_HUB)
            .mapToObj(i -> Hash.of(new byte[i]))
            .map(nonce -> LossNotice.sign(folder.cluster(), folder.key(), before.hub(), nonce))
            .toList();
    publish(with(before, new Standing(before.standing().roster(), 0, true, notices, List.of())));

    assertThat(read(ReadOptions.RECENT).reasons())
        .anyMatch(reason -> reason.contains("roster replace"))
        .noneMatch(reason -> reason.contains("recovering"));
  }

  @Test
  void aDamagedHubAnswersButSignsNothing() throws Exception {
    publish(after);
    read(ReadOptions.RECENT);
    Frontier past = before.holdings().frontier();
    assertThat(read(ReadOptions.RECENT.at(past)).status()).isEqualTo(Reading.HISTORICAL);
    publish(with(after, false, List.of(after.holdings().unitAt(1))));

    for (ReadOptions options : List.of(ReadOptions.RECENT, ReadOptions.RECENT.at(past))) {
      assertThat(read(options).provisional()).isTrue();
      assertThat(read(options).evidence()).isNull();
    }
    assertThat(read(ReadOptions.RECENT).results()).hasSize(1);
  }

  @Test
  void freshReadsWaitForEvidenceFromAfterTheyAskedAndShareOneBuild() throws Exception {
    List<FutureTask<Reading>> waiting = new ArrayList<>();
    for (int i = 0; i < 20; i++) {
      waiting.add(
          waitingFor(() -> reads.prove(ReadOptions.RECENT.withFresh(PATIENCE).covering("u0", 1))));
    }
    now = afterSeenAt;
    publish(after);

    for (FutureTask<Reading> task : waiting) {
      assertThat(task.get().complete()).isTrue();
      assertThat(task.get().root()).isEqualTo(after.holdings().frontier().root().hex());
      assertThat(check(task.get())).isInstanceOf(Verdict.Valid.class);
    }
    assertThat(reads.status(false).counters().proofsBuilt()).isEqualTo(1);
  }

  @Test
  void aFreshReadIsProvisionalUnlessBothItsMomentAndItsRecordAreCovered() throws Exception {
    ReadOptions brief = ReadOptions.RECENT.withFresh(Duration.ofMillis(50));
    assertThat(read(ReadOptions.RECENT).complete()).isTrue();
    assertThat(read(brief).provisional()).isTrue();
    assertThat(read(brief).gaps().unheardHubs()).containsExactly("h1", "h2");
    assertThat(read(brief).gaps().hubsNeeded()).isEqualTo(before.roster().quorum().witnesses() - 1);

    publish(after);
    Reading uncovered = read(brief.covering("u1", 3));
    assertThat(uncovered.provisional()).isTrue();
    assertThat(uncovered.gaps().missing()).contains(new Reading.Range("u1", 1, 3));
  }

  @Test
  void laterPagesKeepTheirLabelWhenAPastProofAndACurrentOneAreAlike() throws Exception {
    publish(after);
    pass(31_000, 31_000);
    Question history = Question.historyOf("supply", "water").withLimit(1);
    Reading past = reads.query(history, ReadOptions.RECENT.at(after.holdings().frontier()));
    Reading current = reads.query(history, ReadOptions.RECENT);
    assertThat(current.evidence().proofHash()).isEqualTo(past.evidence().proofHash());

    assertThat(reads.query(history.withCursor(past.cursor()), ReadOptions.RECENT).status())
        .isEqualTo(Reading.HISTORICAL);
    assertThat(reads.query(history.withCursor(current.cursor()), ReadOptions.RECENT).status())
        .isEqualTo(Reading.PROVISIONAL);
    Hash shared = Hash.fromHex(current.evidence().proofHash());
    assertThat(read(ReadOptions.RECENT.citing(shared)).provisional()).isTrue();
  }

  @Test
  void aPastFrontierThatTheHubProvedItselfNeedsNoNewProof() throws Exception {
    Reading then = read(ReadOptions.RECENT);
    publish(after);
    pass(31_000, 31_000);

    Reading past = read(ReadOptions.RECENT.at(before.holdings().frontier()).withProof());
    assertThat(past.status()).isEqualTo(Reading.HISTORICAL);
    assertThat(past.results()).isEmpty();
    assertThat(past.evidence().proofHash()).isEqualTo(then.evidence().proofHash());
    assertThat(check(past)).isInstanceOf(Verdict.Valid.class);
  }

  @Test
  void aFrontierThatTheHubLacksIsNamedByItsMissingRanges() throws Exception {
    Reading reading = read(ReadOptions.RECENT.at(after.holdings().frontier()));

    assertThat(reading.provisional()).isTrue();
    assertThat(reading.gaps().missing())
        .containsExactly(new Reading.Range("u0", 0, 1), new Reading.Range("u1", 0, 1));
    assertThat(reading.evidence()).isNull();
  }

  @Test
  void anAnswerWaitsUntilTheIndexReflectsItsFrontier() throws Exception {
    reads.publish(after);
    FutureTask<Reading> reading = waitingFor(() -> read(ReadOptions.RECENT));
    index.follow(after.holdings());

    assertThat(reading.get().root()).isEqualTo(after.holdings().frontier().root().hex());
    assertThat(reading.get().results()).hasSize(1);
  }

  @Test
  void whileTheIndexStaysBehindAReadIsProvisionalAtTheFrontierThatItReflects() throws Exception {
    read(ReadOptions.RECENT);
    reads.publish(after);
    pass(100, 100);

    Reading reading = read(ReadOptions.RECENT.withProof());

    assertThat(reading.provisional()).isTrue();
    assertThat(reading.reasons()).anyMatch(reason -> reason.contains("not yet indexed"));
    assertThat(reading.root()).isEqualTo(before.holdings().frontier().root().hex());
    assertThat(reading.results()).isEmpty();
    assertThat(check(reading)).isInstanceOf(Verdict.Valid.class);
  }

  @Test
  void aFreshReadWaitsForTheIndexAfterAnOrdinaryOneHasGivenUp() throws Exception {
    read(ReadOptions.RECENT);
    reads.publish(after);
    FutureTask<Reading> fresh =
        waitingFor(() -> read(ReadOptions.RECENT.withFresh(ReadOptions.MAX_FRESH)));
    eventually(() -> reads.status(false).counters().proofsBuilt(), built -> built >= 2);
    pass(100, 100);
    assertThat(read(ReadOptions.RECENT).provisional()).isTrue();

    index.follow(after.holdings());

    assertThat(fresh.get().complete()).isTrue();
    assertThat(fresh.get().results()).hasSize(1);
  }

  @Test
  void aFreshReadThatFoundNoRoomStartsAgainFromItsProof() throws Exception {
    ReadRoom room = afterAFreshReadFoundNoRoom(new GrantedRoom());
    now = afterSeenAt;

    Reading again = room.run(() -> reads.query(WATER, FRESH.withFresh(Duration.ZERO)));

    assertThat(again.complete()).isTrue();
    assertThat(again.results()).hasSize(1);
  }

  @Test
  void aFreshReadWhoseProofHasGrownTooOldWaitsForTheNextWithNoRoom() throws Exception {
    GrantedRoom lease = new GrantedRoom();
    ReadRoom room = afterAFreshReadFoundNoRoom(lease);
    pass(60_000, 60_000);

    FutureTask<Reading> again = waitingFor(() -> room.run(() -> reads.query(WATER, FRESH)));

    assertThat(lease.bytes).isZero();
    again.cancel(true);
  }

  /** A lease that never grows by itself. */
  private static final class GrantedRoom implements ReadRoom.Lease {
    volatile long bytes;

    @Override
    public boolean cover(long wanted) {
      return wanted <= bytes;
    }

    @Override
    public boolean resize(long wanted) {
      bytes = Math.min(bytes, wanted);
      return cover(wanted);
    }
  }

  private ReadRoom afterAFreshReadFoundNoRoom(GrantedRoom lease) {
    publish(after);
    ReadRoom room = new ReadRoom(lease);
    assertThatThrownBy(() -> room.run(() -> reads.query(WATER, FRESH)))
        .isInstanceOf(ReadRoom.Lacking.class);
    lease.bytes = 1 << 20;
    return room;
  }

  @Test
  void aFreshReadGivesUpOnceACutHasOutlastedItsWait() throws Exception {
    pass(80_000, 80_000);
    publish(withPeersSilentFor(70_000));
    FutureTask<Reading> fresh =
        new FutureTask<>(() -> read(ReadOptions.RECENT.withFresh(ReadOptions.MAX_FRESH)));
    Thread.ofVirtual().start(fresh);

    eventually(() -> fresh.isDone() || reads.awaitsProof(), settled -> settled);

    assertThat(reads.awaitsProof()).isFalse();
    assertThat(fresh.get().cutOff()).isEqualTo(new Reading.CutOff(false));
  }

  @Test
  void aFreshReadOutwaitsACutThatIsShorterThanItsWait() throws Exception {
    pass(20_000, 20_000);
    publish(withPeersSilentFor(15_000));
    FutureTask<Reading> fresh =
        new FutureTask<>(() -> read(ReadOptions.RECENT.withFresh(ReadOptions.MAX_FRESH)));
    Thread.ofVirtual().start(fresh);

    eventually(() -> fresh.isDone() || reads.awaitsProof(), settled -> settled);

    assertThat(fresh).isNotDone();
    fresh.cancel(true);
  }

  private static HubView withPeersSilentFor(long millis) {
    List<SyncStatus.Peer> peers =
        before.sync().peers().stream()
            .map(peer ->
                new SyncStatus.Peer(
                    peer.hub(),
                    Reach.NONE,
                    List.of(),
                    peer.newest(),
                    0,
                    millis,
                    0,
                    false,
                    true,
                    true,
                    false,
                    false,
                    null,
                    null))
            .toList();
    return new HubView(
        before.hub(),
        true,
        false,
        before.holdings(),
        before.standing(),
        true,
        before.witnesses(),
        before.own(),
        before.heard(),
        new SyncStatus(
            peers, 0, null, 0, false, 0, 0, Unsaved.NONE, 0, SyncStatus.Refusing.NOBODY));
  }

  private static boolean isLinkedToBoth(HubView view) {
    return view.sync().peers().stream().filter(peer -> peer.reach() != Reach.NONE).count() == 2;
  }

  private static FutureTask<Reading> waitingFor(Callable<Reading> read) throws Exception {
    FutureTask<Reading> task = new FutureTask<>(read);
    Thread thread = Thread.ofVirtual().start(task);
    eventually(thread::getState, state -> state == Thread.State.TIMED_WAITING);
    return task;
  }

  private static HubView with(HubView view, boolean lost, List<Long> damaged) {
    Standing sound = view.standing();
    return with(
        view, new Standing(sound.roster(), sound.settledEpoch(), lost, sound.notices(), damaged));
  }

  private static HubView with(HubView view, Standing standing) {
    return new HubView(
        view.hub(),
        view.enrolled(),
        view.storingRoster(),
        view.holdings(),
        standing,
        view.writable(),
        view.witnesses(),
        view.own(),
        view.heard(),
        view.sync());
  }

  private static Verdict check(Reading reading) {
    return new Checker(folder.cluster()).check(Evidence.toFile(List.of(reading.evidence())));
  }

  private Reading read(ReadOptions options) throws Exception {
    return reads.query(WATER, options);
  }

  private void publish(HubView view) {
    index.follow(view.holdings());
    reads.publish(view);
  }

  private void pass(long monotonicMillis, long wallMillis) {
    now =
        new Moment(
            now.monotonicNanos() + monotonicMillis * 1_000_000, now.wallMillis() + wallMillis);
  }

  @Test
  void aProofIsHeldToItsOwnRostersMaximumAgeAfterThatIsRaised() {
    Claim made = Prover.prove(after, between, Long.MAX_VALUE);
    Roster strict = made.roster().apply(new RosterChange.SetMaxAge(1_000).toRecord(0));
    Claim earlier = new Claim(made.proof(), strict, made.asOf(), made.reasons(), made.version());
    now = made.asOf();
    pass(2_000, 2_000);

    assertThat(made.completeAt(now, Long.MAX_VALUE, after)).isTrue();
    assertThat(earlier.completeAt(now, Long.MAX_VALUE, after)).isFalse();
  }
}
