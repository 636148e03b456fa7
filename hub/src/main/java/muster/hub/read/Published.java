package muster.hub.read;

import java.util.function.Supplier;
import muster.protocol.Moment;
import muster.protocol.prove.Isolation;
import muster.protocol.prove.Reasons;
import muster.protocol.view.HubView;

/**
 * The hub's newest view.
 *
 * @param era rises whenever a fault of the hub begins or ends. A proof from an earlier era is
 *     withdrawn, since the hub may no longer hold what it lists.
 */
record Published(HubView view, long era, Moment eraBegan) {
  Published then(HubView next, Supplier<Moment> clock) {
    boolean sameFaults = Reasons.faultsOf(next).equals(Reasons.faultsOf(view));
    return sameFaults
        ? new Published(next, era, eraBegan)
        : new Published(next, era + 1, clock.get());
  }

  /** For how long something has kept the hub from proving that it cannot end by itself. */
  long blockedMillis(Moment now) {
    boolean needsAuthority =
        Reasons.faultsOf(view).stream().anyMatch(Reasons.Fault::needsAuthority);
    return Math.max(
        needsAuthority ? now.millis() - eraBegan.millis() : 0,
        Isolation.of(view, now).provingMillis());
  }
}
