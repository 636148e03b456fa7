package muster.lab.large;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.Writer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import muster.cli.Commands;
import muster.cli.Main;
import muster.cli.cluster.ClusterFolder;
import muster.cli.shell.Exit;
import muster.client.read.ChangeFilter;
import muster.client.read.Changes;
import muster.client.read.FeedCursor;
import muster.client.read.HubClient;
import muster.client.read.Question;
import muster.client.read.ReadOptions;
import muster.proof.log.Frontier;
import muster.proof.log.Op;
import muster.proof.merge.Page;

/**
 * A dashboard, and a dispatcher whose token reads only sums and sets. A method that asks returns
 * the nanoseconds that it waited.
 */
final class DashboardReads {
  private static final Duration POLL = Duration.ofMillis(500);
  private static final String SUMS = Draw.series(Op.ADD, 0).kind();
  private static final String SETS = Draw.series(Op.SET, 0).kind();

  private final SoleHub hub;
  private final CheckingReader reader;
  private final Path dispatcher;
  private final Path narrowAccess;
  private final HubClient narrowClient;

  DashboardReads(SoleHub hub, CheckingReader reader, ClusterFolder cluster) throws IOException {
    this.hub = hub;
    this.reader = reader;
    this.dispatcher = cluster.unit(Writers.DISPATCHER);
    String name = "desk-" + System.currentTimeMillis();
    this.narrowAccess = cluster.path().resolve(name + ".json");
    muster(
        "token",
        "add",
        hub.folder().path(),
        "--name",
        name,
        "--kind",
        SUMS,
        "--kind",
        SETS,
        "-o",
        narrowAccess);
    this.narrowClient = HubClient.open(narrowAccess);
  }

  HubClient narrowClient() {
    return narrowClient;
  }

  /** Takes every page of one kind's changes since a frontier, and checks them. */
  long catchUp(Frontier since, String kind, String prefix) throws IOException {
    var filter = new ChangeFilter(kind, null, prefix, null, Page.MAX_LIMIT, false);
    FeedCursor cursor = FeedCursor.at(hub.folder().node().cluster(), since);
    List<JsonNode> listed = new ArrayList<>();
    long startNanos = System.nanoTime();
    Changes page;
    do {
      page = hub.client().changes(filter, cursor, ReadOptions.RECENT);
      listed.addAll(page.reading().results());
      cursor = page.cursor();
    } while (page.more());
    long tookNanos = System.nanoTime() - startNanos;
    reader.checkChanges(
        listed,
        since,
        reader.frontierOf(page.reading()),
        series -> series.kind().equals(kind) && series.key().startsWith(prefix));
    return tookNanos;
  }

  /** What a stream does between two events. */
  long poll() throws IOException {
    reader.prove();
    Frontier since = reader.proved();
    LockSupport.parkNanos(POLL.toNanos());
    // Or the shared proof may not yet have those records.
    hub.client().changes(ChangeFilter.ALL, null, CheckingReader.FRESH);
    return catchUp(since, SETS, "");
  }

  long kinds() throws IOException {
    long startNanos = System.nanoTime();
    List<JsonNode> kinds = narrowClient.kinds(null, ReadOptions.RECENT).results();
    long tookNanos = System.nanoTime() - startNanos;
    if (!kinds.stream()
        .map(kind -> kind.path("kind").asText())
        .toList()
        .equals(List.of(SUMS, SETS))) {
      throw new IllegalStateException("Wrong kinds: " + kinds);
    }
    return tookNanos;
  }

  /** It may have to wait for its kind's table, and longer than a command would. */
  long firstContested() throws IOException {
    long startNanos = System.nanoTime();
    hub.client()
        .query(
            Question.of(new Question.ContestedKeys(SETS, "")).withLimit(Page.MAX_LIMIT),
            ReadOptions.RECENT);
    return System.nanoTime() - startNanos;
  }

  long contested() throws IOException {
    return muster("query", hub.folder().path(), "--contested");
  }

  /** The whole command, up to its saved record, but without the start of a JVM. */
  long decide() throws IOException {
    return muster(
        "decide",
        dispatcher,
        "--hub",
        narrowAccess,
        "--ref",
        "T",
        "--fresh",
        "30s",
        "--require",
        SUMS + ":0:>=0",
        "--read",
        SETS + ":0");
  }

  private static long muster(Object... arguments) throws IOException {
    var err = new StringWriter();
    String[] words = Arrays.stream(arguments).map(Object::toString).toArray(String[]::new);
    long startNanos = System.nanoTime();
    int exitCode =
        Main.run(
            Commands.product(), new PrintWriter(Writer.nullWriter()), new PrintWriter(err), words);
    if (exitCode != Exit.DONE) {
      throw new IOException("muster " + words[0] + " exited with " + exitCode + ": " + err);
    }
    return System.nanoTime() - startNanos;
  }
}
