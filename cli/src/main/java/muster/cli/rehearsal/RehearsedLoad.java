package muster.cli.rehearsal;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import muster.cli.cluster.ClusterFolder;
import muster.client.read.Evidence;
import muster.client.read.HubClient;
import muster.client.read.Question;
import muster.client.read.ReadOptions;
import muster.client.read.Reading;
import muster.client.unit.Unit;
import muster.io.folder.NodeFolder;
import muster.proof.check.Checker;
import muster.proof.check.Verdict;
import muster.proof.crypto.Hash;
import muster.proof.file.ProofFile;
import muster.proof.log.FieldRecord;
import muster.proof.log.Frontier;
import muster.proof.log.Op;
import org.jspecify.annotations.Nullable;

/** A few seconds of writes and reads, from which the JVM learns what a busy hub's hot code is. */
final class RehearsedLoad {
  private static final Duration LENGTH = Duration.ofSeconds(8);
  private static final Duration WAIT = Duration.ofSeconds(30);
  private static final int KEYS = 2_000;

  private final long endNanos = System.nanoTime() + LENGTH.toNanos();

  private final AtomicReference<@Nullable Frontier> lastProved = new AtomicReference<>();
  private final Checker checker;

  private RehearsedLoad(Hash cluster) {
    checker = new Checker(cluster, Stream::parallel);
  }

  static void play(ClusterFolder cluster, int units)
      throws IOException, ExecutionException, InterruptedException {
    RehearsedLoad load = new RehearsedLoad(NodeFolder.open(cluster.hub(0)).cluster());
    List<Callable<Long>> jobs = new ArrayList<>();
    for (int i = 0; i < units; i++) {
      int unit = i;
      jobs.add(() -> load.write(cluster.unit(unit), unit % 3, 1 + unit / 2));
    }
    for (int i : List.of(0, 0, 0, 1)) {
      Path hub = cluster.hub(i);
      jobs.add(() -> load.read(hub));
    }
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<Long> job : threads.invokeAll(jobs)) {
        job.get();
      }
    }
  }

  private long write(Path folder, int hub, int pauseMillis)
      throws IOException, InterruptedException {
    SplittableRandom random = new SplittableRandom();
    try (Unit unit = Unit.open(folder)) {
      unit.useHubs(List.of(hub));
      while (System.nanoTime() - endNanos < 0) {
        unit.submit(record(random));
        Thread.sleep(pauseMillis);
      }
      return unit.flush(WAIT).saved();
    }
  }

  private long read(Path hub) throws IOException, InterruptedException {
    SplittableRandom random = new SplittableRandom();
    HubClient client = HubClient.open(hub);
    long reads = 0;
    for (; System.nanoTime() - endNanos < 0; reads++) {
      Op op = random.nextBoolean() ? Op.SET : Op.ADD;
      Question question = Question.ofKey(op.name(), key(random));
      client.query(reads % 3 == 0 ? question : question.canonicalOnly(), ReadOptions.RECENT);
      if (reads % 8 == 0) {
        Reading proved = client.prove(ReadOptions.RECENT.withFresh(WAIT).covering("u1", 0));
        ProofFile file = Evidence.toFile(List.of(Objects.requireNonNull(proved.evidence())));
        if (checker.check(file) instanceof Verdict.Valid valid) {
          // Another hub's frontier, or this one's, whichever was proved last.
          Frontier past = lastProved.getAndSet(valid.frontier());
          client.query(
              question.canonicalOnly(),
              past == null ? ReadOptions.RECENT : ReadOptions.RECENT.at(past));
        }
        client.query(Question.lastOfUnit("u1", 20), ReadOptions.RECENT);
      }
      Thread.sleep(2);
    }
    return reads;
  }

  static FieldRecord record(SplittableRandom random) {
    List<Op> ops = Op.OF_VALUES;
    Op op = ops.get(random.nextInt(ops.size()));
    byte[] value = Integer.toString(random.nextInt(1000)).getBytes(StandardCharsets.UTF_8);
    byte[] blob = new byte[random.nextInt(100, 1500)];
    random.nextBytes(blob);
    return FieldRecord.of(
        op.name(), key(random), op, System.currentTimeMillis(), "", List.of(), value, blob);
  }

  private static String key(SplittableRandom random) {
    return "k" + random.nextInt(1 + random.nextInt(KEYS));
  }
}
