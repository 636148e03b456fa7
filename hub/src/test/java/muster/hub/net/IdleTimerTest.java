package muster.hub.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.Test;

class IdleTimerTest {
  @Test
  void theTimeThatADialTookIsNoSilenceOfTheHandshake() {
    IdleTimer timer = new IdleTimer();
    timer.age(4_000);

    new EmbeddedChannel(timer).finishAndReleaseAll();
    timer.age(4_000);

    assertThat(timer.sinceReadMillis()).isEqualTo(4_000);
  }
}
