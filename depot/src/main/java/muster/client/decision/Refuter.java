package muster.client.decision;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import muster.api.Words;
import muster.depot.mirror.LastKnown;
import muster.proof.log.Op;
import muster.proof.merge.Answer;
import muster.proof.merge.Candidate;
import muster.proof.merge.Report;
import muster.proof.merge.Result;
import org.jspecify.annotations.Nullable;

/**
 * Finds the requirements and takes that some report speaks against. An override waives only the
 * others, of which nothing is known.
 */
record Refuter(Terms terms, Occasion now) {
  /** By the values, even if they are in doubt, by the reports in doubt, and by pending records. */
  List<Decision.Unmet> in(Grounds grounds) {
    Stream<Decision.Unmet> required =
        terms.requirements().stream()
            .flatMap(one -> first(one.text(), one.item(), grounds, read -> against(one, read)));
    Stream<Decision.Unmet> taken =
        terms.takes().stream()
            .flatMap(one -> first(one.text(), one.item(), grounds, read -> against(one, read)));
    return Stream.concat(required, taken).toList();
  }

  /** By the dispatcher's own {@code set} reports. An old one says nothing of the newest's age. */
  List<Decision.Unmet> inOwn(List<Report> reports) {
    return terms.requirements().stream()
        .filter(one -> !one.limitsAge())
        .flatMap(one ->
            reports.stream()
                .filter(report ->
                    one.item().keys().contains(report.series())
                        || one.item().keys().resembles(report.series()))
                .flatMap(report -> Stream.ofNullable(one.refutation(valueOf(report), now)))
                .limit(1)
                .map(why -> new Decision.Unmet(one.text(), "by this unit's own report " + why)))
        .toList();
  }

  /**
   * By the unit's mirror, which is too old to judge a report's age. It quotes no value, since the
   * mirror's token may read more than the dispatcher's.
   */
  List<Decision.Unmet> in(LastKnown mirror) throws IOException {
    String why =
        "this unit's mirror of %s, with its own later records, speaks against it"
            .formatted(Words.second(mirror.asOfMillis()));
    List<Decision.Unmet> refuted = new ArrayList<>();
    for (Requirement one : terms.requirements()) {
      if (!one.limitsAge()
          && mirror.on(one.item().keys()).stream()
              .anyMatch(row -> one.refutation(row, now) != null)) {
        refuted.add(new Decision.Unmet(one.text(), why));
      }
    }
    for (Take take : terms.takes()) {
      if (against(take, mirror.on(take.item().keys())) != null) {
        refuted.add(new Decision.Unmet(take.text(), why));
      }
    }
    return refuted;
  }

  private static Stream<Decision.Unmet> first(
      String term, Item item, Grounds grounds, Function<Grounds, @Nullable String> test) {
    String why = test.apply(grounds);
    if (why == null && grounds.hasPending(item)) {
      String pending = test.apply(grounds.withPending());
      why = pending == null ? null : "if the records that a grant denies counted, " + pending;
    }
    return Stream.ofNullable(why).map(found -> new Decision.Unmet(term, found));
  }

  private @Nullable String against(Take take, Grounds grounds) {
    return against(take, grounds.standingValues(take.item(), now).results());
  }

  private static @Nullable String against(Take take, List<Result> rows) {
    List<Result> sum = rows.stream().filter(Result.Sum.class::isInstance).toList();
    return sum.isEmpty() ? null : take.objection(new Answer(sum, null));
  }

  private @Nullable String against(Requirement one, Grounds grounds) {
    Stream<Result> rows =
        one.limitsAge()
            ? grounds.datedValues(one.item(), now).results().stream()
            : Stream.concat(
                grounds.standingValues(one.item(), now).results().stream(),
                reportsInDoubt(one.item(), grounds));
    return rows.map(row -> one.refutation(one.opened(row, grounds.opened()), now))
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  /** Such as a closure under another spelling of the key, or one that an older report hides. */
  private Stream<Result> reportsInDoubt(Item item, Grounds grounds) {
    return grounds.doubts(item, now).results().stream()
        .map(row -> row instanceof Result.Doubt doubt ? doubt.subject() : row)
        .filter(row -> row.series().op() == Op.SET)
        .map(row -> row instanceof Report report ? valueOf(report) : row);
  }

  private static Result valueOf(Report report) {
    return new Result.Latest(
        report.series(),
        List.of(new Candidate(report.id(), report.timeMillis(), report.content())));
  }
}
