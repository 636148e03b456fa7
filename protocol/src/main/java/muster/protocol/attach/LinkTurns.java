package muster.protocol.attach;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import muster.protocol.share.Coding;
import muster.transport.rate.RateMeter;
import org.jspecify.annotations.Nullable;

/**
 * The transfers on one direction of this hub's own link, and whether that has room for another.
 *
 * <p>It has while all of them would soon end at the rate that it has lately shown. Otherwise either
 * it is thin or their peers are, and only another peer can tell which. So one is tried after a
 * wait, and gives way again if it only slows the others. The wait grows with each such trial.
 */
final class LinkTurns {
  private static final long RATE_MEMORY_MILLIS = 8_000;
  private static final long SOON_SECONDS = 30;

  /** Of a link that has shown no rate yet. */
  private static final long LEAST_ROOM_BYTES = Coding.MAX_COLUMN_BYTES;

  /** One transfer cannot fill a wide link, however long it is. */
  private static final long MAX_CLAIM_BYTES = 1 << 20;

  private static final long TRIAL_MILLIS = 3_000;

  /** To give way can cost a transfer all that it has, so it does that only this early. */
  private static final long TRIAL_BYTES = 4L * ColumnFetcher.FIRST_PIECE_BYTES;

  /** A transfer is slowed if it goes at less than this part of its best rate. */
  private static final double SLOWED = 0.7;

  /** A peer that has not begun to read by then is busy, and leaves this link free. */
  private static final long BEGIN_MILLIS = 1_500;

  /** A transfer is held up by its peer if another has been this many times as fast. */
  private static final int OUTRUN_FACTOR = 4;

  private final ShareContext context;
  private final List<Turn> turns = new ArrayList<>();
  private final RateMeter carried = new RateMeter(RATE_MEMORY_MILLIS, 0);

  /** By hub, the rate of its last transfer. */
  private final Map<Integer, Double> lastRates = new HashMap<>();

  private long triedAtMillis;
  private int failedTrials;

  LinkTurns(ShareContext context) {
    this.context = context;
  }

  /** Null if it must wait. Only another repair waits for a repair. */
  @Nullable Turn take(int hub, long bytes, boolean isRepair) {
    List<Turn> ahead =
        turns.stream().filter(turn -> turn.usesLink() && (isRepair || !turn.isRepair)).toList();
    // Counted as no larger than this one, so that a thumbnail does not wait for a video.
    long claim = Math.min(bytes, MAX_CLAIM_BYTES);
    long claims = claim + ahead.stream().mapToLong(turn -> Math.min(claim, turn.left())).sum();
    double room = Math.max(LEAST_ROOM_BYTES, SOON_SECONDS * carried.perSecond(context.millis));
    boolean isTrial = hub != context.self && !ahead.isEmpty() && claims > room;
    if (isTrial && !isWorthATrial(hub, ahead)) {
      return null;
    }
    if (hub != context.self && (isTrial || ahead.isEmpty())) {
      triedAtMillis = context.millis;
      failedTrials = isTrial ? failedTrials : 0;
    }
    Turn turn = force(hub, bytes);
    turn.isTrial = isTrial;
    turn.isRepair = isRepair;
    return turn;
  }

  private boolean isWorthATrial(int hub, List<Turn> ahead) {
    double lastRate = lastRates.getOrDefault(hub, 0.0);
    boolean wasFaster = ahead.stream().allMatch(turn -> turn.isFarSlowerThan(lastRate));
    long peers = ahead.stream().map(turn -> turn.hub).distinct().count();
    double waitMillis =
        TRIAL_MILLIS * (wasFaster ? 1 : Math.pow(4, (double) (peers - 1 + failedTrials)));
    return context.millis - triedAtMillis >= waitMillis
        && ahead.stream().noneMatch(turn -> turn.hub == hub);
  }

  /** A transfer keeps its turn through a break, or others would take it and none would end. */
  void tick() {
    turns.stream()
        .filter(turn -> turn.begun && !context.reaches(turn.hub))
        .forEach(turn -> turn.awayAtMillis = context.millis);
  }

  /** For a transfer that somebody waits for, or that its owner already rations. */
  Turn force(int hub, long bytes) {
    Turn turn = new Turn(hub, bytes);
    if (hub != context.self) {
      turns.add(turn);
    }
    return turn;
  }

  /** One transfer, and how fast it goes. */
  final class Turn {
    private final int hub;
    private final long total;
    private final long beganAtMillis = context.millis;
    private long movedAtMillis = context.millis;
    private long awayAtMillis = context.millis;
    private boolean begun;
    private boolean isRepair;
    private boolean isTrial;
    private boolean outrun;
    private double bestRate;
    private long position;
    private long movedBytes;
    private long stepBytes;
    private long stepMillis;

    private Turn(int hub, long total) {
      this.hub = hub;
      this.total = total;
    }

    /** Says that all before that byte has arrived. The first call says where it goes on from. */
    void reach(long next) {
      long gained = Math.min(next, total) - position;
      if (begun && gained >= Math.clamp(left(), 1, ColumnFetcher.LEAST_PIECE_BYTES)) {
        stepBytes = Math.min(gained, Coding.MAX_COLUMN_BYTES);
        stepMillis = context.millis - movedAtMillis;
        movedBytes += stepBytes;
        bestRate = Math.max(bestRate, stepBytes / (1.0 + stepMillis));
        carried.add(hub == context.self ? 0 : stepBytes, context.millis);
      } else if (begun) {
        return;
      }
      begun = true;
      position += gained;
      movedAtMillis = context.millis;
    }

    long movedAtMillis() {
      return movedAtMillis;
    }

    /** Whether the other, which does the same work, is further on and will end first. */
    boolean isBeatenBy(Turn other) {
      return stepBytes > 0 && other.position > position && other.millisLeft() < millisLeft();
    }

    /** Whether it has just ended, as a trial that has shown the link to be full. */
    boolean givesWay() {
      boolean fails =
          isTrial
              && stepBytes > 0
              && movedBytes <= TRIAL_BYTES
              && turns.stream().takeWhile(other -> other != this).anyMatch(this::slows);
      if (fails) {
        failedTrials++;
        end(false);
      }
      return fails;
    }

    /** One that is far slower than this one is held up by its peer, whatever it did before. */
    private boolean slows(Turn other) {
      return other.usesLink()
          && (isRepair || !other.isRepair)
          && other.lastRate() < SLOWED * other.bestRate
          && OUTRUN_FACTOR * other.lastRate() > lastRate();
    }

    void end(boolean whole) {
      if (whole && begun) {
        reach(total);
      }
      if (turns.remove(this) && movedBytes > 0) {
        lastRates.put(hub, rate());
        turns.forEach(other -> other.outrun |= whole && other.isFarSlowerThan(rate()));
      }
    }

    private long left() {
      return total - position;
    }

    private double rate() {
      return movedBytes / (1.0 + context.millis - beganAtMillis);
    }

    /** Even if a piece is just about to arrive. */
    private boolean isFarSlowerThan(double otherRate) {
      return OUTRUN_FACTOR * (movedBytes + ColumnFetcher.FIRST_PIECE_BYTES)
          < otherRate * (double) (context.millis - beganAtMillis);
    }

    private double lastRate() {
      return stepBytes / (1.0 + Math.max(stepMillis, context.millis - movedAtMillis));
    }

    private double millisLeft() {
      return stepBytes == 0
          ? Double.MAX_VALUE
          : Math.max((double) (context.millis - movedAtMillis), left() / lastRate());
    }

    private boolean usesLink() {
      return !outrun
          && context.millis - Math.max(movedAtMillis, awayAtMillis)
              < (begun ? ShareContext.BULK_MILLIS : BEGIN_MILLIS);
    }
  }
}
