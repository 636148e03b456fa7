package muster.protocol.prove;

import java.util.ArrayList;
import java.util.List;
import muster.proof.claim.Standing;
import muster.protocol.Moment;
import muster.protocol.view.HubView;
import org.jspecify.annotations.Nullable;

/**
 * Why a proof makes no claim 2, and what a reader should know even when it does.
 *
 * @param faults what is wrong with this hub itself
 * @param unheardHubs other hubs with no inventory that is recent enough and counts
 * @param hubsNeeded how many more hubs it would take
 * @param unaccounted logs that too few of those inventories vouch for
 * @param missing records that those inventories list and this hub lacks
 * @param missingRecords how many those are, which every answer at a hub that lags says
 * @param silent units from which no head has come for a while
 * @param unoffered other records that are known of, and that the frontier leaves out
 */
public record Reasons(
    List<Fault> faults,
    List<Integer> unheardHubs,
    int hubsNeeded,
    List<Long> unaccounted,
    List<Range> missing,
    long missingRecords,
    List<Silence> silent,
    List<Range> unoffered) {
  public Reasons(
      List<Fault> faults,
      List<Integer> unheardHubs,
      int hubsNeeded,
      List<Long> unaccounted,
      List<Range> missing,
      List<Silence> silent,
      List<Range> unoffered) {
    this(
        faults,
        unheardHubs,
        hubsNeeded,
        unaccounted,
        missing,
        Range.records(missing),
        silent,
        unoffered);
  }

  /** A state of the hub that keeps its reads from being complete. */
  public enum Fault {
    LOST,
    /** It has been lost too often to count again. */
    EXHAUSTED,
    DAMAGED,
    ROSTER_FORKED,
    /** The chosen branch of the roster undoes another, and no loss has been declared. */
    ROSTER_UNDONE,
    /** It has carried out an order by a key that has since been replaced. */
    ORDER_UNLISTED,
    /** It has seen a change of hubs that its disk has yet to take. */
    ROSTER_UNSTORED,
    /** Only an abandoned branch of the roster has this hub. */
    NOT_ENROLLED,
    /** Too few peers have told it that it has never run before. */
    NEW,
    /** It lacks records that a forced change of hubs expects. */
    RESTORING,
    /** It lacks a cut-off of the first rule, which then hides records below it. */
    CUT_OFF_HIDES,
    /** It lacks a change of the roster that other hubs have listed for over the maximum age. */
    ROSTER_BEHIND;

    /** Whether only the authority can end it. */
    public boolean needsAuthority() {
      return switch (this) {
        case EXHAUSTED,
            ROSTER_FORKED,
            ROSTER_UNDONE,
            ORDER_UNLISTED,
            NOT_ENROLLED,
            RESTORING,
            CUT_OFF_HIDES ->
            true;
        case LOST, DAMAGED, ROSTER_UNSTORED, NEW, ROSTER_BEHIND -> false;
      };
    }
  }

  /** The records {@code [from, to)} of a log. */
  public record Range(long unit, long from, long to) {
    public static long records(List<Range> ranges) {
      return ranges.stream().mapToLong(range -> range.to - range.from).sum();
    }

    /** What it takes to reach a size. If we hold as many, they are another branch's. */
    static Range toward(long unit, long heldSize, long size) {
      return new Range(unit, heldSize < size ? heldSize : 0, size);
    }
  }

  /** A unit, and when it was last heard; null if not since this hub started. */
  public record Silence(long unit, @Nullable Moment heardAt) {}

  /** The units that are silent now. Those of a shared proof may have been heard since. */
  public static List<Silence> silentIn(HubView view, Moment now) {
    return new Shortfall(view, now).silent();
  }

  /** The faults that show in a view without looking at other hubs. */
  public static List<Fault> faultsOf(HubView view) {
    List<Fault> faults = new ArrayList<>();
    if (view.standing().lost()) {
      faults.add(view.standing().exhausts(view.hub()) ? Fault.EXHAUSTED : Fault.LOST);
    }
    if (view.damaged()) {
      faults.add(Fault.DAMAGED);
    }
    if (view.holdings().rosterForked()) {
      faults.add(Fault.ROSTER_FORKED);
    } else if (!view.enrolled()) {
      faults.add(Fault.NOT_ENROLLED);
    } else if (view.holdings().hasUnlistedOrder()) {
      faults.add(Fault.ORDER_UNLISTED);
    } else if (view.storingRoster()) {
      faults.add(Fault.ROSTER_UNSTORED);
    } else if (view.standing().settledEpoch() == Standing.NO_EPOCH && !view.damaged()) {
      boolean undone = view.holdings().everyRosterBranch().stream().anyMatch(view.roster()::undoes);
      faults.add(undone ? Fault.ROSTER_UNDONE : Fault.NEW);
    }
    if (!view.awaited().isEmpty()) {
      faults.add(Fault.RESTORING);
    }
    return faults;
  }
}
