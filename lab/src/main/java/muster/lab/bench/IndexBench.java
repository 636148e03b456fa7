package muster.lab.bench;

import java.io.File;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.function.UnaryOperator;
import muster.hub.index.Index;
import muster.hub.index.format.Tuning;
import muster.hub.index.kv.RocksHome;
import muster.hub.index.write.IndexHelpers;
import muster.proof.merge.Answer;
import muster.proof.merge.DoubtRules;
import muster.proof.merge.Keys;
import muster.proof.merge.Page;
import muster.proof.merge.Query;
import muster.protocol.view.Holdings;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * Measures the query index alone. One thread indexes 1,000 records at a time, which is 50 ms of
 * peak load, and at each size asks one-key queries between further writes.
 */
@Command(name = "IndexBench", mixinStandardHelpOptions = true)
public final class IndexBench implements Callable<Integer> {
  private static final int RECORDS_PER_STEP = 1_000;
  private static final int RECORDS_PER_SECOND = 20_000;

  @Parameters(description = "Sizes at which to measure, in millions of records, rising.")
  private List<Integer> millions = List.of(3);

  @Option(names = "--request-ids", description = "Give every record a random request id.")
  private boolean requestIds;

  @Option(names = "--names", description = "Name every add as WB-N, and put a dash in every key.")
  private boolean names;

  @Option(names = "--counts", description = "Count the hottest supply now and then.")
  private boolean counts;

  private final SplittableRandom random = new SplittableRandom(1);

  /** One for each second of load. Keeping every step's would lengthen collection pauses. */
  private final Deque<Holdings> lastSeconds = new ArrayDeque<>();

  private long records;
  private long makingNanos;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new IndexBench()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException {
    RocksHome home = new RocksHome(Files.createTempDirectory("muster-index"));
    MadeUpLogs logs = new MadeUpLogs(requestIds, names, counts);
    try (Index index =
        new Index(
            home, Tuning.DEFAULT, IndexHelpers.writingOn(write -> new Thread(write).start()))) {
      Holdings early = step(index, logs);
      for (int size : millions) {
        Holdings old = early;
        early = fill(index, logs, size * 1_000_000L, home.folder());

        ask(index, logs, "newest, 2,000/s", 100, newest -> newest);
        ask(index, logs, "newest, 20/s", 1, newest -> newest);
        ask(index, logs, "5 s old, 2,000/s", 100, _ -> lastSeconds.getFirst());
        ask(index, logs, "last size, 2,000/s", 100, _ -> old);
        page(index, "all supplies", new Query.Values(Keys.all("supply"), Page.FIRST));
        page(index, "all casualties", new Query.Values(Keys.all("casualty"), Page.FIRST));
        Keys hottest = Keys.one("supply", logs.key(0));
        page(index, "hottest history", new Query.History(hottest, Page.FIRST));
        page(index, "hottest sum", new Query.Values(hottest, Page.FIRST));
        page(index, "its doubts", new Query.Doubts(hottest, Page.first(100), DoubtRules.THIRD));
        page(
            index,
            "its newest report",
            new Query.Newest(hottest, Long.MAX_VALUE, false, Page.FIRST));
      }
    } finally {
      home.erase();
      Files.delete(home.folder());
    }
    return 0;
  }

  private Holdings fill(Index index, MadeUpLogs logs, long size, Path folder) throws IOException {
    long before = records;
    long cpuBefore = cpuNanos();
    while (records < size) {
      step(index, logs);
    }
    double perRecord = 1e-3 / (double) (records - before);
    File[] files = Objects.requireNonNull(folder.toFile().listFiles());
    System.out.printf(
        "%,d records: %.2f us CPU each, %d bytes on disk each, %s%n",
        records,
        perRecord * (double) (cpuNanos() - cpuBefore),
        Arrays.stream(files).mapToLong(File::length).sum() / records,
        peakMemory());
    return lastSeconds.getLast();
  }

  private Holdings step(Index index, MadeUpLogs logs) {
    long start = threadNanos();
    Holdings holdings = logs.grow(RECORDS_PER_STEP);
    makingNanos += threadNanos() - start;
    records += RECORDS_PER_STEP;
    boolean more = true;
    while (more) {
      more = index.step(holdings);
    }
    if (records % RECORDS_PER_SECOND == 0) {
      lastSeconds.addLast(holdings);
      if (lastSeconds.size() > 6) {
        lastSeconds.removeFirst();
      }
    }
    return holdings;
  }

  /** Keys are drawn as writers draw them, two roads for each supply. The first half warms up. */
  private void ask(
      Index index, MadeUpLogs logs, String name, int perStep, UnaryOperator<Holdings> at) {
    int count = perStep == 1 ? 500 : 4_000;
    double[] millis = new double[count];
    double[] cpuMillis = new double[count];
    Holdings holdings = lastSeconds.getLast();
    for (int i = 0; i < 2 * count; i++) {
      if (i % perStep == 0) {
        holdings = at.apply(step(index, logs));
      }
      MadeUpLogs.Kind kind = i % 3 == 0 ? MadeUpLogs.SUPPLY : MadeUpLogs.ROAD;
      Keys key = Keys.one(kind.name(), logs.key(kind.keys().itemAt(random.nextDouble())));
      // A hub has hashed the frontier for its proof before it asks the index.
      holdings.frontier().root();
      long cpuStart = threadNanos();
      long start = System.nanoTime();
      Objects.requireNonNull(
          index.answer(new Query.Values(key, Page.FIRST), holdings.frontier(), holdings.roster()));

      millis[i % count] = (double) (System.nanoTime() - start) / 1e6;
      cpuMillis[i % count] = (double) (threadNanos() - cpuStart) / 1e6;
    }
    System.out.printf("  %-20s wall %s; CPU %s%n", name, summary(millis), summary(cpuMillis));
  }

  /** Times the first page of a long answer, in CPU time, once it has been asked for often. */
  private void page(Index index, String name, Query query) {
    Holdings at = lastSeconds.getLast();
    Answer answer = Objects.requireNonNull(index.answer(query, at.frontier(), at.roster()));
    long start = 0;
    for (int i = 0; i < 30; i++) {
      start = threadNanos();
      index.answer(query, at.frontier(), at.roster());
    }
    double millis = (double) (threadNanos() - start) / 1e6;
    System.out.printf("  %-20s %d results in %.1f ms%n", name, answer.results().size(), millis);
  }

  /** All of the process's CPU time, with compaction and collection, but for making records up. */
  private long cpuNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos() - makingNanos;
  }

  private static long threadNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  private static String summary(double[] millis) {
    Arrays.sort(millis);
    return "mean %.2f, p50 %.2f, p99 %.2f ms"
        .formatted(
            Arrays.stream(millis).average().orElseThrow(),
            millis[millis.length / 2],
            millis[millis.length * 99 / 100]);
  }

  private static String peakMemory() throws IOException {
    return Files.readAllLines(Path.of("/proc/self/status")).stream()
        .filter(line -> line.startsWith("VmHWM:"))
        .map(line -> Long.parseLong(line.replaceAll("\\D", "")) / 1024 + " MB resident at most")
        .findAny()
        .orElseThrow();
  }
}
