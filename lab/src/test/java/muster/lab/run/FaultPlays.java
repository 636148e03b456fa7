package muster.lab.run;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.regex.Pattern;
import muster.io.os.RunningClock;
import muster.testkit.DiskCopies;

/**
 * Plays a scenario on real processes so that its faults have their effect. Events go by the wall
 * clock, so a stall of the machine makes several fall together, and a disk that is copied and put
 * back at once has lost nothing. Such a run must still keep every promise, but shows too little,
 * and is followed by one with its events further apart.
 */
public final class FaultPlays {
  private static final Pattern TIMES =
      Pattern.compile("(\"(?:duration_s|at_s|for_s|every_s|disk)\": )(\\d+)");
  private static final int LONGEST_STRETCH = 16;

  /** A shorter stall cannot bring together events that are a second apart. */
  private static final Duration STALL = Duration.ofMillis(250);

  private FaultPlays() {}

  /** One run, which asserts what must hold however its events fell. */
  public interface Play {
    void run(String scenario) throws IOException;
  }

  /** Asserts that the faults of the last run had their effect. */
  public interface Effect {
    void check() throws IOException;
  }

  /** Says whether the last run gave its faults no chance to have their effect. */
  interface Excuse {
    boolean holds(boolean thisProcessStalled) throws IOException;
  }

  /** A failed play ends the test at once. So does a missing effect, unless this process stalled. */
  public static void untilEffective(String scenario, Path out, Play play, Effect effect)
      throws IOException {
    untilEffective(scenario, out, play, effect, stalled -> stalled);
  }

  /** A failed play ends the test at once. So does a missing effect, unless it has that excuse. */
  static void untilEffective(String scenario, Path out, Play play, Effect effect, Excuse excuse)
      throws IOException {
    for (int stretch = 1; ; stretch *= 4) {
      long stalledBefore = stalledNanos();
      play.run(stretched(scenario, stretch));
      boolean stalled = stalledNanos() - stalledBefore > STALL.toNanos();
      try {
        effect.check();
        return;
      } catch (AssertionError missed) {
        if (!excuse.holds(stalled) || stretch == LONGEST_STRETCH) {
          throw missed;
        }
        DiskCopies.delete(out);
      }
    }
  }

  private static long stalledNanos() {
    return System.nanoTime() - RunningClock.PROCESS.nanos();
  }

  private static String stretched(String scenario, int factor) {
    return TIMES
        .matcher(scenario)
        .replaceAll(time -> time.group(1) + factor * Integer.parseInt(time.group(2)));
  }
}
