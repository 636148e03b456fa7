package muster.lab.rig;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import muster.lab.history.Observation.MachineUse;
import muster.lab.history.Observation.MachineUse.Cores;

/** Reads from Linux how loaded the whole machine has been. */
public record MachineMeter(Staging staging, CoreLayout cores) {
  private static final long TICK_MICROS = 10_000;

  /** The columns of {@code /proc/stat} for user, nice, system, irq and softirq time. */
  private static final int[] BUSY_COLUMNS = {1, 2, 3, 6, 7};

  private static final int STOLEN_COLUMN = 8;

  public MachineUse read(long atMillis, long delayedDials) throws IOException {
    Map<String, String[]> rows = new HashMap<>();
    for (String line : Files.readAllLines(Path.of("/proc/stat"))) {
      String[] columns = line.split(" +", -1);
      rows.put(columns[0], columns);
    }
    return new MachineUse(
        atMillis,
        staging.slow(),
        staging.lean(),
        use(cores.all, rows),
        use(cores.ofHubs, rows),
        use(cores.ofLoad, rows),
        micros(cores.all, rows, STOLEN_COLUMN),
        ProcessStatus.cpuMicros(),
        droppedDatagrams(),
        delayedDials);
  }

  private static Cores use(List<Integer> cores, Map<String, String[]> rows) {
    return new Cores(cores.size(), micros(cores, rows, BUSY_COLUMNS));
  }

  private static long micros(List<Integer> cores, Map<String, String[]> rows, int... columns) {
    long ticks = 0;
    for (int core : cores) {
      String[] row = rows.get("cpu" + core);
      ticks +=
          row == null ? 0 : Arrays.stream(columns).mapToLong(i -> Long.parseLong(row[i])).sum();
    }
    return ticks * TICK_MICROS;
  }

  /** Those that found a socket's buffer full. */
  private static long droppedDatagrams() throws IOException {
    List<List<String>> namesAndValues =
        Files.readAllLines(Path.of("/proc/net/snmp")).stream()
            .filter(line -> line.startsWith("Udp: "))
            .map(line -> List.of(line.split(" ", -1)))
            .toList();
    int column = namesAndValues.isEmpty() ? -1 : namesAndValues.getFirst().indexOf("RcvbufErrors");
    return column < 0 ? 0 : Long.parseLong(namesAndValues.getLast().get(column));
  }
}
