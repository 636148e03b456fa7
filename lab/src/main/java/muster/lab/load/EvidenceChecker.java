package muster.lab.load;

import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import muster.client.read.Evidence;
import muster.client.read.HubClient;
import muster.lab.history.Observation.Proved;
import muster.proof.check.Checker;
import muster.proof.check.Verdict;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.file.Attested;
import muster.proof.file.Proof;
import muster.proof.file.ProofFile;
import org.jspecify.annotations.Nullable;

/**
 * Checks hubs' evidence as an outsider would: each proof once, and each attestation. The frontier
 * of every proof that passes goes into the history.
 */
final class EvidenceChecker implements AutoCloseable {
  /** A proof that is dropped while its hub still cites it is fetched again, and drops another. */
  private static final int PROOFS_FOR_EACH_HUB = 6;

  private static final int MIN_PROOFS = 64;

  /** Evidence that passed, and the id of its frontier in the history. */
  record Checked(int proofId, ProofFile file, Verdict.Valid verdict) {
    Attested read() {
      return file.reads().getFirst();
    }
  }

  private final Script script;
  private final Recorder recorder;
  private final int keptProofs;
  private final Checker checker;
  private final AtomicInteger nextId = new AtomicInteger();
  private final SequencedMap<String, Future<Checked>> recent = new LinkedHashMap<>();

  /** Apart from the virtual threads, which a long check would keep from sending records. */
  private final ExecutorService checkers =
      Executors.newFixedThreadPool(
          Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 2),
          Thread.ofPlatform().name("proof-check-", 0).daemon().factory());

  EvidenceChecker(Hash cluster, int hubs, Script script, Recorder recorder) {
    this.script = script;
    this.recorder = recorder;
    this.keptProofs = Math.max(MIN_PROOFS, PROOFS_FOR_EACH_HUB * hubs);
    this.checker = new Checker(cluster, Stream::parallel, keptProofs);
  }

  /**
   * Fetches the proof if it is new and did not come with the evidence.
   *
   * @throws MalformedException if the checker rejects the evidence
   */
  Checked check(HubClient hub, Evidence evidence, @Nullable Hash challenge)
      throws IOException, InterruptedException {
    Attested read = evidence.attested();
    FutureTask<Checked> mine = new FutureTask<>(() -> examine(hub, evidence, read, challenge));
    Future<Checked> first = firstWith(evidence.proofHash(), mine);
    if (first != null) {
      try {
        Checked known = first.get();
        ProofFile file = new ProofFile(known.file().proof(), List.of(read));
        return new Checked(
            known.proofId(), file, valid(onChecker(() -> checker.check(file, challenge))));
      } catch (ExecutionException _) {
        // That may have been the fault of the other attestation, or of its connection.
      }
    }
    mine.run();
    return TaskGroup.resultOf(mine);
  }

  /** The earlier check of this proof; null if there is none, and the candidate takes its place. */
  private synchronized @Nullable Future<Checked> firstWith(
      String proofHash, Future<Checked> candidate) {
    Future<Checked> first = recent.putIfAbsent(proofHash, candidate);
    if (recent.size() > keptProofs) {
      recent.pollFirstEntry();
    }
    return first;
  }

  private Checked examine(HubClient hub, Evidence evidence, Attested read, @Nullable Hash challenge)
      throws IOException, InterruptedException {
    byte[] bytes =
        evidence.proof() != null ? evidence.proof() : hub.proof(read.attestation().proof());
    return onChecker(() -> {
      long startNanos = System.nanoTime();
      ProofFile file = new ProofFile(Proof.fromBytes(bytes), List.of(read));
      Verdict.Valid verdict = valid(checker.check(file, challenge));
      int micros = (int) ((System.nanoTime() - startNanos) / 1_000);
      Proved proved =
          script.describe(
              recorder.nowMillis(),
              nextId.getAndIncrement(),
              verdict.frontier(),
              bytes.length,
              micros);
      recorder.add(proved);
      return new Checked(proved.id(), file, verdict);
    });
  }

  static Verdict.Valid valid(Verdict verdict) {
    return switch (verdict) {
      case Verdict.Valid valid -> valid;
      case Verdict.Invalid(String reason) -> throw new MalformedException(reason);
    };
  }

  private <T> T onChecker(Callable<T> work) throws IOException, InterruptedException {
    return TaskGroup.resultOf(checkers.submit(work));
  }

  @Override
  public void close() {
    checkers.shutdownNow();
  }
}
