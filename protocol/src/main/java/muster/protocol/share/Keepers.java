package muster.protocol.share;

import java.util.ArrayList;
import java.util.List;
import muster.proof.roster.Quorum;
import muster.proof.roster.Roster;
import muster.protocol.stripe.ColumnAssignment;

/**
 * Who keeps the columns of a coding today. A hub keeps its column through every change of hubs, and
 * a hub that has none takes the lowest that a retired one has left.
 *
 * @param slots hub ids by column, or -1 where there is no hub
 * @param needed how many columns rebuild the file (k)
 * @param receipts how many keepers must sign for it to be saved (Q)
 */
public record Keepers(List<Integer> slots, int needed, int receipts) {
  private static final int FREE = -1;

  /** For a coding of that epoch, which the roster must have. */
  public static Keepers of(Roster roster, int epoch) {
    Quorum first = roster.quorum(epoch);
    Quorum last = roster.quorum();
    List<Integer> slots = new ArrayList<>(ColumnAssignment.of(first).keepers());
    for (int next = epoch + 1; next <= last.epoch(); next++) {
      Quorum quorum = roster.quorum(next);
      slots.replaceAll(hub -> quorum.contains(hub) ? hub : FREE);
      for (int hub : quorum.hubs()) {
        if (slots.contains(FREE) && !slots.contains(hub)) {
          slots.set(slots.indexOf(FREE), hub);
        }
      }
    }
    // Saving must go on with f + b hubs silent. Up to b + 1, it takes no more hubs than a record.
    int spared = Math.max(first.liars() + 1, slots.size() - 2 * (first.crashes() + first.liars()));
    int needed = Math.clamp(slots.size() / 3, 1, spared);
    return new Keepers(
        List.copyOf(slots),
        needed,
        Math.max(last.receipts(), needed + last.crashes() + last.liars()));
  }

  /** The column that a hub keeps, or -1. */
  public int columnOf(int hub) {
    return slots.indexOf(hub);
  }

  public List<Integer> hubs() {
    return slots.stream().filter(hub -> hub != FREE).toList();
  }

  /** If not, the file must be coded again for today's hubs. */
  public boolean canSave() {
    return hubs().size() >= receipts;
  }
}
