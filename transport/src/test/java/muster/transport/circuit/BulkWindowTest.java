package muster.transport.circuit;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A sender that always has more, 400 ms from the hub that asks. */
class BulkWindowTest {
  private static final int PIECE_BYTES = 1_000;

  private final BulkWindow window = new BulkWindow();
  private int flying;

  @Test
  void aLongQueueHoldsASenderBackButNeverStarvesIt() {
    assertThat(piecesInFlightAfter(30, 200)).isBetween(100, 150);
  }

  @Test
  void itDoublesInEachRoundOnceTheQueueIsGone() {
    int least = piecesInFlightAfter(30, 200);

    assertThat(piecesInFlightAfter(3, 0)).isGreaterThan(7 * least);
  }

  private int piecesInFlightAfter(int rounds, int queueMillis) {
    window.follow(queueMillis, 400);
    fill();
    for (int round = 0; round < rounds; round++) {
      for (int left = flying; left > 0; left--) {
        window.settled(PIECE_BYTES);
        flying--;
        fill();
      }
    }
    return flying;
  }

  private void fill() {
    for (; window.isOpen(); flying++) {
      window.sent(PIECE_BYTES);
    }
  }
}
