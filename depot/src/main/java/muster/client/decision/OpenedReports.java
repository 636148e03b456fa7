package muster.client.decision;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import muster.api.secret.LockedRecord;
import muster.api.secret.Opening;
import muster.api.secret.Plaintext;
import muster.api.secret.RecordOpener;
import muster.client.read.ProtectedJson;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.log.RecordId;
import muster.proof.merge.Answer;
import muster.proof.merge.Candidate;
import muster.proof.merge.Result;
import muster.proof.merge.Series;
import org.jspecify.annotations.Nullable;

/**
 * The protected reports that one decision opens. It lists them with its proof, so that an auditor
 * who can open more, or fewer, still decides from the same.
 */
final class OpenedReports {
  /** An auditor cannot open a report that the dispatcher did. */
  static final class OutOfReach extends RuntimeException {
    OutOfReach(Opening.Unopened cause) {
      super("it rests on a report that does not open: " + cause.why());
    }
  }

  private final RecordOpener opener;

  /** Null while the decision is being made. */
  private final @Nullable Set<RecordId> recorded;

  /** Whether a report that does not open leaves its reader with no verdict. */
  private final boolean mustOpen;

  private final Map<LockedRecord, Opening> tried = new HashMap<>();

  OpenedReports(RecordOpener opener) {
    this(opener, null, false);
  }

  private OpenedReports(RecordOpener opener, @Nullable Set<RecordId> recorded, boolean mustOpen) {
    this.mustOpen = mustOpen;
    this.opener = opener;
    this.recorded = recorded;
  }

  static OpenedReports read(Decoder in, RecordOpener opener) {
    return new OpenedReports(
        opener,
        in.remaining() == 0 ? Set.of() : Set.copyOf(in.list(in.remaining(), RecordId::read)),
        true);
  }

  /** For an auditor who judges other reports than the dispatcher saw. */
  static OpenedReports requiringAll(RecordOpener opener) {
    return new OpenedReports(opener, null, true);
  }

  /** Nothing if it opened none. */
  void write(Encoder out) {
    List<RecordId> ids =
        tried.entrySet().stream()
            .filter(one -> one.getValue() instanceof Plaintext)
            .map(one -> one.getKey().id())
            .distinct()
            .sorted()
            .toList();
    if (!ids.isEmpty()) {
      out.list(ids, RecordId::write);
    }
  }

  /** The reports, each in the clear if it opens. */
  List<Candidate> open(Series series, List<Candidate> reports) {
    List<LockedRecord> untried =
        reports.stream()
            .map(report -> LockedRecord.of(series, report))
            .filter(Objects::nonNull)
            .filter(locked ->
                !tried.containsKey(locked) && (recorded == null || recorded.contains(locked.id())))
            .toList();
    try {
      Iterator<Opening> openings = opener.open(untried).iterator();
      for (LockedRecord locked : untried) {
        Opening opening = openings.next();
        if (mustOpen
            && opening instanceof Opening.Unopened cause
            && cause != Opening.Unopened.DAMAGED) {
          throw new OutOfReach(cause);
        }
        tried.put(locked, opening);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e.getMessage(), e);
    }
    return shown(series, reports);
  }

  /** Opens in place what is only shown. The decision does not rest on it, so it is not listed. */
  void openToShow(List<JsonNode> results) {
    try {
      ProtectedJson.open(recorded == null ? results : List.of(), opener);
    } catch (IOException _) {
      // They are shown as encrypted.
    }
  }

  /** The answer with what has been opened so far. */
  Answer shown(Answer answer) {
    return new Answer(
        answer.results().stream()
            .map(row ->
                row instanceof Result.Latest set
                    ? new Result.Latest(
                        set.series(), shown(set.series(), set.candidates()), set.omitted())
                    : row)
            .toList(),
        answer.next());
  }

  private List<Candidate> shown(Series series, List<Candidate> reports) {
    return reports.stream()
        .map(report ->
            tried.get(LockedRecord.of(series, report)) instanceof Plaintext plain
                ? new Candidate(report.id(), report.timeMillis(), plain.inPlaceOf(report.content()))
                : report)
        .toList();
  }

  /** Why one of these, as {@link #open} gave them, is not in the clear; null if all are. */
  @Nullable String obstacle(Series series, List<Candidate> reports) {
    return reports.stream()
        .map(report -> LockedRecord.of(series, report))
        .filter(Objects::nonNull)
        .findFirst()
        .map(locked ->
            (tried.get(locked) instanceof Opening.Unopened cause
                    ? cause
                    : Opening.Unopened.of(locked.protection()))
                .why())
        .orElse(null);
  }
}
