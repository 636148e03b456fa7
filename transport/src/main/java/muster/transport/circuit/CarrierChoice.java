package muster.transport.circuit;

/**
 * Whether a path whose datagrams get through does better inside its TLS connection, as it does
 * where a network throttles UDP. Nothing but a trial can tell that from a link that is full. So a
 * slow path that keeps messages waiting tries the connection, and stays if more arrives that way.
 * Datagrams are quicker when both carry enough, so it goes back to them after a rest.
 */
final class CarrierChoice {
  /** Rates are measured over spells, in one of which the pacer finds the size of a link. */
  private static final long MIN_SPELL_MICROS = 2_000_000;

  private static final int SPELL_ROUND_TRIPS = 16;

  /** A path limits its sender if messages wait for this share of a spell. */
  private static final double LIMITING = 0.75;

  /** A faster path is not throttled, and a trial would cost it more than it could gain. */
  private static final double FAST_BYTES_PER_SECOND = 1e6;

  private static final double BETTER = 1.5;

  /** The rest after a trial doubles each time, for as long as the datagrams are limiting. */
  private static final long MIN_REST_MICROS = 30_000_000;

  private static final long MAX_REST_MICROS = 600_000_000;

  private enum State {
    DATAGRAMS,
    /** Datagrams have been limiting for one spell. */
    LIMITED,
    WARMING_UP,
    ON_TRIAL,
    STREAM
  }

  private State state = State.DATAGRAMS;
  private double datagramBytesPerSecond;
  private long restMicros = MIN_REST_MICROS;
  private long restsUntilMicros;
  private long spellMicros = MIN_SPELL_MICROS;
  private long spellSinceMicros;
  private long deliveredBeforeSpell;
  private long waitedMicros;
  private long followedAtMicros;
  private boolean waiting;

  CarrierChoice(long nowMicros) {
    this.restsUntilMicros = nowMicros;
    this.spellSinceMicros = nowMicros;
    this.followedAtMicros = nowMicros;
  }

  boolean prefersStream() {
    return switch (state) {
      case DATAGRAMS, LIMITED -> false;
      case WARMING_UP, ON_TRIAL, STREAM -> true;
    };
  }

  /** Says whether the path keeps messages waiting from now on. */
  void follow(boolean nowWaiting, long nowMicros) {
    waitedMicros += waiting ? nowMicros - followedAtMicros : 0;
    followedAtMicros = nowMicros;
    waiting = nowWaiting;
  }

  /**
   * Ends the spell, if it is over.
   *
   * @param deliveredBytes all that the other end has acknowledged
   */
  void review(long deliveredBytes, long roundTripMicros, long nowMicros) {
    long micros = nowMicros - spellSinceMicros;
    if (micros < spellMicros) {
      return;
    }
    follow(waiting, nowMicros);
    double perSecond = (deliveredBytes - deliveredBeforeSpell) * 1e6 / micros;
    state = next(waitedMicros > LIMITING * micros, perSecond, nowMicros);
    spellSinceMicros = nowMicros;
    deliveredBeforeSpell = deliveredBytes;
    waitedMicros = 0;
    if (!prefersStream()) {
      spellMicros = Math.max(MIN_SPELL_MICROS, SPELL_ROUND_TRIPS * roundTripMicros);
    }
  }

  /** Nothing has arrived by the connection for seconds. */
  void streamIsStuck(long nowMicros) {
    state = State.DATAGRAMS;
    rest(nowMicros);
  }

  private State next(boolean limiting, double perSecond, long nowMicros) {
    boolean rested = nowMicros >= restsUntilMicros;
    return switch (state) {
      case DATAGRAMS, LIMITED -> {
        if (!limiting || perSecond == 0 || perSecond > FAST_BYTES_PER_SECOND) {
          restMicros = nowMicros - restsUntilMicros > restMicros ? MIN_REST_MICROS : restMicros;
          yield State.DATAGRAMS;
        }
        boolean again = state == State.LIMITED;
        datagramBytesPerSecond = Math.max(perSecond, again ? datagramBytesPerSecond : 0);
        yield !rested ? State.DATAGRAMS : again ? State.WARMING_UP : State.LIMITED;
      }
      case WARMING_UP, ON_TRIAL -> {
        if (state == State.WARMING_UP && BETTER * perSecond > datagramBytesPerSecond) {
          yield State.ON_TRIAL;
        }
        rest(nowMicros);
        boolean better = perSecond > (limiting ? BETTER : 1) * datagramBytesPerSecond;
        yield better ? State.STREAM : State.DATAGRAMS;
      }
      case STREAM -> rested ? State.DATAGRAMS : State.STREAM;
    };
  }

  private void rest(long nowMicros) {
    restsUntilMicros = nowMicros + restMicros;
    restMicros = Math.min(MAX_REST_MICROS, 2 * restMicros);
  }
}
