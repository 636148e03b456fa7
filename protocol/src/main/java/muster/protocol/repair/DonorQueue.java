package muster.protocol.repair;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.LongPredicate;
import muster.protocol.link.Budget;
import muster.protocol.link.Peer;
import muster.protocol.link.Weather;
import muster.protocol.node.Effect;
import muster.protocol.node.Turn;
import muster.protocol.wire.Lane;
import muster.protocol.wire.PeerMessage.Pull;
import muster.protocol.wire.Want;
import muster.protocol.wire.Wire;

/**
 * Lets answers to pulls out no faster than the uplink and the CPU have room for beside live
 * traffic. The limit is for all askers together, however many hubs return at once.
 */
public final class DonorQueue {
  private static final double MIN_BYTES_PER_SECOND = 16e3;
  private static final double START_BYTES_PER_SECOND = 1e6;
  private static final double MAX_BYTES_PER_SECOND = 1e9;
  private static final double GROWTH = 1.25;

  /** A link this short is likely to be wide, and soon shows it if it is not. */
  private static final double NEAR_GROWTH = 3;

  /** Every peer pulls what a full link is slow to push, and answering them all would jam it. */
  private static final double FULL_LINK_SHARE = 0.05;

  private static final int BUSY_LAG_MILLIS = 4;

  /** Serving this much takes about 1% of a core, so a hub that lags even then has another cause. */
  private static final double BUSY_BYTES_PER_SECOND = 5e6;

  /** By then the asker has turned to another hub. */
  private static final long STALE_MILLIS = 10_000;

  /** Small repairs keep live reads fresh, so they may borrow this far ahead. */
  private static final long LIVE_CREDIT_MILLIS = 1_000;

  private record Waiting(Peer peer, Pull pull, long atMillis) {}

  private final Weather weather;
  private final LongPredicate pushing;
  private final Turn turn;
  private final Budget budget;
  private final Deque<Waiting> waiting = new ArrayDeque<>();
  private final Handouts handouts = new Handouts();
  private long adjustedAtMillis;
  private boolean heldBack;

  /** {@code pushing} names the logs that every hub is about to be sent anyway. */
  public DonorQueue(Weather weather, LongPredicate pushing, Turn turn) {
    this.pushing = pushing;
    this.weather = weather;
    this.turn = turn;
    this.budget = new Budget(START_BYTES_PER_SECOND, 100, turn.millis());
    this.adjustedAtMillis = turn.millis();
  }

  public void offer(Peer peer, Pull asked) {
    if (!peer.partner()) {
      return;
    }
    List<Want> wants = new ArrayList<>(asked.wants());
    wants.removeIf(want -> Handouts.counts(want) && pushing.test(want.unit()));
    boolean bulk = asked.lane() == Lane.BULK;
    List<Want> granted = bulk ? handouts.grant(peer.hub(), wants, turn.millis()) : wants;
    Pull pull = new Pull(asked.id(), asked.lane(), asked.maxBytes(), granted);
    if (granted.isEmpty()) {
      turn.emit(new Effect.Serve(peer.hub(), new Pull(pull.id(), Lane.LIVE, 0, granted)));
    } else if (!bulk && budget.debtMillis(turn.millis()) < LIVE_CREDIT_MILLIS) {
      serve(peer, pull);
    } else {
      queue(peer, pull);
    }
  }

  public boolean isBusy() {
    return heldBack || !waiting.isEmpty();
  }

  public long dueAtMillis() {
    return waiting.isEmpty() ? Long.MAX_VALUE : turn.millis() + budget.debtMillis(turn.millis());
  }

  public void drain() {
    while (!waiting.isEmpty() && budget.debtMillis(turn.millis()) == 0) {
      Waiting next = waiting.removeFirst();
      if (next.peer().direct() && turn.millis() - next.atMillis() < STALE_MILLIS) {
        serve(next.peer(), next.pull());
      }
    }
    heldBack |= !waiting.isEmpty();
  }

  public void tick() {
    if (turn.millis() - adjustedAtMillis >= 50 + 2 * weather.roundTripMillis()) {
      adjustedAtMillis = turn.millis();
      double rate = budget.perSecond();
      if (weather.uplinkCongested()) {
        rate = Math.min(0.7 * rate, FULL_LINK_SHARE * weather.train().bytesPerSecond());
      } else if (weather.lagMillis() >= BUSY_LAG_MILLIS && rate >= BUSY_BYTES_PER_SECOND) {
        rate = Math.max(BUSY_BYTES_PER_SECOND, rate * 0.8);
      } else if (heldBack || rate < START_BYTES_PER_SECOND) {
        rate *= weather.isNear() ? NEAR_GROWTH : GROWTH;
      } else {
        // What the link bore a while ago says little about now.
        rate = Math.max(START_BYTES_PER_SECOND, rate * 0.98);
      }
      budget.setPerSecond(Math.clamp(rate, MIN_BYTES_PER_SECOND, MAX_BYTES_PER_SECOND));
      heldBack = false;
    }
  }

  private void queue(Peer peer, Pull pull) {
    List<Waiting> own = waiting.stream().filter(each -> each.peer().equals(peer)).toList();
    if (own.size() == Wire.MAX_PULLS) {
      // Its asker is the likeliest to have given up.
      waiting.remove(own.getFirst());
    }
    waiting.add(new Waiting(peer, pull, turn.millis()));
    drain();
  }

  private void serve(Peer peer, Pull pull) {
    budget.spend(pull.maxBytes() / (pull.lane() == Lane.LIVE ? 8.0 : 2.0), turn.millis());
    turn.emit(new Effect.Serve(peer.hub(), pull));
  }
}
