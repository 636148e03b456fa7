package muster.lab.history;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import muster.lab.history.Observation.Audited;
import muster.lab.history.Observation.Proved;
import muster.lab.history.Violation.Kind;

/** Judges the run as a whole: nothing saved is lost, and work got done where faults allowed it. */
final class EndChecks {
  private final List<History> histories;
  private final WrittenLogs truth;
  private final RecordSource source;
  private final Conditions conditions;
  private final Violations violations;
  private final long endMillis;

  EndChecks(
      List<History> histories,
      WrittenLogs truth,
      RecordSource source,
      Conditions conditions,
      Violations violations) {
    this.histories = histories;
    this.truth = truth;
    this.source = source;
    this.conditions = conditions;
    this.violations = violations;
    this.endMillis = histories.stream().mapToLong(History::lastSeenMillis).max().orElse(0);
  }

  /** Returns how many saved records no surviving honest hub holds. */
  long check() {
    checkProved();
    checkService();
    List<Cut> survivors = survivors();
    long lost = 0;
    for (int unit = 0; unit < truth.units(); unit++) {
      checkSaved(unit);
      for (Stretch stretch : truth.stretches(unit)) {
        checkAccepted(stretch);
        lost += lostOf(stretch, survivors);
      }
    }
    return lost;
  }

  /** The last frontier of each honest hub that did not fail its audit. */
  private List<Cut> survivors() {
    List<Cut> cuts = new ArrayList<>();
    for (History history : histories) {
      Set<Integer> failed = new HashSet<>();
      for (Audited audit : history.all(Audited.class)) {
        Spans lying = conditions.hubs().get(audit.hub()).lying();
        if (!audit.failure().isEmpty()
            && failed.add(audit.hub())
            && lying.around(endMillis) == null) {
          String what = "h" + audit.hub() + " failed its audit: " + audit.failure();
          violations.add(Kind.FALSE_CLAIM_1, audit.atMillis(), what);
        }
      }
      Set<Integer> proofs = new HashSet<>();
      for (Read read : finalReads(history)) {
        if (read.reply() instanceof Read.Answered answered && !failed.contains(read.hub())) {
          proofs.add(answered.proof());
        }
      }
      history.all(Proved.class).stream()
          .filter(proof -> proofs.contains(proof.id()))
          .forEach(proof -> cuts.add(new Cut(truth, proof)));
    }
    return cuts;
  }

  private List<Read> finalReads(History history) {
    return history.all(Read.class).stream()
        .filter(read -> read.purpose() == Read.Purpose.FINAL && !conditions.atLiar(read))
        .toList();
  }

  private long lostOf(Stretch stretch, List<Cut> survivors) {
    int from =
        survivors.stream().mapToInt(cut -> cut.endIn(stretch)).reduce(stretch.start(), Math::max);
    int to = from;
    while (stretch.has(to) && stretch.reachedMillis(Stage.SAVED, to) != Stretch.NEVER) {
      to++;
    }
    if (to > from && conditions.copiesSurvive()) {
      violations.add(
          Kind.LOST,
          endMillis,
          "no surviving hub holds positions %d to %d of u%d, which were saved"
              .formatted(from, to - 1, stretch.unit()));
    }
    return (long) to - from;
  }

  private void checkSaved(int unit) {
    Prefix log = truth.unit(unit).lastLog();
    if (log != null
        && truth.unit(unit).wroteInRun()
        && conditions.units().get(unit).mustSave()
        && log.last().reachedMillis(Stage.SAVED, log.size() - 1) == Stretch.NEVER) {
      String what = "u%d never had position %d saved".formatted(unit, log.size() - 1);
      violations.add(Kind.NOT_SAVED, endMillis, what);
    }
  }

  private void checkProved() {
    Set<Integer> proved = new HashSet<>();
    histories.stream()
        .flatMap(history -> finalReads(history).stream())
        .filter(Read::complete)
        .forEach(read -> proved.add(read.hub()));
    for (int hub = 0; hub < conditions.hubs().size(); hub++) {
      if (conditions.hubs().get(hub).mustProve() && !proved.contains(hub)) {
        violations.add(
            Kind.NOT_PROVED, endMillis, "h" + hub + " gave no complete proof at the end");
      }
    }
  }

  /** A record due well before a partition ends must be accepted by then, if a hub is in reach. */
  private void checkAccepted(Stretch stretch) {
    Conditions.Unit unit = conditions.units().get(stretch.unit());
    Spans excused = unit.unserved().or(unit.diskFull());
    for (int position = stretch.start(); position < stretch.end(); position++) {
      long dueMillis = source.dueMillis(stretch.unit(), stretch.serialAt(position));
      Spans.Span partition = conditions.partitions().around(dueMillis);
      if (partition == null) {
        continue;
      }
      long byMillis =
          Math.min(Math.min(partition.toMillis(), endMillis), excused.nextAfter(dueMillis));
      long acceptedMillis =
          Math.min(
              stretch.reachedMillis(Stage.ACCEPTED, position),
              stretch.reachedMillis(Stage.SAVED, position));
      if (byMillis - dueMillis >= Conditions.GRACE_MILLIS && acceptedMillis > byMillis) {
        violations.add(
            Kind.REFUSED_IN_PARTITION,
            dueMillis,
            "no hub accepted position %d of u%d by %d ms"
                .formatted(position, stretch.unit(), byMillis));
        return;
      }
    }
  }

  /** The other checks find nothing wrong with a cluster that takes nothing and says nothing. */
  private void checkService() {
    if (histories.stream().noneMatch(History::finished)) {
      violations.add(Kind.NO_SERVICE, endMillis, "the run broke off before any hub was audited");
    }
    boolean due = false;
    boolean written = false;
    for (int unit = 0; unit < truth.units(); unit++) {
      Spans diskFull = conditions.units().get(unit).diskFull();
      due |=
          source.planned(unit) > 0
              && diskFull.spans().isEmpty()
              && conditions.units().get(unit).mustSave();
      written |= !truth.stretches(unit).isEmpty();
    }
    if (due && !written) {
      violations.add(Kind.NO_SERVICE, endMillis, "no unit took a record");
    }
    List<Read> owed =
        histories.stream()
            .flatMap(history -> history.all(Read.class).stream())
            .filter(read -> read.purpose() != Read.Purpose.FINAL)
            .filter(read -> !(read.reply() instanceof Read.Skipped))
            .filter(read -> conditions.hubs().get(read.hub()).disturbed().spans().isEmpty())
            .toList();
    // A sample's verdict is service only in a run that asked for nothing else.
    boolean onlySamples = owed.stream().allMatch(read -> read.purpose() == Read.Purpose.SAMPLE);
    Class<? extends Read.Reply> served = onlySamples ? Read.Sampled.class : Read.Answered.class;
    if (!owed.isEmpty() && owed.stream().map(Read::reply).noneMatch(served::isInstance)) {
      violations.add(Kind.NO_SERVICE, endMillis, "no healthy hub answered a read");
    }
  }
}
