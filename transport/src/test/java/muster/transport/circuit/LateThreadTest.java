package muster.transport.circuit;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LateThreadTest {
  @Test
  void aThreadThatRunsFiveTimesASecondStillSendsAtItsRate() {
    Pacer pacer = new Pacer(500_000, 0);
    long sentBytes = 0;

    for (long micros = 0; micros <= 1_000_000; micros += 200_000) {
      pacer.refill(500_000, micros);
      for (; pacer.allows(); sentBytes += 1_000) {
        pacer.sent(1_000);
      }
      long _ = pacer.hold();
    }

    assertThat(sentBytes).isBetween(490_000L, 510_000L);
  }
}
