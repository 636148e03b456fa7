package muster.lab.timed;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import muster.hub.store.StoreThreads;
import muster.proof.codec.Bytes;
import muster.proof.crypto.Hash;
import muster.proof.log.FieldRecord;
import muster.proof.log.Seal;
import muster.proof.log.UnitId;
import muster.proof.roster.ReleaseLevel;
import muster.protocol.node.Event;
import muster.protocol.replica.Branch;
import muster.protocol.replica.Damage;
import muster.protocol.replica.Extent;
import muster.protocol.replica.Replica;
import org.jspecify.annotations.Nullable;

/** A hub's store, from one start to the next. It commits as the real one does, and never rots. */
final class VirtualReplica implements Replica {
  private static final long COMMIT_SPACING_NANOS = StoreThreads.COMMIT_SPACING.toNanos();
  private static final int COMMIT_BURST = 4;
  private static final long RETRY_NANOS = 250 * Computer.MILLI;

  /** What the store adds to each run, and to each record. */
  private static final int RUN_FRAME_BYTES = 150;

  private static final int RECORD_FRAME_BYTES = 40;

  /**
   * Commits wait while the index and the collector are further behind, so that work is not free.
   */
  private static final int MAX_UPKEEP_RECORDS = 20_000;

  private static final int UPKEEP_SLICE_RECORDS = 200;

  /** Far more than a log gathers between two checks. */
  private static final int MAX_SEALS = 64;

  /** All that a power cut leaves. */
  static final class Image {
    /** By ordinal. */
    final List<List<Branch>> logs;

    final Map<String, Bytes> notes = new TreeMap<>();
    final List<byte[]> extents = new ArrayList<>();

    /** By unit, the seals of its last appends, newest first. */
    final Map<Long, Deque<Seal>> seals = new HashMap<>();

    long mark;
    boolean firstStart;

    Image(int logCount) {
      logs = new ArrayList<>(Collections.nCopies(logCount, List.of()));
    }

    void note(Seal seal) {
      Deque<Seal> last = seals.computeIfAbsent(seal.head().unit(), _ -> new ArrayDeque<>());
      last.addFirst(seal);
      if (last.size() > MAX_SEALS) {
        last.removeLast();
      }
    }

    Image copy() {
      Image copy = new Image(0);
      for (List<Branch> log : logs) {
        copy.logs.add(log.stream().<Branch>map(it -> ((VirtualBranch) it).reopened()).toList());
      }
      copy.notes.putAll(notes);
      copy.extents.addAll(extents);
      seals.forEach((unit, each) -> copy.seals.put(unit, new ArrayDeque<>(each)));
      copy.mark = mark;
      copy.firstStart = firstStart;
      return copy;
    }
  }

  private final Computer computer;
  private final Setting setting;
  private final Image disk;
  private final Image memory;
  private final Consumer<Event> events;
  private final LongConsumer storedBytes;
  private final Processor.Worker committer;
  private final Processor.Worker upkeep;
  private List<Consumer<Image>> batch = new ArrayList<>();
  private long batchBytes;
  private long batchRecords;
  private long unsyncedBytes;
  private long upkeepRecords;
  private long turnNanos = TimedRun.START_NANOS;
  private boolean committing;
  private boolean writable = true;

  /**
   * @param storedBytes is told the size of the records that are appended
   */
  VirtualReplica(
      Computer computer,
      Setting setting,
      Image disk,
      Consumer<Event> events,
      LongConsumer storedBytes) {
    this.computer = computer;
    this.setting = setting;
    this.disk = disk;
    this.memory = disk.copy();
    this.events = events;
    this.storedBytes = storedBytes;
    this.committer = computer.processor.newWorker();
    this.upkeep = computer.processor.newWorker();
  }

  static long bytesOf(List<FieldRecord> records) {
    long bytes = 0;
    for (FieldRecord record : records) {
      bytes += record.encodedSize();
    }
    return bytes;
  }

  @Override
  public List<Long> units() {
    return memory.logs.stream()
        .filter(log -> !log.isEmpty())
        .map(log -> log.get(0).unit())
        .toList();
  }

  @Override
  public List<Branch> branches(long unit) {
    int ordinal = UnitId.ordinal(unit);
    return ordinal >= 0 && ordinal < memory.logs.size() ? memory.logs.get(ordinal) : List.of();
  }

  @Override
  public Branch append(
      @Nullable Branch base, long start, List<FieldRecord> records, Seal seal, Hash root) {
    long unit = seal.head().unit();
    SharedLog log =
        setting
            .logs()
            .find(unit, seal.size(), root)
            .orElseGet(() -> logOf(base).withMadeUp((int) start, records));
    List<Branch> branches = new ArrayList<>(branches(unit));
    VirtualBranch grown;
    if (base instanceof VirtualBranch tip && tip.size() == start) {
      grown = tip.grown(log, root, seal);
      branches.set(tip.id(), grown);
    } else {
      int parent = base == null ? -1 : base.id();
      grown = VirtualBranch.begin(log, branches.size(), parent, start, root, seal);
      branches.add(grown);
    }
    computer.processor.charge(Cost.RUN, 1);
    computer.processor.charge(Cost.RECORD_APPENDED, records.size());
    long bytes = bytesOf(records);
    storedBytes.accept(bytes);
    batchRecords += records.size();
    List<Branch> snapshot = List.copyOf(branches);
    write(
        image -> image.logs.set(UnitId.ordinal(unit), snapshot),
        RUN_FRAME_BYTES + bytes + (long) RECORD_FRAME_BYTES * records.size());
    batch.add(batch.removeLast().andThen(image -> image.note(seal)));
    return grown;
  }

  private static SharedLog logOf(@Nullable Branch branch) {
    return ((VirtualBranch) Objects.requireNonNull(branch)).log();
  }

  @Override
  public void keepHead(Branch snapshot) {
    ((VirtualBranch) snapshot).keepHead();
  }

  @Override
  public void rewind(Seal seal) {
    VirtualBranch tip = (VirtualBranch) branches(seal.head().unit()).getFirst();
    List<Branch> cut = List.of(tip.grown(tip.log(), tip.rootAt(seal.size()), seal));
    write(image -> image.logs.set(UnitId.ordinal(tip.unit()), cut), RUN_FRAME_BYTES);
  }

  @Override
  public FoundSeals findSeals(Set<Long> units, Predicate<Seal> wanted) {
    Map<Long, Seal> found = new HashMap<>();
    for (long unit : units) {
      disk.seals.getOrDefault(unit, new ArrayDeque<>()).stream()
          .filter(wanted)
          .findFirst()
          .ifPresent(seal -> found.put(unit, seal));
    }
    return new FoundSeals(found, true);
  }

  @Override
  public Map<String, Bytes> notes() {
    return Collections.unmodifiableMap(new TreeMap<>(memory.notes));
  }

  @Override
  public void putNote(String name, @Nullable Bytes value) {
    write(
        image -> image.notes.compute(name, (_, _) -> value),
        RUN_FRAME_BYTES + (value == null ? 0 : value.toArray().length));
  }

  @Override
  public Extent putExtent(byte[] content) {
    write(image -> image.extents.add(content), RUN_FRAME_BYTES + (long) content.length);
    return new Extent(0, memory.extents.size() - 1, content.length);
  }

  @Override
  public byte[] extent(Extent extent) {
    return memory.extents.get(extent.offset());
  }

  @Override
  public long mark() {
    return memory.mark;
  }

  @Override
  public long unsyncedBytes() {
    return unsyncedBytes;
  }

  @Override
  public List<Damage> damage() {
    return List.of();
  }

  @Override
  public void restore(Damage damage, List<FieldRecord> records) {
    throw new IllegalArgumentException("nothing is damaged");
  }

  @Override
  public void forget(Damage damage) {
    throw new IllegalArgumentException("nothing is damaged");
  }

  @Override
  public boolean unsure() {
    return false;
  }

  /** It has no files for another release to open. */
  @Override
  public void requireRelease(ReleaseLevel level) {}

  @Override
  public void clearUnsure() {
    write(_ -> {}, RUN_FRAME_BYTES);
  }

  private void write(Consumer<Image> change, long bytes) {
    change.accept(memory);
    memory.mark++;
    batch.add(change);
    batchBytes += bytes;
    unsyncedBytes += bytes;
    commitAt(turnNanos);
  }

  private void commitAt(long nanos) {
    if (!committing && !batch.isEmpty() && upkeepRecords <= MAX_UPKEEP_RECORDS) {
      committing = true;
      computer.later(nanos, () -> committer.run(this::commit));
    }
  }

  private void commit() {
    if (writable == computer.state().diskFull()) {
      writable = !writable;
      events.accept(new Event.DiskState(writable));
    }
    if (!writable) {
      committing = false;
      commitAt(computer.nanos() + RETRY_NANOS);
      return;
    }
    List<Consumer<Image>> changes = batch;
    long bytes = batchBytes;
    long records = batchRecords;
    batch = new ArrayList<>();
    batchBytes = 0;
    batchRecords = 0;
    long creditNanos =
        Math.min(computer.nanos() - turnNanos, (COMMIT_BURST - 1) * COMMIT_SPACING_NANOS);
    turnNanos = computer.nanos() - creditNanos + COMMIT_SPACING_NANOS;
    computer.processor.charge(Cost.COMMIT, 1);
    computer.processor.charge(Cost.RECORD_COMMITTED, records);
    long diskNanos = setting.hardware().commitNanos(bytes, computer.state().slowdown());
    committer.run(
        () -> computer.later(computer.nanos() + diskNanos, () -> synced(changes, bytes, records)));
  }

  private void synced(List<Consumer<Image>> changes, long bytes, long records) {
    changes.forEach(change -> change.accept(disk));
    disk.mark += changes.size();
    disk.firstStart = false;
    unsyncedBytes -= bytes;
    events.accept(new Event.Synced(disk.mark));
    computer.processor.discard(records);
    upkeepRecords += records;
    upkeep.run(this::keepUp);
    committing = false;
    commitAt(turnNanos);
  }

  private void keepUp() {
    long records = Math.min(upkeepRecords, UPKEEP_SLICE_RECORDS);
    computer.processor.charge(Cost.RECORD_UPKEEP, records);
    upkeepRecords -= records;
    if (upkeepRecords > 0) {
      upkeep.run(this::keepUp);
    }
    commitAt(turnNanos);
  }
}
