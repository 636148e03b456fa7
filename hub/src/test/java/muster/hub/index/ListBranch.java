package muster.hub.index;

import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import muster.proof.crypto.Hash;
import muster.proof.log.FieldRecord;
import muster.proof.log.Seal;
import muster.proof.tree.Merkle;
import muster.proof.tree.Peaks;
import muster.protocol.replica.Branch;
import muster.protocol.replica.DamagedException;

/** A branch in memory, which reads a few records at a time and tells nothing of its ancestry. */
final class ListBranch implements Branch {
  /** Up to this size a branch gives only a few records at each read. */
  private static final int MAX_SHORT_RECORDS = 1_000;

  private final long unit;
  private final List<FieldRecord> records;
  private final List<Hash> roots;
  private final Set<FieldRecord> damaged;
  private final AtomicLong recordsRead;

  ListBranch(
      long unit,
      List<FieldRecord> records,
      List<Hash> roots,
      Set<FieldRecord> damaged,
      AtomicLong recordsRead) {
    this.unit = unit;
    this.records = List.copyOf(records);
    this.roots = List.copyOf(roots);
    this.damaged = damaged;
    this.recordsRead = recordsRead;
  }

  @Override
  public long unit() {
    return unit;
  }

  @Override
  public long size() {
    return records.size();
  }

  @Override
  public Hash root() {
    return roots.getLast();
  }

  @Override
  public Hash rootAt(long size) {
    return size == 0 ? Merkle.EMPTY : roots.get((int) size - 1);
  }

  @Override
  public List<FieldRecord> read(long from, long to, int maxBytes) {
    long most = records.size() <= MAX_SHORT_RECORDS ? 1 + from % 23 : records.size();
    List<FieldRecord> readable =
        records.subList((int) from, (int) Math.min(to, from + most)).stream()
            .takeWhile(record -> !damaged.contains(record))
            .toList();
    if (readable.isEmpty()) {
      throw new DamagedException("record " + from + " is damaged");
    }
    recordsRead.addAndGet(readable.size());
    return readable;
  }

  @Override
  public int id() {
    throw new UnsupportedOperationException();
  }

  @Override
  public int parent() {
    throw new UnsupportedOperationException();
  }

  @Override
  public long forkAt() {
    throw new UnsupportedOperationException();
  }

  @Override
  public Peaks peaks() {
    throw new UnsupportedOperationException();
  }

  @Override
  public Seal seal() {
    throw new UnsupportedOperationException();
  }

  @Override
  public Hash node(int level, long index) {
    throw new UnsupportedOperationException();
  }
}
