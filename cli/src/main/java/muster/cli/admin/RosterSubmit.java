package muster.cli.admin;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;
import muster.api.Words;
import muster.cli.shell.CommandFailure;
import muster.cli.shell.Exit;
import muster.cli.shell.Output;
import muster.cli.shell.RosterText;
import muster.cli.source.Hubs;
import muster.cli.transfer.SubmissionCheck;
import muster.client.read.HubClient;
import muster.client.read.Ingested;
import muster.client.read.RosterCopies;
import muster.client.transfer.Feeder;
import muster.hub.transfer.ChangeCheck;
import muster.io.os.RunningClock;
import muster.io.transfer.SignedRoster;
import muster.proof.log.Entry;
import muster.proof.log.Run;
import muster.proof.roster.Roster;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code muster roster submit}. */
@Command(name = "submit", description = "Publish a signed change, and wait until it is saved.")
final class RosterSubmit implements Callable<Integer> {
  private static final Duration POLL = Duration.ofMillis(100);

  /** A hand-over takes about a second, unless it waits for hubs that have yet to join. */
  private static final Duration HAND_OVER_PATIENCE = Duration.ofSeconds(5);

  @Parameters(index = "0", paramLabel = "HUB", description = Hubs.DESCRIPTION)
  private Path hub;

  @Parameters(
      index = "1",
      paramLabel = "CHANGE",
      description = "A file that `muster roster` signed.")
  private Path file;

  @Option(
      names = "--wait",
      paramLabel = "D",
      defaultValue = "30s",
      description = "How long to wait (default: ${DEFAULT-VALUE}). Submitting again is safe.")
  private Duration wait;

  @Option(
      names = "--undo-unseen",
      description = "Let a recovery undo the changes that it has not seen, as a thief's.")
  private boolean undoesUnseen;

  @Mixin private Output output;

  private record Submitted(
      String state,
      long rosterSize,
      int copies,
      int needed,
      boolean handedOver,
      List<String> waitingFor) {}

  @Override
  public Integer call() throws IOException {
    SignedRoster change = ChangeFile.read(file);
    Roster roster = change.roster();
    RosterCopies copies =
        Hubs.use(
            hub,
            client -> {
              List<Roster> held = Sources.within(roster.cluster(), hub, client.roster());
              var unused =
                  RevokedAsUnused.in(
                      roster, held.stream().mapToLong(roster::sharedSize).max().orElseThrow());
              unused.requireNoRecordsAt(
                  client, "They would stop counting, so it was not submitted.");
              publish(client, held, change);
              RosterCopies spread = await(client, roster);
              unused.requireNoRecordsAt(client, "It is published, so they do not count now.");
              return spread;
            });
    output.result(
        new Submitted(
            copies.saved() ? "saved" : "accepted",
            roster.size(),
            copies.copies(),
            copies.needed(),
            copies.handedOver(),
            copies.waitingFor()),
        text(copies, roster));
    return isDone(copies, roster) ? Exit.DONE : Exit.NOT_YET;
  }

  private void publish(HubClient client, List<Roster> held, SignedRoster change)
      throws IOException {
    Roster roster = change.roster();
    SubmissionCheck.require(client, held, file, roster, wait);
    ChangeCheck check = SubmissionCheck.check(client, held, roster);
    check.leftOut().forEach(output::progress);
    for (Roster undone : check.undone()) {
      var unseen = RosterText.changes(undone, roster.sharedSize(undone));
      if (!undoesUnseen) {
        throw CommandFailure.failed(
            "The recovery has not seen these changes, and would undo them. It was not submitted.\n"
                + String.join("\n", unseen),
            "If any is your own, destroy this change and its new folder, and recover again with --hub"
                + " or a newer --seen. If all are a thief's, give --undo-unseen.");
      }
      unseen.forEach(line -> output.progress("Undone: " + line));
      output.progress(
          "The recovery had not seen that. Next run `muster roster resolve-fork` with this hub.");
    }
    Feeder feeder = new Feeder(client);
    for (Run run : change.runs()) {
      feeder.add(run);
    }
    List<Ingested.Refusal> refused = feeder.finish().refused();
    if (!refused.isEmpty()) {
      throw CommandFailure.failed(
          "The hub refused the change: " + refused.getFirst().reason() + ".", "Try another hub.");
    }
  }

  private static boolean isDone(RosterCopies copies, Roster change) {
    return copies.saved() && (copies.handedOver() || change.quorum().epoch() == 0);
  }

  private RosterCopies await(HubClient client, Roster change) throws IOException {
    int epoch = change.quorum().epoch();
    boolean hasSameHubs =
        change.quorum().hubs().equals(change.quorum(Math.max(0, epoch - 1)).hubs());
    Duration patience = epoch > 0 && hasSameHubs ? wait : HAND_OVER_PATIENCE;
    Entry epochStart =
        change
            .at(
                LongStream.rangeClosed(1, change.size())
                    .filter(size -> change.epochAt(size) == epoch)
                    .findFirst()
                    .orElseThrow())
            .entry();
    long startNanos = RunningClock.PROCESS.nanos();
    while (true) {
      RosterCopies copies = client.rosterCopies(change.entry());
      // Hubs that are down now may have taken over long ago.
      if (epoch > 0 && !copies.handedOver() && client.rosterCopies(epochStart).handedOver()) {
        copies = new RosterCopies(copies.copies(), copies.needed(), true, copies.waitingFor());
      }
      Duration waited = RunningClock.PROCESS.since(startNanos);
      boolean done = copies.handedOver() || waited.compareTo(patience) > 0;
      if ((copies.saved() && done) || waited.compareTo(wait) >= 0) {
        return copies;
      }
      LockSupport.parkNanos(POLL.toNanos());
    }
  }

  private static String text(RosterCopies copies, Roster change) {
    String waiting = "Waiting for " + Words.some(copies.waitingFor()) + ".";
    if (!copies.saved()) {
      return "NOT SAVED: %d of %d copies. It goes on spreading. %s\nDo not sign it again; submit the same file again to check."
          .formatted(copies.copies(), copies.needed(), waiting);
    }
    String saved = "Saved: %d copies, of %d needed.".formatted(copies.copies(), copies.needed());
    boolean hasRetired = change.hubs().size() > change.quorum().hubs().size();
    if (isDone(copies, change)) {
      return saved + (hasRetired ? " Any retired hubs may be stopped." : "");
    }
    return saved
        + " The hand-over is NOT done. "
        + waiting
        + (hasRetired
            ? "\nKeep retired hubs running, start the new ones, and submit again to check, at a hub that stays."
            : "\nStart any that is down, and submit again to check.")
        + "\nOnly if such a hub is gone for good, force a change of hubs. That gives up what it alone has.";
  }
}
