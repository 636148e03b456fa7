package muster.lab.scenario;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A node's one link. Delay, jitter and loss apply to what it sends; an absent cap is infinite.
 *
 * @param bufferMillis the queue at which each direction drops packets
 */
public record Link(
    double delayMillis,
    double jitterMillis,
    double lossPercent,
    double upMbit,
    double downMbit,
    double bufferMillis) {
  public static final double USUAL_BUFFER_MILLIS = 250;

  public static final Link PERFECT =
      new Link(0, 0, 0, Double.POSITIVE_INFINITY, Double.POSITIVE_INFINITY);

  /** The fields that one entry of {@code links}, or one {@code link} event, gives. */
  public record Change(
      @Nullable Double delayMillis,
      @Nullable Double jitterMillis,
      @Nullable Double lossPercent,
      @Nullable Double upMbit,
      @Nullable Double downMbit,
      @Nullable Double bufferMillis) {}

  public Link(
      double delayMillis, double jitterMillis, double lossPercent, double upMbit, double downMbit) {
    this(delayMillis, jitterMillis, lossPercent, upMbit, downMbit, USUAL_BUFFER_MILLIS);
  }

  public Link with(Change change) {
    return new Link(
        Objects.requireNonNullElse(change.delayMillis(), delayMillis),
        Objects.requireNonNullElse(change.jitterMillis(), jitterMillis),
        Objects.requireNonNullElse(change.lossPercent(), lossPercent),
        Objects.requireNonNullElse(change.upMbit(), upMbit),
        Objects.requireNonNullElse(change.downMbit(), downMbit),
        Objects.requireNonNullElse(change.bufferMillis(), bufferMillis));
  }
}
