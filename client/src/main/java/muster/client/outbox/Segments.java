package muster.client.outbox;

import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import muster.client.outbox.Frame.Body;
import muster.client.outbox.Frame.Header;
import muster.client.outbox.Frame.Watermarks;
import muster.client.outbox.Segment.Place;
import muster.io.disk.Disk;
import muster.proof.tree.Peaks;
import org.jspecify.annotations.Nullable;

/** The outbox's files: which exist, where the next frame goes, and which await a sync. */
final class Segments implements Closeable {
  private final Disk disk;

  /** The size of each file, by its first position. The last one's is not kept up to date. */
  private final NavigableMap<Long, Long> bytesByStart = new TreeMap<>();

  /** The open files. All but the last are full, and are closed once they have been synced. */
  private final List<Segment> open = new ArrayList<>();

  private Place end = new Place(0, 0, Peaks.EMPTY);
  private boolean namesUnsynced;

  /** Whether a failed write may have left bytes past the end of the last file. */
  private boolean mayBeTorn;

  /** Files to sync while writing goes on, and whether the folder needs it too. */
  record Unsynced(List<Segment> files, boolean names) {}

  Segments(Disk disk) throws IOException {
    this.disk = disk;
    measure();
  }

  /** Notes the size of each file, and deletes those that are empty. */
  void measure() throws IOException {
    for (long start : Segment.starts(disk)) {
      long bytes;
      try (Segment segment = Segment.open(disk, start)) {
        bytes = segment.file().size();
      }
      if (bytes > 0) {
        bytesByStart.put(start, bytes);
      } else {
        disk.delete(Segment.name(start));
      }
    }
  }

  Place end() {
    return end;
  }

  long firstStart() {
    return bytesByStart.firstKey();
  }

  /** The segment that would hold a position. */
  @Nullable Long startOf(long position) {
    return bytesByStart.floorKey(position);
  }

  /** The start of the next segment, or the greatest position if there is none. */
  long startAfter(long position) {
    return Objects.requireNonNullElse(bytesByStart.higherKey(position), Long.MAX_VALUE);
  }

  /** The file that is being written, if it is that one. It must not be closed. */
  @Nullable Segment current(long start) {
    return start == end.segment() ? open.getLast() : null;
  }

  int openFiles() {
    return open.size();
  }

  /** Makes the first segment of an empty log. */
  void begin(long unit) throws DiskRefusedException {
    try {
      roll(unit, Watermarks.NONE, Peaks.EMPTY);
    } catch (IOException e) {
      throw new DiskRefusedException(disk.toString(), e);
    }
  }

  /** Starts a file. It waits for no sync. If it fails, {@link #cutBack} must follow. */
  void roll(long unit, Watermarks watermarks, Peaks before) throws IOException {
    long start = before.size();
    bytesByStart.replace(end.segment(), end.offset());
    bytesByStart.put(start, 0L);
    namesUnsynced = true;
    Segment segment = Segment.create(disk, start);
    open.add(segment);
    end = new Place(start, segment.write(0, new Header(unit, watermarks, before, end)), before);
  }

  /** Writes a frame that brings the log to {@code after}. If it fails, the end stays put. */
  void write(Body body, Peaks after) throws IOException {
    Segment segment = open.getLast();
    if (segment.start() != end.segment()) {
      throw new IOException("the last segment has no header");
    }
    try {
      end = new Place(end.segment(), segment.write(end.offset(), body), after);
    } catch (IOException e) {
      mayBeTorn = true;
      throw e;
    }
  }

  /**
   * Whether another program has written past the end. Opening an outbox that has records does so.
   */
  boolean hasOtherWriter() throws IOException {
    long extraBytes = open.getLast().file().size() - end.offset();
    mayBeTorn &= extraBytes > 0;
    return extraBytes > 0 && !mayBeTorn;
  }

  /** Writes a frame with no records. One that lets a file go may take the {@link SpareRoom}. */
  void writeWatermarks(Watermarks watermarks) throws IOException {
    Body body = new Body(watermarks, false, List.of());
    try {
      write(body, end.log());
    } catch (IOException e) {
      if (spare(watermarks.saved()).isEmpty()) {
        throw e;
      }
      SpareRoom.release(disk);
      write(body, end.log());
    }
    open.getLast().copyWatermarks(disk, watermarks);
  }

  /** Drops everything after a place, or everything if there is none. A sync must follow. */
  void cutBack(@Nullable Place place) throws IOException {
    long lastStart = place == null ? -1 : place.segment();
    while (!open.isEmpty() && open.getLast().start() >= lastStart) {
      open.removeLast().close();
    }
    while (!bytesByStart.isEmpty() && bytesByStart.lastKey() > lastStart) {
      disk.delete(Segment.name(bytesByStart.pollLastEntry().getKey()));
    }
    namesUnsynced = true;
    if (place != null) {
      open.add(Segment.open(disk, lastStart));
      open.getLast().file().truncate(place.offset());
      end = place;
    }
  }

  Unsynced takeUnsynced() {
    Unsynced unsynced = new Unsynced(List.copyOf(open), namesUnsynced);
    namesUnsynced = false;
    return unsynced;
  }

  void synced(Unsynced done) throws IOException {
    for (Segment full : done.files.subList(0, done.files.size() - 1)) {
      open.remove(full);
      full.close();
    }
  }

  /** Whether there are files that hold only saved records, and they fill the budget. */
  boolean overflows(long saved, long budgetBytes) {
    NavigableMap<Long, Long> spare = spare(saved);
    return !spare.isEmpty()
        && spare.values().stream().mapToLong(Long::longValue).sum() >= budgetBytes;
  }

  void deleteOldest() throws IOException {
    // If a power cut brought back a file and not the next, the rest would look like strays.
    if (namesUnsynced) {
      disk.syncFolder();
    }
    namesUnsynced = true;
    disk.delete(Segment.name(firstStart()));
    bytesByStart.pollFirstEntry();
  }

  /** The sizes of the closed files that hold only saved records, by their first positions. */
  private NavigableMap<Long, Long> spare(long saved) {
    long firstNeeded = Objects.requireNonNullElse(startOf(saved), 0L);
    return bytesByStart.headMap(Math.min(firstNeeded, open.getFirst().start()), false);
  }

  @Override
  public void close() throws IOException {
    while (!open.isEmpty()) {
      open.removeLast().close();
    }
  }
}
