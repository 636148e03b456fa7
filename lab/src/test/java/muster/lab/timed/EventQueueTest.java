package muster.lab.timed;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class EventQueueTest {
  @Test
  void eventsComeOutAsAStableSortWouldGiveThem() {
    record Added(long nanos, int order) {}
    SplittableRandom random = new SplittableRandom(1);
    EventQueue queue = new EventQueue();
    List<Added> waiting = new ArrayList<>();
    List<Added> ran = new ArrayList<>();
    for (int order = 0; order < 5_000; order++) {
      Added added = new Added(random.nextInt(-20, 20), order);
      waiting.add(added);
      queue.add(added.nanos(), () -> ran.add(added));
      waiting.sort(Comparator.comparingLong(Added::nanos));
      while (!waiting.isEmpty() && random.nextInt(100) < 48) {
        queue.removeFirst().run();
        assertThat(ran.getLast()).isEqualTo(waiting.removeFirst());
      }
    }
  }
}
