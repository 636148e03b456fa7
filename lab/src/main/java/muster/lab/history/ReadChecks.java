package muster.lab.history;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import muster.lab.history.Observation.Proved;
import muster.lab.history.Read.Answered;
import muster.lab.history.Violation.Kind;
import muster.proof.log.StateTrees;

/** Judges each frontier and each read: the promises that no fault excuses. */
final class ReadChecks {
  private static final int PROOFS_FOR_EACH_TREE = 64;

  /** A saved record that a frontier lacks, and from when a reader may demand it. */
  private record Lacking(int unit, int position, long savedMillis, long demandedMillis) {}

  /**
   * A frontier in terms of what was written.
   *
   * @param values the digests worked out so far, since many reads ask for one key at one proof
   */
  private record Judged(
      Proved proof,
      Cut cut,
      boolean genuine,
      Optional<Lacking> firstLacking,
      Map<Read.Key, Long> values) {}

  private record Question(long rootMark, Read.Subject subject) {}

  private final ClusterFacts cluster;
  private final WrittenLogs truth;
  private final NaiveMerge merge;
  private final Conditions conditions;
  private final Violations violations;
  private final Map<Question, Long> digests = new ConcurrentHashMap<>();
  private final LongAdder answersChecked = new LongAdder();
  private final LongAdder answersCompared = new LongAdder();
  private final LongAdder liesCaught = new LongAdder();

  ReadChecks(
      ClusterFacts cluster,
      WrittenLogs truth,
      RecordSource source,
      Conditions conditions,
      Violations violations) {
    this.cluster = cluster;
    this.truth = truth;
    this.merge = new NaiveMerge(cluster, truth, source);
    this.conditions = conditions;
    this.violations = violations;
  }

  void check(History history) {
    Map<Integer, Judged> proofs =
        history.all(Proved.class).stream()
            .sorted(Comparator.comparingLong(Proved::atMillis))
            .gather(Gatherers.windowFixed(PROOFS_FOR_EACH_TREE))
            .toList()
            .parallelStream()
            .flatMap(some -> judge(some, history.origin().machine()).stream())
            .collect(Collectors.toMap(judged -> judged.proof().id(), judged -> judged));
    history.all(Read.class).parallelStream().forEach(read -> check(read, proofs));
  }

  private List<Judged> judge(List<Proved> inOrder, int machine) {
    StateTrees roots = new StateTrees();
    return inOrder.stream().map(proof -> judge(proof, machine, roots)).toList();
  }

  private Judged judge(Proved proof, int machine, StateTrees roots) {
    Cut cut = new Cut(truth, proof);
    Lacking first = null;
    for (int unit = 0; unit < truth.units(); unit++) {
      long slack = truth.machineOf(unit) == machine ? 0 : HistoryChecker.CLOCK_TOLERANCE_MILLIS;
      for (Stretch stretch : truth.stretches(unit)) {
        int position = cut.endIn(stretch);
        long saved =
            stretch.has(position) ? stretch.reachedMillis(Stage.SAVED, position) : Stretch.NEVER;
        if (saved != Stretch.NEVER && (first == null || saved + slack < first.demandedMillis())) {
          first = new Lacking(unit, position, saved, saved + slack);
        }
      }
    }
    return new Judged(
        proof,
        cut,
        cut.matchesRoot(cluster, roots),
        Optional.ofNullable(first),
        new ConcurrentHashMap<>());
  }

  private void check(Read read, Map<Integer, Judged> proofs) {
    switch (read.reply()) {
      case Answered answered -> {
        Judged judged = proofs.get(answered.proof());
        if (judged == null) {
          throw new IllegalArgumentException("a read cites a proof that its history lacks");
        }
        check(read, answered, judged);
      }
      case Read.Rejected(String why) -> blame(Kind.BAD_PROOF, read, "gave bad evidence: " + why);
      case Read.Failed(String why) -> {
        if (mustAnswer(read)) {
          violate(Kind.REFUSED_IN_PARTITION, read, "gave no answer: " + why);
        }
      }
      case Read.Sampled sampled -> check(read, sampled);
      case Read.Unproved _, Read.Skipped _ -> {}
    }
  }

  private void check(Read read, Read.Sampled sampled) {
    if (sampled.unit() < 0) {
      return;
    }
    int last = sampled.to() - 1;
    List<Stretch> written =
        truth.stretches(sampled.unit()).stream().filter(each -> each.has(last)).toList();
    String stripe = "the stripe of u" + sampled.unit() + " that ends at " + last;
    if (sampled.verdict() != Read.Verdict.UNAVAILABLE && written.isEmpty()) {
      blame(Kind.WRONG_VERDICT, read, "found " + stripe + ", which was never written");
    } else if (sampled.verdict() == Read.Verdict.UNAVAILABLE
        && written.stream()
            .anyMatch(each -> each.reachedMillis(Stage.SAVED, last) < read.askedMillis())
        && mustFindSaved(read)) {
      blame(Kind.WRONG_VERDICT, read, "called " + stripe + " unavailable, though it was saved");
    }
  }

  /** With fewer than W hubs disturbed, one that is honest and in reach holds each saved record. */
  private boolean mustFindSaved(Read read) {
    long fromMillis = read.askedMillis() - Conditions.GRACE_MILLIS;
    List<Conditions.Hub> disturbed =
        conditions.hubs().stream()
            .filter(hub -> hub.disturbed().touches(fromMillis, read.atMillis()))
            .toList();
    return conditions.copiesSurvive()
        && disturbed.size() < cluster.receipts()
        && !conditions.hubs().get(read.hub()).disturbed().touches(fromMillis, read.atMillis())
        && !conditions.partitions().touches(fromMillis, read.atMillis());
  }

  private void check(Read read, Answered answered, Judged judged) {
    if (!judged.genuine()) {
      violate(Kind.INVENTED, read, "proved a state root that the units' records do not give");
      return;
    }
    if (read.complete()) {
      checkCurrent(read, answered, judged);
    }
    switch (read.subject()) {
      case Read.Key key -> {
        long value = judged.values().computeIfAbsent(key, _ -> merge.valueOf(key, judged.cut()));
        checkAnswer(read, answered, judged, Kind.WRONG_ANSWER, value);
      }
      case Read.Log log ->
          checkAnswer(read, answered, judged, Kind.ORDER, merge.recordsOf(log, judged.cut()));
      case Read.Nothing _, Read.Covering _ -> {}
    }
  }

  /** A liar is held to this too, since the proof checker accepted what it claimed. */
  private void checkCurrent(Read read, Answered answered, Judged judged) {
    if (answered.ageMillis() > cluster.maxAgeMillis()) {
      violate(
          Kind.FALSE_CLAIM_2, read, "said complete at an age of " + answered.ageMillis() + " ms");
    }
    judged
        .firstLacking()
        .filter(lacking -> lacking.demandedMillis() < answered.asOfMillis())
        .ifPresent(lacking ->
            violate(
                Kind.FALSE_CLAIM_2,
                read,
                "said complete as of %d ms without position %d of u%d, saved at %d ms"
                    .formatted(
                        answered.asOfMillis(),
                        lacking.position(),
                        lacking.unit(),
                        lacking.savedMillis())));
  }

  private void checkAnswer(Read read, Answered answered, Judged judged, Kind kind, long expected) {
    answersChecked.increment();
    if (answered.digest() != expected) {
      blame(kind, read, "answered " + read.subject() + " otherwise than the written records");
    }
    if (conditions.atLiar(read)) {
      return;
    }
    Long other =
        digests.putIfAbsent(
            new Question(judged.proof().rootMark(), read.subject()), answered.digest());
    if (other != null) {
      answersCompared.increment();
      if (other != answered.digest()) {
        violate(Kind.DISAGREEMENT, read, "differs on " + read.subject() + " at an equal root");
      }
    }
  }

  /** A hub that has been up for a while must answer in a partition, if only as provisional. */
  private boolean mustAnswer(Read read) {
    Spans down = conditions.hubs().get(read.hub()).down();
    long fromMillis = read.dueMillis() - Conditions.GRACE_MILLIS;
    return conditions.partitions().around(read.dueMillis()) != null
        && !down.touches(fromMillis, read.atMillis() + HistoryChecker.CLOCK_TOLERANCE_MILLIS)
        && !conditions.atLiar(read);
  }

  /** For what the proof checker or an audit exposes, which is no violation in a liar. */
  private void blame(Kind kind, Read read, String what) {
    if (conditions.atLiar(read)) {
      liesCaught.increment();
    } else {
      violate(kind, read, what);
    }
  }

  private void violate(Kind kind, Read read, String what) {
    violations.add(kind, read.atMillis(), "h" + read.hub() + " " + what);
  }

  Judgement.Tally tally(List<History> histories) {
    long proofs = histories.stream().mapToLong(each -> each.all(Proved.class).size()).sum();
    return new Judgement.Tally(
        proofs, answersChecked.sum(), answersCompared.sum(), liesCaught.sum());
  }
}
