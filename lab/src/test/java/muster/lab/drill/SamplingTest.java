package muster.lab.drill;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static muster.protocol.sample.StripeFinding.Verdict.AT_RISK;
import static muster.protocol.sample.StripeFinding.Verdict.AVAILABLE;
import static muster.protocol.sample.StripeFinding.Verdict.UNAVAILABLE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import muster.io.disk.DiskFile;
import muster.lab.drill.SamplingRig.RigHub;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.roster.RosterChange;
import muster.protocol.sample.StoppingRule;
import muster.protocol.sample.StripeFinding;
import muster.protocol.stripe.Custody;
import muster.protocol.stripe.Stripe;
import muster.protocol.wire.PeerMessage.Pulled;
import muster.protocol.wire.SampleMessage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Twelve hubs, any four of whose columns rebuild a stripe. */
class SamplingTest {
  private static final int NEEDED = 4;
  private static final int SMALL = 200_000;

  private final SamplingRig rig = new SamplingRig(12, 3, StoppingRule.DEFAULT);
  private final List<RigHub> hubs = rig.hubs;

  @Test
  void everyHubKeepsItsOwnColumnOfEachStripeThatTheRuleCuts() {
    MadeLog log = coded(Stripe.FULL_BYTES + SMALL);
    for (RigHub hub : hubs) {
      Custody full = hub.shelf.first(log);
      assertThat(full.stripe().bytes()).isBetween(Stripe.FULL_BYTES, Stripe.FULL_BYTES + 1_400);
      assertThat(full.column().root()).isEqualTo(full.certificate().columns().get(hub.id));
      assertThat(full.certificate().signers(rig.roster)).hasSize(2);
      assertThat(hub.shelf.starts(log.entry().unit())).containsExactly(0L, full.stripe().to());
      assertThat(hub.suspects()).isEmpty();
    }
  }

  @Test
  void aTailIsCodedOnDemandAndHubsThatAreDownOrPausedDoNotFailIt() {
    MadeLog log = rig.preload(0, SMALL, hubs);
    start(hubs);
    rig.run(3_000);
    hubs.subList(9, 12).forEach(RigHub::stop);
    hubs.get(8).paused = true;
    StripeFinding found = rig.sample(hubs.getFirst(), log);
    assertThat(found.verdict()).isEqualTo(AVAILABLE);
    assertThat(found.tally().asked()).isEqualTo(8);
    assertThat(found.spare()).isEqualTo(8 - NEEDED);
    assertThat(hubs.get(1).shelf.last(log)).isNotNull();
    rig.run(40_000);
    assertThat(hubs.subList(0, 8)).allMatch(hub -> hub.suspects().isEmpty());
  }

  @Test
  void hubsWithNoTimeToSpareKeepWhatSamplesMakeThemCodeAndSamplingMovesOn() {
    MadeLog log = rig.preload(0, Stripe.FULL_BYTES * 3 / 2, hubs);
    start(hubs);
    hubs.forEach(hub -> hub.sampler().giveWay(true));
    rig.run(3_000);
    long unit = log.entry().unit();

    StripeFinding first = rig.sample(hubs.getFirst(), log);
    assertThat(hubs).allMatch(hub -> hub.shelf.starts(unit).equals(List.of(0L)));
    for (int more = 0; more < 40; more++) {
      assertThat(rig.sample(hubs.get(more % hubs.size()), log).verdict()).isEqualTo(AVAILABLE);
    }
    assertThat(hubs).allMatch(hub -> hub.shelf.starts(unit).equals(List.of(0L, first.to())));
  }

  @Test
  void aStripeWithTooFewColumnsInReachIsAtRiskWhileAFullCopyIsLeft() {
    MadeLog log = coded(SMALL);
    hubs.subList(NEEDED - 1, 12).forEach(RigHub::stop);
    rig.run(1_000);
    assertThat(rig.sample(hubs.getFirst(), log).verdict()).isEqualTo(AT_RISK);
  }

  @Test
  void hubsThatAreTooBusyToAnswerDoNotMakeAStripeUnavailable() {
    MadeLog log = rig.preload(0, SMALL, hubs.subList(1, 12));
    hubs.forEach(hub -> hub.start(Conduct.HONEST));
    hubs.forEach(hub ->
        hub.outgoing =
            told -> told instanceof Pulled || told instanceof SampleMessage ? null : told);
    rig.run(5_000);

    StripeFinding found = rig.sample(hubs.getFirst(), log);

    assertThat(found.verdict()).isEqualTo(AT_RISK);
    assertThat(found.rebuilt()).isFalse();
    assertThat(hubs.getFirst().sampler().status().rebuiltStripes()).isZero();
  }

  @Test
  void oneSilentHubMayHaveTheColumnThatIsMissing() {
    MadeLog log = coded(SMALL);
    hubs.forEach(RigHub::wipe);
    hubs.subList(0, 12 - NEEDED).forEach(hub -> hub.shelf.clear());
    start(hubs);
    hubs.getLast().outgoing =
        told -> told instanceof SampleMessage || told instanceof Pulled ? null : told;
    rig.run(30_000);

    assertThat(rig.sample(hubs.getFirst(), log).verdict()).isEqualTo(AT_RISK);
  }

  @ParameterizedTest
  @CsvSource({"1, AT_RISK", "7, AT_RISK", "8, UNAVAILABLE"})
  void itTakesAQuorumInReachToCallAStripeUnavailable(int inReach, StripeFinding.Verdict verdict) {
    MadeLog log = coded(SMALL);
    hubs.forEach(RigHub::stop);
    List<RigHub> near = hubs.subList(0, inReach);
    near.forEach(RigHub::wipe);
    near.stream().skip(1).forEach(hub -> hub.shelf.clear());
    start(near);
    rig.run(30_000);

    assertThat(rig.roster.quorum().witnesses()).isEqualTo(8);
    assertThat(rig.sample(hubs.getFirst(), log).verdict()).isEqualTo(verdict);
  }

  @Test
  void withholdersAreNamedAndWhatOnlyTheyHoldIsDrainedThroughSamples() {
    MadeLog common = rig.preload(0, SMALL, hubs.subList(0, 8));
    MadeLog hoarded = rig.preload(1, Stripe.FULL_BYTES + SMALL, hubs.subList(0, 1));
    hubs.subList(0, 3).forEach(hub -> hub.start(Conduct.WITHHOLDS));
    start(hubs.subList(3, 9));
    RigHub laggard = hubs.get(8);
    assertThat(rig.runUntil(() -> laggard.suspects().size() == 3)).isLessThan(30_000);
    rig.runUntil(() -> laggard.holds(common) && laggard.holds(hoarded));
    assertExact(laggard, hoarded);
    rig.run(30_000);
    assertThat(hubs.subList(3, 9)).allMatch(hub -> hub.suspects().keySet().equals(Set.of(0, 1, 2)));
  }

  @Test
  void whatOnlyKnownWithholdersAreGivenReachesEveryOtherHubWithinTwoSeconds() {
    rig.preload(0, 20_000, hubs);
    hubs.subList(0, 2).forEach(hub -> hub.start(Conduct.WITHHOLDS));
    List<RigHub> honest = hubs.subList(2, 8);
    start(honest);
    rig.sampleDelayMillis = 50;
    rig.runUntil(() -> honest.stream().allMatch(hub -> hub.suspects().size() == 2));

    List<MadeLog> logs =
        IntStream.range(1, 6).mapToObj(unit -> MadeLog.of(rig.plan, unit, 5_000)).toList();
    logs.forEach(log -> hubs.subList(0, 2).forEach(hub -> hub.ingest(log.run())));

    assertThat(
            rig.runUntil(() -> honest.stream().allMatch(hub -> logs.stream().allMatch(hub::holds))))
        .isLessThan(2_000);
  }

  @Test
  void aHubThatHasNothingToPullStillNamesEveryWithholderSoonAfterItStarts() {
    SamplingRig large = new SamplingRig(30, 9, StoppingRule.DEFAULT);
    large.preload(0, 20_000, large.hubs);
    large.hubs.forEach(hub -> hub.start(hub.id % 5 == 1 ? Conduct.WITHHOLDS : Conduct.HONEST));
    RigHub honest = large.hubs.getFirst();
    assertThat(large.runUntil(() -> honest.suspects().size() == 6)).isLessThan(30_000);
    assertThat(honest.suspects()).containsOnlyKeys(1, 6, 11, 16, 21, 26);
  }

  @Test
  void aHubThatJustDoesNotAnswerIsRoutedAroundAndNeverAccused() {
    MadeLog log = rig.preload(0, SMALL, hubs.subList(0, 6));
    start(hubs.subList(0, 7));
    hubs.subList(0, 6).forEach(hub -> hub.outgoing = told -> told instanceof Pulled ? null : told);
    RigHub laggard = hubs.get(6);
    rig.runUntil(() -> !laggard.sampler().status().findings().isEmpty());
    assertThat(laggard.sizeOf(log)).isZero();
    assertThat(laggard.sampler().status().findings().getFirst().verdict()).isEqualTo(AVAILABLE);
    rig.runUntil(() -> laggard.holds(log));
    rig.run(30_000);
    assertThat(laggard.suspects()).isEmpty();
    assertThat(laggard.sampler().status().unresponsive()).isNotEmpty();
  }

  @Test
  void aDestroyedStripeComesBackFromEnoughColumnsAndIsUnavailableWithOneFewer() {
    MadeLog log = coded(SMALL);
    hubs.forEach(RigHub::wipe);
    hubs.subList(0, 12 - NEEDED).forEach(hub -> hub.shelf.clear());
    List<RigHub> first = hubs.subList(0, 11);
    start(first);
    rig.run(30_000);
    for (RigHub hub : first) {
      assertThat(rig.sample(hub, log).verdict()).isEqualTo(UNAVAILABLE);
      assertThat(hub.sizeOf(log)).isZero();
    }
    hubs.getLast().start(Conduct.HONEST);
    rig.runUntil(
        () -> hubs.stream().allMatch(hub -> hub.holds(log) && hub.shelf.last(log) != null));
    hubs.forEach(hub -> assertExact(hub, log));
  }

  @Test
  void recordsThatHaveRottedOnEveryDiskAreMendedAndNobodyIsAccused() throws IOException {
    MadeLog log = coded(SMALL);
    for (RigHub hub : hubs) {
      hub.stop();
      rot(hub, log.run().records().get(100));
      hub.store.scrub(Long.MAX_VALUE / 2);
      assertThat(hub.store.damage()).isNotEmpty();
    }
    start(hubs);
    rig.runUntil(() -> hubs.stream().allMatch(hub -> hub.holds(log) && !hub.view.damaged()));
    rig.run(10_000);
    hubs.forEach(hub -> assertExact(hub, log));
    assertThat(hubs).allMatch(hub -> hub.suspects().isEmpty());
  }

  @Test
  void aHubWhoseDiskGivesNoReadsIsNotAccused() {
    rig.preload(0, SMALL, hubs);
    hubs.forEach(RigHub::stop);
    start(hubs);
    hubs.getFirst().disk.setReadsFail(true);

    for (int second = 0; second < 60; second++) {
      rig.run(1_000);
      assertThat(hubs).allMatch(hub -> hub.suspects().isEmpty());
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"FIRST_FEW", "UNDER_HALF", "WRONG_CELLS", "WRONG_CODING"})
  void aCheatGetsNoBadDataStoredAndNoGoodVerdict(Conduct conduct) {
    MadeLog common = rig.preload(0, SMALL, hubs);
    MadeLog hoarded = rig.preload(1, SMALL, hubs.subList(0, 1));
    hubs.getFirst().start(conduct);
    List<RigHub> honest = hubs.subList(1, 12);
    start(honest);
    rig.runUntil(() -> honest.stream().allMatch(hub -> hub.shelf.last(common) != null));
    rig.run(20_000);
    for (RigHub hub : honest) {
      assertThat(hub.sizeOf(hoarded)).isZero();
      assertThat(hub.shelf.starts(hoarded.entry().unit())).isEmpty();
      assertThat(hub.suspects().keySet()).isSubsetOf(0);
      StripeFinding found = rig.sample(hub, common);
      assertThat(found.verdict()).isEqualTo(AVAILABLE);
      assertThat(found.tally().passed()).isGreaterThanOrEqualTo(11);
    }
    honest.forEach(RigHub::wipe);
    start(honest);
    rig.runUntil(() -> honest.stream().allMatch(hub -> hub.holds(common)));
    honest.forEach(hub -> assertExact(hub, common));
  }

  @Test
  void aHubThatSignsAWrongCodingIsNamedByTheHubThatItAsksToSignToo() {
    MadeLog log = rig.preload(0, SMALL, hubs);
    hubs.getFirst().start(Conduct.WRONG_CODING);
    start(hubs.subList(1, 12));
    rig.run(3_000);
    assertThat(rig.sample(hubs.getFirst(), log).tally().passed()).isLessThan(12);
    rig.run(1_000);
    assertThat(hubs).anyMatch(hub -> hub.suspects().getOrDefault(0, "").contains("wrong coding"));
  }

  @Test
  void aStripeOfAFewLargeRecordsIsDrawnAsOftenAsOneOfManySmallOnes() {
    List<FieldRecord> records = new ArrayList<>();
    for (int n = 0; n < 5; n++) {
      records.add(
          FieldRecord.of("k", "k", Op.LOG, n, "", List.of(), new byte[] {'1'}, new byte[900_000]));
    }
    records.addAll(MadeLog.of(rig.plan, 0, 1_000_000).run().records());
    MadeLog log = MadeLog.of(rig.plan, 0, records);
    hubs.forEach(hub -> log.writeTo(hub.store));
    start(hubs);
    rig.runUntil(() -> hubs.stream().allMatch(hub -> hub.shelf.last(log) != null));

    int large = 0;
    for (int draw = 0; draw < 40; draw++) {
      large += rig.sample(hubs.getFirst(), log).from() == 0 ? 1 : 0;
    }

    assertThat(large).isBetween(8, 32);
  }

  @Test
  void lostColumnsAreMadeAgain() {
    MadeLog log = coded(SMALL);
    hubs.subList(0, 10).forEach(hub -> hub.shelf.clear());
    rig.runUntil(() -> hubs.stream().allMatch(hub -> hub.shelf.last(log) != null));
    assertThat(hubs).allMatch(hub -> hub.suspects().isEmpty());
  }

  @Test
  void columnsAreDealtAgainWhenTheHubsChange() {
    MadeLog log = coded(SMALL);
    rig.change(
        hubs.getLast(), new RosterChange.ChangeHubs(List.of(), List.of(0, 1, 2), 2, 1, false));
    List<RigHub> left = hubs.subList(3, 12);
    rig.runUntil(
        () -> left.stream().allMatch(hub -> hub.shelf.last(log).certificate().epoch() == 1));
    for (RigHub hub : left) {
      Custody custody = hub.shelf.last(log);
      assertThat(custody.stripe().needed()).isEqualTo(3);
      assertThat(custody.column().root())
          .isEqualTo(custody.certificate().columns().get(hub.id - 3));
    }
    assertThat(rig.sample(hubs.getLast(), log).tally().passed()).isEqualTo(9);
  }

  @Test
  void theColumnsOfOneBranchDoNotVouchForALostRecordOfAnother() throws IOException {
    MadeLog shorter = MadeLog.of(rig.plan, 0, SMALL / 2, 99);
    hubs.forEach(hub -> shorter.writeTo(hub.store));
    MadeLog longest = coded(SMALL);
    for (RigHub hub : hubs) {
      hub.stop();
      hub.shelf.lose(shorter);
      rot(hub, shorter.run().records().get(50));
      hub.store.scrub(Long.MAX_VALUE / 2);
    }
    start(hubs);
    rig.run(10_000);

    assertThat(rig.sample(hubs.getFirst(), longest).verdict()).isEqualTo(UNAVAILABLE);
  }

  private MadeLog coded(int bytes) {
    MadeLog log = rig.preload(0, bytes, hubs);
    start(hubs);
    rig.runUntil(() -> hubs.stream().allMatch(hub -> hub.shelf.last(log) != null));
    return log;
  }

  private static void start(List<RigHub> some) {
    some.forEach(hub -> hub.start(Conduct.HONEST));
  }

  private static void assertExact(RigHub hub, MadeLog log) {
    List<FieldRecord> records =
        hub.store.branches(log.entry().unit()).getFirst().read(0, log.entry().size(), 64 << 20);
    assertThat(records.equals(log.run().records()))
        .as("h%d holds the log exactly", hub.id)
        .isTrue();
  }

  private static void rot(RigHub hub, FieldRecord record) throws IOException {
    String wanted = new String(record.blob(), ISO_8859_1);
    for (String name : hub.disk.list()) {
      try (DiskFile file = hub.disk.open(name)) {
        byte[] bytes = file.read(0, (int) file.size());
        int at = new String(bytes, ISO_8859_1).indexOf(wanted);
        if (at >= 0) {
          hub.disk.rot(name, at);
        }
      }
    }
  }
}
