package muster.io.os;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class TimeSliceTest {
  @Test
  void onlyTheThreadThatAsksGetsAShortSliceAndAnOlderKernelIgnoresIt() throws Exception {
    List<String> usual = slice();

    List<List<String>> ownAndChilds =
        onNewThread(() -> {
          TimeSlice.shorten();
          return List.of(slice(), onNewThread(TimeSliceTest::slice));
        });

    boolean granted = takesSlices() && !usual.isEmpty();
    assertThat(ownAndChilds).containsExactly(granted ? List.of("700000") : usual, usual);
  }

  private static boolean takesSlices() {
    int[] version =
        Arrays.stream(System.getProperty("os.version").split("\\D", 3), 0, 2)
            .mapToInt(Integer::parseInt)
            .toArray();
    return Arrays.compare(version, new int[] {6, 12}) >= 0;
  }

  /** Empty if the kernel does not show it. */
  private static List<String> slice() throws IOException {
    Path shown = Path.of("/proc/thread-self/sched");
    return (Files.exists(shown) ? Files.readString(shown) : "")
        .lines()
        .filter(line -> line.startsWith("se.slice"))
        .map(line -> line.replaceAll("\\D", ""))
        .toList();
  }

  private static <T> T onNewThread(Callable<T> work) throws Exception {
    FutureTask<T> task = new FutureTask<>(work);
    Thread.ofPlatform().start(task);
    return task.get();
  }
}
