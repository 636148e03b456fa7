package muster.cli.transfer;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import muster.cli.shell.CommandFailure;
import muster.cli.shell.RosterText;
import muster.client.read.HubClient;
import muster.client.read.HubStatus;
import muster.hub.transfer.ChangeCheck;
import muster.io.os.RunningClock;
import muster.io.transfer.SignedRoster;
import muster.proof.roster.Roster;

/** A change that would stop all saving never leaves this machine. */
public final class SubmissionCheck {
  private static final Duration POLL = Duration.ofMillis(100);

  /** A hub that has just started needs a moment to find the others. */
  private static final Duration SIGNING_PATIENCE = Duration.ofSeconds(5);

  private SubmissionCheck() {}

  /** {@code held} is the branches of the roster that the hub has. */
  public static void require(
      HubClient client, List<Roster> held, Path file, Roster roster, Duration wait)
      throws IOException {
    switch (check(client, held, roster).flaw()) {
      case FORKS -> throw RosterText.forked(Roster.tips(roster, held));
      case IS_ABANDONED ->
          throw CommandFailure.failed(
              "The authority has abandoned the branch of the roster that "
                  + file
                  + " is on, or replaced its key.",
              "Sign the change again, from a folder that `muster roster update` has caught up.");
      case UNDOES_UNFORCED ->
          throw CommandFailure.failed(
              file + " abandons a change of hubs or an enrolment, and does not declare the loss.",
              "Follow it with `muster roster set AUTHDIR --force --hub HUB -o CHANGE`, and submit that.");
      case LEAVES_ONLY_LOST_HUBS -> throw allLost("It was not submitted.");
      case NONE -> requireEnoughHubs(client, held, roster, wait, "submitted");
    }
  }

  public static ChangeCheck check(HubClient client, List<Roster> held, Roster change)
      throws IOException {
    return new ChangeCheck(client.status(), held, change);
  }

  /** How many records of that roster the hub has already, or could take with no harm just now. */
  public static long safeSize(HubClient client, List<Roster> held, Roster roster)
      throws IOException {
    long shared = held.stream().mapToLong(roster::sharedSize).max().orElseThrow();
    long size = roster.size();
    while (size > shared && check(client, held, roster.at(size)).lack().isPresent()) {
      size--;
    }
    return size;
  }

  /** Lost hubs cannot tell a new forced change from an old one, unless another hub waits for it. */
  public static void requireOneNotLost(HubStatus status, List<String> left, String outcome) {
    if (status.lostHubs().containsAll(left)) {
      throw allLost(outcome);
    }
  }

  private static CommandFailure allLost(String outcome) {
    return CommandFailure.failed(
        "Every hub that would be left has lost its disk, so the change could never take effect.",
        outcome + " Give one of them a new key, with `muster roster replace-hub --force`.");
  }

  /**
   * The roster is a log, so a signed change that has to wait holds up every later one, such as a
   * revocation.
   */
  public static void requireBeforeSigning(HubClient client, Roster change) throws IOException {
    requireEnoughHubs(client, heldAt(client), change, SIGNING_PATIENCE, "signed");
  }

  /** What the operator should know before the change is submitted at that hub. */
  public static List<String> notes(HubClient client, Roster change) throws IOException {
    ChangeCheck check = check(client, heldAt(client), change);
    Optional<ChangeCheck.Lack> lack = check.lack();
    if (lack.isPresent()) {
      return List.of(
          lack.get().text()
              + " Until more are, neither it nor a later change can be submitted, unless you force one.");
    }
    return check.leftOut();
  }

  private static List<Roster> heldAt(HubClient client) throws IOException {
    return client.roster().stream().map(SignedRoster::roster).toList();
  }

  /** Refuses an unforced change unless the hubs that it needs come into reach in time. */
  private static void requireEnoughHubs(
      HubClient client, List<Roster> held, Roster change, Duration wait, String step)
      throws IOException {
    long startNanos = RunningClock.PROCESS.nanos();
    for (var lack = check(client, held, change).lack();
        lack.isPresent();
        lack = check(client, held, change).lack()) {
      if (RunningClock.PROCESS.nanos() - startNanos >= wait.toNanos()) {
        throw CommandFailure.failed(
            lack.get().text() + " It would stop saving or proving, so it was not " + step + ".",
            lack.get().advice());
      }
      LockSupport.parkNanos(POLL.toNanos());
    }
  }

  public static List<String> names(Roster roster, List<Integer> hubs) {
    return hubs.stream().map(id -> Objects.requireNonNull(roster.hub(id)).name()).toList();
  }
}
