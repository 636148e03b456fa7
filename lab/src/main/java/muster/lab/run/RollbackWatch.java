package muster.lab.run;

import java.lang.System.Logger;
import java.util.List;
import muster.lab.rig.Meters;
import muster.lab.rig.Meters.Meter;
import muster.protocol.Moment;
import muster.protocol.node.Effect;
import muster.protocol.node.Event;
import muster.protocol.node.Node;
import muster.protocol.view.HubView;

/**
 * Says in a hub's log if it starts with fewer records than it had made durable. A copy of its disk
 * need not lack any: on a slow machine the hub may sync nothing between the copy and the restart.
 */
final class RollbackWatch implements Node {
  static final String ROLLED_BACK = "The scenario has taken back records that this hub held";

  private final Node node;
  private final Meters meters;
  private boolean started;

  RollbackWatch(Node node, Meters meters) {
    this.node = node;
    this.meters = meters;
  }

  @Override
  public List<Effect> handle(Event event, Moment now) {
    List<Effect> effects = node.handle(event, now);
    for (Effect effect : effects) {
      if (effect instanceof Effect.Publish(HubView view)) {
        holds(view.holdings().records());
      }
    }
    return effects;
  }

  private void holds(long records) {
    long lacking = meters.get(Meter.HELD_RECORDS) - records;
    if (!started && lacking > 0) {
      System.getLogger("muster.lab").log(Logger.Level.INFO, ROLLED_BACK + ": " + lacking);
    }
    started = true;
    meters.set(Meter.HELD_RECORDS, records);
  }
}
