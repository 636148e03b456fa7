package muster.cli.cluster;

import java.util.stream.IntStream;
import muster.cli.shell.CommandFailure;
import muster.proof.roster.Quorum;
import muster.proof.roster.Roster;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags that set a new cluster's fault budget. */
public final class BudgetOptions {
  @Option(
      names = "--crashes",
      paramLabel = "F",
      description =
          "Hubs that may be down or gone (default: 35%% of them, or 30%% in a scenario, and at least 12).")
  private @Nullable Integer crashes;

  @Option(
      names = "--liars",
      paramLabel = "B",
      defaultValue = "1",
      description = "Further hubs that may lie (default: ${DEFAULT-VALUE}).")
  private int liars;

  /** The budget that the flags ask for. */
  public Quorum quorum(int hubs) {
    return quorum(hubs, crashes == null ? Quorum.defaultCrashes(hubs) : crashes, liars);
  }

  /** The same, but a scenario's default never changes, so that its runs can be compared. */
  public Quorum quorumOfScenario(int hubs) {
    return quorum(
        hubs, crashes == null ? Math.max(12, Math.ceilDiv(3 * hubs, 10)) : crashes, liars);
  }

  /** Refuses a budget that this many hubs cannot carry. With W at most N, R is at least 1. */
  public static Quorum quorum(int hubs, int f, int liars) {
    CommandFailure.requireWithin("--crashes", f, 0, Roster.MAX_HUBS);
    CommandFailure.requireWithin("--liars", liars, 0, Roster.MAX_HUBS);
    Quorum quorum = new Quorum(0, IntStream.range(0, hubs).boxed().toList(), f, liars, false);
    if (quorum.receipts() > hubs) {
      throw CommandFailure.badInput(
          "Saving a record would need %d hubs (%d crashes + 2 x %d liars + 1), and there are only %d."
              .formatted(quorum.receipts(), f, liars, hubs),
          "Use at least %d hubs, or a smaller fault budget such as --crashes %d --liars 0."
              .formatted(quorum.receipts(), (hubs - 1) / 2));
    }
    return quorum;
  }
}
