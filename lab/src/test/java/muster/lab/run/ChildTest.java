package muster.lab.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
class ChildTest {
  @Test
  void aBusyProcessIsStoppedForItsLimitButWokenOnlyIfItIsNotFrozen(@TempDir Path folder)
      throws IOException, InterruptedException {
    Path log = folder.resolve("log");
    Child child = new Child(new ProcessBuilder("sh", "-c", "echo $$; while :; do :; done"), log);
    try {
      while (Files.size(log) == 0) {
        Thread.sleep(5);
      }
      Path stat = Path.of("/proc", Files.readString(log).strip(), "stat");

      child.limitCores(0.01);
      awaitStopped(stat, true);
      child.setFrozen(true);
      child.limitCores(Double.POSITIVE_INFINITY);
      Thread.sleep(100);
      assertThat(isStopped(stat)).isTrue();

      child.setFrozen(false);
      awaitStopped(stat, false);
    } finally {
      child.kill();
    }
  }

  private static void awaitStopped(Path stat, boolean stopped)
      throws IOException, InterruptedException {
    while (isStopped(stat) != stopped) {
      Thread.sleep(5);
    }
  }

  private static boolean isStopped(Path stat) throws IOException {
    return Files.readString(stat).contains(") T ");
  }
}
