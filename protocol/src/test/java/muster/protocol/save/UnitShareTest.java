package muster.protocol.save;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.Random;
import muster.proof.crypto.Hash;
import muster.proof.crypto.SigningKey;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Head;
import muster.proof.log.Op;
import muster.proof.log.Run;
import muster.proof.log.Seal;
import muster.protocol.wire.UnitMessage.Append;
import org.junit.jupiter.api.Test;

/** What a hub takes from one unit while it can spare nothing for backlogs. */
class UnitShareTest {
  private static final int STEP_MILLIS = 20;
  private static final int BATCH_RECORDS = 10;
  private static final SigningKey KEY = SigningKey.generate(new Random(1));
  private static final FieldRecord RECORD =
      FieldRecord.of("kind", "key", Op.LOG, 0, "", List.of(), new byte[] {'1'}, new byte[700]);

  private final UnitShare share = new UnitShare(0);
  private long nowMillis;
  private long made;
  private long taken;

  @Test
  void noneOfAnOldBacklogPassesForLiveRecords() {
    returnWith(400);

    write(0, 5_000);

    assertThat(taken).isZero();
  }

  @Test
  void aBacklogThatFitsOneBatchIsStillABacklog() {
    returnWith(3);

    assertThat(share.isBacklog(nextBatch(), nowMillis)).isTrue();
  }

  @Test
  void whatAQuietUnitBringsFromAFailedHubIsLive() {
    made = 3;
    share.began(made, 1, nowMillis);

    assertThat(share.isBacklog(nextBatch(), nowMillis)).isFalse();
  }

  @Test
  void aBusyUnitCatchesUpWithoutSendingItAllAtOnce() {
    returnWith(5_000);

    write(20, 4_000);
    assertThat(made - taken).isGreaterThan(2_000);

    write(20, 8_000);
    assertThat(taken).isEqualTo(made);
  }

  @Test
  void aUnitThatComesFromAnotherHubGainsFromTheStart() {
    made = 500;
    share.began(made, 1e3 * RECORD.encodedSize(), nowMillis);

    write(20, 400);

    assertThat(made - taken).isZero();
  }

  @Test
  void aUnitThatKeepsUpIsNeverHeldBack() {
    returnWith(0);

    for (int step = 0; step < 200; step++) {
      write(BATCH_RECORDS, STEP_MILLIS);
      assertThat(taken).isEqualTo(made);
    }
  }

  private void returnWith(long records) {
    made = records;
    share.began(records, 0, nowMillis);
  }

  private void write(int recordsInAStep, long millis) {
    for (long end = nowMillis + millis; nowMillis < end; nowMillis += STEP_MILLIS) {
      made += recordsInAStep;
      while (taken < made) {
        Append batch = nextBatch();
        share.saw(batch, nowMillis);
        if (share.isBacklog(batch, nowMillis)) {
          break;
        }
        share.took(batch.run().byteSize(), nowMillis);
        taken = batch.run().end();
      }
    }
  }

  private Append nextBatch() {
    int records = (int) Math.min(BATCH_RECORDS, made - taken);
    Head head = Head.sign(Hash.ZERO, KEY, new Entry(1, taken + records, Hash.ZERO), 0);
    Run run = new Run(taken, null, Collections.nCopies(records, RECORD), Seal.of(head));
    return new Append(run, true, made - run.end());
  }
}
