package muster.proof.legacy;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import muster.proof.legacy.Carry.Step;
import muster.proof.merge.Revocation;
import muster.proof.roster.Roster;
import org.jspecify.annotations.Nullable;

/** Which units have held one name in turn at a frontier, and which of their records are copies. */
public final class Succession {
  private final Roster roster;
  private final LongFunction<@Nullable Carry> carries;
  private final Map<Long, List<Step>> steps = new HashMap<>();

  /**
   * @param carries the longest that starts a standing branch of a unit, or null. It is asked only
   *     about units that have taken over a name
   */
  public Succession(Roster roster, LongFunction<@Nullable Carry> carries) {
    this.roster = roster;
    this.carries = carries;
  }

  List<Long> predecessors(long unit) {
    return roster.predecessors(unit);
  }

  long firstHolder(long unit) {
    return predecessors(unit).stream().findFirst().orElse(unit);
  }

  boolean isRevoked(long unit) {
    return Revocation.of(roster, unit) != null;
  }

  /** Whether the unit is revoked, and keeps no record at that position. */
  boolean isCutOff(long unit, long position) {
    Revocation revocation = Revocation.of(roster, unit);
    return revocation != null && position >= revocation.cutOff().size();
  }

  boolean isCopy(long unit, long position) {
    List<Step> steps = stepsTo(unit);
    return !steps.isEmpty() && position < steps.getFirst().copies();
  }

  /** The unit from which a record was carried, or else its own. */
  long origin(long unit, long position) {
    return isCopy(unit, position) ? stepsTo(unit).getFirst().fromUnit() : unit;
  }

  /** Whether one of these units may have written the record first. */
  boolean mayStemFrom(List<Long> units, long unit, long position) {
    boolean found = units.contains(unit);
    long lowest = position;
    for (Step step : stepsTo(unit)) {
      if (found || lowest >= step.copies()) {
        break;
      }
      found = units.contains(step.fromUnit());
      lowest = step.cutOff();
    }
    return found;
  }

  /** Whether records that stood before those which were carried to a unit are now excluded. */
  boolean lacksPreceding(long unit) {
    return stepsTo(unit).stream().anyMatch(step -> isCutOff(step.fromUnit(), step.cutOff() - 1));
  }

  /** Whether a record is now excluded, but stood before those that were carried to one of these. */
  boolean isLostPreceding(long unit, long position, List<Long> heirs) {
    return isCutOff(unit, position)
        && heirs.stream()
            .flatMap(heir -> stepsTo(heir).stream())
            .anyMatch(step -> step.fromUnit() == unit && position < step.cutOff());
  }

  private List<Step> stepsTo(long unit) {
    return steps.computeIfAbsent(unit, this::findSteps);
  }

  private List<Step> findSteps(long unit) {
    List<Long> earlier = predecessors(unit);
    Carry carry = earlier.isEmpty() ? null : carries.apply(unit);
    return carry != null && earlier.contains(carry.steps().getFirst().fromUnit())
        ? carry.steps()
        : List.of();
  }
}
