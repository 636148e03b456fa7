package muster.cli.read;

import static muster.cli.read.RunningCluster.PATIENCE;
import static muster.cli.read.RunningCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import muster.api.mirror.MirrorRequest;
import muster.api.mirror.MirrorScope;
import muster.client.read.HubClient;
import muster.client.read.Question;
import muster.client.read.ReadOptions;
import muster.client.read.Reading;
import muster.client.read.ShortReply;
import muster.client.read.ShortRequest;
import muster.hub.read.ReadLimiter;
import muster.hub.read.Reads;
import muster.proof.codec.Bytes;
import muster.proof.crypto.Hash;
import muster.proof.merge.Keys;
import muster.proof.merge.Page;
import muster.proof.merge.Query;
import muster.proof.merge.QueryVersion;
import muster.proof.roster.Roster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Large reads that have made their answers and then wait, as for other hubs' signatures. */
class StalledReadsTest {
  private static final int READERS = 30;
  private static final int KEYS = 3;
  private static final int VALUE_BYTES = 700_000;

  /** What one token may hold, and one more read. */
  private static final long MAX_HELD_BYTES = 48 << 20;

  @TempDir static Path temp;
  private static RunningCluster cluster;
  private static HubClient client;

  private static final AtomicInteger TRIED = new AtomicInteger();
  private static final AtomicInteger STALLED = new AtomicInteger();
  private static volatile CountDownLatch stall = new CountDownLatch(0);

  @BeforeAll
  static void start() throws Exception {
    cluster = new RunningCluster(temp);
    cluster.hub(0).close();
    cluster.start(0, StalledReadsTest::stalling);
    String value = "x".repeat(VALUE_BYTES);
    cluster.save(
        0,
        IntStream.range(0, KEYS)
            .mapToObj(
                key -> "{'kind':'road','key':'R%d','op':'set','value':'%s'}".formatted(key, value))
            .toArray(String[]::new));
    cluster.awaitCurrent(0);
    client = cluster.client(0);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void mirrors() throws Exception {
    Roster roster = client.roster().getFirst().roster();
    Supplier<MirrorRequest> request =
        () ->
            new MirrorRequest(
                MirrorScope.parse(List.of("road")),
                roster.units().getFirst().id(),
                roster.entry(),
                Hash.random(new SecureRandom()),
                null,
                QueryVersion.LATEST);
    assertBoundedAndAllServed(
        2 * KEYS, () -> client.mirror(request.get(), patch -> patch.length > 0));
  }

  @Test
  void shortProofs() throws Exception {
    List<Bytes> queries =
        IntStream.range(0, 2 * KEYS)
            .mapToObj(i -> new Query.Values(Keys.one("road", "R" + i % KEYS), Page.first(1 + i)))
            .map(query -> Bytes.of(query.encode()))
            .toList();
    var request = new ShortRequest(queries, null, List.of(), false, false);
    assertBoundedAndAllServed(
        queries.size(),
        () ->
            client.proveShort(request, ReadOptions.RECENT.withFresh(PATIENCE), PATIENCE).outcome()
                instanceof ShortReply.Proved);
  }

  @Test
  void lists() throws Exception {
    AtomicInteger limit = new AtomicInteger(KEYS);
    assertBoundedAndAllServed(
        2 * 2,
        () -> {
          Question all = Question.ofPrefix("road", "").withLimit(limit.incrementAndGet());
          return client.query(all, ReadOptions.RECENT.withFresh(PATIENCE)).results().size() == 2;
        });
  }

  private static void assertBoundedAndAllServed(int valuesHeld, Callable<Boolean> read)
      throws Exception {
    TRIED.set(0);
    STALLED.set(0);
    stall = new CountDownLatch(1);
    try (var readers = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<Boolean>> served =
          IntStream.range(0, READERS).mapToObj(_ -> readers.submit(read)).toList();
      try {
        eventually(TRIED::get, tried -> tried >= READERS);
        assertThat((long) STALLED.get() * valuesHeld * VALUE_BYTES).isBetween(1L, MAX_HELD_BYTES);
        assertThat(client.query(Question.ofKey("road", "none"), ReadOptions.RECENT).results())
            .as("a small read with the same token passes them")
            .isEmpty();
      } finally {
        stall.countDown();
      }
      for (Future<Boolean> one : served) {
        assertThat(one.get()).isTrue();
      }
    }
  }

  private static Reads stalling(Reads real) {
    return (Reads)
        Proxy.newProxyInstance(
            Reads.class.getClassLoader(),
            new Class<?>[] {Reads.class},
            (_, method, arguments) -> {
              Object answer;
              try {
                answer = method.invoke(real, arguments);
              } catch (InvocationTargetException e) {
                TRIED.incrementAndGet();
                throw e.getCause();
              }
              if (answer instanceof byte[]
                  || answer instanceof ShortReply
                  || (answer instanceof Reading page && !page.results().isEmpty())) {
                STALLED.incrementAndGet();
                TRIED.incrementAndGet();
                try (var _ = ReadLimiter.lend()) {
                  stall.await();
                }
              }
              return answer;
            });
  }
}
