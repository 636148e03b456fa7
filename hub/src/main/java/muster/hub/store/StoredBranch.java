package muster.hub.store;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import muster.proof.crypto.Hash;
import muster.proof.log.FieldRecord;
import muster.proof.log.Head;
import muster.proof.log.Seal;
import muster.proof.tree.Merkle;
import muster.proof.tree.Peaks;
import muster.protocol.replica.Branch;

/** A snapshot of one branch. */
record StoredBranch(Lineage lineage, Tree tree, Hash root, Seal seal) implements Branch {
  /**
   * What all the snapshots of one growing branch have in common.
   *
   * @param reached roots at the ends of the last runs
   * @param asked other roots, kept apart so that the index's many questions do not push those out
   */
  record Lineage(
      long unit,
      int id,
      int parent,
      long forkAt,
      RecordReader reader,
      RecentRoots reached,
      RecentRoots asked,
      RecentHeads heads) {
    Lineage(long unit, int id, int parent, long forkAt, RecordReader reader) {
      this(
          unit,
          id,
          parent,
          forkAt,
          reader,
          new RecentRoots(64),
          new RecentRoots(16),
          new RecentHeads());
    }
  }

  @Override
  public long unit() {
    return lineage.unit();
  }

  @Override
  public int id() {
    return lineage.id();
  }

  @Override
  public int parent() {
    return lineage.parent();
  }

  @Override
  public long forkAt() {
    return lineage.forkAt();
  }

  @Override
  public long size() {
    return tree.size();
  }

  @Override
  public Peaks peaks() {
    return Peaks.of(tree, tree.size());
  }

  @Override
  public Hash node(int level, long index) {
    return tree.node(level, index);
  }

  @Override
  public Hash rootAt(long size) {
    Objects.checkIndex(size, tree.size() + 1);
    if (size == tree.size()) {
      return root;
    }
    Hash found = size == 0 ? Merkle.EMPTY : lineage.reached().get(size);
    if (found == null) {
      found = lineage.asked().get(size);
    }
    if (found == null) {
      found = Peaks.of(tree, size).root();
      lineage.asked().put(size, found);
    }
    return found;
  }

  @Override
  public Seal sealFrom(long size) {
    Head head = size < tree.size() ? lineage.heads().from(Math.max(1, size), this) : null;
    return head == null ? seal : Seal.of(head);
  }

  @Override
  public List<FieldRecord> read(long from, long to, int maxBytes) {
    return read(from, to, maxBytes, RecordCache.NO_SCRATCH);
  }

  @Override
  public List<FieldRecord> read(long from, long to, int maxBytes, ByteBuffer scratch) {
    return lineage.reader().read(this, from, Math.min(to, size()), maxBytes, scratch);
  }

  @Override
  public int recordBytes(long position) {
    return Location.blockBytes(tree.location(position)) - Checksum.BYTES;
  }

  @Override
  public String toString() {
    return "branch " + id() + " of unit " + unit() + " at size " + size();
  }
}
