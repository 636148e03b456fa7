package muster.protocol.view;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import muster.proof.crypto.Hash;
import muster.proof.log.Entry;
import muster.proof.log.Sizes;
import muster.proof.log.StateRoots;
import muster.proof.log.StateTree;
import muster.proof.log.UnitId;
import org.jspecify.annotations.Nullable;

/**
 * Checks inventories against what the hub holds, by hashing where they differ from it. Those that
 * are checked together share most of the work. Each must have {@link ReceivedInventory#gaps}
 * against the holdings. For one thread.
 */
final class InventoryVerifier {
  private final Holdings held;

  /** The last ones found, by the low bits of their sizes. Many inventories list each. */
  private final @Nullable Entry[] prefixes = new Entry[256];

  InventoryVerifier(Holdings held) {
    this.held = held;
  }

  /** Whether all of them are true. Each remembers its own outcome. */
  boolean confirms(List<ReceivedInventory> inventories) {
    List<ReceivedInventory> alike = new ArrayList<>();
    List<ReceivedInventory> others = new ArrayList<>();
    for (ReceivedInventory received : inventories) {
      if (!received.unchecked()) {
        continue;
      }
      if (received.plausible(held)) {
        (hasOurShape(received) ? alike : others).add(received);
      } else {
        received.judge(false);
      }
    }
    if (!alike.isEmpty()) {
      judge(alike, held.withTree(tree -> rootsOf(alike, tree)));
    }
    judge(others, StateRoots.of(others.stream().map(other -> other.frontier(held)).toList()));
    return inventories.stream().noneMatch(ReceivedInventory::refuted);
  }

  /** Whether its frontier has the same unit as ours at each place. */
  private boolean hasOurShape(ReceivedInventory received) {
    return received.sizes().count() == held.count()
        && received.spelled().keySet().containsAll(held.forked())
        && received.spelled().entrySet().stream()
            .allMatch(log ->
                log.getValue().size() == held.entryCountAt(log.getKey())
                    && log.getValue().stream()
                        .allMatch(entry -> entry.unit() == held.unitAt(log.getKey())));
  }

  private List<Hash> rootsOf(List<ReceivedInventory> inventories, StateTree tree) {
    Sizes[] sizes = inventories.stream().map(ReceivedInventory::sizes).toArray(Sizes[]::new);
    List<Map<Integer, Entry>> spelled =
        inventories.stream().map(each -> spelledByPlace(each, tree)).toList();
    BitSet ordinals = new BitSet();
    Arrays.stream(sizes).forEach(each -> ordinals.or(each.differences(held.sizes())));
    BitSet varying = new BitSet();
    ordinals.stream().forEach(ordinal -> varying.set(tree.placeOf(held.unitAt(ordinal))));
    spelled.forEach(entries -> entries.keySet().forEach(varying::set));
    return StateRoots.of(
        tree,
        varying,
        sizes.length,
        (inventory, place) -> {
          Entry told = spelled.get(inventory).isEmpty() ? null : spelled.get(inventory).get(place);
          return told != null ? told : prefixOf(tree.get(place), sizes[inventory]);
        });
  }

  private Map<Integer, Entry> spelledByPlace(ReceivedInventory received, StateTree tree) {
    Map<Integer, Entry> byPlace = new HashMap<>();
    for (int ordinal : received.spelled().keySet()) {
      int place = tree.placeOf(held.unitAt(ordinal));
      for (Entry entry : received.entriesAt(held, ordinal)) {
        byPlace.put(place++, entry);
      }
    }
    return byPlace;
  }

  private Entry prefixOf(Entry whole, Sizes listed) {
    int ordinal = UnitId.ordinal(whole.unit());
    long size = listed.get(ordinal);
    int slot = (int) (size & (prefixes.length - 1));
    Entry prefix = size == whole.size() ? whole : prefixes[slot];
    if (prefix == null || prefix.size() != size || prefix.unit() != whole.unit()) {
      prefix = Objects.requireNonNull(held.prefixAt(ordinal, size));
      prefixes[slot] = prefix;
    }
    return prefix;
  }

  private static void judge(List<ReceivedInventory> inventories, List<Hash> stateRoots) {
    for (int i = 0; i < stateRoots.size(); i++) {
      ReceivedInventory received = inventories.get(i);
      received.judge(stateRoots.get(i).equals(received.inventory().stateRoot()));
    }
  }
}
