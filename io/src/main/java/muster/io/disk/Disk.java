package muster.io.disk;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;

/**
 * One flat folder of files. Safe for use from several threads.
 *
 * <p>Only two things are promised across a power cut: bytes covered by a {@link DiskFile#sync} that
 * returned, and names covered by a {@link #syncFolder} that returned. A new file needs both.
 */
public interface Disk {
  /** Opens a file for reading and writing, and creates it empty if it is absent. */
  DiskFile open(String name) throws IOException;

  /**
   * Opens a file that is there, and creates nothing.
   *
   * @throws NoSuchFileException if it is absent
   */
  default DiskFile openExisting(String name) throws IOException {
    if (!list().contains(name)) {
      throw new NoSuchFileException(name);
    }
    return open(name);
  }

  /** The same for a file that will only be read, which a read-only file system still allows. */
  default DiskFile openToRead(String name) throws IOException {
    return openExisting(name);
  }

  /** The names of the files, sorted. */
  List<String> list() throws IOException;

  /** Renames a closed file in one step, replacing any file called {@code to}. */
  void rename(String from, String to) throws IOException;

  /** Deletes a closed file. Does nothing if it is absent. */
  void delete(String name) throws IOException;

  /** Makes all earlier creations, renames and deletions durable. */
  void syncFolder() throws IOException;

  /** When a file was made, which tells it from any copy of it. It is 0 if that is not known. */
  default long createdNanos(String name) throws IOException {
    return 0;
  }

  /** When a file was last written. It is 0 if that is not known. */
  default long modifiedNanos(String name) throws IOException {
    return 0;
  }

  /**
   * Tells a file as it is now from any copy, and from itself once a backup has been written over
   * it.
   */
  default Hash stampOf(String name) throws IOException {
    try (DiskFile file = openToRead(name)) {
      return Hash.of(
          new Encoder()
              .text(name)
              .varint(file.size())
              .i64(createdNanos(name))
              .i64(modifiedNanos(name)));
    }
  }

  /** How many more bytes can be written. */
  long freeBytes() throws IOException;

  /** The whole content of a small file. Like {@link #open}, it creates the file if it is absent. */
  default byte[] readAll(String name) throws IOException {
    try (DiskFile file = open(name)) {
      return file.read(0, Math.toIntExact(file.size()));
    }
  }

  /**
   * Durably replaces a small file, so that a power cut leaves either the old or the new content. It
   * goes by way of {@code name + ".tmp"}.
   */
  default void replace(String name, byte[] content) throws IOException {
    String temporary = name + ".tmp";
    delete(temporary);
    try (DiskFile file = open(temporary)) {
      file.write(0, content);
      file.sync();
    }
    rename(temporary, name);
    syncFolder();
  }
}
