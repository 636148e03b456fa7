package muster.cli.transfer;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import muster.cli.source.ExportedAttachments;
import muster.cli.source.ExportedAttachments.Listed;
import muster.cli.transfer.AttachmentTally.Result;
import muster.client.read.ApiException;
import muster.client.read.AttachmentStatus;
import muster.client.read.HubClient;
import muster.client.transfer.NamedAttachments;
import muster.io.transfer.TransferReader;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.log.Frontier;
import muster.proof.log.Run;
import muster.proof.roster.Roster;
import muster.protocol.share.Attached;
import muster.protocol.wire.Wire;
import org.jspecify.annotations.Nullable;

/** Gives a hub the attachments that lie beside an export. Each instance makes one pass. */
final class AttachmentIngest {
  private final HubClient hub;
  private final ExportedAttachments beside;
  private final AttachmentTally tally = new AttachmentTally();

  /** What the hub held when it last refused a file. It waits seconds for each record it lacks. */
  private @Nullable Frontier held;

  AttachmentIngest(HubClient hub, ExportedAttachments beside) {
    this.hub = hub;
    this.beside = beside;
  }

  /** Those that are done are saved. {@code damaged} says that the export may name more. */
  AttachmentTally give(NamedAttachments named, boolean damaged) throws IOException {
    Set<Attached> earlier = read(Listed.EARLIER);
    named.addAll(earlier);
    if ((damaged || !tally.isWhole()) && Files.isDirectory(beside.folder())) {
      nameByTheHubsRecords(named);
    }
    Set<Attached> givenUp = read(Listed.GIVEN_UP);
    List<Roster> branches = hub.rosterBranches();
    tally.tryEach(
        named.kept(branches),
        attached -> {
          if (!Files.notExists(beside.copyOf(attached))) {
            // A listed file may go by a carried copy of its record.
            if (!earlier.contains(attached)) {
              requireRecordOf(attached);
            }
            upload(attached);
            return Result.DONE;
          }
          if (named.hasEncryptedCopyOf(attached)) {
            return Result.DONE;
          }
          AttachmentStatus status = hub.attachmentStatus(attached.file().hash(), attached.kind());
          if (status.saved() || status.storedAs() != null) {
            return Result.DONE;
          }
          return givenUp.contains(attached) && AttachmentExport.mayBeGivenUp(attached, branches)
              ? Result.GIVEN_UP
              : Result.ABSENT;
        });
    return tally;
  }

  private Set<Attached> read(Listed list) {
    try {
      return new LinkedHashSet<>(beside.read(list));
    } catch (IOException | MalformedException e) {
      tally.fail(e);
      return Set.of();
    }
  }

  /** The hub may have, from a unit or another file, the records that the damage hides. */
  private void nameByTheHubsRecords(NamedAttachments named) {
    try (TransferReader reader = new TransferReader(hub.export(null))) {
      for (Run run = reader.next(); run != null; run = reader.next()) {
        named.addAll(
            NamedAttachments.in(run).stream()
                .filter(attached -> Files.exists(beside.copyOf(attached)))
                .toList());
      }
    } catch (IOException | MalformedException e) {
      tally.fail(e);
    }
  }

  private void requireRecordOf(Attached attached) throws IOException {
    if (held != null
        && held.entriesOf(attached.unit()).stream()
            .noneMatch(entry -> entry.size() > attached.position())) {
      throw new IOException("The hub has no record that names " + attached.file().hash() + ".");
    }
  }

  private void upload(Attached attached) throws IOException {
    Path copy = beside.copyOf(attached);
    long offset = 0;
    for (int repeats = 0; repeats < 3; ) {
      Encoder body = new Encoder();
      attached.write(body);
      try (InputStream in = Files.newInputStream(copy)) {
        in.skipNBytes(offset);
        body.varint(offset).bytes(in.readNBytes(Wire.MAX_RUN_BYTES));
      }
      AttachmentStatus.Taken taken = send(body);
      if (taken.saved()) {
        return;
      }
      repeats += taken.bytes() > offset ? 0 : 1;
      offset = Math.max(0, taken.bytes());
    }
    throw new IOException("The hub does not take " + copy + ", which may be cut short.");
  }

  private AttachmentStatus.Taken send(Encoder part) throws IOException {
    try {
      return hub.ingestAttachment(part.toByteArray());
    } catch (ApiException e) {
      held = hub.frontier();
      throw e;
    }
  }
}
