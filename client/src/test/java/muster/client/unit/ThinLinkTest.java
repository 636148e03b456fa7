package muster.client.unit;

import static muster.client.unit.ScriptedHubs.PLAN;
import static muster.client.unit.ScriptedHubs.ROSTER;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import muster.client.outbox.Outbox;
import muster.io.folder.ClusterPlan;
import muster.proof.crypto.Hash;
import muster.proof.log.FieldRecord;
import muster.proof.log.Head;
import muster.proof.log.Run;
import muster.proof.log.Seal;
import muster.proof.roster.HubInfo;
import muster.proof.roster.Roster;
import muster.protocol.Moment;
import muster.protocol.unit.SharedChecks;
import muster.protocol.unit.UnitEffect;
import muster.protocol.unit.UnitEvent;
import muster.protocol.unit.UnitNode;
import muster.protocol.wire.HubMessage.Credit;
import muster.protocol.wire.HubMessage.Fill;
import muster.protocol.wire.UnitMessage;
import muster.testkit.MemoryDisk;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A transfer that is moving is never begun again. Times are simulated. */
class ThinLinkTest {
  private static final int BYTES_PER_MILLI_AT_128_KBIT = 16;

  private UnitRig rig;

  @BeforeEach
  void connect() throws IOException {
    rig = new UnitRig();
    rig.saveOne();
    rig.sent.clear();
  }

  @Test
  void aPhotoThatFillsAGapIsSentOnce() {
    rig.append(Records.of("photo", 1, 600_000));
    rig.runUntilSaved();
    rig.uplinkBytesPerMilli = BYTES_PER_MILLI_AT_128_KBIT;
    rig.scripts.forEach(script -> script.signers = List.of());
    rig.append(Records.of("new", 1, 0));
    rig.runFor(50);
    rig.sent.clear();

    for (int asked = 0; asked < 7; asked++) {
      rig.deliver(new Fill(1, 2));
      rig.runFor(5_000);
    }

    assertThat(rig.dials).containsExactly(0);
    assertThat(rig.recordsSent()).isOne();
  }

  @Test
  void hubsThatCannotSaveStillAcceptAPhoto() {
    rig.uplinkBytesPerMilli = BYTES_PER_MILLI_AT_128_KBIT;
    rig.scripts.forEach(script -> script.signers = List.of());
    rig.append(Records.of("small", 1, 0));
    rig.runFor(50);

    rig.append(Records.of("photo", 1, 700_000));

    assertThat(rig.runUntil(() -> rig.node.progress().accepted() == 3)).isLessThan(50_000);
    assertThat(rig.recordsSent()).isEqualTo(2);
  }

  @Test
  void aPhotoThatWasSlowToSendGetsAsLongToBeSavedBeforeItIsSentElsewhere() {
    rig.uplinkBytesPerMilli = BYTES_PER_MILLI_AT_128_KBIT;
    rig.scripts.get(0).signers = List.of();
    rig.append(Records.of("photo", 1, 700_000));
    long sendMillis = rig.runUntil(() -> rig.node.progress().accepted() == 2);
    rig.deliver(UnitRig.CROWDED);

    rig.runFor(sendMillis / 2);

    assertThat(rig.dials).containsExactly(0);
    assertThat(rig.runUntilSaved()).isLessThan(2 * sendMillis);
  }

  @Test
  void aStreamOfPhotosDoesNotKeepTheUnitAtAHubThatCannotSave() {
    rig.uplinkBytesPerMilli = BYTES_PER_MILLI_AT_128_KBIT;
    rig.scripts.get(0).signers = List.of();

    rig.append(Records.of("photo", 20, 100_000));

    assertThat(rig.runUntil(() -> rig.node.progress().saved() > 1)).isLessThan(30_000);
  }

  @Test
  void aHubThatStopsInTheMiddleOfAPhotoIsLeft() {
    rig.append(Records.of("photo", 1, 1_000_000));
    rig.runFor(200);
    rig.scripts.get(0).paused = true;

    assertThat(rig.runUntilSaved()).isLessThan(3_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1_000, 2_500, 7_300})
  void aPhotoCrossesALinkThatKeepsBreakingOnce(int downMillis) {
    rig.uplinkBytesPerMilli = 8;
    rig.append(Records.of("photo", 1, 1_000_000));

    for (int calls = 0; calls < 8; calls++) {
      rig.runFor(20_000);
      rig.scripts.forEach(script -> script.unreachable = true);
      rig.cutLinks();
      rig.runFor(downMillis);
      rig.scripts.forEach(script -> script.unreachable = false);
    }

    assertThat(rig.node.progress().unsaved()).isZero();
  }

  @Test
  void smallRecordsCrossTheThinnestLinkOnce() {
    rig.uplinkBytesPerMilli = 1;
    rig.append(Records.of("note", 120, 500));
    rig.runUntilSaved();

    assertThat(rig.recordsSent()).isEqualTo(120);
    assertThat(rig.dials).hasSizeLessThan(4);
  }

  @Test
  void aFillHasTheWholeCreditUnderWay() {
    rig.append(Records.of("old", 600, 1_000));
    rig.runUntilSaved();
    rig.oneWayMillis = 300;
    rig.sent.clear();

    rig.deliver(new Fill(1, 601));

    assertThat(rig.runUntil(() -> rig.recordsSent() == 600)).isLessThan(13_000);
  }

  @Test
  void aFillEndsOnceASaveShowsThatOtherHubsHaveIt() {
    rig.append(Records.of("old", 2_000, 500));
    rig.runUntilSaved();
    rig.uplinkBytesPerMilli = BYTES_PER_MILLI_AT_128_KBIT;
    rig.deliver(new Fill(1, 2_001));
    rig.saveOne();
    rig.runFor(5_000);

    for (int asked = 0; asked < 5; asked++) {
      rig.append(Records.of("new" + asked, 1, 0));
      rig.runFor(30);
      rig.deliver(new Fill(1, 2_001));
      rig.runFor(3_000);
      assertThat(rig.saveOne()).isLessThan(300);
    }
  }

  @Test
  void aLargeRecordWaitsForMemoryAtTheHub() {
    rig.append(Records.of("photo", 1, 1_000_000));
    assertThat(rig.sent)
        .map(UnitRig.Sent::message)
        .hasOnlyElementsOfType(UnitMessage.Reserve.class);

    rig.runUntilSaved();
    assertThat(rig.recordsSent()).isOne();
  }

  @Test
  void aLongRosterComesOnceFromOneHub() {
    List<Run> roster = longerRoster(ClusterPlan.AUTHORITY);
    rig.scripts.forEach(script -> script.roster = roster);
    rig.cutLinks();

    assertThat(rig.saveOne()).isLessThan(40_000);
    assertThat(rig.node.roster().size()).isEqualTo(ROSTER.size() + 1);
    assertThat(rig.dials).hasSize(2);
  }

  @Test
  void aRosterThatTheAuthorityDidNotSignHoldsNobodyUp() {
    rig.scripts.get(1).roster = longerRoster("h1");
    rig.cutLinks();

    assertThat(rig.saveOne()).isLessThan(2_000);
  }

  @Test
  void nearHubsThatCannotSaveDoNotHideFarOnesThatCan() {
    rig.scripts.subList(0, 2).forEach(script -> script.signers = List.of());
    rig.scripts.get(2).lateMillis = 800;
    rig.scripts.get(2).down = true;
    rig.handle(new UnitEvent.UseHubs(List.of(0, 2, 1)));
    rig.append(Records.of("a", 1, 0));
    rig.runFor(60_000);

    rig.scripts.get(2).down = false;

    assertThat(rig.runUntilSaved()).isLessThan(70_000);
  }

  @Test
  void aFullLinkCarriesNoHandshakesForQuotes() {
    rig.uplinkBytesPerMilli = 1;
    rig.append(Records.of("note", 120, 500));
    rig.runFor(3_000);
    int dials = rig.dials.size();

    rig.deliver(UnitRig.CROWDED);
    rig.runUntil(() -> rig.node.progress().accepted() > 100);

    assertThat(rig.dials).hasSize(dials);
  }

  @Test
  void aBacklogThatHasJustLeftIsNotJoinedByHandshakesForQuotes() {
    rig.uplinkBytesPerMilli = 1;
    rig.append(Records.of("note", 120, 500));

    rig.deliver(new Credit(Credit.FIRST_BYTES, 0, 0, 3_000));
    rig.runFor(200);
    rig.handle(new UnitEvent.Tick());

    assertThat(rig.dials).containsExactly(0);
  }

  @Test
  void aUnitSavesAcrossARoundTripOfEightSeconds() {
    rig.oneWayMillis = 4_000;
    rig.cutLinks();

    assertThat(rig.saveOne()).isLessThan(40_000);
  }

  @Test
  void sixtySilentHubsAreAllTriedWithinTenSeconds() throws IOException {
    ClusterPlan plan =
        ClusterPlan.of(ClusterPlan.loopback(60, 1), 1, 1, 1).withSecret(Hash.ZERO, 0);
    Roster roster = Roster.of(plan.signedRoster().records());
    Outbox outbox = Outbox.open(new MemoryDisk(1), roster.units().getFirst().id(), 0);
    UnitNode node = new UnitNode(plan.keyOf("u0"), roster, outbox, new SharedChecks());

    Set<HubInfo> dialled = new HashSet<>();
    for (long millis = 0; millis < 10_000; millis += 10) {
      for (UnitEffect effect :
          node.handle(new UnitEvent.Tick(), new Moment(millis * 1_000_000, millis))) {
        if (effect instanceof UnitEffect.Dial dial) {
          dialled.add(dial.hub());
        }
      }
    }

    assertThat(dialled).hasSize(60);
  }

  /** Its one more record takes the rig's link half a minute. */
  private static List<Run> longerRoster(String signer) {
    FieldRecord record = Records.of("large", 1, 250_000).getFirst();
    Seal seal =
        Seal.of(Head.sign(ROSTER.cluster(), PLAN.keyOf(signer), ROSTER.apply(record).entry(), 0));
    return List.of(
        new Run(ROSTER.size() + 1, null, List.of(), seal),
        new Run(ROSTER.size(), null, List.of(record), seal));
  }

  @Test
  void newRecordsWaitUntilARosterThatIsOnItsWayHasCome() throws IOException {
    rig = new UnitRig();
    rig.oneWayMillis = 1_500;
    rig.scripts.forEach(script -> script.roster = longerRoster(ClusterPlan.AUTHORITY));
    rig.runFor(5_000);

    rig.runUntil(() -> !awaitsRoster());

    assertThat(rig.node.roster().size()).isEqualTo(ROSTER.size() + 1);
  }

  @Test
  void theyDoNotWaitForEverForHubsThatFallSilent() throws IOException {
    for (long silentFromMillis : new long[] {0, 5_000}) {
      rig = new UnitRig();
      rig.scripts.forEach(script -> script.roster = longerRoster(ClusterPlan.AUTHORITY));
      rig.runFor(silentFromMillis);
      rig.scripts.forEach(script -> script.paused = true);
      rig.runFor(45_000);

      assertThat(awaitsRoster()).isFalse();
    }
  }

  private boolean awaitsRoster() {
    return rig.node.awaitsRoster(new Moment(rig.nowMillis * 1_000_000, rig.nowMillis));
  }
}
