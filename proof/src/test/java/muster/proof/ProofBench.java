package muster.proof;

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
import muster.proof.file.ProofWriter;
import muster.proof.file.ProvedLog;
import muster.proof.file.SizedWitness;
import muster.proof.file.Witness;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Frontier;
import muster.proof.log.Head;
import muster.proof.log.Seal;
import muster.proof.log.Sizes;
import muster.proof.tree.Merkle;
import muster.proof.tree.Peaks;
import muster.proof.tree.TreeNodes;

/**
 * Measures proofs at peak load: 900 units that write 20,000 records a second with Zipf skew, and 41
 * of 60 hubs as witnesses, each 50 to 150 ms behind the frontier in each log.
 *
 * <p>Arguments: the records already stored (40 million), and how many proofs to time (60).
 */
public final class ProofBench {
  private static final int UNITS = 900;
  private static final int RECORDS_PER_SECOND = 20_000;
  private static final int PROOF_GAP_MILLIS = 200;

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

  private final TestCluster cluster = new TestCluster("peak", 60, UNITS, 18, 1);
  private final Random random = new Random(1);
  private final List<Log> logs = new ArrayList<>();
  private final Map<String, List<Double>> samples = new LinkedHashMap<>();

  private ProofBench(long stored, int rounds) {
    double harmonic = IntStream.rangeClosed(1, UNITS).mapToDouble(rank -> 1.0 / rank).sum();
    double spanMillis = (rounds + 1.0) * PROOF_GAP_MILLIS;
    for (int i = 0; i < UNITS; i++) {
      double share = 1 / (harmonic * (i + 1));
      long arrivals = Math.round(share * RECORDS_PER_SECOND * spanMillis / 1000);
      double[] times = random.doubles(arrivals, 0, spanMillis).sorted().toArray();
      logs.add(new Log(cluster.log(i), (long) (share * stored), times));
    }
  }

  public static void main(String[] args) {
    int rounds = args.length > 1 ? Integer.parseInt(args[1]) : 60;
    ProofBench bench =
        new ProofBench(args.length > 0 ? Long.parseLong(args[0]) : 40_000_000, rounds);
    Checker kept = new Checker(bench.cluster.id);
    for (int round = 1; round <= rounds; round++) {
      bench.round(round * PROOF_GAP_MILLIS, kept);
    }
    bench.samples.forEach((what, all) -> {
      List<Double> warm = all.subList(rounds / 2, rounds).stream().sorted().toList();
      System.out.printf(
          "%-34s first %8.2f   second half: median %8.2f, max %8.2f%n",
          what, all.getFirst(), warm.get(warm.size() / 2), warm.getLast());
    });
  }

  private void round(int millis, Checker kept) {
    List<ProvedLog> proved = new ArrayList<>(List.of(cluster.rosterLog.proved()));
    logs.forEach(log -> proved.add(log.provedAt(millis)));
    List<SizedWitness> witnesses =
        IntStream.range(0, 41).mapToObj(hub -> witness(hub, millis)).toList();
    List<List<FieldRecord>> roster = List.of(cluster.roster.records());
    Proof proof =
        timed(
            "build, ms", () -> new ProofWriter(cluster.id, roster, proved).write(witnesses, null));

    note("size, KB", proof.size() / 1e3);
    note(
        "size with no witnesses, KB",
        new ProofWriter(cluster.id, roster, proved).write(List.of(), null).size() / 1e3);
    byte[] file = cluster.attest(proof, Label.COMPLETE).toBytes();
    timeCheck("check, new checker, ms", new Checker(cluster.id), file);
    timeCheck("check, kept checker, ms", kept, file);
    timeCheck("check, same proof again, ms", kept, file);
  }

  private SizedWitness witness(int hub, int millis) {
    List<Entry> entries = new ArrayList<>(List.of(cluster.roster.entry()));
    logs.forEach(log -> entries.add(log.entryAt(millis - random.nextDouble(50, 150))));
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
    long startNanos = System.nanoTime();
    T result = work.get();
    note(what, (System.nanoTime() - startNanos) / 1e6);
    return result;
  }

  private void note(String what, double value) {
    samples.computeIfAbsent(what, _ -> new ArrayList<>()).add(value);
  }
}
