package muster.hub.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import muster.io.disk.Disk;
import muster.io.disk.DiskFile;

/**
 * Tells a bad sector, whose bytes are gone, from a disk that gives no reads just now. The first is
 * mended as rot is. The second is waited out, since all that is done about lost bytes is for good.
 */
final class BadSectors {
  /** To write part of a page of this size, the kernel must first read it. */
  private static final int SECTOR_BYTES = 4096;

  private static final int SAMPLES = 32;

  /** Fewer than this may be one scratch, however small the store. */
  private static final int MIN_OUTAGE_SECTORS = 4;

  private final Disk disk;

  private record Sector(String file, long offset) {}

  private record Sample(int read, int failed) {}

  BadSectors(Disk disk) {
    this.disk = disk;
  }

  /** Throws if most of the segments cannot be read, or no file can. */
  void requireNoOutage() throws IOException {
    List<String> names = disk.list();
    Sample segments = sample(names.stream().filter(SegmentFiles::isSegment).toList());
    if (segments.failed() >= Math.max(MIN_OUTAGE_SECTORS, segments.read() + 1)
        || sample(names).read() == 0) {
      throw new IOException("most reads of the disk fail");
    }
  }

  /** Writes into a file. Any bad sector in the way is first turned into zeros, and so into rot. */
  void write(DiskFile file, long offset, ByteBuffer bytes) throws IOException {
    try {
      file.write(offset, bytes.duplicate());
    } catch (IOException _) {
      blank(file, offset, bytes.remaining());
      file.write(offset, bytes);
    }
  }

  private void blank(DiskFile file, long offset, int length) throws IOException {
    long size = file.size();
    long end = Math.min(size, offset + length);
    for (long at = offset / SECTOR_BYTES * SECTOR_BYTES; at < end; at += SECTOR_BYTES) {
      if (isUnreadable(file, at)) {
        requireNoOutage();
        // An outage may have ended since the first look.
        if (isUnreadable(file, at)) {
          file.write(at, new byte[SECTOR_BYTES]);
          file.truncate(size);
        }
      }
    }
  }

  private Sample sample(List<String> names) throws IOException {
    Set<Sector> tried = new HashSet<>();
    int failed = 0;
    for (int turn = 0; turn < SAMPLES && !names.isEmpty(); turn++) {
      double place = (double) turn * names.size() / SAMPLES;
      String name = names.get((int) place);
      try (DiskFile file = disk.openToRead(name)) {
        long size = file.size();
        long offset = (long) (place % 1 * size) / SECTOR_BYTES * SECTOR_BYTES;
        if (size > 0 && tried.add(new Sector(name, offset))) {
          new CacheSweep(file::dropCached).cover(offset, offset + 1);
          failed += isUnreadable(file, offset) ? 1 : 0;
        }
      } catch (NoSuchFileException _) {
        // It was a temporary file.
      }
    }
    return new Sample(tried.size() - failed, failed);
  }

  private static boolean isUnreadable(DiskFile file, long offset) {
    return ReadAttempt.orNull(() -> ReadAttempt.read(file, offset, 1)) == null;
  }
}
