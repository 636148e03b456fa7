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
  private boolean whole;

  Reserve(Parts parts) {
    this.disk = parts.disk;
    this.limits = parts.limits;
    this.health = parts.health;
  }

  /** Asks for writes to stop if space is low, and to resume once there is clearly enough again. */
  synchronized void review() throws IOException {
    long freeBytes = disk.freeBytes();
    if (freeBytes < limits.lowSpaceBytes()) {
      reportFull();
    } else if (freeBytes >= 2 * limits.lowSpaceBytes() + (whole ? 0 : limits.reserveBytes())) {
      health.clear(Health.Trouble.SPACE);
      fill();
    }
  }

  /** The half of {@link #review} that is cheap enough for the commit path. */
  void stopIfLow() throws IOException {
    if (disk.freeBytes() < limits.lowSpaceBytes()) {
      reportFull();
    }
  }

  /** After a failed write: frees space if that was the cause, and says whether it did. */
  synchronized boolean release(long neededBytes) throws IOException {
    long shortBytes = neededBytes + SLACK_BYTES - disk.freeBytes();
    if (shortBytes <= 0) {
      return false;
    }
    reportFull();
    whole = false;
    try (DiskFile file = disk.open(NAME)) {
      long size = file.size();
      file.truncate(Math.max(0, size - shortBytes));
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
  }

  private void reportFull() {
    long resumeMib = Math.ceilDiv(2 * limits.lowSpaceBytes() + limits.reserveBytes(), 1 << 20);
    health.set(
        Health.Trouble.SPACE,
        "the disk is full; the hub takes records again once " + resumeMib + " MiB are free");
  }
}
