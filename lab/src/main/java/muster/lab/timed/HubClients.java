package muster.lab.timed;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import muster.lab.history.Read;
import muster.lab.history.Spans;
import muster.lab.load.ReadPlan;
import muster.lab.load.Readers;
import muster.lab.load.Script;
import muster.proof.check.Checker;
import muster.proof.check.Verdict;
import muster.proof.codec.Bytes;
import muster.proof.crypto.Hash;
import muster.proof.file.Attestation;
import muster.proof.file.Attested;
import muster.proof.file.Label;
import muster.proof.file.Proof;
import muster.proof.file.ProofFile;
import muster.proof.log.UnitId;
import org.jspecify.annotations.Nullable;

/**
 * Makes the reads that fall to one hub, as {@code lab.load.Readers} and {@code HubWatch} do. A
 * query gets its proof and its label, and no answer.
 */
final class HubClients {
  private static final long WATCH_RETRY_MILLIS = 100;
  private static final long PROOF_WAIT_MILLIS = 8_000;

  /** A reader gives up on a hub that is silent for this long. */
  private static final long SILENCE_NANOS = 20 * Computer.SECOND;

  /** Checking every proof would take longer than the rest of the run. All frontiers are judged. */
  private static final int PROOFS_FOR_EACH_CHECK = 100;

  /** One request and what came of it. */
  private record Attempt(long askedMillis, Read.Reply reply, @Nullable Proof proof) {
    boolean complete() {
      return reply instanceof Read.Answered it && it.label() == Read.Label.COMPLETE;
    }
  }

  private final Computer computer;
  private final Setting setting;
  private final Script script;
  private final int hub;
  private final SequencedMap<Long, Consumer<Attempt>> underWay = new LinkedHashMap<>();
  private @Nullable VirtualProver prover;
  private @Nullable Hash lastProof;
  private long requests;
  private int proofs;
  private long watchesAgainAtMillis = -1;
  private boolean finished;

  HubClients(Computer computer, Setting setting) {
    this.computer = computer;
    this.setting = setting;
    this.script = setting.script();
    this.hub = computer.id.index();
  }

  void connect(VirtualProver running) {
    prover = running;
  }

  void disconnect() {
    prover = null;
    List.copyOf(underWay.keySet()).forEach(request -> fail(request, "the hub has stopped"));
  }

  /** Plans these reads, which are in order, and watches the hub come back from each fault. */
  void plan(List<ReadPlan.Planned> reads) {
    next(reads.iterator());
    Spans faults = script.conditions().hubs().get(hub).disturbed();
    long endMillis = script.scenario().endMillis();
    for (Spans.Span fault : faults.spans()) {
      if (fault.toMillis() < endMillis) {
        long untilMillis = Math.min(endMillis, faults.nextAfter(fault.toMillis()));
        computer.at((fault.toMillis() + 1) * Computer.MILLI, () -> watch(1, untilMillis));
      }
    }
  }

  boolean isIdle() {
    return underWay.isEmpty() && computer.nowMillis() > watchesAgainAtMillis;
  }

  boolean hasFinished() {
    return finished;
  }

  /** Challenges the hub. If it is bound to prove, it has until the deadline to do so. */
  void takeLastProof(long byMillis) {
    if (!computer.state().running()) {
      finished = true;
      return;
    }
    boolean mustProve = script.conditions().hubs().get(hub).mustProve();
    askFresh(
        UnitId.ROSTER,
        0,
        Hash.random(computer.random),
        mustProve ? PROOF_WAIT_MILLIS : 1,
        attempt -> {
          boolean again = attempt.proof() == null || (mustProve && !attempt.complete());
          if (again && computer.nowMillis() < byMillis) {
            after(WATCH_RETRY_MILLIS, () -> takeLastProof(byMillis));
          } else {
            note(Read.Purpose.FINAL, new Read.Nothing(), attempt.askedMillis(), attempt);
            finished = true;
          }
        });
  }

  private void next(Iterator<ReadPlan.Planned> reads) {
    if (reads.hasNext()) {
      ReadPlan.Planned read = reads.next();
      computer.at(
          read.startMillis() * Computer.MILLI,
          () -> {
            make(read);
            next(reads);
          });
    }
  }

  private void make(ReadPlan.Planned read) {
    if (read.purpose() == Read.Purpose.SAMPLE) {
      return;
    }
    long dueMillis = read.startMillis();
    Read.Subject subject =
        read.subject() instanceof Read.Covering record ? record : new Read.Nothing();
    if (script.isPointless(read)) {
      note(read.purpose(), subject, dueMillis, new Attempt(dueMillis, new Read.Skipped(), null));
    } else if (subject instanceof Read.Covering record) {
      cover(record, dueMillis);
    } else {
      ask(false, null, VirtualProver::recent, it -> note(read.purpose(), subject, dueMillis, it));
    }
  }

  private void cover(Read.Covering record, long dueMillis) {
    long byMillis = Math.min(dueMillis + Readers.COVER_LIMIT_MILLIS, script.scenario().endMillis());
    boolean placed = script.isAtItsSerial(record.unit(), dueMillis);
    askFresh(
        setting.unitId(record.unit()),
        placed ? record.serial() + 1L : 0,
        null,
        Math.clamp(byMillis - computer.nowMillis(), 1, Readers.LONGEST_WAIT_MILLIS),
        attempt -> {
          Proof proof = attempt.proof();
          boolean again = proof != null && !(attempt.complete() && reaches(proof, record));
          if (again && computer.nowMillis() < byMillis) {
            after(Readers.RETRY_MILLIS, () -> cover(record, dueMillis));
          } else {
            note(Read.Purpose.COVER, record, dueMillis, attempt);
          }
        });
  }

  private boolean reaches(Proof proof, Read.Covering record) {
    return proof.frontier().entriesOf(setting.unitId(record.unit())).stream()
        .filter(tip -> tip.size() > 0)
        .map(
            tip -> setting.logs().with(tip.unit(), tip.size(), tip.root()).serialAt(tip.size() - 1))
        .anyMatch(serial -> serial >= record.serial());
  }

  /** Asks for proofs until one is complete. The first has no wait, to show how far behind it is. */
  private void watch(long waitMillis, long untilMillis) {
    askFresh(
        UnitId.ROSTER,
        0,
        null,
        waitMillis,
        attempt -> {
          if (attempt.proof() != null) {
            note(Read.Purpose.CATCH_UP, new Read.Nothing(), attempt.askedMillis(), attempt);
          }
          long nextWaitMillis = attempt.proof() == null ? waitMillis : PROOF_WAIT_MILLIS;
          if (!attempt.complete() && computer.nowMillis() + WATCH_RETRY_MILLIS < untilMillis) {
            watchesAgainAtMillis = computer.nowMillis() + WATCH_RETRY_MILLIS;
            after(WATCH_RETRY_MILLIS, () -> watch(nextWaitMillis, untilMillis));
          }
        });
  }

  private void askFresh(
      long unit, long size, @Nullable Hash challenge, long waitMillis, Consumer<Attempt> then) {
    long waitNanos = waitMillis * Computer.MILLI;
    ask(true, challenge, (at, reader) -> at.fresh(unit, size, challenge, waitNanos, reader), then);
  }

  private void ask(
      boolean fresh,
      @Nullable Hash challenge,
      BiConsumer<VirtualProver, Consumer<VirtualProver.Reply>> request,
      Consumer<Attempt> then) {
    long askedMillis = computer.nowMillis();
    long number = requests++;
    underWay.put(number, it -> then.accept(new Attempt(askedMillis, it.reply(), it.proof())));
    if (prover == null) {
      fail(number, "the hub is not serving");
      return;
    }
    computer.at(computer.nanos() + SILENCE_NANOS, () -> fail(number, "the hub is silent"));
    request.accept(
        prover,
        reply ->
            computer.at(
                computer.nanos(), () -> end(number, judge(reply, fresh, challenge, askedMillis))));
  }

  private Attempt judge(
      VirtualProver.Reply reply, boolean fresh, @Nullable Hash challenge, long askedMillis) {
    Proof proof = reply.proof();
    Long ageMillis = reply.ageMillis();
    if (!proof.hash().equals(lastProof)) {
      String flaw =
          challenge != null || proofs % PROOFS_FOR_EACH_CHECK == 0
              ? flawIn(reply, challenge)
              : null;
      if (flaw != null) {
        return new Attempt(askedMillis, new Read.Rejected(flaw), null);
      }
      lastProof = proof.hash();
      proofs++;
      computer.add(
          script.describe(computer.nowMillis(), proofId(), proof.frontier(), proof.size(), 0));
    }
    if (ageMillis == null) {
      return new Attempt(
          askedMillis, new Read.Answered(Read.Label.PROVISIONAL, proofId(), 0, 0, 0), proof);
    }
    boolean believed = !script.conditions().mayLie(hub, askedMillis, computer.nowMillis());
    long asOfMillis = believed ? askedMillis - (fresh ? 0 : ageMillis) : -1;
    return new Attempt(
        askedMillis,
        new Read.Answered(Read.Label.COMPLETE, proofId(), ageMillis, asOfMillis, 0),
        proof);
  }

  private @Nullable String flawIn(VirtualProver.Reply reply, @Nullable Hash challenge) {
    Hash cluster = setting.roster().cluster();
    Attestation signed =
        Attestation.sign(
            cluster,
            setting.keyOf(computer.id),
            hub,
            reply.proof(),
            reply.ageMillis() == null ? Label.PROVISIONAL : Label.COMPLETE,
            Objects.requireNonNullElse(reply.ageMillis(), 0L),
            computer.now().wallMillis());
    ProofFile file =
        new ProofFile(
            Proof.fromBytes(reply.proof().bytes()), List.of(new Attested(signed, Bytes.EMPTY)));
    return new Checker(cluster).check(file, challenge) instanceof Verdict.Invalid(String reason)
        ? reason
        : null;
  }

  private int proofId() {
    return proofs * script.scenario().hubs() + hub;
  }

  private void fail(long request, String why) {
    end(request, new Attempt(0, new Read.Failed(why), null));
  }

  private void end(long request, Attempt attempt) {
    Consumer<Attempt> then = underWay.remove(request);
    if (then != null) {
      then.accept(attempt);
    }
  }

  private void after(long millis, Runnable action) {
    computer.at(computer.nanos() + millis * Computer.MILLI, action);
  }

  private void note(Read.Purpose purpose, Read.Subject subject, long dueMillis, Attempt attempt) {
    long tookMicros = (computer.nanos() - dueMillis * Computer.MILLI) / 1_000;
    computer.add(
        new Read(
            purpose, hub, subject, dueMillis, attempt.askedMillis(), tookMicros, attempt.reply()));
  }
}
