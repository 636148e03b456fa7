package muster.transport.circuit;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SharedQueueTest {
  @Test
  void aRoundThatWaitsWeeksForAnotherPathStillEnds() {
    SharedQueue queue = new SharedQueue();
    SharedQueue.Slot lone = new SharedQueue.Slot();
    for (int left = Integer.MAX_VALUE; left > 0; left--) {
      queue.sample(lone, 0, 0);
    }

    queue.sample(new SharedQueue.Slot(), 0, 0);

    assertThat(queue.isTelling(2, 1_000_000)).isTrue();
  }
}
