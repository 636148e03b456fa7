package muster.client.read;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One line of the list of all hubs, which any of them can give.
 *
 * @param reach from the hub that was asked: {@code self}, {@code direct}, {@code routed} or {@code
 *     none}
 * @param report what the hub said of itself; null if it did not answer
 */
public record HubHealth(String name, String region, String reach, @Nullable Report report) {
  /** All hubs in service. */
  public record Roll(List<HubHealth> hubs) {}

  /** The parts of a {@link HubStatus} that differ between hubs, and call for an operator. */
  public record Report(
      boolean complete,
      boolean lost,
      boolean safeToStop,
      long records,
      long behindRecords,
      long hubsSaving,
      int damagedLogs,
      long unavailableStripes,
      int suspectHubs,
      HubStatus.Disk disk,
      String version) {
    public static Report of(HubStatus hub) {
      return new Report(
          hub.status().equals(Reading.COMPLETE),
          hub.lost(),
          hub.safeToStop(),
          hub.records(),
          hub.behindRecords(),
          hub.hubsSaving(),
          hub.damaged().size(),
          Objects.requireNonNullElse(hub.sampling(), HubStatus.Sampling.NONE).lacking().stream()
              .filter(stripe -> stripe.verdict().equals(Availability.UNAVAILABLE))
              .count(),
          hub.suspects().size(),
          hub.disk(),
          hub.version());
    }
  }
}
