package muster.protocol.repair;

import java.util.Collection;
import muster.proof.log.UnitId;
import muster.protocol.inventory.Witnesses;
import muster.protocol.node.Turn;
import muster.protocol.view.ReceivedInventory;
import muster.transport.flow.PullWindow;

/**
 * Decides how long to wait for an answer. One that is given up still crosses the link, so a pull is
 * given up only when asking again is likely to be quicker.
 */
final class PullTimeout {
  static final long LEAST_MILLIS = 300;

  /** Less than this is no flow, but what a meter remembers of one. */
  static final double LEAST_BYTES_PER_SECOND = 200;

  /** On a full link, the parts of one answer may come this far apart, beyond the round trips. */
  private static final long PAUSE_MILLIS = 3_000;

  /** A donor may trickle on purpose, so even an answer that is arriving is not awaited for ever. */
  private static final long LEAST_CRAWL_MILLIS = 15_000;

  private static final long MAX_TURN_MILLIS = 120_000;

  /** Donors that share one full link may differ by less than this. */
  private static final int MUCH_FASTER = 4;

  /** An answer is cheap to repeat once the link has carried so many of the largest meanwhile. */
  private static final long CHEAP_AFTER_ANSWERS = 32;

  /** What to do about an open pull. */
  enum Verdict {
    AWAITED,
    /** It is late, but a slow link explains that. */
    CRAWLING,
    OVERDUE,
    /** Its link has ended, and taken any part of the answer with it. */
    BROKEN_OFF,
    /** Its donor is slow, and not this hub's link. */
    OUTRUN
  }

  private final Collection<PullSource> sources;
  private final PullWindow window;
  private final Witnesses witnesses;
  private final Turn turn;

  /** How long an answer that is arriving is waited for. It grows each time that was too short. */
  private long crawlMillis = LEAST_CRAWL_MILLIS;

  private double tickedBytesPerSecond;
  private boolean downlinkIsClear;

  /**
   * @param sources a live view
   */
  PullTimeout(Collection<PullSource> sources, PullWindow window, Witnesses witnesses, Turn turn) {
    this.sources = sources;
    this.window = window;
    this.witnesses = witnesses;
    this.turn = turn;
  }

  /** {@code clear} says that nothing waits for this hub's downlink or its processor. */
  void tick(boolean clear) {
    downlinkIsClear = clear;
    tickedBytesPerSecond = bytesPerSecond();
  }

  long waitedMillis(OpenPull asked) {
    return turn.millis() - asked.atMillis();
  }

  void answeredInBulk(long tookMillis) {
    crawlMillis = Math.max(LEAST_CRAWL_MILLIS, Math.max(crawlMillis / 2, 4 * tookMillis));
  }

  /** How fast all answers together have been arriving. */
  double bytesPerSecond() {
    return sources.stream().mapToDouble(source -> source.bytesPerSecond(turn.millis())).sum();
  }

  Verdict judge(OpenPull asked) {
    PullSource source = asked.source();
    long waitedMillis = waitedMillis(asked);
    if (!source.peer.direct() || source.peer.routedAtMillis() > asked.atMillis()) {
      return Verdict.BROKEN_OFF;
    }
    if (waitedMillis > LEAST_MILLIS
        && sources.stream().anyMatch(other -> outruns(other, asked) || hasGotSince(other, asked))) {
      return Verdict.OUTRUN;
    }
    long patienceMillis =
        LEAST_MILLIS + 3 * (source.peer.roundTripMillis() + window.answerMillis());
    if (waitedMillis <= patienceMillis) {
      return Verdict.AWAITED;
    }
    if (isCheapToRepeat(asked)) {
      return Verdict.OUTRUN;
    }
    if (waitsItsTurn(asked)) {
      return Verdict.CRAWLING;
    }
    if (!isArriving(asked)) {
      return Verdict.OVERDUE;
    }
    if (waitedMillis <= crawlMillis) {
      return Verdict.CRAWLING;
    }
    crawlMillis *= 4;
    return Verdict.OVERDUE;
  }

  /**
   * Whether another donor has these records and stands idle, though since they were asked for it
   * has shown that the link carries far more than now comes.
   */
  private boolean outruns(PullSource other, OpenPull asked) {
    if (other.pulls > 0 || !isReady(other)) {
      return false;
    }
    double needsMillis =
        asked.source().peer.roundTripMillis() + 1000.0 * asked.bytes() / other.answerBytesPerSecond;
    return other.answeredAtMillis >= asked.atMillis()
        && waitedMillis(asked) > LEAST_MILLIS + MUCH_FASTER * needsMillis
        && other.answerBytesPerSecond > MUCH_FASTER * tickedBytesPerSecond
        && offers(other, asked);
  }

  /**
   * Whether an idle donor has come by these records since they were asked of one of their few
   * holders. Its inventories are then no witnesses for this hub, for as long as that holder takes.
   */
  private boolean hasGotSince(PullSource other, OpenPull asked) {
    if (other.pulls > 0 || !downlinkIsClear || !isReady(other)) {
      return false;
    }
    long noticeMillis = LEAST_MILLIS + 2 * other.peer.roundTripMillis();
    ReceivedInventory before =
        witnesses.of(other.peer.hub()).arrivedBy(asked.atMillis() - noticeMillis);
    return waitedMillis(asked) > LEAST_MILLIS + MUCH_FASTER * other.expectedMillis(turn.millis())
        && before != null
        && !lists(before, asked)
        && offers(other, asked)
        && lacksTheRest(other, asked);
  }

  /** Whether it lacks some of what the donor listed then, as it does of a backlog. */
  private boolean lacksTheRest(PullSource other, OpenPull asked) {
    ReceivedInventory held = witnesses.of(asked.source().peer.hub()).arrivedBy(asked.atMillis());
    ReceivedInventory got = witnesses.of(other.peer.hub()).newest();
    return held != null
        && got != null
        && asked.pull().wants().stream()
            .mapToInt(want -> UnitId.ordinal(want.unit()))
            .anyMatch(ordinal -> got.sizeAt(ordinal) < held.sizeAt(ordinal));
  }

  /**
   * Whether a late answer is small beside what the link has carried meanwhile, and another donor
   * has it. Much of that waits in memory behind it, and no more is asked for once that is full.
   */
  private boolean isCheapToRepeat(OpenPull asked) {
    PullSource source = asked.source();
    // A record may be far larger than was guessed.
    long bytes = Math.max(PullWindow.MAX_PULL_BYTES, source.unfinishedBytes() / source.pulls);
    return tickedBytesPerSecond * waitedMillis(asked) / 1000 > CHEAP_AFTER_ANSWERS * bytes
        && sources.stream()
            .anyMatch(other -> other != source && isReady(other) && offers(other, asked));
  }

  private boolean isReady(PullSource source) {
    return source.isAnswering() && !source.isResting(turn.millis());
  }

  private boolean offers(PullSource source, OpenPull asked) {
    ReceivedInventory offer = witnesses.of(source.peer.hub()).newest();
    return offer != null && lists(offer, asked);
  }

  private static boolean lists(ReceivedInventory offer, OpenPull asked) {
    return asked.pull().wants().stream()
        .filter(want -> want.root() == null && want.haves().isEmpty())
        .anyMatch(want -> offer.sizeAt(UnitId.ordinal(want.unit())) > want.from());
  }

  /**
   * Whether other donors' answers are arriving so slowly that the link cannot have had room for it.
   */
  private boolean waitsItsTurn(OpenPull asked) {
    double othersPerSecond = tickedBytesPerSecond - asked.source().bytesPerSecond(turn.millis());
    long waitedMillis = waitedMillis(asked);
    // A record may be far larger than was guessed.
    long awaitedBytes =
        window.askedBytes() + sources.stream().mapToLong(PullSource::unfinishedBytes).sum();
    return othersPerSecond > LEAST_BYTES_PER_SECOND
        && waitedMillis < MAX_TURN_MILLIS
        && othersPerSecond * waitedMillis / 1000 < 3.0 * awaitedBytes;
  }

  /** A donor answers in turn, so this answer is on its way unless a later one has come. */
  private boolean isArriving(OpenPull asked) {
    PullSource source = asked.source();
    long movedAtMillis = source.flowedAtMillis();
    return movedAtMillis > asked.atMillis()
        && turn.millis() - movedAtMillis < PAUSE_MILLIS + 3 * source.peer.roundTripMillis()
        && source.answeredId < asked.pull().id();
  }
}
