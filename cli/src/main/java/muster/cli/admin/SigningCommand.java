package muster.cli.admin;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import muster.api.Words;
import muster.cli.shell.CommandFailure;
import muster.cli.shell.Exit;
import muster.cli.shell.Output;
import muster.cli.shell.Passphrase;
import muster.cli.shell.RosterText;
import muster.cli.source.Hubs;
import muster.cli.transfer.SubmissionCheck;
import muster.client.authority.ForkResolution;
import muster.client.authority.InterimRoster;
import muster.client.authority.KindChanges;
import muster.client.input.NewFile;
import muster.client.input.NewFile.Content;
import muster.io.transfer.SignedRoster;
import muster.proof.crypto.Hash;
import muster.proof.crypto.SigningKey;
import muster.proof.roster.HubInfo;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** What every command that signs a change does: check the copy, work it out, store it, write it. */
abstract class SigningCommand implements Callable<Integer> {
  @Parameters(index = "0", paramLabel = "AUTHDIR", description = Authority.DESCRIPTION)
  Path dir;

  @Option(
      names = {"-o", "--output"},
      paramLabel = "PATH",
      description = "Where to write the signed change: a file, or for `invite` a folder.")
  @Nullable Path file;

  @Option(names = "--dry-run", description = "Show what would change, and sign nothing.")
  boolean dryRun;

  @Mixin Sources sources;
  @Mixin Output output;
  @Mixin Passphrase passphrase;

  private @Nullable Authority opened;

  /** Changes to make on top of {@code base}, with anything more that the user should read. */
  record Draft(Roster base, List<RosterChange> changes, List<String> notes) {
    Draft(Roster base, RosterChange change) {
      this(base, List.of(change), List.of());
    }
  }

  private record Signed(
      boolean signed, long rosterSize, String root, List<String> changes, List<String> notes) {}

  /** {@code tips} are the ends of all the branches in sight, the folder's own included. */
  abstract Draft draft(Roster own, List<Roster> tips) throws IOException;

  Authority open() throws IOException {
    return Authority.open(dir, passphrase);
  }

  /** For a draft. */
  final Authority authority() {
    return Objects.requireNonNull(opened);
  }

  final SigningKey key() {
    return authority().key();
  }

  /** Files without which the change would do harm. It is signed only once all are on the disk. */
  Map<Path, Content> essentials(SignedRoster signed) {
    return Map.of();
  }

  /** Writes whatever else goes with a change that is now signed, and says what. */
  List<String> handOut(SignedRoster signed) throws IOException {
    return List.of();
  }

  /** Refuses to sign from a copy that is behind, or on a roster that has forked. */
  void requireCurrent(Roster own, List<Roster> tips) {
    Roster chosen = Roster.choose(tips);
    if (chosen == null) {
      throw RosterText.forked(tips);
    }
    if (!chosen.equals(own)) {
      throw CommandFailure.failed(
          "The roster in %s is behind: it has %s, and one with %d has been signed. Signing from it would fork the roster."
              .formatted(dir, Words.count(own.size(), "record"), chosen.size()),
          "Catch up with `muster roster update " + dir + "`, giving --hub or --seen.");
    }
  }

  @Override
  public Integer call() throws IOException {
    try (Authority authority = open()) {
      opened = authority;
      Roster own = authority.roster();
      List<Roster> tips = Roster.tips(own, inSight(own.cluster()));
      requireCurrent(own, tips);
      Draft draft = draft(own, tips);
      Roster drafted = Authority.changed(draft.base(), draft.changes());
      authority.requireMaySign(drafted, tips);
      Roster renewed =
          Authority.changed(drafted, new KindChanges(key(), drafted).merged(drafted, List.of()));
      List<Roster> asides =
          InterimRoster.of(renewed, sources.published(own.cluster()), System.currentTimeMillis());
      Roster next = Authority.changed(renewed, ForkResolution.choiceInParts(renewed, asides));
      List<String> notes = new ArrayList<>(draft.notes());
      List<String> unused = lanHubsOfNoUnit(next);
      if (!unused.isEmpty()) {
        notes.add(
            "No unit has %s as a home, so none will dial it in a cut. Give those beside it that region, with `roster set AUTH UNIT --region R`."
                .formatted(Words.some(unused)));
      }
      if (!asides.isEmpty()) {
        notes.add(
            "If an earlier change must wait for hubs, `submit` publishes the revocations first.");
      }

      Path hub = sources.hub();
      if (hub != null) {
        boolean needsHubs =
            next.quorum().epoch() > draft.base().quorum().epoch()
                || next.release() != draft.base().release();
        notes.addAll(
            Hubs.use(
                hub,
                client -> {
                  if (needsHubs && !dryRun) {
                    SubmissionCheck.requireBeforeSigning(client, next);
                  }
                  return SubmissionCheck.notes(client, next);
                }));
      }
      if (!dryRun) {
        notes.addAll(handOut(sign(authority, next, asides)));
      }
      report(RosterText.changes(renewed, draft.base().size()), next, notes);
      return Exit.DONE;
    }
  }

  /** None while the roster has no unit in service. */
  private static List<String> lanHubsOfNoUnit(Roster roster) {
    Set<Integer> homes = new HashSet<>();
    roster.units().stream()
        .filter(unit -> !unit.revoked())
        .forEach(unit -> homes.addAll(unit.homes()));
    return roster.hubs().stream()
        .filter(hub -> hub.isOnLan() && roster.quorum().contains(hub.id()))
        .filter(hub -> !homes.isEmpty() && !homes.contains(hub.id()))
        .map(HubInfo::name)
        .toList();
  }

  /** A file that is about to be replaced may hold a change that this folder has forgotten. */
  private List<Roster> inSight(Hash cluster) throws IOException {
    List<Roster> rosters = new ArrayList<>(sources.rosters(cluster));
    if (file != null) {
      rosters.addAll(ChangeFile.replacedAt(file, cluster));
    }
    return rosters;
  }

  private SignedRoster sign(Authority authority, Roster next, List<Roster> asides)
      throws IOException {
    if (file == null) {
      throw CommandFailure.badInput(
          "There is nowhere to write the change.", "Give -o CHANGE, or --dry-run to only look.");
    }
    SignedRoster signed = authority.sign(next);
    List<SignedRoster> branches =
        Stream.concat(Stream.of(signed), asides.stream().map(authority::sign)).toList();
    Map<Path, Content> files = new LinkedHashMap<>(essentials(signed));
    files.put(file, out -> SignedRoster.write(branches, out));
    List<NewFile> drafts = new ArrayList<>();
    boolean adopted = false;
    try {
      for (Map.Entry<Path, Content> each : files.entrySet()) {
        drafts.add(new NewFile(each.getKey()));
        each.getValue().writeTo(drafts.getLast().out());
        drafts.getLast().sync();
      }
      adopted = true;
      authority.adopt(signed);
      for (NewFile draft : drafts) {
        draft.commit();
      }

      return signed;
    } catch (IOException e) {
      throw CommandFailure.failed(
          "Cannot write " + file + ": " + e.getMessage() + ".",
          adopted
              ? "The change may be signed all the same, and would go out with the next one. See"
                  + " `muster roster show "
                  + dir
                  + "`."
              : "Nothing was signed.");
    } finally {
      for (NewFile draft : drafts) {
        draft.close();
      }
    }
  }

  private void report(List<String> changes, Roster next, List<String> notes) {
    List<String> lines = new ArrayList<>(changes);
    lines.addAll(notes);
    lines.add(
        dryRun
            ? "Nothing was signed."
            : "Signed. Publish it with: muster roster submit HUB " + file);
    output.result(
        new Signed(!dryRun, next.size(), next.entry().root().hex(), changes, notes), lines);
  }
}
