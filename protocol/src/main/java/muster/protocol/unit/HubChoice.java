package muster.protocol.unit;

import static muster.protocol.unit.SendWindow.NEVER;

import java.util.SplittableRandom;
import muster.proof.roster.HubInfo;
import muster.protocol.Moment;

/**
 * Which hubs a unit asks while its own works, and whether it prefers one: its home, or a hub that
 * quotes less. A busy unit also keeps a spare link, so that a change of hubs needs no handshake.
 */
final class HubChoice {
  /** A unit goes home again unless saves would take this much longer there. */
  private static final long HOME_MARGIN_MILLIS = 20;

  /** The longer it has been away, the less often it looks, since each look is a handshake. */
  private static final long MAX_HOME_PAUSE_MILLIS = 300_000;

  private static final long MAX_PATIENCE_TO_MOVE_MILLIS = 1_000;

  /** Beside what a busy unit sends a move costs little, so a small gain is worth it. */
  private static final long BUSY_MARGIN_MILLIS = 10;

  /** A single burst of records is over sooner. */
  private static final long BUSY_MILLIS = 3_000;

  /** The handshakes of a unit that has sent fewer would cost the hubs more than its records. */
  private static final int BATCHES_FOR_A_LOOK = 5;

  /** A welcome that takes this much longer than the distance explains shows a queue of dials. */
  private static final long LATE_WELCOME_MILLIS = 1_000;

  private static final int REST_FOR_A_LATE_WELCOME = 30;
  private static final long SPARE_HELLO_MILLIS = 25_000;

  private final OtherLinks others;
  private final HubBackoff backoff;
  private final WriteRate writing;
  private final SplittableRandom jitter;
  private final QuoteRound quotes;
  private long askedAfterBatches;
  private long movedAtMillis;
  private long homeAtMillis = NEVER;
  private long restUntilMillis = -NEVER;

  /** When it last had a spare link or no need of one, and when it next tries to open one. */
  private long sparedAtMillis;

  private long spareAtMillis;

  HubChoice(OtherLinks others, HubBackoff backoff, WriteRate writing, SplittableRandom jitter) {
    this.others = others;
    this.backoff = backoff;
    this.writing = writing;
    this.jitter = jitter;
    this.quotes = new QuoteRound(jitter);
  }

  void moved(HubSession to, boolean byChoice, long nowMillis) {
    quotes.moved(byChoice ? to.window.saveMillis() : 0, nowMillis);
    movedAtMillis = nowMillis;
    // The units of a failed hub must not all dial in the same instant.
    homeAtMillis = nowMillis + HubBackoff.MIN_MILLIS + jitter.nextLong(HubBackoff.MIN_MILLIS / 2);
    needsNoSpareAt(nowMillis);
  }

  /** Hubs are slow, and handshakes would add to that. */
  void restFor(long millis, long nowMillis) {
    long restMillis = Math.min(millis, MAX_HOME_PAUSE_MILLIS);
    restUntilMillis =
        Math.max(restUntilMillis, nowMillis + restMillis + jitter.nextLong(restMillis / 2));
  }

  void lookForHomeAt(long millis) {
    homeAtMillis = millis;
  }

  /** A hub could not be compared now, and soon may be. */
  void askAgainSoon(long nowMillis) {
    quotes.askAgainBy(nowMillis + HubBackoff.MIN_MILLIS);
  }

  void welcomed(HubSession session, long nowMillis) {
    long lateMillis = nowMillis - session.greetedAtMillis - 2 * session.wayMillis();
    if (lateMillis > LATE_WELCOME_MILLIS) {
      restFor(REST_FOR_A_LATE_WELCOME * lateMillis, nowMillis);
    }
  }

  /** Asks the hubs that are due, and returns when to call again. */
  long look(HubSession inUse, Moment now) {
    if (now.millis() < restUntilMillis) {
      return restUntilMillis;
    }
    // On a thin link, or at hubs that are behind, handshakes crowd out the records and each other.
    if (!inUse.window.hasRoomToDial(now.millis()) || others.handshakes() >= QuoteRound.HUBS) {
      return NEVER;
    }
    long saveMillis = inUse.window.saveMillisInUse(now.millis());
    boolean earned = writing.sentBatches() >= askedAfterBatches + BATCHES_FOR_A_LOOK;
    if (quotes.isDue(earned ? saveMillis : 0, writing.isBusy(now.millis()), now.millis())) {
      askedAfterBatches = writing.sentBatches();
      askInTurn(QuoteRound.HUBS, inUse, now);
    }
    keepSpare(inUse, now);
    // An idle unit gains nothing at home, and a whole crowd may have been turned away at once.
    if (isHome(inUse) || inUse.window.isUnused()) {
      return NEVER;
    }
    if (now.millis() >= homeAtMillis) {
      homeAtMillis = backoff.untilMillis(others.hubs().getFirst(), now.millis());
    }
    if (now.millis() >= homeAtMillis) {
      others.ask(others.hubs().getFirst(), now);
      long awayMillis = now.millis() - movedAtMillis;
      homeAtMillis =
          now.millis() + Math.clamp(awayMillis / 8, HubBackoff.MIN_MILLIS, MAX_HOME_PAUSE_MILLIS);
    }
    return homeAtMillis;
  }

  /**
   * Whether a hub is worth leaving a working one for.
   *
   * @param behind whether it lacks records that were already saved when it was asked
   */
  boolean prefers(HubSession inUse, HubSession other, boolean behind, long nowMillis) {
    if (behind) {
      askAgainSoon(nowMillis);
      return false;
    }
    if (inUse.window.isCrowded()
        || inUse.download.isUnderWay(nowMillis)
        || other.hub.equals(inUse.hub)
        || backoff.isSuspect(other.hub)) {
      return false;
    }
    if (backoff.isSuspect(inUse.hub) && !writing.hasBacklog(nowMillis)) {
      return true;
    }
    long saveMillis = inUse.window.saveMillis();
    long otherMillis = other.window.saveMillis();
    // In an overload quotes swing, and a hub that would hold the unit's records is no gain.
    if (nowMillis < backoff.untilMillis(other.hub, nowMillis)
        || other.window.patienceMillis() > Math.max(MAX_PATIENCE_TO_MOVE_MILLIS, saveMillis)) {
      return false;
    }
    if (writing.isBusy(nowMillis)) {
      return otherMillis + (isHome(other) ? 0 : BUSY_MARGIN_MILLIS + saveMillis / 20) <= saveMillis;
    }
    return QuoteRound.isWorthMoving(saveMillis, otherMillis)
        || (isHome(other) && otherMillis <= saveMillis + HOME_MARGIN_MILLIS);
  }

  private void keepSpare(HubSession inUse, Moment now) {
    HubSession spare = others.spare();
    if (spare != null || !writing.isBusy(now.millis())) {
      needsNoSpareAt(now.millis());
    }
    if (spare != null) {
      if (writing.isBusy(now.millis())
          && now.millis() - spare.greetedAtMillis >= SPARE_HELLO_MILLIS) {
        others.ask(spare.hub, now);
      }
    } else if (now.millis() >= spareAtMillis) {
      spareAtMillis = 2 * now.millis() - sparedAtMillis;
      askInTurn(1, inUse, now);
    }
  }

  private void needsNoSpareAt(long millis) {
    sparedAtMillis = millis;
    spareAtMillis = millis + BUSY_MILLIS;
  }

  private void askInTurn(int count, HubSession inUse, Moment now) {
    int asked = 0;
    for (int tried = 0; tried < others.hubs().size() && asked < count; tried++) {
      HubInfo hub = others.nextHub();
      long untilMillis = backoff.untilMillis(hub, now.millis());
      if (now.millis() < untilMillis) {
        quotes.askAgainBy(untilMillis);
      } else if (!hub.equals(inUse.hub) && others.ask(hub, now) != null) {
        asked++;
      }
    }
  }

  private boolean isHome(HubSession session) {
    return session.hub.equals(others.hubs().getFirst());
  }
}
