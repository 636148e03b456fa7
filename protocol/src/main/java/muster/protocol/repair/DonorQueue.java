package muster.protocol.repair;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.LongPredicate;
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
  /** By then the asker has turned to another hub. */
  private static final long STALE_MILLIS = 10_000;

  /**
   * Small repairs keep live reads fresh, so they may borrow this far ahead. Further ones are
   * dropped, since late answers would teach the askers to wait when other hubs could serve them.
   */
  private static final long LIVE_CREDIT_MILLIS = 1_000;

  private record Waiting(Peer peer, Pull pull, long atMillis) {}

  private final LongPredicate pushing;
  private final Turn turn;

  /** Apart from catch-ups, since proofs wait for the repairs of hubs that are nearly level. */
  private final DonorPace repairs;

  private final DonorPace catchUps;
  private final Deque<Waiting> waiting = new ArrayDeque<>();
  private final Handouts handouts = new Handouts();

  /** {@code pushing} names the logs that every hub is about to be sent anyway. */
  public DonorQueue(Weather weather, LongPredicate pushing, Turn turn) {
    this.pushing = pushing;
    this.turn = turn;
    this.repairs = new DonorPace(false, weather, turn);
    this.catchUps = new DonorPace(true, weather, turn);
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
    } else if (bulk) {
      queue(peer, pull);
    } else if (paceFor(peer).debtMillis() < LIVE_CREDIT_MILLIS) {
      serve(peer, pull);
    } else {
      paceFor(peer).noteHeldBack();
    }
  }

  public boolean isBusy() {
    return !waiting.isEmpty();
  }

  public long dueAtMillis() {
    long dueAtMillis = Long.MAX_VALUE;
    for (Waiting each : waiting) {
      dueAtMillis = Math.min(dueAtMillis, turn.millis() + paceFor(each.peer()).debtMillis());
    }
    return dueAtMillis;
  }

  public void drain() {
    for (var each = waiting.iterator(); each.hasNext(); ) {
      Waiting next = each.next();
      if (paceFor(next.peer()).debtMillis() > 0) {
        paceFor(next.peer()).noteHeldBack();
      } else {
        each.remove();
        if (next.peer().direct() && turn.millis() - next.atMillis() < STALE_MILLIS) {
          serve(next.peer(), next.pull());
        }
      }
    }
  }

  public void tick(double liveBytesPerSecond) {
    repairs.tick(liveBytesPerSecond);
    catchUps.tick(liveBytesPerSecond);
  }

  private DonorPace paceFor(Peer peer) {
    return peer.farBehind() ? catchUps : repairs;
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
    DonorPace pace = paceFor(peer);
    // An asker leaves room for more than it expects.
    int bytes = pull.maxBytes() / (pull.lane() == Lane.LIVE ? 8 : 2);
    boolean trimmed = pull.lane() == Lane.BULK && bytes > pace.burstBytes();
    if (trimmed) {
      pace.noteHeldBack();
    }
    int maxBytes = trimmed ? pace.burstBytes() : pull.maxBytes();
    pace.spend(Math.min(bytes, maxBytes));
    turn.emit(
        new Effect.Serve(peer.hub(), new Pull(pull.id(), pull.lane(), maxBytes, pull.wants())));
  }
}
