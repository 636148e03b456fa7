package muster.cli.read;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** Copies of a node's folder. */
final class Backups {
  private Backups() {}

  static Path copy(Path folder, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(folder)) {
      for (Path path : paths.toList()) {
        Files.copy(path, target.resolve(folder.relativize(path)));
      }
    }
    return target;
  }
}
