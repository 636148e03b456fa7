package muster.protocol.unit;

import java.util.ArrayDeque;
import muster.protocol.link.Delay;
import muster.protocol.wire.HubMessage.Gather;

/**
 * The batches under way on one link: how much more may be sent, and when the hub is overdue. The
 * window grows while answers come promptly and shrinks when they queue, so a backlog fills a slow
 * link without looking like a stalled hub.
 */
final class SendWindow {
  static final long NEVER = Long.MAX_VALUE / 2;

  private static final int MIN_BYTES = 16 << 10;
  private static final int MAX_BYTES = 2 << 20;

  private static final int MAX_INHERITED_BYTES = 256 << 10;

  /** A hub that holds a unit back gains nothing from more of its records in socket buffers. */
  private static final int MAX_HELD_BYTES = 256 << 10;

  private static final int MAX_BATCHES = 512;
  private static final long UNMEASURED_ROUND_TRIP_MILLIS = 150;

  /**
   * Well above the delays of a hub that is merely busy. A smaller window would not shorten those,
   * and would starve the units that send most.
   */
  private static final long QUEUEING_MILLIS = 500;

  /** A record too large for a batch first gets as long as it would take at 128 kbit/s. */
  private static final int SLOW_BYTES_PER_MILLI = 16;

  /** A hub that lets out just enough receipts to seem alive is left after this long. */
  private static final long MAX_SLUGGISH_MILLIS = 60_000;

  private static final long SLUGGISH_SAVE_MILLIS = 3_000;
  private static final long MAX_EXCUSE_MILLIS = 15_000;

  /** For this long after a hub has said that it is slow, delays are not put down to the link. */
  private static final long SLOW_LASTS_MILLIS = 3_000;

  /** Answers that come this much later than the quickest, for a second, point to a poor hub. */
  private static final long SLACK_MILLIS = 80;

  private static final long SLACK_FOR_MILLIS = 1_000;

  /** A large batch on a thin link can take nearly this much longer than a small one. */
  private static final long LONGER_PATH_MILLIS = 250;

  private record Batch(long end, int bytes, long sentAtMillis, long allowanceMillis) {}

  private record Answered(long end, long sentAtMillis, long answeredAtMillis) {}

  private final Delay answers = new Delay(NEVER);
  private final Patience forAnswer;
  private final Patience forSave;
  private final ArrayDeque<Batch> unanswered = new ArrayDeque<>();
  private final ArrayDeque<Answered> unsaved = new ArrayDeque<>();

  /** What the hub has last asked for. */
  Gather gather = Gather.NONE;

  private int limitBytes = 2 * MIN_BYTES;
  private int unansweredBytes;
  private double delayMillis;
  private long excusedUntilMillis = -NEVER;
  private long slowUntilMillis = -NEVER;
  private long answeredAtMillis = -NEVER;
  private long savedAtMillis = -NEVER;
  private long sluggishSinceMillis = NEVER;
  private long slackSinceMillis = NEVER;

  SendWindow(Patience forAnswer, Patience forSave) {
    this.forAnswer = forAnswer;
    this.forSave = forSave;
  }

  /** Starts from the last link's window, since it is mostly the unit's own link that sets it. */
  void follow(SendWindow last) {
    limitBytes = Math.clamp(last.limitBytes, limitBytes, MAX_INHERITED_BYTES);
  }

  boolean hasRoom() {
    return unansweredBytes < limitBytes && unanswered.size() < MAX_BATCHES;
  }

  int batchBytes() {
    return (int) Math.min(limitBytes / 4, gather.batchBytes());
  }

  /** The quickest answer on this path, which stands for the round trip. */
  long roundTripMillis() {
    return answers.isKnown() ? answers.leastMillis() : UNMEASURED_ROUND_TRIP_MILLIS;
  }

  /** How much longer than the quickest the hub's answers have been taking. */
  long delayMillis() {
    return (long) delayMillis;
  }

  /** Whether the hub has been answering late for a while, though never so late as to be overdue. */
  boolean isSlack(long nowMillis) {
    return answeredAtMillis - slackSinceMillis >= SLACK_FOR_MILLIS
        && nowMillis - answeredAtMillis < SLACK_FOR_MILLIS;
  }

  void sent(long end, int bytes, long nowMillis) {
    long allowanceMillis = Math.max(0, bytes - 2L * batchBytes()) / SLOW_BYTES_PER_MILLI;
    unanswered.add(new Batch(end, bytes, nowMillis, allowanceMillis));
    unansweredBytes += bytes;
    // A unit that fills its window makes its own queue.
    slackSinceMillis = hasRoom() ? slackSinceMillis : NEVER;
  }

  /** The hub holds the log up to {@code size}. */
  void answered(long size, long nowMillis) {
    while (!unanswered.isEmpty() && unanswered.getFirst().end <= size) {
      Batch batch = unanswered.removeFirst();
      long tookMillis = nowMillis - batch.sentAtMillis;
      resize(batch, tookMillis, nowMillis);
      unansweredBytes -= batch.bytes;
      answeredAtMillis = nowMillis;
      boolean slack =
          delayMillis > SLACK_MILLIS
              && batch.allowanceMillis == 0
              && nowMillis >= excusedUntilMillis;
      slackSinceMillis = slack ? Math.min(slackSinceMillis, nowMillis) : NEVER;
      forAnswer.replied(tookMillis);
      if (unsaved.size() == MAX_BATCHES) {
        unsaved.removeLast();
      }
      unsaved.add(new Answered(batch.end, batch.sentAtMillis, nowMillis));
    }
  }

  void saved(long size, long nowMillis) {
    answered(size, nowMillis);
    while (!unsaved.isEmpty() && unsaved.getFirst().end <= size) {
      long tookMillis = nowMillis - unsaved.removeFirst().sentAtMillis;
      forSave.replied(tookMillis);
      savedAtMillis = nowMillis;
      boolean sluggish = tookMillis > SLUGGISH_SAVE_MILLIS;
      sluggishSinceMillis = sluggish ? Math.min(sluggishSinceMillis, nowMillis) : NEVER;
    }
    if (unsaved.isEmpty() && unanswered.isEmpty()) {
      sluggishSinceMillis = NEVER;
    }
  }

  /** When the oldest batch should have been answered. */
  long answerDueMillis() {
    Batch oldest = unanswered.peekFirst();
    return oldest == null
        ? NEVER
        : excused(
            Math.max(oldest.sentAtMillis, answeredAtMillis)
                + forAnswer.stretch(oldest.allowanceMillis)
                + forAnswer.millis());
  }

  /** When the oldest answered batch should have been saved. */
  long saveDueMillis() {
    Answered oldest = unsaved.peekFirst();
    long dueMillis =
        oldest == null
            ? NEVER
            : Math.max(oldest.answeredAtMillis, savedAtMillis) + forSave.millis();
    return excused(Math.min(dueMillis, sluggishSinceMillis + MAX_SLUGGISH_MILLIS));
  }

  /**
   * The hub says that it is slow, and asks for patience. It could be lying, so that has a limit.
   */
  void bearWith(long millis, long nowMillis) {
    excusedUntilMillis =
        Math.max(excusedUntilMillis, nowMillis + Math.min(millis, MAX_EXCUSE_MILLIS));
    slowUntilMillis = nowMillis + SLOW_LASTS_MILLIS;
  }

  private long excused(long dueMillis) {
    return Math.max(dueMillis, Math.min(excusedUntilMillis, dueMillis + MAX_EXCUSE_MILLIS));
  }

  /** The unit gives this hub up for being overdue. */
  void abandon(long nowMillis) {
    (nowMillis >= answerDueMillis() ? forAnswer : forSave).missed();
  }

  private boolean isWellUsed() {
    return 2 * unansweredBytes >= limitBytes;
  }

  private void followPath(long tookMillis, boolean hubIsSlow, long nowMillis) {
    answers.sample(tookMillis, nowMillis);
    // A window that could still shrink may be holding its own queue level.
    boolean ownQueue = isWellUsed() && limitBytes > MIN_BYTES;
    if (ownQueue || hubIsSlow || tookMillis - roundTripMillis() < LONGER_PATH_MILLIS) {
      answers.excuse();
    } else if (answers.seemsLonger()) {
      answers.startAfresh();
    }
  }

  private void resize(Batch batch, long tookMillis, long nowMillis) {
    boolean hubIsSlow = nowMillis < slowUntilMillis;
    followPath(tookMillis, hubIsSlow, nowMillis);
    long quickestMillis = answers.leastMillis();
    long lateMillis = Math.min(tookMillis - quickestMillis, QUEUEING_MILLIS);
    delayMillis += (lateMillis - delayMillis) / 4;
    boolean queued = tookMillis > 2 * quickestMillis + QUEUEING_MILLIS;
    if (queued && !hubIsSlow) {
      limitBytes = Math.max(MIN_BYTES, limitBytes - batch.bytes / 2);
    } else if (isWellUsed() && !(queued && limitBytes >= MAX_HELD_BYTES)) {
      limitBytes = Math.min(MAX_BYTES, limitBytes + batch.bytes);
    }
  }
}
