package muster.client.unit;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import muster.client.outbox.Outbox;
import muster.client.outbox.OutboxFiles;
import muster.io.disk.FolderDisk;
import muster.proof.tree.Peaks;

/**
 * A hidden folder inside a unit's, in which a carry writes the log that will replace the unit's
 * own. It has record keys that no erasure would find, so it must not outlive the carry.
 */
public record SecondOutbox(Path path) implements Closeable {
  private static final String PREFIX = ".carry";

  /** An empty one, which knows what the unit knows of the roster and the hubs. */
  public static SecondOutbox create(UnitFolder unit) throws IOException {
    SecondOutbox second = new SecondOutbox(Files.createTempDirectory(unit.path(), PREFIX));
    OutboxFiles.copyAllOthers(unit.disk(), FolderDisk.at(second.path));
    return second;
  }

  /** Deletes those that a stopped carry has left. The caller must hold the unit's lock. */
  static void deleteAllBut(Path inUse, Path unitFolder) throws IOException {
    try (DirectoryStream<Path> found = Files.newDirectoryStream(unitFolder, PREFIX + "*")) {
      for (Path left : found) {
        if (!left.equals(inUse)) {
          new SecondOutbox(left).close();
        }
      }
    }
  }

  /** Opens the unit on this outbox, from which it can {@linkplain Unit#settle settle}. */
  public Unit open(UnitFolder unit, UnitOptions options, Duration wait) throws IOException {
    Peaks cutAt;
    try (Unit empty = Unit.openOn(this, unit, options)) {
      cutAt = empty.endOfCutLog(wait);
    }
    if (cutAt != null) {
      Outbox.startAt(FolderDisk.at(path), unit.self().id(), cutAt);
    }
    return Unit.openOn(this, unit, options);
  }

  /** The same unit, with its log and the notes of that log here. */
  UnitFolder standingFor(UnitFolder unit) throws IOException {
    return new UnitFolder(
        path,
        unit.key(),
        unit.logKey(),
        unit.self(),
        unit.roster(),
        unit.rosterSeal(),
        unit.others(),
        FolderDisk.at(path));
  }

  /**
   * Makes this log, which has that size and is saved, the unit's own. Notes of the old one go
   * first.
   */
  public void replaceLogOf(UnitFolder unit, long size) throws IOException {
    QuotaUse.forgetBeyond(0, unit);
    KnownDenials.forget(unit);
    OutboxFiles.replaceLog(unit.disk(), FolderDisk.at(path), size);
  }

  @Override
  public void close() throws IOException {
    UnitBackup.deleteTree(path);
  }
}
