package muster.lab.wait;

import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Keeps, of one kind of wait, the one that was longest for its limit. */
final class WorstWait {
  private final Waits.Kind kind;
  private double worstRatio = -1;
  private Waits.@Nullable Worst worst;

  WorstWait(Waits.Kind kind) {
    this.kind = kind;
  }

  void note(double millis, double limitMillis, long fromMillis, int unit) {
    if (millis / limitMillis > worstRatio) {
      worstRatio = millis / limitMillis;
      worst = new Waits.Worst(kind, millis / 1e3, limitMillis / 1e3, fromMillis / 1e3, unit);
    }
  }

  Optional<Waits.Worst> get() {
    return Optional.ofNullable(worst);
  }
}
