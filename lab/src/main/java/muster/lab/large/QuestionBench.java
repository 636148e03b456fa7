package muster.lab.large;

import static muster.lab.large.QuestionTrials.millisSince;

import java.io.IOException;
import java.nio.file.Path;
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
import java.util.stream.Stream;
import muster.cli.cluster.ClusterFolder;
import muster.cli.cluster.FreePorts;
import muster.cli.shell.Exit;
import muster.cli.shell.Output;
import muster.client.read.HubClient;
import muster.client.read.Question;
import muster.hub.HubFolder;
import muster.io.folder.ClusterPlan;
import muster.proof.log.Op;
import muster.testkit.DiskCopies;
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
      Writers writers =
          new Writers(
              plan, hub, (unit, position) -> Draw.at(unit, position).record(payloadBytes, false));
      for (int part = 0; part < PARTS; part++) {
        writers.fillTo(writers.records() + records / PARTS);
        writers.fillTo(writers.records() + ROAD_REPORTS / PARTS, survey.roads(part, PARTS));
        writers.fillTo(
            writers.records() + rows / PARTS,
            survey.casualties(asSet ? Op.SET : Op.LOG, part, PARTS));
      }
      print("%,d records", writers.records());
      new QuestionTrials(hub, survey, (name, value) -> print("%-36s %s", name, value)).run();
      for (int spell = 0; spell < 7 && peakSeconds > 0; spell++) {
        writeAtPeak(writers, hub.client(), spell % 2 == 1);
      }

    } finally {
      DiskCopies.delete(folder);
    }
    return Exit.DONE;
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
            QuestionTrials.ask(QuestionTrials.BY_TWO, counts.incrementAndGet(), hub);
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

  @SuppressWarnings("AnnotateFormatMethod") // The annotation would be a dependency of its own.
  private void print(String format, Object... values) {
    String line = String.format(Locale.ROOT, format, values);
    output.result(Map.of("line", line), line);
    output.out().flush();
  }
}
