package muster.depot.audit;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import muster.api.print.ResultJson;
import muster.api.secret.RecordOpener;
import muster.client.decision.Decision;
import muster.client.decision.FileDecisions;
import muster.client.decision.Grounds;
import muster.client.decision.OverriddenTerms;
import muster.client.decision.Ruling;
import muster.client.read.ProtectedJson;
import muster.proof.check.ShortVerdict;
import muster.proof.check.Verdict;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;
import muster.proof.file.SizedFrontier;
import muster.proof.log.Entry;
import muster.proof.log.Frontier;
import muster.proof.log.RecordId;
import muster.proof.log.UnitId;
import muster.proof.merge.FrontierRecords;
import muster.proof.merge.HeldRecords;
import muster.proof.merge.PlacedRecord;
import muster.proof.merge.Query;
import muster.proof.merge.Report;
import muster.proof.merge.SummedAdds;
import muster.proof.roster.Roster;
import muster.proof.scratch.Scratch;
import muster.proof.scratch.ScratchSpace;
import org.jspecify.annotations.Nullable;

/**
 * Judges the terms of overrides again, by the merge of all that was written before each. It takes
 * no answer from a hub. It trusts the dates that units gave their records and their decisions.
 */
public final class OverrideReview {
  /** So many of the records that an override missed are named, the newest first. */
  public static final int MAX_NAMED = 20;

  /** As for a report's age, a date that is further ahead is that of a wrong clock. */
  private static final Duration MAX_AHEAD = Duration.ofMinutes(5);

  /** What a complete read would have made of an override's terms. */
  public enum Outcome {
    HELD,
    NO_GO,
    UNKNOWN
  }

  /**
   * One override.
   *
   * @param soFar what the records at hand give, though they may not be all
   * @param whyUnknown null unless the outcome is unknown
   * @param unmet the terms that those records do not meet
   * @param missed the newest records that bear on its keys, and that its proof lacked
   * @param missedCount how many there are in all
   */
  public record Finding(
      RecordId record,
      long timeMillis,
      Decision decision,
      Outcome soFar,
      @Nullable String whyUnknown,
      List<Decision.Unmet> unmet,
      List<JsonNode> missed,
      long missedCount) {
    public Outcome outcome() {
      return whyUnknown == null ? soFar : Outcome.UNKNOWN;
    }
  }

  /** The frontier that an override was made from. Its sizes are in scratch memory. */
  private record Seen(Entry roster, Hash stateRoot, long sizesAddress) {}

  /**
   * @param isOriginal whether it lies where its dispatcher wrote it
   * @param seen null if it read no hub
   */
  private record Waiting(
      RecordId record,
      boolean isOriginal,
      long timeMillis,
      OverriddenTerms terms,
      @Nullable Seen seen) {
    @Nullable Entry ownLog() {
      return isOriginal ? entryThrough(record) : null;
    }
  }

  private final AuditedCopy copy;
  private final RecordOpener opener;
  private final Scratch scratch;
  private final ScratchSpace sizes;
  private final List<Waiting> waiting = new ArrayList<>();

  OverrideReview(AuditedCopy copy, RecordOpener opener, Scratch scratch) {
    this.copy = copy;
    this.opener = opener;
    this.scratch = scratch;
    this.sizes = new ScratchSpace(scratch);
  }

  /** Keeps its terms and its frontier, and lets go of its proof. */
  void add(FileDecisions.Holds override) {
    Ruling ruling = override.checked().ruling();
    Grounds grounds = ruling.grounds();
    Report record = override.record();
    waiting.add(
        new Waiting(
            record.id(),
            record.details().origin() == null,
            record.timeMillis(),
            override.checked().overridden(),
            grounds == null ? null : seenIn(grounds)));
  }

  private Seen seenIn(Grounds grounds) {
    Encoder out = new Encoder();
    switch (grounds.verdict()) {
      case Verdict.Valid full -> SizedFrontier.of(full.frontier()).write(out);
      case ShortVerdict.WithRoster brief ->
          Objects.requireNonNull(brief.verdict().proof().frontier()).write(out);
    }
    return new Seen(
        grounds.verdict().roster().entry(),
        grounds.verdict().stateRoot(),
        sizes.add(out.toByteArray()));
  }

  /** In the order of their times. */
  void judgeAll(LongConsumer progress, Consumer<Finding> findings) throws IOException {
    waiting.sort(Comparator.comparingLong(Waiting::timeMillis));
    var dated =
        new DatedPrefixes(
            waiting.stream().mapToLong(Waiting::timeMillis).toArray(), latestMillis(), scratch);
    List<Query> queries = waiting.stream().flatMap(one -> one.terms.queries()).distinct().toList();
    HeldRecords held = copy.read(queries, scratch, progress, dated::note);
    var past = new PastFrontiers(held, copy.frontier(), dated);
    var present = new FrontierRecords(held, copy.frontier(), copy.roster()).abridged();
    var rows = new RepeatedRows(present, opener);
    try {
      for (Waiting one : waiting) {
        findings.accept(judge(one, past, present, rows));
      }
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  private Finding judge(Waiting one, PastFrontiers past, FrontierRecords present, RepeatedRows rows)
      throws IOException {
    Frontier seen = one.seen == null ? Frontier.of(List.of()) : resolve(one.seen, past.held());
    if (seen == null) {
      String why =
          one.seen != null && !copy.roster().hasPrefix(one.seen.roster)
              ? "it was made under a roster that this copy lacks, or that has been undone"
              : "this copy lacks records that the override was made from";
      return new Finding(
          one.record,
          one.timeMillis,
          one.terms.decision(),
          Outcome.UNKNOWN,
          why,
          List.of(),
          List.of(),
          0);
    }
    Roster roster =
        PastFrontiers.rosterBefore(
            copy.roster(), one.timeMillis, one.seen == null ? 0 : one.seen.roster.size());
    Frontier before = past.before(one.timeMillis, roster, one.ownLog(), seen.entries());
    var records = new FrontierRecords(past.held(), before, roster).abridged();
    OverriddenTerms.Judgment judged = one.terms.judge(records, opener);

    String whyUnknown = lack(one) != null ? lack(one) : judged.obstacle();
    Outcome soFar = outcomeOf(judged);
    var late =
        new LateRecords(
            records,
            present,
            one.timeMillis,
            trustsRoster(roster, one.timeMillis),
            rows.at(records, one.terms));
    List<PlacedRecord> entered = late.of(one.terms).toList();
    // A term that none of them bears on is unmet whatever they say.
    if (!entered.isEmpty()
        && judged.failed().stream().allMatch(term -> late.of(term).findAny().isPresent())) {
      soFar = Outcome.UNKNOWN;
      whyUnknown =
          "records on its keys are dated before it, but follow later ones in their log or in the roster";
    }
    Stream<PlacedRecord> bearing =
        Stream.concat(
            one.terms.bearingRecords(records),
            entered.stream().filter(record -> records.lacks(record.id())));
    Set<RecordId> own = one.terms.ownLater();
    Missed missed = new Missed(record -> records.lacks(record.id()) ? present : records);
    bearing
        .filter(record -> !own.contains(record.id()) && !past.has(seen, record.id()))
        .filter(late.repeatsARow().negate())
        .forEach(missed::add);
    SummedAdds summed = one.terms.summedIn(records).beyond(seen);
    summed
        .newest(MAX_NAMED + own.size())
        .filter(record -> !own.contains(record.id()))
        .forEach(missed::name);
    long count = missed.count + summed.size() - own.stream().filter(summed::has).count();
    ResultJson json = new ResultJson(copy.roster(), false);
    List<JsonNode> named = missed.newest.stream().<JsonNode>map(json::forTable).toList();
    ProtectedJson.open(named, opener);
    return new Finding(
        one.record,
        one.timeMillis,
        one.terms.decision(),
        soFar,
        whyUnknown,
        judged.unmet(),
        named,
        count);
  }

  /**
   * False if the changes after those of {@code then} have a date that is too early, or has not
   * come.
   */
  private boolean trustsRoster(Roster then, long timeMillis) {
    return copy.roster().records().stream()
        .skip(then.size())
        .allMatch(
            change -> timeMillis <= change.timeMillis() && change.timeMillis() <= latestMillis());
  }

  private long latestMillis() {
    Long asOfMillis = copy.asOfMillis();
    return asOfMillis == null ? Long.MAX_VALUE : asOfMillis + MAX_AHEAD.toMillis();
  }

  private @Nullable Frontier resolve(Seen seen, HeldRecords held) {
    SizedFrontier sized = Decoder.whole(sizes.bytesAt(seen.sizesAddress), SizedFrontier::read);
    Frontier found =
        copy.roster().hasPrefix(seen.roster)
            ? sized.resolve(copy.roster().at(seen.roster.size()), seen.stateRoot, held::rootsAt)
            : null;
    return found != null
            && sized.spelled().stream()
                .allMatch(entry -> entry.unit() == UnitId.ROSTER || held.holding(entry) != null)
        ? found
        : null;
  }

  /** Why the copy may lack records that are dated before it; null if it has all that were saved. */
  private @Nullable String lack(Waiting one) {
    Long asOfMillis = copy.asOfMillis();
    if (asOfMillis == null) {
      return "no proof shows that this copy is complete";
    }
    return asOfMillis < one.timeMillis ? "it is dated after the proof of this copy" : null;
  }

  private static Outcome outcomeOf(OverriddenTerms.Judgment judged) {
    if (!judged.unmet().isEmpty()) {
      return Outcome.NO_GO;
    }
    return judged.obstacle() == null ? Outcome.HELD : Outcome.UNKNOWN;
  }

  /** Counts the records that an override missed, and keeps the newest. */
  private static final class Missed {
    final TreeSet<Report> newest = new TreeSet<>(Report.RANK.reversed());
    final Function<PlacedRecord, FrontierRecords> frontierOf;
    long count;

    Missed(Function<PlacedRecord, FrontierRecords> frontierOf) {
      this.frontierOf = frontierOf;
    }

    void add(PlacedRecord record) {
      count++;
      name(record);
    }

    void name(PlacedRecord record) {
      Report.Status status = frontierOf.apply(record).unit(record.unit()).statusOf(record);
      newest.add(Report.of(record.id(), record.record(), false, status, false));
      if (newest.size() > MAX_NAMED) {
        newest.removeLast();
      }
    }
  }

  static Entry entryThrough(RecordId id) {
    return new Entry(id.unit(), id.position() + 1, id.root());
  }
}
