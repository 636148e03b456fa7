package muster.hub.store;

import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.ClosedChannelException;
import muster.io.disk.DiskFile;
import org.jspecify.annotations.Nullable;

/** One attempt to read some bytes. */
interface ReadAttempt {
  int ATTEMPTS = 3;

  byte[] attempt() throws IOException;

  /**
   * One attempt at a file. The kernel caches many sectors as one piece, and fails reads of all of
   * them if one is bad, so after a failure that piece is dropped for the next attempt.
   */
  static byte[] read(DiskFile file, long offset, int length) throws IOException {
    try {
      return file.read(offset, length);
    } catch (EOFException absent) {
      throw absent;
    } catch (IOException failure) {
      new CacheSweep(file::dropCached).cover(offset, offset + length);
      throw failure;
    }
  }

  /**
   * The bytes, or null if they are not there or the disk keeps refusing them.
   *
   * @throws UncheckedIOException if the thread was interrupted or the store closed, which says
   *     nothing about the disk and must not be taken for damage
   */
  static byte @Nullable [] orNull(ReadAttempt reading) {
    for (int attempts = 1; ; attempts++) {
      try {
        return reading.attempt();
      } catch (ClosedChannelException stopped) {
        throw new UncheckedIOException("the read was stopped", stopped);
      } catch (IOException failure) {
        if (failure instanceof EOFException || attempts == ATTEMPTS) {
          return null;
        }
      }
    }
  }
}
