package muster.proof.roster;

import java.util.ArrayList;
import java.util.List;
import muster.proof.codec.MalformedException;
import muster.proof.log.FieldRecord;

/**
 * Finds a unit's former grants. One that ended before any of its records is in no {@link Grants}.
 */
public final class GrantHistory {
  private GrantHistory() {}

  /** All that the roster's log has ever given it. */
  public static List<WriteGrant> of(Roster roster, long unit) {
    List<WriteGrant> held = new ArrayList<>();
    for (FieldRecord record : roster.records()) {
      try {
        if (RosterChange.from(record) instanceof RosterChange.SetGrants set
            && set.units().contains(unit)) {
          set.grants().ended().forEach(ended -> held.add(ended.grant()));
          held.add(set.grants().present());
        }
      } catch (MalformedException _) {
        // It changed nothing.
      }
    }
    return held;
  }
}
