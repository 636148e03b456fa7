package muster.lab.sim;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import muster.proof.codec.Bytes;
import muster.proof.crypto.Hash;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Seal;
import muster.proof.roster.Erasures;
import muster.proof.roster.ReleaseLevel;
import muster.protocol.replica.Branch;
import muster.protocol.replica.Damage;
import muster.protocol.replica.Extent;
import muster.protocol.replica.Replica;
import org.jspecify.annotations.Nullable;

/**
 * Tells the simulator what a hub has really synced under a valid head, so that it need not take the
 * node's word.
 */
final class WatchedReplica implements Replica {
  private record Write(long mark, Entry entry) {}

  private final Replica real;
  private final SimWorld world;
  private final Consumer<Entry> onDurable;
  private final Runnable onBadHead;
  private final Deque<Write> unsynced = new ArrayDeque<>();

  /** Watches a replica that has just been opened, and so is all durable. */
  WatchedReplica(Replica real, SimWorld world, Consumer<Entry> onDurable, Runnable onBadHead) {
    this.onBadHead = onBadHead;
    this.world = world;
    this.real = real;
    this.onDurable = onDurable;
    for (long unit : real.units()) {
      real.branches(unit).stream()
          .filter(branch -> world.isValid(branch.seal().head()))
          .forEach(branch -> onDurable.accept(branch.entry()));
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
    world.erasures.checkStored(records);
    Branch grown = real.append(base, start, records, seal, root);
    if (world.isValid(seal.head())) {
      unsynced.add(new Write(real.mark(), grown.entry()));
    } else {
      world.rarePaths.reach("a hub stored a bad head");
      onBadHead.run();
    }
    return grown;
  }

  @Override
  public void keepHead(Branch snapshot) {
    world.requireValid(snapshot.seal().head(), "a hub keeps for its proofs");
    real.keepHead(snapshot);
  }

  @Override
  public void rewind(Seal seal) {
    world.requireValid(seal.head(), "a hub goes back to");
    world.rarePaths.reach("a hub cut off a bad head");
    real.rewind(seal);
  }

  @Override
  public FoundSeals findSeals(Set<Long> units, Predicate<Seal> wanted) {
    FoundSeals found = real.findSeals(units, wanted);
    world.rarePaths.reach("a start found a bad head");
    for (Seal seal : found.byUnit().values()) {
      Branch branch = real.branches(seal.head().unit()).getFirst();
      onDurable.accept(new Entry(branch.unit(), seal.size(), branch.rootAt(seal.size())));
    }
    return found;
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
    world.erasures.checkStored(records);
    real.restore(damage, records);
  }

  @Override
  public void forget(Damage damage) {
    real.forget(damage);
  }

  @Override
  public void erase(Erasures orders) {
    real.erase(orders);
  }

  @Override
  public FieldRecord withStoredKey(Damage damage, long position, FieldRecord copy) {
    return real.withStoredKey(damage, position, copy);
  }

  @Override
  public boolean unsure() {
    return real.unsure();
  }

  @Override
  public void requireRelease(ReleaseLevel level) {
    real.requireRelease(level);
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

  @Override
  public long roomBytes() {
    return real.roomBytes();
  }

  @Override
  public long spareBytes() {
    return real.spareBytes();
  }
}
