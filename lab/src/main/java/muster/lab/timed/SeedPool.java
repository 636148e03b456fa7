package muster.lab.timed;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import muster.cli.shell.CommandFailure;
import muster.lab.scenario.SeedRange;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The seeds of a command that plays one run for each, and the threads that play them. */
final class SeedPool {
  private static final int MAX_SEEDS = 100_000;

  /** What is done for each seed. */
  interface Job<T> {
    T play(long seed) throws IOException;
  }

  @Parameters(paramLabel = "A..B", description = "One seed, or a range that includes both ends.")
  private String seeds;

  @Option(names = "--jobs", paramLabel = "N", description = "Play this many at once (default: 1).")
  private int jobs = 1;

  /** The results, in the order of the seeds. */
  <T> List<T> play(Job<T> job) throws IOException, InterruptedException {
    SeedRange range = SeedRange.parse(seeds);
    CommandFailure.requireWithin("The number of seeds", range.count(), 1, MAX_SEEDS);
    CommandFailure.requireWithin("--jobs", jobs, 1, 256);
    ExecutorService pool =
        Executors.newFixedThreadPool(jobs, Thread.ofPlatform().daemon().factory());
    try {
      List<T> results = new ArrayList<>();
      for (Future<T> run :
          range.stream().mapToObj(seed -> pool.submit(() -> job.play(seed))).toList()) {
        results.add(run.get());
      }
      return results;
    } catch (ExecutionException e) {
      switch (e.getCause()) {
        case IOException io -> throw io;
        case CommandFailure failure -> throw failure;
        case null, default -> throw new IllegalStateException(e);
      }
    } finally {
      pool.shutdownNow();
    }
  }
}
