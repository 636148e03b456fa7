package muster.cli.transfer;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import muster.cli.shell.CommandFailure;
import muster.cli.source.TransferFiles;
import muster.client.input.NewFile;
import muster.client.read.HubClient;
import muster.client.transfer.NamedAttachments;
import muster.io.transfer.TransferReader;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.log.Frontier;
import muster.protocol.share.Attached;
import org.jspecify.annotations.Nullable;

/**
 * The list beside a proof, of the attachments that its site lacks. A proof itself covers only
 * records, so with no such list the site may lack any.
 */
public final class WantedAttachments {
  private WantedAttachments() {}

  /** Lists those of the hub's records that are not saved there, and returns the list's file. */
  public static Path write(HubClient hub, Path proof) throws IOException {
    Frontier proved = TransferFiles.frontierOf(proof);
    List<Attached> wanted = new ArrayList<>();
    for (Attached each : allAt(hub, proved)) {
      if (!hub.attachmentStatus(each.file().hash(), each.kind()).saved()) {
        wanted.add(each);
      }
    }
    Path file = fileOf(proof);
    NewFile.write(file, encode(wanted, proved));
    return file;
  }

  /** Null unless there is a sound list of just that proof. */
  static @Nullable List<Attached> read(Path proof) throws IOException {
    try {
      byte[] stored = Files.readAllBytes(fileOf(proof));
      Decoder in = new Decoder(stored);
      List<Attached> wanted = in.list(in.remaining(), Attached::read);
      return Arrays.equals(stored, encode(wanted, TransferFiles.frontierOf(proof))) ? wanted : null;
    } catch (NoSuchFileException | MalformedException _) {
      return null;
    }
  }

  /** Reads all of a hub's records, which must reach that frontier. */
  static List<Attached> allAt(HubClient hub, Frontier least) throws IOException {
    NamedAttachments named = new NamedAttachments();
    try (TransferReader reader = new TransferReader(hub.export(null))) {
      MalformedException.require(
          ExportCommand.reaches(reader.frontier(), least), "it lacks some that were proved");
      named.seeAll(reader);
    } catch (MalformedException e) {
      throw CommandFailure.failed(
          "The hub's records could not be read: " + e.getMessage() + ".", "Run it again.");
    }
    return named.kept(hub.rosterBranches());
  }

  private static byte[] encode(List<Attached> wanted, Frontier proved) {
    Encoder out = new Encoder().list(wanted, Attached::write).hash(proved.root());
    return out.hash(Hash.of(out)).toByteArray();
  }

  private static Path fileOf(Path proof) {
    return proof.resolveSibling(proof.getFileName() + ".wanted");
  }
}
