package muster.protocol.unit;

import static muster.protocol.unit.SendWindow.NEVER;

import java.util.EnumMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * When a unit's hub is late. That rests on the round trip, and on what other hubs have offered or
 * done. A late hub could be lying, so its own word and its own pace count for very little.
 */
final class Deadlines {
  /** Hubs that offer no less than this are overloaded, or far apart. */
  static final long SLOW_MILLIS = 2_000;

  /**
   * Hubs recover, and may lie. So after a wait of this long a unit asks the others again, whatever
   * they or its own hub have said.
   */
  private static final long MAX_OFFER_MILLIS = 4_000;

  /**
   * With no save at all for so long, it gives them a trial, however needless its moves have been.
   */
  private static final long MAX_BARREN_MILLIS = 4_000;

  /** The most that a hub's own word earns it, and only beside a backlog or another slow hub. */
  private static final long MAX_OWN_WORD_MILLIS = 8_000;

  /** An idle unit has nothing to lose by waiting for the answer to its heartbeat. */
  private static final long HEARTBEAT_ANSWER_MILLIS = 10_000;

  private final Map<Awaited, Patience> patience = new EnumMap<>(Awaited.class);

  /** What was late by the last round of asking causes the next only after a pause. */
  private long askedAtMillis = -NEVER;

  private long askAgainAtMillis;

  static long sinceMillis(HubSession session, Awaited awaited) {
    long sinceMillis = session.window.sinceMillis(awaited);
    if (awaited == Awaited.DELIVERY) {
      sinceMillis = Math.min(sinceMillis, session.unheardSinceMillis() + HEARTBEAT_ANSWER_MILLIS);
    }
    return Math.max(sinceMillis, session.download.excusedUntilMillis());
  }

  /** When a silent link may be dead although its hub is not. */
  static long deadAtMillis(HubSession session) {
    return sinceMillis(session, Awaited.DELIVERY)
        + Awaited.DELIVERY.mostMillis(session.window.roundTripMillis());
  }

  boolean isLate(HubSession session, Awaited awaited, long nowMillis) {
    return nowMillis >= lateAtMillis(session, awaited);
  }

  /**
   * From when the hub in use counts as saving nothing. An offer is for a whole step of progress,
   * and even a hub that is overloaded soon saves some. So patience that was learnt counts for
   * little.
   */
  long barrenAtMillis(HubSession inUse, long savedAtMillis) {
    long sinceMillis = Math.max(savedAtMillis, sinceMillis(inUse, Awaited.SAVE));
    long mostMillis =
        Math.max(MAX_BARREN_MILLIS, Awaited.SAVE.leastMillis(inUse.window.roundTripMillis()));
    return Math.clamp(
        lateAtMillis(inUse, Awaited.SAVE), sinceMillis + SLOW_MILLIS + 1, sinceMillis + mostMillis);
  }

  /** When to ask other hubs. */
  long askAtMillis(HubSession inUse, long savedAtMillis) {
    long saveAtMillis =
        Math.min(lateAtMillis(inUse, Awaited.SAVE), barrenAtMillis(inUse, savedAtMillis));
    long atMillis = Math.min(lateAtMillis(inUse, Awaited.ANSWER), saveAtMillis);
    return Math.min(
        lateAtMillis(inUse, Awaited.DELIVERY),
        atMillis <= askedAtMillis ? askAgainAtMillis : atMillis);
  }

  /** The first thing that is late, and has taken longer than it should at the other hub. */
  @Nullable Awaited outdoneBy(HubSession other, HubSession inUse, long nowMillis) {
    for (Awaited awaited : Awaited.ALL) {
      if (isLate(inUse, awaited, nowMillis)
          && nowMillis >= outwaitedAtMillis(other, inUse, awaited)) {
        return awaited;
      }
    }
    return null;
  }

  /** When the hub in use will have taken longer than the other should. */
  static long outwaitedAtMillis(HubSession other, HubSession inUse, Awaited awaited) {
    return sinceMillis(inUse, awaited)
        + (awaited == Awaited.DELIVERY
            ? silenceMillis(other, inUse)
            : Math.min(other.window.offerMillis(), Awaited.MAX_MILLIS));
  }

  /** Any hub is better than a silent one, unless all are so busy that they seem silent. */
  private static long silenceMillis(HubSession other, HubSession inUse) {
    long mostMillis = Awaited.DELIVERY.mostMillis(other.window.roundTripMillis());
    return Math.min(other.window.patienceMillis(), Math.max(mostMillis, ownWordMillis(inUse)));
  }

  /** Other hubs have been asked, and the quickest has offered this. */
  void offered(long offerMillis, HubSession inUse, long nowMillis) {
    long sinceMillis =
        Math.min(sinceMillis(inUse, Awaited.ANSWER), sinceMillis(inUse, Awaited.SAVE));
    long borneMillis = Math.max(0, nowMillis - sinceMillis);
    askedAtMillis = nowMillis;
    askAgainAtMillis = nowMillis + Math.min(borneMillis / 2, Awaited.MAX_MILLIS);
    for (Awaited awaited : Awaited.ALL) {
      if (offerMillis > SLOW_MILLIS || isLate(inUse, awaited, nowMillis)) {
        patience(awaited).raise(Math.min(offerMillis, MAX_OFFER_MILLIS), nowMillis);
      }
    }
  }

  /** A unit that returns with a backlog believes its hub, or a crowd would treble its dials. */
  void credited(HubSession inUse, long nowMillis) {
    if (inUse.window.hasBacklog()) {
      patience(Awaited.ANSWER).raise(ownWordMillis(inUse), nowMillis);
      patience(Awaited.SAVE).raise(Math.min(ownWordMillis(inUse), MAX_OFFER_MILLIS), nowMillis);
    }
  }

  /** A wait has ended at the hub in use. A late acknowledgment shows a false alarm. */
  void waited(HubSession inUse, Awaited awaited, long tookMillis, long nowMillis) {
    if (awaited == Awaited.DELIVERY && isLate(inUse, awaited, nowMillis)) {
      wasTooShort(awaited, tookMillis, nowMillis);
    }
    patience(awaited).waited(tookMillis, nowMillis);
  }

  /** A wait of that length has proved to be no reason for a move. */
  void wasTooShort(Awaited awaited, long waitMillis, long nowMillis) {
    patience(awaited).raise(2 * waitMillis, nowMillis);
  }

  /** From when a wait for a save goes on only because other hubs have offered no less. */
  long bearsWithOffersAtMillis(HubSession inUse, long nowMillis) {
    return areAllSlow(nowMillis) ? sinceMillis(inUse, Awaited.SAVE) + SLOW_MILLIS : NEVER;
  }

  /** A quick hub has turned up, which had no part in them. */
  void forgetOffers() {
    patience.remove(Awaited.SAVE);
  }

  /** Whether other hubs have lately been slow too. */
  boolean areAllSlow(long nowMillis) {
    return patience(Awaited.SAVE).millis(nowMillis) > SLOW_MILLIS;
  }

  private long lateAtMillis(HubSession session, Awaited awaited) {
    long sinceMillis = sinceMillis(session, awaited);
    long roundTripMillis = session.window.roundTripMillis();
    return sinceMillis
        + Math.clamp(
            patience(awaited).millis(sinceMillis),
            awaited.leastMillis(roundTripMillis),
            awaited.mostMillis(roundTripMillis));
  }

  private static long ownWordMillis(HubSession inUse) {
    return Math.min(MAX_OWN_WORD_MILLIS, 2 * inUse.window.patienceMillis());
  }

  private Patience patience(Awaited awaited) {
    return patience.computeIfAbsent(awaited, _ -> new Patience());
  }
}
