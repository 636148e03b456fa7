package muster.hub.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import muster.protocol.runner.WorkOrder.Kind;
import org.junit.jupiter.api.Test;

class LoopInboxTest {
  private final BlockingQueue<String> done = new LinkedBlockingQueue<>();

  @Test
  void theLoopsTimersRunBetweenSlowMessagesWhichKeepTheirOrder() throws Exception {
    try (Threads threads = new Threads()) {
      LoopInbox inbox = threads.inbox();
      Runnable slow =
          () -> {
            var _ = threads.loop().schedule(() -> done.add("timer"), 0, TimeUnit.SECONDS);
            workFor(Duration.ofNanos(LoopInbox.TURN_NANOS + 1));
            done.add("first");
          };

      threads.onLoop(() -> {
        inbox.add(Kind.RECORDS, slow);
        inbox.add(Kind.RECORDS, () -> done.add("second"));
        inbox.add(Kind.RECORDS, () -> done.add("third"));
      });

      assertThat(List.of(done.take(), done.take(), done.take(), done.take()))
          .containsExactly("first", "timer", "second", "third");
    }
  }

  private static void workFor(Duration time) {
    for (long start = System.nanoTime(); System.nanoTime() - start < time.toNanos(); ) {
      Thread.onSpinWait();
    }
  }
}
