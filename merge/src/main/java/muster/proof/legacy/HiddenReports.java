package muster.proof.legacy;

import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import muster.proof.log.RecordId;
import muster.proof.merge.Fate;
import muster.proof.merge.Mention;
import muster.proof.merge.Report;
import muster.proof.merge.Restatement;

/**
 * Finds the reports on a {@code set} value that are no candidates, and yet are newer than one that
 * says something else. It also finds candidates that only bring back a settled report, and reports
 * that no longer contest their unit's other branches.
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
    Stream<Mention> rivals =
        branches.stream()
            .collect(Collectors.groupingBy(branch -> branch.getLast().id().unit()))
            .values()
            .stream()
            .filter(forked -> forked.size() > 1)
            .flatMap(this::lostRivalsOn);
    return Stream.of(hidden, misleading, rivals).flatMap(some -> some).distinct().toList();
  }

  /**
   * The last words of a unit's branches that would contest its candidates, but for what was
   * withdrawn. An undo can bring back only one of them, since it writes to one branch.
   */
  private Stream<Mention> lostRivalsOn(List<List<Mention>> forked) {
    List<Mention> candidates =
        forked.stream().map(List::getLast).filter(last -> fate(last) == Fate.STANDS).toList();
    Set<Mention> words = new HashSet<>();
    Set<Mention> overtaken = new HashSet<>();
    for (List<Mention> branch : forked) {
      branch.reversed().stream()
          .filter(this::isWord)
          .findFirst()
          .ifPresent(word -> {
            words.add(word);
            overtaken.addAll(branch.subList(0, branch.lastIndexOf(word)));
          });
    }
    return words.stream()
        .filter(word -> fate(word) == Fate.STANDS && !overtaken.contains(word))
        .filter(word -> !candidates.isEmpty())
        .filter(word -> candidates.stream().noneMatch(other -> speaksFor(other, word)))
        .filter(word -> forked.stream().flatMap(List::stream).noneMatch(one -> settles(one, word)));
  }

  /** A resolution cannot name a word that was in no doubt, since a candidate agreed with it. */
  private boolean speaksFor(Mention candidate, Mention word) {
    return sayTheSame(candidate, word)
        || (candidate.timeMillis() > word.timeMillis()
            && !reportOf.apply(candidate).supersedes().isEmpty());
  }

  private boolean isWord(Mention report) {
    return fate(report) == Fate.SETTLED
        || (fate(report) == Fate.STANDS && !Restatement.isId(reportOf.apply(report).requestId()));
  }

  /** Whether one record is settled, and may be the other, said at another place. */
  private boolean settles(Mention one, Mention other) {
    return one.timeMillis() == other.timeMillis()
        && fate(one) == Fate.SETTLED
        && sayTheSame(one, other);
  }

  /** A restatement of Muster 0.2 does not share the fate of its original. */
  private boolean endsInRevival(List<Mention> branch) {
    Mention last = branch.getLast();
    List<Mention> since =
        branch.stream().dropWhile(one -> one.timeMillis() != last.timeMillis()).toList();
    Optional<Mention> settled =
        since.reversed().stream().filter(one -> settles(one, last)).findFirst();
    if (settled.isEmpty()) {
      return false;
    }
    Report again = reportOf.apply(last);
    return Restatement.mayHaveId(again.requestId())
        && again.supersedes().isEmpty()
        && sayTheSame(since.getFirst(), last)
        && since.stream()
            .dropWhile(one -> !one.equals(settled.get()))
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
