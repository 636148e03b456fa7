package muster.cli.admin;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import muster.cli.CommandFailure;
import muster.cli.Exit;
import muster.cli.Output;
import muster.cli.read.Hubs;
import muster.client.read.HubClient;
import muster.client.read.Ingested;
import muster.client.read.Words;
import muster.io.transfer.SignedRoster;
import muster.io.transfer.TransferReader;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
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

  /** Both counts include the roster's records. {@code flaw} says why the file could not be read. */
  private record Outcome(
      long records,
      long fresh,
      List<Ingested.Refusal> refused,
      @Nullable String flaw,
      boolean rosterLeftOut) {}

  @Override
  public Integer call() throws IOException {
    Outcome outcome;
    try (TransferReader reader = TransferFiles.open(file)) {
      outcome = Hubs.use(hub, client -> feed(client, reader));
    }
    output.result(
        outcome,
        "Read %s, and the hub stored the %,d that it lacked."
            .formatted(Words.count(outcome.records(), "record"), outcome.fresh()));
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
    if (!outcome.refused().isEmpty()) {
      throw refusal(outcome.refused());
    }
    return Exit.DONE;
  }

  private Outcome feed(HubClient client, TransferReader reader) throws IOException {
    TransferFiles.requireCluster(file, reader.cluster(), Hash.fromHex(client.status().cluster()));
    List<Roster> held = Sources.within(reader.cluster(), hub, client.roster());
    requireSafeIfChange(client, held, reader);
    boolean takesRoster = TransferFiles.isChange(reader) || !wouldFork(held);
    Feeder feeder = new Feeder(client);
    Pace pace = new Pace(output);
    long records = 0;
    String flaw = null;
    for (boolean more = true; more; ) {
      try {
        Run run = reader.next();
        more = run != null;
        if (run != null && (run.unit() != UnitId.ROSTER || takesRoster)) {
          feeder.add(run);
          records += run.records().size();
          pace.reached(records, reader.bytesRead());
        }
      } catch (MalformedException e) {
        flaw = flaw == null ? e.getMessage() : flaw;
        more = e instanceof TransferReader.DamagedRunException;
      }
    }
    Ingested total = feeder.finish();
    return new Outcome(records, total.fresh(), total.refused(), flaw, !takesRoster);
  }

  /**
   * A file with nothing but the roster is a change, which no hub may have seen yet. An export's
   * changes are already published, and a site with no link must be able to take them.
   */
  private void requireSafeIfChange(HubClient client, List<Roster> held, TransferReader reader)
      throws IOException {
    if (!TransferFiles.isChange(reader)) {
      return;
    }
    for (SignedRoster change : TransferFiles.rosters(file)) {
      HandOver.requirePossible(client, held, change.roster(), Duration.ZERO);
    }
  }

  /** Whether the hub has one roster to go by, and with the file's would have none. */
  private boolean wouldFork(List<Roster> held) throws IOException {
    List<Roster> all = new ArrayList<>(held);
    try (TransferReader reader = TransferFiles.open(file)) {
      SignedRoster.readFrom(reader).forEach(branch -> all.add(branch.roster()));
    } catch (MalformedException _) {
      // The hub refuses a roster with a piece missing, and the damage is reported with the rest.
      return false;
    }
    return Roster.choose(held) != null && Roster.choose(Sources.tips(held.getFirst(), all)) == null;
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
