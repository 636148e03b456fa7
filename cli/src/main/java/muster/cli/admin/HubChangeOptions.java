package muster.cli.admin;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Gatherers;
import muster.cli.cluster.BudgetOptions;
import muster.cli.shell.CommandFailure;
import muster.cli.source.Hubs;
import muster.cli.transfer.SubmissionCheck;
import muster.client.read.HubClient;
import muster.proof.log.Entry;
import muster.proof.log.Frontier;
import muster.proof.roster.Quorum;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange;
import muster.proof.roster.RosterChange.Expect;
import muster.proof.roster.RosterChange.NewHub;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of any change that begins an epoch. */
final class HubChangeOptions {
  @Option(names = "--crashes", paramLabel = "F", description = "A new f (default: as it is).")
  private @Nullable Integer crashes;

  @Option(names = "--liars", paramLabel = "B", description = "A new b (default: as it is).")
  private @Nullable Integer liars;

  @Option(
      names = "--force",
      description =
          "Go on without the old hubs. Records that only they held may be lost, and every later"
              + " proof says so. The new hubs wait for all that --hub and --seen hold.")
  private boolean force;

  @Option(
      names = "--give-up",
      description =
          "With --force: do without --hub and --seen, and stop waiting for what an earlier forced"
              + " change expected.")
  private boolean giveUp;

  boolean given() {
    return crashes != null || liars != null || force || giveUp;
  }

  boolean forced() {
    return force;
  }

  boolean givesUp() {
    return giveUp;
  }

  List<RosterChange> changes(Roster roster, List<NewHub> add, List<String> retire, Sources sources)
      throws IOException {
    if (giveUp && !force) {
      throw CommandFailure.badInput("--give-up goes with --force.", "");
    }
    RosterChange change = change(roster, add, retire);
    Path hub = sources.hub();
    if (force && add.isEmpty() && hub != null) {
      List<String> left = new ArrayList<>(SubmissionCheck.names(roster, roster.quorum().hubs()));
      left.removeAll(retire);
      SubmissionCheck.requireOneNotLost(
          Hubs.use(hub, HubClient::status), left, "Nothing was signed.");
    }
    List<RosterChange> changes = force ? expectations(roster, sources) : new ArrayList<>();
    changes.add(change);
    return changes;
  }

  /** Without these, new hubs could vouch for each other's empty disks. */
  private List<RosterChange> expectations(Roster roster, Sources sources) throws IOException {
    List<Frontier> shown = sources.frontiers(roster);
    if (shown.isEmpty() && !giveUp) {
      throw CommandFailure.badInput(
          "A forced change must say which records the hubs are to hold before they count.",
          "Give --hub with a hub that survives, or --seen with its proof or with the newest export."
              + " If no records are left anywhere, give --give-up.");
    }
    List<Entry> entries =
        shown.stream()
            .flatMap(frontier -> frontier.entries().stream())
            .filter(entry -> entry.size() > 0 && roster.unit(entry.unit()) != null)
            .distinct()
            .toList();
    List<RosterChange> changes = new ArrayList<>();
    if (giveUp) {
      changes.add(new Expect(List.of(), true));
    }
    entries.stream()
        .gather(Gatherers.windowFixed(Expect.MAX_ENTRIES))
        .forEach(some -> changes.add(new Expect(some, false)));
    return changes;
  }

  private RosterChange change(Roster roster, List<NewHub> add, List<String> retire) {
    add.forEach(hub -> Enrolment.requireNoUnitNamed(hub.name(), roster));
    List<Integer> ids =
        retire.stream().map(name -> Enrolment.serving(roster, name).id()).distinct().toList();
    Quorum old = roster.quorum();
    int count = old.hubs().size() + add.size() - ids.size();
    CommandFailure.requireWithin("The number of hubs", count, 1, Roster.MAX_HUBS);
    Quorum next =
        BudgetOptions.quorum(
            count,
            Objects.requireNonNullElse(crashes, old.crashes()),
            Objects.requireNonNullElse(liars, old.liars()));
    return new RosterChange.ChangeHubs(add, ids, next.crashes(), next.liars(), force);
  }
}
