package muster.protocol.view;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.log.Frontier;
import muster.proof.log.StateRoots;

/**
 * Checks inventories against what the hub holds. Those that are checked together share most of the
 * work. Each must have {@link Sighting#gaps} against the holdings. For one thread.
 */
final class Hearing {
  private final Holdings held;
  private final Prefixes prefixes;
  private final Map<Sighting, Frontier> frontiers = new HashMap<>();

  Hearing(Holdings held) {
    this.held = held;
    this.prefixes = new Prefixes(held);
  }

  /** The frontier that an inventory seems to list. */
  private Frontier frontierOf(Sighting sighting) {
    return frontiers.computeIfAbsent(sighting, _ -> sighting.frontier(prefixes));
  }

  /** Whether all of them are true. Each remembers its own outcome. */
  boolean confirms(List<Sighting> sightings) {
    List<Sighting> toHash = new ArrayList<>();
    for (Sighting sighting : sightings) {
      if (!sighting.unchecked()) {
        continue;
      }
      if (!isPlausible(sighting)) {
        sighting.judge(false);
      } else if (Arrays.equals(sighting.sizes(), held.sizes())
          && frontierOf(sighting).equals(held.frontier())) {
        judge(sighting, held.frontier().root());
      } else {
        toHash.add(sighting);
      }
    }
    List<Hash> roots = StateRoots.of(toHash.stream().map(this::frontierOf).toList());
    for (int i = 0; i < roots.size(); i++) {
      judge(toHash.get(i), roots.get(i));
    }
    return sightings.stream().noneMatch(Sighting::refuted);
  }

  private boolean isPlausible(Sighting sighting) {
    try {
      return sighting.plausible(held.roster(), frontierOf(sighting));
    } catch (MalformedException _) {
      return false;
    }
  }

  private static void judge(Sighting sighting, Hash stateRoot) {
    sighting.judge(stateRoot.equals(sighting.inventory().stateRoot()));
  }
}
