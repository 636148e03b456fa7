package muster.cli.admin;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import muster.api.Words;
import muster.cli.NewFile;
import muster.cli.Output;
import muster.client.attach.AttachmentFolder;
import muster.client.read.ApiException;
import muster.client.read.AttachmentStatus;
import muster.client.read.HubClient;
import muster.io.disk.FolderDisk;
import muster.io.transfer.SignedRoster;
import muster.io.transfer.TransferReader;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;
import muster.proof.crypto.RunningHash;
import muster.proof.log.Attachment;
import muster.proof.log.FieldRecord;
import muster.proof.log.Run;
import muster.proof.roster.Erasures;
import muster.protocol.share.Attached;
import muster.protocol.wire.Wire;
import org.jspecify.annotations.Nullable;

/**
 * The attachments of an export's records, as plain files in a folder beside it, named by hash. Each
 * instance makes one pass.
 */
public final class ExportedAttachments {
  /**
   * What became of them.
   *
   * @param absent those of which the source has nothing
   * @param failure why the first of the failed ones did
   */
  record Moved(long done, long absent, long failed, @Nullable String failure) {
    static final Moved NONE = new Moved(0, 0, 0, null);
  }

  /** False if the source has nothing of the attachment. */
  private interface Move {
    boolean of(Attached attached, Path copy) throws IOException;
  }

  /** Lists those that this export could not get. */
  private static final String MISSING = "missing";

  /**
   * Lists those that it covers with or without their records: what the export before it could not
   * get, or a unit has not sent.
   */
  private static final String EARLIER = "earlier";

  private final Path export;
  private final Path folder;
  private final List<Attached> missing = new ArrayList<>();
  private Erasures newerOrders = Erasures.NONE;
  private long doneCount;
  private long failedCount;
  private @Nullable String failure;

  ExportedAttachments(Path export) {
    this.export = export;
    this.folder = folderOf(export);
  }

  public static Path folderOf(Path export) {
    return export.resolveSibling(export.getFileName() + ".attachments");
  }

  static boolean areIn(Run run) {
    return run.records().stream().anyMatch(record -> !record.details().attachments().isEmpty());
  }

  boolean hasFolder() {
    return Files.isDirectory(folder);
  }

  /** Those that are done have a copy with the right hash beside some export of the chain. */
  Moved check(List<Path> chain) throws IOException {
    return each((attached, copy) ->
        isSound(copy, attached.file())
            || chain.stream()
                .map(other -> folderOf(other).resolve(copy.getFileName()))
                .anyMatch(other -> isSound(other, attached.file())));
  }

  /** It also fetches what the export that this one goes on from had to leave out. */
  Moved fetchFrom(HubClient hub, @Nullable Path since) throws IOException {
    writeList(
        EARLIER, since == null ? List.of() : new ExportedAttachments(since).readList(MISSING));
    Moved moved = fetchEach(hub);
    writeList(MISSING, missing);
    return moved;
  }

  /** Copies that are there already are checked, and stay. */
  private Moved fetchEach(HubClient hub) throws IOException {
    return each((attached, copy) -> {
      if (isSound(copy, attached.file())) {
        return true;
      }
      try (NewFile target = create(copy)) {
        long _ = hub.fetchAsStored(attached.file().hash(), target.out());
        target.commit();
        return true;
      } catch (ApiException e) {
        if (e.httpStatus() != 404) {
          throw e;
        }
        return false;
      }
    });
  }

  /** Lists a unit's unsent files, of which an export of its outbox may lack the records. */
  void listUnsent(AttachmentFolder unit) throws IOException {
    writeList(EARLIER, unit.unsaved());
  }

  /** Whether it lists any file that it has no sound copy of. */
  boolean lacksListed() throws IOException {
    return readList(EARLIER).stream()
        .map(Attached::file)
        .anyMatch(file -> !isSound(folder.resolve(file.hash().hex()), file));
  }

  /** A unit keeps only those that are not saved. */
  Moved copyFrom(AttachmentFolder unit) throws IOException {
    Set<Attached> unsent = Set.copyOf(unit.unsaved());
    return each((attached, copy) -> {
      Path source = unit.pathOf(attached.file());
      if (!unsent.contains(attached) && Files.notExists(source)) {
        return false;
      }
      try (NewFile target = create(copy)) {
        if (!copyHasHash(source, attached.file().hash(), target.out())) {
          throw new IOException(source + " is damaged. Attach that file again.");
        }
        target.commit();
        return true;
      }
    });
  }

  /** Those that are done are saved. */
  Moved giveTo(HubClient hub) throws IOException {
    newerOrders = Erasures.onAny(hub.roster().stream().map(SignedRoster::roster).toList());
    return each((attached, copy) -> {
      if (!Files.exists(copy)) {
        return hub.attachmentStatus(attached.file().hash(), attached.kind()).saved();
      }
      long offset = 0;
      for (int repeats = 0; repeats < 3; ) {
        Encoder body = new Encoder();
        attached.write(body);
        try (InputStream in = Files.newInputStream(copy)) {
          in.skipNBytes(offset);
          body.varint(offset).bytes(in.readNBytes(Wire.MAX_RUN_BYTES));
        }
        AttachmentStatus.Taken taken = hub.ingestAttachment(body.toByteArray());
        if (taken.saved()) {
          return true;
        }
        repeats += taken.bytes() > offset ? 0 : 1;
        offset = Math.max(0, taken.bytes());
      }
      throw new IOException("The hub does not take " + copy + ", which may be cut short.");
    });
  }

  /** More lines for a command's result. */
  String text(Moved moved, String done, String absent) {
    return (moved.done == 0
            ? ""
            : "\n"
                + Words.count(moved.done, "attachment")
                + " "
                + done.replace("FOLDER", folder.toString()))
        + (moved.absent == 0
            ? ""
            : "\n"
                + Words.count(moved.absent, "attachment")
                + " "
                + absent.replace("FOLDER", folder.toString()))
        + (moved.failed == 0
            ? ""
            : "\nNOT DONE: %s failed. Run it again. %s"
                .formatted(
                    Words.count(moved.failed, "attachment"),
                    Output.plain(String.valueOf(moved.failure))));
  }

  private Moved each(Move move) throws IOException {
    Erasures orders =
        Erasures.onAny(TransferFiles.rosters(export).stream().map(SignedRoster::roster).toList());
    Set<Attached> listed = new LinkedHashSet<>(readList(EARLIER));
    for (Attached attached : listed) {
      apply(move, attached, orders);
    }
    try (TransferReader reader = TransferFiles.open(export)) {
      for (Run run = reader.next(); run != null; run = reader.next()) {
        long position = run.start();
        for (FieldRecord record : run.records()) {
          for (Attachment file : record.details().attachments()) {
            Attached attached = Attached.of(run.unit(), position, record, file);
            if (!listed.contains(attached)) {
              apply(move, attached, orders);
            }
          }
          position++;
        }
      }
    }
    return new Moved(doneCount, missing.size() - failedCount, failedCount, failure);
  }

  private void apply(Move move, Attached attached, Erasures orders) {
    if (attached.isErasedBy(orders) || attached.isErasedBy(newerOrders)) {
      return;
    }
    try {
      if (move.of(attached, folder.resolve(attached.file().hash().hex()))) {
        doneCount++;
        return;
      }
    } catch (IOException e) {
      failure = failedCount++ == 0 ? e.getMessage() : failure;
    }
    missing.add(attached);
  }

  private List<Attached> readList(String name) throws IOException {
    Path list = folder.resolve(name);
    return Files.exists(list)
        ? Decoder.whole(Files.readAllBytes(list), in -> in.list(Integer.MAX_VALUE, Attached::read))
        : List.of();
  }

  private void writeList(String name, List<Attached> list) throws IOException {
    if (list.isEmpty()) {
      Files.deleteIfExists(folder.resolve(name));
    } else {
      FolderDisk.at(folder).replace(name, new Encoder().list(list, Attached::write).toByteArray());
    }
  }

  private NewFile create(Path copy) throws IOException {
    var _ = FolderDisk.at(folder);
    return new NewFile(copy);
  }

  private static boolean isSound(Path copy, Attachment file) {
    try {
      return copyHasHash(copy, file.hash(), OutputStream.nullOutputStream());
    } catch (IOException _) {
      return false;
    }
  }

  /** Writes out a copy, and says whether what it wrote has that hash. */
  public static boolean copyHasHash(Path copy, Hash wanted, OutputStream out) throws IOException {
    try (InputStream in = Files.newInputStream(copy)) {
      RunningHash hash = new RunningHash();
      long _ = hash.copy(in, out, Attachment.MAX_BYTES);
      return hash.finish().equals(wanted);
    }
  }
}
