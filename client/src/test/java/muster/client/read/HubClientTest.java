package muster.client.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.sun.management.ThreadMXBean;
import com.sun.net.httpserver.HttpServer;
import java.io.DataOutputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import org.junit.jupiter.api.Test;

class HubClientTest {
  private static final int CLAIMED_BYTES = 200 << 20;

  @Test
  void aLengthThatTheHubOnlyClaimsTakesNoMemory() throws IOException {
    HttpServer hub =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    hub.createContext(
        "/",
        exchange -> {
          exchange.sendResponseHeaders(200, 0);
          try (var reply = new DataOutputStream(exchange.getResponseBody())) {
            reply.writeInt(CLAIMED_BYTES);
            reply.writeInt(0);
          }
        });
    hub.start();
    try {
      var access = new ApiAccess("http://127.0.0.1:" + hub.getAddress().getPort(), "token", null);
      var client = new HubClient(access, HubClient.DEFAULT_TIMEOUT);
      var memory = (ThreadMXBean) ManagementFactory.getThreadMXBean();
      long before = memory.getCurrentThreadAllocatedBytes();
      assertThatIOException()
          .isThrownBy(() -> client.prove(ReadOptions.RECENT))
          .withMessageContaining("ends too early");
      assertThat(memory.getCurrentThreadAllocatedBytes() - before).isLessThan(CLAIMED_BYTES / 4);
    } finally {
      hub.stop(0);
    }
  }
}
