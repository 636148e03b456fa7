package muster.client.decision;

import java.math.BigInteger;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import muster.client.input.RecordVersions;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.log.Count;
import muster.proof.log.Details;
import muster.proof.log.FieldRecord;
import muster.proof.log.MaskedOrigin;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.merge.Answer;
import muster.proof.merge.Candidate;
import muster.proof.merge.Content;
import muster.proof.merge.Keys;
import muster.proof.merge.Part;
import muster.proof.merge.Query;
import muster.proof.merge.Report;
import muster.proof.merge.Result;
import muster.proof.merge.Series;
import muster.proof.merge.Spelling;
import muster.proof.roster.ReleaseLevel;
import muster.proof.roster.WriteGrant;
import org.jspecify.annotations.Nullable;

/**
 * The dispatcher's own records that bear on a decision and lie past the confirmed frontier. They
 * may be behind a backlog, where no second hub can see them, so the dispatcher works them into the
 * answers itself. It can do that only for plain reports and additions, and for takes.
 */
record LaterRecords(List<Later> records) {
  static final LaterRecords NONE = new LaterRecords(List.of());

  /** With more than this, a decision waits until other hubs hold them. */
  static final int MAX_BYTES = 4 << 20;

  /** One record, in the log's order. */
  record Later(RecordId id, FieldRecord record) {}

  LaterRecords {
    records = List.copyOf(records);
  }

  static LaterRecords read(Decoder in) {
    return new LaterRecords(
        in.list(MAX_BYTES, from -> new Later(RecordId.read(from), FieldRecord.read(from))));
  }

  /**
   * An id is a hash of the whole log before it, where a queued record may yet be encrypted. So the
   * ids are masked, which changes nothing that follows from them.
   */
  void write(Encoder out) {
    Map<RecordId, RecordId> masks = new HashMap<>();
    records.forEach(
        later -> masks.put(later.id(), MaskedOrigin.of(later.id(), later.record(), 0, 0)));
    out.list(
        records,
        (later, to) -> {
          UnaryOperator<RecordId> mask = id -> masks.getOrDefault(id, id);
          mask.apply(later.id()).write(to);
          later.record().listing(later.record().listedIds().stream().map(mask).toList()).write(to);
        });
  }

  /** Whether any has more than an amount, which no protection hides. */
  private boolean mayNeedHiding() {
    return records.stream()
        .map(Later::record)
        .anyMatch(record ->
            record.op() != Op.ADD
                || record.blobLength() > 0
                || !record.details().attachments().isEmpty());
  }

  boolean reportsOn(Keys keys) {
    return on(keys).stream().anyMatch(later -> later.record().op() == Op.SET);
  }

  boolean changesSum(Keys keys) {
    return on(keys).stream().anyMatch(later -> later.record().op() == Op.ADD);
  }

  /** Only a name or an id needs it, so that a busy depot's takes keep its proofs small. */
  boolean needsHistory(Keys keys) {
    return namesOf(on(keys)).findAny().isPresent();
  }

  /**
   * Whether a new decision may count them. The parts of a proof are never encrypted, so a record
   * whose kind may yet be protected must have room in the decision's own record.
   */
  boolean fit(List<Item> judged, Grounds signed) {
    if (mayNeedHiding()) {
      Encoder stored = new Encoder();
      signed.file().write(stored);
      write(stored);
      if (stored.toByteArray().length > DecisionRecord.ROOM_BYTES / 2) {
        return false;
      }
    }
    return follow(judged, signed);
  }

  /** Whether each record's effect follows from the signed answers, and so can be applied. */
  boolean follow(List<Item> judged, Grounds signed) {
    for (Keys keys : records.stream().map(later -> keysOf(later.record())).distinct().toList()) {
      Item item = judged.stream().filter(one -> one.keys().equals(keys)).findFirst().orElse(null);
      if (item == null
          || !fit(item, signed)
          || (signed.hasPending(item) && !fit(item, signed.withPending()))) {
        return false;
      }
    }
    return true;
  }

  private boolean fit(Item item, Grounds signed) {
    Answer values = signed.values(item);
    List<Later> own = on(item.keys());
    for (Later later : own) {
      FieldRecord record = later.record();
      boolean fits =
          signed.verdict().logOf(later.id().unit()).entries().size() == 1
              && isPlain(record)
              && isSurelyGranted(later, signed)
              && values.next() == null
              && values.results().stream()
                  .allMatch(row -> row.series().op() == record.op() && !row.abridged())
              && switch (record.op()) {
                case ADD -> record.listedIds().isEmpty();
                case SET -> replacesCleanly(later, candidatesIn(values));
                default -> false;
              };
      if (!fits) {
        return false;
      }
      values = withValue(values, later);
    }
    return !changesSum(item.keys()) || areNew(own, item, signed);
  }

  private static boolean isSurelyGranted(Later later, Grounds signed) {
    WriteGrant grant = signed.verdict().roster().presentGrant(later.id().unit());
    return !grant.hasQuota() && grant.allows(later.id().unit(), later.record());
  }

  private static boolean isPlain(FieldRecord record) {
    return Take.isPartOfOne(record)
        || (record.details().withName("").withAttachments(List.of()).equals(Details.NONE)
            && !RecordVersions.spellsMeaning(record));
  }

  /** Whether no other record, and no count, can have these changes of a sum in it already. */
  private boolean areNew(List<Later> own, Item item, Grounds signed) {
    return (!mayHaveCounts(signed) || crossNoCount(own, signed.counts(item)))
        && (!needsHistory(item.keys()) || haveUnusedNames(own, signed.history(item)));
  }

  /** A stored decision from before that level has not asked for them. */
  private static boolean mayHaveCounts(Grounds signed) {
    return signed.verdict().roster().allows(ReleaseLevel.V0_4);
  }

  /** Whether each is dated after all of these counts, and none of them has it. */
  private static boolean crossNoCount(List<Later> own, Answer counts) {
    RecordId first = own.getFirst().id();
    Set<RecordId> ids = own.stream().map(Later::id).collect(Collectors.toSet());
    long earliestMillis =
        own.stream().mapToLong(one -> one.record().timeMillis()).min().orElseThrow();
    Set<String> requestIds =
        own.stream().map(one -> one.record().requestId()).collect(Collectors.toSet());
    return counts.next() == null
        && counts
            .reports()
            .allMatch(report -> {
              Count count = report.details().count();
              return count != null
                  && report.timeMillis() < earliestMillis
                  && count.records().stream().noneMatch(ids::contains)
                  && count.names().stream().noneMatch(requestIds::contains)
                  && count.covers().stream()
                      .noneMatch(
                          log -> log.unit() == first.unit() && log.size() > first.position());
            });
  }

  private static boolean haveUnusedNames(List<Later> own, Answer history) {
    Set<String> names = new HashSet<>();
    for (Report report : history.reports().filter(one -> !one.isDenied()).toList()) {
      names.addAll(List.of(report.requestId(), report.details().name()));
      Count count = report.details().count();
      names.addAll(count == null ? List.of() : count.names());
    }
    Set<String> folds =
        names.stream().map(Spelling::foldName).collect(Collectors.toCollection(HashSet::new));
    return history.next() == null && namesOf(own).allMatch(folds::add);
  }

  /** The folds of their names and request ids, but for the ids that a decision gives its takes. */
  private static Stream<String> namesOf(List<Later> own) {
    return own.stream()
        .map(Later::record)
        .flatMap(record ->
            Stream.of(record.requestId(), record.details().name())
                .filter(name -> !name.isEmpty())
                .filter(name -> isAddition(record) || !Query.Counts.showsIncludersOf(name))
                .map(Spelling::foldName)
                .distinct());
  }

  /** A report that is older than the unit's last would put the key in doubt. */
  private static boolean replacesCleanly(Later later, List<Candidate> candidates) {
    return candidates.stream().map(Candidate::id).toList().containsAll(later.record().listedIds())
        && candidates.stream()
            .filter(one -> isReplacedBy(later, one))
            .allMatch(own -> own.timeMillis() <= later.record().timeMillis());
  }

  /** A unit's report replaces its own last, and none of its phones'. */
  private static boolean isReplacedBy(Later later, Candidate earlier) {
    return earlier.id().unit() == later.id().unit() && !earlier.content().ofDevice();
  }

  /** The answer as it will be once other hubs hold these records, which must {@link #follow}. */
  Answer applyTo(Query query, Answer signed) {
    Answer answer = signed;
    for (Later later : on(query.keys())) {
      if (query instanceof Query.Values) {
        answer = withValue(answer, later);
      } else if (query instanceof Query.Newest newest && isNewest(later.record(), newest, answer)) {
        Report report = Report.of(later.id(), later.record(), false, Report.Status.COUNTED, false);
        answer = new Answer(List.of(report), null);
      }
    }
    return answer;
  }

  private static boolean isNewest(FieldRecord record, Query.Newest query, Answer before) {
    return record.op() == Op.ADD
        && (query.anyChange() || !Take.isPartOfOne(record))
        && record.timeMillis() <= query.untilMillis()
        && before.results().stream()
            .allMatch(
                row -> row instanceof Report last && last.timeMillis() <= record.timeMillis());
  }

  private static Answer withValue(Answer values, Later later) {
    return new Answer(
        List.of(
            later.record().op() == Op.ADD
                ? withAddition(values, later)
                : withReport(values, later)),
        null);
  }

  private static Result withAddition(Answer values, Later later) {
    FieldRecord record = later.record();
    long unit = later.id().unit();
    Map<Long, Part> parts = new TreeMap<>(Long::compareUnsigned);
    for (Result row : values.results()) {
      if (row instanceof Result.Sum sum) {
        sum.parts().forEach(part -> parts.put(part.unit(), part));
      }
    }
    parts.merge(
        unit,
        new Part(
            unit,
            new BigInteger(record.valueText()),
            1,
            later.id().position(),
            record.timeMillis()),
        Part::plus);
    return new Result.Sum(Series.of(record), List.copyOf(parts.values()));
  }

  private static Result withReport(Answer values, Later later) {
    FieldRecord record = later.record();
    Stream<Candidate> others =
        candidatesIn(values).stream()
            .filter(one -> !isReplacedBy(later, one))
            .filter(one -> !record.supersedes().contains(one.id()));
    Candidate own = new Candidate(later.id(), record.timeMillis(), Content.of(record, false));
    return new Result.Latest(
        Series.of(record),
        Stream.concat(others, Stream.of(own)).sorted(Comparator.comparing(Candidate::id)).toList());
  }

  private static List<Candidate> candidatesIn(Answer values) {
    return values.results().stream()
        .flatMap(
            row -> row instanceof Result.Latest set ? set.candidates().stream() : Stream.empty())
        .toList();
  }

  private List<Later> on(@Nullable Keys keys) {
    return records.stream().filter(later -> keysOf(later.record()).equals(keys)).toList();
  }

  private static boolean isAddition(FieldRecord record) {
    return record.op() == Op.ADD && !Take.isPartOfOne(record);
  }

  private static Keys keysOf(FieldRecord record) {
    return Keys.one(record.kind(), record.key());
  }
}
