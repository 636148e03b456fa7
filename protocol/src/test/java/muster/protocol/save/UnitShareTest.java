package muster.protocol.save;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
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

/** Which of a unit's batches take their turns with those of units that return. */
class UnitShareTest {
  private static final int BATCH_RECORDS = 10;
  private static final SigningKey KEY = SigningKey.generate(new Random(1));
  private static final FieldRecord RECORD =
      FieldRecord.of("kind", "key", Op.LOG, 0, "", List.of(), new byte[] {'1'}, new byte[700]);

  private final UnitShare share = new UnitShare(0);
  private long made;
  private long taken;

  @Test
  void allOfAnOldBacklogDoes() {
    returnWith(400, 0);

    assertThat(sendAll()).hasSize(40).containsOnly(true);
  }

  @Test
  void soDoesABacklogThatFitsOneBatch() {
    returnWith(3, 0);

    assertThat(sendAll()).containsExactly(true);
  }

  @Test
  void whatAQuietUnitBringsFromAFailedHubDoesNot() {
    returnWith(3, 1);

    assertThat(sendAll()).containsExactly(false);
  }

  @Test
  void norDoesWhatABusyUnitBringsFromAnotherHub() {
    returnWith(500, 1e3 * RECORD.encodedSize());

    assertThat(sendAll()).containsOnly(false);
  }

  @Test
  void newRecordsDoUntilTheUnitHasCaughtUp() {
    returnWith(20, 0);
    made += 30;
    assertThat(sendAll()).hasSize(5).containsOnly(true);

    made += 30;
    assertThat(sendAll()).containsOnly(false);
  }

  @Test
  void aUnitThatStayedNeverDoesHoweverMuchItWrites() {
    returnWith(0, 0);
    made += 2_000;

    assertThat(sendAll()).containsOnly(false);
  }

  private void returnWith(long records, double bytesPerSecond) {
    made = records;
    share.began(records, bytesPerSecond, 0);
  }

  private List<Boolean> sendAll() {
    List<Boolean> returning = new ArrayList<>();
    while (taken < made) {
      Append batch = nextBatch();
      returning.add(share.isReturning(batch));
      taken = batch.run().end();
    }
    return returning;
  }

  private Append nextBatch() {
    int records = (int) Math.min(BATCH_RECORDS, made - taken);
    Head head = Head.sign(Hash.ZERO, KEY, new Entry(1, taken + records, Hash.ZERO), 0);
    Run run = new Run(taken, null, Collections.nCopies(records, RECORD), Seal.of(head));
    return new Append(run, true, made - run.end());
  }
}
