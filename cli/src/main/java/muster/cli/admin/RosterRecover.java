package muster.cli.admin;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import muster.cli.shell.CommandFailure;
import muster.cli.shell.RosterText;
import muster.io.folder.KeyFile;
import muster.io.folder.NodeFolder;
import muster.io.folder.TrustFile;
import muster.proof.roster.Roster;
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

  @Mixin private NewKeys keys;

  @Override
  Authority open() throws IOException {
    if (sources.isEmpty() || !keys.replacesAuthority() || !NodeFolder.hasKey(dir)) {
      throw CommandFailure.badInput(
          "A recovery needs the recovery key, the newest roster and a place for the new key.",
          "Name that key's folder, give --hub HUB or --seen FILE, and give --to NEWDIR.");
    }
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
    Draft rest = keeping(rotated, named);
    List<String> notes = new ArrayList<>();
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
    return new Draft(
        kept, Stream.concat(rotation.changes().stream(), rest.changes().stream()).toList(), notes);
  }
}
