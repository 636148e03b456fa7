package muster.lab.report;

import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import muster.lab.history.History;
import muster.lab.history.Observation.Proved;
import muster.lab.history.Read;
import muster.lab.history.Stage;
import muster.lab.history.Stretch;
import muster.lab.scenario.NodeId;
import muster.protocol.stripe.Stripe;
import org.jspecify.annotations.Nullable;

/** What became of each read that was due. */
final class ReadFigures {
  private static final int MAX_FAILURES_LISTED = 10;

  final Timed reportToProofMillis = new Timed();
  final Map<Integer, Samples> reportToProofByHub = new HashMap<>();
  final SlowTail tail = new SlowTail("due_to_saved", "saved_to_proved");
  final Timed provedMillis = new Timed();
  final Timed queryMillis = new Timed();
  final Samples pastQueryMillis = new Samples();
  final Samples authorMillis = new Samples();

  /** 1 for each read of the present that was complete, and 0 for each other. */
  final Timed completeness = new Timed();

  private final Map<String, Long> failures = new TreeMap<>();
  private final Map<String, Long> verdicts = new TreeMap<>();
  private final Samples sampleMillis = new Samples();
  private final Samples samplePercent = new Samples();
  private final FinishedRun run;
  private final SetAside setAside;
  private final Phases phases;
  private final Circumstances circumstances;
  private long due;
  private long aside;
  private long failed;

  ReadFigures(FinishedRun run, SetAside setAside, Phases phases, Circumstances circumstances) {
    this.circumstances = circumstances;
    this.run = run;
    this.setAside = setAside;
    this.phases = phases;
    for (History history : run.histories()) {
      Map<Integer, Proved> proofs = history.proofs();
      for (Read read : history.all(Read.class)) {
        switch (read.purpose()) {
          case COVER, QUERY, AUTHOR, COMPARE ->
              count(read, read.reply() instanceof Read.Answered it ? proofs.get(it.proof()) : null);
          case SAMPLE -> countSample(read);
          case CATCH_UP, FINAL -> {}
        }
      }
    }
  }

  private void count(Read read, @Nullable Proved proof) {
    due++;
    boolean ofThePresent = read.purpose() != Read.Purpose.COMPARE;
    if (ofThePresent && !(read.reply() instanceof Read.Skipped)) {
      phases.read(read.dueMillis(), read.complete() ? read.atMillis() : Long.MAX_VALUE);
    }
    double tookMillis = proof == null ? Samples.NEVER : read.tookMicros() / 1e3;
    double wholeMillis =
        read.subject() instanceof Read.Covering record
            ? reportToProof(read, record, proof)
            : tookMillis;
    if (isSetAside(read, read.dueMillis() + (long) Math.ceil(wholeMillis))) {
      aside++;
      return;
    }
    noteFailure(read.reply());
    if (ofThePresent) {
      completeness.add(read.dueMillis(), read.complete() ? 1 : 0);
    }
    switch (read.subject()) {
      case Read.Covering record -> {
        tail.add(read.dueMillis(), NodeId.hub(read.hub()), savedMillis(read, record), wholeMillis);
        reportToProofMillis.add(read.dueMillis(), wholeMillis);
        circumstances.proved(record.unit(), read.dueMillis(), wholeMillis);
        reportToProofByHub.computeIfAbsent(read.hub(), _ -> new Samples()).add(wholeMillis);
        provedMillis.add(read.dueMillis(), read.complete() ? tookMillis : Samples.NEVER);
      }
      case Read.Key _ when ofThePresent -> queryMillis.add(read.dueMillis(), tookMillis);
      case Read.Key _ -> pastQueryMillis.add(tookMillis);
      case Read.Log _ -> authorMillis.add(tookMillis);
      case Read.Nothing _ -> {}
    }
  }

  private void countSample(Read read) {
    String outcome = "failed";
    if (isSetAside(read, read.atMillis())) {
      outcome = "set_aside";
    } else if (read.reply() instanceof Read.Sampled sampled) {
      outcome = sampled.verdict().name().toLowerCase(Locale.ROOT);
      sampleMillis.add(read.tookMicros() / 1e3);
      if (sampled.stripeBytes() >= Stripe.FULL_BYTES) {
        samplePercent.add(100.0 * sampled.sampleBytes() / sampled.stripeBytes());
      }
    } else {
      sampleMillis.add(Samples.NEVER);
    }
    verdicts.merge(outcome, 1L, Long::sum);
  }

  private boolean isSetAside(Read read, long doneMillis) {
    return setAside.hub(read.hub(), read.dueMillis(), Math.min(doneMillis, read.atMillis()))
        || (read.subject() instanceof Read.Covering(int unit, int _)
            && setAside.unit(unit, read.dueMillis(), doneMillis));
  }

  /** The later of saved and proved. The checker, not the reader, says what the frontier holds. */
  private double reportToProof(Read read, Read.Covering record, @Nullable Proved proof) {
    Stretch stretch = run.judgement().truth().stretchOf(record.unit(), record.serial());
    if (proof == null || stretch == null || !read.complete()) {
      return Samples.NEVER;
    }
    return run.judgement().holds(proof, stretch, stretch.positionOf(record.serial()))
        ? Math.max(read.tookMicros() / 1e3, savedMillis(read, record))
        : Samples.NEVER;
  }

  /** How long after it was due the record was saved. */
  private double savedMillis(Read read, Read.Covering record) {
    Stretch stretch = run.judgement().truth().stretchOf(record.unit(), record.serial());
    int atMillis =
        stretch == null
            ? Stretch.NEVER
            : stretch.reachedMillis(Stage.SAVED, stretch.positionOf(record.serial()));
    return atMillis == Stretch.NEVER ? Samples.NEVER : atMillis - read.dueMillis();
  }

  private void noteFailure(Read.Reply reply) {
    String why =
        switch (reply) {
          case Read.Failed(String cause) -> cause.replaceAll("\\d+", "N");
          case Read.Rejected(String cause) -> "rejected: " + cause;
          case Read.Unproved _ -> "the hub lacks the frontier, or has found damage";
          case Read.Answered _, Read.Sampled _, Read.Skipped _ -> null;
        };
    if (why != null) {
      failed++;
      if (failures.size() < MAX_FAILURES_LISTED || failures.containsKey(why)) {
        failures.merge(why, 1L, Long::sum);
      }
    }
  }

  RunReport.Reads reads() {
    return new RunReport.Reads(due, aside, failed, failures);
  }

  RunReport.Sampled samples() {
    return new RunReport.Sampled(verdicts, sampleMillis.quantiles(), samplePercent.quantiles());
  }
}
