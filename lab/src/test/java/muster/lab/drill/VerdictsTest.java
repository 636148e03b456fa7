package muster.lab.drill;

import static muster.protocol.sample.StripeFinding.Verdict.UNAVAILABLE;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import muster.lab.drill.SamplingRig.RigHub;
import muster.proof.codec.Encoder;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.roster.RosterChange;
import muster.protocol.sample.StoppingRule;
import muster.protocol.sample.StripeFinding;
import muster.protocol.sample.Survey;
import muster.protocol.wire.PeerMessage.Pull;
import muster.testkit.KeyedRecords;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A sample says nothing of what it has not looked at. The first of five hubs asks. */
class VerdictsTest {
  private final SamplingRig rig = new SamplingRig(5, 1, StoppingRule.DEFAULT);
  private final RigHub asker = rig.hubs.getFirst();
  private final List<RigHub> others = rig.hubs.subList(1, 5);

  @Test
  void stripesThatCoverALogAreAllOfItWhateverItsSizeWasGuessedToBe() {
    List<FieldRecord> records =
        IntStream.range(0, 12_000)
            .mapToObj(n ->
                FieldRecord.of("k", "k", Op.LOG, n, "", List.of(), new byte[] {'1'}, new byte[0]))
            .toList();
    MadeLog log = MadeLog.of(rig.plan, 0, records);
    rig.hubs.forEach(hub -> hub.start(Conduct.HONEST));
    rig.hubs.forEach(hub -> hub.sampler().giveWay(true));
    rig.hubs.forEach(hub -> hub.ingest(log.run()));
    rig.run(10_000);

    Survey.Result result = survey(log, 4);

    assertThat(result.findings())
        .singleElement()
        .matches(found -> found.to() - found.from() == 12_000);
    assertThat(result.stripes()).isEqualTo(1);
  }

  @Test
  void recordsPastACodedTailAreSampledToo() {
    MadeLog log = rig.preload(0, 10_000, rig.hubs);
    rig.hubs.forEach(hub -> hub.start(Conduct.HONEST));
    rig.runUntil(() -> rig.hubs.stream().allMatch(hub -> hub.shelf.last(log) != null));
    MadeLog longer = MadeLog.of(rig.plan, 0, 50_000);
    rig.hubs.forEach(hub -> hub.ingest(longer.run()));
    rig.run(10_000);
    assertThat(asker.shelf.last(log).stripe().to()).isEqualTo(log.entry().size());

    Survey.Result result = survey(longer, 4);

    assertThat(result.stripes()).isEqualTo(1);
    assertThat(result.findings())
        .singleElement()
        .matches(found -> covers(found, 0) && covers(found, longer.entry().size() - 1))
        .matches(found -> found.verdict() == StripeFinding.Verdict.AVAILABLE);
  }

  @Test
  void aRecordIsNotLostWhileAHubWithDamageElsewhereInItsLogHasIt() {
    List<RigHub> up = rig.hubs.subList(0, 3);
    MadeLog log = rig.preload(0, 10_000, rig.hubs);
    up.forEach(hub -> rot(hub, log, 2));
    rot(asker, log, 7);
    up.forEach(hub -> hub.start(Conduct.HONEST));
    rig.run(20_000);

    List<StripeFinding> findings = survey(log, 4).findings();

    assertThat(findings).anyMatch(found -> covers(found, 2) && found.verdict() == UNAVAILABLE);
    assertThat(findings).noneMatch(found -> covers(found, 7) && found.verdict() == UNAVAILABLE);
    assertThat(asker.store.damage()).singleElement().matches(range -> range.from() == 2);
  }

  @Test
  void columnsDoNotMakeARecordAvailableWhoseKeyIsLost() {
    FieldRecord plain =
        FieldRecord.of(
            "casualty", "C-17", Op.LOG, 1, "", List.of(), new byte[] {'1'}, new byte[300]);
    MadeLog log =
        MadeLog.of(rig.plan, 0, List.of(KeyedRecords.protect(plain, new SplittableRandom(1))));
    rig.hubs.forEach(hub -> hub.start(Conduct.HONEST));
    rig.change(asker, RosterChange.ProtectKind.erasable("casualty", List.of()));
    rig.hubs.forEach(hub -> hub.ingest(log.run()));
    rig.runUntil(() -> rig.hubs.stream().allMatch(hub -> hub.shelf.last(log) != null));
    assertThat(rig.sample(asker, log).verdict()).isEqualTo(StripeFinding.Verdict.AVAILABLE);

    for (RigHub hub : rig.hubs) {
      hub.stop();
      hub.disk.rot(
          new Encoder().i64(log.run().records().getFirst().recordKey().high()).toByteArray());
      hub.store.scrub(Long.MAX_VALUE / 2);
    }
    rig.hubs.forEach(hub -> hub.start(Conduct.HONEST));
    rig.run(20_000);

    assertThat(asker.store.damage()).isNotEmpty();
    assertThat(rig.sample(asker, log).verdict()).isEqualTo(StripeFinding.Verdict.AT_RISK);
  }

  @Test
  void aHubThatCannotReadItsPeersInventoriesCallsNothingLost() {
    MadeLog log = rig.preload(0, 10_000, others);
    startWithNoRoomAtTheAsker(log);
    // Even a full hub takes a roster, so it stays behind only while it cannot fetch one.
    asker.outgoing = message -> message instanceof Pull ? null : message;
    rig.change(others.getFirst(), new RosterChange.ChangeHubs(List.of(), List.of(4), 1, 1, false));
    rig.runUntil(() -> others.getFirst().shelf.last(log).certificate().epoch() == 1);
    others.getLast().stop();
    rig.run(40_000);

    assertThat(asker.view.roster()).isEqualTo(rig.roster);
    assertThat(survey(log, 4).findings())
        .isNotEmpty()
        .noneMatch(found -> found.verdict() == UNAVAILABLE);
  }

  @Test
  void stripesThatCoverPartOfALogAreNotCalledAllOfIt() {
    List<FieldRecord> records =
        IntStream.range(0, 15)
            .mapToObj(n ->
                FieldRecord.of(
                    "k", "k", Op.LOG, n, "", List.of(), new byte[] {'1'}, new byte[900_000]))
            .toList();
    MadeLog log = MadeLog.of(rig.plan, 0, records);
    others.forEach(hub -> log.writeTo(hub.store));
    startWithNoRoomAtTheAsker(log);

    Survey.Result result = survey(log, 2);

    assertThat(result.findings().stream().mapToLong(found -> found.to() - found.from()).sum())
        .isEqualTo(10);
    assertThat(result.stripes()).isEqualTo(3);
  }

  @Test
  void goodNewsOfOneGapDoesNotHideALossInTheSameLog() {
    MadeLog log = rig.preload(0, 10_000, rig.hubs);
    MadeLog longer = MadeLog.of(rig.plan, 0, 20_000, 99);
    others.forEach(hub -> longer.writeTo(hub.store));
    rig.hubs.forEach(hub -> rot(hub, log, 2));
    asker.start(Conduct.HONEST);
    asker.disk.setFreeBytes(1 << 20);
    asker.store.maintain();
    others.forEach(hub -> hub.start(Conduct.HONEST));
    BooleanSupplier reportsLoss =
        () ->
            asker.sampler().status().findings().stream()
                .anyMatch(found -> covers(found, 2) && found.verdict() == UNAVAILABLE);
    rig.runUntil(reportsLoss);

    for (int second = 0; second < 90; second++) {
      rig.run(1_000);
      assertThat(reportsLoss.getAsBoolean()).as("after %d s", second).isTrue();
    }
    assertThat(asker.holds(longer)).isFalse();
  }

  @Test
  void aShorterBranchThatTheHubLacksIsSampledFirst() {
    MadeLog log = rig.preload(0, 10_000, rig.hubs);
    MadeLog shorter = MadeLog.of(rig.plan, 0, 5_000, 99);
    others.forEach(hub -> shorter.writeTo(hub.store));
    asker.start(Conduct.HONEST);
    asker.disk.setFreeBytes(1 << 20);
    asker.store.maintain();
    others.forEach(hub -> hub.start(Conduct.HONEST));
    rig.runUntil(() -> others.stream().allMatch(hub -> hub.shelf.last(shorter) != null));
    assertThat(asker.holds(shorter)).isFalse();

    assertThat(survey(log, 4).findings())
        .allMatch(found -> found.verdict() == StripeFinding.Verdict.AVAILABLE)
        .map(StripeFinding::branch)
        .containsExactly(shorter.entry(), log.entry());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void logsAreNotShownEmptyByHubsThatHaveLostTheirData(boolean lost) {
    rig.preload(0, 10_000, rig.hubs);
    rig.hubs.forEach(hub -> hub.start(Conduct.HONEST));
    rig.run(5_000);
    if (lost) {
      rig.hubs.forEach(RigHub::wipe);
      rig.hubs.forEach(hub -> hub.shelf.clear());
      rig.hubs.forEach(hub -> hub.start(Conduct.HONEST));
    }
    rig.run(5_000);

    List<Survey.Result> results = new ArrayList<>();
    asker.sampler().survey(null, 4, results::add);
    rig.runUntil(() -> !results.isEmpty());

    assertThat(results.getFirst().findings()).hasSize(lost ? 1 : 2);
    assertThat(results.getFirst().shownEmpty()).isEqualTo(!lost);
  }

  private void startWithNoRoomAtTheAsker(MadeLog log) {
    asker.start(Conduct.HONEST);
    asker.disk.setFreeBytes(1 << 20);
    asker.store.maintain();
    others.forEach(hub -> hub.start(Conduct.HONEST));
    rig.runUntil(() -> others.stream().allMatch(hub -> hub.shelf.last(log) != null));
    assertThat(asker.sizeOf(log)).isZero();
  }

  private Survey.Result survey(MadeLog log, int stripes) {
    List<Survey.Result> results = new ArrayList<>();
    asker.sampler().survey(log.entry().unit(), stripes, results::add);
    rig.runUntil(() -> !results.isEmpty());
    return results.getFirst();
  }

  private static void rot(RigHub hub, MadeLog log, int position) {
    hub.stop();
    hub.disk.rot(log.run().records().get(position).toArray());
    hub.store.scrub(Long.MAX_VALUE / 2);
  }

  private static boolean covers(StripeFinding found, long position) {
    return found.from() <= position && position < found.to();
  }
}
