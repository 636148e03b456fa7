package muster.hub.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.timeout.IdleStateEvent;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import muster.api.serve.UnauthenticatedConnections;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ApiConnectionTest {
  @TempDir private Path hub;

  @Test
  void onlyAnIdleEventThatHasLookedAtTheOutputEndsAConnection() throws IOException {
    EmbeddedChannel channel = toAHubThatNeverFinishes();

    channel.pipeline().fireUserEventTriggered(IdleStateEvent.FIRST_ALL_IDLE_STATE_EVENT);
    assertThat(channel.isOpen()).isTrue();
    channel.pipeline().fireUserEventTriggered(IdleStateEvent.ALL_IDLE_STATE_EVENT);
    assertThat(channel.isOpen()).isFalse();
  }

  @Test
  void aReaderThatWaitsForTheHubIsKeptAndOneThatTakesNothingIsNot() throws IOException {
    EmbeddedChannel channel = toAHubThatNeverFinishes();
    channel.writeInbound(
        new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/v1/query"));

    channel.pipeline().fireUserEventTriggered(IdleStateEvent.ALL_IDLE_STATE_EVENT);
    assertThat(channel.isOpen()).isTrue();
    var _ = channel.write(Unpooled.wrappedBuffer(new byte[10]));
    channel.pipeline().fireUserEventTriggered(IdleStateEvent.ALL_IDLE_STATE_EVENT);
    assertThat(channel.isOpen()).isFalse();
  }

  private EmbeddedChannel toAHubThatNeverFinishes() throws IOException {
    Router router = new Router(List.of(), new Tokens(hub));
    ApiMemory memory = new ApiMemory(ApiMemory.DEFAULT_BYTES);
    BodyLeases bodies = new BodyLeases(memory);
    return new EmbeddedChannel(
        bodies,
        new ApiConnection(
            router, _ -> {}, memory, bodies, new UnauthenticatedConnections(_ -> true)));
  }
}
