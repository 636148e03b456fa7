package muster.transport.circuit;

import org.jspecify.annotations.Nullable;

/** Says now and then that a circuit's messages are moving, long before a large one is whole. */
public final class ProgressWatch {
  private static final long EVERY_MICROS = 100_000;
  private static final int MIN_BYTES = 512;

  /** Bytes of messages since the circuit opened: those acknowledged, and those that have come. */
  public record Totals(long sentBytes, long receivedBytes) {}

  private final Circuit circuit;
  private long reportedBytes;
  private long dueAtMicros = Long.MIN_VALUE;

  public ProgressWatch(Circuit circuit) {
    this.circuit = circuit;
  }

  /** Call it after each packet. It is null if there is no news, or the last was only just given. */
  public @Nullable Totals poll(long nowMicros) {
    long sentBytes = circuit.sender.deliveredBytes;
    long receivedBytes = circuit.receiver.takenBytes;
    if (nowMicros < dueAtMicros || sentBytes + receivedBytes < reportedBytes + MIN_BYTES) {
      return null;
    }
    dueAtMicros = nowMicros + EVERY_MICROS;
    reportedBytes = sentBytes + receivedBytes;
    return new Totals(sentBytes, receivedBytes);
  }
}
