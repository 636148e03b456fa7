package muster.client.read;

import java.util.List;

/**
 * What a hub has just taken in, and what hubs are turning away. It is not signed.
 *
 * @param arrived the records that came within the time asked about, by the hub's own clock
 * @param refused the units that have used their share of the disks
 * @param allRefused whether hubs can save no unit's records
 */
public record RecentIntake(List<Reading.Range> arrived, List<String> refused, boolean allRefused) {
  public RecentIntake {
    arrived = List.copyOf(arrived);
    refused = List.copyOf(refused);
  }

  public boolean refuses(String unit) {
    return allRefused || refused.contains(unit);
  }
}
