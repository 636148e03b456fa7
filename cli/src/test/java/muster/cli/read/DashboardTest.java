package muster.cli.read;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static muster.cli.read.RunningCluster.muster;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.Writer;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import muster.api.ApiJson;
import muster.cli.Commands;
import muster.cli.Main;
import muster.client.read.ApiAccess;
import muster.client.read.ChangeFilter;
import muster.client.read.ChangeStream;
import muster.client.read.Changes;
import muster.client.read.FeedCursor;
import muster.client.read.HubClient;
import muster.client.read.KeyDoubt;
import muster.client.read.ReadOptions;
import muster.client.read.Reading;
import muster.proof.crypto.Hash;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a dashboard asks of a running cluster: changes, kinds and contested keys. */
class DashboardTest {
  private static final ReadOptions FRESH = ReadOptions.RECENT.withFresh(RunningCluster.PATIENCE);
  private static final HttpClient HTTP = HttpClient.newHttpClient();

  @TempDir static Path temp;
  private static RunningCluster cluster;
  private static Path hub;

  @BeforeAll
  static void start() throws IOException {
    cluster = new RunningCluster(temp, 5);
    hub = cluster.folder.hub(0);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void pagesGiveEachNewRecordOnceWhicheverHubIsAsked() throws IOException {
    log(0, "paged", -5, 0);
    ChangeFilter filter = ChangeFilter.ofKind("paged").withLimit(7);
    Changes page = cluster.client(0).changes(filter, null, FRESH);
    assertThat(page.reading().results()).isEmpty();
    log(0, "paged", 0, 20);
    log(0, "other", 0, 20);
    log(1, "paged", 20, 40);

    List<Integer> values = new ArrayList<>();
    int asked = 0;
    do {
      page = cluster.client(++asked % 3).changes(filter, page.cursor(), FRESH);
      page.reading().results().forEach(record -> values.add(record.path("value").asInt()));
    } while (page.more());

    assertThat(page.reading().complete()).isTrue();
    assertThat(values).containsExactlyInAnyOrderElementsOf(IntStream.range(0, 40).boxed().toList());
    assertThat(values).filteredOn(value -> value < 20).isSorted();
  }

  @Test
  void aStreamOfAQuietKindIsWokenByItsOwnRecordsAlone() throws Exception {
    HubClient client = cluster.client(1);
    ChangeFilter filter = ChangeFilter.ofKind("quiet");
    List<ChangeStream> streams = new ArrayList<>();
    try {
      for (int follower = 0; follower < 50; follower++) {
        streams.add(client.follow(filter, null, ReadOptions.RECENT));
        streams.getLast().next();
      }
      long readsBefore = client.status().counters().reads();
      long startNanos = System.nanoTime();
      for (int batch = 0; batch < 10; batch++) {
        log(0, "busy", 100 * batch, 100 * batch + 100);
        Thread.sleep(300);
      }
      long reads = client.status().counters().reads() - readsBefore;
      long heartbeats = 1 + (System.nanoTime() - startNanos) / 8_000_000_000L;
      assertThat(reads).isLessThanOrEqualTo(streams.size() * (2 + heartbeats));

      log(1, "quiet", 7, 8);
      Set<String> cursors = new HashSet<>();
      for (ChangeStream stream : streams) {
        Changes page =
            RunningCluster.eventually(stream::next, one -> !one.reading().results().isEmpty());
        assertThat(page.reading().results())
            .extracting(row -> row.path("value").asInt())
            .containsExactly(7);
        cursors.add(page.reading().cursor());
      }
      assertThat(cursors)
          .as("one token's followers have one cursor, and so share pages")
          .hasSize(1);
    } finally {
      for (ChangeStream stream : streams) {
        stream.close();
      }
    }
  }

  @Test
  void followGoesOnThroughARestartUntilItsTokenIsRevoked() throws Exception {
    Path access = temp.resolve("follower.json");
    Path followed = cluster.folder.hub(2);
    Path cursor = temp.resolve("follow.cursor");
    muster("token", "add", followed, "--name", "follower", "--kind", "live", "-o", access)
        .exitedWith(0);
    log(0, "live", 0, 2);
    var following =
        CompletableFuture.supplyAsync(
            () ->
                muster(
                    "query",
                    access,
                    "--kind",
                    "live",
                    "--follow",
                    "--fresh",
                    "60s",
                    "--cursor",
                    cursor),
            task -> Thread.ofPlatform().start(task));
    awaitCaughtUp(cursor);
    log(0, "live", 2, 4);
    awaitCaughtUp(cursor);

    cluster.hub(2).close();
    log(1, "live", 4, 6);
    cluster.start(2, UnaryOperator.identity());
    awaitCaughtUp(cursor);
    muster("token", "revoke", followed, "--name", "follower").exitedWith(0);

    var ran = following.get(60, TimeUnit.SECONDS).exitedWith(1);
    assertThat(ran.err()).contains("trying again", "revoked");
    assertThat(
            Pattern.compile("(\\d+), from u")
                .matcher(ran.out())
                .results()
                .map(found -> found.group(1)))
        .containsExactly("0", "1", "2", "3", "4", "5");
  }

  @Test
  void followGoesOnWhileEitherFileOfItsTokenCannotBeRead() throws Exception {
    Path access = temp.resolve("patient.json");
    Path cursor = temp.resolve("patient.cursor");
    muster("token", "add", hub, "--name=patient", "--kind=live2", "-o", access).exitedWith(0);
    var err = new StringWriter();
    String[] words = {"query", "" + access, "--kind=live2", "--follow", "--cursor=" + cursor};
    var following =
        CompletableFuture.supplyAsync(
            () ->
                Main.run(
                    Commands.product(),
                    new PrintWriter(Writer.nullWriter()),
                    new PrintWriter(err),
                    words),
            task -> Thread.ofPlatform().daemon().start(task));
    RunningCluster.eventually(() -> Files.exists(cursor), exists -> exists);
    Path token = hub.resolve("tokens/patient");
    Path kept = Files.copy(token, temp.resolve("patient.token"));

    Path aside = Files.move(access, temp.resolve("patient.aside"));
    Files.move(Files.createSymbolicLink(temp.resolve("link"), temp), token, ATOMIC_MOVE);
    RunningCluster.eventually(
        () -> following.isDone() || err.toString().contains("trying again"), told -> told);
    // It tries each second, and says nothing of a further failure.
    Thread.sleep(1500);
    Files.move(kept, token, ATOMIC_MOVE);
    Files.move(aside, access);

    assertThat(following).as(err.toString()).isNotDone();
    String before = Files.readString(cursor);
    log(0, "live2", 0, 1);
    RunningCluster.eventually(() -> Files.readString(cursor), now -> !now.equals(before));
    muster("token", "revoke", hub, "--name=patient").exitedWith(0);
    assertThat(following.get(60, TimeUnit.SECONDS)).isEqualTo(1);
  }

  @Test
  void aListOfDoubtsThatIsCutShortNamesEachKindThatHasMore() throws IOException {
    FeedCursor start = cluster.client(0).changes(ChangeFilter.ALL, null, FRESH).cursor();
    String taken = "{'kind':'%1$s','key':'k%2$d','op':'add','value':%3$d,'id':'take:%1$s%2$d'}";
    List<String> lines = new ArrayList<>();
    for (int key = 0; key < 110; key++) {
      lines.add(taken.formatted("tents", key, -1));
    }
    lines.addAll(List.of(taken.formatted("tins", 0, 1), taken.formatted("towels", 0, -1)));
    cluster.saveInVersion1(1, lines.toArray(String[]::new));

    assertThat(cluster.client(0).changes(ChangeFilter.ALL, start, FRESH).reading().doubts())
        .filteredOn(doubt -> doubt.cause() == KeyDoubt.Cause.MORE)
        .extracting(KeyDoubt::kind)
        .containsExactly("tents", "towels");
  }

  @Test
  void aCursorFileOrAProofSaysWhereToGoOnAtAnotherHub() throws IOException {
    Path cursor = temp.resolve("runs.cursor");
    Path proof = temp.resolve("runs.proof");
    log(2, "runs", 0, 1);
    muster("prove", hub, "--fresh", "60s", "-o", proof).exitedWith(0);
    assertThat(
            muster("query", hub, "--kind", "runs", "--fresh", "60s", "--cursor", cursor)
                .exitedWith(0)
                .out())
        .contains("k 0, from u2");
    log(2, "runs", 1, 2);

    for (List<Object> since :
        List.of(List.<Object>of("--since", proof), List.<Object>of("--cursor", cursor))) {
      JsonNode page =
          muster(
                  "query",
                  cluster.folder.hub(1),
                  "--kind",
                  "runs",
                  "--fresh",
                  "60s",
                  "--json",
                  since.getFirst(),
                  since.getLast())
              .exitedWith(0)
              .json();
      assertThat(page.path("results").findValuesAsText("value")).containsExactly("1");
    }
    assertThat(
            muster("query", hub, "--kind", "runs", "--fresh", "60s", "--cursor", cursor)
                .exitedWith(0)
                .out())
        .startsWith("copy complete");
    assertThat(muster("query", hub, "--cursor", proof).exitedWith(2).err()).contains("no cursor");
  }

  @Test
  void aNewProofMovesACursorFileAndTheSameOneDoesNot() throws IOException {
    Path cursor = temp.resolve("again.cursor");
    Path proof = temp.resolve("again.proof");
    Object[] goOn = {
      "query", hub, "--kind=again", "--fresh=60s", "--json", "--cursor", cursor, "--since", proof
    };
    muster("query", hub, "--kind=again", "--fresh=60s", "--cursor", cursor).exitedWith(0);

    for (int next = 0; next < 6; next += 3) {
      log(2, "again", next, next + 1);
      muster("query", hub, "--kind=again", "--fresh=60s", "-o", proof).exitedWith(0);
      for (int value : List.of(next + 1, next + 2)) {
        log(2, "again", value, value + 1);
        assertThat(muster(goOn).exitedWith(0).json().path("results").findValuesAsText("value"))
            .containsExactly(String.valueOf(value));
      }
    }
  }

  @Test
  void aNewReadThatGaveTheSameProofMovesACursorFileToo() throws IOException {
    Path cursor = temp.resolve("same.cursor");
    Path proof = temp.resolve("same.proof");
    Object[] goOn = {
      "query", hub, "--kind=same", "--fresh=60s", "--json", "--cursor", cursor, "--since", proof
    };
    muster("query", hub, "--kind=same", "--fresh=60s", "-o", proof).exitedWith(0);
    log(2, "same", 0, 1);

    for (int read = 1; read <= 2; read++) {
      Files.setLastModifiedTime(proof, FileTime.fromMillis(60_000L * read));
      assertThat(muster(goOn).exitedWith(0).json().path("results").findValuesAsText("value"))
          .containsExactly("0");
    }
  }

  @Test
  void aStreamGoesOnFromItsLastEventIdAndNamedOriginsMayReadIt() throws Exception {
    log(3, "events", 0, 1);
    String id =
        Objects.requireNonNull(
            cluster.client(1).changes(ChangeFilter.ALL, null, FRESH).reading().cursor());
    log(3, "events", 1, 2);
    String target = "/v1/changes/stream?kind=events&since=start&fresh_ms=60000";

    var reply =
        HTTP.send(
            request(target)
                .header("Origin", RunningCluster.ORIGIN)
                .header("Last-Event-ID", id)
                .build(),
            HttpResponse.BodyHandlers.ofLines());

    try (Stream<String> lines = reply.body()) {
      List<String> event = lines.limit(2).toList();
      assertThat(event.getFirst()).startsWith("id: ");
      assertThat(
              ApiJson.MAPPER
                  .readTree(event.getLast().substring("data: ".length()))
                  .path("results")
                  .findValuesAsText("value"))
          .containsExactly("1");
    }
    assertThat(reply.headers().firstValue("content-type")).contains("text/event-stream");
    assertThat(reply.headers().firstValue("access-control-allow-origin"))
        .contains(RunningCluster.ORIGIN);
    assertThat(preflight(RunningCluster.ORIGIN))
        .singleElement()
        .asString()
        .contains("authorization", "last-event-id");
    assertThat(preflight("https://elsewhere.example.org")).isEmpty();
    muster("up", cluster.folder.path(), "--api-origin", "*").exitedWith(2);
  }

  @Test
  void aCursorThatThisHubCannotFollowIsNeverCalledComplete() throws IOException {
    log(3, "ahead", 0, 1);
    FeedCursor now = cluster.client(0).changes(ChangeFilter.ALL, null, FRESH).cursor();
    List<List<FeedCursor.Prefix>> logs = new ArrayList<>(now.logs());
    logs.set(4, List.of(new FeedCursor.Prefix(1_000, 7)));

    Reading ahead =
        cluster
            .client(0)
            .changes(ChangeFilter.ALL, new FeedCursor(now.cluster(), 1, logs, false), FRESH)
            .reading();

    assertThat(ahead.provisional()).isTrue();
    assertThat(ahead.reasons().getLast()).contains("u3", "held back");
    assertThatThrownBy(
            () -> cluster.client(0).changes(ChangeFilter.ALL, FeedCursor.start(Hash.ZERO), FRESH))
        .hasMessageContaining("another cluster");
  }

  @Test
  void kindsAndContestedKeysAreListedWithinTheTokensKinds() throws IOException {
    String set = "{'kind':'%s','key':'%s','op':'set','value':%d}";
    cluster.save(
        0,
        set.formatted("road", "R1", 1),
        set.formatted("road", "R2", 1),
        set.formatted("ward", "W", 1));
    cluster.save(
        1,
        set.formatted("road", "R1", 1),
        set.formatted("road", "R2", 2),
        set.formatted("ward", "W", 2));
    cluster.save(2, set.formatted("ward", "W", 3));
    Path roads = temp.resolve("roads.json");
    Path proof = temp.resolve("contested.proof");
    muster("token", "add", hub, "--name", "roads", "--kind", "road", "-o", roads).exitedWith(0);

    JsonNode all =
        muster("query", hub, "--contested", "--fresh", "60s", "--json", "-o", proof)
            .exitedWith(0)
            .json();
    assertThat(all.path("results").findValuesAsText("key")).containsExactly("R2", "W");
    assertThat(all.at("/results/1/candidates").findValuesAsText("value"))
        .containsExactly("1", "2", "3");
    muster("verify", proof, "--trust", cluster.folder.trust(), "--audit", hub, "--full")
        .exitedWith(0);
    assertThat(
            muster("query", roads, "--contested", "--fresh", "60s", "--json")
                .exitedWith(0)
                .json()
                .path("results")
                .findValuesAsText("key"))
        .containsExactly("R2");
    assertThat(muster("kinds", hub).exitedWith(0).out().lines())
        .containsSubsequence("road", "ward");
    assertThat(muster("kinds", roads, "--json").exitedWith(0).json().path("kinds"))
        .hasToString("[\"road\"]");
    assertThat(muster("query", roads, "--kind", "ward", "--since", proof).exitedWith(1).err())
        .contains("reads only road");
  }

  @Test
  void aRevocationIsAnnouncedOnce() throws IOException {
    log(4, "stolen", 0, 1);
    FeedCursor before = cluster.client(0).changes(ChangeFilter.ALL, null, FRESH).cursor();
    Path change = temp.resolve("revoke.change");
    muster(
            "roster",
            "revoke",
            cluster.folder.authority(),
            "u4",
            "--hub",
            hub,
            "--keep",
            0,
            "-o",
            change)
        .exitedWith(0);
    muster("roster", "submit", hub, change).exitedWith(0);

    Changes page = cluster.client(1).changes(ChangeFilter.ALL, before, FRESH);

    assertThat(page.rosterChanged()).isTrue();
    assertThat(cluster.client(2).changes(ChangeFilter.ALL, page.cursor(), FRESH).rosterChanged())
        .isFalse();
  }

  private static void log(int unit, String kind, int from, int to) throws IOException {
    cluster.save(
        unit,
        IntStream.range(from, to)
            .mapToObj(
                value -> "{'kind':'%s','key':'k','op':'log','value':%d}".formatted(kind, value))
            .toArray(String[]::new));
  }

  private static void awaitCaughtUp(Path cursor) throws Exception {
    RunningCluster.eventually(
        () ->
            Files.exists(cursor)
                && cluster
                    .client(0)
                    .changes(
                        ChangeFilter.ofKind("live"),
                        FeedCursor.parse(Files.readString(cursor)),
                        FRESH)
                    .reading()
                    .results()
                    .isEmpty(),
        caughtUp -> caughtUp);
  }

  private static HttpRequest.Builder request(String target) throws IOException {
    ApiAccess access = ApiAccess.read(hub);
    return HttpRequest.newBuilder(URI.create(access.url() + target))
        .header("Authorization", "Bearer " + access.token());
  }

  /** The headers that a page from there may send. A browser asks this with no token. */
  private static List<String> preflight(String origin) throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(ApiAccess.read(hub).url() + "/v1/changes"))
            .method("OPTIONS", HttpRequest.BodyPublishers.noBody())
            .header("Origin", origin)
            .header("Access-Control-Request-Method", "GET")
            .build();
    return HTTP.send(request, HttpResponse.BodyHandlers.discarding())
        .headers()
        .allValues("access-control-allow-headers");
  }
}
