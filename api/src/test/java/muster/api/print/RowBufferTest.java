package muster.api.print;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RowBufferTest {
  @TempDir Path temp;

  @Test
  void fewRowsNeedNoFolder() throws IOException {
    passThrough(90, List.of(temp.resolve("absent")));
  }

  @Test
  void manyGoToTheFirstFolderThatTakesThemAndLeaveNoFile() throws IOException {
    passThrough(10_000, List.of(temp.resolve("absent"), temp));
    assertThat(temp).isEmptyDirectory();
  }

  @Test
  void withNoSuchFolderTheErrorNamesTheWayOut() {
    assertThatThrownBy(() -> passThrough(10_000, List.of(temp.resolve("absent"))))
        .hasMessageContaining("TMPDIR");
  }

  private static void passThrough(int length, List<Path> folders) throws IOException {
    byte[] bytes = new byte[length];
    new Random(1).nextBytes(bytes);
    RowBuffer buffer = new RowBuffer(100, folders);
    for (int at = 0; at < length; at += 10) {
      buffer.write(bytes, at, 10);
    }
    try (InputStream in = buffer.fromStart()) {
      assertThat(in.readAllBytes()).isEqualTo(bytes);
    }
  }
}
