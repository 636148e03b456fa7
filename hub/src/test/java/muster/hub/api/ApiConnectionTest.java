package muster.hub.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.timeout.IdleStateEvent;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ApiConnectionTest {
  @Test
  void onlyAnIdleEventThatHasLookedAtTheOutputEndsAConnection(@TempDir Path hub)
      throws IOException {
    Router router = new Router(List.of(), new Tokens(hub));
    ApiMemory memory = new ApiMemory(ApiMemory.DEFAULT_BYTES);
    EmbeddedChannel channel =
        new EmbeddedChannel(
            new ApiConnection(
                router,
                Runnable::run,
                memory,
                new BodyLeases(memory),
                new UnauthenticatedConnections(_ -> true)));

    channel.pipeline().fireUserEventTriggered(IdleStateEvent.FIRST_ALL_IDLE_STATE_EVENT);
    assertThat(channel.isOpen()).isTrue();
    channel.pipeline().fireUserEventTriggered(IdleStateEvent.ALL_IDLE_STATE_EVENT);
    assertThat(channel.isOpen()).isFalse();
  }
}
