package muster.client.count;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import muster.client.decision.CheckedRead;
import muster.client.decision.OwnKnowledge;
import muster.client.decision.OwnLog;
import muster.client.input.RefusedException;
import muster.client.outbox.Outbox;
import muster.client.read.HubReads;
import muster.client.read.KeyDoubt;
import muster.client.read.Question;
import muster.proof.file.Attested;
import muster.proof.file.ProofFile;
import muster.proof.log.FieldRecord;
import muster.proof.merge.Answer;
import muster.proof.merge.BatchName;
import muster.proof.merge.Cause;
import muster.proof.merge.Keys;
import muster.proof.merge.Query;
import muster.proof.merge.Report;
import muster.proof.merge.Result;
import muster.proof.merge.Series;

/**
 * Spares a recount after the upgrade. A sum that an earlier release corrected is in doubt until it
 * is counted, so this writes as a count what a proof from before the upgrade gave with no doubt.
 */
public final class Adoption {
  /**
   * The counts {@code [from, to)} are queued.
   *
   * @param leftOut the sums of the proof that someone must count
   */
  public record Adopted(long from, long to, List<Keys> leftOut) {}

  private final List<Result.Sum> sums = new ArrayList<>();
  private final Set<Series> doubtedThen = new HashSet<>();
  private final ProofFile before;

  /** The proof is that of a read of a key, a prefix or a kind. */
  public Adoption(ProofFile before) {
    this.before = before;
    int doubts = 0;
    for (Attested read : before.reads()) {
      if (!read.attestation().hasQuery()) {
        continue;
      }
      Query query = Query.decode(read.attestation().query().toArray());
      for (Result row : Answer.decode(read.answer().toArray()).results()) {
        if (query instanceof Query.Doubts) {
          doubtedThen.add(row.series());
          doubts++;
        } else if (query instanceof Query.Values && row instanceof Result.Sum sum) {
          sums.add(sum);
        }
      }
    }
    if (sums.isEmpty() || doubts >= KeyDoubt.ROWS) {
      throw new RefusedException(
          sums.isEmpty() ? "That proof has no sums." : "That proof may not name all of its doubts.",
          "Nothing was written. Name a file that `muster query -o` wrote of a kind, or of a prefix with fewer doubts.");
    }
  }

  public Adopted adopt(OwnLog log, HubReads hub, Duration fresh) throws IOException {
    CountBasis basis = CountBasis.of(before, log.folder());
    if (!basis.isComplete()) {
      throw new RefusedException(
          "That proof is not complete.", "Nothing was written. Count the sums.");
    }
    List<Keys> kinds = sums.stream().map(sum -> Keys.all(sum.series().kind())).distinct().toList();
    CheckedRead now = CheckedRead.confirmed(hub, new OwnKnowledge(log, kinds), fresh);
    List<FieldRecord> counts = new ArrayList<>();
    List<Keys> leftOut = new ArrayList<>();
    for (Result.Sum sum : sums) {
      Series series = sum.series();
      List<Result> doubts = doubtsOn(series, now);
      List<Report> old = doubts.stream().flatMap(Adoption::ifForItsAge).toList();
      if (old.isEmpty()) {
        continue;
      }
      if (doubtedThen.contains(series)
          || isLastCorrectedBlindly(old)
          || !old.stream().allMatch(basis::reaches)
          || old.size() < doubts.size()
          || !new SumHistory(now, series).totalWithin(basis).equals(sum.total())) {
        leftOut.add(Keys.one(series.kind(), series.key()));
      } else {
        var found = new Stocktake(series.kind(), series.key(), sum.total());
        counts.add(basis.record(found, lastReportMillis(series, basis, now), List.of()));
      }
    }
    Outbox.Span span = log.append(null, counts);
    return new Adopted(span.from(), span.to(), leftOut);
  }

  private static List<Result> doubtsOn(Series sum, CheckedRead now) throws IOException {
    List<Result> doubts = new ArrayList<>();
    now.visit(Question.of(new Question.DoubtsOn(sum.kind(), sum.key())), doubts::add);
    doubts.removeIf(doubt -> !doubt.series().equals(sum));
    return doubts;
  }

  private static Stream<Report> ifForItsAge(Result doubt) {
    return doubt instanceof Result.Doubt(Cause cause, Report record)
            && (cause == Cause.OLD_CORRECTION || cause == Cause.IMPORTED_TWICE)
        ? Stream.of(record)
        : Stream.empty();
  }

  /** A correction of 0.2 has no blob to say what it saw, so 0.3 could not tell if it was right. */
  private static boolean isLastCorrectedBlindly(List<Report> old) {
    return old.stream()
        .filter(record ->
            BatchName.of(record.op(), record.requestId()) instanceof BatchName(var role, _)
                && role == BatchName.Role.CORRECTION)
        .max(
            Comparator.comparingLong(Report::timeMillis)
                .thenComparingLong(record -> record.content().blobLength()))
        .filter(last -> last.content().blobLength() == 0)
        .isPresent();
  }

  /** Nobody has looked at the shelf, so the sum must stay as old as it was. */
  private static long lastReportMillis(Series sum, CountBasis then, CheckedRead now)
      throws IOException {
    var newest = new Question.NewestOn(sum.kind(), sum.key(), then.asOfMillis(), false);
    return now.firstPage(Question.of(newest)).results().stream()
        .mapToLong(row -> ((Report) row).timeMillis())
        .findFirst()
        .orElse(0);
  }
}
