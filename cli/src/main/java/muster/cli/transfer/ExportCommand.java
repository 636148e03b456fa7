package muster.cli.transfer;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import muster.api.Words;
import muster.cli.shell.CommandFailure;
import muster.cli.shell.Exit;
import muster.cli.shell.Output;
import muster.cli.shell.RosterText;
import muster.cli.source.ExportedAttachments;
import muster.cli.source.Hubs;
import muster.cli.source.Replaceable;
import muster.cli.source.TransferFiles;
import muster.client.input.NewFile;
import muster.client.transfer.NamedAttachments;
import muster.client.transfer.UnseenEntries;
import muster.client.unit.UnitFolder;
import muster.io.transfer.TransferReader;
import muster.io.transfer.TransferWriter;
import muster.proof.codec.MalformedException;
import muster.proof.log.Entry;
import muster.proof.log.Frontier;
import muster.proof.log.Run;
import muster.proof.log.UnitId;
import muster.proof.roster.Roster;
import muster.protocol.share.Attached;
import muster.protocol.view.Holdings;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code muster export}. */
@Command(
    name = "export",
    description = "Write a hub's records, or those that a unit keeps, to a file.")
public final class ExportCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "HUB",
      description = {Hubs.DESCRIPTION, "Or a unit's folder."})
  private Path hub;

  @Option(
      names = {"-o", "--output"},
      required = true,
      paramLabel = "FILE",
      description = "The file. It appears only once it is whole.")
  private Path file;

  @Option(
      names = "--since",
      paramLabel = "PROOFFILE",
      description = "Leave out what this proof, or this earlier export, shows to be held.")
  private @Nullable Path since;

  @Option(
      names = "--last-copy",
      description = "Export from a hub that is lost, though it may have keys that were erased.")
  private boolean lastCopy;

  @Mixin private Output output;

  /** By the records of the last attempt, since a reply that breaks off is asked of another hub. */
  private NamedAttachments named = new NamedAttachments();

  /** {@code records} leaves out the roster's. */
  private record Exported(
      String file,
      long records,
      long bytes,
      String root,
      boolean complete,
      AttachmentTally.@Nullable Moved attachments) {
    Exported with(AttachmentTally.Moved moved) {
      return new Exported(file, records, bytes, root, complete, moved);
    }
  }

  @Override
  public Integer call() throws IOException {
    ExportedAttachments beside = new ExportedAttachments(file);
    beside.deleteParts();
    if (UnitFolder.isAt(hub)) {
      return exportUnit(beside);
    }
    Replaceable.TRANSFER.require(file);
    Frontier known = since == null ? null : TransferFiles.frontierOf(since);
    boolean chained = since != null && TransferFiles.isOne(since);
    List<Attached> lacked =
        since == null ? List.of() : chained ? AttachmentExport.lackedBy(since) : wantedBy(since);
    ExportedDevices devices = ExportedDevices.beside(file);
    Exported done =
        Hubs.useUntilWhole(
            hub,
            client -> {
              UnseenEntries replaced = recordsToKeep();
              Frontier proved = Hubs.currentFrontier(client);
              List<Attached> wanted = AttachmentExport.stillWanted(lacked, client);
              Frontier from = known;
              if (known != null && chained) {
                from = comparable(known, proved == null ? client.frontier() : proved);
              }
              try (NewFile target = new NewFile(file)) {
                Exported copied =
                    copy(client.export(from, lastCopy), target.out(), replaced, proved);
                named.addAll(AttachmentExport.listEarlier(file, wanted));
                devices.takeFrom(client);
                target.commit();
                return copied;
              }
            });
    List<Roster> branches = TransferFiles.branches(file);
    AttachmentTally tally =
        Hubs.use(
            hub,
            client -> new AttachmentExport(client, beside, branches, since != null).fetch(named));
    output.result(
        named.isEmpty() ? done : done.with(tally.moved()),
        "Wrote %s: the roster and %s, %s. %s"
                .formatted(
                    file,
                    Words.count(done.records(), "record"),
                    Words.megabytes(done.bytes()),
                    whoCanRead(branches))
            + (done.complete()
                ? ""
                : "\nThe hub's copy is provisional, so saved records may be missing.")
            + (Files.exists(devices.file())
                ? "\nThe list of used invitations is " + keepText(beside)
                : "")
            + tally.text(
                keepText(beside),
                "LEFT OUT, of which no hub in reach has a share. To try again, repeat this command, or export --since this file."));
    return done.complete() && tally.isWhole() ? Exit.DONE : Exit.NOT_YET;
  }

  private List<Attached> wantedBy(Path proof) throws IOException {
    List<Attached> listed = WantedAttachments.read(proof);
    if (listed != null) {
      return listed;
    }
    List<Attached> all =
        Hubs.useUntilWhole(hub, client -> WantedAttachments.allAt(client, Frontier.of(List.of())));
    if (!all.isEmpty()) {
      output.progress(
          "The proof does not say which attachments its site has, so all are exported. To send fewer, make it with `muster prove --attachments`.");
    }
    return all;
  }

  private static String whoCanRead(List<Roster> branches) {
    String keys = RosterText.keysToKeep(branches);
    return keys.isEmpty()
        ? "It is not encrypted."
        : "Its holder can read all but sealed kinds." + keys;
  }

  private static String keepText(ExportedAttachments beside) {
    return "in " + beside.folder() + ". Keep that beside the file.";
  }

  /** What the new file must have, to take the place of the one that is there. */
  private UnseenEntries recordsToKeep() throws IOException {
    if (!TransferFiles.isOne(file)) {
      return new UnseenEntries(List.of());
    }
    try (TransferReader old = TransferFiles.open(file)) {
      UnseenEntries held =
          since == null ? new UnseenEntries(old.frontier().entries()) : UnseenEntries.ofRunsIn(old);
      if (held == null) {
        throw wouldLoseRecords();
      }
      return held;
    } catch (MalformedException _) {
      throw wouldLoseRecords();
    }
  }

  private CommandFailure wouldLoseRecords() {
    return since == null
        ? CommandFailure.failed(
            file + " has records that this hub lacks, so it was not replaced.",
            "Give -o another name, or use a hub that is complete.")
        : CommandFailure.badInput(
            "An export with --since would replace " + file + ", and leave out records that it has.",
            "Give -o another name.");
  }

  private int exportUnit(ExportedAttachments beside) throws IOException {
    UnitExport.Remains old =
        Files.notExists(file)
            ? UnitExport.Remains.NONE
            : UnitExport.isCurrent(file, hub) ? UnitExport.Remains.of(file) : null;
    if (since != null || old == null) {
      throw CommandFailure.badInput(
          "A unit's export takes no --since, and replaces no file.",
          "Give only -o, with a new name.");
    }

    long records;
    if (!old.isDamaged()) {
      records = UnitExport.write(hub, null, beside, Long.MAX_VALUE, true);
    } else {
      try (NewFile target = new NewFile(file)) {
        records = UnitExport.write(hub, target, beside, old.from(), Files.exists(file));
      }
    }
    AttachmentTally tally = UnitExport.copyAttachments(hub, file);
    output.result(
        new Exported(
            file.toString(),
            records,
            Files.size(file),
            TransferFiles.frontierOf(file).root().hex(),
            false,
            tally.moved()),
        "Wrote %s: %s, saved or not. Give it to a hub with `muster ingest`. %s"
                .formatted(
                    file, Words.count(records, "record"), whoCanRead(UnitExport.rosterOf(hub)))
            + tally.text(keepText(beside), "left out, which the unit no longer keeps."));
    return tally.moved().failed() == 0 ? Exit.DONE : Exit.NOT_YET;
  }

  /**
   * A hub takes an entry that is longer than its log to continue it. A site can refuse what follows
   * from a wrong guess and ask again, but a backup is first read when the hub is gone.
   */
  private static Frontier comparable(Frontier earlier, Frontier held) {
    return Frontier.of(
        earlier.entries().stream()
            .filter(old ->
                held.entriesOf(old.unit()).stream().anyMatch(now -> now.size() >= old.size()))
            .toList());
  }

  /** A hub's logs only grow, unless it loses its disk. */
  static boolean reaches(Frontier offered, Frontier proved) {
    for (Entry entry : proved.entries()) {
      List<Entry> branches = offered.entriesOf(entry.unit());
      if (branches.size() < Math.min(proved.entriesOf(entry.unit()).size(), Holdings.MAX_BRANCHES)
          || branches.stream().noneMatch(now -> now.size() > entry.size() || now.equals(entry))) {
        return false;
      }
    }
    return true;
  }

  /** It reads the stream as `ingest` will, so that a bad backup is found out now. */
  private Exported copy(
      InputStream stream, OutputStream out, UnseenEntries backedUp, @Nullable Frontier proved) {
    named = new NamedAttachments();
    long records = 0;
    try (TransferReader reader = new TransferReader(stream)) {
      TransferWriter writer = new TransferWriter(out, reader.cluster(), reader.frontier());
      for (Run run = reader.next(); run != null; run = reader.next()) {
        writer.add(run);
        backedUp.see(run);
        named.see(run);
        records += run.unit() == UnitId.ROSTER ? 0 : run.records().size();
        tellPace(records, reader.bytesRead(), output);
      }
      if (!backedUp.isEmpty()) {
        throw wouldLoseRecords();
      }
      writer.finish();
      boolean complete = proved != null && reaches(reader.frontier(), proved);
      return new Exported(
          file.toString(),
          records,
          reader.bytesRead(),
          reader.frontier().root().hex(),
          complete,
          null);
    } catch (IOException | MalformedException e) {
      CommandFailure failure =
          CommandFailure.failed(
              "The export broke off (" + e.getMessage() + "), so " + file + " was not written.",
              "Check the free space here and the hub's status. Then run it again, or use another hub.");
      failure.initCause(e);
      throw failure;
    }
  }

  static void tellPace(long records, long bytes, Output output) {
    output.progressEvery(
        2, () -> Words.count(records, "record") + " so far, " + Words.megabytes(bytes));
  }
}
