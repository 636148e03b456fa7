package muster.cli.admin;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import muster.api.Words;
import muster.cli.shell.CommandFailure;
import muster.cli.shell.Output;
import muster.cli.source.TransferFiles;
import muster.client.unit.OtherBranches;
import muster.client.unit.Unit;
import muster.client.unit.UnitFolder;
import muster.client.unit.UnitOptions;
import muster.hub.FirstStart;
import muster.io.disk.Disk;
import muster.io.disk.FolderDisk;
import muster.io.folder.ClusterPlan.Address;
import muster.io.folder.Invitation;
import muster.io.folder.NodeFolder;
import muster.io.folder.RosterFile;
import muster.io.folder.TrustFile;
import muster.io.transfer.Introduction;
import muster.io.transfer.SignedRoster;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.crypto.SigningKey;
import muster.proof.log.Run;
import muster.proof.roster.HubInfo;
import muster.proof.roster.Roster;
import muster.proof.roster.UnitInfo;
import muster.protocol.unit.OtherBranch;
import muster.protocol.unit.Progress;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that say where a node gets its roster, and what they do to its folder. */
final class Joining {
  private static final Duration SENDING_TURN = Duration.ofSeconds(30);

  @Option(
      names = "--invite",
      paramLabel = "FILE",
      description =
          "A file with an invitation or its QR code's text, or a hub's NAME.hubkey. It needs no other option.")
  private @Nullable Path invite;

  @Option(names = "--trust", paramLabel = "FILE", description = "trust.json.")
  private @Nullable Path trust;

  @Option(names = "--via", paramLabel = "ADDRESS", description = "HOST:PORT of any running hub.")
  private @Nullable String via;

  @Option(
      names = "--roster",
      paramLabel = "CHANGE",
      description = "In place of --via: a roster change or an export, where no hub is in reach.")
  private @Nullable Path rosterFile;

  /** {@code start} is how a hub will start: {@code new}, {@code lost} or {@code from-disk}. */
  record Joined(
      String name,
      String role,
      long rosterSize,
      @Nullable String start,
      @JsonIgnore String advice,
      @JsonIgnore boolean awaitsAuthority) {}

  boolean isGiven() {
    return invite != null || trust != null || via != null || rosterFile != null;
  }

  /** Whether the file of {@code --invite} is for a node of the other role. */
  boolean isNotFor(String role) throws IOException {
    return invite != null && HubKeys.isOne(invite) != role.equals("hub") && Files.exists(invite);
  }

  Joined join(Path dir, Output output) throws IOException, InterruptedException {
    if (invite == null ? trust == null : trust != null || via != null || rosterFile != null) {
      throw CommandFailure.badInput(
          "It is not clear how to join.",
          "Give --invite FILE alone, or --trust FILE with --via or --roster.");
    }
    if (invite != null && !HubKeys.isOne(invite)) {
      return InvitedDevice.join(dir, invite);
    }
    SignedRoster handed = invite == null ? null : HubKeys.setUp(dir, invite);
    if (!NodeFolder.hasKey(dir)) {
      throw CommandFailure.badInput(
          dir + " has no key.", "Make one with `muster keygen`, and have it enrolled.");
    }
    SigningKey key = NodeFolder.readKey(dir);
    Invitation invitation = Invitation.in(dir);
    SigningKey enrolled = invitation == null ? key : invitation.key();
    Introduction told =
        handed != null
            ? new Introduction(handed, false)
            : introduction(key, enrolled, TrustFile.read(Objects.requireNonNull(trust)));
    SignedRoster signed = newest(dir, told.roster());
    Roster roster = signed.roster();
    HubInfo hub = roster.hubWithKey(key.verifyingKey());
    String name = hub != null ? servingName(hub, roster) : unitName(dir, enrolled, roster);
    if (hub != null && via == null) {
      requireSubmitted(
          Objects.requireNonNull(invite == null ? rosterFile : invite), hub, key, roster);
    }
    // Silent hubs make this a long wait. One that is interrupted must have spent no mark.
    boolean seen =
        told.ranBefore()
            || (hub != null
                && rosterFile == null
                && mayPassForNew(dir)
                && anyHubHasSeen(key, roster));
    NodeFolder folder =
        hub == null && (invitation != null || intactRoster(dir) != null)
            ? enrolMakingRoom(dir, key, signed, output)
            : enrol(dir, key, signed);
    // The mark goes first: a crash may leave a new hub lost, but never a lost hub new.
    boolean unused = Files.deleteIfExists(dir.resolve(KeygenCommand.UNUSED));
    FolderDisk.at(dir).syncFolder();
    if (invite != null && HubKeys.isUsed(invite)) {
      unused = false;
    } else if (invite != null && !HubKeys.markUsed(invite)) {
      output.progress(invite + " cannot be marked as used, so be sure to destroy it.");
    }
    String start = hub == null ? null : prepareHub(folder, unused, seen);
    String advice =
        "lost".equals(start)
            ? "This key may have run before, and its data is gone, so the hub will start as lost."
                + " It counts again once it has caught up."
            : "";
    String undone =
        hub == null
            ? UnitFolder.read(dir).undoneAdvice()
            : OtherBranches.advice(dir, roster, OtherBranches.add(dir, roster, List.of()));
    if (undone != null) {
      output.progress("NOT DONE: " + undone);
    }
    return new Joined(
        name, hub == null ? "unit" : "hub", roster.size(), start, advice, undone != null);
  }

  /** The rosters that the new one displaces may have the last copy of a key or an order. */
  private static NodeFolder enrol(Path dir, SigningKey key, SignedRoster signed)
      throws IOException {
    List<OtherBranch> left = new ArrayList<>();
    SignedRoster own = intactRoster(dir);
    if (own != null) {
      left.add(new OtherBranch(own.roster(), own.seal()));
    }
    Path learnt = dir.resolve("data").resolve(RosterFile.NAME);
    if (Files.exists(learnt)) {
      try {
        Run run = RosterFile.read(FolderDisk.at(dir.resolve("data")));
        SignedRoster.of(signed.roster().cluster(), List.of(run))
            .forEach(one -> left.add(new OtherBranch(one.roster(), one.seal())));
      } catch (MalformedException _) {
        // The unit does not follow a damaged one either.
      }
    }
    // A unit goes on following a longer roster that it has learnt from a hub.
    left.removeIf(one -> one.roster().hasPrefix(signed.roster().entry()));
    OtherBranches.add(dir, signed.roster(), left);
    return NodeFolder.enrol(dir, key, signed.roster().cluster(), signed.whole());
  }

  /** A backlog that fills the disk gives way only once it is saved, which may take this roster. */
  private static NodeFolder enrolMakingRoom(
      Path dir, SigningKey key, SignedRoster signed, Output output) throws IOException {
    long savedBefore = -1;
    Progress sent = null;
    while (true) {
      try {
        return enrol(dir, key, signed);
      } catch (IOException refused) {
        String problem = dir + " cannot store the roster (" + refused.getMessage() + ").";
        if (sent == null) {
          output.progress(problem + " Sending its backlog, to make room.");
        } else if (sent.unsaved() == 0 || sent.saved() <= savedBefore) {
          throw CommandFailure.failed(
              problem + " It has " + Words.count(sent.unsaved(), "unsaved record") + ".",
              "Make room on its disk, or see that the hubs can save, and run `muster join` again.");
        } else {
          savedBefore = sent.saved();
        }
      }
      UnitOptions options = UnitOptions.defaults();
      try (Unit unit =
          Unit.open(UnitFolder.read(dir, options).following(signed.whole()), options)) {
        sent = unit.flush(SENDING_TURN);
      }
    }
  }

  private Introduction introduction(SigningKey key, SigningKey enrolled, Hash cluster)
      throws IOException {
    if (rosterFile != null && via == null) {
      return new Introduction(chosenIn(rosterFile, cluster), false);
    }
    if (via == null || rosterFile != null) {
      throw CommandFailure.badInput(
          "The roster must come from one place.", "Give --via HOST:PORT, or --roster CHANGE.");
    }
    Address address = Enrolment.address(via);
    try {
      try {
        return Introduction.ask(address.host(), address.port(), key, cluster);
      } catch (Introduction.RefusedException e) {
        if (enrolled.equals(key)) {
          throw e;
        }
        // Hubs know an invited device's own key only once it has had a link.
        return Introduction.ask(address.host(), address.port(), enrolled, cluster);
      }
    } catch (Introduction.RefusedException e) {
      throw CommandFailure.failed(
          "The hub at " + via + " refused: " + e.getMessage() + ".",
          "Check that the change which enrols this key has been submitted, and is saved.");
    } catch (IOException | MalformedException e) {
      throw CommandFailure.failed(
          "No roster came from " + via + " (" + e.getMessage() + ").",
          "Give a running hub's address as `muster roster show` lists it, and its trust.json.");
    }
  }

  private static SignedRoster chosenIn(Path file, Hash cluster) throws IOException {
    List<SignedRoster> branches = TransferFiles.rosters(file);
    TransferFiles.requireCluster(file, branches.getFirst().roster().cluster(), cluster);
    Roster chosen = Roster.choose(branches.stream().map(SignedRoster::roster).toList());
    return branches.stream()
        .filter(branch -> branch.roster().equals(chosen))
        .findFirst()
        .orElseThrow(() -> TransferFiles.unusable(file, "its roster has forked"));
  }

  /** A folder's roster never moves back, or sideways. */
  private static SignedRoster newest(Path dir, SignedRoster offered) {
    SignedRoster kept = intactRoster(dir);
    if (kept == null) {
      return offered;
    }
    Roster own = kept.roster();
    TransferFiles.requireCluster(dir, own.cluster(), offered.roster().cluster());
    if (own.hasPrefix(offered.roster().entry())) {
      return kept;
    }
    if (!offered.roster().equals(Roster.choose(List.of(own, offered.roster())))) {
      throw CommandFailure.failed(
          "That roster and the one in " + dir + " have forked.",
          "The authority must choose between them with `muster roster resolve-fork`.");
    }
    return offered;
  }

  /** Null if the folder has none yet, or one that is damaged or cannot be read. */
  private static @Nullable SignedRoster intactRoster(Path dir) {
    try {
      NodeFolder folder = NodeFolder.open(dir);
      return new SignedRoster(folder.roster(), folder.rosterRun().seal());
    } catch (IOException _) {
      return null;
    }
  }

  private static String servingName(HubInfo hub, Roster roster) {
    if (!roster.quorum().contains(hub.id())) {
      throw CommandFailure.failed(hub.name() + " has been retired.", "Enrol a new key.");
    }
    return hub.name();
  }

  private static String unitName(Path dir, SigningKey key, Roster roster) {
    UnitInfo unit = roster.unitWithKey(key.verifyingKey());
    if (unit == null) {
      throw CommandFailure.failed(
          "No hub or unit on that roster has the key in " + dir + ".",
          "Have it enrolled with `muster roster add`, and use that change or a later one.");
    }
    if (unit.revoked()) {
      throw CommandFailure.failed(unit.name() + " has been revoked.", "Enrol a new key.");
    }
    return unit.name();
  }

  private static boolean mayPassForNew(Path dir) {
    return Stream.of(KeygenCommand.UNUSED, FirstStart.NAME, "data/" + FirstStart.NAME)
        .anyMatch(mark -> Files.exists(dir.resolve(mark)));
  }

  private static String prepareHub(NodeFolder folder, boolean unused, boolean seen)
      throws IOException {
    Disk data = FirstStart.openData(folder);
    FirstStart marker = new FirstStart(folder, data);
    if (FirstStart.isUsed(data)) {
      return "from-disk";
    }
    if (!(unused || marker.isMarked()) || seen) {
      marker.remove();
      return "lost";
    }
    FirstStart.mark(folder);
    return "new";
  }

  /** A hub that serves already would publish a change of hubs, past the checks of submit. */
  private static void requireSubmitted(Path file, HubInfo hub, SigningKey key, Roster roster)
      throws InterruptedException {
    int unchecked = Math.max(roster.firstEpochOf(hub), roster.lastForcedEpoch());
    if (unchecked == roster.quorum().epoch()) {
      return;
    }
    int published =
        askOtherHubs(key, roster).stream()
            .mapToInt(answer -> roster.epochAt(roster.sharedSize(answer.roster().roster())))
            .max()
            .orElse(roster.quorum().epoch());
    if (unchecked <= published && published < roster.quorum().epoch()) {
      throw CommandFailure.failed(
          file + " has a change of hubs that no hub in reach has taken yet.",
          "Publish it with `muster roster submit` first, or join with --via.");
    }
  }

  /** Catches a copy of a hub's key file, or of its folder, from before it ran. */
  private static boolean anyHubHasSeen(SigningKey key, Roster roster) throws InterruptedException {
    return askOtherHubs(key, roster).stream().anyMatch(Introduction::ranBefore);
  }

  private static List<Introduction> askOtherHubs(SigningKey key, Roster roster)
      throws InterruptedException {
    List<Callable<Introduction>> questions = new ArrayList<>();
    for (HubInfo hub : roster.hubs()) {
      if (roster.quorum().contains(hub.id())
          && hub.isPublic()
          && !hub.key().equals(key.verifyingKey())) {
        questions.add(() -> Introduction.ask(hub.host(), hub.port(), key, roster.cluster()));
      }
    }
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      return threads.invokeAll(questions).stream()
          .filter(answer -> answer.state() == Future.State.SUCCESS)
          .map(Future::resultNow)
          .toList();
    }
  }
}
