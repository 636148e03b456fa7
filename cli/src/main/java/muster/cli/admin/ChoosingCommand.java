package muster.cli.admin;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import muster.api.Words;
import muster.cli.shell.CommandFailure;
import muster.cli.shell.RosterText;
import muster.cli.source.Hubs;
import muster.client.authority.ForkResolution;
import muster.client.authority.KindChanges;
import muster.client.authority.ListedUnit;
import muster.proof.log.Entry;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange;
import muster.proof.roster.UnitInfo;
import picocli.CommandLine.Mixin;

/** A command that keeps one branch of the roster, and gives up the others. */
abstract class ChoosingCommand extends SigningCommand {
  @Mixin private HubChangeOptions epoch;

  /** {@code named} is those of the tips that the roster is to name as abandoned. */
  final Draft keeping(Roster kept, List<Roster> tips, List<Roster> named) throws IOException {
    ForkResolution resolution = new ForkResolution(kept, tips, unit -> logEnds(unit, kept));
    List<String> notes = new ArrayList<>();
    for (Roster tip : tips) {
      RosterText.changes(tip, kept.sharedSize(tip)).forEach(line -> notes.add("Undone: " + line));
    }
    if (resolution.losesRecords() && !epoch.forced()) {
      throw CommandFailure.badInput(
          "Keeping that branch undoes a change of hubs or an enrolment, so saved records could be"
              + " lost. Nothing was signed.",
          String.join("\n", notes)
              + "\n"
              + howToKeep(tips)
              + " Otherwise declare the loss: add --force,"
              + " and --seen with an export from each hub that has served under it.");
    }
    List<RosterChange> changes = new ArrayList<>(resolution.carried());
    if (resolution.trusted().size() < tips.size()) {
      for (RosterChange change : changes) {
        if (change instanceof RosterChange.Erase order) {
          notes.add(warningOf(order, kept));
        }
      }
    }
    changes.addAll(new KindChanges(key(), kept).merged(resolution.carrying(), tips));

    if (epoch.given()) {
      changes.addAll(changesOfHubs(resolution));
      notes.addAll(
          StrandedHubs.requireExports(
              Authority.changed(kept, changes), resolution.trusted(), sources, epoch.givesUp()));
    }
    List<RosterChange> choice = ForkResolution.choiceInParts(kept, named);
    changes.addAll(choice);
    if (!choice.isEmpty()) {
      notes.add(
          "Before you submit this, sign again whatever of that is still wanted and is not listed above it: revocations first, and the readers of sealed kinds.");
    }
    if (tips.stream().anyMatch(Authority.changed(kept, changes)::lacksKeysOf)) {
      notes.add(
          "An undone branch has a kind's key that this key cannot open. Its readers keep it once a hub has that branch, so after you submit this, `muster ingest` the file that you gave as --seen, if any. Only `roster recover` can pass it on to new readers.");
    }
    if (!resolution.narrowed().isEmpty()) {
      notes.add(
          "A branch narrowed the grant of %s, so records that another allowed may become denied. `muster status HUB` will count them, and `roster set --keep` brings them back."
              .formatted(Words.some(resolution.narrowed())));
    }
    if (epoch.forced()) {
      notes.add("Submit it at a hub of each branch. Stop any hub that it cannot reach.");
    }
    return new Draft(kept, changes, notes);
  }

  /** An order has only hashes of its keys, so it takes a hub to name them. */
  private String warningOf(RosterChange.Erase order, Roster kept) {
    String keys = "With no --hub, its keys cannot be named.";
    try {
      Path hub = sources.hub();
      if (hub != null) {
        List<String> found = Hubs.use(hub, client -> ErasurePreview.keysIn(order, client, kept));
        keys = "Its keys at this hub: " + (found.isEmpty() ? "none" : Words.some(found)) + ".";
      }
    } catch (IOException | CommandFailure e) {
      // A recovery must not wait for this.
      keys = "Its keys could not be read: " + e.getMessage();
    }
    return "NOT undone: this signs again an order to erase that may be a thief's, and that cannot be taken back. "
        + keys
        + " If only a unit or a lost hub had that order, and it is not yours, do not submit this.";
  }

  /** Tells an owner how to keep a branch of his own that has hubs or units. */
  abstract String howToKeep(List<Roster> tips);

  private List<Entry> logEnds(UnitInfo unit, Roster kept) {
    try {
      ListedUnit records = UnitListings.find(sources, kept.cluster(), unit);
      if (records == null) {
        throw CommandFailure.badInput(
            "The branches gave %s grants that clash, so its records are needed to keep its past."
                .formatted(unit.name()),
            "Nothing was signed. Give --hub HUB.");
      }
      return records.branches();
    } catch (IOException e) {
      throw new UncheckedIOException(e.getMessage(), e);
    }
  }

  private List<RosterChange> changesOfHubs(ForkResolution resolution) throws IOException {
    RosterChange.ChangeHubs recall = epoch.forced() ? resolution.recall() : null;
    if (recall == null) {
      return epoch.changes(resolution.carrying(), List.of(), List.of(), sources);
    }
    Roster recalling = Authority.changed(resolution.carrying(), List.of(recall));
    List<String> names = recall.add().stream().map(RosterChange.NewHub::name).toList();
    List<RosterChange> changes = epoch.changes(recalling, List.of(), names, sources);
    // What is expected must come before any forced change.
    changes.add(changes.size() - 1, recall);
    return changes;
  }
}
