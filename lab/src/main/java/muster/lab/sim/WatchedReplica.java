package muster.lab.sim;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import muster.proof.codec.Bytes;
import muster.proof.crypto.Hash;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Seal;
import muster.protocol.replica.Branch;
import muster.protocol.replica.Damage;
import muster.protocol.replica.Extent;
import muster.protocol.replica.Replica;
import org.jspecify.annotations.Nullable;

/** Tells the simulator what a hub has really synced, so that it need not take the node's word. */
final class WatchedReplica implements Replica {
  private record Write(long mark, Entry entry) {}

  private final Replica real;
  private final Consumer<Entry> onDurable;
  private final Deque<Write> unsynced = new ArrayDeque<>();

  /** Watches a replica that has just been opened, and so is all durable. */
  WatchedReplica(Replica real, Consumer<Entry> onDurable) {
    this.real = real;
    this.onDurable = onDurable;
    for (long unit : real.units()) {
      real.branches(unit).forEach(branch -> onDurable.accept(branch.entry()));
    }
  }

  void synced(long mark) {
    while (!unsynced.isEmpty() && unsynced.getFirst().mark() <= mark) {
      onDurable.accept(unsynced.removeFirst().entry());
    }
  }

  @Override
  public Branch append(
      @Nullable Branch base, long start, List<FieldRecord> records, Seal seal, Hash root) {
    Branch grown = real.append(base, start, records, seal, root);
    unsynced.add(new Write(real.mark(), grown.entry()));
    return grown;
  }

  @Override
  public List<Long> units() {
    return real.units();
  }

  @Override
  public List<Branch> branches(long unit) {
    return real.branches(unit);
  }

  @Override
  public List<Damage> damage() {
    return real.damage();
  }

  @Override
  public void restore(Damage damage, List<FieldRecord> records) {
    real.restore(damage, records);
  }

  @Override
  public void forget(Damage damage) {
    real.forget(damage);
  }

  @Override
  public boolean unsure() {
    return real.unsure();
  }

  @Override
  public void clearUnsure() {
    real.clearUnsure();
  }

  @Override
  public Map<String, Bytes> notes() {
    return real.notes();
  }

  @Override
  public void putNote(String name, @Nullable Bytes value) {
    real.putNote(name, value);
  }

  @Override
  public Extent putExtent(byte[] content) {
    return real.putExtent(content);
  }

  @Override
  public byte @Nullable [] extent(Extent extent) {
    return real.extent(extent);
  }

  @Override
  public long mark() {
    return real.mark();
  }

  @Override
  public long unsyncedBytes() {
    return real.unsyncedBytes();
  }
}
