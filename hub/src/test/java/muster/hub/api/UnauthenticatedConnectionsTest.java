package muster.hub.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import muster.api.serve.UnauthenticatedConnections;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a client with no token can hold at a real server. */
class UnauthenticatedConnectionsTest {
  private static final String HEALTH = "GET /health HTTP/1.1\r\n";

  private final List<Socket> sockets = new ArrayList<>();
  private ApiServer server;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    server = ApiServer.start(folder, ApiListener.loopback(0), new StartingHub());
  }

  @AfterEach
  void stop() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
    server.close();
  }

  @Test
  void theOldestStrangerGivesWayAndAReaderKeepsItsPlace() throws IOException {
    String known = HEALTH + "Authorization: Bearer " + server.access().token() + "\r\n";
    Socket reader = send(known + "\r\n");
    assertThat(reader.getInputStream().read()).isPositive();
    Socket oldest = send("");
    for (int i = 0; i < UnauthenticatedConnections.MAX_CONNECTIONS; i++) {
      send("");
    }

    assertThat(untilClosed(oldest)).isEmpty();
    reader.getOutputStream().write((known + "Connection: close\r\n\r\n").getBytes(UTF_8));
    assertThat(untilClosed(reader)).contains("HTTP/1.1");
  }

  @Test
  void anUnknownExpectationGetsOneRefusal() throws IOException {
    assertThat(untilClosed(send((HEALTH + "Expect: x\r\n\r\n").repeat(3))))
        .containsOnlyOnce("HTTP/1.1 417");
  }

  @Test
  void manyShortHeadersAreRefusedBeforeTheyEnd() throws IOException {
    assertThat(untilClosed(send(HEALTH + "a:b\r\n".repeat(200)))).contains("128 headers");
  }

  @Test
  void aStrangerCannotQueueRequests() throws IOException {
    assertThat(untilClosed(send((HEALTH + "\r\n").repeat(3)))).isEmpty();
  }

  private Socket send(String text) throws IOException {
    URI url = URI.create(server.access().url());
    Socket socket = new Socket(url.getHost(), url.getPort());
    sockets.add(socket);
    socket.setSoTimeout(30_000);
    socket.getOutputStream().write(text.getBytes(UTF_8));
    return socket;
  }

  private static String untilClosed(Socket socket) throws IOException {
    try {
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    } catch (SocketException reset) {
      return "";
    }
  }
}
