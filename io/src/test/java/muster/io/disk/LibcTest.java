package muster.io.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Native calls find a file whose name is not UTF-8, as under a locale such as Latin-1. */
@EnabledOnOs(OS.LINUX)
class LibcTest {
  @TempDir private Path temp;

  @Test
  void itsFolderCanBeLocked() throws IOException {
    Path folder = folder();
    try (FolderLock lock = FolderLock.tryTake(folder)) {
      assertThat(lock).isNotNull();
      assertThat(HandleLock.tryTake(folder.resolve("lock"))).isNull();
    }
  }

  @Test
  void itsPagesCanBeDropped() throws IOException {
    Path file = Files.writeString(folder().resolve("file"), "text");
    assertThatNoException().isThrownBy(() -> KernelCache.drop(file, 0, 4));
  }

  private Path folder() throws IOException {
    return Files.createDirectory(Path.of(URI.create(temp.toUri() + "caf%E9+%20%25")));
  }
}
