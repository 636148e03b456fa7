package muster.cli.admin;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import muster.io.folder.ClusterPlan.Address;
import muster.proof.roster.HubInfo;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange;
import muster.proof.roster.RosterChange.NewHub;
import muster.proof.roster.UnitInfo;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code muster roster replace-hub}. */
@Command(name = "replace-hub", description = "Retire a hub, and give its name to a new key.")
final class RosterReplace extends SigningCommand {
  @Parameters(index = "1", paramLabel = "NAME", description = "The hub.")
  private String name;

  @Option(
      names = "--request",
      required = true,
      paramLabel = "REQUEST",
      description = "From `muster keygen`.")
  private Path request;

  @Option(
      names = "--address",
      paramLabel = "HOST:PORT",
      description = "Where the new hub listens (default: the same).")
  private @Nullable String address;

  @Mixin private HubChangeOptions epoch;

  @Override
  Draft draft(Roster own, List<Roster> tips) throws IOException {
    HubInfo old = Enrolment.serving(own, name);
    Address at =
        address == null ? new Address(old.host(), old.port()) : Enrolment.hubAddress(address);
    NewHub hub = new NewHub(name, old.region(), KeyRequest.read(request), at.host(), at.port());
    List<RosterChange> changes = new ArrayList<>();
    changes.addAll(epoch.changes(own, List.of(hub), List.of(name), sources));
    int newId = own.hubs().size();
    for (UnitInfo unit : own.units()) {
      // Only first homes move, since each takes a record, and the others are seldom used.
      if (!unit.revoked() && unit.homes().indexOf(old.id()) == 0) {
        List<Integer> homes = new ArrayList<>(unit.homes());
        homes.set(0, newId);
        changes.add(new RosterChange.SetUnit(unit.id(), unit.name(), unit.region(), homes));
      }
    }
    return new Draft(own, changes, List.of());
  }
}
