package muster.lab.run;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import muster.lab.history.Observation.Metered;

/** How long this process's threads have run, by their names, and have waited for a core. */
final class ThreadTimes {
  private static final Pattern NUMBERING = Pattern.compile("[^a-z]+$");
  private static final Pattern PUNCTUATION = Pattern.compile("[^a-z0-9]+");

  private record Sample(String figure, long ranMicros, long waitedMicros, long turns) {}

  private final Map<String, Long> totals = new LinkedHashMap<>();
  private Map<Path, Sample> last = Map.of();

  /** The totals so far, under the names that {@link Metered} gives them. */
  Map<String, Long> read() throws IOException {
    Map<Path, Sample> now = new HashMap<>();
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
      for (Path thread : threads) {
        try {
          now.put(thread, follow(thread));
        } catch (IOException _) {
          // The thread has ended, or this kernel keeps no such times.
        }
      }
    }
    last = now;
    return totals;
  }

  private Sample follow(Path thread) throws IOException {
    Sample before = last.get(thread);
    if (before == null) {
      before = new Sample(figureOf(Files.readString(thread.resolve("comm"))), 0, 0, 0);
    }
    String[] nanos = Files.readString(thread.resolve("schedstat")).split(" ", -1);
    Sample now =
        new Sample(
            before.figure(),
            Long.parseLong(nanos[0]) / 1_000,
            Long.parseLong(nanos[1]) / 1_000,
            Long.parseLong(nanos[2].strip()));
    totals.merge(now.figure(), now.ranMicros() - before.ranMicros(), Long::sum);
    totals.merge(Metered.CORE_WAIT, now.waitedMicros() - before.waitedMicros(), Long::sum);
    totals.merge(Metered.WAKE_UPS, now.turns() - before.turns(), Long::sum);
    return now;
  }

  /** The threads of a pool count together, and so do those of the JVM's compilers and collector. */
  private static String figureOf(String threadName) {
    String name = NUMBERING.matcher(threadName.toLowerCase(Locale.ROOT)).replaceAll("");
    if (name.contains(" compiler")) {
      name = "compilers";
    } else if (name.startsWith("gc ") || name.startsWith("g1 ") || name.equals("vm thread")) {
      name = "collector";
    }
    return Metered.THREAD + PUNCTUATION.matcher(name).replaceAll("_") + Metered.MICROS;
  }
}
