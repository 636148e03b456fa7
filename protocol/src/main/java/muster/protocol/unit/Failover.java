package muster.protocol.unit;

import static muster.protocol.unit.SendWindow.NEVER;

import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import muster.proof.roster.HubInfo;
import muster.protocol.Moment;
import org.jspecify.annotations.Nullable;

/**
 * Which hub a unit uses. It keeps sending to a late hub while it asks others, and changes over only
 * when one has answered, so a false alarm costs a handshake and nothing else. It goes to a hub
 *
 * <ul>
 *   <li>that offers a shorter wait than its own hub has cost it, by the {@link Deadlines};
 *   <li>that has shown that it can save, while its own hub saves nothing;
 *   <li>that has more of a large record; or
 *   <li>that {@link HubChoice} prefers to one that works.
 * </ul>
 *
 * <p>journal/when-a-unit-leaves.md has the reasons.
 */
final class Failover {
  /** When so many hubs have said that they are no quicker, the unit believes them. */
  private static final int ENOUGH_OFFERS = 2;

  /** When so many have been tried in vain, the rest are taken to be no better. */
  private static final int ENOUGH_TRIES = 5;

  /** If the hub that was left brings receipts this soon, the move was needless. */
  private static final long SOON_MILLIS = 8_000;

  private static final long MAX_RECALL_MILLIS = 2_000;

  /**
   * A hub to ask again. It has saved records on a spare link, has the start of a large one or of a
   * file, or will be better than the hub in use if that stays silent.
   */
  private record Recall(HubInfo hub, long atMillis) {}

  private final OtherLinks others;
  private final HubChoice choice;
  private final Deadlines deadlines = new Deadlines();
  private final HubBackoff backoff = new HubBackoff();
  private final BegunFile file = new BegunFile();
  private final WriteRate writing;
  private @Nullable HubSession active;
  private long activeSinceMillis;
  private long activeSavedAtMillis;
  private @Nullable Recall recall;
  private int offers;
  private long leastOfferMillis = NEVER;

  /** When the wait began for which a hub was last left, unless something has been saved since. */
  private long leftWaitSinceMillis = NEVER;

  Failover(OtherLinks.Dialler dialler, WriteRate writing, long seed) {
    SplittableRandom jitter = new SplittableRandom(seed);
    this.writing = writing;
    this.others = new OtherLinks(dialler, jitter);
    this.choice = new HubChoice(others, backoff, writing, jitter);
  }

  @Nullable HubSession active() {
    return active;
  }

  @Nullable HubSession session(long link) {
    if (active != null && active.link == link) {
      return active;
    }
    return others.all().stream().filter(session -> session.link == link).findAny().orElse(null);
  }

  /** Whether as many links have failed as there are hubs, with none working since. */
  boolean exhausted() {
    return others.exhausted();
  }

  boolean isGettingRoster(long nowMillis) {
    return open().anyMatch(session -> session.download.isUnderWay(nowMillis));
  }

  /** Whether a link's failure says anything of why records are not saved. */
  boolean matters(HubSession session) {
    return others.hubs().contains(session.hub)
        && (session == active || (session.askedWhileLate && session.awaitsWelcome()));
  }

  /** Whether there is a hub in use, and it is not silent. */
  boolean isHeard(long nowMillis) {
    return active != null && !deadlines.isLate(active, Awaited.DELIVERY, nowMillis);
  }

  /** Uses these hubs, home first, and their former addresses only while all of them fail. */
  void use(List<HubInfo> chosen, List<HubInfo> beforeMoves, long nowMillis) {
    if (others.use(chosen, beforeMoves)) {
      if (active != null && !chosen.contains(active.hub)) {
        others.hangUp(active);
        active = null;
      }
      recall = null;
      choice.lookForHomeAt(nowMillis);
    }
  }

  /** Asks hubs and hangs up as needed, and returns when to call again. */
  long advance(long savedSize, Moment now) {
    long nextMillis = others.expire(savedSize, now.millis());
    if (others.hubs().isEmpty()) {
      return NEVER;
    }
    if (active == null) {
      // A unit that starts or returns may be one of thousands.
      boolean crowded = writing.isAllSaved() || writing.hasBacklog(now.millis());
      return Math.min(nextMillis, others.search(null, true, crowded, now));
    }
    if (recall != null && now.millis() < recall.atMillis) {
      nextMillis = Math.min(nextMillis, recall.atMillis);
    } else if (recall != null) {
      others.ask(recall.hub, now);
    }
    return Math.min(nextMillis, askOthers(active, now));
  }

  private long askOthers(HubSession inUse, Moment now) {
    long askAtMillis = deadlines.askAtMillis(inUse, activeSavedAtMillis);
    if (now.millis() < askAtMillis) {
      boolean works = !deadlines.isLate(inUse, Awaited.SAVE, now.millis());
      long bearsAtMillis = deadlines.bearsWithOffersAtMillis(inUse, now.millis());
      return Math.min(
          Math.min(askAtMillis, works ? choice.look(inUse, now) : NEVER),
          now.millis() < bearsAtMillis ? bearsAtMillis : others.dialAbsent(now));
    }
    // The hub may have been restarted, or a router may have forgotten the link.
    HubInfo skipped = now.millis() < Deadlines.deadAtMillis(inUse) ? inUse.hub : null;
    boolean heard = isHeard(now.millis());
    return others.search(skipped, !heard, heard && deadlines.areAllSlow(now.millis()), now);
  }

  void reached(HubSession session) {
    others.reached(session);
  }

  /**
   * A hub has answered. Returns whether it is now the active one.
   *
   * @param behind whether it lacks records that were already saved when it was asked
   * @param trial asks it to save the oldest records, and says whether it could be asked
   */
  boolean welcomed(HubSession other, boolean behind, BooleanSupplier trial, long nowMillis) {
    if (!other.welcomed(nowMillis)) {
      return false;
    }
    others.welcomed(other, nowMillis);
    choice.welcomed(other, nowMillis);
    if (other.wasAbsent && other.window.offerMillis() <= Deadlines.SLOW_MILLIS) {
      deadlines.forgetOffers();
    }
    other.wasAbsent = false;
    boolean recalled =
        recall != null && recall.hub.equals(other.hub) && nowMillis >= recall.atMillis;
    recall = recalled ? null : recall;
    HubSession inUse = active;
    Awaited late = inUse == null ? null : lateBeside(other, inUse, behind, nowMillis);
    boolean moves;
    if (inUse == null) {
      moves = true;
    } else if (recalled && hasShownMore(other, inUse)) {
      moves = true;
      late = late == null && !inUse.isInMidRecord() ? Awaited.SAVE : late;
    } else if (recalled
        && file.isAt(other.hub)
        && !other.hub.equals(inUse.hub)
        && !inUse.isInMidRecord()) {
      moves = true;
    } else if (late == null) {
      boolean onTrial =
          !other.hub.equals(inUse.hub) && isBarren(inUse, nowMillis) && trial.getAsBoolean();
      moves = !onTrial && choice.prefers(inUse, other, behind, nowMillis);
    } else {
      moves = !(late == Awaited.SAVE && isStuck(inUse, nowMillis) && trial.getAsBoolean());
    }
    if (moves) {
      moveTo(other, late, nowMillis);
    } else if (inUse != null) {
      decline(other, inUse, nowMillis);
    }
    return moves;
  }

  /** A hub has given a new credit. */
  void credited(HubSession session, long nowMillis) {
    if (session == active) {
      deadlines.credited(session, nowMillis);
    }
  }

  /** A wait has ended on that link. */
  void waited(long link, Awaited awaited, long tookMillis, long nowMillis) {
    if (active != null && active.link == link) {
      deadlines.waited(active, awaited, tookMillis, nowMillis);
    }
  }

  /** A hub is about to send the roster up to that size. One copy at a time is all that helps. */
  void bringsRoster(HubSession session, long size, long nowMillis) {
    if (session != active
        && open().anyMatch(other -> other != session && other.download.isUnderWay(nowMillis))) {
      others.hangUp(session);
    } else {
      session.download.announced(size, nowMillis);
    }
  }

  /** That link's hub has so many bytes of the unit's unsaved files. */
  void uploaded(long link, long bytes) {
    if (active != null && active.link == link) {
      file.heldBy(active.hub, bytes);
    }
  }

  private void returnToFile(long nowMillis) {
    HubInfo holder = file.returnTo();
    if (holder != null && others.hubs().contains(holder)) {
      recall = new Recall(holder, nowMillis);
      others.askFirst(holder);
    }
  }

  /** A link has closed, or its hub has refused or misbehaved. */
  void failed(HubSession session, long nowMillis) {
    if (session == active) {
      blame(session, nowMillis);
      active = null;
      if (session.isInMidRecord() && session.window.deliveredBytes() > 0) {
        recall = new Recall(session.hub, nowMillis);
        others.askFirst(session.hub);
      } else {
        returnToFile(nowMillis);
      }
    } else if (active != null && recall != null && recall.hub.equals(session.hub)) {
      recall = null;
    }
    choice.askAgainSoon(nowMillis);
    others.failed(session);
  }

  /**
   * The log has been saved up to that size, by receipts from that link if it is known. Any hub can
   * collect receipts for records that another has spread, so those of a trial count for its hub.
   */
  void saved(long size, @Nullable HubSession through, long nowMillis) {
    others.forgetSearch();
    HubSession inUse = active;
    HubSession carrier = through != null && through == inUse ? others.onTrialFor(size) : through;
    if (inUse != null && carrier != null) {
      savedElsewhere(carrier.hub, inUse, nowMillis);
    } else if (inUse != null) {
      activeSavedAtMillis = nowMillis;
      recall = inUse.isInMidRecord() || (recall != null && file.isAt(recall.hub)) ? recall : null;
      backoff.savedAt(inUse.hub, nowMillis);
    }
    leftWaitSinceMillis = NEVER;
  }

  private void savedElsewhere(HubInfo hub, HubSession inUse, long nowMillis) {
    long stayedMillis = nowMillis - activeSinceMillis;
    boolean late = deadlines.isLate(inUse, Awaited.SAVE, nowMillis);
    // Otherwise the hub that was left may only have signed for what this one has spread.
    boolean needless = late || stayedMillis < inUse.window.saveMillis();
    if (leftWaitSinceMillis != NEVER && needless && stayedMillis < SOON_MILLIS) {
      deadlines.wasTooShort(Awaited.SAVE, nowMillis - leftWaitSinceMillis, nowMillis);
    }
    boolean barren = (late && hasSavedNothing(inUse)) || isBarren(inUse, nowMillis);
    if (recall == null && !hub.equals(inUse.hub) && barren) {
      // The hub in use may have come back too, and the longer it waited the more it holds.
      long borneMillis = nowMillis - Deadlines.sinceMillis(inUse, Awaited.SAVE);
      recall = new Recall(hub, nowMillis + Math.min(borneMillis / 4, MAX_RECALL_MILLIS));
    }
  }

  /** What the hub in use is late with, if the other could do better. */
  private @Nullable Awaited lateBeside(
      HubSession other, HubSession inUse, boolean behind, long nowMillis) {
    Awaited late = deadlines.outdoneBy(other, inUse, nowMillis);
    boolean needsSameFill = behind && inUse.window.hasFilledSince(other.greetedAtMillis);
    // The first saves after a move are slow, and a hub that has just failed may offer anything.
    boolean tooSoon =
        nowMillis < backoff.untilMillis(other.hub, nowMillis)
            && backoff.suspects() <= 1
            && nowMillis - activeSinceMillis < Deadlines.SLOW_MILLIS;
    return late == Awaited.DELIVERY || !(needsSameFill || tooSoon || other.hub.equals(inUse.hub))
        ? late
        : null;
  }

  /** Whether a move would send a backlog again, on no more than the other hub's word. */
  private boolean isStuck(HubSession inUse, long nowMillis) {
    return hasSavedNothing(inUse) && writing.hasBacklog(nowMillis);
  }

  private boolean isBarren(HubSession inUse, long nowMillis) {
    return nowMillis >= deadlines.barrenAtMillis(inUse, activeSavedAtMillis);
  }

  private boolean hasSavedNothing(HubSession inUse) {
    return activeSavedAtMillis <= Deadlines.sinceMillis(inUse, Awaited.SAVE);
  }

  private static boolean hasShownMore(HubSession other, HubSession inUse) {
    return inUse.isInMidRecord()
        ? other.partsHeld.bytes() > inUse.resumedBytes + inUse.window.deliveredBytes()
        : other.leftSize > 0;
  }

  private void decline(HubSession other, HubSession inUse, long nowMillis) {
    if (other.hub.equals(inUse.hub)) {
      others.hangUp(other);
      return;
    }
    others.spare(other, other.askedWhileLate || writing.isBusy(nowMillis));
    if (recall == null && other.leftSize == 0 && !isHeard(nowMillis)) {
      recall = new Recall(other.hub, Deadlines.outwaitedAtMillis(other, inUse, Awaited.DELIVERY));
    }
    leastOfferMillis = Math.min(leastOfferMillis, other.window.offerMillis());
    if (++offers >= Math.min(ENOUGH_OFFERS, others.hubs().size() - 1)
        && !others.awaitsWelcomeSince(other.greetedAtMillis)) {
      deadlines.offered(leastOfferMillis, inUse, nowMillis);
      if (leastOfferMillis > Deadlines.SLOW_MILLIS) {
        choice.restFor(2 * leastOfferMillis, nowMillis);
      }
      others.forgetSearch();
      forgetOffers();
    }
  }

  private void forgetOffers() {
    offers = 0;
    leastOfferMillis = NEVER;
  }

  private void moveTo(HubSession next, @Nullable Awaited late, long nowMillis) {
    // A near hub answers first, and would otherwise hide for ever a far one that can save.
    others.take(next, !backoff.isSuspect(next.hub));
    choice.moved(next, active != null && late == null, nowMillis);
    // Quick saves have shown that the offers are out of date, and the next hub may be a liar.
    if (active != null && late == null && active.window.saveMillis() < Deadlines.SLOW_MILLIS / 2) {
      deadlines.forgetOffers();
    }
    if (active != null) {
      leave(active, late, next.hub, nowMillis);
    }
    active = next;
    activeSinceMillis = nowMillis;
    activeSavedAtMillis = -NEVER;
    recall = recall != null && recall.hub.equals(next.hub) ? null : recall;
    forgetOffers();
    deadlines.credited(next, nowMillis);
  }

  private void leave(HubSession left, @Nullable Awaited late, HubInfo next, long nowMillis) {
    if (late != null) {
      leftWaitSinceMillis = Deadlines.sinceMillis(left, late);
      blame(left, nowMillis);
      if (late == Awaited.DELIVERY && file.isAt(left.hub)) {
        returnToFile(nowMillis);
      }
      if (backoff.isSuspect(next) || backoff.suspects() >= ENOUGH_TRIES) {
        deadlines.wasTooShort(late, nowMillis - leftWaitSinceMillis, nowMillis);
      }
    }
    // What is still queued on the old link would compete with the new one.
    if (late == Awaited.DELIVERY
        || left.isInMidRecord()
        || left.window.isCrowded()
        || file.isAt(next)) {
      others.hangUp(left);
    } else {
      left.leave(nowMillis);
      others.spare(left, false);
    }
  }

  private void blame(HubSession left, long nowMillis) {
    long stayedMillis = nowMillis - activeSinceMillis;
    boolean newlyUsed = stayedMillis < HubBackoff.MIN_MILLIS;
    if (!newlyUsed) {
      others.forgetSearch();
    }
    boolean barren =
        isHeard(nowMillis) && left.window.holdsUnsaved() && (newlyUsed || !left.window.hasSaved());
    backoff.failed(left.hub, stayedMillis, barren);
  }

  private Stream<HubSession> open() {
    return Stream.concat(Stream.ofNullable(active), others.all().stream());
  }
}
