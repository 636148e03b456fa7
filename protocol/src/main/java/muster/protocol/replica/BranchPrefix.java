package muster.protocol.replica;

import java.util.List;
import muster.proof.crypto.Hash;
import muster.proof.log.FieldRecord;
import muster.proof.log.Seal;
import muster.proof.tree.Peaks;

/** The first {@code size} records of a log that has not forked. */
public record BranchPrefix(Branch whole, long size, Hash root) implements Branch {
  public BranchPrefix(Branch whole, long size) {
    this(whole, size, whole.rootAt(size));
  }

  @Override
  public long unit() {
    return whole.unit();
  }

  @Override
  public int id() {
    return whole.id();
  }

  @Override
  public int parent() {
    return whole.parent();
  }

  @Override
  public long forkAt() {
    return whole.forkAt();
  }

  @Override
  public Peaks peaks() {
    return Peaks.of(whole, size);
  }

  @Override
  public Seal seal() {
    return whole.seal().at(whole, size);
  }

  @Override
  public Hash rootAt(long prefixSize) {
    return whole.rootAt(prefixSize);
  }

  @Override
  public Hash node(int level, long index) {
    return whole.node(level, index);
  }

  @Override
  public List<FieldRecord> read(long from, long to, int maxBytes) {
    return whole.read(from, to, maxBytes);
  }
}
