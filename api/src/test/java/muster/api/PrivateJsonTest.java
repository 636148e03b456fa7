package muster.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class PrivateJsonTest {
  @Test
  @EnabledOnOs(OS.LINUX)
  void aFileThatCannotBeReadIsReplaced(@TempDir Path folder) throws IOException {
    // Nothing is mapped at address 0, so a read fails as it does on a bad sector.
    Path file = Files.createSymbolicLink(folder.resolve("api.json"), Path.of("/proc/self/mem"));
    assertThatIOException().isThrownBy(() -> Files.readAllBytes(file));

    PrivateJson.replace(file, "secret");

    assertThat(file).hasContent("\"secret\"");
  }
}
