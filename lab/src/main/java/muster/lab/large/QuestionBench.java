package muster.lab.large;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import muster.cli.Exit;
import muster.cli.Output;
import muster.cli.cluster.ClusterFolder;
import muster.cli.cluster.FreePorts;
import muster.client.read.HubClient;
import muster.client.read.Question;
import muster.client.read.ReadOptions;
import muster.client.read.Reading;
import muster.client.read.Words;
import muster.hub.HubFolder;
import muster.io.folder.ClusterPlan;
import muster.proof.field.Circle;
import muster.proof.field.ValueFields;
import muster.proof.log.Op;
import muster.proof.merge.Comparison;
import muster.proof.merge.Filter;
import muster.proof.merge.Grouping;
import muster.proof.merge.Page;
import muster.testkit.DiskCopies;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code muster time-questions}. */
@Command(
    name = "time-questions",
    showDefaultValues = true,
    description =
        "Fill one hub, and time filters and counts beside sqlite3. Checks each against it.")
public final class QuestionBench implements Callable<Integer> {
  private static final int PARTS = 10;
  private static final int ROAD_REPORTS = 200_000;
  private static final int REPEATS = 7;
  private static final Question CASUALTIES = Question.ofPrefix("casualty", "");
  private static final Question BY_TWO =
      CASUALTIES.counted(new Grouping(List.of("district", "severity"), null));

  /**
   * {@code sql} gives the keys of a list or the rows of a count, and is null if SQLite lacks those
   * records.
   */
  private record Trial(String name, Question question, @Nullable String sql) {}

  @Parameters(paramLabel = "DIR", description = "A new folder, which is deleted afterwards.")
  private Path folder;

  @Option(
      names = "--records",
      paramLabel = "N",
      description = "Those of other kinds, as in large-store.")
  private long records = 49_000_000;

  @Option(names = "--bytes", paramLabel = "N", description = "The payload of each of those.")
  private int payloadBytes = 16;

  @Option(names = "--rows", paramLabel = "N", description = "The casualties.")
  private long rows = 1_000_000;

  @Option(names = "--set", description = "Write the casualties with the op set, and not log.")
  private boolean asSet;

  @Option(names = "--seed", paramLabel = "N", description = "Picks their values.")
  private long seed = 1;

  @Option(
      names = "--peak-s",
      paramLabel = "N",
      description = "Seconds of each spell of peak writes, with and without questions.")
  private int peakSeconds = 10;

  @Mixin private Output output;

  private final long nowMillis = System.currentTimeMillis();

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    ClusterPlan plan = LargeStoreCommand.plan(FreePorts.consecutive(1));
    Path hubFolder = ClusterFolder.create(folder, plan, "h0"::equals).hub(0);
    try (SoleHub hub = new SoleHub(HubFolder.open(hubFolder));
        SurveyRows survey = new SurveyRows(folder, seed, nowMillis)) {
      hub.start();
      Writers writers = new Writers(plan, hub, new ExpectedAnswers(), payloadBytes);
      for (int part = 0; part < PARTS; part++) {
        writers.fillTo(writers.records() + records / PARTS);
        writers.fillTo(writers.records() + ROAD_REPORTS / PARTS, survey.roads(part, PARTS));
        writers.fillTo(
            writers.records() + rows / PARTS,
            survey.casualties(asSet ? Op.SET : Op.LOG, part, PARTS));
      }
      survey.load();
      print(
          "%,d records. Milliseconds: first, median, worst of the rest; SQLite's best.",
          writers.records());
      hub.client().prove(CheckingReader.FRESH);
      for (Trial trial : trials()) {
        time(trial, hub.client(), survey);
      }
      for (int first = 4; first < 8; first++) {
        hub.dropCachedFiles();
        time(
            new Trial(
                "A page of reports, from disk",
                Question.ofPrefix(Draw.series(Op.LOG, 0).kind(), "" + first),
                null),
            hub.client(),
            survey);
      }
      print(
          "Most resident memory: %s",
          Words.megabytes(hub.client().status().counters().peakRssBytes()));
      for (int spell = 0; spell < 7 && peakSeconds > 0; spell++) {
        writeAtPeak(writers, hub.client(), spell % 2 == 1);
      }
      hub.kill();
      hub.start();
      hub.awaitIndex(0);
      time(new Trial("Count by two, just restarted", BY_TWO, null), hub.client(), survey);
    } finally {
      DiskCopies.delete(folder);
    }
    return Exit.DONE;
  }

  private List<Trial> trials() {
    long hourAgo = nowMillis - Duration.ofHours(1).toMillis();
    String near =
        "2 * 6371.0088 * asin(sqrt(pow(sin(radians((v->>'lat') - 27.6) / 2), 2) + cos(radians(27.6))"
            + " * cos(radians(v->>'lat')) * pow(sin(radians((v->>'lon') - 83.2) / 2), 2))) <= 25";
    Filter nearby = Filter.NONE.within(Circle.parse("27.6,83.2,25"));
    Grouping total = new Grouping(List.of(), ValueFields.WHOLE);
    return List.of(
        new Trial(
            "Count by two fields",
            BY_TWO,
            "select v->>'district', v->>'severity', count(*) from casualty group by 1, 2"),
        new Trial(
            "The last hour",
            CASUALTIES.where(Filter.NONE.between(hourAgo, null)),
            "select key from casualty where time >= " + hourAgo),
        new Trial(
            "Closed roads nearby",
            Question.ofPrefix("road", "")
                .where(nearby.and("state", Comparison.Operator.EQUAL, "closed")),
            "select distinct key from road where v->>'state' = 'closed' and " + near),
        new Trial(
            "Old casualties nearby",
            CASUALTIES.where(nearby.and("age", Comparison.Operator.GREATER, "87")),
            "select key from casualty where v->>'age' > 87 and " + near),
        new Trial(
            "One phone number",
            CASUALTIES.where(Filter.NONE.and("phone", Comparison.Operator.EQUAL, "+977-1234567")),
            "select key from casualty where v->>'phone' = '+977-1234567'"),
        new Trial(
            "Sum of distinct amounts",
            CASUALTIES.counted(new Grouping(List.of("district"), "grant")),
            "select v->>'district', count(*), sum(cast(round(100 * (v->>'grant')) as int)) from casualty group by 1"),
        new Trial(
            "A page of many matches",
            CASUALTIES.where(Filter.NONE.and("severity", Comparison.Operator.UNEQUAL, "minor")),
            null),
        new Trial("A page of reports", Question.ofPrefix(Draw.series(Op.LOG, 0).kind(), "3"), null),
        new Trial(
            "Total of 1,111 sums",
            Question.ofPrefix(Draw.series(Op.ADD, 0).kind(), "23").counted(total),
            null),
        new Trial(
            "Contested roads",
            Question.of(new Question.ContestedKeys("road", "").whole()).withLimit(Page.MAX_LIMIT),
            null),
        new Trial(
            "Contested keys of 900 units",
            Question.of(new Question.ContestedKeys(Draw.series(Op.SET, 0).kind(), ""))
                .withLimit(Page.MAX_LIMIT),
            null));
  }

  /** The hub and SQLite take turns. */
  private void time(Trial trial, HubClient hub, SurveyRows survey)
      throws IOException, InterruptedException {
    List<Double> millis = new ArrayList<>();
    double sqliteMillis = Double.POSITIVE_INFINITY;
    List<JsonNode> results = List.of();
    for (int i = 0; i <= REPEATS; i++) {
      long startNanos = System.nanoTime();
      results = ask(trial.question, i, hub);
      millis.add(millisSince(startNanos));
      if (trial.sql != null && i < 3) {
        startNanos = System.nanoTime();
        List<String> expected = survey.sql(trial.sql);
        sqliteMillis = Math.min(sqliteMillis, millisSince(startNanos));
        if (!results.stream()
            .map(QuestionBench::line)
            .sorted()
            .toList()
            .equals(expected.stream().sorted().toList())) {
          throw new IllegalStateException(trial.name + ": the hub and SQLite differ");
        }
      }
    }
    List<Double> rest = millis.stream().skip(1).sorted().toList();
    print(
        "%-30s %,6d results %9.1f %7.1f %7.1f" + (trial.sql == null ? "" : " %7.1f"),
        trial.name,
        results.size(),
        millis.getFirst(),
        rest.get(REPEATS / 2),
        rest.getLast(),
        sqliteMillis);
  }

  /**
   * Each turn has another limit, so that the hub cannot give an answer that it has kept. A question
   * with the highest gets all its pages.
   */
  private static List<JsonNode> ask(Question question, int turn, HubClient hub) throws IOException {
    Question own = question.withLimit(Math.max(question.limit(), Page.FIRST.limit()) - turn % 100);
    Reading page = hub.query(own, ReadOptions.RECENT);
    List<JsonNode> results = new ArrayList<>(page.results());
    while (page.cursor() != null && question.limit() == Page.MAX_LIMIT) {
      page = hub.query(own.withCursor(page.cursor()), ReadOptions.RECENT);
      results.addAll(page.results());
    }
    return results;
  }

  /**
   * Times the writes and fresh reads of one key, while four readers count without a pause or none
   * does.
   */
  private void writeAtPeak(Writers writers, HubClient hub, boolean counting)
      throws IOException, InterruptedException, ExecutionException {
    long startNanos = System.nanoTime();
    long cpuMillis = hub.status().counters().cpuMillis();
    BooleanSupplier goOn = () -> millisSince(startNanos) < 1_000.0 * peakSeconds;
    AtomicInteger counts = new AtomicInteger();
    Callable<Integer> reader =
        () -> {
          while (counting && goOn.getAsBoolean()) {
            ask(BY_TWO, counts.incrementAndGet(), hub);
          }
          return counts.get();
        };
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      List<Future<Integer>> readers =
          Stream.generate(() -> threads.submit(reader)).limit(4).toList();
      Future<Timings> writes = threads.submit(() -> writers.writeAtPeak(goOn));
      Timings reads = new Timings();
      while (goOn.getAsBoolean()) {
        long askedNanos = System.nanoTime();
        hub.query(Question.ofKey("road", "R" + reads.count()), CheckingReader.FRESH);
        reads.add(System.nanoTime() - askedNanos);
        Thread.sleep(5);
      }
      for (Future<Integer> one : readers) {
        one.get();
      }
      print(
          "Peak with %,4d counts: writes %s, fresh reads %s (p50/p99), %.2f cores",
          counts.get(),
          writes.get().summary(),
          reads.summary(),
          (double) (hub.status().counters().cpuMillis() - cpuMillis) / millisSince(startNanos));
    }
  }

  /** As SQLite prints it, with sums in hundredths. */
  private static String line(JsonNode result) {
    if (!result.has("by")) {
      return result.path("key").asText();
    }
    return result
            .path("by")
            .valueStream()
            .map(label -> label.asText("") + "|")
            .collect(Collectors.joining())
        + result.path("count")
        + (result.has("sum") ? "|" + result.path("sum").decimalValue().movePointRight(2) : "");
  }

  private static double millisSince(long startNanos) {
    return (double) (System.nanoTime() - startNanos) / 1e6;
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation would be a dependency of its own.
  private void print(String format, Object... values) {
    String line = String.format(Locale.ROOT, format, values);
    output.result(Map.of("line", line), line);
    output.out().flush();
  }
}
