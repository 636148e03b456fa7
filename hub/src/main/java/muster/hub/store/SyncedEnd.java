package muster.hub.store;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import muster.io.disk.Disk;
import muster.io.disk.DiskFile;

/**
 * A file that says how far the segments are known to have been synced. Without it, a segment that
 * had lost its end would pass for whole, and a last batch that had rotted for a torn one. A batch
 * is signed for only once this file covers it.
 */
final class SyncedEnd implements Closeable {
  static final String NAME = "synced";

  private static final byte VERSION = 1;
  private static final int BLOCK_BYTES = 1 + Long.BYTES + Checksum.BYTES;

  /** Two slots are written in turn, in different sectors, so that a failed write spoils one. */
  private static final int SLOT_BYTES = 512;

  private final Disk disk;
  private DiskFile file;
  private long recorded = -1;
  private int nextSlot;

  /** Whether {@link #file} has failed. A replacement that fails halfway may have taken its name. */
  private boolean failed;

  SyncedEnd(Disk disk) throws IOException {
    this.disk = disk;
    this.file = disk.open(NAME);
  }

  /**
   * What the file says.
   *
   * @param address the highest in any slot that can be read, or 0
   * @param whole false if a slot is lost, which may have had a higher one
   */
  record Found(long address, boolean whole) {}

  synchronized Found load(BadSectors badSectors) throws IOException {
    long highest = -1;
    int intact = 0;
    for (int slot = 0; slot < 2; slot++) {
      long offset = (long) slot * SLOT_BYTES;
      byte[] block = badSectors.read(file, offset, BLOCK_BYTES);
      if (block != null && block[0] == VERSION && Checksum.isBlock(block, 0, BLOCK_BYTES, slot)) {
        long address = ByteBuffer.wrap(block).getLong(1);
        intact += address >= 0 && address < Location.MAX_ADDRESS ? 1 : 0;
        if (address > highest && address < Location.MAX_ADDRESS) {
          highest = address;
          nextSlot = 1 - slot;
        }
      }
    }
    return new Found(Math.max(0, highest), intact == 2);
  }

  /** Durably fills both slots, so that later writes need no space. */
  synchronized void create() throws IOException {
    write(0);
    write(0);
  }

  synchronized void advanceTo(long address) throws IOException {
    if (address > recorded) {
      write(address);
    }
  }

  private void write(long address) throws IOException {
    byte[] content = ByteBuffer.allocate(1 + Long.BYTES).put(VERSION).putLong(address).array();
    if (!failed) {
      try {
        file.write((long) nextSlot * SLOT_BYTES, Checksum.block(content, nextSlot));
        file.sync();
      } catch (IOException _) {
        failed = true;
      }
    }
    if (failed) {
      // A write into a sector that cannot be read fails for good, and a new file lies elsewhere.
      ByteBuffer both = ByteBuffer.allocate(SLOT_BYTES + BLOCK_BYTES);
      both.put(0, Checksum.block(content, 0)).put(SLOT_BYTES, Checksum.block(content, 1));
      disk.replace(NAME, both.array());
      DiskFile replaced = file;
      file = disk.open(NAME);
      failed = false;
      replaced.close();
    }
    nextSlot = 1 - nextSlot;
    recorded = address;
  }

  @Override
  public synchronized void close() throws IOException {
    file.close();
  }
}
