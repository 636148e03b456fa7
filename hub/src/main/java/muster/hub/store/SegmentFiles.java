package muster.hub.store;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.regex.Pattern;
import muster.io.disk.Disk;
import muster.io.disk.DiskFile;
import muster.protocol.replica.DamagedException;
import org.jspecify.annotations.Nullable;

/**
 * The segment files as one space of addresses. Each is named for the address of its first byte, so
 * a lost or shortened file leaves a hole and moves nothing. No batch spans two files.
 */
final class SegmentFiles implements Closeable {
  private static final int PIECE_BYTES = 1 << 20;
  private static final String SUFFIX = ".seg";
  private static final Pattern NAME = Pattern.compile("00000[0-7][0-9a-f]{10}\\" + SUFFIX);

  private final Disk disk;
  private final long segmentBytes;
  private final OpenFiles files;
  private final BadSectors badSectors;
  private final NavigableMap<Long, String> names = new ConcurrentSkipListMap<>();
  private long refusedAddress = -1;

  /** Addresses {@code [from, to)}. */
  record Span(long from, long to) {}

  SegmentFiles(Disk disk, StoreLimits limits, BadSectors badSectors) throws IOException {
    this.badSectors = badSectors;
    this.disk = disk;
    this.segmentBytes = limits.segmentBytes();
    this.files = new OpenFiles(disk, limits.openSegments());
    for (String name : disk.list()) {
      if (isSegment(name)) {
        names.put(HexFormat.fromHexDigitsToLong(name, 0, 16), name);
      }
    }
  }

  static boolean isSegment(String name) {
    return NAME.matcher(name).matches();
  }

  boolean isEmpty() {
    return names.isEmpty();
  }

  /** A segment that is in use and has been deleted. One that was closed shows as damage. */
  @Nullable String deleted() {
    return files.deleted();
  }

  /** The address after the last byte of the last file. */
  long end() throws IOException {
    return names.isEmpty() ? 0 : fileEnd(names.lastEntry());
  }

  /** Where the file that holds this address begins. */
  long startOf(long address) {
    Long start = names.floorKey(address);
    return start == null ? 0 : start;
  }

  /** Where the next file begins, or {@code otherwise} if this address is in the last. */
  long nextStart(long address, long otherwise) {
    Long start = names.higherKey(address);
    return start == null ? otherwise : start;
  }

  /** What no file covers, before the last one. */
  List<Span> holes() throws IOException {
    List<Span> holes = new ArrayList<>();
    long covered = 0;
    for (Map.Entry<Long, String> segment : names.entrySet()) {
      if (covered < segment.getKey()) {
        holes.add(new Span(covered, segment.getKey()));
      }
      covered = fileEnd(segment);
    }
    return holes;
  }

  /** How much of a span is in the file where it begins. */
  long bytesWithin(long from, long to) throws IOException {
    Map.Entry<Long, String> segment = names.floorEntry(from);
    return segment == null ? 0 : Math.max(0, Math.min(to, fileEnd(segment)) - from);
  }

  /**
   * The bytes, or null if they are gone.
   *
   * @throws DamagedException if that cannot be told, since the disk gives no reads just now
   */
  byte @Nullable [] read(long address, int length) {
    Map.Entry<Long, String> segment = names.floorEntry(address);
    if (segment == null) {
      return null;
    }
    try (OpenFiles.Lease lease = files.leaseToRead(segment.getValue())) {
      return badSectors.read(lease.file, address - segment.getKey(), length);
    } catch (ClosedChannelException stopped) {
      throw new UncheckedIOException("the read was stopped", stopped);
    } catch (IOException outage) {
      throw BadSectors.outage(outage);
    }
  }

  /** The bytes, or null if they cannot be read just now. */
  byte @Nullable [] tryRead(long address, int length) {
    Map.Entry<Long, String> segment = names.floorEntry(address);
    if (segment == null) {
      return null;
    }
    return ReadAttempt.orNull(() -> {
      try (OpenFiles.Lease lease = files.leaseToRead(segment.getValue())) {
        return ReadAttempt.read(lease.file, address - segment.getKey(), length);
      }
    });
  }

  /** A sweep over the file that begins at this address. */
  CacheSweep sweepOf(long start) {
    return new CacheSweep((offset, length) -> {
      String name = names.get(start);
      if (name != null) {
        try (OpenFiles.Lease lease = files.leaseToRead(name)) {
          lease.file.dropCached(offset, length);
        }
      }
    });
  }

  /** The header at this address, from whichever copy is intact. */
  @Nullable BatchHeader frameAt(long address) {
    byte[] header = read(address, BatchHeader.HEADER_BYTES);
    if (header == null) {
      return null;
    }
    BatchHeader first = BatchHeader.parse(header, 0, address);
    return first == null ? BatchHeader.parse(header, BatchHeader.COPY_BYTES, address) : first;
  }

  /**
   * Durably writes a batch at the end. It begins a new file if the last is large enough, or has
   * refused this batch though there was room: the sector in which that file ends may be bad.
   */
  void append(long address, ByteBuffer batch) throws IOException {
    if (names.isEmpty() || address - names.lastKey() >= segmentBytes || address == refusedAddress) {
      begin(address);
    }
    try {
      overwrite(address, batch);
    } catch (IOException failure) {
      if (disk.freeBytes() > batch.remaining() + Reserve.SLACK_BYTES) {
        refusedAddress = address;
      }
      throw failure;
    }
  }

  /** Durably writes within one file. */
  void overwrite(long address, ByteBuffer bytes) throws IOException {
    Map.Entry<Long, String> segment = names.floorEntry(address);
    try (OpenFiles.Lease lease = files.lease(segment.getValue())) {
      long offset = address - segment.getKey();
      ByteBuffer rest = bytes.slice();
      // The device takes each piece of a large batch while the next is being copied.
      for (; rest.remaining() > PIECE_BYTES; offset += PIECE_BYTES) {
        lease.file.write(offset, rest.slice(rest.position(), PIECE_BYTES));
        lease.file.startSync(offset, PIECE_BYTES);
        rest.position(rest.position() + PIECE_BYTES);
      }
      lease.file.write(offset, rest);
      lease.file.sync();
    }
  }

  /** Durably puts blocks back where they were, even into a hole. */
  void restore(SortedMap<Long, byte[]> blocks) throws IOException {
    if (names.floorKey(blocks.firstKey()) == null) {
      begin(0);
    }
    for (SortedMap<Long, byte[]> left = blocks; !left.isEmpty(); ) {
      Map.Entry<Long, String> segment = names.floorEntry(left.firstKey());
      long end = nextStart(segment.getKey(), Long.MAX_VALUE);
      try (OpenFiles.Lease lease = files.lease(segment.getValue())) {
        for (Map.Entry<Long, byte[]> block : left.headMap(end).entrySet()) {
          badSectors.write(
              lease.file, block.getKey() - segment.getKey(), ByteBuffer.wrap(block.getValue()));
        }
        lease.file.sync();
      }
      left = left.tailMap(end);
    }
    // Opening a segment that someone had deleted made it anew.
    disk.syncFolder();
  }

  /** Durably makes an empty file for the addresses from this one on. */
  void begin(long address) throws IOException {
    String name = nameOf(address);
    files.lease(name).close();
    disk.syncFolder();
    names.put(address, name);
  }

  /** Durably puts a closed file in the place of a segment's end, from this address on. */
  void replaceFrom(long address, String temporary) throws IOException {
    Map.Entry<Long, String> old = names.floorEntry(address);
    files.forget(nameOf(address));
    disk.rename(temporary, nameOf(address));
    names.put(address, nameOf(address));
    disk.syncFolder();
    if (old.getKey() < address) {
      cut(old, address);
    }
  }

  /** Frees what lies past the start of the next file, as after a kill in {@link #replaceFrom}. */
  void cutOverlaps() {
    for (Map.Entry<Long, String> segment : names.entrySet()) {
      long next = nextStart(segment.getKey(), Long.MAX_VALUE);
      try {
        if (fileEnd(segment) > next) {
          cut(segment, next);
        }
      } catch (IOException _) {
        // A file that ends in a bad sector overlaps too, and costs only its space.
      }
    }
  }

  /** Durably removes what a refused batch has left in a file, past the start of the next. */
  void cutOverlap(long start) throws IOException {
    Long next = names.higherKey(start);
    if (next == null) {
      return;
    }
    try {
      cut(names.floorEntry(start), next);
    } catch (IOException failure) {
      // A file cannot be cut inside a bad sector, of which nobody can read the rest either.
      if (read(next - 1, 1) != null) {
        throw failure;
      }
      cut(names.floorEntry(start), next + Math.floorMod(start - next, BadSectors.SECTOR_BYTES));
    }
  }

  /** Durably removes the end of the last file. */
  void cutAt(long address) throws IOException {
    cut(names.lastEntry(), address);
  }

  private void cut(Map.Entry<Long, String> segment, long address) throws IOException {
    try (OpenFiles.Lease lease = files.lease(segment.getValue())) {
      DiskFile file = lease.file;
      long size = address - segment.getKey();
      if (file.size() == size) {
        // After a cut whose sync failed the file only seems this short, and would not be cut again.
        file.write(size, new byte[1]);
      }
      file.truncate(size);
      file.sync();
    }
  }

  static String nameOf(long address) {
    return HexFormat.of().toHexDigits(address) + SUFFIX;
  }

  private long fileEnd(Map.Entry<Long, String> segment) throws IOException {
    try (OpenFiles.Lease lease = files.leaseToRead(segment.getValue())) {
      return segment.getKey() + lease.file.size();
    }
  }

  @Override
  public void close() throws IOException {
    files.close();
  }
}
