package muster.hub.store;

import java.io.IOException;
import muster.io.disk.Disk;
import muster.io.disk.DiskFile;

/**
 * Watches free space, and holds some back in a file of zeros. When the disk fills, the file shrinks
 * by just what each commit needs, so that writes in flight and the hub's notes still get through,
 * restart after restart.
 */
final class Reserve {
  static final String NAME = "reserve";

  /** A write can need a new block at its end, and another for the file system's own records. */
  static final int SLACK_BYTES = 8 << 10;

  private static final int FILL_BYTES = 256 << 10;

  private final Disk disk;
  private final StoreLimits limits;
  private final Health health;
  private final Durable durable;
  private boolean whole;

  /** The address at which the segments would leave nothing free, as last measured. */
  private volatile long fullAddress;

  /** What the file held when it was last looked at. */
  private volatile long heldBytes;

  Reserve(Parts parts, Durable durable) {
    this.disk = parts.disk;
    this.limits = parts.limits;
    this.health = parts.health;
    this.durable = durable;
    try {
      measure();
      if (disk.list().contains(NAME)) {
        try (DiskFile file = disk.openToRead(NAME)) {
          heldBytes = file.size();
        }
      }
    } catch (IOException _) {
      // The first review looks again.
    }
  }

  /** Units are turned away a little before writes stop, so that what is on its way still fits. */
  long roomAfter(long address) {
    long unheldBytes = limits.reserveBytes() - heldBytes;
    return fullAddress == Long.MAX_VALUE
        ? Long.MAX_VALUE
        : fullAddress - address - unheldBytes - limits.lowSpaceBytes() * 3 / 2;
  }

  /** Half of the low space and a quarter of the file are left for notes and the roster. */
  long spareAfter(long address) {
    long durableAddress = durable.point().address();
    return Math.max(0, fullAddress - durableAddress - limits.lowSpaceBytes() / 2)
        + heldBytes
        - limits.reserveBytes() / 4
        - SLACK_BYTES
        - (address - durableAddress);
  }

  private long measure() throws IOException {
    long address = durable.point().address();
    long freeBytes = disk.freeBytes();
    fullAddress = address + Math.min(freeBytes, Long.MAX_VALUE - address);
    return freeBytes;
  }

  /** Asks for writes to stop if space is low, and to resume once there is clearly enough again. */
  synchronized void review() throws IOException {
    long freeBytes = measure();
    if (freeBytes < limits.lowSpaceBytes()) {
      reportFull();
    } else if (freeBytes >= 2 * limits.lowSpaceBytes() + (whole ? 0 : limits.reserveBytes())) {
      health.clear(Health.Trouble.SPACE);
      fill();
    }
  }

  /** The half of {@link #review} that is cheap enough for the commit path. */
  void stopIfLow() throws IOException {
    if (measure() < limits.lowSpaceBytes()) {
      reportFull();
    }
  }

  /** After a failed write: frees space if that was the cause, and says whether it did. */
  synchronized boolean release(long neededBytes) throws IOException {
    long shortBytes = neededBytes + SLACK_BYTES - measure();
    if (shortBytes <= 0) {
      return false;
    }
    reportFull();
    whole = false;
    try (DiskFile file = disk.open(NAME)) {
      long size = file.size();
      heldBytes = Math.max(0, size - shortBytes);
      file.truncate(heldBytes);
      file.sync();
      return size > 0;
    }
  }

  private void fill() throws IOException {
    if (whole) {
      return;
    }
    try (DiskFile file = disk.open(NAME)) {
      for (long size = file.size(); size < limits.reserveBytes(); size += FILL_BYTES) {
        file.write(size, new byte[(int) Math.min(FILL_BYTES, limits.reserveBytes() - size)]);
      }
      file.sync();
    }
    disk.syncFolder();
    whole = true;
    heldBytes = limits.reserveBytes();
    measure();
  }

  private void reportFull() {
    long resumeMib = Math.ceilDiv(2 * limits.lowSpaceBytes() + limits.reserveBytes(), 1 << 20);
    health.set(
        Health.Trouble.SPACE,
        "the disk is full; the hub takes records again once " + resumeMib + " MiB are free");
  }
}
