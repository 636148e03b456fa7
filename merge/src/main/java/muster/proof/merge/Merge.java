package muster.proof.merge;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Frontier;
import muster.proof.log.UnitId;
import muster.proof.roster.Roster;
import muster.proof.scratch.Scratch;

/**
 * The definition of every answer, from all records at or below a frontier.
 *
 * <p>An instance answers one query in the heap. Give it each entry's records from position 0. The
 * entries may come in any order, and the roster's own records are ignored. For many queries or long
 * logs, fill one {@link HeldRecords} and call {@link #answer}.
 */
public final class Merge {
  private final Query query;
  private final Frontier frontier;
  private final Roster roster;
  private final HeldRecords held;
  private final Map<Entry, HeldLog> logs = new HashMap<>();

  /** The roster is the frontier's own: only its cut-offs, grants and names are used. */
  public Merge(Query query, Frontier frontier, Roster roster) {
    this.query = query;
    this.frontier = frontier;
    this.roster = roster;
    held = new HeldRecords(List.of(query), Scratch.HEAP);
  }

  /** The query must be among those that the records were held for. */
  public static Answer answer(Query query, FrontierRecords records) {
    if (query instanceof Query.Doubts doubts && doubts.rules() != DoubtRules.THIRD) {
      throw new IllegalArgumentException("only an audit works out the doubts of earlier releases");
    }
    return new PageFiller(
            query, (listsAdds(query) ? records.unabridged() : records).in(query.version()))
        .answer();
  }

  private static boolean listsAdds(Query query) {
    return switch (query) {
      case Query.Values _, Query.Doubts _, Query.Overruled _, Query.Newest _ -> false;
      case Query.WithPending(Query asked) -> listsAdds(asked);
      default -> true;
    };
  }

  /**
   * Takes the next record of one of the frontier's entries.
   *
   * @throws IllegalArgumentException if the frontier has no place for it
   */
  public void add(Entry entry, FieldRecord record) {
    if (entry.unit() == UnitId.ROSTER) {
      return;
    }
    HeldLog log = logs.computeIfAbsent(entry, _ -> held.begin(entry.unit()));
    if (log.size() == entry.size() || !frontier.entriesOf(entry.unit()).contains(entry)) {
      throw new IllegalArgumentException("a record is beyond the frontier, in " + entry);
    }
    held.add(log, record);
  }

  /**
   * All that has been added.
   *
   * @throws IllegalArgumentException if the records were not those of the frontier
   */
  public FrontierRecords records() {
    return new FrontierRecords(held, frontier, roster);
  }

  /** The answer, once every record has been added. It throws as {@link #records} does. */
  public Answer finish() {
    return answer(query, records());
  }
}
