package muster.lab.rig;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** What Linux says about this process. */
public final class ProcessStatus {
  private ProcessStatus() {}

  public static long residentBytes() throws IOException {
    return 1024 * Long.parseLong(field("VmRSS:").replace("kB", "").strip());
  }

  public static long cpuMicros() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos() / 1_000;
  }

  /** The numbers of the cores that this process may run on. */
  public static List<Integer> allowedCores() throws IOException {
    List<Integer> cores = new ArrayList<>();
    for (String range : field("Cpus_allowed_list:").split(",", -1)) {
      String[] ends = range.split("-", -1);
      IntStream.rangeClosed(Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1]))
          .forEach(cores::add);
    }
    return cores;
  }

  private static String field(String name) throws IOException {
    for (String line : Files.readAllLines(Path.of("/proc/self/status"))) {
      if (line.startsWith(name)) {
        return line.substring(name.length()).strip();
      }
    }
    throw new IOException("/proc/self/status has no " + name);
  }
}
