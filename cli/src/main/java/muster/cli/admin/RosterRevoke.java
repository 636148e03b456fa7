package muster.cli.admin;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import muster.api.Words;
import muster.cli.shell.CommandFailure;
import muster.cli.source.Hubs;
import muster.client.authority.ListedUnit;
import muster.client.authority.RevocationPreview;
import muster.client.carry.CarriedSheets;
import muster.client.read.HubClient;
import muster.client.read.HubStatus;
import muster.client.read.Names;
import muster.proof.log.Entry;
import muster.proof.log.Frontier;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange;
import muster.proof.roster.UnitInfo;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code muster roster revoke}. */
@Command(
    name = "revoke",
    description = {
      "Revoke a unit, or correct its cut-off, and show the values that change.",
      "Its records come from --hub, or from --seen with the file of `muster query HUB --unit NAME"
          + " -o FILE`. Of a long log, list only the part around the cut-off, with --from and --to."
    })
final class RosterRevoke extends SigningCommand {
  private static final int LISTED_AROUND = 1_000;

  @Parameters(index = "1", arity = "0..1", paramLabel = "UNIT", description = "The unit's name.")
  private String name = "";

  @Option(
      names = "--unused",
      description =
          "In place of a name: withdraw every invitation that no device has brought to a hub. If all are withdrawn already, revoke their units.")
  private boolean unused;

  @Option(
      names = "--keep",
      paramLabel = "N",
      description = "The cut-off: positions 0 to N-1 go on counting. There is no default.")
  private @Nullable Long keep;

  @Option(
      names = "--root",
      paramLabel = "ROOT",
      description = "If the log has forked: the start of the root of the branch to keep.")
  private String root = "";

  @Option(names = "--unsaved", description = "Sign a cut-off that few hubs are shown to hold.")
  private boolean unsaved;

  @Override
  Draft draft(Roster own, List<Roster> tips) throws IOException {
    if (unused != name.isEmpty() || (unused && keep != null)) {
      throw CommandFailure.badInput(
          "It is not clear what to revoke.", "Give a unit's name and --keep N, or --unused alone.");
    }
    if (unused) {
      return revokeUnused(own);
    }
    UnitInfo unit = new Names(own).find(name);
    if (unit == null) {
      throw CommandFailure.badInput(
          "No unit is named " + name + ".",
          "`muster roster show` lists them. For a hub, use retire-hub.");
    }
    if (keep == null) {
      throw CommandFailure.badInput(
          "A revocation needs a cut-off, and has no default.",
          "Find the first record that you do not trust with `muster query HUB --unit %s`, and give its position as --keep N. Add --dry-run to see the effect first."
              .formatted(name));
    }
    CommandFailure.requireWithin("--keep", keep, 0, Long.MAX_VALUE);
    if (unit.cutOff() != null
        && keep > unit.cutOff().size()
        && !unit.equals(own.unitNamed(unit.name()))) {
      throw CommandFailure.badInput(
          "A later unit has taken the name %s, and may have carried over the records past its cut-off, which would then count twice."
              .formatted(unit.name()),
          "Give a --keep of at most " + unit.cutOff().size() + ".");
    }
    ListedUnit records = UnitListings.find(sources, own.cluster(), unit);
    if (records == null || records.from() > Math.max(0, keep - 1)) {
      throw CommandFailure.badInput(
          "The records of " + name + " are needed, to fix the cut-off and to show its effect.",
          "Give --hub HUB. Offline, give --seen with the file of `muster query HUB --unit %s --from %d --to %d -o FILE`."
              .formatted(
                  name,
                  Math.max(0, keep - LISTED_AROUND),
                  Math.min(keep, Long.MAX_VALUE - LISTED_AROUND) + LISTED_AROUND));
    }
    UnitInfo successor = lastSuccessor(own, unit);
    if (unit.cutOff() != null && successor != null) {
      CarriedSheets.requireWhole(
          records,
          keep,
          unit.cutOff().size(),
          UnitListings.find(sources, own.cluster(), successor));
    }
    Entry cutOff = records.cutOff(keep, root);
    List<String> notes = new ArrayList<>(new RevocationPreview(records, unit, cutOff).lines());
    if (keep > 0) {
      notes.addAll(warnUnlessSaved(CutOffCopies.of(cutOff, sources, own)));
    }
    return new Draft(own, List.of(new RosterChange.Revoke(cutOff)), notes);
  }

  /** A log with a saved record is in the hub's proof, whatever the hub has heard of its device. */
  private Draft revokeUnused(Roster own) throws IOException {
    Path hub = sources.hub();
    Frontier saved =
        hub == null
            ? null
            : Hubs.use(hub, client -> Optional.ofNullable(Hubs.currentFrontier(client)))
                .orElse(null);
    if (hub == null || saved == null) {
      throw CommandFailure.badInput(
          "Only a hub whose copy is complete can say which invitations are unused.",
          "Nothing was signed. Give --hub HUB.");
    }
    HubStatus.Invitations seen = Hubs.use(hub, HubClient::status).invitations();
    Set<String> names = Set.copyOf(seen == null ? List.of() : seen.unused());
    List<Long> units =
        own.units().stream()
            .filter(unit -> !unit.revoked() && own.invitedUntil(unit.id()) != null)
            .filter(unit -> names.contains(unit.name()))
            .map(UnitInfo::id)
            .filter(unit -> saved.entriesOf(unit).equals(List.of(Entry.empty(unit))))
            .toList();
    if (units.isEmpty()) {
      throw CommandFailure.badInput("No invitation is unused.", "Nothing was signed.");
    }
    // No hub can tell a spare invitation from one whose device has had no link yet.
    List<Long> open =
        units.stream().filter(unit -> !Objects.equals(own.invitedUntil(unit), 0L)).toList();
    if (!open.isEmpty()) {
      return new Draft(
          own,
          List.of(RosterChange.Invite.withdrawing(open)),
          List.of(
              "Hubs will refuse a device that comes with the invitation of %s."
                  .formatted(Words.some(new Names(own).units(open))),
              "Answers go on naming these as silent, since a device that has had no link may be among them. To let one in, `export` its folder and `ingest` that.",
              "Once you know that no such device is left, give this command again, which revokes them."));
    }
    List<RosterChange> changes = new ArrayList<>(List.of(RosterChange.Invite.withdrawing(units)));
    units.forEach(unit -> changes.add(new RosterChange.Revoke(Entry.empty(unit))));
    return new Draft(
        own,
        changes,
        List.of(
            "Nothing will show that a device among these is silent. If one turns up, invite its name again, and `muster carry` its records."));
  }

  /** It may have been renamed since. */
  private static @Nullable UnitInfo lastSuccessor(Roster roster, UnitInfo unit) {
    return roster.units().stream()
        .filter(later -> roster.predecessors(later.id()).contains(unit.id()))
        .max(Comparator.comparingInt(later -> roster.predecessors(later.id()).size()))
        .orElse(null);
  }

  private List<String> warnUnlessSaved(CutOffCopies copies) {
    if (copies.areTooFew() && !unsaved) {
      throw CommandFailure.failed(
          copies.text() + " Nothing was signed.",
          "Use a hub that is complete, or a listing made with --fresh, or give a smaller --keep."
              + " --unsaved signs it anyway.");
    }
    return copies.showItSaved()
        ? List.of()
        : List.of(
            copies.text()
                + " Should the hubs lack it, `decide` refuses this unit's values until you revoke it again.");
  }
}
