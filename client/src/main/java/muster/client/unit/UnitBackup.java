package muster.client.unit;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import muster.client.attach.AttachmentFolder;
import muster.client.attach.NoteName;
import muster.client.outbox.OutboxBackup;
import muster.client.outbox.OutboxInspector;
import muster.client.read.ApiAccess;
import muster.io.disk.FolderDisk;
import muster.io.disk.FolderLock;
import muster.proof.crypto.Hash;

/** Copies a unit's folder, running or not, to a folder that appears whole or not at all. */
public final class UnitBackup {
  /** These belong to the program that has the unit open. */
  private static final Set<String> LEFT_OUT =
      Set.of("lock", "knock", "desk.html", ApiAccess.FILE_NAME);

  private static final String DATA = "data";
  private static final String MIRROR = "mirror.proof";

  /** An empty file, which a backup has until it has learned at a hub what came after it. */
  static final String MARK = "from-backup";

  /**
   * A watermark says how much of the log the notes beside it cover, so it must not be the newer.
   */
  private static final Comparator<Path> WATERMARKS_FIRST =
      Comparator.comparing(path -> !path.getFileName().toString().startsWith("watermark"));

  private UnitBackup() {}

  /**
   * Writes a backup with all that was queued when the call began, and checks it.
   *
   * @throws FileAlreadyExistsException if there is anything at {@code target}
   * @throws IOException also if an unsent file is damaged, though the backup is then written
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
    String partName = whole.getFileName() + ".part";
    deleteAbandoned(parent, partName);
    // The JDK closes a temporary folder to other users, as a key needs.
    Path part = Files.createTempDirectory(parent, partName);
    try (FolderLock lock = FolderLock.tryTake(part)) {
      if (lock == null) {
        throw new IOException("Another backup to " + target + " is under way.");
      }
      mark(part);
      copyBesideData(unit.path(), part);
      OutboxInspector.Sizes sizes =
          OutboxBackup.copy(unit.disk(), FolderDisk.at(part.resolve(DATA)), unit.self().id());
      // After the records, so that the copy has every unsaved file that they name.
      Path attachments = unit.path().resolve(AttachmentFolder.NAME);
      if (!Files.notExists(attachments)) {
        copyBesideData(attachments, part.resolve(AttachmentFolder.NAME));
      }
      List<Hash> lacking = lackingFiles(unit.path(), part);
      Files.move(part, whole, StandardCopyOption.ATOMIC_MOVE);
      FolderDisk.at(parent).syncFolder();
      if (!lacking.isEmpty()) {
        throw new IOException(
            "The backup in %s has every record, but no sound copy of the unsent attachments %s. Keep any older backup, and attach those files again."
                .formatted(target, lacking));
      }
      return sizes;
    } finally {
      deleteTree(part);
    }
  }

  /** Has a folder that was copied in some other way be treated as a backup is. */
  public static void mark(Path unit) throws IOException {
    FolderDisk disk = FolderDisk.at(unit);
    disk.open(MARK).close();
    disk.syncFolder();
  }

  /** What a killed backup left has the unit's key, and takes the room that the next one needs. */
  private static void deleteAbandoned(Path parent, String partName) throws IOException {
    if (!Files.isReadable(parent)) {
      return;
    }
    String parts = Pattern.quote(partName) + "\\d{10,}";
    try (DirectoryStream<Path> left =
        Files.newDirectoryStream(
            parent,
            each -> String.valueOf(each.getFileName()).matches(parts) && Files.isWritable(each))) {
      for (Path part : left) {
        try (FolderLock lock = FolderLock.tryTake(part)) {
          if (lock != null) {
            deleteTree(part);
          }
        }
      }
    }
  }

  /** The files that both folders have yet to send, and of which the copy has no sound one. */
  private static List<Hash> lackingFiles(Path unit, Path copy) throws IOException {
    AttachmentFolder copied = new AttachmentFolder(copy);
    Set<NoteName> stillUnsaved = Set.copyOf(new AttachmentFolder(unit).notes());
    return copied.notes().stream()
        .filter(stillUnsaved::contains)
        .map(NoteName::file)
        .distinct()
        .filter(file -> !copied.hasSound(file))
        .toList();
  }

  private static void copyBesideData(Path folder, Path target) throws IOException {
    FolderDisk disk = FolderDisk.at(target);
    try (Stream<Path> entries = Files.list(folder)) {
      for (Path entry : entries.sorted(WATERMARKS_FIRST).toList()) {
        String name = entry.getFileName().toString();
        if (name.startsWith(".")
            || name.equals(DATA)
            || name.equals(MARK)
            || name.equals(AttachmentFolder.NAME)
            || LEFT_OUT.contains(name)) {
          continue;
        }
        try {
          copyEntry(entry, target.resolve(name));
        } catch (NoSuchFileException replacedMeanwhile) {
          // It was a draft, which its writer has renamed.
        } catch (IOException e) {
          boolean isMended = target.endsWith(AttachmentFolder.NAME) || name.equals(MIRROR);
          if (!isMended || canRead(entry)) {
            throw e;
          }
          // A note is mended by its name alone, and a mirror by its next renewal. Until then, an
          // empty file is reported as damaged.
          disk.replace(name, new byte[0]);
        }
      }
    }
    disk.syncFolder();
  }

  private static boolean canRead(Path file) {
    try {
      Files.copy(file, OutputStream.nullOutputStream());
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  private static void copyEntry(Path entry, Path target) throws IOException {
    BasicFileAttributes found = Files.readAttributes(entry, BasicFileAttributes.class);
    if (found.isDirectory()) {
      copyBesideData(entry, target);
    } else if (found.isRegularFile()) {
      try (FileChannel copy = FileChannel.open(Files.copy(entry, target))) {
        copy.force(true);
      }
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
