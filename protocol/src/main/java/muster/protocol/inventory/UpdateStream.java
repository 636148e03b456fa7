package muster.protocol.inventory;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import muster.proof.claim.Inventory;
import muster.proof.codec.Bytes;
import muster.proof.codec.Encoder;
import muster.proof.log.Entry;
import muster.proof.log.Sizes;
import muster.protocol.link.Peer;
import muster.protocol.view.Echo;
import muster.protocol.view.Holdings;
import muster.protocol.wire.PeerMessage;
import org.jspecify.annotations.Nullable;

/** The updates to one peer: what it was last told, and which logs it wants spelled out. */
final class UpdateStream {
  private static final long EXPLAIN_FOR_MILLIS = 4_000;

  private final Map<Long, Long> explainUntilMillis = new TreeMap<>();
  private final Map<Integer, List<Entry>> spelled = new HashMap<>();
  private long session = -1;
  private long counter;
  private @Nullable Holdings told;
  private long sentAtMillis = Long.MIN_VALUE / 2;
  private boolean spellAll;

  /** When it last had an update outside the rounds to all peers. */
  long extraAtMillis = Long.MIN_VALUE / 2;

  long sentAtMillis() {
    return sentAtMillis;
  }

  /** Of the last inventory that was sent, or 0. */
  long counter() {
    return counter;
  }

  void explain(List<Long> units, Holdings held, long nowMillis) {
    for (long unit : units) {
      if (held.ordinalOf(unit) >= 0) {
        explainUntilMillis.put(unit, nowMillis + EXPLAIN_FOR_MILLIS);
      }
    }
  }

  void spellAll() {
    spellAll = true;
  }

  /**
   * The update of an inventory for this peer.
   *
   * @param growths the growth since each base, which most peers share
   */
  PeerMessage.InventoryUpdate update(
      Peer peer,
      Inventory inventory,
      Holdings held,
      Echo echo,
      Map<Long, Bytes> growths,
      long nowMillis) {
    Holdings from = told;
    if (from == null || session != peer.session() || !from.roster().equals(held.roster())) {
      from = null;
      counter = 0;
      spelled.clear();
    }
    Sizes before = from == null ? Sizes.of(new long[held.count()]) : from.sizes();
    Bytes growth = growths.computeIfAbsent(counter, _ -> growth(before, held.sizes()));
    PeerMessage.InventoryUpdate update =
        new PeerMessage.InventoryUpdate(inventory, counter, growth, toSpell(held, nowMillis), echo);
    session = peer.session();
    counter = inventory.counter();
    told = held;
    sentAtMillis = nowMillis;
    return update;
  }

  private List<Entry> toSpell(Holdings held, long nowMillis) {
    if (!spellAll && held.forked().isEmpty() && explainUntilMillis.isEmpty()) {
      return List.of();
    }
    explainUntilMillis.values().removeIf(until -> until < nowMillis);
    Set<Integer> ordinals = new TreeSet<>(held.forked());
    explainUntilMillis.keySet().forEach(unit -> ordinals.add(held.ordinalOf(unit)));
    ordinals.remove(-1);
    if (spellAll) {
      IntStream.range(0, held.count()).forEach(ordinals::add);
      spellAll = false;
    }
    spelled.keySet().retainAll(ordinals);
    List<Entry> entries = new ArrayList<>();
    for (int ordinal : ordinals) {
      List<Entry> now = held.entriesAt(ordinal);
      if (!now.equals(spelled.put(ordinal, now))) {
        entries.addAll(now);
      }
    }
    return entries;
  }

  private static Bytes growth(Sizes before, Sizes after) {
    Encoder out = new Encoder();
    after.writeGrowth(before, out);
    return Bytes.of(out.toByteArray());
  }
}
