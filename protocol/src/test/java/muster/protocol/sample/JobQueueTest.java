package muster.protocol.sample;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class JobQueueTest {
  @Test
  void aHubThatAsksWithoutEndNeitherShutsOutNorHoldsUpAnother() {
    JobQueue jobs = new JobQueue();
    List<Integer> served = new ArrayList<>();
    for (int i = 0; i < 10_000; i++) {
      jobs.offer(7, () -> served.add(7));
    }

    assertThat(jobs.offer(2, () -> served.add(2))).isTrue();
    while (!jobs.isEmpty()) {
      jobs.remove().run();
    }

    assertThat(served).startsWith(7, 2, 7).hasSize(129);
  }
}
