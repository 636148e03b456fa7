package muster.client.model;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import muster.client.MemoryHub;
import muster.client.WholeLog;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.RecordId;

/**
 * What happened at a depot, and what each record was meant to say. It knows no rule of the merge
 * but this: a revoked unit's records past its cut-off say nothing.
 */
final class DepotTruth {
  /** Goods that came or went. The handle is what a person would give to {@code --includes}. */
  record Move(String handle, long amount) {}

  /** What a writer meant by a record. Serial numbers follow true time. */
  sealed interface Meaning {}

  /** The amount may have a typo, which a later entry corrects. */
  record Entered(Move move, long amount, int serial) implements Meaning {}

  record Returned(Move take, Move back) implements Meaning {}

  record Counted(Set<Move> onTheShelf) implements Meaning {}

  /**
   * An import of the ledger, or with no rows an undo.
   *
   * @param edition when the file last changed, which is before {@code serial} for a stale copy
   */
  record Ledger(List<Entered> rows, int edition, int serial) implements Meaning {}

  record Road(boolean open, int serial) implements Meaning {}

  private final List<Move> moves = new ArrayList<>();
  private final Map<RecordId, Meaning> meanings = new HashMap<>();

  Move move(String handle, long amount) {
    moves.add(new Move(handle, amount));
    return moves.getLast();
  }

  void note(RecordId id, Meaning meaning) {
    meanings.put(id, meaning);
  }

  Set<Move> shelf() {
    return Set.copyOf(moves);
  }

  static long total(Set<Move> some) {
    return some.stream().mapToLong(Move::amount).sum();
  }

  /**
   * The stock, as far as these records and the counts among them tell. There are two right answers
   * only if someone has imported a stale copy of the ledger, which may or may not be meant to
   * stand.
   */
  Set<Long> stocks(MemoryHub.View view) {
    List<Meaning> said = said(view);
    return Stream.of(
            Comparator.comparingInt(Ledger::edition), Comparator.comparingInt(Ledger::serial))
        .map(order -> known(said, order).values().stream().mapToLong(Long::longValue).sum())
        .collect(Collectors.toSet());
  }

  /** The moves that have records of their own. */
  Set<Move> onRecord(MemoryHub.View view) {
    List<Meaning> said = said(view).stream().filter(one -> !(one instanceof Counted)).toList();
    return known(said, Comparator.comparingInt(Ledger::edition)).keySet();
  }

  private static Map<Move, Long> known(List<Meaning> said, Comparator<Ledger> order) {
    Map<Move, Long> amounts = new HashMap<>();
    Stream.concat(
            only(Entered.class, said),
            only(Ledger.class, said).max(order).stream().flatMap(last -> last.rows.stream()))
        .sorted(Comparator.comparingInt(Entered::serial))
        .forEach(entry -> amounts.put(entry.move, entry.amount));
    only(Counted.class, said)
        .flatMap(count -> count.onTheShelf.stream())
        .forEach(move -> amounts.put(move, move.amount));
    only(Returned.class, said)
        .filter(returned -> amounts.containsKey(returned.take))
        .forEach(returned -> amounts.put(returned.back, returned.back.amount));
    return amounts;
  }

  /** Whether the road's last report says that it is open. */
  boolean isOpen(MemoryHub.View view) {
    return only(Road.class, said(view))
        .max(Comparator.comparingInt(Road::serial))
        .map(Road::open)
        .orElse(false);
  }

  private List<Meaning> said(MemoryHub.View view) {
    Map<RecordId, FieldRecord> byOriginal = new HashMap<>();
    for (WholeLog branch : view.branches()) {
      Entry cutOff = view.roster().unit(branch.unit()).cutOff();
      int size = cutOff == null ? branch.size() : (int) Math.min(cutOff.size(), branch.size());
      WholeLog standing = branch.prefix(size);
      if (cutOff == null || standing.entry().equals(cutOff)) {
        List<RecordId> ids = standing.ids();
        for (int i = 0; i < size; i++) {
          FieldRecord record = branch.records().get(i);
          byOriginal.put(Objects.requireNonNullElse(record.details().origin(), ids.get(i)), record);
        }
      }
    }
    return byOriginal.keySet().stream().filter(meanings::containsKey).map(meanings::get).toList();
  }

  private static <T> Stream<T> only(Class<T> type, List<Meaning> said) {
    return said.stream().filter(type::isInstance).map(type::cast);
  }
}
