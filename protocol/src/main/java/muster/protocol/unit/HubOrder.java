package muster.protocol.unit;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import muster.proof.log.UnitId;
import muster.proof.roster.HubInfo;
import muster.proof.roster.Roster;
import muster.proof.roster.UnitInfo;
import org.jspecify.annotations.Nullable;

/** The order in which a unit tries hubs. */
public final class HubOrder {
  private HubOrder() {}

  /** The hubs that the caller chose, or with none the unit's homes and then all public ones. */
  public static List<HubInfo> of(Roster roster, long unit, @Nullable List<Integer> chosenHubs) {
    Set<Integer> ids = new LinkedHashSet<>();
    if (chosenHubs != null) {
      ids.addAll(inTurn(chosenHubs, unit));
    } else {
      List<Integer> current = roster.quorum().hubs();
      UnitInfo self = roster.unit(unit);
      if (self != null) {
        ids.addAll(inTurn(self.homes().stream().filter(current::contains).toList(), unit));
      }
      // Neighbours fail together, and the units of a lost region should spread out.
      List<Integer> others = new ArrayList<>(current);
      Collections.shuffle(others, new SplittableRandom(unit));
      others.removeIf(id -> current.size() > 1 && !roster.hubs().get(id).isPublic());
      ids.addAll(others);
    }
    return ids.stream().map(roster::hub).filter(Objects::nonNull).toList();
  }

  /** Those hubs at the addresses that they had before, the latest first. */
  static List<HubInfo> beforeMoves(Roster roster, List<HubInfo> hubs) {
    return roster.hubsBeforeMoves().reversed().stream()
        .filter(old ->
            hubs.stream()
                .anyMatch(hub -> hub.id() == old.id() && !hub.address().equals(old.address())))
        .distinct()
        .toList();
  }

  /** Home first. Units take the rest in different turns, so that no one hub inherits them all. */
  private static List<Integer> inTurn(List<Integer> homes, long unit) {
    List<Integer> turned = new ArrayList<>(homes);
    if (!turned.isEmpty()) {
      Collections.rotate(turned.subList(1, turned.size()), UnitId.ordinal(unit) - 1);
    }
    return turned;
  }
}
