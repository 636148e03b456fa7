package muster.lab.lie;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import muster.proof.claim.Inventory;
import muster.proof.codec.Bytes;
import muster.proof.codec.Deltas;
import muster.proof.codec.Encoder;
import muster.proof.log.Entry;
import muster.proof.log.Sizes;
import muster.protocol.replica.Branch;
import muster.protocol.view.Holdings;
import muster.protocol.view.HubView;
import muster.protocol.wire.PeerMessage.InventoryUpdate;

/**
 * Shows some logs as they were when a lie began, in the hub's reads and in inventories that are
 * freshly and validly signed. The hub goes on storing those logs, and giving receipts for them.
 */
final class FrozenLogs {
  private static final int MAX_REMEMBERED_INVENTORIES = 256;

  private record Forgery(Inventory inventory, Holdings shown) {}

  private final Liar liar;
  private final Map<Integer, List<Branch>> frozenByOrdinal = new HashMap<>();
  private final NavigableMap<Long, Forgery> forgedByCounter = new TreeMap<>();
  private Lies followed = Lies.NONE;

  FrozenLogs(Liar liar) {
    this.liar = liar;
  }

  /** Freezes the logs that these lies have begun to cover, and thaws those that they have left. */
  void follow(Lies lies, Holdings held) {
    if (!lies.equals(followed)) {
      followed = lies;
      frozenByOrdinal.keySet().removeIf(ordinal -> !lies.freezes(ordinal));
      for (int ordinal = 0; ordinal < held.count(); ordinal++) {
        if (lies.freezes(ordinal)) {
          frozenByOrdinal.putIfAbsent(ordinal, held.branchesAt(ordinal));
        }
      }
    }
  }

  HubView shown(HubView view) {
    var heard = new HashMap<>(view.heard());
    heard.keySet().removeAll(followed.omitted());
    return new HubView(
        view.hub(),
        view.enrolled(),
        view.storingRoster(),
        shown(view.holdings()),
        view.standing(),
        view.writable(),
        view.witnesses(),
        view.own(),
        heard,
        view.sync());
  }

  private Holdings shown(Holdings held) {
    List<List<Branch>> logs = new ArrayList<>(held.count());
    long[] sizes = new long[held.count()];
    for (int ordinal = 0; ordinal < sizes.length; ordinal++) {
      logs.add(frozenByOrdinal.getOrDefault(ordinal, held.branchesAt(ordinal)));
      sizes[ordinal] = logs.getLast().stream().mapToLong(Branch::size).max().orElse(0);
    }
    List<Integer> forked = held.forked().stream().filter(i -> logs.get(i).size() > 1).toList();
    return new Holdings(
        held.roster(),
        held.rosterBranches(),
        held.rosterForked(),
        logs,
        Sizes.of(sizes),
        forked,
        held.version());
  }

  /** The report to send in place of the hub's true one. */
  InventoryUpdate forge(InventoryUpdate real, Holdings held) {
    Forgery forgery =
        forgedByCounter.computeIfAbsent(
            real.inventory().counter(), _ -> forge(real.inventory().fields(), shown(held)));
    Forgery base = forgedByCounter.get(real.base());
    if (forgedByCounter.size() > MAX_REMEMBERED_INVENTORIES) {
      forgedByCounter.pollFirstEntry();
    }
    Holdings shown = forgery.shown();
    long[] growth = new long[shown.count()];
    Arrays.setAll(
        growth,
        ordinal -> shown.sizeAt(ordinal) - (base == null ? 0 : base.shown().sizeAt(ordinal)));
    Encoder packed = new Encoder();
    Deltas.write(packed, growth);
    return new InventoryUpdate(
        forgery.inventory(),
        base == null ? 0 : real.base(),
        Bytes.of(packed.toByteArray()),
        spelled(real, shown),
        real.echo());
  }

  private Forgery forge(Inventory.Fields real, Holdings shown) {
    Inventory.Fields forged =
        new Inventory.Fields(
            real.hub(),
            real.counter(),
            real.boot(),
            real.diskMark(),
            real.nonce(),
            real.timeMillis(),
            real.standing(),
            shown.frontier().root(),
            real.previous(),
            real.echoCount(),
            real.echoRoot());
    return new Forgery(Inventory.sign(liar.cluster(), liar.key(), forged), shown);
  }

  private static List<Entry> spelled(InventoryUpdate real, Holdings shown) {
    Set<Long> asked = real.spelled().stream().map(Entry::unit).collect(Collectors.toSet());
    List<Entry> entries = new ArrayList<>();
    for (int ordinal = 0; ordinal < shown.count(); ordinal++) {
      if (asked.contains(shown.unitAt(ordinal)) || shown.branchesAt(ordinal).size() > 1) {
        entries.addAll(shown.entriesAt(ordinal));
      }
    }
    return entries;
  }
}
