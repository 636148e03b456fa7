package muster.cli.read;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import muster.cli.CommandFailure;
import muster.client.decision.OwnKnowledge;
import muster.client.decision.OwnLog;
import muster.client.outbox.Outbox;
import muster.client.read.ApiException;
import muster.client.read.Evidence;
import muster.client.read.HubClient;
import muster.client.read.KeyDoubt;
import muster.client.read.Names;
import muster.client.read.Question;
import muster.client.read.ReadOptions;
import muster.client.read.Reading;
import muster.io.json.CanonicalJson;
import muster.proof.check.Checker;
import muster.proof.check.Verdict;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.file.ProofFile;
import muster.proof.log.FieldRecord;
import muster.proof.log.Head;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.merge.Answer;
import muster.proof.merge.CountTime;
import muster.proof.merge.Keys;
import muster.proof.merge.Page;
import muster.proof.merge.Part;
import muster.proof.merge.Report;
import muster.proof.merge.Result;
import muster.proof.merge.Series;

/**
 * Reads a key, and works out the records that settle it. What stops that is a {@link
 * CommandFailure}.
 */
public final class Resolver {
  private static final int MAX_READS = 3;
  private static final int MAX_NAMED = 20;

  /** No allowance is made for a clock that is slower than this. */
  private static final Duration MAX_LAG = Duration.ofMinutes(5);

  /** The records {@code [from, to)} are queued, and rest on that read. */
  public record Resolution(Reading reading, List<RecordId> superseded, long from, long to) {}

  private record Draft(
      Reading reading, Answer values, Answer doubts, ProofFile file, Verdict.Valid proof) {}

  private final Keys keys;
  private final String json;
  private final Set<RecordId> seen;

  /** The value is taken to be true as of this moment. */
  private final long startMillis = System.currentTimeMillis();

  /** Unless {@code seen} is empty, nothing is superseded or corrected that it does not show. */
  public Resolver(String kind, String key, String value, List<String> seen) {
    try {
      this.json = CanonicalJson.of(value);
    } catch (MalformedException e) {
      throw CommandFailure.badInput(
          "Bad value: " + e.getMessage() + ".", "Write it like '{\"state\": \"open\"}'.");
    }
    try {
      this.keys = Keys.one(kind, key);
      this.seen = seen.stream().map(RecordId::parse).collect(Collectors.toSet());
    } catch (IllegalArgumentException e) {
      throw CommandFailure.badInput("Nothing was written: " + e.getMessage() + ".", "");
    }
  }

  /** Reads the key with all that the unit has queued on it, and queues the records. */
  public Resolution resolve(Path unit, OwnLog log, HubClient hub, Duration fresh)
      throws IOException {
    MovesSinceCount moves = null;
    for (int reads = 0; reads < MAX_READS; reads++) {
      OwnKnowledge known = new OwnKnowledge(unit, log, List.of(keys));
      Draft draft = read(hub, fresh, known);
      Settlement settlement = settle(draft, json, CountTime.of(startMillis));
      if (settlement.op() == Op.ADD && draft.reading.complete()) {
        Answer before = draft.values;
        if (moves == null) {
          moves = new MovesSinceCount(startMillis, sumsIn(draft), System.currentTimeMillis());
        }
        draft = read(hub, fresh, known);
        CountTime countTime = countTime(before, draft);
        settlement = settle(draft, truthAt(draft, moves, hub), countTime);
      }
      if (!seen.isEmpty()) {
        requireSeen(settlement, draft, hub);
      }
      Outbox.Span span = known.appendUnless(known::bearsOn, records(draft.reading, settlement));
      if (span != null) {
        return new Resolution(draft.reading, settlement.superseded(), span.from(), span.to());
      }
    }
    throw CommandFailure.failed(
        "This unit keeps writing to the key. Nothing was written.",
        "Try again once it has stopped.");
  }

  /**
   * A unit that adds to the sum between two reads may never stop, and its clock may be slow. Its
   * next records must pass for later than the count, or no doubt on the sum could end. A record may
   * have waited, but a head is signed as it is sent, and so shows the clock. The count was earlier
   * than that by up to the time that has passed since.
   */
  private CountTime countTime(Answer before, Draft after) {
    Series sum = new Series(keys.kind(), keys.text(), Op.ADD);
    Set<Part> earlier = Set.copyOf(Settlement.sumOf(sum, before).parts());
    Set<Long> busy =
        Settlement.sumOf(sum, after.values).parts().stream()
            .filter(part -> !earlier.contains(part))
            .map(Part::unit)
            .collect(Collectors.toSet());
    Map<Long, Long> clocks =
        after.file.proof().parse().logs().stream()
            .flatMap(log -> Stream.ofNullable(log.head()))
            .filter(head -> busy.contains(head.unit()))
            .collect(Collectors.toMap(Head::unit, Head::timeMillis, Math::max, HashMap::new));
    clocks
        .values()
        .removeIf(millis -> millis >= startMillis || millis < startMillis - MAX_LAG.toMillis());
    long sinceStartMillis = System.currentTimeMillis() - startMillis;
    clocks.replaceAll((_, millis) -> millis - sinceStartMillis);
    return new CountTime(startMillis, clocks);
  }

  private Draft read(HubClient hub, Duration fresh, OwnKnowledge known) throws IOException {
    try {
      return known.read(fresh, options -> draft(hub, options, known));
    } catch (ApiException e) {
      throw e;
    } catch (IOException e) {
      throw new IOException(e.getMessage() + " Nothing was written.", e);
    }
  }

  private Draft draft(HubClient hub, ReadOptions options, OwnKnowledge known) throws IOException {
    Reading reading = hub.query(Question.ofKey(keys.kind(), keys.text()).canonicalOnly(), options);
    Evidence signed = evidenceIn(reading);
    List<Evidence> doubts = doubtPages(hub, Hash.fromHex(signed.proofHash()));
    List<Evidence> answers = Stream.concat(Stream.of(signed), doubts.stream()).toList();
    Verdict.Valid proof = checked(answers, known);
    known.noteShown(Stream.concat(Stream.of(signed), doubts.stream()).map(Evidence::decoded));
    // Even after a provisional read, the new record would bury this unit's own by its position.
    if (reading.complete()) {
      known.require(proof);
    } else {
      known.requireOwnRecords(proof.frontier());
    }
    Answer doubted =
        new Answer(
            doubts.stream().flatMap(page -> page.decoded().results().stream()).toList(), null);
    return new Draft(reading, signed.decoded(), doubted, Evidence.toFile(answers), proof);
  }

  /** The count, and what has moved since under the key and its look-alikes. */
  private String truthAt(Draft draft, MovesSinceCount moves, HubClient hub) throws IOException {
    Settlement asCounted = settle(draft, json, CountTime.of(startMillis));
    if (!seen.isEmpty() || asCounted.op() != Op.ADD || !asCounted.isWhole()) {
      return json;
    }
    MovesSinceCount.Tally tally = moves.tally(Set.copyOf(asCounted.superseded()));
    for (Series sum : sumsIn(draft).stream().map(Result::series).distinct().toList()) {
      if (newestMillis(sum, draft, hub) > startMillis) {
        visitHistory(sum, draft, hub, tally::add);
      }
    }
    return new BigInteger(json).add(tally.total()).toString();
  }

  private static List<Result.Sum> sumsIn(Draft draft) {
    return Stream.concat(draft.values.results().stream(), draft.doubts.results().stream())
        .filter(Result.Sum.class::isInstance)
        .map(Result.Sum.class::cast)
        .toList();
  }

  private static long newestMillis(Series sum, Draft draft, HubClient hub) throws IOException {
    Question newest =
        Question.of(new Question.NewestOn(sum.kind(), sum.key(), Long.MAX_VALUE, true));
    return evidenceIn(hub.query(newest.canonicalOnly(), citing(draft))).decoded().results().stream()
        .mapToLong(row -> row instanceof Report record ? record.timeMillis() : Long.MAX_VALUE)
        .max()
        .orElse(Long.MIN_VALUE);
  }

  private Settlement settle(Draft draft, String truth, CountTime countTime) {
    return new Settlement(
        keys,
        draft.values,
        draft.doubts,
        draft.proof.frontier(),
        draft.proof.roster(),
        truth,
        countTime);
  }

  /** The first page brings the proof. */
  private List<Evidence> doubtPages(HubClient hub, Hash proof) throws IOException {
    Question question =
        Question.of(new Question.DoubtsOn(keys.kind(), keys.text()))
            .withLimit(Page.MAX_LIMIT)
            .canonicalOnly();
    ReadOptions citing = ReadOptions.RECENT.citing(proof);
    Reading page = hub.query(question, citing.withProof());
    List<Evidence> pages = new ArrayList<>(List.of(evidenceIn(page)));
    while (page.cursor() != null) {
      page = hub.query(question.withCursor(page.cursor()), citing);
      pages.add(evidenceIn(page));
    }
    return pages;
  }

  private static Verdict.Valid checked(List<Evidence> answers, OwnKnowledge known) {
    try {
      return new Checker(known.folder().roster().cluster())
          .check(Evidence.toFile(answers))
          .orThrow();
    } catch (MalformedException e) {
      throw CommandFailure.failed(
          "The hub's proof will not do: " + e.getMessage() + ". Nothing was written.",
          "Ask a hub that is in service.");
    }
  }

  private void requireSeen(Settlement settlement, Draft draft, HubClient hub) throws IOException {
    boolean correctsSum = settlement.op() == Op.ADD;
    List<Series> sums =
        sumsIn(draft).stream()
            .filter(row -> keys.contains(row.series()) ? correctsSum : KeyDoubt.isOpen(row))
            .map(Result::series)
            .distinct()
            .toList();
    Names names = new Names(draft.proof.roster());
    List<String> unseen = new ArrayList<>();
    settlement.superseded().stream()
        .filter(id -> !seen.contains(id))
        .map(RecordId::text)
        .forEach(unseen::add);
    for (Series sum : sums) {
      unseenIn(sum, draft, hub)
          .forEach(id -> unseen.add(names.unit(id.unit()) + " #" + id.position()));
    }
    if (!unseen.isEmpty()) {
      throw CommandFailure.badInput(
          "The key, or one that looks like it, has a report that is not among those seen: %s. Nothing was written."
              .formatted(String.join(", ", unseen.stream().limit(MAX_NAMED).toList())),
          "Read it again. `muster query --history` gives the ids of a sum's records. Give all those of a unit whose log has forked.");
    }
  }

  private Stream<RecordId> unseenIn(Series sum, Draft draft, HubClient hub) throws IOException {
    UnseenAdditions unseen = new UnseenAdditions(seen, draft.proof.frontier());
    visitHistory(sum, draft, hub, unseen::add);
    return unseen.ids();
  }

  private static void visitHistory(Series sum, Draft draft, HubClient hub, Consumer<Report> visitor)
      throws IOException {
    Question first =
        Question.historyOf(sum.kind(), sum.key()).withLimit(Page.MAX_LIMIT).canonicalOnly();
    for (Question question = first; question != null; ) {
      Reading page = hub.query(question, citing(draft));
      for (Result row : evidenceIn(page).decoded().results()) {
        if (row instanceof Report record && record.series().equals(sum)) {
          visitor.accept(record);
        }
      }
      question = page.cursor() == null ? null : first.withCursor(page.cursor());
    }
  }

  private static ReadOptions citing(Draft draft) throws IOException {
    return ReadOptions.RECENT.citing(Hash.fromHex(evidenceIn(draft.reading).proofHash()));
  }

  private static Evidence evidenceIn(Reading reading) throws IOException {
    if (reading.evidence() == null) {
      throw new IOException(String.join(" ", reading.reasons()));
    }
    return reading.evidence();
  }

  private List<FieldRecord> records(Reading reading, Settlement settlement) {
    Op op = settlement.op();
    if (op == null) {
      throw CommandFailure.badInput(
          "%s has no set value for %s %s, and no doubt about it, so there is nothing to settle."
              .formatted(reading.hub(), keys.kind(), keys.text()),
          "Check the kind and key, or report a first value with `muster append`.");
    }
    if (op == Op.ADD && !reading.complete()) {
      throw CommandFailure.failed(
          "The read was PROVISIONAL, so the sum to correct is not known. Nothing was written.",
          "Try again, or ask another hub.");
    }
    try {
      return settlement.records(op, System.currentTimeMillis());
    } catch (MalformedException e) {
      throw CommandFailure.badInput("Nothing was written: " + e.getMessage() + ".", "");
    }
  }
}
