package muster.client.unit;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import muster.protocol.Moment;
import muster.protocol.unit.UnitNode;
import muster.protocol.wire.HubMessage.Credit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a unit does when its hub asks for fewer batches or fewer bytes. Times are simulated. */
class CreditTest {
  private static final Credit FEWER_BATCHES = new Credit(Credit.MAX_BYTES, 500, 0, 60);

  private UnitRig rig;

  @BeforeEach
  void connect() throws IOException {
    rig = new UnitRig();
    rig.saveOne();
    rig.runFor(2_000);
    rig.sent.clear();
  }

  @Test
  void theFirstRecordGoesAtOnceAndThoseThatFollowShareABatch() {
    rig.deliver(FEWER_BATCHES);
    trickle(10);
    rig.runUntilSaved();

    assertThat(rig.appends()).map(append -> append.run().records().size()).containsExactly(1, 9);
    assertThat(rig.dials).containsOnly(0);
  }

  @Test
  void anAmpleBatchDoesNotWait() {
    rig.deliver(FEWER_BATCHES);
    trickle(1);
    rig.append(Records.of("many", UnitNode.AMPLE_RECORDS, 10));

    assertThat(rig.recordsSent()).isEqualTo(1 + UnitNode.AMPLE_RECORDS);
  }

  @Test
  void aHubCannotMakeAUnitGatherForEver() {
    rig.deliver(new Credit(Long.MAX_VALUE, Long.MAX_VALUE, 0, 60));
    trickle(2);
    rig.runFor(1_000);

    assertThat(rig.recordsSent()).isEqualTo(2);
  }

  @Test
  void aHubCannotStopABacklogWithACreditOfNothing() {
    rig.deliver(new Credit(0, 0, 0, 60));
    rig.append(Records.of("old", 100, 1_000));

    assertThat(rig.runUntilSaved()).isLessThan(1_000);
    assertThat(rig.dials).containsOnly(0);
  }

  @Test
  void syncsMayWaitOnlyWhileTheHubAsksForIt() {
    trickle(1);
    assertThat(syncSlackMillis()).isZero();

    rig.deliver(FEWER_BATCHES);
    assertThat(syncSlackMillis()).isEqualTo(500 - 40);

    rig.cutLinks();
    assertThat(syncSlackMillis()).isZero();
  }

  private long syncSlackMillis() {
    return rig.node.syncSlackMillis(new Moment(rig.nowMillis * 1_000_000, rig.nowMillis));
  }

  private void trickle(int records) {
    for (int i = 0; i < records; i++) {
      rig.append(Records.of("at" + rig.nowMillis, 1, 100));
      rig.runFor(40);
    }
  }
}
