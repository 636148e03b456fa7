package muster.cli.admin;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import muster.cli.cluster.InitCommand;
import muster.cli.shell.CommandFailure;
import muster.client.read.Names;
import muster.io.folder.ClusterPlan.Address;
import muster.proof.roster.HubInfo;
import muster.proof.roster.ReleaseLevel;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange;
import muster.proof.roster.UnitInfo;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code muster roster set}. */
@Command(
    name = "set",
    description =
        "Change a node's details, a unit's grant, the fault budget, max_age or the release.")
final class RosterSet extends SigningCommand {
  @Parameters(index = "1", arity = "0..1", paramLabel = "NAME", description = "A hub or a unit.")
  private @Nullable String name;

  @Option(names = "--name", paramLabel = "NEW", description = "Its new name.")
  private @Nullable String newName;

  @Option(
      names = "--region",
      paramLabel = "R",
      description = "Its new region. A unit gets homes there, unless you give --homes.")
  private @Nullable String region;

  @Option(
      names = "--address",
      paramLabel = "HOST:PORT",
      description = "A hub's new address, lan:HOST:PORT or none.")
  private @Nullable String address;

  @Option(
      names = "--homes",
      paramLabel = "NAME",
      split = ",",
      description = "The hubs that a unit tries first.")
  private @Nullable List<String> homes;

  @Option(
      names = "--max-age",
      paramLabel = "D",
      description = "How old the evidence for a complete read may be.")
  private @Nullable Duration maxAge;

  @Option(
      names = "--release",
      paramLabel = "0.5.1",
      description = "Turn on that release's formats, once every hub runs it. There is no way back.")
  private @Nullable String release;

  @Mixin private GrantChange grant;
  @Mixin private HubChangeOptions epoch;

  @Override
  Draft draft(Roster own, List<Roster> tips) throws IOException {
    boolean details = newName != null || region != null || address != null || homes != null;
    if ((details || grant.given()) != (name != null)
        || !(name != null || maxAge != null || release != null || epoch.given())) {
      throw CommandFailure.badInput(
          "It is not clear what to set.",
          "Give a NAME with --name, --region, --address, --homes, --writes or --quota; or --max-age, --crashes,"
              + " --liars or --release.");
    }
    List<RosterChange> changes = new ArrayList<>();
    if (name != null && details) {
      UnitInfo unit = own.unitNamed(name);
      changes.add(unit != null ? setUnit(own, unit) : setHub(own, Enrolment.serving(own, name)));
    }
    if (maxAge != null) {
      changes.add(new RosterChange.SetMaxAge(InitCommand.maxAgeMillis(maxAge)));
    }
    if (release != null) {
      ReleaseLevel wanted = level(release);
      List<ReleaseLevel> steps = wanted.stepsFrom(own.release());
      // The roster itself says why a level that is on already is refused.
      (steps.isEmpty() ? List.of(wanted) : steps)
          .forEach(level -> changes.add(new RosterChange.SetRelease(level)));
    }
    if (epoch.given()) {
      changes.addAll(epoch.changes(own, List.of(), List.of(), sources));
    }
    if (name == null || !grant.given()) {
      return new Draft(own, changes, List.of());
    }
    UnitInfo unit = new Names(own).find(name);
    if (unit == null) {
      throw CommandFailure.badInput(
          "No unit is named " + name + ".", "`muster roster show` lists them.");
    }
    Draft granted = grant.draft(own, unit, sources);
    changes.addAll(granted.changes());
    return new Draft(own, changes, granted.notes());
  }

  private static ReleaseLevel level(String text) {
    ReleaseLevel level = ReleaseLevel.named(text);
    if (level == null) {
      throw CommandFailure.badInput(
          "This program knows no release " + text + ".",
          "Give --release " + ReleaseLevel.NEWEST.text() + ".");
    }
    return level;
  }

  private RosterChange setUnit(Roster roster, UnitInfo unit) {
    if (address != null) {
      throw CommandFailure.badInput(name + " is a unit, and has no address.", "");
    }
    if (newName != null) {
      Enrolment.requireNoHubNamed(Enrolment.checkedName(newName), roster);
    }
    String place = Objects.requireNonNullElse(region, unit.region());
    return new RosterChange.SetUnit(
        unit.id(),
        Objects.requireNonNullElse(newName, unit.name()),
        place,
        homes == null ? Enrolment.homesAfter(unit, place, roster) : Enrolment.homes(roster, homes));
  }

  private RosterChange setHub(Roster roster, HubInfo hub) {
    if (homes != null) {
      throw CommandFailure.badInput(name + " is a hub, and has no homes.", "");
    }
    if (newName != null) {
      Enrolment.requireNoUnitNamed(Enrolment.checkedName(newName), roster);
    }
    Address at =
        address == null ? new Address(hub.host(), hub.port()) : Enrolment.hubAddress(address);
    return new RosterChange.SetHub(
        hub.id(),
        Objects.requireNonNullElse(newName, hub.name()),
        Objects.requireNonNullElse(region, hub.region()),
        at.host(),
        at.port());
  }
}
