package muster.lab.cluster;

import static muster.lab.cluster.Typed.muster;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import muster.cli.shell.Exit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LargeStoreCommandTest {
  @TempDir Path temp;

  @Test
  void aHubGivesTheGeneratedAnswersThroughAKill() {
    Path folder = temp.resolve("large");

    Typed run = muster("large-store", folder, "--records=20000", "--no-rebuild", "--period-ms=1");

    assertThat(run.exitCode()).as(run.toString()).isEqualTo(Exit.DONE);
    assertThat(run.out()).containsPattern("all right +[1-9]\\d{3}");
    assertThat(folder).doesNotExist();
  }

  @Test
  void aFolderThatItDidNotMakeIsLeftAlone() throws IOException {
    Path file = Files.writeString(temp.resolve("notes"), "mine");

    assertThat(muster("large-store", temp).exitCode()).isEqualTo(Exit.BAD_INPUT);

    assertThat(file).hasContent("mine");
  }
}
