package muster.transport.circuit;

import org.jspecify.annotations.Nullable;

/** Says that a circuit's messages are moving, long before a large one is whole. */
public final class ProgressWatch {
  private static final long EVERY_MICROS = 100_000;
  private static final int MIN_BYTES = 512;

  /** Bytes of messages since the circuit opened: those acknowledged, and those that have come. */
  public record Totals(long sentBytes, long receivedBytes, long roundTripMillis) {}

  private final Circuit circuit;
  private Totals reported = new Totals(0, 0, 0);
  private long dueAtMicros = Long.MIN_VALUE;

  public ProgressWatch(Circuit circuit) {
    this.circuit = circuit;
  }

  /**
   * Call it after each packet. It tells of every acknowledgment, and now and then of bytes that
   * come, and is null otherwise.
   */
  public @Nullable Totals poll(long nowMicros) {
    long sentBytes = circuit.sender.deliveredBytes;
    long receivedBytes = circuit.receiver.takenBytes;
    if (sentBytes == reported.sentBytes
        && (nowMicros < dueAtMicros || receivedBytes < reported.receivedBytes + MIN_BYTES)) {
      return null;
    }
    dueAtMicros = nowMicros + EVERY_MICROS;
    reported = new Totals(sentBytes, receivedBytes, circuit.roundTripMicros() / 1000);
    return reported;
  }
}
