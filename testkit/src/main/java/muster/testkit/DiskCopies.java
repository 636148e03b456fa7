package muster.testkit;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;

/** Backs up, restores and wipes the folders of nodes that are not writing to them. */
public final class DiskCopies {
  private DiskCopies() {}

  /** Durably makes {@code to} a copy of {@code from}, in place of whatever it held. */
  public static void copy(Path from, Path to) throws IOException {
    empty(to);
    List<Path> sources = walk(from);
    for (Path source : sources.subList(1, sources.size())) {
      Files.copy(source, to.resolve(from.relativize(source)), StandardCopyOption.COPY_ATTRIBUTES);
    }
    for (Path copy : walk(to)) {
      try (FileChannel channel = FileChannel.open(copy)) {
        channel.force(true);
      }
    }
  }

  /** Leaves the folder in place with nothing in it. */
  public static void empty(Path folder) throws IOException {
    delete(folder);
    Files.createDirectories(folder);
  }

  /** Deletes the folder, if it exists, with all that it holds. Links are not followed. */
  public static void delete(Path folder) throws IOException {
    if (Files.exists(folder)) {
      for (Path path : walk(folder).reversed()) {
        Files.delete(path);
      }
    }
  }

  private static List<Path> walk(Path folder) throws IOException {
    try (Stream<Path> paths = Files.walk(folder)) {
      return paths.toList();
    }
  }
}
