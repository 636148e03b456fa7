package muster.lab.drill;

import static muster.protocol.sample.StripeFinding.Verdict.AT_RISK;
import static muster.protocol.sample.StripeFinding.Verdict.AVAILABLE;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import muster.lab.drill.SamplingRig.RigHub;
import muster.protocol.sample.StoppingRule;
import muster.protocol.sample.StripeFinding;
import muster.protocol.sample.Survey;
import muster.protocol.stripe.Stripe;
import muster.protocol.wire.Message;
import muster.protocol.wire.PeerMessage.InventoryUpdate;
import muster.protocol.wire.PeerMessage.Pull;
import muster.protocol.wire.PeerMessage.Pulled;
import muster.protocol.wire.SampleMessage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How long samples take, in simulated time, at twelve hubs of which any four rebuild a stripe. */
class SampleTimeTest {
  private static final long ROUND_TRIP_MILLIS = 400;
  private static final int LOG_BYTES = 100_000;

  private final SamplingRig rig = new SamplingRig(12, 3, StoppingRule.DEFAULT);
  private final List<RigHub> hubs = rig.hubs;
  private final RigHub asker = hubs.getFirst();

  @ParameterizedTest
  @ValueSource(ints = {12, 5, 4})
  void aSampleTakesTwoRoundTripsAndOneMoreIfTheStripeMustBeCoded(int inReach) {
    MadeLog log = start(hubs.subList(0, inReach));
    rig.sampleDelayMillis = ROUND_TRIP_MILLIS / 2;

    assertThat(millisToFindAvailable(log)).isEqualTo(3 * ROUND_TRIP_MILLIS);
    assertThat(millisToFindAvailable(log)).isEqualTo(2 * ROUND_TRIP_MILLIS);
  }

  @Test
  void linksSoBusyThatAnAnswerTakesTwentySecondsPutNothingAtRisk() {
    MadeLog log = start(hubs);
    rig.sampleDelayMillis = 10_000;

    assertThat(rig.sample(asker, log).verdict()).isEqualTo(AVAILABLE);
  }

  @Test
  void norDoTheyForAHubThatLacksTheRecords() {
    MadeLog log = rig.preload(0, LOG_BYTES, hubs.subList(1, 12));
    hubs.forEach(hub -> hub.start(Conduct.HONEST));
    hubs.forEach(hub -> hub.outgoing = told -> told instanceof Pulled ? null : told);
    rig.sampleDelayMillis = 5_000;
    rig.run(5_000);

    assertThat(rig.sample(asker, log).verdict()).isEqualTo(AVAILABLE);
  }

  @Test
  void aHubWhosePullsCrawlSpendsNoneOfItsLinkOnChecksOrRebuilds() {
    MadeLog log = rig.preload(0, 3_000_000, hubs.subList(1, 12));
    rig.pullDelayMillis = 800;
    List<Message> asked = new ArrayList<>();
    hubs.forEach(hub -> hub.start(Conduct.HONEST));
    asker.outgoing =
        told -> {
          asked.add(told);
          return told;
        };

    assertThat(rig.runUntil(() -> asker.holds(log))).isGreaterThan(4_000);
    assertThat(asked).noneMatch(SampleMessage.Locate.class::isInstance);
  }

  @Test
  void norDoesOneWhoseAnswersAreSmallAndComeSoon() {
    MadeLog log = rig.preload(0, 1_500_000, hubs.subList(1, 3));
    rig.pullDelayMillis = 200;
    rig.countsAnswers = true;
    List<Message> asked = new ArrayList<>();
    hubs.forEach(hub -> hub.start(Conduct.HONEST));
    hubs.subList(3, 12).forEach(hub -> hub.outgoing = told -> told instanceof Pull ? null : told);
    asker.outgoing =
        told -> {
          asked.add(told);
          return withSmallAnswer(told);
        };

    assertThat(rig.runUntil(() -> asker.holds(log))).isGreaterThan(4_000);

    assertThat(asked).noneMatch(SampleMessage.Locate.class::isInstance);
  }

  @Test
  void norDoesOneRebuildWhatNeighboursMayBeAboutToList() {
    MadeLog log = rig.preload(0, Stripe.FULL_BYTES + LOG_BYTES, hubs);
    hubs.forEach(hub -> hub.start(Conduct.HONEST));
    rig.runUntil(() -> hubs.stream().allMatch(hub -> hub.shelf.last(log) != null));
    hubs.forEach(hub -> hub.outgoing = told -> told instanceof InventoryUpdate ? null : told);
    asker.wipe();
    asker.start(Conduct.HONEST);

    rig.run(6_500);

    assertThat(asker.sizeOf(log)).isZero();
    rig.runUntil(() -> asker.sizeOf(log) > 0);
  }

  @Test
  void norDoesACatchUpBehindWhichEachAnswerWaitsFortySeconds() {
    MadeLog log = rig.preload(0, LOG_BYTES, hubs);
    MadeLog backlog = rig.preload(1, 4 * Stripe.FULL_BYTES, hubs.subList(1, 12));
    hubs.forEach(hub -> hub.start(Conduct.HONEST));
    rig.pullDelayMillis = 2_500;
    asker.outgoing = SampleTimeTest::withSmallAnswer;
    rig.runUntil(() -> hubs.stream().allMatch(hub -> hub.shelf.last(log) != null));
    rig.sampleDelayMillis = 20_000;

    assertThat(rig.sample(asker, log).verdict()).isEqualTo(AVAILABLE);
    assertThat(asker.holds(backlog)).isFalse();
  }

  @Test
  void aStripeIsRebuiltFromColumnsThatComeAtSixKilobytesASecondEach() {
    MadeLog log = rig.preload(0, Stripe.FULL_BYTES / 2, hubs.subList(1, 12));
    hubs.forEach(hub -> hub.start(Conduct.HONEST));
    hubs.forEach(hub -> hub.outgoing = told -> told instanceof Pulled ? null : told);
    rig.millisPerKilobyteOfCells = 160;

    rig.runUntil(() -> asker.holds(log));
    rig.run(2_000);

    assertThat(asker.sampler().status().rebuiltStripes()).isPositive();
  }

  @Test
  void samplesOfOneGapThatOverlapInTimeShareTheirRequests() {
    MadeLog log = rig.preload(0, LOG_BYTES, hubs.subList(1, 12));
    hubs.forEach(hub -> hub.start(Conduct.HONEST));
    hubs.forEach(hub -> hub.outgoing = told -> told instanceof Pulled ? null : told);
    rig.sampleDelayMillis = 5_000;
    rig.run(5_000);
    List<Survey.Result> results = new ArrayList<>();

    for (int request = 0; request < 20; request++) {
      asker.sampler().survey(log.entry().unit(), 1, results::add);
      rig.run(100);
    }
    rig.runUntil(() -> results.size() == 20);

    assertThat(results.getFirst().findings())
        .extracting(StripeFinding::verdict)
        .containsExactly(AVAILABLE);
    assertThat(results).containsOnly(results.getFirst());
  }

  @Test
  void requestsThatComeFasterThanSamplesEndAreAllAnsweredWithLittleMoreWork() {
    MadeLog log = start(hubs.subList(0, 5));
    rig.sample(asker, log);
    rig.sampleDelayMillis = 10_000;
    List<Survey.Result> results = new ArrayList<>();

    for (int request = 0; request < 600; request++) {
      asker.sampler().survey(null, 1, results::add);
      rig.run(100);
    }

    assertThat(rig.runUntil(() -> results.size() == 600)).isLessThan(45_000);
    assertThat(results)
        .flatExtracting(Survey.Result::findings)
        .extracting(StripeFinding::verdict)
        .hasSize(600)
        .containsOnly(AVAILABLE);
    assertThat(results.stream().distinct().count()).isLessThan(50);
  }

  @Test
  void silentHubsAreNotWaitedForWhileTheOthersSuffice() {
    MadeLog log = start(hubs);
    rig.sample(asker, log);
    rig.sampleDelayMillis = ROUND_TRIP_MILLIS / 2;
    hubs.subList(7, 12)
        .forEach(hub -> hub.outgoing = told -> told instanceof SampleMessage ? null : told);

    assertThat(millisToFindAvailable(log)).isLessThanOrEqualTo(8 * ROUND_TRIP_MILLIS);
  }

  @Test
  void aHubThatReachesTooFewSaysSoAtOnceAndSendsNothing() {
    MadeLog log = start(hubs.subList(0, 3));
    rig.sampleDelayMillis = ROUND_TRIP_MILLIS / 2;
    long startMillis = rig.millis();

    StripeFinding found = rig.sample(asker, log);

    assertThat(found.verdict()).isEqualTo(AT_RISK);
    assertThat(found.tally().bytes()).isZero();
    assertThat(rig.millis()).isEqualTo(startMillis);
  }

  private MadeLog start(List<RigHub> running) {
    MadeLog log = rig.preload(0, LOG_BYTES, hubs);
    running.forEach(hub -> hub.start(Conduct.HONEST));
    rig.run(3_000);
    return log;
  }

  private long millisToFindAvailable(MadeLog log) {
    long startMillis = rig.millis();
    assertThat(rig.sample(asker, log).verdict()).isEqualTo(AVAILABLE);
    return rig.millis() - startMillis;
  }

  private static Message withSmallAnswer(Message told) {
    return told instanceof Pull pull ? new Pull(pull.id(), pull.lane(), 8_000, pull.wants()) : told;
  }
}
