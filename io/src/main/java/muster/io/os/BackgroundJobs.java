package muster.io.os;

import java.time.Duration;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** An executor keeps a job's exception to itself, and never runs that job again. These do not. */
public final class BackgroundJobs {
  private BackgroundJobs() {}

  /** Runs a job after {@code first}, and again after each gap, until the timer is shut down. */
  public static void repeat(
      ScheduledExecutorService timer, String what, Duration first, Duration gap, Runnable job) {
    var _ =
        timer.scheduleWithFixedDelay(
            () -> attempt(what, job), first.toMillis(), gap.toMillis(), TimeUnit.MILLISECONDS);
  }

  /** Runs a job, and logs "Failed to WHAT" if it throws. */
  public static void attempt(String what, Runnable job) {
    try {
      job.run();
    } catch (RuntimeException | Error problem) {
      System.getLogger(BackgroundJobs.class.getName())
          .log(System.Logger.Level.ERROR, "Failed to " + what, problem);
    }
  }
}
