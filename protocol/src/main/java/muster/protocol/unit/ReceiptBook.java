package muster.protocol.unit;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.IntConsumer;
import muster.proof.claim.Copies;
import muster.proof.claim.Manifest;
import muster.proof.claim.Receipt;
import muster.proof.claim.ReceiptTally;
import muster.proof.claim.Standing;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.log.Entry;
import muster.proof.roster.HubInfo;
import muster.proof.roster.Roster;
import muster.protocol.wire.HubMessage.Receipts;

/**
 * The receipts that a unit has checked for one branch of its log. A receipt covers every earlier
 * record too, so only each hub's furthest is kept, whichever manifest and link it came by.
 */
final class ReceiptBook {
  private final SharedChecks checks;
  private final Map<Integer, Held> byHub = new HashMap<>();

  private record Held(long size, Standing standing) {}

  ReceiptBook(SharedChecks checks) {
    this.checks = checks;
  }

  /**
   * Checks receipts against the unit's own entry at that size, until the entry is saved.
   *
   * @param leaf that entry, as the manifest must list it
   * @param doubt told each hub whose receipt has a bad signature
   * @return whether any was new and valid
   */
  boolean add(
      Receipts message,
      Entry own,
      Hash leaf,
      Map<Hash, Standing> standings,
      Roster roster,
      IntConsumer doubt) {
    Hash manifestRoot;
    try {
      manifestRoot = Manifest.rootOf(leaf, message.index(), message.count(), message.path());
    } catch (MalformedException e) {
      return false;
    }
    synchronized (checks.lockOf(manifestRoot)) {
      return addUnder(manifestRoot, message, own, standings, roster, doubt);
    }
  }

  private boolean addUnder(
      Hash manifestRoot,
      Receipts message,
      Entry own,
      Map<Hash, Standing> standings,
      Roster roster,
      IntConsumer doubt) {
    boolean added = false;
    long holders = byHub.values().stream().filter(held -> held.size >= own.size()).count();
    for (Receipt receipt : message.receipts()) {
      Standing standing = standings.get(receipt.standing());
      HubInfo hub = roster.hub(receipt.hub());
      if (standing == null || hub == null || !receipt.covers(message.index())) {
        continue;
      }
      Held offered = new Held(own.size(), standing);
      if (!isNews(receipt.hub(), offered)) {
        continue;
      }
      if (!checks.verifies(receipt, roster.cluster(), hub.key(), manifestRoot)) {
        doubt.accept(hub.id());
      } else {
        byHub.put(receipt.hub(), offered);
        added = true;
        if (++holders >= roster.quorum().receipts() && copies(own.size(), roster).saved()) {
          break;
        }
      }
    }
    return added;
  }

  /** How many receipts count for the first {@code size} records. */
  Copies copies(long size, Roster roster) {
    Map<Integer, Standing> holders = HashMap.newHashMap(byHub.size());
    byHub.forEach((hub, held) -> {
      if (held.size >= size) {
        holders.put(hub, held.standing);
      }
    });
    return ReceiptTally.count(roster, holders);
  }

  /** The largest size that is saved, given that {@code known} is. */
  long saved(long known, Roster roster) {
    TreeSet<Long> sizes = new TreeSet<>();
    for (Held held : byHub.values()) {
      if (held.size > known) {
        sizes.add(held.size);
      }
    }
    for (long size : sizes.descendingSet()) {
      if (copies(size, roster).saved()) {
        return size;
      }
    }
    return known;
  }

  private boolean isNews(int hub, Held offered) {
    Held held = byHub.get(hub);
    return held == null
        || held.size < offered.size
        || (held.size == offered.size && !held.standing.hash().equals(offered.standing.hash()));
  }
}
