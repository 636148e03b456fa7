package muster.protocol.standing;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import muster.proof.crypto.VerifyingKey;
import muster.proof.roster.HubInfo;
import muster.proof.roster.Roster;
import muster.protocol.view.HubView;

/**
 * Decides when a hub passes the roster to, or asks for it from, a hub with which it has no link.
 * Present hubs do not link with retired ones, so hubs that missed their retirement would otherwise
 * go on saving and proving among themselves. And a hub that was long away may know none of the
 * present ones. journal/roster-exchange.md has the reasons.
 */
public final class RosterExchange {
  /** One former hub is called so often, for as long as the cluster lives. */
  public static final long CALL_EVERY_MILLIS = 5_000;

  /** A hub may refuse links for other reasons, time after time, and a roster can be large. */
  public static final long PAUSE_AFTER_ANSWER_MILLIS = 60_000;

  /** Which way the roster is to go. */
  public enum Direction {
    /** Show the other hub this one's roster, and send it if it is wanted. */
    OFFER,
    /** Ask for the other hub's roster, and store it if it is news. */
    ASK
  }

  /** A connection to make. Report its end to {@link #ended}. */
  public record Call(Direction direction, HubInfo hub) {}

  /** A hub that has moved has several addresses, and one answer does for all. */
  private record Callee(Direction direction, VerifyingKey key) {
    Callee(Call call) {
      this(call.direction(), call.hub().key());
    }
  }

  private final RandomGenerator random;
  private final Map<Callee, Long> notBeforeMillis = new HashMap<>();
  private final List<HubInfo> restOfRound = new ArrayList<>();
  private long calledAtMillis;

  public RosterExchange(RandomGenerator random, long nowMillis) {
    this.random = random;
    this.calledAtMillis = nowMillis;
  }

  /**
   * Whether to store a roster that was offered with this key. Were any key enough, whoever found a
   * change that was signed and never submitted could fork the roster with it.
   */
  public static boolean mayOffer(VerifyingKey caller, Roster offered) {
    HubInfo hub = offered.hubWithKey(caller);
    return hub != null && offered.quorum().contains(hub.id());
  }

  /** Calls the next former hub, if that is due. Each has its turn before any has a second. */
  public List<Call> tick(HubView view, long nowMillis) {
    if (nowMillis - calledAtMillis < CALL_EVERY_MILLIS) {
      return List.of();
    }
    calledAtMillis = nowMillis;
    List<HubInfo> due =
        view.formerHubs().stream()
            .filter(hub -> isDue(new Call(Direction.OFFER, hub), nowMillis))
            .toList();
    restOfRound.retainAll(due);
    if (restOfRound.isEmpty()) {
      restOfRound.addAll(due);
      // So that the present hubs do not all call the same one first.
      Collections.shuffle(restOfRound, random);
    }
    return restOfRound.isEmpty()
        ? List.of()
        : begin(List.of(new Call(Direction.OFFER, restOfRound.removeLast())), nowMillis);
  }

  /** A hub has refused a link, so one of the two may have an old roster. */
  public List<Call> refusedBy(HubInfo peer, HubView view, long nowMillis) {
    List<Call> wanted = new ArrayList<>();
    if (view.roster().quorum().contains(view.hub())) {
      wanted.add(new Call(Direction.ASK, peer));
    }
    if (view.speaksForRoster()) {
      wanted.add(new Call(Direction.OFFER, peer));
    }
    return begin(wanted, nowMillis);
  }

  /** A call that got no answer may be made again at once. */
  public void ended(Call call, boolean answered, long nowMillis) {
    notBeforeMillis.put(new Callee(call), nowMillis + (answered ? PAUSE_AFTER_ANSWER_MILLIS : 0));
  }

  private List<Call> begin(List<Call> wanted, long nowMillis) {
    List<Call> begun = wanted.stream().filter(call -> isDue(call, nowMillis)).toList();
    begun.forEach(call -> notBeforeMillis.put(new Callee(call), Long.MAX_VALUE));
    return begun;
  }

  private boolean isDue(Call call, long nowMillis) {
    return notBeforeMillis.getOrDefault(new Callee(call), Long.MIN_VALUE) <= nowMillis;
  }
}
