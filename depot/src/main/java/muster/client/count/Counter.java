package muster.client.count;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import muster.api.Times;
import muster.client.decision.CheckedRead;
import muster.client.decision.OwnKnowledge;
import muster.client.decision.OwnLog;
import muster.client.input.RefusedException;
import muster.client.outbox.Outbox;
import muster.client.read.HubReads;
import muster.client.read.KeyDoubt;
import muster.client.read.Names;
import muster.client.read.Question;
import muster.proof.file.ProofFile;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.merge.Keys;
import muster.proof.merge.Series;
import org.jspecify.annotations.Nullable;

/**
 * Writes one unit's counts. A count says what it covers, so two of them never add up.
 *
 * @param log for a unit that this program has open, {@link OwnLog#of}
 */
public record Counter(OwnLog log) {
  /** People give times in whole seconds. */
  private static final long ROUNDING_MILLIS = 1_000;

  /**
   * Queues a count.
   *
   * @param hub may be null if the request has a proof, and says nothing of what came since
   */
  public Settled count(CountRequest request, @Nullable HubReads hub, Duration fresh)
      throws IOException {
    Stocktake found = request.found();
    if (request.seen() == null) {
      return countNow(found, required(hub, "A count needs --hub or --seen."), fresh);
    }
    long nowMillis = log.nowMillis();
    CountBasis seen =
        hub == null
            ? CountBasis.of(request.seen(), log.folder())
            : CountBasis.of(request.seen(), log.folder(), found.keys(), hub);
    Long given = request.timeMillis();
    long timeMillis = given == null ? Math.max(nowMillis, millisAt(hub, fresh)) : given;
    if (timeMillis < seen.asOfMillis() - ROUNDING_MILLIS) {
      throw given == null
          ? new RefusedException(
              "This unit's clock is behind the proof, so it cannot tell what came during the counting.",
              "Nothing was written. Give --hub, or the true time when the counting ended with --time.")
          : new RefusedException(
              "That --time is before the proof, of "
                  + Instant.ofEpochMilli(seen.asOfMillis())
                  + ", so the count would swallow whatever came between.",
              "Nothing was written. Give a proof from before the counting, or count the shelf again.");
    }
    timeMillis = Times.ISO_UTC.latestMillis(timeMillis, nowMillis);
    if (request.restLater()) {
      HubReads asked = required(hub, "--rest-later needs --hub, to see what has come.");
      CheckedRead now = readNow(found.keys(), asked, fresh);
      SumHistory history = SumHistory.of(now, found);
      found =
          found
              .including(history.enteredAgain(seen, timeMillis, found.includes()))
              .including(history.recordsAmong(found.includes(), seen));
      seen = seen.withRestLater(CountBasis.of(now.file(), now.proof()));
    }
    return write(found, seen.recordInPlaceOf(request.replaces(), found, timeMillis), seen);
  }

  /** If this unit's clock is slow, what came during the counting would pass for later. */
  private long millisAt(@Nullable HubReads hub, Duration fresh) {
    try {
      if (hub == null) {
        return 0;
      }
      CheckedRead read = CheckedRead.of(hub, List.of(), new OwnKnowledge(log, List.of()), fresh);
      return CountBasis.of(read.file(), read.proof()).asOfMillis();
    } catch (IOException unreachable) {
      // A count from a proof needs no hub.
      return 0;
    }
  }

  private static HubReads required(@Nullable HubReads hub, String need) {
    if (hub == null) {
      throw new RefusedException(need, "Nothing was written.");
    }
    return hub;
  }

  /** It covers all that a hub has now, and that this unit has queued. */
  private Settled countNow(Stocktake found, HubReads hub, Duration fresh) throws IOException {
    long startMillis = log.nowMillis();
    CheckedRead read = readNow(found.keys(), hub, fresh);
    CountBasis basis = CountBasis.of(read.file(), read.proof());
    ReadWait during = ReadWait.since(startMillis, log, hub, basis);
    CountMoment now = CountMoment.of(read, basis, during, List.of(found));
    ReadWait.Moves moves = now.moves();
    Stocktake atRead = found.plus(moves.total()).including(moves.lastOfEachUnit());
    read.rows().requireSeries(basis.setAmountOf(found.keys()));
    return write(
        found, now.basis().record(atRead, during.fromMillis(), basis.replacedBy(found)), basis);
  }

  /**
   * What a hub has now, with all that this unit has queued on these keys. Keep it while the shelf
   * is counted.
   */
  public ProofFile proofNow(Keys keys, HubReads hub, Duration fresh) throws IOException {
    return readNow(keys, hub, fresh).file();
  }

  /** The first doubts that are left on a key, such as the records that crossed its count. */
  public List<KeyDoubt> doubts(Keys key, HubReads hub, Duration fresh) throws IOException {
    Question doubts =
        Question.of(new Question.DoubtsOn(key.kind(), key.text())).withLimit(KeyDoubt.ROWS);
    CheckedRead read = read(key, hub, fresh, List.of(doubts));
    return KeyDoubt.firstIn(read.firstPage(doubts), key, new Names(read.proof().roster()));
  }

  /** Those doubts, and what ends them, as sentences. */
  public static List<String> advice(List<KeyDoubt> doubts) {
    String wayOut =
        "The count stands, but its key is in doubt. If records crossed it, give it again with --seen:"
            + " name each whose goods were counted with --includes, and add --rest-later."
            + " `muster resolve` ends any other doubt.";
    return doubts.isEmpty()
        ? List.of()
        : Stream.concat(doubts.stream().map(KeyDoubt::text), Stream.of(wayOut)).toList();
  }

  private CheckedRead readNow(Keys keys, HubReads hub, Duration fresh) throws IOException {
    Question value = Question.ofKey(keys.kind(), keys.text());
    return read(keys, hub, fresh, keys.exact() ? List.of(value) : List.of());
  }

  private CheckedRead read(Keys keys, HubReads hub, Duration fresh, List<Question> questions)
      throws IOException {
    return CheckedRead.of(hub, questions, new OwnKnowledge(log, List.of(keys)), fresh);
  }

  private Settled write(Stocktake found, FieldRecord count, CountBasis basis) throws IOException {
    Series set = new Series(found.kind(), found.key(), Op.SET);
    basis.requireEnding(log.folder(), set, basis.replacedBy(found));
    Outbox.Span span = log.append(null, List.of(count));
    return new Settled(span.from(), span.to(), basis.isComplete(), count.supersedes());
  }
}
