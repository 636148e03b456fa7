package muster.cli.source;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.regex.Pattern;
import muster.client.input.NewFile;
import muster.client.transfer.NamedAttachments;
import muster.io.disk.FolderDisk;
import muster.io.transfer.TransferReader;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.crypto.RunningHash;
import muster.proof.log.Attachment;
import muster.protocol.share.Attached;

/** The folder beside an export. It has attachments as plain files, named by hash, and two lists. */
public final class ExportedAttachments {
  /** A list in the folder. */
  public enum Listed {
    /**
     * Those that the export covers with or without their records: what the one before it lacks, or
     * a unit has not sent. It is on the disk before the export appears.
     */
    EARLIER("earlier"),

    /** Those that no hub had, and that are not expected to come. */
    GIVEN_UP("given-up");

    private final String fileName;

    Listed(String fileName) {
      this.fileName = fileName;
    }
  }

  private final Path export;
  private final Path folder;

  public ExportedAttachments(Path export) throws IOException {
    this.export = export;
    this.folder = folderOf(export);
  }

  /** It lies beside the file itself, and not beside a link to it. */
  public static Path folderOf(Path export) throws IOException {
    Path file = Files.isRegularFile(export) ? NewFile.behindLink(export) : export;
    return file.resolveSibling(file.getFileName() + ".attachments");
  }

  /** Writes out a copy, and says whether what it wrote has that hash. */
  public static boolean copyHasHash(Path copy, Hash wanted, OutputStream out) throws IOException {
    try (InputStream in = Files.newInputStream(copy)) {
      RunningHash hash = new RunningHash();
      long _ = hash.copy(in, out, Attachment.MAX_BYTES);
      return hash.finish().equals(wanted);
    }
  }

  public Path folder() {
    return folder;
  }

  public Path copyOf(Attached attached) {
    return folder.resolve(attached.file().hash().hex());
  }

  public boolean hasSound(Attached attached) {
    try {
      return copyHasHash(copyOf(attached), attached.file().hash(), OutputStream.nullOutputStream());
    } catch (IOException _) {
      return false;
    }
  }

  public NewFile create(Attached attached) throws IOException {
    var _ = FolderDisk.at(folder);
    Path copy = copyOf(attached);
    if (Files.isSymbolicLink(copy)) {
      // The user did not name this link, so what lies behind it is not ours to replace.
      Files.delete(copy);
    }
    return new NewFile(copy);
  }

  /** What a killed export left takes the room that the next needs, and may hold what is erased. */
  public void deleteParts() throws IOException {
    Path file = NewFile.behindLink(export).toAbsolutePath();
    NewFile.deleteParts(file.resolveSibling(""), Pattern.quote(String.valueOf(file.getFileName())));
    NewFile.deleteParts(folder, "\\p{XDigit}{64}");
  }

  /** An earlier try may have failed between giving a file its name and syncing that. */
  public void syncNames() throws IOException {
    FolderDisk.at(folder.toAbsolutePath().resolveSibling("")).syncFolder();
    if (!Files.notExists(folder)) {
      FolderDisk.at(folder).syncFolder();
    }
  }

  /** Reads the whole export. Throws {@link MalformedException} if it or its list is damaged. */
  public NamedAttachments named() throws IOException {
    NamedAttachments named = new NamedAttachments();
    named.addAll(read(Listed.EARLIER));
    try (TransferReader reader = TransferFiles.open(export)) {
      named.seeAll(reader);
    }
    return named;
  }

  public List<Attached> read(Listed list) throws IOException {
    Path file = folder.resolve(list.fileName);
    try {
      return Decoder.whole(
          Files.readAllBytes(file), in -> in.list(Integer.MAX_VALUE, Attached::read));
    } catch (NoSuchFileException _) {
      return List.of();
    } catch (MalformedException _) {
      throw new MalformedException(file + " is damaged");
    }
  }

  public void write(Listed list, Collection<Attached> items) throws IOException {
    if (items.isEmpty()) {
      Files.deleteIfExists(folder.resolve(list.fileName));
    } else {
      byte[] bytes = new Encoder().list(List.copyOf(items), Attached::write).toByteArray();
      FolderDisk.at(folder).replace(list.fileName, bytes);
    }
  }
}
