package muster.cli.write;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import muster.client.outbox.DiskRefusedException;
import muster.client.unit.Unit;
import muster.client.unit.UnitBusyException;
import muster.client.unit.UnitOptions;

/** Lets the saved records that a unit keeps give way to a write in its folder. */
final class DiskRoom {
  /** A step that is safe to repeat if it fails. */
  interface Write<T> {
    T attempt() throws IOException;
  }

  private DiskRoom() {}

  /** If the write fails, it makes room and tries once more. */
  static <T> T forWrite(Path folder, Write<T> write) throws DiskRefusedException {
    try {
      return write.attempt();
    } catch (IOException first) {
      try {
        make(folder);
        return write.attempt();
      } catch (IOException second) {
        first.addSuppressed(second);
        throw new DiskRefusedException(folder.toString(), first);
      }
    }
  }

  /** Opening a unit makes room, so a command that has it open has just done so. */
  private static void make(Path folder) throws IOException {
    try {
      Unit.open(folder, UnitOptions.defaults().withHubs(List.of())).close();
    } catch (UnitBusyException busy) {
      RemoteUnit running = RemoteUnit.find(folder);
      if (running != null) {
        running.makeRoom();
      }
    }
  }
}
