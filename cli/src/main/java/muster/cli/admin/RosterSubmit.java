package muster.cli.admin;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;
import muster.api.Finding;
import muster.api.Words;
import muster.cli.shell.CommandFailure;
import muster.cli.shell.Exit;
import muster.cli.shell.Output;
import muster.cli.source.Hubs;
import muster.cli.transfer.RevokedAsUnused;
import muster.cli.transfer.SubmissionCheck;
import muster.client.read.HubClient;
import muster.client.read.HubStatus;
import muster.client.read.Ingested;
import muster.client.read.RosterCopies;
import muster.client.transfer.Feeder;
import muster.io.os.RunningClock;
import muster.io.transfer.SignedRoster;
import muster.proof.log.Entry;
import muster.proof.log.Run;
import muster.proof.roster.HubInfo;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code muster roster submit}. */
@Command(name = "submit", description = "Publish a signed change, and wait until it is saved.")
final class RosterSubmit implements Callable<Integer> {
  private static final Duration POLL = Duration.ofMillis(100);

  /** For hubs that are out of reach, since new ones may be started only after this command. */
  private static final Duration JOINING_PATIENCE = Duration.ofSeconds(5);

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
      description = "Let it undo saved changes or records that were not seen when it was signed.")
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
    return Hubs.use(hub, this::submit);
  }

  private int submit(HubClient client) throws IOException {
    List<SignedRoster> branches = ChangeFile.branches(file);
    Roster whole = branches.getFirst().roster();
    List<Roster> held = Sources.within(whole.cluster(), hub, client.roster());
    Roster roster =
        SubmissionCheck.toPublish(
            client, branches.stream().map(SignedRoster::roster).toList(), wait);
    boolean isInterim = !roster.equals(whole);
    SubmissionCheck.require(client, file, roster, wait, undoesUnseen).forEach(output::progress);
    publish(client, branches, roster);
    RosterCopies copies = await(client, roster);
    String text = text(copies, roster, held);
    // A device may have come at a hub that heard of its revocation late.
    if (RevokedAsUnused.in(roster, 0).recordsAt(client)
        instanceof Finding.Found<List<String>>(List<String> used)) {
      throw RevokedAsUnused.devicesCame(
          used, "It is published, so they do not count now.\n" + text);
    }
    output.result(
        new Submitted(
            copies.saved() ? "saved" : "accepted",
            roster.size(),
            copies.copies(),
            copies.needed(),
            copies.handedOver() && !isInterim,
            copies.waitingFor()),
        isInterim
            ? "An earlier change must wait for more hubs, so only the revocations were published. %s\nOnce the hubs are back, submit this file again, and no earlier one."
                .formatted(text)
            : text);
    return isDone(copies, roster) && !isInterim ? Exit.DONE : Exit.NOT_YET;
  }

  private static void publish(HubClient client, List<SignedRoster> branches, Roster part)
      throws IOException {
    SignedRoster change =
        branches.stream()
            .filter(branch -> branch.roster().hasPrefix(part.entry()))
            .findFirst()
            .orElseThrow();
    Feeder feeder = new Feeder(client);
    for (Run run : change.runs().subList(0, (int) part.size())) {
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
    Duration patience = epoch > 0 && hasSameHubs ? wait : JOINING_PATIENCE;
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
      boolean done =
          copies.handedOver()
              || (waited.compareTo(patience) > 0 && areOutOfReach(copies.waitingFor(), client));
      if ((copies.saved() && done) || waited.compareTo(wait) >= 0) {
        return copies;
      }
      LockSupport.parkNanos(POLL.toNanos());
    }
  }

  /** A status lists no retired hubs, so those are waited for. */
  private static boolean areOutOfReach(List<String> hubs, HubClient client) throws IOException {
    return client.status().peers().stream()
        .filter(peer -> !peer.inReach())
        .map(HubStatus.Peer::name)
        .toList()
        .containsAll(hubs);
  }

  private static String text(RosterCopies copies, Roster change, List<Roster> heldBefore) {
    String waiting = "Waiting for " + Words.some(copies.waitingFor()) + ".";
    if (!copies.saved()) {
      return "NOT SAVED: %d of %d copies. It goes on spreading. %s\nDo not sign it again; submit the same file again to check.%s"
          .formatted(
              copies.copies(),
              copies.needed(),
              waiting,
              change.quorum().epoch() > 0 && !change.hubs().stream().allMatch(HubInfo::isPublic)
                  ? "\nA hub behind NAT that knows no running public hub cannot hear of it, so submit it there too."
                  : "");
    }
    String saved = "Saved: %d copies, of %d needed.".formatted(copies.copies(), copies.needed());
    boolean hasRetired = change.hubs().size() > change.quorum().hubs().size();
    if (isDone(copies, change)) {
      return saved
          + (hasRetired && changesHubs(change, heldBefore)
              ? " Any retired hubs may be stopped."
              : "");
    }
    return saved
        + " The hand-over is NOT done. "
        + waiting
        + (hasRetired
            ? "\nKeep retired hubs running, start the new ones, and submit again to check, at a hub that stays."
            : "\nStart any that is down, and submit again to check.")
        + "\nOnly if such a hub is gone for good, force a change of hubs. That gives up what it alone has.";
  }

  /** Whether this submission brings a change of hubs, or repeats one that ends the roster. */
  private static boolean changesHubs(Roster change, List<Roster> heldBefore) {
    long shared = heldBefore.stream().mapToLong(change::sharedSize).max().orElseThrow();
    return change.epochAt(Math.clamp(shared, 1, Math.max(1, change.size() - 1)))
            < change.quorum().epoch()
        || RosterChange.from(change.records().getLast()) instanceof RosterChange.ResolveFork;
  }
}
