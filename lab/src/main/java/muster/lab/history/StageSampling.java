package muster.lab.history;

/**
 * Which records have the time of every {@link Stage} in a history. All have the time at which they
 * were accepted and saved; for the other stages, the checker has only an upper bound for the rest.
 */
public final class StageSampling {
  private static final int ONE_IN = 32;

  private StageSampling() {}

  public static boolean isTimed(long position) {
    return anyTimed(position, position + 1);
  }

  /** Whether any is timed from one position up to, but not including, another. */
  public static boolean anyTimed(long from, long to) {
    return to / ONE_IN > from / ONE_IN;
  }
}
