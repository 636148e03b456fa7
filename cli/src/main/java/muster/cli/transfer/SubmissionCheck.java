package muster.cli.transfer;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import muster.api.Finding;
import muster.cli.shell.CommandFailure;
import muster.cli.shell.RosterText;
import muster.cli.source.SavedRosters;
import muster.client.authority.InterimRoster;
import muster.client.read.HubClient;
import muster.client.read.HubStatus;
import muster.hub.transfer.ChangeCheck;
import muster.io.os.RunningClock;
import muster.proof.roster.Roster;

/** A change that would stop all saving, or undo what is saved, never leaves this machine. */
public final class SubmissionCheck {
  private static final Duration POLL = Duration.ofMillis(100);

  /** A hub that has just started needs a moment to find the others. */
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  private SubmissionCheck() {}

  /**
   * Every guard that a change must pass before a hub is given it.
   *
   * @param undoesUnseen whether the operator gives up what the change's signer had not seen
   * @return what the operator should be told
   */
  public static List<String> require(
      HubClient client, Path file, Roster roster, Duration wait, boolean undoesUnseen)
      throws IOException {
    requireNoFlaw(client, file, roster, wait);
    List<Roster> held = client.rosterBranches();
    long shared = held.stream().mapToLong(roster::sharedSize).max().orElseThrow();
    Finding<List<Roster>> saved =
        check(client, held, roster).changesKeys()
            ? SavedRosters.at(client, roster.at(shared), undoesUnseen ? Duration.ZERO : wait)
            : new Finding.Found<>(held);
    ChangeCheck check =
        check(
            client,
            saved instanceof Finding.Found<List<Roster>>(var all) ? all : client.rosterBranches(),
            roster);
    List<String> notes = new ArrayList<>(check.leftOut());
    List<String> unseen = new ArrayList<>();
    check.undone().forEach(one -> unseen.addAll(RosterText.changes(one, roster.sharedSize(one))));
    String doubt = saved instanceof Finding.Unknown<?>(String reason) ? reason : null;
    if (!unseen.isEmpty() && !undoesUnseen) {
      throw CommandFailure.failed(
          "The recovery has not seen these changes, and would undo them. It was not submitted.\n"
              + String.join("\n", unseen)
              + (doubt == null ? "" : "\nThere may be more, since " + doubt + "."),
          "If any is your own, destroy this change and its new folder, and recover again with --hub"
              + " or a newer --seen. If all are a thief's, give --undo-unseen.");
    }
    if (doubt != null && !undoesUnseen) {
      throw mayUndoUnseen(doubt, "It was not submitted.");
    }
    unseen.forEach(line -> notes.add("Undone: " + line));
    if (!unseen.isEmpty() || doubt != null) {
      notes.add(
          "Next run `muster roster resolve-fork` with %s, which lists what was undone and seals again."
              .formatted(doubt == null ? "this hub" : "a hub that this one could not hear"));
    }
    requireUnused(client, RevokedAsUnused.in(roster, shared), undoesUnseen);
    return notes;
  }

  /** New keys outrank every change that they were signed without, at whichever hub it is. */
  public static CommandFailure mayUndoUnseen(String reason, String outcome) {
    return CommandFailure.failed(
        "A change of the authority's keys undoes every change that it has not seen, and %s. %s"
            .formatted(reason, outcome),
        "Use a hub that reaches more of the others, or bring them back. If you cannot, give"
            + " --undo-unseen. Any revocation, seal or enrolment that only they hold is then undone.");
  }

  private static void requireUnused(HubClient client, RevokedAsUnused unused, boolean undoesUnseen)
      throws IOException {
    switch (unused.recordsAt(client)) {
      case Finding.Found<List<String>>(List<String> used) ->
          throw RevokedAsUnused.devicesCame(
              used, "They would stop counting, so it was not submitted.");
      case Finding.Unknown<?>(String reason) when !undoesUnseen ->
          throw CommandFailure.failed(
              "The change revokes invitations as unused, and %s, so a device may have saved records elsewhere. It was not submitted."
                  .formatted(reason),
              "Use a hub that is complete. If a later revocation cannot wait, give --undo-unseen."
                  + " Any such records then stop counting.");
      case Finding.Unknown<?> _, Finding.Absent<?> _ -> {}
    }
  }

  /**
   * What to publish of a change's file. That is its first branch, the whole roster, unless that
   * must wait for hubs and enough are at work to save its revocations. They are then on an interim
   * branch, or else in the part before the change that waits.
   */
  public static Roster toPublish(HubClient client, List<Roster> branches, Duration wait)
      throws IOException {
    Roster whole = branches.getFirst();
    if (awaitHubs(client, whole, wait.compareTo(PATIENCE) < 0 ? wait : PATIENCE).isEmpty()) {
      return whole;
    }
    List<Roster> held = client.rosterBranches();
    List<Roster> ahead = new ArrayList<>(branches.subList(1, branches.size()));
    Roster start = whole.at(safeSize(client, held, whole));
    long shared = held.stream().mapToLong(whole::sharedSize).max().orElseThrow();
    // A part goes under the whole's signature, which must not bring keys past their guard.
    if (InterimRoster.revokesFrom(start, shared) && start.keyChain().equals(whole.keyChain())) {
      ahead.add(start);
    }
    // Any W that lack the change show that it has not taken effect beyond this hub's reach.
    HubStatus status = client.status();
    return ahead.stream()
        .filter(one -> status.hubsSaving() >= one.quorum().receipts())
        .filter(one -> {
          ChangeCheck check = new ChangeCheck(status, held, one);
          return check.flaw() == ChangeCheck.Flaw.NONE && check.lack().isEmpty();
        })
        .findFirst()
        .orElse(whole);
  }

  private static void requireNoFlaw(HubClient client, Path file, Roster roster, Duration wait)
      throws IOException {
    List<Roster> held = client.rosterBranches();
    switch (check(client, held, roster).flaw()) {
      case FORKS -> throw RosterText.forked(Roster.tips(roster, held));
      case IS_ABANDONED ->
          throw CommandFailure.failed(
              "The authority has abandoned the branch of the roster that "
                  + file
                  + " is on, or replaced its key.",
              "Sign the change again, from a folder that `muster roster update` has caught up. If it has invitations that are handed out, keep it with `muster roster resolve-fork --seen FILE --keep ROOT`.");
      case UNDOES_UNFORCED ->
          throw CommandFailure.failed(
              file + " abandons a change of hubs or an enrolment, and does not declare the loss.",
              "Follow it with `muster roster set AUTHDIR --force --hub HUB -o CHANGE`, and submit that.");
      case LEAVES_ONLY_LOST_HUBS -> throw allLost("It was not submitted.");
      case NONE -> requireEnoughHubs(client, roster, wait, "submitted");
    }
  }

  private static ChangeCheck check(HubClient client, List<Roster> held, Roster change)
      throws IOException {
    return new ChangeCheck(client.status(), held, change);
  }

  /** How many records of that roster the hub has already, or could take with no harm just now. */
  public static long safeSize(HubClient client, List<Roster> held, Roster roster)
      throws IOException {
    long shared = held.stream().mapToLong(roster::sharedSize).max().orElseThrow();
    long size = roster.size();
    for (; size > shared; size--) {
      ChangeCheck check = check(client, held, roster.at(size));
      if (check.lack().isEmpty() && check.undone().isEmpty()) {
        break;
      }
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

  /** The roster is a log, so a signed change that has to wait holds up later ones. */
  public static void requireBeforeSigning(HubClient client, Roster change) throws IOException {
    requireEnoughHubs(client, change, PATIENCE, "signed");
  }

  /** What the operator should know before the change is submitted at that hub. */
  public static List<String> notes(HubClient client, Roster change) throws IOException {
    ChangeCheck check = check(client, client.rosterBranches(), change);
    Optional<ChangeCheck.Lack> lack = check.lack();
    if (lack.isPresent()) {
      return List.of(
          lack.get().text()
              + " Until more are, only revocations can be submitted, unless you force a change.");
    }
    return check.leftOut();
  }

  /** Refuses an unforced change unless the hubs that it needs come into reach in time. */
  private static void requireEnoughHubs(HubClient client, Roster change, Duration wait, String step)
      throws IOException {
    Optional<ChangeCheck.Lack> lack = awaitHubs(client, change, wait);
    if (lack.isPresent()) {
      throw CommandFailure.failed(
          lack.get().text() + " It would stop saving or proving, so it was not " + step + ".",
          lack.get().advice());
    }
  }

  private static Optional<ChangeCheck.Lack> awaitHubs(
      HubClient client, Roster change, Duration wait) throws IOException {
    List<Roster> held = client.rosterBranches();
    long startNanos = RunningClock.PROCESS.nanos();
    while (true) {
      Optional<ChangeCheck.Lack> lack = check(client, held, change).lack();
      if (lack.isEmpty() || RunningClock.PROCESS.since(startNanos).compareTo(wait) >= 0) {
        return lack;
      }
      LockSupport.parkNanos(POLL.toNanos());
    }
  }

  public static List<String> names(Roster roster, List<Integer> hubs) {
    return hubs.stream().map(id -> Objects.requireNonNull(roster.hub(id)).name()).toList();
  }
}
