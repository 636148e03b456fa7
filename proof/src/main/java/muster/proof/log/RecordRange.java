package muster.proof.log;

import java.util.AbstractList;
import java.util.List;
import java.util.RandomAccess;
import muster.proof.tree.Subtrees;
import org.jspecify.annotations.Nullable;

/**
 * Records at known positions of a log. Immutable. As a record keeps its hash, this keeps the nodes
 * above those, so that any thread can work them out, once for both the check and the store.
 */
public final class RecordRange extends AbstractList<FieldRecord> implements RandomAccess {
  private final long start;
  private final List<FieldRecord> records;
  private final int recordBytes;
  private volatile @Nullable Subtrees subtrees;

  private RecordRange(long start, List<FieldRecord> records) {
    this.start = start;
    this.records = List.copyOf(records);
    int bytes = 0;
    for (FieldRecord record : this.records) {
      bytes += record.sizeWithKey();
    }
    this.recordBytes = bytes;
  }

  /** Like {@link List#copyOf}, it returns the list itself if that will do. */
  public static RecordRange of(long start, List<FieldRecord> records) {
    return records instanceof RecordRange range && range.start == start
        ? range
        : new RecordRange(start, records);
  }

  public Subtrees subtrees() {
    Subtrees known = subtrees;
    if (known == null) {
      known = new Subtrees(start, FieldRecord.leafHashes(records));
      subtrees = known;
    }
    return known;
  }

  /** The {@link #subtrees} if some thread has worked them out, and otherwise none. */
  public Subtrees knownSubtrees() {
    Subtrees known = subtrees;
    return known == null ? Subtrees.NONE : known;
  }

  int recordBytes() {
    return recordBytes;
  }

  @Override
  public FieldRecord get(int index) {
    return records.get(index);
  }

  @Override
  public int size() {
    return records.size();
  }

  @Override
  public List<FieldRecord> subList(int from, int to) {
    return from == 0 && to == size() ? this : records.subList(from, to);
  }
}
