package muster.client.decision;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import muster.client.decision.LaterRecords.Later;
import muster.client.decision.Sighting.Said;
import muster.proof.log.Count;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Frontier;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.merge.Answer;
import muster.proof.merge.FrontierRecords;
import muster.proof.merge.HeldLog;
import muster.proof.merge.HeldRecords;
import muster.proof.merge.Keys;
import muster.proof.merge.Merge;
import muster.proof.merge.Page;
import muster.proof.merge.Query;
import muster.proof.merge.Result;
import muster.proof.roster.Roster;
import muster.proof.scratch.Scratch;

/**
 * Has the real {@link Merge} answer from some of a unit's records, and some reports of others. The
 * merge needs whole logs, and an outbox may have lost its start. So they are written again as the
 * logs of units that no roster has, and each id that they list is changed to match.
 */
final class RewrittenLogs {
  private static final long SELF = 1;

  private final Keys key;
  private final Roster roster;
  private final HeldRecords held;
  private final HeldLog own;
  private final List<Entry> others = new ArrayList<>();
  private final Map<RecordId, RecordId> newIds = new HashMap<>();
  private final Map<RecordId, RecordId> oldIds = new HashMap<>();

  /** The size of the new log, by the size of the real one. */
  private final NavigableMap<Long, Long> sizes = new TreeMap<>(Map.of(0L, 0L));

  RewrittenLogs(Keys key, Roster roster) {
    this.key = key;
    this.roster = roster;
    held = new HeldRecords(List.of(new Query.Doubts(key, Page.FIRST)), Scratch.HEAP);
    own = held.begin(SELF);
  }

  /** A report that only a record which lists it can replace. */
  void addApart(Said said) {
    HeldLog log = held.begin(SELF + 1 + others.size());
    add(log, SELF + 1 + others.size(), said.report().id(), recordOf(said));
    others.add(log.prefix(1));
  }

  /** One of the unit's own that the outbox has dropped. These come first, and in order. */
  void addDropped(Said said) {
    addOwn(new Later(said.report().id(), recordOf(said)));
  }

  void addOwn(Later kept) {
    FieldRecord record = kept.record();
    Count count = record.details().count();
    if (count != null) {
      List<Entry> covers =
          count.covers().stream()
              .map(log -> log.unit() == kept.id().unit() ? ownLog(log.size()) : log)
              .toList();
      record =
          record.with(
              record
                  .details()
                  .withCount(
                      new Count(covers, count.names(), renamed(count.records()), List.of())));
    }
    add(own, SELF, kept.id(), record.listing(renamed(record.supersedes())));
    sizes.put(kept.id().position() + 1, own.size());
  }

  /** From now on another unit has superseded that report. */
  void settle(RecordId id) {
    HeldLog log = held.begin(SELF + 1 + others.size());
    byte[] value = {'0'};
    held.add(log, FieldRecord.of("-", "-", Op.LOG, 0, "", renamed(List.of(id)), value, value));
    others.add(log.prefix(1));
  }

  /** All the rows of an answer, with the unit's real log up to that size. */
  List<Result> rows(Function<Page, Query> question, long ownSize) {
    var frontier = Frontier.of(Stream.concat(Stream.of(ownLog(ownSize)), others.stream()).toList());
    FrontierRecords records = new FrontierRecords(held, frontier, roster);
    List<Result> rows = new ArrayList<>();
    for (Page page = Page.first(Page.MAX_LIMIT); ; ) {
      Answer answer = Merge.answer(question.apply(page), records);
      rows.addAll(answer.results());
      if (answer.next() == null) {
        return rows;
      }
      page = page.startingAfter(answer.next());
    }
  }

  /** The real ids of the {@code set} reports that make the key's value, or put it in doubt. */
  List<RecordId> standing(long ownSize) {
    return Stream.concat(
            rows(page -> new Query.Values(key, page), ownSize).stream(),
            rows(page -> new Query.Doubts(key, page), ownSize).stream())
        .flatMap(Said::in)
        .map(said -> realId(said.report().id()))
        .distinct()
        .toList();
  }

  RecordId realId(RecordId inAnswer) {
    return Objects.requireNonNull(oldIds.get(inAnswer));
  }

  private Entry ownLog(long realSize) {
    return own.prefix(Objects.requireNonNull(sizes.floorEntry(realSize)).getValue());
  }

  private void add(HeldLog log, long unit, RecordId real, FieldRecord record) {
    held.add(log, record);
    RecordId id = new RecordId(unit, log.size() - 1, log.prefix(log.size()).root());
    newIds.put(real, id);
    oldIds.put(id, real);
  }

  private List<RecordId> renamed(List<RecordId> ids) {
    return ids.stream().map(id -> newIds.getOrDefault(id, id)).toList();
  }

  /** Its value is its id, so the merge never takes it for the same as another. */
  private static FieldRecord recordOf(Said said) {
    return FieldRecord.of(
        said.series().kind(),
        said.series().key(),
        Op.SET,
        said.report().timeMillis(),
        "",
        List.of(),
        ('"' + said.report().id().text() + '"').getBytes(UTF_8),
        new byte[0]);
  }
}
