package muster.cli.admin;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import muster.api.Finding;
import muster.cli.shell.CommandFailure;
import muster.cli.shell.RosterText;
import muster.cli.source.Hubs;
import muster.cli.source.SavedRosters;
import muster.cli.transfer.SubmissionCheck;
import muster.io.folder.KeyFile;
import muster.io.folder.NodeFolder;
import muster.io.folder.TrustFile;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code muster roster recover}. */
@Command(
    name = "recover",
    description = "Replace a lost or stolen key. AUTHDIR is the recovery key's folder.")
final class RosterRecover extends ChoosingCommand {
  /** A thief may have made more branches than a proof can carry. The rest stay unnamed. */
  private static final int NAMED_BRANCHES = 16;

  @Option(names = "--trust", required = true, paramLabel = "FILE", description = "trust.json.")
  private Path trust;

  @Option(
      names = "--keep",
      paramLabel = "N",
      description = "Keep the roster's first N records, and undo the rest (default: keep all).")
  private @Nullable Long keep;

  @Option(
      names = "--undo-unseen",
      description = "Go on although --hub may lack saved changes, which would then be undone.")
  private boolean undoesUnseen;

  @Mixin private NewKeys keys;

  @Override
  Authority open() throws IOException {
    if (sources.isEmpty() || !keys.replacesAuthority() || !NodeFolder.hasKey(dir)) {
      throw CommandFailure.badInput(
          "A recovery needs the recovery key, the newest roster and a place for the new key.",
          "Name that key's folder, give --hub HUB or --seen FILE, and give --to NEWDIR.");
    }
    sources.caughtUpHub();
    List<Roster> seen = sources.rosters(TrustFile.read(trust));
    Roster kept = keptOf(Roster.tips(seen.getFirst(), seen));
    if (!KeyFile.in(dir).verifyingKey().equals(kept.keyChain().recovery())) {
      throw CommandFailure.badInput(
          "The key in %s is not the recovery key of the roster's first %d records."
              .formatted(dir, kept.size()),
          "Name the folder whose request `--recovery` was given, and keep the record that names it.");
    }
    return Authority.recovering(dir, passphrase.open(dir), kept);
  }

  private Roster keptOf(List<Roster> tips) {
    Roster chosen = Roster.choose(tips);
    List<Roster> candidates =
        (chosen == null ? tips : List.of(chosen))
            .stream()
                .filter(tip -> keep == null || (keep >= 1 && keep <= tip.size()))
                .map(tip -> keep == null ? tip : tip.at(keep))
                .distinct()
                .toList();
    if (candidates.size() != 1) {
      throw CommandFailure.badInput(
          "It is not clear which records to keep. Nothing was signed.",
          String.join("\n", RosterText.branches(tips))
              + "\nGive --keep no more records than all branches share, or give only --seen, with a change from the branch to keep.");
    }
    return candidates.getFirst();
  }

  @Override
  void requireCurrent(Roster own, List<Roster> tips) {}

  @Override
  Draft draft(Roster kept, List<Roster> tips) throws IOException {
    Draft rotation = keys.draft(authority(), kept, dryRun);
    List<Roster> named = tips.stream().limit(NAMED_BRANCHES).toList();
    Roster rotated = Authority.changed(kept, rotation.changes());
    Draft rest = keeping(rotated, tips, named);
    List<String> notes = new ArrayList<>(requireEverySavedChange(kept));
    // A thief could push his worst change out of any shorter list.
    for (int at = 1; at < kept.size(); at++) {
      Instant signed = Instant.ofEpochMilli(kept.records().get(at).timeMillis());
      notes.add(
          "Kept: %s It is dated %s."
              .formatted(RosterText.change(kept, at), signed.truncatedTo(ChronoUnit.SECONDS)));
    }
    notes.addAll(rest.notes());
    notes.add("If a thief signed #N, give --keep N, which undoes it and all after it.");
    notes.addAll(rotation.notes());
    // Hubs and units take a change record by record, and the rotation sets the other branches
    // aside.
    List<RosterChange> changes = new ArrayList<>(rotation.changes());
    changes.addAll(rest.changes());
    changes.sort(Comparator.comparing(change -> !(change instanceof RosterChange.ProtectKind)));
    return new Draft(kept, changes, notes);
  }

  /** It returns a note if it lets the recovery go on without. */
  private List<String> requireEverySavedChange(Roster kept) throws IOException {
    Path hub = sources.hub();
    if (hub == null
        || !(Hubs.use(hub, client -> SavedRosters.at(client, kept, Duration.ZERO))
            instanceof Finding.Unknown<?>(String reason))) {
      return List.of();
    }
    if (!dryRun && !undoesUnseen) {
      throw SubmissionCheck.mayUndoUnseen(reason, "Nothing was signed.");
    }
    return List.of("This list may lack saved changes, since " + reason + ".");
  }

  @Override
  String howToKeep(List<Roster> tips) {
    return "If you can, leave out --keep, and reverse the thief's changes with your own.";
  }
}
