package muster.cli.write;

import java.io.IOException;
import java.nio.file.Path;
import muster.client.outbox.DiskRefusedException;

/** Lets the records that a unit keeps give way to a write in its folder. */
public interface DiskRoom {
  /** A step that is safe to repeat if it fails. */
  interface Write<T> {
    T attempt() throws IOException;
  }

  void make() throws IOException;

  /** Asks a {@code muster unit}, if one is running there. */
  static DiskRoom atRunningUnit(Path folder) {
    return () -> {
      RemoteUnit running = RemoteUnit.find(folder);
      if (running != null) {
        running.makeRoom();
      }
    };
  }

  /** If the write fails, it makes room and tries once more. */
  default <T> T forWrite(Path folder, Write<T> write) throws DiskRefusedException {
    try {
      return write.attempt();
    } catch (IOException first) {
      try {
        make();
        return write.attempt();
      } catch (IOException second) {
        first.addSuppressed(second);
        throw new DiskRefusedException(folder.toString(), first);
      }
    }
  }
}
