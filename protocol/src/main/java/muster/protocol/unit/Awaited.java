package muster.protocol.unit;

import java.util.List;

/** What a unit waits for, in turn, after it has sent a batch. */
enum Awaited {
  /** The hub's transport acknowledges its packets. A hub that fails to is silent. */
  DELIVERY,
  /** The hub says that it has accepted the batch. */
  ANSWER,
  /** Enough receipts come. */
  SAVE;

  static final List<Awaited> ALL = List.of(values());

  static final long MAX_MILLIS = 30_000;

  /** No hub is late sooner than this. It leaves time to send a lost packet again. */
  long leastMillis(long roundTripMillis) {
    long millis =
        switch (this) {
          case DELIVERY -> Math.max(350, 3 * roundTripMillis);
          case ANSWER -> 2_000 + 4 * roundTripMillis;
          case SAVE -> 500 + 5 * roundTripMillis / 2;
        };
    return Math.min(MAX_MILLIS, millis);
  }

  /** Every hub is late by then, whatever any has said. */
  long mostMillis(long roundTripMillis) {
    return this == DELIVERY ? Math.min(MAX_MILLIS, 2_000 + 4 * roundTripMillis) : MAX_MILLIS;
  }
}
