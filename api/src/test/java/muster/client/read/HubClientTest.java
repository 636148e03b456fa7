package muster.client.read;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.sun.management.ThreadMXBean;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import muster.api.ApiJson;
import muster.io.address.AddressBook;
import muster.proof.crypto.Hash;
import okhttp3.OkHttpClient;
import okhttp3.Request;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class HubClientTest {
  private static final int CLAIMED_BYTES = 200 << 20;

  private final HttpServer hub;
  private final String url;

  HubClientTest() throws IOException {
    hub = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    url = "http://127.0.0.1:" + hub.getAddress().getPort();
  }

  @AfterEach
  void stop() {
    hub.stop(0);
  }

  @Test
  void aLengthThatTheHubOnlyClaimsTakesNoMemory() throws IOException {
    HubClient client =
        clientOf(exchange -> {
          exchange.sendResponseHeaders(200, 0);
          try (var reply = new DataOutputStream(exchange.getResponseBody())) {
            reply.writeInt(CLAIMED_BYTES);
            reply.writeInt(0);
          }
        });
    var memory = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = memory.getCurrentThreadAllocatedBytes();
    assertThatIOException()
        .isThrownBy(() -> client.prove(ReadOptions.RECENT))
        .withMessageContaining("ends too early");
    assertThat(memory.getCurrentThreadAllocatedBytes() - before).isLessThan(CLAIMED_BYTES / 4);
  }

  @Test
  void aLongQuestionIsAwaitedWhileItsHubAnswersOthers() throws IOException {
    Duration timeout = Duration.ofSeconds(3);
    var probes = new Semaphore(0);
    byte[] label =
        ApiJson.MAPPER.writeValueAsBytes(
            Reading.unsigned(
                Reading.PROVISIONAL,
                "h0",
                "",
                null,
                List.of(),
                Reading.Gaps.of(List.of(), null, null),
                null));
    hub.setExecutor(task -> Thread.ofVirtual().start(task));
    clientOf(exchange -> {
      if (exchange.getRequestURI().getPath().equals("/v1/query")) {
        // Three probes are sent in each timeout, so this is five timeouts.
        probes.acquireUninterruptibly(15);
      }
      probes.release();
      exchange.sendResponseHeaders(200, 0);
      try (var reply = new DataOutputStream(exchange.getResponseBody())) {
        reply.writeInt(label.length);
        reply.writeInt(0);
        reply.write(label);
      }
    });
    HubClient client = new HubClient(new ApiAccess(url, "token", null), timeout);
    Question question = Question.of(new Question.ContestedKeys("road", "").whole());

    assertThat(client.query(question, ReadOptions.RECENT).hub()).isEqualTo("h0");
  }

  @Test
  void aLongQuestionIsGivenUpOnceItsHubFailsItsProbes() throws IOException {
    var probes = new AtomicInteger();
    clientOf(exchange -> {
      if (exchange.getRequestURI().getPath().equals("/health")) {
        probes.incrementAndGet();
        exchange.sendResponseHeaders(503, -1);
        exchange.close();
      }
    });
    HubClient client = new HubClient(new ApiAccess(url, "token", null), Duration.ofSeconds(1));
    Question question = Question.of(new Question.ContestedKeys("road", ""));

    assertThatIOException()
        .isThrownBy(() -> client.query(question, ReadOptions.RECENT))
        .withMessageContaining("No answer from the hub");
    assertThat(probes).hasValueLessThanOrEqualTo(3);
  }

  @Test
  @Timeout(120)
  void orAfterTwentyTimeoutsThoughItsHubPassesThem() throws IOException {
    var probes = new AtomicInteger();
    clientOf(exchange -> {
      if (exchange.getRequestURI().getPath().equals("/health")) {
        probes.incrementAndGet();
        exchange.sendResponseHeaders(200, -1);
        exchange.close();
      }
    });
    HubClient client = new HubClient(new ApiAccess(url, "token", null), Duration.ofMillis(500));
    Question question = Question.of(new Question.ContestedKeys("road", ""));

    assertThatIOException()
        .isThrownBy(() -> client.query(question, ReadOptions.RECENT))
        .withMessageContaining("No answer from the hub");
    assertThat(probes).hasValueLessThanOrEqualTo(3 * 20);
  }

  @Test
  void requestsBeyondAHubsLineWaitAtTheReaderAndAreAllAnswered() throws Exception {
    var warm = new CompletableFuture<Void>();
    var arrived = new AtomicInteger();
    hub.setExecutor(task -> Thread.ofVirtual().start(task));
    clientOf(exchange -> {
      arrived.incrementAndGet();
      warm.join();
      exchange.sendResponseHeaders(200, -1);
      exchange.close();
    });
    var connection = new HubConnection(new ApiAccess(url, "token", null), Duration.ofMinutes(5));
    Callable<byte[]> read =
        () -> HubReplies.whole(connection.open("/health", Map.of(), null, Duration.ZERO));
    List<FutureTask<byte[]>> reads = new ArrayList<>();
    while (reads.size() < HubConnection.MAX_UNANSWERED + 20) {
      reads.add(new FutureTask<>(read));
      int before = arrived.get();
      Thread reader = Thread.ofVirtual().start(reads.getLast());
      while (arrived.get() == before && !isInLine(reader)) {
        LockSupport.parkNanos(100_000);
      }
    }

    assertThat(arrived).hasValue(HubConnection.MAX_UNANSWERED);
    // A hub keeps a cited proof for only seconds, so a request for one passes them.
    reads.add(new FutureTask<>(() -> ReadRequests.proofAt(connection, "00")));
    Thread fetcher = Thread.ofVirtual().start(reads.getLast());
    while (arrived.get() == HubConnection.MAX_UNANSWERED) {
      assertThat(isInLine(fetcher)).isFalse();
      LockSupport.parkNanos(100_000);
    }
    warm.complete(null);
    assertThat(reads).allSatisfy(one -> assertThat(one).succeedsWithin(Duration.ofMinutes(5)));
  }

  private static boolean isInLine(Thread reader) {
    return reader.getState() == Thread.State.TIMED_WAITING
        && Arrays.stream(reader.getStackTrace())
            .anyMatch(frame -> frame.getClassName().equals(Semaphore.class.getName()));
  }

  @Test
  void anInterruptIsAnIoExceptionAndIsNotForgotten() throws IOException {
    HubClient client = clientOf(exchange -> exchange.sendResponseHeaders(503, -1));
    Thread.currentThread().interrupt();
    try {
      assertThatIOException().isThrownBy(client::status);
    } finally {
      assertThat(Thread.interrupted()).isTrue();
    }
  }

  @Test
  void aReplyThatBreaksOffNamesTheHubAndAWayOut() throws IOException {
    HubClient client =
        clientOf(exchange -> {
          exchange.sendResponseHeaders(200, 0);
          exchange.getResponseBody().write(0);
          exchange.getResponseBody().flush();
          throw new IOException("the hub dies");
        });
    assertThatIOException()
        .isThrownBy(() -> client.prove(ReadOptions.RECENT))
        .withMessageContainingAll(url, "broke off", "ask another hub");
  }

  @Test
  void aHubIsReachedAtItsSecondAddressAndThenWhileItsNameHangs() throws IOException {
    clientOf(exchange -> {
      exchange.getResponseHeaders().add("Connection", "close");
      exchange.sendResponseHeaders(200, 0);
      try (var reply = exchange.getResponseBody()) {
        reply.write(exchange.getRequestHeaders().getFirst("Host").getBytes(UTF_8));
      }
    });
    var answers = new ArrayDeque<InetAddress[]>();
    answers.add(
        new InetAddress[] {InetAddress.ofLiteral("127.0.0.2"), hub.getAddress().getAddress()});
    var testOver = new CompletableFuture<InetAddress[]>();
    var book = new AddressBook(_ -> answers.isEmpty() ? testOver.join() : answers.remove(), null);
    String host = "hub.test:" + hub.getAddress().getPort();
    var connection =
        new HubConnection(
            new ApiAccess("http://" + host, "token", null), HubClient.DEFAULT_TIMEOUT, book);

    for (int request = 0; request < 2; request++) {
      try (InputStream reply = connection.open("/", Map.of(), null, Duration.ZERO)) {
        assertThat(reply).hasContent(host);
      }
    }
    testOver.complete(new InetAddress[0]);
  }

  @Test
  void aBodyIsNotHeldBackForAnAcknowledgment() throws IOException {
    clientOf(exchange -> exchange.sendResponseHeaders(200, -1));
    var noDelay = new AtomicBoolean();
    OkHttpClient watched =
        new HubConnection(new ApiAccess(url, "token", null), HubClient.DEFAULT_TIMEOUT)
            .http()
            .newBuilder()
            .addNetworkInterceptor(chain -> {
              noDelay.set(chain.connection().socket().getTcpNoDelay());
              return chain.proceed(chain.request());
            })
            .build();

    watched.newCall(new Request.Builder().url(url).build()).execute().close();

    assertThat(noDelay).isTrue();
  }

  @Test
  void aQueryNamesWhatAHubOfTheLastReleaseWouldNotAssume() throws IOException {
    List<String> asked = new ArrayList<>();
    HubClient client =
        clientOf(exchange -> {
          asked.add(exchange.getRequestURI().getQuery());
          exchange.sendResponseHeaders(400, 0);
          try (var reply = exchange.getResponseBody()) {
            reply.write("{\"error\":\"Later.\"}".getBytes(UTF_8));
          }
        });
    Question doubts = Question.of(new Question.DoubtsOn("road", "R1")).canonicalOnly();

    assertThatIOException()
        .isThrownBy(() -> client.query(doubts, ReadOptions.RECENT))
        .withMessageContaining("Later.");
    assertThat(asked).hasSize(1);
    assertThat(asked.getFirst())
        .contains("query_version=", "abridged=true")
        .doesNotContain("causes");
  }

  @Test
  void aFileThatItsStatusDidNotFindIsNeverGivenAsCiphertext() throws IOException {
    HubClient client =
        clientOf(exchange -> {
          String asked = exchange.getRequestURI().toString();
          String file = asked.contains("open=true") ? "photo" : "ciphertext";
          exchange.sendResponseHeaders(200, 0);
          try (var reply = exchange.getResponseBody()) {
            reply.write(
                asked.contains("/status/")
                    ? ApiJson.MAPPER.writeValueAsBytes(
                        new AttachmentStatus(false, 0, 2, 1, null, null, null))
                    : file.getBytes(UTF_8));
          }
        });
    OutputStream out = OutputStream.nullOutputStream();

    assertThatIOException()
        .isThrownBy(() -> client.fetch(Hash.of("ciphertext".getBytes(UTF_8)), out))
        .withMessageContaining("Try again");
    assertThat(client.fetch(Hash.of("photo".getBytes(UTF_8)), out)).isEqualTo(5);
  }

  private HubClient clientOf(HttpHandler replies) throws IOException {
    hub.createContext("/", replies);
    hub.start();
    return new HubClient(new ApiAccess(url, "token", null), HubClient.DEFAULT_TIMEOUT);
  }
}
