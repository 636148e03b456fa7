package muster.client.unit;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import muster.io.disk.Disk;
import muster.protocol.Moment;
import muster.protocol.unit.Progress;
import muster.protocol.unit.SharedChecks;
import org.jspecify.annotations.Nullable;

/**
 * The settings and replaceable parts of a {@link Unit}.
 *
 * @param disk where the outbox lives, or null for the folder's {@code data/}
 * @param hubs the only hubs to use, home first, or null for the unit's homes and then all others
 * @param keptBytes how many bytes of saved records to keep, for a hub that finds a gap
 * @param listener told of each change of progress, in order; it must not block, and what it throws
 *     is only reported
 */
public record UnitOptions(
    @Nullable Disk disk,
    Supplier<Moment> clock,
    @Nullable List<Integer> hubs,
    Connector connector,
    SharedChecks checks,
    long keptBytes,
    Consumer<Progress> listener) {
  private static final long DEFAULT_KEPT_BYTES = 256L << 20;

  public static UnitOptions defaults() {
    return new UnitOptions(
        null,
        () -> new Moment(System.nanoTime(), System.currentTimeMillis()),
        null,
        new TlsConnector(),
        new SharedChecks(),
        DEFAULT_KEPT_BYTES,
        _ -> {});
  }

  public UnitOptions withDisk(Disk disk) {
    return new UnitOptions(disk, clock, hubs, connector, checks, keptBytes, listener);
  }

  public UnitOptions withClock(Supplier<Moment> clock) {
    return new UnitOptions(disk, clock, hubs, connector, checks, keptBytes, listener);
  }

  public UnitOptions withHubs(List<Integer> hubs) {
    return new UnitOptions(disk, clock, List.copyOf(hubs), connector, checks, keptBytes, listener);
  }

  public UnitOptions withConnector(Connector connector) {
    return new UnitOptions(disk, clock, hubs, connector, checks, keptBytes, listener);
  }

  public UnitOptions withKeptBytes(long keptBytes) {
    return new UnitOptions(disk, clock, hubs, connector, checks, keptBytes, listener);
  }

  public UnitOptions withListener(Consumer<Progress> listener) {
    return new UnitOptions(disk, clock, hubs, connector, checks, keptBytes, listener);
  }
}
