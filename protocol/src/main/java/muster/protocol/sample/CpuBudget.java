package muster.protocol.sample;

import muster.transport.rate.TokenBucket;

/**
 * Rations the processor. Work that someone waits for has one budget, and everything else that the
 * thread does is charged to a much smaller one. A job runs whole, and its debt delays the next.
 */
final class CpuBudget {
  /** Leaves room under 0.05 for the garbage collector and the event loop's part. */
  private static final double BACKGROUND_CORES = 0.03;

  private static final double URGENT_CORES = 0.3;

  /**
   * Background work makes room for urgent work, but never falls further behind for it than this.
   */
  private static final long MAX_YIELD_MILLIS = 10_000;

  private final SampleContext sampleContext;
  private final Host host;
  private final TokenBucket urgent;
  private final TokenBucket background;
  private final JobQueue urgentJobs = new JobQueue();
  private final JobQueue backgroundJobs = new JobQueue();
  private long chargedNanos;
  private long urgentNanos;
  private boolean givingWay;

  CpuBudget(SampleContext sampleContext, Host host) {
    this.sampleContext = sampleContext;
    this.host = host;
    this.urgent = new TokenBucket(URGENT_CORES * 1e9, 20_000, sampleContext.millis());
    this.background = new TokenBucket(BACKGROUND_CORES * 1e9, 15_000, sampleContext.millis());
    this.chargedNanos = host.cpuNanos();
  }

  long urgentMillis() {
    return urgentNanos / 1_000_000;
  }

  long totalMillis() {
    return chargedNanos / 1_000_000;
  }

  void giveWay(boolean on) {
    givingWay = on;
  }

  boolean isIdle() {
    return urgentJobs.isEmpty() && backgroundJobs.isEmpty();
  }

  /** Queues a job that this hub has asked for, unless too many wait. */
  boolean offer(int hub, boolean isUrgent, Runnable job) {
    return (isUrgent ? urgentJobs : backgroundJobs).offer(hub, job);
  }

  /** Whether there is room for background work that is not yet queued. */
  boolean isSpare() {
    charge(background);
    return !givingWay
        && backgroundJobs.isEmpty()
        && background.debtMillis(sampleContext.millis()) == 0;
  }

  /** Runs the next job that its budget allows, and says whether there was one. */
  boolean runNext() {
    charge(background);
    if (!urgentJobs.isEmpty() && urgent.debtMillis(sampleContext.millis()) == 0) {
      urgentJobs.remove().run();
      long spentNanos = charge(urgent);
      urgentNanos += spentNanos;
      if (background.debtMillis(sampleContext.millis()) < MAX_YIELD_MILLIS) {
        background.spend((double) spentNanos, sampleContext.millis());
      }
      return true;
    }
    if (!givingWay
        && !backgroundJobs.isEmpty()
        && background.debtMillis(sampleContext.millis()) == 0) {
      backgroundJobs.remove().run();
      return true;
    }
    return false;
  }

  private long charge(TokenBucket budget) {
    long spentNanos = host.cpuNanos() - chargedNanos;
    chargedNanos += spentNanos;
    budget.spend((double) spentNanos, sampleContext.millis());
    return spentNanos;
  }
}
