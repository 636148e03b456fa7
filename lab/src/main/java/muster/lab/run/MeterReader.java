package muster.lab.run;

import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Map;
import muster.hub.Hub;
import muster.lab.history.Observation.Metered;
import muster.lab.load.LinkFigures;
import muster.lab.rig.Meters;
import muster.lab.rig.Meters.Meter;
import muster.lab.rig.ProcessStatus;
import muster.protocol.view.HubView;
import muster.protocol.view.SyncStatus;

/** Keeps a hub's {@link Meters} up to date, from inside its process. */
final class MeterReader {
  private static final Duration PERIOD = Duration.ofMillis(250);
  private static final int PERIODS_BETWEEN_SYNCS = 8;

  private final Meters meters;
  private final HubEnvironment surroundings;
  private final ThreadTimes threads = new ThreadTimes();
  private final long earlierCpuMicros;
  private final long earlierWireBytes;

  MeterReader(Meters meters, HubEnvironment surroundings) {
    this.meters = meters;
    this.surroundings = surroundings;
    this.earlierCpuMicros = meters.get(Meter.CPU_MICROS);
    this.earlierWireBytes = meters.get(Meter.WIRE_BYTES_IN);
  }

  void start(Hub hub) {
    meters.set(Meter.LISTENING_MILLIS, System.currentTimeMillis());
    Thread.ofPlatform().name("lab-meters").daemon().start(() -> keepReading(hub));
  }

  private void keepReading(Hub hub) {
    try {
      for (long period = 0; true; period++) {
        read(hub);
        if (period % PERIODS_BETWEEN_SYNCS == 0) {
          meters.sync();
        }
        Thread.sleep(PERIOD);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException _) {
      // The process is ending.
    }
  }

  private void read(Hub hub) throws IOException {
    meters.set(Meter.CPU_MICROS, earlierCpuMicros + ProcessStatus.cpuMicros());
    meters.set(Meter.RESIDENT_BYTES, ProcessStatus.residentBytes());
    meters.set(Meter.WIRE_BYTES_IN, earlierWireBytes + surroundings.wireBytesIn());
    meters.setFigures(LinkFigures.of(hub.network().packets(), hub.network().state(), hub.view()));
    meters.setFigures(threads.read());
    meters.setFigures(heapFigures());
    if (meters.get(Meter.READY) == 0 && ready(hub)) {
      meters.set(Meter.READY, 1);
    }
  }

  private static Map<String, Long> heapFigures() {
    long pausedMillis =
        ManagementFactory.getGarbageCollectorMXBeans().stream()
            .mapToLong(GarbageCollectorMXBean::getCollectionTime)
            .sum();
    ThreadMXBean jvm = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    return Map.of(
        Metered.PAUSED,
        pausedMillis * 1_000,
        Metered.ALLOCATED,
        jvm.getTotalThreadAllocatedBytes());
  }

  private boolean ready(Hub hub) {
    HubView view = hub.view();
    return view != null
        && hub.indexBacklogRecords() == 0
        && view.sync().peers().size() == view.roster().hubs().size() - 1
        && view.sync().peers().stream()
            .filter(peer -> surroundings.inContactWith(peer.hub()))
            .allMatch(peer -> peer.reach() == SyncStatus.Reach.DIRECT && peer.heardAt() != null);
  }
}
