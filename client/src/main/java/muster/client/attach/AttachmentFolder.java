package muster.client.attach;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URLConnection;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import muster.client.input.InputTooLargeException;
import muster.io.disk.Disk;
import muster.io.disk.DiskFile;
import muster.io.disk.FolderDisk;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.crypto.RunningHash;
import muster.proof.log.Attachment;
import muster.protocol.share.Attached;
import org.jspecify.annotations.Nullable;

/**
 * A unit's {@code attachments/}. Any program may add a file, as {@code HASH.N.new}. The one that
 * has the unit open renames that to {@code HASH} for a record, and writes a note of the record.
 * Both go once the attachment is saved.
 */
public final class AttachmentFolder {
  public static final String NAME = "attachments";

  private static final String QUEUED = ".queued";
  private static final String NEW = ".new";
  private static final Duration UNCLAIMED_LIFE = Duration.ofDays(1);

  private static final int CHUNK_BYTES = 64 << 10;

  private final Path folder;
  private final DiskStep makeRoom;

  /** Something that is done to the unit's disk. */
  public interface DiskStep {
    void run() throws IOException;
  }

  /** Nothing is made until a file is added. */
  public AttachmentFolder(Path unitFolder) {
    this(unitFolder, () -> {});
  }

  AttachmentFolder(Path unitFolder, DiskStep makeRoom) {
    this.folder = unitFolder.resolve(NAME);
    this.makeRoom = makeRoom;
  }

  /** Of the rest of a stream, with the type that its name suggests. */
  public static Attachment describe(String name, InputStream in) throws IOException {
    RunningHash hash = new RunningHash();
    long size = hash.copy(in, OutputStream.nullOutputStream(), Attachment.MAX_BYTES);
    InputTooLargeException.checkAttachment(size);
    return new Attachment(
        hash.finish(), size, Attachment.typeOf(URLConnection.guessContentTypeFromName(name)));
  }

  /** Copies the rest of a stream durably, in bounded memory. */
  public Attachment add(InputStream in, @Nullable String type) throws IOException {
    String draft = "." + UUID.randomUUID() + NEW;
    withRoom(() -> FolderDisk.at(folder).open(draft).close());
    Disk disk = FolderDisk.at(folder);
    try {
      RunningHash hash = new RunningHash();
      long size = 0;
      try (DiskFile out = disk.open(draft)) {
        while (size <= Attachment.MAX_BYTES) {
          byte[] chunk = in.readNBytes(CHUNK_BYTES);
          if (chunk.length == 0) {
            break;
          }
          long offset = size;
          withRoom(() -> out.write(offset, chunk));
          hash.add(chunk);
          size += chunk.length;
        }
        InputTooLargeException.checkAttachment(size);
        out.sync();
      }
      Attachment file = new Attachment(hash.finish(), size, Attachment.typeOf(type));
      synchronized (this) {
        disk.rename(draft, unclaimed(file, countUnclaimed(file)));
      }
      disk.syncFolder();
      return file;
    } finally {
      disk.delete(draft);
    }
  }

  /** Of the attachments that records name, and that are not known to be saved. */
  public List<NoteName> notes() throws IOException {
    return names().stream().map(NoteName::parse).filter(Objects::nonNull).toList();
  }

  /** What the notes say, and which of them cannot be read. */
  public record Unsaved(List<Attached> files, List<NoteName> damaged) {}

  public Unsaved unsaved() throws IOException {
    Unsaved all = new Unsaved(new ArrayList<>(), new ArrayList<>());
    for (NoteName name : notes()) {
      try {
        Attached noted =
            Decoder.whole(
                Files.readAllBytes(folder.resolve(name.text())), AttachmentFolder::readNote);
        MalformedException.require(NoteName.of(noted).equals(name), "it is of another file");
        all.files.add(noted);
      } catch (NoSuchFileException _) {
        // It has just been saved.
      } catch (IOException | MalformedException _) {
        all.damaged.add(name);
      }
    }
    return all;
  }

  /** Where the bytes of an unsaved attachment are. */
  public Path pathOf(Attachment file) {
    return folder.resolve(file.hash().hex());
  }

  /** Whether the copy of an unsaved attachment is there, can be read, and has its hash. */
  public boolean hasSound(Hash file) {
    try {
      return !isMissingOrDamaged(file);
    } catch (IOException _) {
      return false;
    }
  }

  /** It throws for a copy that cannot be read now, which may yet be sound. */
  boolean isMissingOrDamaged(Hash file) throws IOException {
    try (InputStream in = Files.newInputStream(folder.resolve(file.hex()))) {
      return !describe("", in).hash().equals(file);
    } catch (NoSuchFileException _) {
      return true;
    }
  }

  /** Where a file is, whether or not a record has named it yet. */
  synchronized Path anyCopy(Attachment file) {
    Path added = folder.resolve(unclaimed(file, 0));
    return Files.exists(added) ? added : pathOf(file);
  }

  /** Deletes one added copy, if there is any. */
  synchronized void discard(Attachment file) throws IOException {
    Files.deleteIfExists(folder.resolve(unclaimed(file, countUnclaimed(file) - 1)));
  }

  /** Takes one added copy, if there is any, and says whether the file is now here. */
  synchronized boolean claim(Attachment file) throws IOException {
    int copies = countUnclaimed(file);
    if (copies > 0) {
      FolderDisk.at(folder).rename(unclaimed(file, copies - 1), file.hash().hex());
    }
    return Files.exists(pathOf(file)) && Files.size(pathOf(file)) == file.size();
  }

  void note(Attached attached) throws IOException {
    Encoder out = new Encoder();
    attached.write(out);
    FolderDisk.at(folder).replace(NoteName.of(attached).text(), out.toByteArray());
  }

  private static Attached readNote(Decoder in) {
    Attached noted = Attached.read(in);
    // Muster 0.4.0 noted an empty file as erasable.
    return noted.file().size() > 0
        ? noted
        : new Attached(noted.unit(), noted.position(), noted.kind(), noted.file());
  }

  /** From now on hubs may have the record, whatever becomes of the outbox. */
  void markQueued(Attached attached) throws IOException {
    FolderDisk.at(folder).open(NoteName.of(attached).text() + QUEUED).close();
  }

  boolean wasQueued(Attached attached) {
    return !Files.notExists(folder.resolve(NoteName.of(attached).text() + QUEUED));
  }

  void deleteNote(Attached attached) throws IOException {
    Files.deleteIfExists(folder.resolve(NoteName.of(attached).text()));
    Files.deleteIfExists(folder.resolve(NoteName.of(attached).text() + QUEUED));
  }

  /** Deletes the files that no record has named for a day. */
  synchronized void deleteUnclaimed() throws IOException {
    Set<String> named = notes().stream().map(note -> note.file().hex()).collect(Collectors.toSet());
    long oldMillis = System.currentTimeMillis() - UNCLAIMED_LIFE.toMillis();
    for (String name : names()) {
      if (!name.endsWith(NoteName.ENDING)
          && !name.endsWith(QUEUED)
          && !named.contains(name)
          && folder.resolve(name).toFile().lastModified() < oldMillis) {
        Files.deleteIfExists(folder.resolve(name));
      }
    }
  }

  /** A stream cannot be read again, so room is made at the very write that lacks it. */
  private void withRoom(DiskStep write) throws IOException {
    try {
      write.run();
    } catch (IOException diskFull) {
      makeRoom.run();
      write.run();
    }
  }

  private List<String> names() throws IOException {
    return Files.notExists(folder, LinkOption.NOFOLLOW_LINKS)
        ? List.of()
        : FolderDisk.at(folder).list();
  }

  synchronized int countUnclaimed(Attachment file) {
    int count = 0;
    while (Files.exists(folder.resolve(unclaimed(file, count)))) {
      count++;
    }
    return count;
  }

  private static String unclaimed(Attachment file, int copy) {
    return file.hash() + "." + copy + NEW;
  }
}
