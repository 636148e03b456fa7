package muster.lab.lie;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import muster.lab.scenario.Action;
import muster.lab.scenario.LieMode;
import muster.proof.claim.Receipt;
import muster.proof.log.Count;
import muster.proof.log.Details;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.protocol.view.ReceivedInventory;
import muster.protocol.wire.HubMessage;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class LiarTest {
  private TwoHubs hubs;

  @BeforeEach
  void start() throws IOException {
    hubs = new TwoHubs();
  }

  private void lie(LieMode mode, Integer... units) {
    hubs.lying.liar.tell(Lies.of(List.of(new Action.Lie(mode, List.of(units)))));
  }

  private void stopLying() {
    hubs.lying.liar.tell(Lies.NONE);
    hubs.settle();
  }

  /** The hubs whose receipts an honest hub has checked and passed on to a unit. */
  private List<Integer> confirmers() {
    return hubs.toUnits.stream()
        .filter(HubMessage.Receipts.class::isInstance)
        .flatMap(message -> ((HubMessage.Receipts) message).receipts().stream())
        .map(Receipt::hub)
        .distinct()
        .toList();
  }

  /** The sizes of the units' logs in the liar's newest inventory, which must be validly signed. */
  private List<Long> listedByLiar() {
    ReceivedInventory newest = hubs.honest.view.witnesses().get(1).newest();
    assertThat(newest.confirm(hubs.honest.view.holdings())).isTrue();
    assertThat(hubs.now().millisSince(newest.arrivedAt())).isLessThan(hubs.roster.maxAgeMillis());
    return List.of(newest.sizeAt(1), newest.sizeAt(2));
  }

  @Test
  void falseAckConfirmsWhatItDiscards() {
    lie(LieMode.FALSE_ACK);
    hubs.honest.takeRecordOf(0);
    assertThat(confirmers()).containsExactlyInAnyOrder(0, 1);
    assertThat(hubs.lying.stored(0)).isZero();
    stopLying();
    assertThat(hubs.lying.stored(0)).isOne();
  }

  @Test
  void falseClaimLacksRecordsAndConfirmsNothing() {
    lie(LieMode.FALSE_CLAIM);
    hubs.honest.takeRecordOf(0);
    assertThat(confirmers()).doesNotContain(1);
    assertThat(hubs.lying.stored(0)).isZero();
  }

  @ParameterizedTest
  @EnumSource(names = {"WITHHOLD", "CORRUPT"})
  void recordsThatItTrulyListsDoNotGetThrough(LieMode mode) {
    lie(mode);
    hubs.lying.ingestRecordOf(0);
    assertThat(hubs.honest.view.witnesses().get(1).newest().sizeAt(1)).isOne();
    assertThat(hubs.honest.stored(0)).isZero();
    stopLying();
    assertThat(hubs.honest.stored(0)).isOne();
  }

  @ParameterizedTest
  @EnumSource(names = {"WITHHOLD", "CORRUPT"})
  void recordsThatItPushesDoNotGetThrough(LieMode mode) {
    lie(mode);
    hubs.lying.takeRecordOf(0);
    assertThat(hubs.lying.stored(0)).isOne();
    assertThat(hubs.honest.stored(0)).isZero();
    stopLying();
    assertThat(hubs.honest.stored(0)).isOne();
  }

  @Test
  void aCorruptedCountIsStillACount() {
    Details details = Details.NONE.withCount(new Count(List.of(), List.of(), List.of(), List.of()));
    FieldRecord count =
        FieldRecord.of(
            "stock", "rice", Op.COUNT, 1, "", List.of(), new byte[] {'5'}, new byte[0], details);

    FieldRecord flipped = Tampering.flipped(count);

    assertThat(flipped.details()).isEqualTo(details);
    assertThat(flipped.leafHash()).isNotEqualTo(count.leafHash());
  }

  @Test
  void omitHidesOnlyTheNamedUnits() {
    lie(LieMode.OMIT, 1);
    hubs.honest.takeRecordOf(0);
    hubs.honest.takeRecordOf(1);
    assertThat(hubs.lying.stored(1)).isOne();
    assertThat(listedByLiar()).containsExactly(1L, 0L);
    assertThat(hubs.lying.view.holdings().sizeAt(2)).isZero();
    stopLying();
    assertThat(listedByLiar()).containsExactly(1L, 1L);
  }

  @Test
  void staleSignsFreshInventoriesOfAnOldFrontier() {
    hubs.honest.takeRecordOf(0);
    lie(LieMode.STALE);
    hubs.honest.takeRecordOf(1);
    assertThat(hubs.lying.stored(1)).isOne();
    assertThat(listedByLiar()).containsExactly(1L, 0L);
    assertThat(hubs.lying.view.holdings().sizeAt(2)).isZero();
  }
}
