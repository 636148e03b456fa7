package muster.cli.admin;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import muster.cli.shell.CommandFailure;
import muster.client.input.NewFile.Content;
import muster.io.transfer.SignedRoster;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code muster roster add}. */
@Command(name = "add", description = "Enrol the hubs and units of a CSV file, or one node.")
final class RosterAdd extends SigningCommand {
  @Parameters(index = "1", arity = "0..1", paramLabel = "CSV", description = Enrolment.CSV)
  private @Nullable Path csv;

  @ArgGroup(exclusive = false, heading = "One node, in place of a CSV file:%n")
  private @Nullable OneNode one;

  @Option(
      names = "--retire",
      paramLabel = "NAME",
      split = ",",
      description = "Hubs to retire in the same change.")
  private List<String> retire = new ArrayList<>();

  @Mixin private HubChangeOptions epoch;

  private final HubKeys madeKeys = new HubKeys();

  private static final class OneNode extends RegionOptions {
    @Option(names = "--name", required = true, paramLabel = "NAME", description = "Its name.")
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
        description = "Makes it a hub that listens there. Behind NAT: lan:HOST:PORT or none.")
    private @Nullable String address;

    Enrolment enrolment() throws IOException {
      Enrolment node = new Enrolment();
      if (address == null) {
        node.addUnit(name, region, KeyRequest.read(request), homes, GrantWords.NONE);
      } else {
        node.addHub(name, region, KeyRequest.read(request), address);
      }
      return node;
    }
  }

  @Override
  Draft draft(Roster own, List<Roster> tips) throws IOException {
    Enrolment nodes = nodes();
    madeKeys.requireFreeBeside(file);
    List<RosterChange> changes = new ArrayList<>();
    if (!nodes.hubs().isEmpty() || !retire.isEmpty() || epoch.given()) {
      changes.addAll(epoch.changes(own, nodes.hubs(), retire, sources));
    }
    changes.addAll(nodes.unitChanges(Authority.changed(own, changes)));
    return new Draft(own, changes, List.of());
  }

  @Override
  Map<Path, Content> essentials(SignedRoster signed) {
    return madeKeys.filesBeside(Objects.requireNonNull(file), signed);
  }

  @Override
  List<String> handOut(SignedRoster signed) {
    return madeKeys.notes(Objects.requireNonNull(file));
  }

  private Enrolment nodes() throws IOException {
    if (csv != null && one == null) {
      return Enrolment.read(csv, madeKeys);
    }
    if (one != null && csv == null) {
      return one.enrolment();
    }
    throw CommandFailure.badInput(
        "It is not clear whom to enrol.", "Give either a CSV file, or --name and --request.");
  }
}
