package muster.lab.sim;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import muster.proof.claim.Manifest;
import muster.proof.crypto.Hash;
import muster.proof.log.Entry;
import muster.proof.log.Head;
import muster.protocol.view.Holdings;
import muster.protocol.view.HubView;
import muster.protocol.view.ReceivedInventory;
import muster.protocol.wire.HubMessage;
import muster.protocol.wire.Message;
import muster.protocol.wire.PeerMessage;
import org.jspecify.annotations.Nullable;

/**
 * Holds each inventory of one run of a hub to every valid head that it has signed for, and all that
 * it held when its standing changed. One that lists less seldom happens to make a claim false.
 */
final class ListingCheck {
  private static final Manifest NONE = new Manifest(List.of(), List.of());

  private final int hub;
  private final Predicate<Head> valid;
  private final Map<Hash, Manifest> manifests = new HashMap<>();
  private final Map<Long, Long> unitsBySession = new HashMap<>();

  /** By unit, the least size that the next inventory may list. */
  private final Map<Long, Long> owed = new HashMap<>();

  private @Nullable HubView last;
  private long checkedCounter;

  ListingCheck(int hub, Predicate<Head> valid) {
    this.valid = valid;
    this.hub = hub;
  }

  void fromPeer(Message message) {
    switch (message) {
      case PeerMessage.Routed routed -> fromPeer(routed.message());
      case PeerMessage.Bundle bundle when !bundle.entries().isEmpty() ->
          manifests.put(bundle.manifest().root(), bundle.manifest());
      default -> {}
    }
  }

  void toPeer(Message message) {
    if (message instanceof PeerMessage.Routed routed && routed.path().getFirst() == hub) {
      toPeer(routed.message());
    } else if (message instanceof PeerMessage.BundleReceipt signed) {
      Manifest manifest = manifests.getOrDefault(signed.manifest(), NONE);
      List<Entry> entries = manifest.entries();
      List<Head> heads = manifest.heads();
      for (int index = 0; index < entries.size(); index++) {
        if (signed.receipt().covers(index)
            && (index >= heads.size() || valid.test(heads.get(index)))) {
          owe(entries.get(index).unit(), entries.get(index).size());
        }
      }
    }
  }

  void opened(long session, long unit) {
    unitsBySession.put(session, unit);
  }

  void toUnit(long session, Message message) {
    if (message instanceof HubMessage.Receipts given
        && given.receipts().stream().anyMatch(receipt -> receipt.hub() == hub)) {
      owe(Objects.requireNonNull(unitsBySession.get(session)), given.size());
    }
  }

  void published(HubView view) {
    if (view.standing().lost() || hasNewDeclaredLoss(view)) {
      owed.clear();
    } else if (last != null && !last.standing().equals(view.standing())) {
      last.holdings().frontier().entries().forEach(entry -> owe(entry.unit(), entry.size()));
    }
    last = view;
    ReceivedInventory own = view.witnesses().get(hub).newest();
    if (own == null || own.inventory().counter() == checkedCounter) {
      return;
    }
    checkedCounter = own.inventory().counter();
    Holdings held = view.holdings();
    for (int ordinal = 1; ordinal < held.count(); ordinal++) {
      long unit = held.unitAt(ordinal);
      if (own.sizeAt(ordinal) < owed.getOrDefault(unit, 0L)) {
        throw new BrokenPromise(
            "h%d lists %d records of log %d, and has answered for %d"
                .formatted(hub, own.sizeAt(ordinal), unit, owed.get(unit)));
      }
      // What is listed beyond the holdings is unchecked, and may be taken back.
      owe(unit, Math.min(own.sizeAt(ordinal), held.sizeAt(ordinal)));
    }
  }

  private void owe(long unit, long size) {
    owed.merge(unit, size, Math::max);
  }

  /** Until it settles after a forced change, a hub may sign a loss notice without being lost. */
  private boolean hasNewDeclaredLoss(HubView view) {
    HubView before = last;
    return before != null
        && view.standing().settledEpoch() < view.roster().lastForcedEpoch()
        && view.standing().notices().stream()
            .anyMatch(notice -> notice.hub() == hub && !before.standing().lists(notice));
  }
}
