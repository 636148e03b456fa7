package muster.protocol.standing;

import java.util.List;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import muster.proof.claim.LossNotice;
import muster.proof.claim.Standing;
import muster.proof.log.Entry;
import muster.protocol.view.Coverage;
import muster.protocol.view.Holdings;
import muster.protocol.view.ReceivedInventory;
import muster.protocol.view.WitnessLog;

/** Those of the inventories that a hub has which are {@code usable}. */
record HeardInventories(Holdings held, List<WitnessLog> logs, Predicate<ReceivedInventory> usable)
    implements HandOverRule.Inventories {
  /** All but those of disks that have been lost since. */
  static HeardInventories of(Holdings held, List<WitnessLog> logs, List<LossNotice> notices) {
    return new HeardInventories(
        held,
        logs,
        received ->
            notices.stream()
                .filter(notice -> notice.hub() == received.hub())
                .allMatch(received.standing()::lists));
  }

  HeardInventories only(Predicate<ReceivedInventory> also) {
    return new HeardInventories(held, logs, usable.and(also));
  }

  @Override
  public boolean signed(BiPredicate<Integer, Standing> admitted, int needed) {
    return logs.stream()
            .map(WitnessLog::newest)
            .filter(Objects::nonNull)
            .filter(newest -> admitted.test(newest.hub(), newest.standing()) && usable.test(newest))
            .filter(newest -> newest.statement().verifies(held.roster()))
            .count()
        >= needed;
  }

  @Override
  public boolean covered(BiPredicate<Integer, Standing> admitted, int needed) {
    return coveredBy(received -> admitted.test(received.hub(), received.standing()), needed);
  }

  @Override
  public boolean awaits(Entry entry) {
    return held.awaits(entry);
  }

  /** Revoked logs are no exception, since a cut-off can move up again. */
  boolean coveredBy(Predicate<ReceivedInventory> admitted, int needed) {
    return Coverage.confirmed(held, logs, admitted.and(usable), needed, Coverage.Extent.WHOLE_LOGS)
        != null;
  }
}
