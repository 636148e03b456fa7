package muster.protocol.hub;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.LongSummaryStatistics;
import muster.proof.crypto.Hash;
import muster.proof.crypto.SigningKey;
import muster.proof.log.Entry;
import muster.proof.log.Head;
import muster.protocol.Moment;
import muster.protocol.intake.WorkShare;
import muster.protocol.node.Turn;
import org.junit.jupiter.api.Test;

class OverheardHeadsTest {
  private final Turn turn = new Turn(at(0));
  private final LongSummaryStatistics waitMillis = new LongSummaryStatistics();

  /** A unit is silent after 95 s, and its heartbeats are up to 35 s apart. */
  @Test
  void aHubThatGetsOneTickASecondHearsTenThousandUnitsBeforeTheyPassForSilent() {
    Head head = Head.sign(Hash.ZERO, SigningKey.fromSeed(new byte[32]), Entry.empty(1), 0);
    WorkShare share = new WorkShare(10, turn);
    OverheardHeads heads = new OverheardHeads(this::overhear, turn);

    for (long millis = 0; millis < 300_000; millis += 1_000) {
      turn.begin(at(millis));
      heads.tick(1_000);
      heads.add(Collections.nCopies(10_000 / 30, head), share);
    }

    assertThat(waitMillis.getMax()).isBetween(1L, 60_000L);
  }

  private long overhear(Head head, Moment arrivedAt) {
    waitMillis.accept(turn.now().millisSince(arrivedAt));
    return 0;
  }

  private static Moment at(long millis) {
    return new Moment(millis * 1_000_000, millis);
  }
}
