package muster.protocol.view;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.log.Frontier;
import muster.proof.log.StateRoots;

/**
 * Checks inventories against what the hub holds. Those that are checked together share most of the
 * work. Each must have {@link ReceivedInventory#gaps} against the holdings. For one thread.
 */
final class InventoryVerifier {
  private final Holdings held;
  private final Prefixes prefixes;
  private final Map<ReceivedInventory, Frontier> frontiers = new HashMap<>();

  InventoryVerifier(Holdings held) {
    this.held = held;
    this.prefixes = new Prefixes(held);
  }

  /** The frontier that an inventory seems to list. */
  private Frontier frontierOf(ReceivedInventory received) {
    return frontiers.computeIfAbsent(received, _ -> received.frontier(prefixes));
  }

  /** Whether all of them are true. Each remembers its own outcome. */
  boolean confirms(List<ReceivedInventory> inventories) {
    List<ReceivedInventory> toHash = new ArrayList<>();
    for (ReceivedInventory received : inventories) {
      if (!received.unchecked()) {
        continue;
      }
      if (!isPlausible(received)) {
        received.judge(false);
      } else if (received.sizes().differences(held.sizes()).isEmpty()
          && frontierOf(received).equals(held.frontier())) {
        judge(received, held.frontier().root());
      } else {
        toHash.add(received);
      }
    }
    List<Hash> roots = StateRoots.of(toHash.stream().map(this::frontierOf).toList());
    for (int i = 0; i < roots.size(); i++) {
      judge(toHash.get(i), roots.get(i));
    }
    return inventories.stream().noneMatch(ReceivedInventory::refuted);
  }

  private boolean isPlausible(ReceivedInventory received) {
    try {
      return received.plausible(held.roster(), frontierOf(received));
    } catch (MalformedException _) {
      return false;
    }
  }

  private static void judge(ReceivedInventory received, Hash stateRoot) {
    received.judge(stateRoot.equals(received.inventory().stateRoot()));
  }
}
