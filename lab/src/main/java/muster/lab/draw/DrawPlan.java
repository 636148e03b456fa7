package muster.lab.draw;

import java.util.Set;
import muster.cli.cluster.BudgetOptions;
import muster.proof.roster.Quorum;
import org.jspecify.annotations.Nullable;

/**
 * What to draw.
 *
 * @param rate the records a second for which links are sized
 * @param load the peak as a share of what the links carry; null for a peak of {@code rate}
 * @param faults whether anything happens beyond the surge and the hardships
 */
public record DrawPlan(
    int hubs,
    int rate,
    int seconds,
    Set<Hardship> hardships,
    @Nullable Double load,
    boolean faults) {
  private static final int UNITS_FOR_EACH_HUB = 15;

  int units() {
    return UNITS_FOR_EACH_HUB * hubs;
  }

  boolean has(Hardship hardship) {
    return hardships.contains(hardship);
  }

  /** The fault budget to run a draw with. */
  public Quorum quorum() {
    return BudgetOptions.quorum(hubs, 3 * hubs / 10, 1);
  }
}
