package muster.proof.merge;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Frontier;
import muster.proof.log.UnitId;
import muster.proof.roster.Roster;
import org.jspecify.annotations.Nullable;

/**
 * The definition of every answer: a fold over all records at or below a frontier.
 *
 * <p>Give it each entry's records from position 0, with all entries of one unit together. Units,
 * and the entries of a unit, may come in any order. The roster's own records are ignored.
 *
 * <p>It holds each page's rows, the ids that records supersede, and the request ids of one unit. Of
 * a forked or revoked unit it also holds the records that the query selects, without their blobs
 * unless those are asked for, until that unit ends. For doubts it holds the {@code set} records of
 * one key, and look-alike logs.
 */
public final class Merge {
  private final Frontier frontier;
  private final Roster roster;
  private final List<Rows> pages = new ArrayList<>();
  private final Set<Long> finished = new HashSet<>();
  private final Map<Long, Carry> carries = new HashMap<>();
  private @Nullable UnitMerge current;

  /** The roster is the frontier's own: only its cut-offs and names are used. */
  public Merge(Query query, Frontier frontier, Roster roster) {
    this(List.of(query), frontier, roster);
  }

  /** Makes several pages in one pass. They must all have the same {@link #questionOf}. */
  public Merge(List<Query> queries, Frontier frontier, Roster roster) {
    this.frontier = frontier;
    this.roster = roster;
    Succession succession = new Succession(roster, carries::get);
    for (Query query : queries) {
      pages.add(
          pages.isEmpty()
              ? new Rows(query, succession)
              : pages.getFirst().beside(query, succession));
    }
  }

  /** What the pages of one answer have in common. */
  public static Query questionOf(Query query) {
    return query.with(query.page().blobs() ? Page.FIRST.withBlobs() : Page.FIRST);
  }

  /**
   * Takes the next record of one of the frontier's entries.
   *
   * @throws IllegalArgumentException if the records are not those of the frontier
   */
  public void add(Entry entry, FieldRecord record) {
    if (entry.unit() != UnitId.ROSTER) {
      add(entry, unitOf(entry).batchOf(entry, record), 1);
    }
  }

  /** The same, for the first {@code count} records of a batch. */
  public void add(Entry entry, RecordBatch batch, int count) {
    if (entry.unit() != UnitId.ROSTER) {
      unitOf(entry).add(entry, batch, count);
    }
  }

  private UnitMerge unitOf(Entry entry) {
    UnitMerge unit = current;
    if (unit == null || unit.unit() != entry.unit()) {
      finishUnit();
      if (finished.contains(entry.unit())) {
        throw new IllegalArgumentException("the records of a unit must come together: " + entry);
      }
      List<Entry> entries = frontier.entriesOf(entry.unit());
      unit =
          new UnitMerge(
              entry.unit(),
              entries,
              Revocation.of(roster, entry.unit()),
              pages,
              carry -> carries.put(entry.unit(), carry));
      current = unit;
    }
    return unit;
  }

  /**
   * The answer, once every record has been added.
   *
   * @throws IllegalArgumentException if the records were not those of the frontier
   */
  public Answer finish() {
    return finishPages().getFirst();
  }

  /** The same, with an answer for each query. */
  public List<Answer> finishPages() {
    finishUnit();
    for (Entry entry : frontier.entries()) {
      if (entry.unit() != UnitId.ROSTER && entry.size() > 0 && !finished.contains(entry.unit())) {
        throw new IllegalArgumentException("no records were given for " + entry);
      }
    }
    return pages.stream().map(Rows::answer).toList();
  }

  private void finishUnit() {
    if (current != null) {
      current.finish();
      finished.add(current.unit());
      current = null;
    }
  }
}
