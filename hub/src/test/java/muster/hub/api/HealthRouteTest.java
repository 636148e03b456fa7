package muster.hub.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import muster.hub.read.ReadLimiter;
import org.junit.jupiter.api.Test;

class HealthRouteTest {
  @Test
  void itFailsWhileAReadHangsAndAllCallersShareThatRead() throws Exception {
    var trials = new AtomicInteger();
    var begun = new CountDownLatch(1);
    var released = new CountDownLatch(1);
    var hanging =
        new StartingHub() {
          @Override
          public void requireServing() throws InterruptedException {
            trials.incrementAndGet();
            begun.countDown();
            released.await();
          }
        };
    var health = new HealthRoute(hanging, ReadLimiter.ofThisMachine(), null, Duration.ofMillis(1));

    for (int caller = 0; caller < 100; caller++) {
      assertThatThrownBy(health::answer).hasMessageContaining("reads do not finish");
    }
    begun.await();
    assertThat(trials).hasValue(1);
    released.countDown();
  }
}
