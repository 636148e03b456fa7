package muster.client.decision;

import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import muster.api.Words;
import muster.api.secret.RecordOpener;
import muster.client.read.KeyDoubt;
import muster.client.read.Names;
import muster.proof.check.CheckedProof;
import muster.proof.check.Currency;
import muster.proof.codec.Bytes;
import muster.proof.codec.MalformedException;
import muster.proof.file.ProofFile;
import muster.proof.file.ProvedAnswers;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.merge.Answer;
import muster.proof.merge.DoubtRules;
import muster.proof.merge.Page;
import muster.proof.merge.Part;
import muster.proof.merge.Place;
import muster.proof.merge.Query;
import muster.proof.merge.QueryVersion;
import muster.proof.merge.Report;
import muster.proof.merge.Result;
import muster.proof.merge.Series;
import muster.proof.roster.ReleaseLevel;
import muster.proof.roster.Roster;
import muster.proof.roster.UnitInfo;
import org.jspecify.annotations.Nullable;

/**
 * Answers on which a decision rests. Their proof has passed the checker, unless {@link #unsigned}.
 */
public final class Grounds {
  /**
   * What no answer can change.
   *
   * @param lackedCutOffs see {@link Currency#lackedCutOffs}
   */
  private record Source(
      List<Bytes> queries,
      Roster roster,
      List<Long> lackedCutOffs,
      @Nullable ProvedAnswers file,
      @Nullable CheckedProof verdict) {}

  private final Source source;

  /** The first page of each answer, by its question with {@link Page#FIRST}. */
  private final Map<Query, Bytes> firstPages;

  private final Set<QueryVersion> versions;
  private final LaterRecords later;
  private final OpenedReports opened;
  private final boolean countsPending;

  Grounds(ProvedAnswers file, CheckedProof verdict) {
    this(
        new Source(
            file.queries(), verdict.roster(), verdict.currency().lackedCutOffs(), file, verdict),
        file.answers(),
        LaterRecords.NONE,
        new OpenedReports(RecordOpener.NONE));
  }

  private Grounds(Source source, List<Bytes> answers, LaterRecords later, OpenedReports opened) {
    this.opened = opened;
    this.source = source;
    this.later = later;
    firstPages = new LinkedHashMap<>();
    versions = EnumSet.noneOf(QueryVersion.class);
    countsPending = false;
    List<Bytes> queries = source.queries;
    MalformedException.require(queries.size() == answers.size(), "a query has no answer");
    for (int i = 0; i < queries.size(); i++) {
      Query query = Query.decode(queries.get(i).toArray());
      versions.add(query.version());
      if (query.page().after() == null) {
        firstPages.putIfAbsent(query.with(Page.FIRST), answers.get(i));
      }
    }
  }

  /** As if pending records counted. */
  private Grounds(Grounds same) {
    opened = same.opened;
    source = same.source;
    later = same.later;
    firstPages = same.firstPages;
    versions = same.versions;
    countsPending = true;
  }

  /** Answers that an auditor has worked out. They have no file or verdict, and give no decision. */
  static Grounds unsigned(
      List<Bytes> queries,
      List<Bytes> answers,
      Roster roster,
      List<Long> lackedCutOffs,
      OpenedReports opened) {
    return new Grounds(
        new Source(queries, roster, lackedCutOffs, null, null), answers, LaterRecords.NONE, opened);
  }

  /** The signed answers, with the dispatcher's own records worked into them. */
  Grounds with(LaterRecords own) {
    return new Grounds(source, file().answers(), own, opened);
  }

  /** The same queries with other answers. No decision may be recorded on these. */
  Grounds supposing(List<Bytes> answers) {
    return new Grounds(source, answers, LaterRecords.NONE, opened);
  }

  /** The signed answers, whose protected reports open in this way. */
  Grounds opening(OpenedReports reports) {
    return new Grounds(source, file().answers(), later, reports);
  }

  OpenedReports opened() {
    return opened;
  }

  LaterRecords later() {
    return later;
  }

  /** How many of the dispatcher's own records were counted although no signed answer has them. */
  public int laterRecordCount() {
    return later.records().size();
  }

  /** Whether a search for a request id found it. */
  boolean showsUsedId() {
    return firstPages.entrySet().stream()
        .filter(page -> page.getKey() instanceof Query.Requested)
        .anyMatch(page -> !Answer.decode(page.getValue().toArray()).results().isEmpty());
  }

  Answer history(Item item) {
    return answer(new Query.History(item.keys(), Page.FIRST), item);
  }

  Answer counts(Item item) {
    return answer(new Query.Counts(item.keys(), Page.FIRST), item);
  }

  /** If they are provisional, when the hub signs that their copy was last complete. */
  @Nullable String completeAsOf() {
    Long millis = source.file instanceof ProofFile full ? full.lastCompleteMillis() : null;
    return millis == null ? null : Words.second(millis);
  }

  public ProvedAnswers file() {
    return Objects.requireNonNull(source.file);
  }

  public CheckedProof verdict() {
    return Objects.requireNonNull(source.verdict);
  }

  Answer values(Item item) {
    Answer all = answer(new Query.Values(item.keys(), Page.FIRST), item);
    return countsPending ? withoutLog(all) : all;
  }

  /** A pending log entry says nothing against a value. */
  private static Answer withoutLog(Answer values) {
    Series last = Place.seriesOf(values.next());
    return new Answer(
        values.results().stream().filter(row -> !(row instanceof Result.Log)).toList(),
        last != null && last.op() == Op.LOG ? null : values.next());
  }

  /**
   * Without what a mistake leaves behind for good: a log whose entries are all withdrawn, and a sum
   * that was back at zero before the key was last set.
   */
  Answer standingValues(Item item, Occasion now) {
    Answer all = values(item);
    Predicate<Result> stands =
        row ->
            (KeyDoubt.isOpen(row) && (now.isBeforeFifthVersion() || !hasOnlyFiles(row)))
                || (row instanceof Result.Sum && !isSetSinceItsSum(item, now));
    return new Answer(all.results().stream().filter(stands).toList(), all.next());
  }

  /** A phone's late photo is a log entry beside its report, and says nothing of the key. */
  private static boolean hasOnlyFiles(Result row) {
    return row instanceof Result.Log log
        && log.reports().stream()
            .filter(KeyDoubt::isOpen)
            .allMatch(entry ->
                entry.details().name().endsWith("/files")
                    && (entry.content().protection() != null
                        || entry.content().valueText().equals("null")));
  }

  /** Whether the values alone cannot tell if the key was set after its sum came to zero. */
  static boolean needsLastChange(Answer values) {
    long setMillis = setMillis(values);
    return values.results().stream()
        .anyMatch(row ->
            row instanceof Result.Sum sum
                && !KeyDoubt.isOpen(sum)
                && sum.parts().stream().allMatch(part -> part.timeMillis() < setMillis));
  }

  /** A part has the time of its unit's last record, and a late one can follow a newer one. */
  private boolean isSetSinceItsSum(Item item, Occasion now) {
    Answer values = values(item);
    long setMillis = setMillis(values);
    return needsLastChange(values)
        && setMillis <= now.timeMillis() + ReportAge.MAX_AHEAD.toMillis()
        && answer(new Query.Newest(item.keys(), Long.MAX_VALUE, true, Page.FIRST), item)
            .results()
            .stream()
            .allMatch(row -> row instanceof Report last && last.timeMillis() < setMillis);
  }

  private static long setMillis(Answer values) {
    return values.results().stream()
        .mapToLong(
            row -> row instanceof Result.Latest set ? set.winner().timeMillis() : Long.MIN_VALUE)
        .max()
        .orElse(Long.MIN_VALUE);
  }

  /**
   * The standing values, with a sum's newest report in its place. A sum that has none has no parts.
   */
  Answer datedValues(Item item, Occasion now) {
    Answer standing = standingValues(item, now);
    List<Result> rows =
        standing.results().stream()
            .map(row -> row instanceof Result.Sum sum ? newestReport(sum, item) : row)
            .toList();
    return new Answer(rows, standing.next());
  }

  /** Whatever its limit in time, the answer is a report, and its age is then judged. */
  private Result newestReport(Result.Sum sum, Item item) {
    Query asked =
        firstPages.keySet().stream()
            .filter(query ->
                query instanceof Query.Newest one
                    && !one.anyChange()
                    && one.keys().equals(item.keys()))
            .findFirst()
            .orElseThrow(() -> unanswered(item));
    List<Result> found = answer(asked, item).results();
    return found.isEmpty() ? new Result.Sum(sum.series(), List.of()) : found.getFirst();
  }

  private static MalformedException unanswered(Item item) {
    return new MalformedException("it has no answer for " + item.text());
  }

  /** All that was read of the key. */
  Stream<Answer> answersOn(Item item) {
    return firstPages.keySet().stream()
        .filter(query -> item.keys().equals(query.keys()))
        .map(query -> answer(query, item));
  }

  Answer overruled(Item item) {
    return answer(new Query.Overruled(item.keys(), Page.FIRST), item);
  }

  /** Whether the key would read otherwise if pending records counted. */
  boolean hasPending(Item item) {
    return overruled(item).summary() != null;
  }

  /** The answers as they would then be, which were read only for such keys. */
  Grounds withPending() {
    return new Grounds(this);
  }

  /** The signed answer to exactly this question, so that a hub cannot answer an easier one. */
  private Answer answer(Query question, Item item) {
    Bytes read = firstPages.get(countsPending ? new Query.WithPending(question) : question);
    if (read == null) {
      throw unanswered(item);
    }
    return later.applyTo(question, Answer.decode(read.toArray()));
  }

  /** The units whose words make up a key's values. */
  Stream<Long> authors(Item item) {
    return authorsIn(values(item));
  }

  /** Those of them that are in service, and whose part in a sum no count has replaced. */
  Stream<Long> contributors(Item item) {
    return values(item).results().stream()
        .flatMap(row ->
            row instanceof Result.Sum sum
                ? sum.parts().stream().filter(part -> part.sum().signum() != 0).map(Part::unit)
                : row.ids().map(RecordId::unit))
        .filter(id -> Stream.ofNullable(source.roster.unit(id)).noneMatch(UnitInfo::revoked));
  }

  private static Stream<Long> authorsIn(Answer answer) {
    return answer.results().stream()
        .flatMap(result ->
            switch (result) {
              case Result.Latest latest -> latest.mentions().stream().map(one -> one.id().unit());
              case Result.Sum sum -> sum.parts().stream().map(Part::unit);
              default -> Stream.empty();
            });
  }

  Answer doubts(Item item, Occasion occasion) {
    return answer(doubtsOn(item, occasion), item);
  }

  /** Why no go may rest on this key, whatever its value; null if one may. */
  @Nullable String doubt(Item item, Occasion occasion, boolean suggestsOverride) {
    Answer answer = doubts(item, occasion);
    List<KeyDoubt> doubts = KeyDoubt.in(answer, item.keys(), new Names(source.roster));
    if (!doubts.isEmpty()) {
      String more = doubts.size() == 1 ? "" : " There are " + (doubts.size() - 1) + " more doubts.";
      return doubts.getFirst().text()
          + more
          + (suggestsOverride ? " To go ahead all the same, give --override REASON" : "");
    }
    if (versions.stream().anyMatch(one -> !one.isAtLeast(occasion.leastRules(source.roster)))) {
      return "this hub answers by the rules of an earlier release, which miss some doubts; ask another hub";
    }
    // A thief may also have brought a look-alike sum to zero.
    Stream<Long> others = occasion.isBeforeThirdVersion() ? Stream.empty() : authorsIn(answer);
    return answer.next() == null
        ? theft(Stream.concat(authors(item), others))
        : "it has been in doubt too often to judge";
  }

  /** A stored decision may have the rules of 0.3, if its roster had yet to turn on release 0.4. */
  private Query doubtsOn(Item item, Occasion occasion) {
    Query newest = new Query.Doubts(item.keys(), Page.FIRST, DoubtRules.THIRD);
    boolean required = firstPages.containsKey(newest) || source.roster.allows(ReleaseLevel.V0_4);
    return required && !occasion.isBeforeFourthVersion()
        ? newest
        : new Query.Doubts(item.keys(), Page.FIRST, occasion.doubtRules());
  }

  private @Nullable String theft(Stream<Long> authors) {
    return authors
        .filter(source.lackedCutOffs::contains)
        .map(new Names(source.roster)::unit)
        .findFirst()
        .map(unit ->
            "it may rest on %s, which is revoked at a record that the hubs lack, so a thief may have written it; the authority must revoke it again"
                .formatted(unit))
        .orElse(null);
  }
}
