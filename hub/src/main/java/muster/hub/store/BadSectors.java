package muster.hub.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import muster.io.disk.Disk;
import muster.io.disk.DiskFile;
import muster.protocol.replica.DamagedException;
import org.jspecify.annotations.Nullable;

/**
 * Tells a bad sector, whose bytes are gone, from a disk that gives no reads just now. The first is
 * mended as rot is. The second is waited out, since all that is done about lost bytes is for good.
 */
final class BadSectors {
  /** To write part of a page of this size, the kernel must first read it. */
  static final int SECTOR_BYTES = 4096;

  private static final int SAMPLES = 32;
  private static final String PROBE = "probe.tmp";

  /** Fewer than this may be one scratch, however small the store. */
  private static final int MIN_OUTAGE_SECTORS = 4;

  /** Each is three attempts. Whatever share of reads fail, luck then seldom passes both tests. */
  private static final int TRIES_ON_A_SHAKY_DISK = 24;

  private final Disk disk;

  private record Sector(String file, long offset) {}

  private record Sample(int read, int failed) {}

  BadSectors(Disk disk) {
    this.disk = disk;
  }

  /**
   * The bytes, or null if they are gone. It goes by sectors once a read has failed, since a large
   * read seldom gets through a disk that fails now and then.
   *
   * @throws IOException if that cannot be told, since most reads fail
   */
  byte @Nullable [] read(DiskFile file, long offset, int length) throws IOException {
    byte[] whole = tryRead(file, offset, length);
    if (whole != null || offset + length > file.size()) {
      return whole;
    }
    ByteBuffer bytes = ByteBuffer.allocate(length);
    while (bytes.hasRemaining()) {
      long at = offset + bytes.position();
      byte[] piece =
          insist(file, at, (int) Math.min(bytes.remaining(), SECTOR_BYTES - at % SECTOR_BYTES));
      if (piece == null) {
        return null;
      }
      bytes.put(piece);
    }
    return bytes.array();
  }

  /**
   * Throws if most of the segments cannot be read, or no file can. Says whether any read failed.
   */
  private boolean requireNoOutage() throws IOException {
    List<String> names = disk.list();
    Sample segments = sample(names.stream().filter(SegmentFiles::isSegment).toList());
    Sample all = sample(names);
    if (segments.failed() >= Math.max(MIN_OUTAGE_SECTORS, segments.read() + 1)
        || (all.read() == 0 && (all.failed() >= MIN_OUTAGE_SECTORS || !readsANewFile()))) {
      throw new IOException("most reads of the disk fail");
    }
    return segments.failed() + all.failed() > 0;
  }

  /** A store that has only just begun may have no other sector to compare a bad one with. */
  private synchronized boolean readsANewFile() throws IOException {
    try (DiskFile file = disk.open(PROBE)) {
      file.write(0, new byte[] {1});
      file.sync();
      new CacheSweep(file::dropCached).cover(0, 1);
      return !failsOnce(file, 0);
    } finally {
      disk.delete(PROBE);
    }
  }

  /** A bad sector may take seconds to fail, so it is tried long only where others fail too. */
  private byte @Nullable [] insist(DiskFile file, long offset, int length) throws IOException {
    byte[] bytes = tryRead(file, offset, length);
    if (bytes == null) {
      int tries = requireNoOutage() ? TRIES_ON_A_SHAKY_DISK : 1;
      for (; bytes == null && tries > 0; tries--) {
        bytes = tryRead(file, offset, length);
      }
    }
    return bytes;
  }

  /** What a reader is told when {@link #read} throws. */
  static DamagedException outage(IOException cause) {
    return new DamagedException("the store cannot be read just now: " + cause.getMessage());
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
      if (insist(file, at, 1) == null) {
        file.write(at, new byte[SECTOR_BYTES]);
        file.truncate(size);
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
          failed += failsOnce(file, offset) ? 1 : 0;
        }
      } catch (NoSuchFileException _) {
        // It was a temporary file.
      }
    }
    return new Sample(tried.size() - failed, failed);
  }

  /** With retries, a disk that fails four reads in five would pass for half sound. */
  private static boolean failsOnce(DiskFile file, long offset) {
    try {
      ReadAttempt.read(file, offset, 1);
      return false;
    } catch (IOException _) {
      return true;
    }
  }

  private static byte @Nullable [] tryRead(DiskFile file, long offset, int length) {
    return ReadAttempt.orNull(() -> ReadAttempt.read(file, offset, length));
  }
}
