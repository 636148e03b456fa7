package muster.lab.load;

import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import muster.client.read.AuditedHub;
import muster.client.read.ReadOptions;
import muster.io.disk.TemporaryScratch;
import muster.lab.history.Observation;
import muster.lab.history.Read;
import muster.lab.history.Spans;
import muster.lab.load.EvidenceChecker.Checked;
import muster.lab.load.HubReader.Attempt;
import muster.proof.audit.Audit;
import muster.proof.check.Verdict;
import muster.proof.crypto.Hash;
import org.jspecify.annotations.Nullable;

/** Follows one hub as it catches up after each fault, and audits it at the end. */
final class HubWatch {
  private static final long RETRY_MILLIS = 100;
  private static final Duration NO_WAIT = Duration.ofMillis(1);

  /** An idle cluster sends inventories seldom, and each new request starts the wait again. */
  static final Duration PROOF_WAIT = Duration.ofSeconds(8);

  private final int hub;
  private final HubReader reader;
  private final Script script;
  private final RunClock clock;
  private final Recorder recorder;
  private final SecureRandom random = new SecureRandom();
  private volatile @Nullable Checked lastProof;

  HubWatch(int hub, HubReader reader, Script script, RunClock clock, Recorder recorder) {
    this.hub = hub;
    this.reader = reader;
    this.script = script;
    this.clock = clock;
    this.recorder = recorder;
  }

  /** After each fault, asks for proofs until one is complete as of the moment of asking. */
  void watchReturns(long joinedMillis) throws InterruptedException {
    Spans faults = script.conditions().hubs().get(hub).disturbed().or(Spans.of(0, joinedMillis));
    long endMillis = script.scenario().endMillis();
    for (Spans.Span fault : faults.spans()) {
      if (fault.toMillis() >= endMillis) {
        return;
      }
      // The hub's old process may take a moment to go.
      clock.sleepUntil(Math.max(fault.toMillis(), fault.fromMillis() + RETRY_MILLIS));
      long untilMillis = Math.min(endMillis, faults.nextAfter(fault.toMillis()));
      // The first proof is asked for with no wait, to see how far behind the hub came back.
      ReadOptions options = ReadOptions.RECENT.withFresh(NO_WAIT);
      while (clock.nowMillis() < untilMillis) {
        Attempt attempt = reader.ask(null, options);
        if (!(attempt.reply() instanceof Read.Failed)) {
          reader.note(Read.Purpose.CATCH_UP, new Read.Nothing(), attempt.askedMillis(), attempt);
          options = ReadOptions.RECENT.withFresh(PROOF_WAIT);
        }
        if (attempt.complete()) {
          break;
        }
        Thread.sleep(RETRY_MILLIS);
      }
    }
  }

  /** Challenges the hub. If it is bound to prove, it has until the deadline to do so. */
  void takeLastProof(long byMillis) throws InterruptedException {
    boolean mustProve = script.conditions().hubs().get(hub).mustProve();
    ReadOptions fresh = ReadOptions.RECENT.withFresh(mustProve ? PROOF_WAIT : NO_WAIT);
    while (true) {
      Attempt attempt = reader.ask(null, fresh.withChallenge(Hash.random(random)));
      boolean again =
          attempt.reply() instanceof Read.Failed || (mustProve && attempt.provisional());
      if (!again || clock.nowMillis() >= byMillis) {
        reader.note(Read.Purpose.FINAL, new Read.Nothing(), attempt.askedMillis(), attempt);
        lastProof = attempt.checked();
        return;
      }
      Thread.sleep(RETRY_MILLIS);
    }
  }

  /** Asks for the records under the last proof: all of them, or a random few. */
  void audit(boolean full) {
    Checked proof = lastProof;
    if (proof == null) {
      return;
    }
    String failure;
    try (AuditedHub source = reader.client().auditSource()) {
      Verdict verdict =
          full
              ? Audit.full(
                  proof.verdict(), proof.file(), source, TemporaryScratch.inTemporaryFolder())
              : Audit.spot(proof.verdict(), source, Audit.DEFAULT_SAMPLES, random);
      failure = verdict instanceof Verdict.Invalid(String reason) ? reason : "";
    } catch (IOException e) {
      failure = String.valueOf(e.getMessage());
    }
    recorder.add(new Observation.Audited(clock.nowMillis(), hub, full, failure));
  }
}
