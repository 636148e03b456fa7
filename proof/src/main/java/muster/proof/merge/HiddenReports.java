package muster.proof.merge;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import muster.proof.log.RecordId;

/**
 * Finds the reports on a {@code set} value that are no candidates, and yet are newer than one that
 * says something else. It also finds candidates that only bring back a settled report.
 */
public record HiddenReports(Function<RecordId, Fate> fateOf, Function<Mention, Report> reportOf) {
  /** Each branch has its counted records on the value in order, and at least one. */
  public List<Mention> among(List<List<Mention>> branches) {
    List<List<Mention>> standing =
        branches.stream().filter(branch -> fate(branch.getLast()) == Fate.STANDS).toList();
    List<Mention> candidates = standing.stream().map(List::getLast).toList();
    Stream<Mention> hidden =
        branches.stream()
            .filter(branch -> branch.size() > 1)
            .flatMap(branch -> hiddenOn(branch, candidates).stream());
    List<Mention> revived =
        standing.stream().filter(this::endsInRevival).map(List::getLast).toList();
    // One that is no later than a true candidate neither wins nor makes the value look recent.
    List<Mention> sound = candidates.stream().filter(one -> !revived.contains(one)).toList();
    Stream<Mention> misleading =
        revived.stream()
            .filter(one -> sound.stream().allMatch(other -> other.timeMillis() < one.timeMillis()));
    return Stream.concat(hidden, misleading).toList();
  }

  /** A restatement of Muster 0.2, or a carried one, does not share the fate of its original. */
  private boolean endsInRevival(List<Mention> branch) {
    Mention last = branch.getLast();
    List<Mention> since =
        branch.stream().dropWhile(one -> one.timeMillis() != last.timeMillis()).toList();
    if (fate(since.getFirst()) != Fate.SETTLED) {
      return false;
    }
    Report again = reportOf.apply(last);
    return Restatement.mayHaveId(again.requestId())
        && again.supersedes().isEmpty()
        && sayTheSame(since.getFirst(), last)
        && since.stream()
            .noneMatch(one -> one.timeMillis() > last.timeMillis() && fate(one) == Fate.STANDS);
  }

  /** Whoever settled a record has spoken for all that came before it on its branch. */
  private Optional<Mention> hiddenOn(List<Mention> branch, List<Mention> candidates) {
    Mention last = branch.getLast();
    List<Mention> hiding = fate(last) == Fate.STANDS ? List.of(last) : candidates;
    return branch.reversed().stream()
        .takeWhile(report -> fate(report) != Fate.SETTLED)
        .filter(report -> fate(report) == Fate.STANDS)
        .max(Comparator.comparingLong(Mention::timeMillis).thenComparing(Mention::id))
        .filter(newest -> hiding.stream().anyMatch(other -> hides(other, newest)));
  }

  private boolean hides(Mention candidate, Mention report) {
    return candidate.timeMillis() <= report.timeMillis() && !sayTheSame(candidate, report);
  }

  private boolean sayTheSame(Mention one, Mention other) {
    return reportOf.apply(one).content().equals(reportOf.apply(other).content());
  }

  private Fate fate(Mention report) {
    return fateOf.apply(report.id());
  }
}
