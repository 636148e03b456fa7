package muster.testkit;

import java.io.IOException;

/** The free bytes of a disk that can be told to fill up. What is deleted becomes free again. */
final class Space {
  private static final long UNLIMITED = Long.MAX_VALUE;

  private long freeBytes = UNLIMITED;

  synchronized void setFull(boolean full) {
    freeBytes = full ? 0 : UNLIMITED;
  }

  synchronized void setFreeBytes(long bytes) {
    freeBytes = bytes;
  }

  synchronized long freeBytes() {
    return freeBytes;
  }

  /** Accounts for a file that goes from one size to another. */
  synchronized void resize(long fromBytes, long toBytes) throws IOException {
    if (freeBytes == UNLIMITED) {
      return;
    }
    if (toBytes - fromBytes > freeBytes) {
      throw new IOException("No space left on device");
    }
    freeBytes -= toBytes - fromBytes;
  }
}
