package muster.cli.transfer;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import muster.api.Words;
import muster.cli.shell.CommandFailure;
import muster.cli.shell.Exit;
import muster.cli.shell.Output;
import muster.cli.source.ExportedAttachments;
import muster.cli.source.Hubs;
import muster.cli.source.TransferFiles;
import muster.client.read.HubClient;
import muster.client.read.Ingested;
import muster.client.transfer.Feeder;
import muster.client.transfer.NamedAttachments;
import muster.io.transfer.RunScanner;
import muster.io.transfer.SignedRoster;
import muster.io.transfer.TransferReader;
import muster.proof.codec.MalformedException;
import muster.proof.log.Run;
import muster.proof.log.UnitId;
import muster.proof.roster.Roster;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code muster ingest}. */
@Command(
    name = "ingest",
    description = "Give a hub the records of an export. Repeating it is safe.")
public final class IngestCommand implements Callable<Integer> {
  private static final int MAX_REFUSALS_SHOWN = 10;

  @Parameters(index = "0", paramLabel = "HUB", description = Hubs.DESCRIPTION)
  private Path hub;

  @Parameters(index = "1", paramLabel = "FILE", description = "A file from `muster export`.")
  private Path file;

  @Mixin private Output output;

  private final NamedAttachments named = new NamedAttachments();

  /** Where the first change lies, in the file's roster, that `roster submit` would refuse. */
  private long refusedFrom = Long.MAX_VALUE;

  private boolean hasUndoneProtection;

  /** Both counts include the roster's records. {@code flaw} says why the file could not be read. */
  private record Outcome(
      long records,
      long fresh,
      List<Ingested.Refusal> refused,
      @Nullable String flaw,
      boolean rosterLeftOut) {}

  @Override
  public Integer call() throws IOException {
    Outcome outcome = Hubs.use(hub, this::feed);
    output.result(
        outcome,
        "Read %s, and the hub stored the %,d that it lacked."
            .formatted(Words.count(outcome.records(), "record"), outcome.fresh()));
    boolean allSaved = giveAttachments(outcome.flaw() != null);
    if (outcome.flaw() != null) {
      throw CommandFailure.failed(
          "Only part of " + file + " could be read: " + outcome.flaw() + ".",
          "That did no harm. Copy or export the file again, and ingest that.");
    }
    if (outcome.rosterLeftOut()) {
      throw CommandFailure.failed(
          "The roster in "
              + file
              + " is a rival of the hub's. Taking it would stop all saving, so it was left out.",
          "Choose a branch with `muster roster resolve-fork AUTHDIR --hub HUB --seen "
              + file
              + "`, submit that, and ingest again.");
    }
    if (hasUndoneProtection) {
      throw CommandFailure.failed(
          "The roster in "
              + file
              + " has a seal or an order to erase that a change of the authority's keys has undone. Its records may need that.",
          "Run `muster roster resolve-fork AUTHDIR --hub HUB --seen "
              + file
              + "`, submit that, and ingest again.");
    }
    if (refusedFrom < Long.MAX_VALUE) {
      throw CommandFailure.failed(
          "The roster in "
              + file
              + " has a change that would stop saving or proving, or undo a saved one, so that was left out, with all later changes and the records of any units that they enrol.",
          "`muster roster submit` with the authority's newest change says why. Once that is saved, ingest again.");
    }
    if (!outcome.refused().isEmpty()) {
      throw refusal(outcome.refused());
    }
    return allSaved ? Exit.DONE : Exit.NOT_YET;
  }

  /** Says whether all are saved. Records that were refused or damaged keep no other's file out. */
  private boolean giveAttachments(boolean damaged) throws IOException {
    ExportedAttachments beside = new ExportedAttachments(file);
    if (named.isEmpty() && Files.notExists(beside.folder())) {
      return true;
    }
    AttachmentTally tally =
        Hubs.use(hub, client -> new AttachmentIngest(client, beside).give(named, damaged));
    tally
        .text("saved.", "neither saved nor in " + beside.folder() + ".")
        .strip()
        .lines()
        .forEach(output::progress);
    return tally.isWhole();
  }

  private Outcome feed(HubClient client) throws IOException {
    Feeder feeder = new Feeder(client);
    ExportedDevices devices = ExportedDevices.beside(file);
    long intactBytes = 0;
    boolean takesRoster = true;
    String flaw = null;
    try (TransferReader reader = TransferFiles.openUnlessDamaged(file)) {
      takesRoster = mayTakeRoster(client, reader);
      // Before the records, by which a stranger could pass for the device of their log.
      boolean _ = devices.giveTo(client);
      intactBytes = reader.bytesRead();
      for (Run run = reader.next(); run != null; run = reader.next()) {
        intactBytes = reader.bytesRead();
        named.see(run);
        if (run.unit() != UnitId.ROSTER || (takesRoster && run.end() <= refusedFrom)) {
          feeder.add(run);
          ExportCommand.tellPace(feeder.records(), intactBytes, output);
        }
      }
    } catch (MalformedException e) {
      flaw = e.getMessage();
      try (RunScanner rest = new RunScanner(file, intactBytes)) {
        for (Run run = rest.next(); run != null; run = rest.next()) {
          // Nothing has shown that this part of the roster is safe to take.
          if (run.unit() != UnitId.ROSTER) {
            named.see(run);
            feeder.add(run);
            ExportCommand.tellPace(feeder.records(), rest.bytesRead(), output);
          }
        }
      }
    }
    Ingested total = feeder.finish();
    // Again, for the units that the file's roster has only now enrolled.
    if (!devices.giveTo(client)) {
      output.progress(
          devices.file()
              + " is damaged, so used invitations may work again. Ingest another export too.");
    }
    return new Outcome(feeder.records(), total.fresh(), total.refused(), flaw, !takesRoster);
  }

  /**
   * A file with nothing but the roster is a change, which no hub may have seen yet. Nor need any
   * have seen the roster that a unit joined with. A hub's changes are already published, and a site
   * with no link must be able to take them, unless they would leave it with no branch to go by.
   */
  private boolean mayTakeRoster(HubClient client, TransferReader reader) throws IOException {
    List<Roster> held = client.rosterBranches();
    TransferFiles.requireCluster(file, reader.cluster(), held.getFirst().cluster());
    if (reader.isChange()) {
      List<Roster> branches = TransferFiles.branches(file);
      for (Roster change : branches) {
        boolean bringsKeys =
            held.stream().anyMatch(one -> one.abandons(change.entry()) && one.lacksKeysOf(change));
        if (!change.isAbandonedByAny(branches) && !bringsKeys) {
          SubmissionCheck.require(client, file, change, Duration.ZERO, false)
              .forEach(output::progress);
        }
      }

      return true;
    }
    List<Roster> all = new ArrayList<>(held);
    List<Roster> brought = new ArrayList<>();
    boolean published = readRosters(brought::add);
    all.addAll(brought);
    Roster chosen = Roster.choose(held);
    hasUndoneProtection =
        chosen != null
            && brought.stream().anyMatch(one -> chosen.setsAside(one) && chosen.overlooks(one));
    for (Roster branch : published ? List.<Roster>of() : brought) {
      long safeSize = SubmissionCheck.safeSize(client, held, branch);
      refusedFrom = safeSize < branch.size() ? Math.min(refusedFrom, safeSize) : refusedFrom;
    }
    return chosen == null || Roster.choose(Roster.tips(held.getFirst(), all)) != null;
  }

  /**
   * Passes on the branches that come before any damage, which is reported with the rest. It says
   * whether the file is a hub's: a unit's has one log, and gives no peaks before its first run.
   */
  private boolean readRosters(Consumer<Roster> action) throws IOException {
    try (TransferReader reader = TransferFiles.open(file)) {
      List<Run> runs = new ArrayList<>();
      Run first = null;
      try {
        first = SignedRoster.readRuns(reader, runs::add);
      } catch (TransferReader.BadFrameException _) {
        // The damage is reported with the rest.
      }
      if (runs.isEmpty()) {
        // An invited unit has no roster until it has had a link.
        return false;
      }
      SignedRoster.of(reader.cluster(), runs).forEach(branch -> action.accept(branch.roster()));
      return reader.frontier().entries().size() > 2 || (first != null && first.before() != null);
    }
  }

  private static CommandFailure refusal(List<Ingested.Refusal> refused) {
    return CommandFailure.failed(
        refused.stream()
            .limit(MAX_REFUSALS_SHOWN)
            .map(r ->
                "%s: %s refused: %s."
                    .formatted(r.unit(), Words.count(r.records(), "record"), r.reason()))
            .collect(Collectors.joining("\n")),
        "The hub refused records of %s, and took the rest. If the file was made with --since,"
                .formatted(Words.count(refused.size(), "log"))
            + " ingest the earlier files first, or export again without it.");
  }
}
