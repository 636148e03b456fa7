package muster.protocol.unit;

import static muster.protocol.unit.SendWindow.NEVER;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import muster.proof.roster.HubInfo;
import muster.protocol.Moment;
import org.jspecify.annotations.Nullable;

/**
 * A unit's links beside the one in use, and which hub it asks next, and when. A link either awaits
 * a welcome or is spare. A spare one needs no handshake, and its hub may still send receipts.
 */
final class OtherLinks {
  /** Opens and ends links. */
  interface Dialler {
    HubSession dial(HubInfo hub);

    void greet(HubSession session, Moment now);

    void hangUp(HubSession session);
  }

  /** A hub that says nothing has this long before the next is dialled too. */
  private static final long NEXT_MILLIS = 1_000;

  private static final long MAX_NEXT_MILLIS = 5_000;

  /** A dial that reaches nothing costs one packet, so a unit with no hub makes many. */
  private static final long RETRY_MILLIS = 400;

  private static final long RETRY_ROUND_MILLIS = 4_000;
  private static final int DIALS_BEFORE_RETRIES = 3;

  /** A hub that refuses the unit has cost both a handshake. */
  private static final long MAX_REFUSED_MILLIS = 2_000;

  private static final long DIAL_TIMEOUT_MILLIS = 15_000;

  private static final long SPARE_MILLIS = 30_000;

  /** A hub closes a link that has been silent for a little longer. */
  private static final long UNSAVED_MILLIS = 90_000;

  private static final int MAX_SPARES = 4;

  private static final long ABSENT_MILLIS = 1_000;

  private final Dialler dialler;
  private final SplittableRandom jitter;
  private final List<HubSession> open = new ArrayList<>();
  private List<HubInfo> hubs = List.of();

  /** The same hubs where they were before they moved, in turn. A move may be taken back. */
  private Deque<HubInfo> former = new ArrayDeque<>();

  /** The hubs whose last dial reached nothing, and the last dial that was made for that reason. */
  private final SequencedSet<HubInfo> absent = new LinkedHashSet<>();

  private @Nullable HubSession absentDial;
  private long absentAtMillis = -NEVER;
  private long formerAtMillis = -NEVER;
  private int cursor;
  private @Nullable HubSession lastAsked;
  private long askedAtMillis;
  private double spread = 1;
  private int askedInVain;
  private int unreachedDials;
  private int failedLinks;

  /** On a thin link, dials that followed each other faster than they finish would fill it. */
  private long nextMillis = NEXT_MILLIS;

  OtherLinks(Dialler dialler, SplittableRandom jitter) {
    this.dialler = dialler;
    this.jitter = jitter;
  }

  /** Once the hub's machine has answered, the rest may take as many round trips as it needs. */
  static long dialTimeoutMillis(HubSession session) {
    return session.greetedAtMillis + DIAL_TIMEOUT_MILLIS + 2 * session.wayMillis();
  }

  List<HubSession> all() {
    return open;
  }

  /** Home first. */
  List<HubInfo> hubs() {
    return hubs;
  }

  /** Says whether the hubs are others than before. */
  boolean use(List<HubInfo> chosen, List<HubInfo> beforeMoves) {
    former = new ArrayDeque<>(beforeMoves);
    if (chosen.equals(hubs)) {
      return false;
    }
    hubs = chosen;
    absent.retainAll(chosen);
    open.stream().filter(session -> !chosen.contains(session.hub)).toList().forEach(this::hangUp);
    cursor = 0;
    lastAsked = null;
    askedInVain = 0;
    unreachedDials = 0;
    failedLinks = 0;
    return true;
  }

  /** Whether as many links have failed as there are hubs, with none working since. */
  boolean exhausted() {
    return failedLinks >= hubs.size();
  }

  long handshakes() {
    return open.stream().filter(session -> session.awaitsWelcome() && session.isReached()).count();
  }

  /** Whether a hub that was asked by then, and has been reached, has yet to answer. */
  boolean awaitsWelcomeSince(long millis) {
    return open.stream()
        .anyMatch(
            each -> each.awaitsWelcome() && each.isReached() && each.greetedAtMillis <= millis);
  }

  /** The one that has been idle for longest. */
  @Nullable HubSession spare() {
    return spares().min(Comparator.comparingLong(spare -> spare.greetedAtMillis)).orElse(null);
  }

  /** One whose hub has been asked, as a trial, to save the log up to that size or further. */
  @Nullable HubSession onTrialFor(long size) {
    return open.stream().filter(session -> session.trialSize >= size).findAny().orElse(null);
  }

  private Stream<HubSession> spares() {
    return open.stream().filter(session -> !session.awaitsWelcome());
  }

  /**
   * Asks the next hub if it is time to, and returns when to call again.
   *
   * @param inUse the hub that is not to be asked
   * @param stranded whether the unit has no hub that it hears from
   * @param crowded whether hubs may be slow for everyone, so that handshakes would delay each other
   */
  long search(@Nullable HubInfo inUse, boolean stranded, boolean crowded, Moment now) {
    if (open.stream().anyMatch(session -> now.millis() < session.download.excusedUntilMillis())) {
      return now.millis() + nextMillis;
    }
    if (now.millis() < searchAtMillis(stranded, crowded)) {
      return searchAtMillis(stranded, crowded);
    }
    if (exhausted() && !former.isEmpty() && now.millis() >= formerAtMillis) {
      formerAtMillis = now.millis() + nextMillis;
      former.addLast(former.removeFirst());
      ask(former.getLast(), now);
    }
    HubSession spare = spare();
    if (spare != null && !spare.askedWhileLate && spare.leftSize == 0) {
      askFirst(spare.hub);
    }
    for (int tried = 0; tried < hubs.size(); tried++) {
      HubInfo hub = nextHub();
      HubSession asked = hub.equals(inUse) ? null : ask(hub, now);
      if (asked != null) {
        asked.askedWhileLate = true;
        lastAsked = asked;
        askedAtMillis = now.millis();
        askedInVain++;
        unreachedDials += asked.isReached() ? 0 : 1;
        spread = jitter.nextDouble(0.75, 1.25);
        return searchAtMillis(stranded, crowded);
      }
    }
    return now.millis() + RETRY_MILLIS;
  }

  private long searchAtMillis(boolean stranded, boolean crowded) {
    HubSession last = lastAsked;
    if (last == null) {
      return -NEVER;
    }
    long retryMillis =
        stranded ? Math.min(RETRY_MILLIS, RETRY_ROUND_MILLIS / hubs.size()) : nextMillis;
    long pauseMillis;
    if (open.contains(last) && last.awaitsWelcome()) {
      long handshakes = handshakes();
      if (handshakes > 0) {
        long crowdMillis = crowded ? (long) (spread * NEXT_MILLIS) << Math.min(handshakes, 3) : 0;
        return last.greetedAtMillis + Math.max(crowdMillis, Math.max(nextMillis, last.wayMillis()));
      }
      if (unreachedDials < Math.min(DIALS_BEFORE_RETRIES, hubs.size() + 1)) {
        return last.greetedAtMillis + nextMillis;
      }
      pauseMillis = retryMillis;
    } else if (askedInVain < hubs.size()) {
      pauseMillis = 0;
    } else {
      int rounds = Math.min(askedInVain / hubs.size(), 5);
      pauseMillis = last.isReached() ? Math.min(50L << rounds, MAX_REFUSED_MILLIS) : retryMillis;
    }
    return askedAtMillis + (long) (spread * pauseMillis);
  }

  /** Dials the absent hubs in turn, which costs a packet each, and returns when to call again. */
  long dialAbsent(Moment now) {
    if (!absent.isEmpty() && now.millis() >= absentAtMillis) {
      absentAtMillis = now.millis() + ABSENT_MILLIS + jitter.nextLong(ABSENT_MILLIS / 2);
      if (absentDial != null && open.contains(absentDial) && !absentDial.isReached()) {
        hangUp(absentDial);
      }
      absent.addLast(absent.getFirst());
      absentDial = ask(absent.getLast(), now);
    }
    return absent.isEmpty() ? NEVER : absentAtMillis;
  }

  void askFirst(HubInfo hub) {
    cursor = Math.max(0, hubs.indexOf(hub));
  }

  HubInfo nextHub() {
    cursor = cursor % hubs.size() + 1;
    return hubs.get(cursor - 1);
  }

  /**
   * Says hello to a hub, on a spare link if there is one, unless its welcome is on the way. TCP
   * tries an unanswered dial ever more seldom, so that gets a second beside it. The first stays,
   * since the path may only be very long.
   */
  @Nullable HubSession ask(HubInfo hub, Moment now) {
    List<HubSession> same = open.stream().filter(each -> each.hub.equals(hub)).toList();
    HubSession session = same.stream().filter(each -> !each.awaitsWelcome()).findAny().orElse(null);
    if (session == null) {
      if (same.stream()
          .anyMatch(each -> each.isReached() || now.millis() - each.greetedAtMillis < nextMillis)) {
        return null;
      }
      same.stream().skip(1).forEach(this::hangUp);
      session = dialler.dial(hub);
      session.wasAbsent = hubs.contains(hub) && !absent.add(hub);
      open.add(session);
    }
    session.askedWhileLate = false;
    dialler.greet(session, now);
    return session;
  }

  void reached(HubSession session) {
    absent.remove(session.hub);
    unreachedDials = 0;
    open.stream()
        .filter(each -> each.hub.equals(session.hub) && each.awaitsWelcome() && !each.isReached())
        .toList()
        .forEach(this::hangUp);
  }

  void welcomed(HubSession session, long nowMillis) {
    absent.remove(session.hub);
    unreachedDials = 0;
    nextMillis = Math.clamp(nowMillis - session.greetedAtMillis, NEXT_MILLIS, MAX_NEXT_MILLIS);
  }

  /**
   * The link is not needed now. It stays while its hub holds unsaved records.
   *
   * @param wanted whether its hub is likely to be asked again soon
   */
  void spare(HubSession session, boolean wanted) {
    if (!open.contains(session)) {
      open.add(session);
    }
    session.spareUntilMillis = session.greetedAtMillis + (wanted ? SPARE_MILLIS : 0);
    if (!hubs.contains(session.hub)) {
      hangUp(session);
    } else if (spares().count() > MAX_SPARES) {
      hangUp(Objects.requireNonNull(spare()));
    }
  }

  /**
   * The link is put to use.
   *
   * @param endLaterDials whether those were made only because this hub was slow to answer
   */
  void take(HubSession session, boolean endLaterDials) {
    open.remove(session);
    open.stream()
        .filter(later ->
            endLaterDials
                && later.awaitsWelcome()
                && later.greetedAtMillis > session.greetedAtMillis)
        .toList()
        .forEach(this::hangUp);
    failedLinks = 0;
    cursor = hubs.indexOf(session.hub) + 1;
  }

  /** Something was saved, or a hub has served for a good while, so the next search is prompt. */
  void forgetSearch() {
    askedInVain = 0;
  }

  /** A link has closed, or its hub has refused or misbehaved. */
  void failed(HubSession session) {
    failedLinks += hubs.contains(session.hub) ? 1 : 0;
    // A hub that is starting may take a call, and end it.
    if (session.wasAbsent && hubs.contains(session.hub)) {
      absent.add(session.hub);
    }
    hangUp(session);
  }

  void hangUp(HubSession session) {
    open.remove(session);
    dialler.hangUp(session);
  }

  /** Ends the links whose time is up, and returns when to call again. */
  long expire(long savedSize, long nowMillis) {
    long nextAtMillis = NEVER;
    for (int i = open.size() - 1; i >= 0; i--) {
      HubSession session = open.get(i);
      long endMillis = endMillis(session, savedSize);
      if (nowMillis < endMillis) {
        nextAtMillis = Math.min(nextAtMillis, endMillis);
      } else if (session.awaitsWelcome()) {
        failed(session);
      } else {
        hangUp(session);
      }
    }
    return nextAtMillis;
  }

  private static long endMillis(HubSession session, long savedSize) {
    if (session.awaitsWelcome()) {
      return Math.max(dialTimeoutMillis(session), session.download.excusedUntilMillis());
    }
    return session.leftSize > savedSize
        ? session.greetedAtMillis + UNSAVED_MILLIS
        : session.spareUntilMillis;
  }
}
