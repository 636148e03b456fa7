package muster.protocol.unit;

import static muster.protocol.unit.SendWindow.NEVER;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import muster.proof.roster.HubInfo;
import muster.protocol.Moment;
import org.jspecify.annotations.Nullable;

/**
 * Which hub a unit uses. It keeps sending to an overdue hub while it dials the next, and changes
 * over only when that one answers, so a false alarm costs a handshake and nothing else.
 */
final class Failover {
  private static final long DIAL_NEXT_MILLIS = 1_000;

  private static final long MAX_DIAL_NEXT_MILLIS = 5_000;

  /** A dial that meets silence costs one packet, so after a few of them all hubs are tried soon. */
  private static final int SILENT_DIALS = 3;

  private static final long SILENT_ROUND_MILLIS = 5_000;
  private static final long DIAL_TIMEOUT_MILLIS = 15_000;
  private static final long MIN_PAUSE_MILLIS = 100;
  private static final long MAX_PAUSE_MILLIS = 2_000;

  /** How long past due a link may stay mute before it is dialled afresh, with no other hub near. */
  private static final long MUTE_MILLIS = 10_000;

  /** A unit goes home again unless saves would take this much longer there. */
  private static final long HOME_MARGIN_MILLIS = 20;

  /** The longer it has been away, the less often it looks, since each look is a handshake. */
  private static final long MAX_HOME_PAUSE_MILLIS = 300_000;

  /**
   * After a hub was slow to answer a dial, a unit makes none by choice for this many times as long.
   */
  private static final int REST_FOR_A_SLOW_DIAL = 30;

  /** A save passes through a hub's queues about this often, and a dial once. */
  private static final int WAITS_IN_A_SAVE = 10;

  private static final long MAX_PATIENCE_TO_MOVE_MILLIS = 1_000;

  /** Beside what a busy unit sends a move costs little, so a small gain is worth it. */
  private static final long BUSY_MARGIN_MILLIS = 10;

  private final Function<HubInfo, HubSession> dialler;
  private final BiConsumer<HubSession, Moment> greeter;
  private final Consumer<UnitEffect> effects;
  private final SplittableRandom jitter;
  private final QuoteRound quotes;
  private final WriteRate writing;
  private final List<HubSession> dialling = new ArrayList<>();
  private final HubBackoff backoff = new HubBackoff();
  private final Standby standby = new Standby();
  private final FailoverTimeouts patience = new FailoverTimeouts();

  /** The hubs that were left for being overdue since anything was last saved. */
  private final Set<HubInfo> fruitless = new HashSet<>();

  private List<HubInfo> hubs = List.of();

  /** The same hubs where they were before they moved, in turn. A move may be taken back. */
  private Deque<HubInfo> former = new ArrayDeque<>();

  private long formerAtMillis = -NEVER;
  private @Nullable HubSession active;
  private @Nullable Parting parting;

  private long activeSinceMillis;
  private int cursor;
  private int fruitlessDials;
  private int failedLinks;
  private long dialAtMillis = -NEVER;
  private long homeAtMillis = NEVER;
  private long restUntilMillis = -NEVER;

  /** On a thin link, dials that followed each other faster than they finish would fill it. */
  private long dialEveryMillis = DIAL_NEXT_MILLIS;

  Failover(
      Function<HubInfo, HubSession> dialler,
      BiConsumer<HubSession, Moment> greeter,
      Consumer<UnitEffect> effects,
      WriteRate writing,
      long seed) {
    this.writing = writing;
    this.dialler = dialler;
    this.greeter = greeter;
    this.effects = effects;
    this.jitter = new SplittableRandom(seed);
    this.quotes = new QuoteRound(jitter);
  }

  @Nullable HubSession active() {
    return active;
  }

  @Nullable HubSession session(long link) {
    if (active != null && active.link == link) {
      return active;
    }
    return open().stream().filter(session -> session.link == link).findAny().orElse(null);
  }

  /** Whether as many links have failed as there are hubs, with none working since. */
  boolean exhausted() {
    return failedLinks >= hubs.size();
  }

  boolean isGettingRoster(long nowMillis) {
    return open().stream().anyMatch(session -> session.download.isUnderWay(nowMillis));
  }

  boolean isStandby(HubSession session) {
    return session == standby.session();
  }

  boolean isAtFormerAddress(HubSession session) {
    return !hubs.contains(session.hub);
  }

  /** Uses these hubs, home first, and their former addresses only while all of them fail. */
  void use(List<HubInfo> chosen, List<HubInfo> beforeMoves, Moment now) {
    former = new ArrayDeque<>(beforeMoves);
    if (chosen.equals(hubs)) {
      return;
    }
    hubs = chosen;
    open().stream().filter(session -> !chosen.contains(session.hub)).forEach(this::hangUp);
    cursor = 0;
    fruitlessDials = 0;
    failedLinks = 0;
    dialAtMillis = now.millis();
    homeAtMillis = active == null || isHome(active) ? NEVER : now.millis();
  }

  /** Sends what is due on the links that take records, and returns when to call again. */
  long pump(Moment now) {
    if (parting != null
        && parting.takesNewRecords()
        && active != null
        && parting.isRelievedBy(active, now.millis())) {
      parting = Parting.forReceipts(parting.session, now.millis());
    }
    long nextMillis = NEVER;
    boolean onTrial = false;
    if (parting != null && parting.takesNewRecords()) {
      nextMillis = parting.session.pumpNewRecords(now);
      onTrial = now.millis() < parting.trialUntilMillis();
      nextMillis = Math.min(nextMillis, onTrial ? parting.trialUntilMillis() : NEVER);
    }
    return active == null ? nextMillis : Math.min(nextMillis, active.pump(onTrial, now));
  }

  /** Dials and hangs up as needed, and returns when to call again. */
  long advance(Moment now) {
    long nextMillis = Math.min(expire(now.millis()), tendStandby(now));
    long dueMillis = dueMillis();
    if (hubs.isEmpty()) {
      return NEVER;
    }
    if (now.millis() >= dueMillis) {
      if (now.millis() >= dialAtMillis) {
        dialNext(now);
      }
      return Math.min(nextMillis, dialAtMillis);
    }
    if (!mayDialByChoice(now.millis())) {
      return Math.min(
          Math.min(nextMillis, dueMillis),
          now.millis() < restUntilMillis ? restUntilMillis : NEVER);
    }
    if (active != null
        && quotes.isDue(
            active.window.saveMillisInUse(now.millis()),
            writing.isBusy(now.millis()),
            now.millis())) {
      askForQuotes(now);
    }
    // An idle unit gains nothing at home, and a whole crowd may have been turned away at once.
    if (active != null && active.window.isUnused()) {
      return Math.min(nextMillis, dueMillis);
    }
    if (now.millis() >= homeAtMillis) {
      homeAtMillis = backoff.untilMillis(hubs.getFirst(), now.millis());
      if (now.millis() >= homeAtMillis) {
        dial(hubs.getFirst(), now);
        long awayMillis = now.millis() - activeSinceMillis;
        homeAtMillis =
            now.millis() + Math.clamp(awayMillis / 8, HubBackoff.MIN_MILLIS, MAX_HOME_PAUSE_MILLIS);
      }
    }
    return Math.min(nextMillis, Math.min(dueMillis, homeAtMillis));
  }

  /**
   * A dialled hub has answered. Returns whether it is now the active one.
   *
   * @param behind whether it lacks records that were already saved when it was dialled
   */
  boolean welcomed(HubSession session, boolean behind, Moment now) {
    if (!session.welcomed(now.millis()) || !dialling.contains(session)) {
      return false;
    }
    dialEveryMillis =
        Math.clamp(now.millis() - session.greetedAtMillis, DIAL_NEXT_MILLIS, MAX_DIAL_NEXT_MILLIS);
    restIfSlow(session, now.millis());
    weighOffer(session, behind, now.millis());
    boolean overdue = now.millis() >= dueMillis(session.hub);
    if (!overdue && (behind || !isBetter(session, now.millis()))) {
      if (behind) {
        quotes.askAgainBy(now.millis() + HubBackoff.MIN_MILLIS);
      }
      if (!behind && standby.isVacant(now.millis()) && !isAtFormerAddress(session)) {
        dialling.remove(session);
        standby.keep(session);
      } else {
        hangUp(session);
      }
      return false;
    }
    if (active != null) {
      leave(active, overdue, now.millis());
    }
    dialling.remove(session);
    active = session;
    patience.using(session.hub);
    if (!fruitless.contains(session.hub)) {
      // These were dialled only because this hub was slow to answer.
      List.copyOf(dialling).stream()
          .filter(later -> later.greetedAtMillis > session.greetedAtMillis)
          .forEach(this::hangUp);
    }
    quotes.moved(overdue ? 0 : session.window.saveMillis(), now.millis());
    activeSinceMillis = now.millis();
    failedLinks = 0;
    cursor = hubs.indexOf(session.hub) + 1;
    dialAtMillis = now.millis();
    homeAtMillis = isHome(session) ? NEVER : now.millis() + spread(HubBackoff.MIN_MILLIS);

    return true;
  }

  /** A hub is about to send the roster up to that size. One copy at a time is all that helps. */
  void bringsRoster(HubSession session, long size, long nowMillis) {
    if ((dialling.contains(session) || isStandby(session))
        && open().stream()
            .anyMatch(other -> other != session && other.download.isUnderWay(nowMillis))) {
      hangUp(session);
    } else {
      session.download.announced(size, nowMillis);
    }
  }

  /** A link has closed, or its hub has refused or misbehaved. */
  void failed(HubSession session, long nowMillis) {
    if (isStandby(session)) {
      standby.failed(nowMillis);
      hangUp(session);
      return;
    }
    if (session == active) {
      noteFailure(session, nowMillis);
    } else if (isKeptWaiting(nowMillis) && !isParting(session)) {
      patience.cannotUse(session.hub, waitingSinceMillis(), nowMillis);
    }
    quotes.askAgainBy(nowMillis + HubBackoff.MIN_MILLIS);
    if (!isParting(session) && !isAtFormerAddress(session)) {
      failedLinks++;
      dialAtMillis = nowMillis + pauseMillis();
    }
    hangUp(session);
  }

  /** Something was saved, so the hubs are worth dialling without a pause. */
  void progressed(long nowMillis) {
    fruitlessDials = 0;
    if (active != null && fruitless.contains(active.hub)) {
      backoff.excuseAll();
    } else if (active != null && parting == null) {
      // Until now either hub may have spread the records, whichever brought the receipts.
      backoff.savedAt(active.hub, nowMillis);
      if (!isKeptWaiting(nowMillis)) {
        patience.savedAt(active.hub);
      }
    }
    fruitless.clear();
    if (parting != null) {
      parting.saved(nowMillis);
    }
  }

  /** How long a hub has taken over a dial, if that shows it to be behind, or else 0. */
  private long lateMillis(HubSession dialled, long nowMillis) {
    long millis = nowMillis - dialled.greetedAtMillis - wayMillis(dialled);
    boolean ownLinkBusy =
        dialled.download.wasAnnounced()
            || writing.isBusy(nowMillis)
            || (active != null && !active.window.hasRoomToDial(nowMillis));
    return millis > DIAL_NEXT_MILLIS && !ownLinkBusy ? millis : 0;
  }

  private void restIfSlow(HubSession dialled, long nowMillis) {
    long lateMillis = lateMillis(dialled, nowMillis);
    if (lateMillis > 0) {
      long restMillis = Math.min(REST_FOR_A_SLOW_DIAL * lateMillis, MAX_HOME_PAUSE_MILLIS);
      restUntilMillis = Math.max(restUntilMillis, nowMillis + spread(restMillis));
    }
  }

  /**
   * On a thin link, or at hubs that are behind, handshakes crowd out the records and each other.
   */
  private boolean mayDialByChoice(long nowMillis) {
    return active != null
        && nowMillis >= restUntilMillis
        && active.window.hasRoomToDial(nowMillis)
        && dialling.stream().filter(HubSession::isReached).count() < QuoteRound.HUBS;
  }

  /** Whether a hub is worth leaving a working one for. */
  private boolean isBetter(HubSession other, long nowMillis) {
    if (active == null) {
      return true;
    }
    if (active.window.isWorthStaying()
        || active.download.isUnderWay(nowMillis)
        || fruitless.contains(other.hub)) {
      return false;
    }
    // A near hub answers first, and would otherwise hide for ever a far one that can save.
    if (fruitless.contains(active.hub)) {
      return true;
    }
    if (active.window.isCrowded() || nowMillis < backoff.untilMillis(other.hub, nowMillis)) {
      return false;
    }
    // In an overload quotes swing, and a hub that would hold the unit's records is no gain.
    if (other.window.patienceMillis()
        > Math.max(MAX_PATIENCE_TO_MOVE_MILLIS, active.window.saveMillis())) {
      return false;
    }
    long saveMillis = active.window.saveMillis();
    if (writing.isBusy(nowMillis)) {
      return other.window.saveMillis() + (isHome(other) ? 0 : BUSY_MARGIN_MILLIS + saveMillis / 20)
          <= saveMillis;
    }
    return QuoteRound.isWorthMoving(saveMillis, other.window.saveMillis())
        || (isHome(other) && other.window.saveMillis() <= saveMillis + HOME_MARGIN_MILLIS);
  }

  /** A hub that would be no quicker is not gone to, and the next is asked at once. */
  private void weighOffer(HubSession other, boolean behind, long nowMillis) {
    if (active == null || !isKeptWaiting(nowMillis)) {
      return;
    }
    long sinceMillis = waitingSinceMillis();
    long offerMillis =
        Math.max(other.window.offerMillis(), WAITS_IN_A_SAVE * lateMillis(other, nowMillis));
    if (behind && active.window.hasFilledSince(other.greetedAtMillis)) {
      patience.cannotUse(other.hub, sinceMillis, nowMillis);
    } else if (sinceMillis + offerMillis > nowMillis) {
      patience.offered(other.hub, offerMillis, sinceMillis, nowMillis);
    }
    dialAtMillis = nowMillis;
  }

  private boolean isKeptWaiting(long nowMillis) {
    return active != null && nowMillis >= waitingSinceMillis() + active.window.leastWaitMillis();
  }

  private long waitingSinceMillis() {
    return active == null ? NEVER : active.window.waitingSinceMillis();
  }

  /** When to dial some other hub. */
  private long dueMillis() {
    if (active == null) {
      return -NEVER;
    }
    long dueMillis = active.window.answerDueMillis();
    long sinceMillis = waitingSinceMillis();
    long leastMillis = active.window.leastWaitMillis();
    for (int i = 0; i < hubs.size() && dueMillis > sinceMillis + leastMillis; i++) {
      if (hubs.get(i).id() != active.hub.id()) {
        dueMillis = Math.min(dueMillis, patience.dueMillis(hubs.get(i), sinceMillis, leastMillis));
      }
    }
    return excused(active, dueMillis);
  }

  /** When to give up the hub in use for that one. */
  private long dueMillis(HubInfo other) {
    if (active == null) {
      return -NEVER;
    }
    long borneMillis =
        patience.dueMillis(other, waitingSinceMillis(), active.window.leastWaitMillis());
    return excused(active, Math.min(active.window.answerDueMillis(), borneMillis));
  }

  private static long excused(HubSession session, long dueMillis) {
    return Math.max(dueMillis, session.download.excusedUntilMillis());
  }

  private long expire(long nowMillis) {
    if (parting != null && nowMillis >= endMillis(parting)) {
      hangUp(parting.session);
    }
    long nextMillis = parting == null ? NEVER : endMillis(parting);
    for (HubSession session : List.copyOf(dialling)) {
      long timeoutMillis = excused(session, dialTimeoutMillis(session));
      if (nowMillis >= timeoutMillis) {
        failed(session, nowMillis);
      } else {
        nextMillis = Math.min(nextMillis, timeoutMillis);
      }
    }
    if (active != null
        && nowMillis >= excused(active, active.window.answerDueMillis() + MUTE_MILLIS)) {
      active.window.abandon(nowMillis);
      failed(active, nowMillis);
    }
    if (active != null && nowMillis >= muteAtMillis(active)) {
      failed(active, nowMillis);
    }
    return active == null ? nextMillis : Math.min(nextMillis, muteAtMillis(active));
  }

  private static long endMillis(Parting left) {
    long unansweredMillis = left.session.window.answerDueMillis() + MUTE_MILLIS;
    return Math.min(left.untilMillis(), Math.min(unansweredMillis, muteAtMillis(left.session)));
  }

  /** Once the hub's machine has answered, the rest may take as many round trips as it needs. */
  static long dialTimeoutMillis(HubSession session) {
    return session.greetedAtMillis + DIAL_TIMEOUT_MILLIS + wayMillis(session);
  }

  /** The most of a dial's time that the distance explains. */
  private static long wayMillis(HubSession session) {
    long firstTripMillis =
        session.isReached() ? Math.max(0, session.reachedAtMillis - session.greetedAtMillis) : 0;
    return 2 * HubSession.ROUND_TRIPS_TO_DIAL * firstTripMillis;
  }

  private static long muteAtMillis(HubSession session) {
    return excused(session, session.unheardSinceMillis() + MUTE_MILLIS);
  }

  private void dialNext(Moment now) {
    boolean silence =
        dialling.size() >= SILENT_DIALS && dialling.stream().noneMatch(HubSession::isReached);
    dialAtMillis =
        now.millis()
            + (silence
                ? Math.min(DIAL_NEXT_MILLIS, SILENT_ROUND_MILLIS / hubs.size())
                : dialEveryMillis);
    if (dialling.stream().anyMatch(session -> session.download.isUnderWay(now.millis()))) {
      return;
    }
    if (exhausted() && !former.isEmpty() && now.millis() >= formerAtMillis) {
      formerAtMillis = now.millis() + dialEveryMillis;
      former.addLast(former.removeFirst());
      dial(former.getLast(), now);
    }
    HubSession ready = standby.session();
    if (ready != null && now.millis() >= dueMillis(ready.hub)) {
      cursor = hubs.indexOf(ready.hub);
    }
    for (int tried = 0; tried < hubs.size(); tried++) {
      HubInfo hub = nextHub();
      if (now.millis() >= dueMillis(hub) && dial(hub, now)) {
        fruitlessDials++;
        return;
      }
    }
  }

  private void askForQuotes(Moment now) {
    int asked = 0;
    for (int tried = 0; tried < hubs.size() && asked < QuoteRound.HUBS; tried++) {
      HubInfo hub = nextHub();
      long untilMillis = backoff.untilMillis(hub, now.millis());
      if (now.millis() < untilMillis) {
        quotes.askAgainBy(untilMillis);
      } else if (dial(hub, now)) {
        asked++;
      }
    }
  }

  private HubInfo nextHub() {
    cursor = cursor % hubs.size() + 1;
    return hubs.get(cursor - 1);
  }

  private boolean dial(HubInfo hub, Moment now) {
    // The unit may go back to a hub that still takes its new records.
    HubSession accepting = parting != null && parting.takesNewRecords() ? parting.session : null;
    HubSession session =
        open().stream()
            .filter(each -> each != accepting && each.hub.equals(hub))
            .findAny()
            .orElse(null);
    if (session != null && !isStandby(session)) {
      return false;
    }
    session = session == null ? dialler.apply(hub) : session;
    standby.release(session);
    dialling.add(session);
    greeter.accept(session, now);
    return true;
  }

  /** Opens, keeps up or ends the standby link, and returns when to call again. */
  private long tendStandby(Moment now) {
    boolean calm =
        mayDialByChoice(now.millis())
            && dialling.isEmpty()
            && now.millis() - activeSinceMillis > Parting.RECEIPTS_MILLIS
            && !isKeptWaiting(now.millis());
    standby.follow(writing.isBusy(now.millis()), now.millis());
    HubSession idle = standby.session();
    if (idle == null && calm && standby.isVacant(now.millis())) {
      openStandby(now);
    } else if (idle != null && now.millis() >= standby.helloAtMillis()) {
      if (idle.awaitsWelcome()) {
        failed(idle, now.millis());
      } else if (standby.isWanted(now.millis())) {
        greeter.accept(idle, now);
      } else {
        hangUp(idle);
      }
    }
    return standby.helloAtMillis();
  }

  private void openStandby(Moment now) {
    List<HubInfo> others = new ArrayList<>(hubs);
    open().forEach(session -> others.remove(session.hub));
    others.removeIf(hub -> now.millis() < backoff.untilMillis(hub, now.millis()));
    if (others.isEmpty()) {
      standby.failed(now.millis());
    } else {
      HubSession idle = dialler.apply(others.get(standby.failures() % others.size()));
      standby.keep(idle);
      greeter.accept(idle, now);
    }
  }

  /** Nothing within a round of the hubs, and then a pause that doubles with each round. */
  private long pauseMillis() {
    int round = Math.max(1, hubs.size());
    if (fruitlessDials == 0 || fruitlessDials % round != 0) {
      return 0;
    }
    int doublings = Math.min(fruitlessDials / round - 1, 10);
    return spread(Math.min(MIN_PAUSE_MILLIS << doublings, MAX_PAUSE_MILLIS));
  }

  private void leave(HubSession left, boolean overdue, long nowMillis) {
    boolean mute = nowMillis >= left.window.answerDueMillis();
    if (overdue) {
      left.window.abandon(nowMillis);
      patience.gaveUp(left.hub, Math.min(waitingSinceMillis(), nowMillis), nowMillis);
      fruitless.add(left.hub);
      noteFailure(left, nowMillis);
    }
    if (parting != null
        && parting.takesNewRecords()
        && parting.session.accepted() >= left.accepted()) {
      parting.movedOn();
      hangUp(left);
      return;
    }
    if (parting != null) {
      hangUp(parting.session);
    }
    if (left.holdsUnsaved() && writing.hasBacklog(nowMillis)) {
      parting = Parting.forNewRecords(left);
    } else if (mute) {
      hangUp(left);
    } else {
      parting = Parting.forReceipts(left, nowMillis);
    }
  }

  private boolean isParting(HubSession session) {
    return parting != null && session == parting.session;
  }

  private void noteFailure(HubSession left, long nowMillis) {
    long stayedMillis = nowMillis - activeSinceMillis;
    if (stayedMillis >= HubBackoff.MIN_MILLIS) {
      fruitlessDials = 0;
    }
    backoff.failed(
        left.hub, stayedMillis, left.window.isBarren(stayedMillis < HubBackoff.MIN_MILLIS));
  }

  /** Keeps the units of a failed hub from all dialling in the same instant. */
  private long spread(long millis) {
    return millis + jitter.nextLong(millis / 2);
  }

  private boolean isHome(HubSession session) {
    return !hubs.isEmpty() && session.hub.equals(hubs.getFirst());
  }

  private List<HubSession> open() {
    List<HubSession> open = new ArrayList<>(dialling);
    if (active != null) {
      open.add(active);
    }
    if (parting != null) {
      open.add(parting.session);
    }
    HubSession idle = standby.session();
    if (idle != null) {
      open.add(idle);
    }
    return open;
  }

  private void hangUp(HubSession session) {
    dialling.remove(session);
    standby.release(session);
    active = session == active ? null : active;
    parting = isParting(session) ? null : parting;
    effects.accept(new UnitEffect.HangUp(session.link));
  }
}
