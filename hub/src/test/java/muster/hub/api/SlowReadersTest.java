package muster.hub.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import muster.hub.index.Caller;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Readers that take nothing, send without end or hang up, against a real server. */
class SlowReadersTest {
  private static final int LARGE_BYTES = 12 << 20;

  @TempDir Path folder;
  private final List<Socket> sockets = new ArrayList<>();
  private final CountDownLatch waiting = new CountDownLatch(1);
  private final CountDownLatch waitEnded = new CountDownLatch(1);
  private ApiServer server;

  @BeforeEach
  void start() throws IOException {
    byte[] large = new byte[LARGE_BYTES];
    server =
        ApiServer.start(
            folder,
            ApiListener.loopback(0),
            new StartingHub(),
            Route.get("/large", Role.READ, Set.of(), _ -> Reply.binary(large)),
            Route.get("/small", Role.READ, Set.of(), _ -> Reply.binary(new byte[400_000])),
            Route.get(
                "/endless",
                Role.READ,
                Set.of(),
                _ ->
                    new Reply.Streamed(out -> {
                      while (true) {
                        out.write(large, 0, 1 << 20);
                      }
                    })),
            Route.get("/wait", Role.READ, Set.of(), _ -> waitForEver()));
  }

  @AfterEach
  void stop() throws IOException {
    hangUp();
    server.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"/large", "/endless"})
  void everyQueueThatAReaderCanFillIsBoundedInBytesAndFreedWhenItGoes(String path)
      throws Exception {
    List<String> statuses = new ArrayList<>();
    for (int i = 0; i < 40; i++) {
      statuses.add(status(ask("GET " + path, "")));
    }

    assertThat(statuses).startsWith("200").endsWith("503").containsOnly("200", "503");
    assertThat(server.heldBytes()).isLessThan(ApiMemory.DEFAULT_BYTES / 2);
    assertThat(status(ask("GET /small", ""))).isEqualTo("200");
    hangUp();
    awaitHeld(held -> held == 0);
    assertThat(status(ask("GET " + path, ""))).isEqualTo("200");
  }

  @Test
  void bodiesThatNeverArriveAreRefusedPastTheBoundAndFreedWhenTheirSendersGo() throws Exception {
    String header = "Content-Length: " + LARGE_BYTES + "\r\n";
    ask("POST /v1/prove", header);
    awaitHeld(held -> held > 0);

    assertThat(status(ask("POST /v1/prove", header))).isEqualTo("503");
    hangUp();
    awaitHeld(held -> held == 0);
  }

  @Test
  void aReaderThatHangsUpEndsItsWaitAndFreesWhatItPipelined() throws Exception {
    Socket socket = ask("GET /wait", "");
    socket
        .getOutputStream()
        .write((head("POST /v1/prove", "Content-Length: 1\r\n") + "x").getBytes(UTF_8));
    waiting.await();
    awaitHeld(held -> held > 0);

    hangUp();

    assertThat(waitEnded.await(60, TimeUnit.SECONDS)).isTrue();
    awaitHeld(held -> held == 0);
  }

  @Test
  void oneTokenLeavesRoomForAnotherHoweverItIsSpelled() {
    ApiMemory memory = new ApiMemory(1_000);
    String scheme = "Bearer ";
    while (memory.lease(scheme + "slow", 1) != null) {
      scheme += " ";
    }

    assertThat(memory.heldBytes()).isBetween(450L, 500L);
    assertThat(memory.lease("Bearer other", 30)).isNotNull();
  }

  @Test
  void aBodyInChunksIsChargedForWhatHasCome() throws Exception {
    Socket socket = ask("POST /v1/query", "Transfer-Encoding: chunked\r\n");
    socket.getOutputStream().write("3\r\nabc\r\n".getBytes(UTF_8));
    awaitHeld(bytes -> bytes > 0);
    assertThat(server.heldBytes()).isLessThan(100);
  }

  private Reply waitForEver() throws InterruptedException {
    waiting.countDown();
    try {
      return Caller.await(new SynchronousQueue<Reply>()::take);
    } finally {
      waitEnded.countDown();
    }
  }

  private Socket ask(String line, String headers) throws IOException {
    URI url = URI.create(server.access().url());
    Socket socket = new Socket();
    sockets.add(socket);
    socket.setReceiveBufferSize(4_096);
    socket.setSoTimeout(60_000);
    socket.connect(new InetSocketAddress(url.getHost(), url.getPort()));
    socket.getOutputStream().write(head(line, headers).getBytes(UTF_8));
    return socket;
  }

  private String head(String line, String headers) {
    return "%s HTTP/1.1\r\nAuthorization: Bearer %s\r\n%s\r\n"
        .formatted(line, server.access().token(), headers);
  }

  private static String status(Socket socket) throws IOException {
    return new String(socket.getInputStream().readNBytes(12), UTF_8).substring(9);
  }

  private void hangUp() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  private void awaitHeld(LongPredicate wanted) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(60);
    while (!wanted.test(server.heldBytes())) {
      assertThat(System.nanoTime() - deadlineNanos).as("%d held", server.heldBytes()).isNegative();
      Thread.sleep(5);
    }
  }
}
