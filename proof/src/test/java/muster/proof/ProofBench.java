package muster.proof;

import static java.util.Objects.requireNonNull;

import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import muster.proof.check.Checker;
import muster.proof.check.Verdict;
import muster.proof.claim.Standing;
import muster.proof.crypto.Hash;
import muster.proof.file.Label;
import muster.proof.file.Proof;
import muster.proof.file.ProofPatch;
import muster.proof.file.ProofWriter;
import muster.proof.file.ProvedLog;
import muster.proof.file.SizedWitness;
import muster.proof.file.Witness;
import muster.proof.log.Entry;
import muster.proof.log.Frontier;
import muster.proof.log.Head;
import muster.proof.log.Seal;
import muster.proof.log.Sizes;
import muster.proof.tree.Merkle;
import muster.proof.tree.Peaks;
import muster.proof.tree.TreeNodes;

/**
 * Measures proofs under load. Units write with Zipf skew, and 41 of 60 hubs are witnesses, each at
 * least 50 ms behind the frontier in each log.
 *
 * <p>Arguments: a {@link Load}, and how many proofs to time.
 */
public final class ProofBench {
  private enum Load {
    PEAK(900, 900, 1, 20_000, 200, 40_000_000, 150),
    QUIET_CROWD(15_000, 10_000, 0.8, 1_000, 1_000, 2_000_000, 150),
    CROWD(15_000, 10_000, 0.8, 22_000, 600, 2_000_000, 150),
    LAGGING_CROWD(15_000, 10_000, 0.8, 22_000, 600, 2_000_000, 1_000);

    final int enrolled;
    final int active;
    final double skew;
    final int recordsPerSecond;
    final int proofGapMillis;
    final long storedRecords;
    final int maxLagMillis;

    Load(
        int enrolled,
        int active,
        double skew,
        int recordsPerSecond,
        int proofGapMillis,
        long storedRecords,
        int maxLagMillis) {
      this.enrolled = enrolled;
      this.active = active;
      this.skew = skew;
      this.recordsPerSecond = recordsPerSecond;
      this.proofGapMillis = proofGapMillis;
      this.storedRecords = storedRecords;
      this.maxLagMillis = maxLagMillis;
    }
  }

  /** A long log of made-up hashes, of which only the records after {@code stored} have leaves. */
  private static final class Log implements TreeNodes {
    private final TestLog author;
    private final long stored;
    private final double[] arrivalMillis;
    private final Map<Long, Hash> nodes = new HashMap<>();
    private final Map<Long, Hash> roots = new HashMap<>();

    Log(TestLog author, long stored, double[] arrivalMillis) {
      this.author = author;
      this.stored = stored;
      this.arrivalMillis = arrivalMillis;
    }

    @Override
    public Hash node(int level, long index) {
      long name = index << 6 | level;
      Hash node = nodes.get(name);
      if (node == null) {
        node =
            level == 0 || (index + 1) << level <= stored
                ? new Hash(author.unit(), name, 0, 0)
                : Merkle.node(node(level - 1, 2 * index), node(level - 1, 2 * index + 1));
        nodes.put(name, node);
      }
      return node;
    }

    Hash rootAt(long size) {
      return roots.computeIfAbsent(size, _ -> Peaks.of(this, size).root());
    }

    Entry entryAt(double millis) {
      long size = stored - Arrays.binarySearch(arrivalMillis, millis) - 1;
      return new Entry(author.unit(), size, rootAt(size));
    }

    ProvedLog provedAt(double millis) {
      Entry entry = entryAt(millis);
      Seal seal = Seal.of(Head.sign(author.cluster(), author.key(), entry, entry.size()));
      return new ProvedLog(entry, seal, this, this::rootAt);
    }
  }

  private final Load load;
  private final TestCluster cluster;
  private final Random random = new Random(1);
  private final List<Log> logs = new ArrayList<>();
  private final Map<String, List<Double>> samples = new LinkedHashMap<>();
  private final ProofWriter writer;
  private Proof last;

  private ProofBench(Load load, int rounds) {
    this.load = load;
    cluster = new TestCluster("peak", 60, load.enrolled, 18, 1);
    double weights =
        IntStream.rangeClosed(1, load.active).mapToDouble(rank -> Math.pow(rank, -load.skew)).sum();
    double spanMillis = (rounds + 1.0) * load.proofGapMillis;
    for (int i = 0; i < load.enrolled; i++) {
      double share = i < load.active ? Math.pow(i + 1, -load.skew) / weights : 0;
      long arrivals =
          (long) (share * load.recordsPerSecond * spanMillis / 1000 + random.nextDouble());
      double[] times = random.doubles(arrivals, 0, spanMillis).sorted().toArray();
      logs.add(new Log(cluster.log(i), (long) (share * load.storedRecords), times));
    }
    List<ProvedLog> proved = new ArrayList<>(List.of(cluster.rosterLog.proved()));
    logs.forEach(log -> proved.add(log.provedAt(0)));
    writer = new ProofWriter(cluster.id, List.of(cluster.roster.records()), proved);
    last = writer.write(List.of(), null);
  }

  public static void main(String[] args) {
    Load load = args.length > 0 ? Load.valueOf(args[0]) : Load.PEAK;
    int rounds = args.length > 1 ? Integer.parseInt(args[1]) : 60;
    ProofBench bench = new ProofBench(load, rounds);
    Checker kept = new Checker(bench.cluster.id);
    for (int round = 1; round <= rounds; round++) {
      bench.round(round * load.proofGapMillis, kept);
    }
    bench.samples.forEach((what, all) -> {
      List<Double> warm = all.subList(rounds / 2, rounds).stream().sorted().toList();
      System.out.printf(
          "%-34s first %8.2f   second half: median %8.2f, max %8.2f%n",
          what, all.getFirst(), warm.get(warm.size() / 2), warm.getLast());
    });
  }

  private void round(int millis, Checker kept) {
    List<ProvedLog> grown =
        logs.stream()
            .filter(log -> log.entryAt(millis).size() > last.frontier().sizeOf(log.author.unit()))
            .map(log -> log.provedAt(millis))
            .toList();
    List<SizedWitness> witnesses =
        IntStream.range(0, 41).mapToObj(hub -> witness(hub, millis)).toList();
    Proof proof =
        timed(
            "build, ms of CPU",
            () -> {
              grown.forEach(log -> writer.replace(List.of(log)));
              return writer.write(witnesses, null);
            });
    note("new heads", grown.size());
    note("size, kB", proof.size() / 1e3);
    note(
        "patch, kB",
        ProofPatch.between(requireNonNull(last.layout()), requireNonNull(proof.layout())).length
            / 1e3);
    last = proof;
    byte[] file = cluster.attest(proof, Label.COMPLETE).toBytes();
    timeCheck("check, ms of CPU", kept, file);
    timeCheck("check of it again", kept, file);
    Proof sameHeads = writer.write(witnesses.subList(1, witnesses.size()), null);
    timeCheck(
        "check with no new head", kept, cluster.attest(sameHeads, Label.PROVISIONAL).toBytes());
  }

  private SizedWitness witness(int hub, int millis) {
    List<Entry> entries = new ArrayList<>(List.of(cluster.roster.entry()));
    logs.forEach(
        log -> entries.add(log.entryAt(millis - random.nextDouble(50, load.maxLagMillis))));
    Witness whole =
        cluster.witness(hub, millis, Standing.sound(cluster.roster), Frontier.of(entries));
    long[] sizes = entries.stream().mapToLong(Entry::size).toArray();
    return new SizedWitness(
        whole.inventory(), whole.standing(), Sizes.of(sizes), Frontier.of(List.of()), 0, List.of());
  }

  private void timeCheck(String what, Checker checker, byte[] file) {
    if (timed(what, () -> checker.check(file)) instanceof Verdict.Invalid(String reason)) {
      throw new IllegalStateException(reason);
    }
  }

  private <T> T timed(String what, Supplier<T> work) {
    long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    T result = work.get();
    note(what, (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos) / 1e6);
    return result;
  }

  private void note(String what, double value) {
    samples.computeIfAbsent(what, _ -> new ArrayList<>()).add(value);
  }
}
