package muster.client.unit;

import static muster.client.unit.ScriptedHubs.PLAN;
import static muster.client.unit.ScriptedHubs.ROSTER;
import static muster.client.unit.ScriptedHubs.UNIT;
import static muster.client.unit.ScriptedHubs.receipts;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import muster.io.folder.ClusterPlan;
import muster.proof.claim.LossNotice;
import muster.proof.claim.Receipt;
import muster.proof.claim.Standing;
import muster.proof.crypto.Hash;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Head;
import muster.proof.log.Run;
import muster.proof.log.Seal;
import muster.proof.roster.HubInfo;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange;
import muster.protocol.unit.UnitEvent;
import muster.protocol.wire.HubMessage.Fill;
import muster.protocol.wire.HubMessage.Receipts;
import muster.protocol.wire.HubMessage.RosterUpdate;
import muster.protocol.wire.Message;
import muster.protocol.wire.UnitMessage.Append;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a unit sends to one hub, and which answers it believes. Times are simulated. */
class SavingTest {
  private static final List<Integer> ENOUGH = List.of(0, 1, 2, 3);

  private UnitRig rig;

  @BeforeEach
  void connect() throws IOException {
    rig = new UnitRig();
    rig.handle(new UnitEvent.UseHubs(List.of(0)));
    rig.runFor(1_000);
    rig.sent.clear();
  }

  @Test
  void aLoneRecordLeavesAtOnce() {
    assertThat(rig.saveOne()).isEqualTo(2 * rig.oneWayMillis + rig.gatherMillis);
    assertThat(rig.sent).extracting(UnitRig.Sent::atMillis).containsExactly(1_000L);
  }

  @Test
  void recordsThatComeSoonAfterABatchShareASignature() {
    for (int i = 0; i < 100; i++) {
      rig.append(Records.of("r" + i, 1, 100));
      rig.runFor(1);
    }
    rig.runUntilSaved();
    assertThat(rig.appends()).hasSize(6);
    assertThat(rig.recordsSent()).isEqualTo(100);
  }

  @Test
  void nothingIsSentBeforeItsSync() throws IOException {
    rig.outbox.append(Records.of("a", 1, 0).iterator(), null);
    rig.runFor(65_000);
    assertThat(rig.appends()).hasSize(2).allMatch(heartbeat -> heartbeat.run().head().size() == 0);
  }

  @Test
  void aHubThatDoesNotAnswerGetsOnlyAWindowOfABacklog() {
    rig.scripts.get(0).paused = true;
    rig.append(Records.of("a", 1_000, 1_000));
    rig.runFor(5_000);
    assertThat(rig.recordsSent()).isBetween(1L, 50L);
  }

  @Test
  void tooFewReceiptsLeaveARecordAcceptedUntilMoreCome() {
    rig.scripts.get(0).signers = List.of(0, 1, 2);
    rig.append(Records.of("a", 1, 0));
    rig.runFor(20_000);
    assertThat(rig.node.progress())
        .extracting("accepted", "saved", "copies", "needed")
        .containsExactly(1L, 0L, 3, 4);

    rig.scripts.get(0).signers = List.of(4);
    rig.runUntilSaved();
    assertThat(rig.recordsSent()).isEqualTo(1);
  }

  @Test
  void receiptsForALaterHeadCountForEarlierRecordsButNotTheOtherWayRound() {
    Entry first = unanswered();
    Entry second = unanswered();
    rig.deliver(receipts(first, List.of(0, 1)));
    rig.deliver(receipts(second, List.of(2, 3)));

    assertThat(rig.node.progress().saved()).isEqualTo(1);
    assertThat(rig.node.progress().savedRoot()).isEqualTo(first.root());
    assertThat(rig.node.progress().copies()).isEqualTo(2);
  }

  @Test
  void receiptsThatProveNothingSaveNothing() {
    Entry entry = unanswered();
    Standing lost = new Standing(ROSTER.entry(), 0, true, List.of(), List.of());
    rig.deliver(new Message.StandingBody(lost));
    Receipts one = receipts(entry, List.of(0));
    Receipt real = one.receipts().getFirst();
    List<Receipt> renamed =
        ENOUGH.stream()
            .map(hub -> new Receipt(hub, real.standing(), List.of(), real.signature()))
            .toList();

    rig.deliver(receipts(new Entry(UNIT, 1, Hash.ZERO), ENOUGH));
    rig.deliver(receipts(new Entry(UNIT, 2, entry.root()), ENOUGH));
    rig.deliver(receipts(entry, ENOUGH, ScriptedHubs.SOUND, List.of(1)));
    rig.deliver(receipts(entry, ENOUGH, lost, List.of()));
    rig.deliver(new Receipts(1, null, 1, 2, one.path(), renamed));
    rig.deliver(new Receipts(1, null, 1, 2, List.of(), one.receipts()));
    rig.deliver(receipts(entry, List.of(0, 0, 0, 0)));
    assertThat(rig.node.progress()).extracting("saved", "copies").containsExactly(0L, 1);

    rig.deliver(receipts(entry, ENOUGH));
    assertThat(rig.node.progress().saved()).isEqualTo(1);
  }

  @Test
  void aReceiptDoesNotOutliveItsDisk() {
    Entry entry = unanswered();
    LossNotice notice = LossNotice.sign(ROSTER.cluster(), PLAN.keyOf("h0"), 0, Hash.ZERO);
    Standing aware = new Standing(ROSTER.entry(), 0, false, List.of(notice), List.of());
    rig.deliver(new Message.StandingBody(aware));
    rig.deliver(receipts(entry, List.of(0)));
    rig.deliver(receipts(entry, List.of(1, 2, 3), aware, List.of()));
    assertThat(rig.node.progress()).extracting("saved", "copies").containsExactly(0L, 3);

    rig.deliver(receipts(entry, List.of(0), aware, List.of()));
    assertThat(rig.node.progress().saved()).isEqualTo(1);
  }

  @Test
  void aGapIsFilledFromSavedRecords() {
    List<FieldRecord> records = Records.of("a", 100, 1_000);
    rig.append(records);
    rig.runUntilSaved();
    rig.sent.clear();
    rig.deliver(new Fill(10, 90));
    rig.runFor(2_000);

    assertThat(rig.appends()).noneMatch(Append::wantsReceipts);
    assertThat(rig.appends().stream().flatMap(append -> append.run().records().stream()))
        .containsExactlyElementsOf(records.subList(10, 90));
  }

  @Test
  void theRosterMovesOnlyOnTheAuthoritysSignature() {
    rig.deliver(update(ROSTER, new RosterChange.SetMaxAge(5_000), "h0"));
    assertThat(rig.storedRosters).isEmpty();

    RosterUpdate real = update(ROSTER, new RosterChange.SetMaxAge(5_000), ClusterPlan.AUTHORITY);
    rig.deliver(real);
    rig.deliver(real);
    rig.deliver(new RosterUpdate(PLAN.signedRoster()));
    assertThat(rig.node.roster().maxAgeMillis()).isEqualTo(5_000);
    assertThat(rig.storedRosters)
        .extracting(Run::records)
        .containsExactly(rig.node.roster().records());
  }

  @Test
  void aUnitFindsHubsThatHaveGoneBackFromPortsThatItCouldNotReach() {
    rig.saveOne();
    rig.scripts.forEach(script -> script.firewalled = true);
    Roster moved = ROSTER;
    List<FieldRecord> moves = new ArrayList<>();
    for (HubInfo hub : ROSTER.hubs()) {
      moves.add(
          new RosterChange.SetHub(
                  hub.id(), hub.name(), hub.region(), hub.host(), hub.port() + 1_000)
              .toRecord(0));
      moved = moved.apply(moves.getLast());
    }
    Head head = Head.sign(ROSTER.cluster(), PLAN.keyOf(ClusterPlan.AUTHORITY), moved.entry(), 0);
    rig.deliver(new RosterUpdate(new Run(ROSTER.size(), null, moves, Seal.of(head))));
    assertThat(rig.node.roster().entry()).isEqualTo(moved.entry());
    assertThat(rig.node.hub()).isNull();

    assertThat(rig.saveOne()).isLessThan(30_000);
  }

  @Test
  void anotherRosterBranchIsTakenOnlyOnceItAbandonsThisOne() {
    rig.deliver(update(ROSTER, new RosterChange.SetMaxAge(5_000), ClusterPlan.AUTHORITY));
    Entry mine = rig.node.roster().entry();
    RosterUpdate rival = update(ROSTER, new RosterChange.SetMaxAge(7_000), ClusterPlan.AUTHORITY);
    rig.deliver(rival);
    assertThat(rig.node.roster().entry()).isEqualTo(mine);

    Roster other = ROSTER.apply(rival.run().records().getFirst());
    rig.deliver(update(other, new RosterChange.ResolveFork(List.of(mine)), ClusterPlan.AUTHORITY));
    assertThat(rig.node.roster().maxAgeMillis()).isEqualTo(7_000);
  }

  @Test
  void receiptsThatCameBeforeTheirRosterSaveOnceItComes() {
    Entry entry = unanswered();
    RosterUpdate later = update(ROSTER, new RosterChange.SetMaxAge(5_000), ClusterPlan.AUTHORITY);
    Standing standing = Standing.sound(ROSTER.apply(later.run().records().getFirst()));
    rig.deliver(new Message.StandingBody(standing));
    rig.deliver(ScriptedHubs.receipts(entry, ENOUGH, standing, List.of()));
    assertThat(rig.node.progress().unsaved()).isOne();

    rig.deliver(later);

    assertThat(rig.node.progress().unsaved()).isZero();
  }

  /** Appends a record for which the hub gathers no receipts. */
  private Entry unanswered() {
    rig.scripts.get(0).signers = List.of();
    rig.append(Records.of("at" + rig.nowMillis, 1, 0));
    rig.runFor(50);
    return rig.entry();
  }

  private static RosterUpdate update(Roster base, RosterChange change, String signer) {
    FieldRecord record = change.toRecord(0);
    Head head = Head.sign(base.cluster(), PLAN.keyOf(signer), base.apply(record).entry(), 0);
    return new RosterUpdate(new Run(base.size(), null, List.of(record), Seal.of(head)));
  }
}
