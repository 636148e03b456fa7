package muster.proof.legacy;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.merge.BatchName;
import muster.proof.merge.DoubtRules;
import muster.proof.merge.Fate;
import muster.proof.merge.Keys;
import muster.proof.merge.Mention;
import muster.proof.merge.Part;
import muster.proof.merge.Report;
import muster.proof.merge.Report.Status;
import muster.proof.merge.Result;
import muster.proof.merge.Series;
import muster.proof.merge.Subtraction;

/** Gathers doubts by {@link DoubtRules#SECOND}. */
final class SecondDoubts implements DoubtedRecords {
  private record BranchOf(long unit, int index) {}

  private record UnitBatch(long unit, BatchName batch) {}

  private record SumBatch(Series series, long unit, BatchName batch) {}

  private final Keys keys;
  private final Succession succession;

  /** Records that are in doubt unless they turn out to be superseded. */
  private final List<Report> listed = new ArrayList<>();

  /** The counted records on the one exact key's {@code set} value. */
  private final Map<RecordId, Report> words = new HashMap<>();

  /** Its records that lose their request ids to another branch. */
  private final List<Report> outranked = new ArrayList<>();

  private final Map<BranchOf, List<Mention>> branches = new HashMap<>();
  private final Map<Series, Map<UnitBatch, Selected>> firstOfBatch = new HashMap<>();
  private final Map<Series, Map<UnitBatch, BatchStart>> evenExcluded = new HashMap<>();
  private final Map<Series, TreeMap<Long, Part>> parts = new HashMap<>();
  private final Map<SumBatch, BatchEnd> ends = new HashMap<>();
  private final Map<Series, Map<Long, PackedAdditions>> additions = new HashMap<>();
  private final Map<Series, Map<Report, Subtraction>> subtractions = new HashMap<>();
  private final Map<Series, List<Selected>> outrankedAdditions = new HashMap<>();
  private final Set<Series> withExcluded = new HashSet<>();

  SecondDoubts(Keys keys, Succession succession) {
    this.succession = succession;
    this.keys = keys;
  }

  @Override
  public boolean add(Selected record) {
    Report report = record.report();
    Series series = report.series();
    boolean own = keys.contains(series);
    boolean counted = report.status() == Status.COUNTED;
    boolean examined = isExamined(series);
    if (examined ? record.clashes() : (counted && series.op() == Op.LOG)) {
      listed.add(report);
    }
    if (own && record.outranked() && series.op() == Op.SET && keys.exact()) {
      outranked.add(report);
    }
    if (record.outranked() && series.op() == Op.ADD) {
      outrankedAdditions.computeIfAbsent(series, _ -> new ArrayList<>()).add(record);
    }
    BatchStart start = record.start();
    if (examined && start != null) {
      UnitBatch batch = new UnitBatch(start.unit(), start.batch());
      evenExcluded.computeIfAbsent(series, _ -> new HashMap<>()).putIfAbsent(batch, start);
      if (report.status() != Status.EXCLUDED) {
        firstOfBatch.computeIfAbsent(series, _ -> new HashMap<>()).putIfAbsent(batch, record);
      }
    }
    if (counted && start != null && start.batch().hasRows()) {
      ends.merge(
          new SumBatch(series, start.unit(), start.batch()),
          BatchEnd.at(start.position(), report.requestId()),
          BatchEnd::max);
    }
    if (counted && series.op() == Op.ADD) {
      additions
          .computeIfAbsent(series, _ -> new HashMap<>())
          .computeIfAbsent(report.id().unit(), unit -> new PackedAdditions(unit, record.fork()))
          .add(Part.of(report), record.branches());
      Subtraction taken =
          Subtraction.of(report.id().unit(), Op.ADD, report.requestId(), record.oldTakeId());
      if (taken != null) {
        subtractions.computeIfAbsent(series, _ -> new HashMap<>()).put(report, taken);
      }
    }
    if (report.status() == Status.EXCLUDED) {
      withExcluded.add(series);
    }
    if (own && counted) {
      addCounted(report, record.branches());
    }
    return own || series.op() == Op.LOG;
  }

  /** A look-alike sum of zero is harmless only if it has no doubts of its own. */
  private boolean isExamined(Series series) {
    return keys.contains(series) || series.op() == Op.ADD;
  }

  private void addCounted(Report report, List<Integer> onBranches) {
    long unit = report.id().unit();
    if (report.series().op() == Op.ADD) {
      parts
          .computeIfAbsent(report.series(), _ -> new TreeMap<>())
          .merge(unit, Part.of(report), Part::plus);
    } else if (report.series().op() == Op.SET && keys.exact()) {
      words.put(report.id(), report);
      for (int index : onBranches) {
        branches
            .computeIfAbsent(new BranchOf(unit, index), _ -> new ArrayList<>())
            .add(new Mention(report.id(), report.timeMillis()));
      }
    }
  }

  @Override
  public List<Report> reports(Supersessions supersessions) {
    List<Report> found = new ArrayList<>(listed);
    new HiddenReports(supersessions::fateOf, this::wordOf)
        .among(List.copyOf(branches.values()))
        .forEach(hidden -> found.add(wordOf(hidden)));
    for (Series series : firstOfBatch.keySet()) {
      Map<BatchStart, Report> starts = countedStarts(series);
      DoubleCounts.among(
              starts.keySet(),
              evenExcluded.getOrDefault(series, Map.of()).values(),
              start -> supersessions.contains(Objects.requireNonNull(starts.get(start)).id()),
              start -> selected(series, start).afterCarry(),
              start -> selected(series, start).branches(),
              start ->
                  Objects.requireNonNull(
                      ends.get(new SumBatch(series, start.unit(), start.batch()))),
              pieces -> addRecords(series, pieces),
              succession)
          .forEach(start -> found.add(Objects.requireNonNull(starts.get(start))));
    }
    subtractions.values().forEach(sum -> found.addAll(Subtraction.doubledAmong(sum)));
    found.removeIf(report -> supersessions.contains(report.id()));
    found.addAll(unsureWithdrawals(supersessions));
    found.replaceAll(report ->
        report.marked(
            report.status(), isExamined(report.series()) && supersessions.anyNames(report.id())));
    return found;
  }

  /** Last words that only a thief may have superseded, and withdrawals that a retry has undone. */
  private List<Report> unsureWithdrawals(Supersessions supersessions) {
    List<Report> standing =
        branches.values().stream()
            .map(branch -> wordOf(branch.getLast()))
            .filter(last -> !supersessions.contains(last.id()))
            .toList();
    Stream<Report> retried =
        outranked.stream()
            .filter(report -> supersessions.fateOf(report.id()) == Fate.WITHDRAWN)
            .filter(report -> standing.stream().anyMatch(report::sharesRequestId));
    return Stream.concat(
            standing.stream().filter(last -> supersessions.anyNames(last.id())), retried)
        .toList();
  }

  @Override
  public List<Result.Sum> sums() {
    return parts.entrySet().stream()
        .map(sum -> new Result.Sum(sum.getKey(), List.copyOf(sum.getValue().values())))
        .filter(sum -> sum.total().compareTo(BigInteger.ZERO) < 0)
        .filter(sum ->
            countedStarts(sum.series()).keySet().stream()
                .anyMatch(start -> start.batch().role() == BatchName.Role.TAKE))
        .toList();
  }

  private Map<BatchStart, Report> countedStarts(Series series) {
    Map<BatchStart, Report> starts = new HashMap<>();
    firstOfBatch
        .getOrDefault(series, Map.of())
        .values()
        .forEach(first -> {
          if (first.report().status() == Status.COUNTED) {
            starts.put(Objects.requireNonNull(first.start()), first.report());
          }
        });
    return starts;
  }

  private Selected selected(Series series, BatchStart start) {
    return Objects.requireNonNull(
        firstOfBatch
            .getOrDefault(series, Map.of())
            .get(new UnitBatch(start.unit(), start.batch())));
  }

  private void addRecords(Series series, SumPieces pieces) {
    additions.getOrDefault(series, Map.of()).values().forEach(unit -> unit.addTo(pieces));
    outrankedAdditions
        .getOrDefault(series, List.of())
        .forEach(one -> pieces.addOutranked(Part.of(one.report()), one.branches()));
    if (withExcluded.contains(series)) {
      pieces.addExcluded();
    }
  }

  private Report wordOf(Mention mention) {
    return Objects.requireNonNull(words.get(mention.id()));
  }
}
