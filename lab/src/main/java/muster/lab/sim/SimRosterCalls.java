package muster.lab.sim;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import muster.hub.transfer.Exporter;
import muster.hub.transfer.Introducer;
import muster.io.transfer.SignedRoster;
import muster.proof.crypto.VerifyingKey;
import muster.proof.roster.HubInfo;
import muster.proof.roster.Roster;
import muster.protocol.standing.RosterExchange;
import muster.protocol.standing.RosterExchange.Call;
import muster.protocol.view.HubView;

/** Carries out a hub's {@link RosterExchange} on the simulated network, until the power is cut. */
final class SimRosterCalls {
  private static final long MAX_CALL_MICROS = 600_000;
  private static final long MAX_TIMEOUT_MICROS = 15_000_000;
  private static final long MAX_REDIAL_MILLIS = 10_000;

  private final SimHub hub;
  private final SimWorld world;
  private final VerifyingKey key;
  private final RandomGenerator random;
  private final RosterExchange exchange;
  private final Map<HubInfo, Long> redialAtMillis = new HashMap<>();

  SimRosterCalls(SimHub hub) {
    this.hub = hub;
    this.world = hub.world;
    this.key = hub.key().verifyingKey();
    this.random = new SplittableRandom(hub.now().monotonicNanos());
    this.exchange = new RosterExchange(random, hub.now().millis());
  }

  /** The longest that a hub can take to call one of so many former hubs. */
  static long longestWaitMillis(int formerHubs) {
    return RosterExchange.PAUSE_AFTER_ANSWER_MILLIS
        + MAX_TIMEOUT_MICROS / 1000
        + 2L * formerHubs * RosterExchange.CALL_EVERY_MILLIS;
  }

  void follow(HubView view) {
    start(exchange.tick(view, hub.now().millis()), view);
  }

  /** That hub would refuse a link now. This one learns so only when it next dials. */
  void refusedBy(HubInfo peer, HubView view) {
    long nowMillis = hub.now().millis();
    if (nowMillis >= redialAtMillis.getOrDefault(peer, nowMillis)) {
      redialAtMillis.put(peer, nowMillis + random.nextLong(MAX_REDIAL_MILLIS));
      start(exchange.refusedBy(peer, view, nowMillis), view);
    }
  }

  private void start(List<Call> calls, HubView own) {
    calls.forEach(call -> hub.later(random.nextLong(MAX_CALL_MICROS), () -> make(call, own)));
  }

  private void make(Call call, HubView own) {
    SimHub other = world.hubOf(call.hub());
    if (!world.network.canConnect(hub, other)) {
      hub.later(random.nextLong(MAX_TIMEOUT_MICROS), () -> end(call, false));
      return;
    }
    end(
        call,
        switch (call.direction()) {
          case OFFER -> offer(other, own);
          case ASK -> ask(other, own);
        });
  }

  private void end(Call call, boolean answered) {
    exchange.ended(call, answered, hub.now().millis());
  }

  private boolean offer(SimHub other, HubView own) {
    Roster theirs = other.links.roster();
    if (theirs != null
        && !theirs.hasPrefix(own.roster().entry())
        && RosterExchange.mayOffer(key, own.roster())) {
      world.log(other, "was offered the roster");
      other.ingest(signed(own).runs());
    }
    return true;
  }

  private boolean ask(SimHub other, HubView own) {
    HubView theirs = other.view();
    if (theirs == null || Introducer.refusal(key, theirs) != null) {
      return false;
    }
    if (!own.roster().hasPrefix(theirs.roster().entry())) {
      world.log(hub, "got the roster from a hub that refused it");
      hub.ingest(signed(theirs).runs());
    }
    return true;
  }

  private static SignedRoster signed(HubView view) {
    return Exporter.signed(view.holdings(), view.roster());
  }
}
