package muster.hub.store;

import java.io.Closeable;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import muster.io.disk.Disk;
import muster.io.disk.SlotWiper;
import muster.proof.codec.Bytes;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.log.FieldRecord;
import muster.proof.log.RecordRange;
import muster.proof.log.Seal;
import muster.proof.roster.Erasures;
import muster.proof.roster.ReleaseLevel;
import muster.proof.tree.Subtrees;
import muster.protocol.node.Event;
import muster.protocol.replica.Branch;
import muster.protocol.replica.Damage;
import muster.protocol.replica.DamagedException;
import muster.protocol.replica.Extent;
import muster.protocol.replica.Replica;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Replica} on a {@link Disk}. It has no threads and no clock: nothing reaches the disk
 * unless someone calls the steps {@link #commit}, {@link #maintain}, {@link #scrub} and {@link
 * #wipe}. In a hub {@link StoreThreads} does. The steps may run at the same time as each other, and
 * as writes.
 */
public final class Store implements Replica, Closeable {
  /**
   * A start scrubs nothing of a store that would need more starts than this to be scrubbed whole.
   */
  private static final int MAX_START_SCRUBS = 256;

  private static final long MAX_RUN_BYTES = BatchHeader.MAX_BATCH_BYTES / 4;

  /** Pages that wait for the disk beyond this count as unsynced, so that writers slow down. */
  private static final long MAX_WAITING_PAGE_BYTES = 32 << 20;

  private final Parts parts;
  private final Contents live;
  private final WriteQueue queue;
  private final Extents extents;
  private final Durable durable;
  private final Reserve reserve;
  private final Committer committer;
  private final Scrubber scrubber;
  private final Upkeep upkeep;
  private final KeyWipe wipe;

  private Store(Parts parts, StoreRecovery.Outcome found) {
    this.parts = parts;
    live = parts.live;
    queue = new WriteQueue(parts, found.point().address(), found.point().mark());
    if (found.point().last() != null) {
      queue.raiseVersion(found.point().last().version());
    }
    extents = new Extents(parts, queue);
    durable = new Durable(live.copy(), found.point());
    reserve = new Reserve(parts, durable);
    committer = new Committer(parts, queue, durable, reserve, found.owed());
    scrubber = new Scrubber(parts, durable, found.scrubAddress());
    upkeep = new Upkeep(parts, durable, scrubber, found);
    wipe = new KeyWipe(parts, durable, reserve);
    boolean small = found.point().address() / MAX_START_SCRUBS <= parts.limits.startScrubBytes();
    if (small && scrubber.scrub(parts.limits.startScrubBytes()) && found.scrubAddress() > 0) {
      scrubber.scrub(parts.limits.startScrubBytes());
    }
  }

  /** Opens the store in a folder, or begins an empty one. Other files there are left alone. */
  public static Store open(Disk disk, StoreLimits limits) throws IOException {
    try {
      new SlotWiper(disk, new BadSectors(disk)::write).finish();
    } catch (IOException _) {
      // A disk that takes no writes can still be read, and half a key shows as damage.
    }
    try {
      return openOnce(disk, limits);
    } catch (DamagedException treeBeyondRepair) {
      // If the tree file has been given up, this time it is rebuilt from what is readable.
      try {
        return openOnce(disk, limits);
      } catch (DamagedException again) {
        throw new IOException("check the disk of " + disk + ": " + again.getMessage(), again);
      }
    }
  }

  private static Store openOnce(Disk disk, StoreLimits limits) throws IOException {
    Parts parts = new Parts(disk, limits);
    try {
      StoreRecovery.Outcome found = StoreRecovery.run(parts);
      if (found != null) {
        return new Store(parts, found);
      }
    } catch (MalformedException unknown) {
      parts.close();
      throw new IOException(
          "this Muster cannot read the store in %s: %s; run the version that wrote it"
              .formatted(disk, unknown.getMessage()),
          unknown);
    } catch (IOException | RuntimeException failure) {
      parts.close();
      throw failure;
    }
    parts.close();
    return openOnce(disk, limits);
  }

  /**
   * Sends {@link Event.Synced}, {@link Event.DiskState} and {@link Event.DamageFound} from now on,
   * on whichever thread runs the step or the read. The listener must not block or call the store.
   */
  public void listen(Consumer<Event> events) {
    parts.health.listen(events);
  }

  /**
   * Makes the oldest waiting batch durable.
   *
   * @return false if none was waiting, or if the disk refused it and it must be tried again later
   */
  public boolean commit() {
    return committer.commit();
  }

  /** Makes all writes so far durable, and says whether the disk took them. */
  public boolean commitAll() {
    long wanted = mark();
    boolean more = true;
    while (more && durable.point().mark() < wanted) {
      more = commit();
    }
    return durable.point().mark() >= wanted;
  }

  /**
   * Looks at free space, and writes whatever derived data is due. Call it about once a second.
   *
   * @throws DamagedException if the store can only go on by being opened again
   */
  public void maintain() {
    keepUp(() -> {
      try {
        reserve.review();
      } finally {
        upkeep.doWhatIsDue();
      }
    });
  }

  /**
   * Asks for writes to stop for good if a segment has been deleted, and says why. Reads go on,
   * since the open file may be the last copy.
   */
  @Nullable String stopIfDeleted() {
    String name = parts.segments.deleted();
    if (name == null) {
      return null;
    }
    String cause =
        name
            + " has been deleted, so the hub takes no more records; restart it, after an export if no other hub has its records";
    parts.health.set(Health.Trouble.DELETED, cause);
    return cause;
  }

  /** Like {@link #maintain}, but makes a checkpoint of all that is durable, due or not. */
  public void checkpoint() {
    keepUp(upkeep::checkpoint);
  }

  /** Checks about {@code maxBytes} more of the disk, and says whether that ended a pass. */
  public boolean scrub(long maxBytes) {
    return scrubber.scrub(maxBytes);
  }

  /** Wipes erased records' keys from one more segment, and says whether to call again at once. */
  public boolean wipe() {
    try {
      boolean stepped = wipe.step();
      if (!stepped) {
        parts.health.clear(Health.Trouble.WIPE);
      }
      return stepped;
    } catch (IOException | DamagedException failure) {
      parts.health.set(
          Health.Trouble.WIPE,
          "the keys of erased records cannot be wiped (%s); the hub keeps trying"
              .formatted(failure.getMessage()));
      return false;
    }
  }

  /** The orders of which no key is left on the disk. */
  public Erasures wiped() {
    return wipe.done();
  }

  public DiskTrouble trouble() {
    return parts.health.trouble();
  }

  public StoreStatus status() {
    Durable.Point point = durable.point();
    return new StoreStatus(
        point.address() + point.pageCount() * PageFile.PAGE_BYTES,
        point.mark(),
        parts.health.writable(),
        parts.health.causes(),
        scrubber.passes(),
        scrubber.badSpans());
  }

  /** Commits what the disk will take, makes a checkpoint and closes the files. */
  @Override
  public void close() throws IOException {
    try (parts) {
      commitAll();
      if (!parts.pages.abandoned()) {
        checkpoint();
      }
    }
  }

  @Override
  public List<Long> units() {
    return live.units();
  }

  @Override
  public List<Branch> branches(long unit) {
    return List.copyOf(live.log(unit));
  }

  @Override
  public Branch append(
      @Nullable Branch base, long start, List<FieldRecord> records, Seal seal, Hash root) {
    long unit = seal.head().unit();
    List<StoredBranch> log = live.log(unit);
    int baseId = base == null ? -1 : base.id();
    require(
        base == null || (baseId < log.size() && log.get(baseId).root().equals(base.root())),
        "the base is not a current snapshot of the sealed log");
    require(start >= 0 && start <= (base == null ? 0 : base.size()), "the records leave a gap");
    require(!records.isEmpty(), "there are no records");
    require(seal.size() == start + records.size(), "the seal does not end with the records");
    List<Write.Leaf> leaves = new ArrayList<>(records.size());
    for (int i = 0; i < records.size(); i++) {
      FieldRecord record = records.get(i);
      leaves.add(new Write.Leaf(record.leafHash(), record.sizeWithKey()));
    }
    int id = LogBranches.target(log, baseId, start);
    Write.Append write =
        new Write.Append(unit, id, baseId, start, root.w0(), PackedSeal.of(seal), leaves);
    require(write.dataBytes() <= MAX_RUN_BYTES, "one append holds at most 64 MiB");
    Subtrees nodes = RecordRange.of(start, records).knownSubtrees();
    queue.add(
        write,
        parts.reader.orders().applyTo(records),
        batch ->
            setting(
                unit,
                parts.forest.append(log, write, nodes, batch.nextRecordAddress(), root, seal)));
    return live.log(unit).get(id);
  }

  @Override
  public void keepHead(Branch snapshot) {
    if (snapshot instanceof StoredBranch stored
        && stored.seal().tail().isEmpty()
        && stored.seal().head().keyChain().isEmpty()) {
      stored.lineage().heads().put(stored.seal().head());
    }
  }

  @Override
  public void rewind(Seal seal) {
    long unit = seal.head().unit();
    require(LogBranches.reaches(live.log(unit), seal), "the seal is not of the log's only branch");
    List<StoredBranch> after = parts.forest.rewind(live.log(unit), seal);
    parts.damage.renumber(unit, () -> add(new Write.Rewind(seal), setting(unit, after)));
  }

  @Override
  public List<Long> withBadSeals(List<Long> units, Predicate<Seal> valid) {
    return units.parallelStream()
        .filter(unit -> Replica.hasBadSeal(branches(unit), valid))
        .toList();
  }

  @Override
  public FoundSeals findSeals(Set<Long> units, Predicate<Seal> wanted) {
    return new SealSearch(parts.segments, live, units, wanted).before(durable.point().address());
  }

  @Override
  public List<Damage> damage() {
    return parts.damage.all();
  }

  @Override
  public void restore(Damage damage, List<FieldRecord> records) {
    Tree tree = owner(damage).tree();
    require(records.size() <= damage.to() - damage.from(), "the records pass the damaged range");
    long[] addresses = new long[records.size()];
    for (int i = 0; i < addresses.length; i++) {
      long position = damage.from() + i;
      require(records.get(i).leafHash().equals(tree.node(0, position)), "a record is not the same");
      addresses[i] = Location.address(tree.location(position));
    }
    List<FieldRecord> copies = parts.reader.orders().applyTo(records);
    queue.add(
        new Write.Restore(),
        List.of(),
        batch -> {
          for (int i = 0; i < addresses.length; i++) {
            parts.cache.addRestored(addresses[i], copies.get(i));
            batch.addRestored(addresses[i]);
          }
          return _ -> {};
        });
    parts.damage.remove(
        new Damage(damage.unit(), damage.branch(), damage.from(), damage.from() + records.size()));
  }

  @Override
  public void forget(Damage damage) {
    long unit = damage.unit();
    Write.Forget write = new Write.Forget(unit, owner(damage).id(), damage.from());
    List<StoredBranch> after = parts.forest.forget(live.log(unit), write);
    parts.damage.renumber(unit, () -> add(write, setting(unit, after)));
  }

  @Override
  public void erase(Erasures orders) {
    if (!orders.equals(parts.reader.orders())) {
      parts.reader.obey(orders);
      // Until a write has been committed, a torn batch may still lie at the end.
      add(new Write.Restore(), _ -> {});
      wipe.want(orders, mark());
    }
  }

  @Override
  public FieldRecord withStoredKey(Damage damage, long position, FieldRecord copy) {
    return parts.reader.withStoredKey(owner(damage).tree().location(position), copy);
  }

  @Override
  public boolean unsure() {
    return live.unsure();
  }

  @Override
  public void requireRelease(ReleaseLevel level) {
    queue.raiseVersion(BatchHeader.versionAt(level));
  }

  @Override
  public void clearUnsure() {
    Write.ClearDoubt write = new Write.ClearDoubt(live.doubt());
    add(write, contents -> contents.clearDoubt(write));
  }

  @Override
  public Map<String, Bytes> notes() {
    return live.notes();
  }

  @Override
  public void putNote(String name, @Nullable Bytes value) {
    Write.Note note = new Write.Note(name, value);
    require(!name.equals(Write.EXTENT_NAME), "a note needs a name");
    require(
        name.getBytes(StandardCharsets.UTF_8).length <= Write.MAX_NOTE_NAME_BYTES,
        "a note's name holds at most 1 KiB");
    require(value == null || value.length() <= Write.MAX_NOTE_BYTES, "a note holds at most 4 MiB");
    require(live.notesBytesWith(note) <= MAX_NOTES_BYTES, "all notes hold at most 96 MiB");
    add(note, contents -> contents.setNote(note));
  }

  @Override
  public Extent putExtent(byte[] content) {
    require(content.length + Checksum.BYTES <= Write.MAX_NOTE_BYTES, "an extent holds under 4 MiB");
    return extents.write(content);
  }

  @Override
  public byte @Nullable [] extent(Extent extent) {
    return extents.read(extent);
  }

  @Override
  public long mark() {
    return queue.mark();
  }

  @Override
  public long unsyncedBytes() {
    long waitingPageBytes = Math.max(0, parts.pages.unsyncedBytes() - MAX_WAITING_PAGE_BYTES);
    return queue.unsyncedBytes() + parts.cache.restoredBytes() + waitingPageBytes;
  }

  @Override
  public long roomBytes() {
    return reserve.roomAfter(queue.endAddress());
  }

  @Override
  public long spareBytes() {
    return trouble() == DiskTrouble.FULL ? reserve.spareAfter(queue.endAddress()) : 0;
  }

  WriteQueue queue() {
    return queue;
  }

  private void add(Write write, Consumer<Contents> effect) {
    queue.add(write, List.of(), _ -> effect);
  }

  private StoredBranch owner(Damage damage) {
    List<StoredBranch> log = live.log(damage.unit());
    require(
        LogBranches.owns(log, damage.branch(), damage.from()), "the branch does not own the range");
    return log.get(damage.branch());
  }

  private void keepUp(DiskWork work) {
    if (parts.pages.abandoned()) {
      throw new DamagedException(PageRepair.BEYOND_REPAIR);
    }
    try {
      work.run();
      parts.health.clear(Health.Trouble.UPKEEP);
    } catch (IOException failure) {
      parts.health.set(
          Health.Trouble.UPKEEP,
          "the store cannot make a checkpoint (%s); nothing is lost, but a restart takes longer"
              .formatted(failure.getMessage()));
    }
  }

  private static Consumer<Contents> setting(long unit, List<StoredBranch> log) {
    return contents -> contents.setLog(unit, log);
  }

  private static void require(boolean condition, String problem) {
    if (!condition) {
      throw new IllegalArgumentException(problem);
    }
  }
}
