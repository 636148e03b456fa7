package muster.cli.transfer;

import java.io.IOException;
import java.net.HttpURLConnection;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import muster.cli.shell.CommandFailure;
import muster.cli.source.ExportedAttachments;
import muster.cli.source.ExportedAttachments.Listed;
import muster.cli.source.TransferFiles;
import muster.cli.transfer.AttachmentTally.Result;
import muster.client.input.NewFile;
import muster.client.read.ApiException;
import muster.client.read.HubClient;
import muster.client.read.HubStatus;
import muster.client.read.Names;
import muster.client.read.Question;
import muster.client.read.ReadOptions;
import muster.client.transfer.NamedAttachments;
import muster.io.disk.FolderDisk;
import muster.proof.codec.MalformedException;
import muster.proof.log.Frontier;
import muster.proof.roster.Roster;
import muster.proof.roster.UnitInfo;
import muster.protocol.share.Attached;

/**
 * Fills the folder beside a hub's export, whose roster has these branches.
 *
 * @param isPartial whether the export leaves out records that are held already
 */
record AttachmentExport(
    HubClient hub, ExportedAttachments beside, List<Roster> branches, boolean isPartial) {
  /**
   * What the next export of a chain must make up for. Only a copy with the right hash counts, so it
   * makes no difference how this one ended.
   */
  static List<Attached> lackedBy(Path export) throws IOException {
    ExportedAttachments beside = new ExportedAttachments(export);
    try {
      NamedAttachments named = beside.named();
      return named.kept(TransferFiles.branches(export)).stream()
          .filter(attached -> !beside.hasSound(attached) && !named.hasEncryptedCopyOf(attached))
          .toList();
    } catch (MalformedException e) {
      throw CommandFailure.badInput(
          "Cannot go on from " + export + ": " + e.getMessage() + ".",
          "Give --since the export before it, or leave --since out.");
    }
  }

  /** Leaves out the plain files that were sent only encrypted, since their copies name those. */
  static List<Attached> stillWanted(List<Attached> lacked, HubClient hub) throws IOException {
    Frontier held = lacked.isEmpty() ? Frontier.of(List.of()) : hub.frontier();
    List<Attached> wanted = new ArrayList<>();
    for (Attached each : lacked) {
      if (held.entriesOf(each.unit()).size() < 2 || !isSentEncrypted(each, hub)) {
        wanted.add(each);
      }
    }
    return wanted;
  }

  private static boolean isSentEncrypted(Attached attached, HubClient hub) throws IOException {
    return attached.erasable() == null
        && hub.attachmentStatus(attached.file().hash(), attached.kind()).storedAs() != null;
  }

  /** Lists what an export takes over, before it appears. One that it replaces keeps its items. */
  static Set<Attached> listEarlier(Path export, List<Attached> lacked) throws IOException {
    ExportedAttachments beside = new ExportedAttachments(export);
    Set<Attached> earlier = new LinkedHashSet<>(lacked);
    try {
      earlier.addAll(TransferFiles.isOne(export) ? beside.read(Listed.EARLIER) : List.of());
    } catch (MalformedException _) {
      // The same command lists the same again, which is how a damaged list is mended.
    }
    beside.write(Listed.EARLIER, earlier);
    return earlier;
  }

  /** Whether an export with that roster can rightly list it as given up. */
  static boolean mayBeGivenUp(Attached attached, List<Roster> branches) {
    Roster roster = Roster.choose(branches);
    return isOfRevokedUnit(attached, branches) || (roster != null && roster.lastForcedEpoch() > 0);
  }

  /** Its unit deleted it once it was saved, so it may have been lost with the hubs. */
  private boolean isFromBeforeALoss(Attached attached) throws IOException {
    Roster roster = Roster.choose(branches);
    if (roster == null || roster.lastForcedEpoch() == 0) {
      return false;
    }
    int forcedAt = 1;
    while (roster.epochAt(forcedAt + 1L) < roster.lastForcedEpoch()) {
      forcedAt++;
    }
    Instant loss = Instant.ofEpochMilli(roster.records().get(forcedAt).timeMillis());

    Question record =
        Question.ofUnit(new Names(roster).unit(attached.unit()), attached.position()).withLimit(1);
    return hub.query(record, ReadOptions.RECENT).results().stream()
        .anyMatch(found -> Instant.parse(found.path("time").asText()).isBefore(loss));
  }

  private static boolean isOfRevokedUnit(Attached attached, List<Roster> branches) {
    Roster roster = Roster.choose(branches);
    UnitInfo unit = roster == null ? null : roster.unit(attached.unit());
    return unit != null && unit.revoked();
  }

  /** Sound copies that are there already stay, unless they have been erased since. */
  AttachmentTally fetch(NamedAttachments named) {
    AttachmentTally tally = new AttachmentTally();
    for (Attached erased : named.erased(branches)) {
      try {
        if (Files.deleteIfExists(beside.copyOf(erased))) {
          FolderDisk.at(beside.folder()).syncFolder();
        }
      } catch (IOException e) {
        tally.fail(new IOException("An erased one could not be deleted: " + e.getMessage(), e));
      }
    }
    tally.tryEach(named.kept(branches), attached -> fetch(attached, named));
    try {
      beside.write(Listed.GIVEN_UP, tally.givenUp());
      beside.syncNames();
    } catch (IOException e) {
      tally.fail(e);
    }
    return tally;
  }

  private Result fetch(Attached attached, NamedAttachments named) throws IOException {
    if (beside.hasSound(attached)
        || copies(attached)
        || named.hasEncryptedCopyOf(attached)
        || (isPartial && isSentEncrypted(attached, hub))) {
      return Result.DONE;
    }
    if (!(isOfRevokedUnit(attached, branches) || isFromBeforeALoss(attached))
        || !wouldFindAnySaved()) {
      return Result.ABSENT;
    }
    // Links come and go, so only an answer between two looks at them is evidence.
    if (copies(attached)) {
      return Result.DONE;
    }
    return wouldFindAnySaved() ? Result.GIVEN_UP : Result.ABSENT;
  }

  /** False if every hub in reach says that it has no share, or all together have too few. */
  private boolean copies(Attached attached) throws IOException {
    try (NewFile target = beside.create(attached)) {
      long _ = hub.fetchAsStored(attached.file().hash(), target.out());
      target.commit();
      return true;
    } catch (ApiException e) {
      e.rethrowUnless(HttpURLConnection.HTTP_NOT_FOUND);
      return false;
    }
  }

  /** Once all is handed over, more than f + b of today's hubs have a share of any saved file. */
  private boolean wouldFindAnySaved() throws IOException {
    Roster roster = Roster.choose(branches);
    HubStatus status = hub.status();
    long linked =
        status.peers().stream()
            .filter(peer -> peer.reach().equals("direct") && !peer.lost() && !peer.uncounted())
            .count();
    return roster != null
        && !status.lost()
        && !status.uncounted()
        && linked + 1 >= status.budget().hubs() - status.budget().crashes()
        && hub.rosterCopies(roster.entry()).handedOver();
  }
}
