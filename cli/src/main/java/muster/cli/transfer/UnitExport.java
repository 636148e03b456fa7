package muster.cli.transfer;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import muster.cli.shell.CommandFailure;
import muster.cli.source.ExportedAttachments;
import muster.cli.source.ExportedAttachments.Listed;
import muster.cli.source.TransferFiles;
import muster.cli.transfer.AttachmentTally.Result;
import muster.client.attach.AttachmentFolder;
import muster.client.attach.Attachments;
import muster.client.input.NewFile;
import muster.client.outbox.GivenOut;
import muster.client.outbox.Outbox;
import muster.client.outbox.OutboxInspector;
import muster.client.unit.LateProtection;
import muster.client.unit.UnitBusyException;
import muster.client.unit.UnitFolder;
import muster.io.disk.FolderLock;
import muster.io.transfer.SignedRoster;
import muster.io.transfer.TransferReader;
import muster.io.transfer.TransferWriter;
import muster.proof.codec.MalformedException;
import muster.proof.log.Entry;
import muster.proof.log.Frontier;
import muster.proof.log.Run;
import muster.proof.log.UnitId;
import muster.proof.roster.Roster;
import muster.protocol.Moment;
import muster.protocol.share.Attached;
import muster.protocol.unit.Signer;
import muster.protocol.unit.UnitLog.Stretch;
import org.jspecify.annotations.Nullable;

/**
 * All that a unit keeps of its log as a transfer file, for when no hub can or will take it from the
 * unit. Saved records go too, since hubs that were restored from a backup may lack them.
 */
final class UnitExport {
  /** With the one record that may pass it, a run still fits in a request to ingest it. */
  private static final int RUN_BYTES = 512 << 10;

  private UnitExport() {}

  /** Whether that file is an export of this unit's log alone, as it is now. */
  static boolean isCurrent(Path file, Path folder) throws IOException {
    UnitFolder unit = UnitFolder.read(folder);
    OutboxInspector.Sizes log = OutboxInspector.peek(unit.disk(), unit.self().id());
    Entry end = new Entry(unit.self().id(), log.queued(), log.root());
    return TransferFiles.isOne(file)
        && TransferFiles.frontierOf(file)
            .root()
            .equals(Frontier.of(List.of(unit.roster().entry(), end)).root());
  }

  /**
   * What is left of an export of a unit.
   *
   * @param from the position of its first record, or {@link Long#MAX_VALUE} if none can be read
   */
  record Remains(boolean isDamaged, long from) {
    static final Remains NONE = new Remains(true, Long.MAX_VALUE);

    /** Null if a hub wrote it. */
    static @Nullable Remains of(Path file) throws IOException {
      long from = Long.MAX_VALUE;
      try (TransferReader reader = TransferFiles.open(file)) {
        for (Run run = reader.next(); run != null; run = reader.next()) {
          if (run.unit() != UnitId.ROSTER && from == Long.MAX_VALUE) {
            // Only a hub's export says what its first run follows.
            if (run.before() != null) {
              return null;
            }
            from = run.start();
          }
        }
        return new Remains(false, from);
      } catch (MalformedException _) {
        return new Remains(true, from);
      }
    }
  }

  /** The one that its export has, unless it has only an excerpt. */
  static List<Roster> rosterOf(Path folder) throws IOException {
    return List.of(UnitFolder.read(folder).roster());
  }

  /** A unit keeps only those that are not saved. */
  static AttachmentTally copyAttachments(Path folder, Path file) throws IOException {
    ExportedAttachments beside = new ExportedAttachments(file);
    AttachmentFolder unit = new AttachmentFolder(folder);
    AttachmentFolder.Unsaved noted = unit.unsaved();
    Set<Attached> unsent = Set.copyOf(noted.files());
    AttachmentTally tally = new AttachmentTally();
    noted.damaged().forEach(note -> tally.fail(new IOException(note.advice())));
    tally.tryEach(
        beside.named().kept(rosterOf(folder)),
        attached -> {
          if (beside.hasSound(attached)) {
            return Result.DONE;
          }
          Path source = unit.pathOf(attached.file());
          if (!unsent.contains(attached) && Files.notExists(source)) {
            return Result.ABSENT;
          }
          try (NewFile target = beside.create(attached)) {
            if (!ExportedAttachments.copyHasHash(source, attached.file().hash(), target.out())) {
              throw new IOException(source + " is damaged. Attach that file again.");
            }
            target.commit();
            return Result.DONE;
          }
        });
    beside.syncNames();
    return tally;
  }

  /**
   * Writes the file, lists the unsent files beside it, and returns how many records of the unit it
   * has.
   *
   * @param target null if a sound export is there already
   * @param neededFrom the first record of the file that this one replaces
   * @param isRepeat whether an export has these records already, so that they must stay as they are
   */
  static long write(
      Path folder,
      @Nullable NewFile target,
      ExportedAttachments beside,
      long neededFrom,
      boolean isRepeat)
      throws IOException {
    UnitFolder unit = UnitFolder.read(folder);
    Roster roster = unit.roster();
    Signer signer = unit.signer();
    try (FolderLock lock = FolderLock.tryTake(folder)) {
      if (lock == null) {
        throw new UnitBusyException(folder);
      }
      try (Outbox outbox = Outbox.open(unit.disk(), signer.unit(), Long.MAX_VALUE)) {
        if (outbox.keptFrom(0) > neededFrom) {
          throw CommandFailure.badInput(
              "That export has records that the unit no longer keeps, so it was left as it is.",
              "Keep it, and give -o a new name.");
        }
        // This drops the notes of an append that a crash cut short.
        Attachments attachments = new Attachments(folder, signer.unit(), outbox);
        GivenOut givenOut = new GivenOut(unit.disk(), outbox, signer.unit());
        if (!isRepeat) {
          if (!roster.protections().isEmpty()) {
            EarlierExports.noteThoseIn(
                beside.folder().toAbsolutePath().resolveSibling("."), unit, outbox, givenOut);
          }
          LateProtection.protectQueue(unit, outbox, attachments, givenOut);
        }
        beside.write(Listed.EARLIER, new AttachmentFolder(folder).unsaved().files());
        Entry end = Entry.of(signer.unit(), outbox.queued());
        OutputStream out = target == null ? OutputStream.nullOutputStream() : target.out();
        TransferWriter file =
            new TransferWriter(out, roster.cluster(), Frontier.of(List.of(roster.entry(), end)));
        if (unit.rosterSeal() != null) {
          for (Run run : new SignedRoster(roster, unit.rosterSeal()).runs()) {
            file.add(run);
          }
        }
        Moment now = new Moment(System.nanoTime(), System.currentTimeMillis());
        long records = 0;
        for (long from = outbox.keptFrom(0); from < end.size(); ) {
          Stretch stretch = outbox.read(from, end.size(), RUN_BYTES);
          if (stretch == null) {
            throw new IOException("The outbox is damaged at position " + from + ".");
          }
          file.add(
              signer
                  .run(stretch, true, now)
                  .withRecords(roster.erasures().applyTo(stretch.records())));
          records += stretch.records().size();
          from = outbox.keptFrom(stretch.after().size());
        }
        file.finish();
        if (target == null) {
          givenOut.raise(end.size());
        } else {
          // A stick that turns out to be full has taken nothing.
          target.sync();
          givenOut.raise(end.size());
          target.commit();
        }
        return records;
      }
    }
  }
}
