package muster.client.unit;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Comparator;
import java.util.Set;
import java.util.stream.Stream;
import muster.client.attach.AttachmentFolder;
import muster.client.outbox.OutboxBackup;
import muster.client.outbox.OutboxInspector;
import muster.client.read.ApiAccess;
import muster.io.disk.FolderDisk;

/** Copies a unit's folder, running or not, to a folder that appears whole or not at all. */
public final class UnitBackup {
  /** These belong to the program that has the unit open. */
  private static final Set<String> LEFT_OUT = Set.of("lock", "knock", ApiAccess.FILE_NAME);

  private static final String DATA = "data";

  private UnitBackup() {}

  /**
   * Writes a backup with all that was queued when the call began, and checks it.
   *
   * @throws FileAlreadyExistsException if there is anything at {@code target}
   */
  public static OutboxInspector.Sizes write(UnitFolder unit, Path target) throws IOException {
    Path whole = target.toAbsolutePath().normalize();
    if (Files.exists(whole)) {
      throw new FileAlreadyExistsException(target.toString());
    }
    Path parent = whole.resolveSibling("").toRealPath();
    if (parent.startsWith(unit.path().toRealPath())) {
      throw new IOException("A backup cannot lie inside " + unit + ". Name a folder elsewhere.");
    }
    // The JDK closes a temporary folder to other users, as a key needs.
    Path part = Files.createTempDirectory(parent, whole.getFileName() + ".part");
    try {
      copyBesideData(unit.path(), part);
      OutboxInspector.Sizes sizes =
          OutboxBackup.copy(unit.disk(), FolderDisk.at(part.resolve(DATA)), unit.self().id());
      // After the records, so that the copy has every unsaved file that they name.
      Path attachments = unit.path().resolve(AttachmentFolder.NAME);
      if (Files.isDirectory(attachments)) {
        copyBesideData(attachments, part.resolve(AttachmentFolder.NAME));
      }
      Files.move(part, whole, StandardCopyOption.ATOMIC_MOVE);
      FolderDisk.at(parent).syncFolder();
      return sizes;
    } finally {
      deleteTree(part);
    }
  }

  private static void copyBesideData(Path folder, Path target) throws IOException {
    FolderDisk disk = FolderDisk.at(target);
    try (Stream<Path> entries = Files.list(folder)) {
      for (Path entry : entries.toList()) {
        String name = entry.getFileName().toString();
        if (name.startsWith(".")
            || name.equals(DATA)
            || name.equals(AttachmentFolder.NAME)
            || LEFT_OUT.contains(name)) {
          continue;
        }
        if (Files.isDirectory(entry)) {
          copyBesideData(entry, target.resolve(name));
        } else if (Files.isRegularFile(entry)) {
          copyDurably(entry, target.resolve(name));
        }
      }
    }
    disk.syncFolder();
  }

  private static void copyDurably(Path file, Path target) throws IOException {
    try (FileChannel copy = FileChannel.open(Files.copy(file, target))) {
      copy.force(true);
    } catch (NoSuchFileException replacedMeanwhile) {
      // It was a draft, which its writer has renamed.
    }
  }

  static void deleteTree(Path folder) throws IOException {
    if (Files.exists(folder)) {
      try (Stream<Path> paths = Files.walk(folder)) {
        for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(path);
        }
      }
    }
  }
}
