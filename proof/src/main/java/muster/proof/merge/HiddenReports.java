package muster.proof.merge;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import muster.proof.log.RecordId;

/**
 * Finds the reports on a {@code set} value that are no candidates, and yet are newer than one that
 * says something else.
 */
public record HiddenReports(Function<RecordId, Fate> fateOf, Function<Mention, Content> contentOf) {
  /** Each branch has its counted records on the value in order, and at least one. */
  public List<Mention> among(List<List<Mention>> branches) {
    List<Mention> candidates =
        branches.stream().map(List::getLast).filter(last -> fate(last) == Fate.STANDS).toList();
    return branches.stream()
        .filter(branch -> branch.size() > 1)
        .flatMap(branch -> hiddenOn(branch, candidates).stream())
        .toList();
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
    return candidate.timeMillis() <= report.timeMillis()
        && !contentOf.apply(candidate).equals(contentOf.apply(report));
  }

  private Fate fate(Mention report) {
    return fateOf.apply(report.id());
  }
}
