package muster.client.read;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import muster.api.ApiJson;
import muster.proof.codec.Bytes;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;
import muster.proof.crypto.Signature;
import muster.proof.file.Attestation;
import muster.proof.file.Label;
import org.junit.jupiter.api.Test;

/** What a client learns of one hub must not be held true of another. */
class ReadRequestsTest {
  private static final ReadOptions FRESH = ReadOptions.RECENT.withFresh(Duration.ofSeconds(1));

  private final ReadRequests reads = new ReadRequests();

  @Test
  void theSlowClockOfOneHubHidesNoPauseOfAnother() throws IOException {
    try (var right = new MockHub(Duration.ZERO);
        var slow = new MockHub(Duration.ofHours(2))) {
      reads.prove(right.connection, FRESH);
      reads.prove(slow.connection, FRESH);

      right.pause(Duration.ofHours(1));

      assertThat(reads.prove(right.connection, ReadOptions.RECENT).reasons())
          .anyMatch(reason -> reason.contains("may have been paused"));
      assertThat(reads.prove(slow.connection, ReadOptions.RECENT).complete()).isTrue();
      assertThat(slow.lastQuery).doesNotContain("fresh_ms");
    }
  }

  @Test
  void aFastClockHidesNoPause() throws IOException {
    try (var fast = new MockHub(Duration.ofHours(-2))) {
      assertThat(reads.prove(fast.connection, ReadOptions.RECENT).complete()).isTrue();
      assertThat(fast.lastQuery).doesNotContain("fresh_ms");

      fast.pause(Duration.ofHours(1));

      assertThat(reads.prove(fast.connection, ReadOptions.RECENT).provisional()).isTrue();
    }
  }

  /** After a pause it has no peers, and still takes its last evidence for new. */
  private static final class MockHub implements AutoCloseable {
    private static final byte[] PROOF = {1};

    final HubConnection connection;
    volatile String lastQuery = "";
    private final HttpServer server;
    private volatile Duration lag;
    private volatile boolean hasPeers = true;

    MockHub(Duration lag) throws IOException {
      this.lag = lag;
      server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
      server.createContext("/", this::answer);
      server.start();
      String url = "http://127.0.0.1:" + server.getAddress().getPort();
      connection = new HubConnection(new ApiAccess(url, "token", null), HubClient.DEFAULT_TIMEOUT);
    }

    synchronized void pause(Duration time) {
      lag = lag.plus(time);
      hasPeers = false;
    }

    private void answer(HttpExchange exchange) throws IOException {
      lastQuery = exchange.getRequestURI().getQuery();
      exchange.sendResponseHeaders(200, 0);
      try (var reply = new DataOutputStream(exchange.getResponseBody())) {
        byte[] json = reading(hasPeers || !lastQuery.contains("fresh_ms"));
        reply.writeInt(json.length);
        reply.writeInt(PROOF.length);
        reply.write(json);
        reply.write(PROOF);
      }
    }

    private byte[] reading(boolean complete) throws IOException {
      long timeMillis = System.currentTimeMillis() - lag.toMillis();
      Label label = complete ? Label.COMPLETE : Label.PROVISIONAL;
      Signature none = Signature.of(new byte[Signature.BYTES]);
      Encoder signed = new Encoder();
      new Attestation(0, Hash.ZERO, Hash.ZERO, label, 0, timeMillis, Bytes.EMPTY, Hash.ZERO, none)
          .write(signed);
      return ApiJson.MAPPER.writeValueAsBytes(
          Map.of(
              "status",
              complete ? Reading.COMPLETE : Reading.PROVISIONAL,
              "hubs_needed",
              0,
              "reasons",
              List.of(),
              "evidence",
              new Evidence("", 0, signed.toByteArray(), null, null, null, null)));
    }

    @Override
    public void close() {
      server.stop(0);
    }
  }
}
