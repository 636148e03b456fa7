package muster.protocol.repair;

import java.util.List;
import muster.proof.log.UnitId;
import muster.protocol.inventory.Witnesses;
import muster.protocol.replica.Damage;
import muster.protocol.view.ReceivedInventory;
import muster.protocol.wire.RecordPart;
import muster.protocol.wire.Want;
import org.jspecify.annotations.Nullable;

/**
 * Who can give what of the {@link LargeRecords}, in one round of asking.
 *
 * @param donors those that are answering, the best first
 * @param pressed whether the disk takes only the roster and good copies of damaged records
 */
record PartRound(
    List<PullSource> donors,
    Needs needs,
    Witnesses witnesses,
    List<Damage> damage,
    boolean pressed,
    Asker asker,
    long nowMillis) {
  /** Sends a pull. */
  interface Asker {
    void ask(PullSource donor, Want want, RecordPart.Start start);
  }

  /** What a donor could give next of a log, if anything. */
  @Nullable Want wantOf(PullSource donor, long unit) {
    ReceivedInventory offer = witnesses.of(donor.peer.hub()).newest();
    int ordinal = UnitId.ordinal(unit);
    if (offer == null || donor.declinedLogs(nowMillis).get(ordinal)) {
      return null;
    }
    for (Want want : needs.particular(offer, donor, damage, !pressed)) {
      if (want.unit() == unit) {
        return want;
      }
    }
    long listed = needs.lacking(offer).get(ordinal) ? offer.sizeAt(ordinal) : 0;
    long size = Math.max(listed, donor.offeredSize(unit, nowMillis));
    return size == 0 || pressed ? null : needs.next(unit, size, donor.partBytes, 0, donor);
  }
}
