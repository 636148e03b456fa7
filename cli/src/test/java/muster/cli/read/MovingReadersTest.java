package muster.cli.read;

import static muster.cli.read.RunningCluster.PATIENCE;
import static muster.cli.read.RunningCluster.eventually;
import static muster.cli.read.RunningCluster.muster;
import static muster.cli.read.RunningCluster.withLongerWaits;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.OutputStream;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import muster.client.read.ApiAccess;
import muster.client.read.ApiException;
import muster.client.read.ChangeFilter;
import muster.client.read.ChangeStream;
import muster.client.read.ClusterHubs;
import muster.client.read.HubClient;
import muster.client.read.Question;
import muster.client.read.ReadOptions;
import muster.client.read.Reading;
import muster.hub.read.Reads;
import muster.proof.crypto.Hash;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Readers with a cluster token, whose home is h0. */
class MovingReadersTest {
  private static final Question ROADS = Question.ofPrefix("road", "");

  @TempDir private Path work;
  private RunningCluster cluster;
  private Path desk;
  private final AtomicInteger queriesUntilFrozen = new AtomicInteger(Integer.MAX_VALUE);

  @BeforeEach
  void start() throws IOException {
    cluster = new RunningCluster(work);
    desk = work.resolve("desk.json");
    muster(
            "token",
            "add",
            authority(),
            "--name",
            "desk",
            "--role=audit",
            "--home",
            "h0",
            "-o",
            desk)
        .exitedWith(0);
    cluster.save(0, road(0));
    for (int hub = 0; hub < 3; hub++) {
      cluster.awaitCurrent(hub);
    }
  }

  @AfterEach
  void stopAll() {
    cluster.close();
  }

  @Test
  void theCommandsGoOnWithoutTheirHub() {
    cluster.hub(0).close();
    Path proof = work.resolve("roads.proof");

    assertThat(muster("query", desk, "--kind", "road", "-o", proof).exitedWith(0).out())
        .contains("R0");
    muster("query", desk, "--kind", "road", "--at", proof).exitedWith(0);
    muster(
            "verify",
            proof,
            "--trust",
            cluster.folder.path().resolve("trust.json"),
            "--audit",
            desk,
            "--full")
        .exitedWith(0);
    muster(
            "count",
            cluster.folder.unit(2),
            "--hub",
            desk,
            "--kind=supply",
            "--key=water",
            "--value=5")
        .exitedWith(0);
    muster("prove", desk, "-o", proof).exitedWith(0);
    assertThat(muster("kinds", desk).exitedWith(0).out()).contains("road");
    muster("status", desk).exitedWith(0);
    decide("--json").exitedWith(0);

    cluster.close();
    assertThat(muster("kinds", desk).exitedWith(1).err()).contains("Asked 3 hubs in vain");
  }

  @Test
  void aDecisionStartsAgainElsewhereIfItsHubFreezesBetweenTwoReads() throws IOException {
    freezeAfterQueries(1);

    decide("--one-hub").exitedWith(0);

    assertThat(queriesUntilFrozen).hasNegativeValue();
  }

  @Test
  void andIfItFreezesInTheOneRequestForAShortProof() throws IOException {
    freezeAfterQueries(0);
    // A fresh read is probed by a list of kinds, which the freeze does not reach.
    cluster.cutOff(0, true);

    assertThat(decide("--json").exitedWith(0).json().path("hub").asText()).isNotEqualTo("h0");
    assertThat(queriesUntilFrozen).hasNegativeValue();
  }

  @Test
  void aDecisionThatNoHubCanProveSearchesOnlyOnce() throws IOException {
    Set<String> askedElsewhere = ConcurrentHashMap.newKeySet();
    restartHolding(
        1,
        method -> {
          askedElsewhere.add(method);
          return new CountDownLatch(0);
        });
    cluster.awaitCurrent(1);
    cluster.hub(2).close();
    cluster.cutOff(0, true);
    askedElsewhere.clear();

    muster(
            "decide",
            cluster.folder.unit(2),
            "--hub",
            desk,
            "--ref",
            "t",
            "--require",
            "road:R0:state=open",
            "--fresh",
            "2s",
            "--dry-run")
        .exitedWith(1);

    assertThat(askedElsewhere).contains("proveShort").doesNotContain("query");
  }

  @Test
  void theLaterPagesOfAnAnswerComeFromAnotherHubAtTheSameFrontier() throws IOException {
    cluster.save(0, road(1), road(2));
    HubClient client = HubClient.open(desk, null, false);
    Reading first = client.query(ROADS.withLimit(2), ReadOptions.RECENT);
    cluster.save(0, road(3));
    stop(first.hub());

    Reading second =
        client.query(ROADS.withLimit(2).withCursor(first.cursor()), ReadOptions.RECENT);

    assertThat(keys(second)).containsExactly("R2");
    assertThat(second.root()).isEqualTo(first.root());
  }

  @Test
  void theCommandPrintsEachRowOnceThoughItsHubFreezesAfterAPage() throws IOException {
    cluster.save(
        0, IntStream.range(1, 10_100).mapToObj(MovingReadersTest::road).toArray(String[]::new));
    freezeAfterQueries(1);

    var answer =
        muster("query", desk, "--kind", "road", "--fresh", "60s", "--json").exitedWith(0).json();

    assertThat(answer.path("results"))
        .extracting(row -> row.path("key").asText())
        .hasSize(10_100)
        .doesNotHaveDuplicates();
  }

  @Test
  void aFeedNeitherSkipsNorRepeatsAsOneHubAfterAnotherStops() throws IOException {
    List<String> seen = new ArrayList<>();
    try (ChangeStream feed =
        HubClient.open(desk).follow(ChangeFilter.ALL, null, ReadOptions.RECENT)) {
      Reading page = feed.next().reading();
      for (int round = 0; round < 3; round++) {
        cluster.save(0, road(2 * round + 1));
        int stopped = stop(page.hub());
        cluster.save(0, road(2 * round + 2));
        while (!seen.contains("R" + (2 * round + 2))) {
          page = feed.next().reading();
          seen.addAll(keys(page));
        }
        cluster.start(stopped, UnaryOperator.identity());
        cluster.awaitCurrent(stopped);
      }
    }
    assertThat(seen).containsExactly("R1", "R2", "R3", "R4", "R5", "R6");
  }

  @Test
  void aReaderLeavesAHubThatIsCutOffAndIsToldOfRecordsThatOnlyThatHubHad() throws Exception {
    HubClient client = HubClient.open(desk);
    cluster.hub(1).close();
    cluster.hub(2).close();
    Path input = Files.writeString(work.resolve("one.jsonl"), road(1).replace('\'', '"'));
    muster("append", cluster.folder.unit(1), input, "--wait", "1s");
    withLongerWaits(
        wait -> muster("flush", cluster.folder.unit(1), wait).out(),
        out -> out.contains("accepted"));
    Reading alone =
        eventually(
            () -> client.query(ROADS, ReadOptions.RECENT.withFresh(Duration.ofMillis(100))),
            reading -> keys(reading).contains("R1"));
    assertThat(alone.hub()).isEqualTo("h0");
    cluster.cutOff(0, true);
    cluster.start(1, UnaryOperator.identity());
    cluster.start(2, UnaryOperator.identity());
    cluster.awaitCurrent(1);
    cluster.awaitCurrent(2);

    Reading moved = client.query(ROADS, ReadOptions.RECENT.withFresh(PATIENCE));

    assertThat(moved.hub()).isNotEqualTo("h0");
    assertThat(moved.provisional()).isTrue();
    assertThat(moved.reasons())
        .containsExactly("This hub lacks records that an earlier answer had: u1 #0.");
    assertThat(
            client
                .query(ROADS, ReadOptions.RECENT.withFresh(PATIENCE).withConfirmable(true))
                .reasons())
        .isEqualTo(moved.reasons());
    cluster.cutOff(0, false);
    assertThat(
            keys(
                eventually(
                    () -> client.query(ROADS, ReadOptions.RECENT),
                    reading -> reading.complete() && reading.gaps().unoffered().isEmpty())))
        .containsExactly("R0", "R1");
  }

  @Test
  void aPhotoIsFetchedElsewhereWhileTheHomeIsCutOff() throws IOException {
    cluster.cutOff(0, true);
    Path photo = Files.writeString(work.resolve("photo.jpg"), "a photo");
    cluster.save(0, "{'kind':'road','key':'R1','op':'set','value':1,'attach':['" + photo + "']}");
    Hash hash = Hash.of(Files.readAllBytes(photo));

    assertThat(HubClient.open(desk).attachmentStatus(hash, null).saved()).isTrue();
    cluster.hub(1).close();
    assertThat(HubClient.open(desk).fetchAsStored(hash, OutputStream.nullOutputStream()))
        .isEqualTo(7);
  }

  @Test
  void aRefusalThatOnlyAHubsClockExplainsIsAReasonToAskElsewhere() throws Exception {
    Path brief = work.resolve("brief.json");
    muster("token", "add", authority(), "--name=brief", "--all-kinds", "--expires=30d", "-o", brief)
        .exitedWith(0);
    try (var fast = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Thread.startVirtualThread(() -> {
        try (Socket asked = fast.accept()) {
          asked
              .getOutputStream()
              .write(
                  "HTTP/1.1 401 No\r\nDate: Fri, 01 Jan 2100 00:00:00 GMT\r\nContent-Length: 0\r\nConnection: close\r\n\r\n"
                      .getBytes(StandardCharsets.US_ASCII));
          asked.getInputStream().readAllBytes();
        } catch (IOException _) {
          // The client has hung up.
        }
      });
      var access =
          new ApiAccess(
              "http://127.0.0.1:" + fast.getLocalPort(), ApiAccess.read(brief).token(), null);

      assertThatThrownBy(new HubClient(access, PATIENCE)::status)
          .isInstanceOfSatisfying(
              ApiException.class, e -> assertThat(e.httpStatus()).isEqualTo(503));
    }
  }

  @Test
  void aHubThatIsBehindIsNeverCompleteForAReaderThatAFeedShowedMore() throws IOException {
    HubClient client = HubClient.open(desk);
    ReadOptions fresh = ReadOptions.RECENT.withFresh(PATIENCE);
    var start = client.changes(ChangeFilter.ALL, null, fresh).cursor();
    cluster.cutOff(2, true);
    cluster.save(0, road(1));
    assertThat(keys(client.changes(ChangeFilter.ALL, start, fresh).reading())).contains("R1");
    cluster.hub(0).close();
    cluster.hub(1).close();

    for (int read = 0; read < 3; read++) {
      Reading moved = client.query(ROADS, ReadOptions.RECENT);
      assertThat(moved.provisional()).isTrue();
      assertThat(moved.gaps().hubsNeeded())
          .as("hubs that a fresh read has yet to hear")
          .isPositive();
    }
  }

  @Test
  void aHubThatIsBehindCallsAKindThatItLacksProvisionalAndNotMisspelt() throws IOException {
    Path hub = cluster.folder.hub(0);
    muster("query", hub, "--kind=casualty", "--count", "--fresh=60s").exitedWith(2);
    cluster.hub(1).close();
    cluster.hub(2).close();

    muster("query", hub, "--kind=casualty", "--count", "--fresh=1s").exitedWith(3);
    muster("query", hub, "--kind=road", "--where=flooded=true", "--fresh=1s").exitedWith(3);
  }

  @Test
  void theLaterPagesOfAnAnswerOutlastARestartOfItsHub() throws IOException {
    cluster.save(0, road(1), road(2));
    HubClient client = HubClient.open(desk, null, false);
    Reading first = client.query(ROADS.withLimit(2), ReadOptions.RECENT.withFresh(PATIENCE));
    int hub = stop(first.hub());
    cluster.start(hub, UnaryOperator.identity());
    cluster.save(0, road(3));
    cluster.awaitCurrent(hub);

    Reading second =
        client.query(ROADS.withLimit(2).withCursor(first.cursor()), ReadOptions.RECENT);

    assertThat(keys(second)).containsExactly("R2");
  }

  @Test
  void aTokensFileFollowsTheRoster() throws IOException {
    Path change = work.resolve("change");
    muster("roster", "set", authority(), "h1", "--name", "harbour", "-o", change).exitedWith(0);
    muster("roster", "submit", cluster.folder.hub(0), change).exitedWith(0);

    muster("kinds", desk).exitedWith(0);

    assertThat(Objects.requireNonNull(ApiAccess.read(desk).cluster()).hubs())
        .extracting(ClusterHubs.Listed::name)
        .containsExactly("h0", "harbour", "h2");
    muster("kinds", desk).exitedWith(0);
  }

  private RunningCluster.Ran decide(String option) {
    return muster(
        "decide",
        option,
        cluster.folder.unit(2),
        "--hub",
        desk,
        "--ref",
        "truck-1",
        "--require",
        "road:R0:state=open",
        "--fresh",
        "60s");
  }

  /**
   * From then on, h0 keeps its connections open and answers no read. Until then no other hub does,
   * so the reader cannot leave h0 for being slow.
   */
  private void freezeAfterQueries(int queries) throws IOException {
    CountDownLatch frozen = new CountDownLatch(1);
    restartHolding(
        0,
        method -> {
          if (queriesUntilFrozen.addAndGet(method.matches("query|proveShort") ? -1 : 0) >= 0) {
            return new CountDownLatch(0);
          }
          frozen.countDown();
          return new CountDownLatch(1);
        });
    restartHolding(1, _ -> frozen);
    restartHolding(2, _ -> frozen);
    cluster.awaitCurrent(0);
    queriesUntilFrozen.set(queries);
  }

  private void restartHolding(int hub, Function<String, CountDownLatch> gateOfMethod)
      throws IOException {
    cluster.hub(hub).close();
    cluster.start(
        hub,
        real ->
            (Reads)
                Proxy.newProxyInstance(
                    Reads.class.getClassLoader(),
                    real.getClass().getInterfaces(),
                    (_, method, arguments) -> {
                      gateOfMethod.apply(method.getName()).await();
                      try {
                        return method.invoke(real, arguments);
                      } catch (InvocationTargetException e) {
                        throw Objects.requireNonNull(e.getCause());
                      }
                    }));
  }

  private int stop(String hub) {
    int index = Integer.parseInt(hub.substring(1));
    cluster.hub(index).close();
    return index;
  }

  private Path authority() {
    return cluster.folder.path().resolve("authority");
  }

  private static String road(int number) {
    return "{'kind':'road','key':'R" + number + "','op':'set','value':{'state':'open'}}";
  }

  private static List<String> keys(Reading reading) {
    return reading.results().stream().map(row -> row.path("key").asText()).toList();
  }
}
