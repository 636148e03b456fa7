package muster.protocol.runner;

import java.util.random.RandomGenerator;

/**
 * When a hub dials another, until it has a connection. Both dial, so it is enough that one of them
 * can, and a hub that returns finds all the others at once.
 */
public final class Dialling {
  private static final int FIRST_PAUSE_MILLIS = 100;

  /** Short, because a failed attempt is one packet and a healed link should be found soon. */
  private static final int MAX_PAUSE_MILLIS = 2_000;

  /** Longer, because each refusal costs both hubs a handshake. */
  private static final int REFUSED_PAUSE_MILLIS = 10_000;

  /** Lets the lower id go first after a link breaks, which saves a handshake. */
  private static final int YIELD_MILLIS = 1_000;

  /** A fresh attempt finds a healed link sooner than TCP's own repeats do. */
  private static final int CONNECT_MILLIS = 3_500;

  private final RandomGenerator random;
  private int pauseMillis = FIRST_PAUSE_MILLIS;
  private int attempts;

  public Dialling(RandomGenerator random) {
    this.random = random;
  }

  /** How long to wait for the first attempt, after a connection has ended. */
  public static int redialMillis(boolean lowerId, boolean refused) {
    return lowerId && !refused ? FIRST_PAUSE_MILLIS : YIELD_MILLIS;
  }

  /**
   * Whether a new connection takes the place of an open one. A hub that dials again has lost its
   * last. If calls have crossed, both hubs keep the one that the lower id dialled.
   */
  public static boolean replaces(boolean dialled, boolean openWasDialled, boolean lowerId) {
    return dialled == openWasDialled || dialled == lowerId;
  }

  /** How long to wait after an attempt has failed. */
  public int pauseMillis(boolean refused) {
    pauseMillis = Math.min(2 * pauseMillis, refused ? REFUSED_PAUSE_MILLIS : MAX_PAUSE_MILLIS);
    return pauseMillis;
  }

  public int jittered(int millis) {
    return random.nextInt(millis / 2, millis + 1);
  }

  /**
   * Begins an attempt, and says how long it may take to connect. Every second one waits as long as
   * an open link may be silent, so any path that can keep a link can also make one.
   */
  public int connectMillis(int deadAfterMillis) {
    return ++attempts % 2 == 0 ? deadAfterMillis : CONNECT_MILLIS;
  }
}
