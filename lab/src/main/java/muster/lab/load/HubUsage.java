package muster.lab.load;

import java.util.LinkedHashMap;
import java.util.Map;
import muster.lab.history.Observation;
import muster.lab.rig.Meters;

/** Copies a real hub's {@link Meters} into the history, whether or not the hub is running. */
final class HubUsage {
  private final int hub;
  private final Meters meters;
  private final SecondFigures seconds;
  private long listeningMillis = -1;

  HubUsage(int hub, Meters meters) {
    this.hub = hub;
    this.meters = meters;
    this.seconds = new SecondFigures(hub);
  }

  /** {@code cores} is how many seconds of CPU the hub can have in a second of the scenario. */
  void note(long atMillis, RunClock clock, double cores, ObservationSink notebook) {
    long cpuMicros = meters.get(Meters.Meter.CPU_MICROS);
    Map<String, Long> figures = new LinkedHashMap<>(Map.of("cpu_us", cpuMicros));
    figures.putAll(meters.figures());
    seconds.note(atMillis, figures, notebook);
    long sinceMillis = meters.get(Meters.Meter.LISTENING_MILLIS);
    if (sinceMillis != listeningMillis) {
      listeningMillis = sinceMillis;
      long startMillis = Math.max(-1, sinceMillis - clock.start().toEpochMilli());
      notebook.add(Observation.Started.onRealMachine(startMillis, hub, cores));
    }
    long rssBytes = meters.get(Meters.Meter.RESIDENT_BYTES);
    long wireBytes = meters.get(Meters.Meter.WIRE_BYTES_IN);
    notebook.add(new Observation.Usage(atMillis, hub, cpuMicros, rssBytes, wireBytes));
  }
}
