package muster.hub;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import muster.io.os.Libc;

/**
 * Has the JVM compile a busy hub's code before the load comes. With {@code AOTCompileEagerly} it
 * compiles each method that the start-up archive names, once the classes that the method uses are
 * initialized. journal/compiling-ahead.md has the gain.
 */
public final class CompileAhead {
  /** Names the hubs' start-up archive, if the build made one. */
  public static final String ARCHIVE_PROPERTY = "muster.archive";

  /** About a quarter of another thread's share of a full core. */
  private static final int OPTIMIZING_NICENESS = 6;

  private static final int PRIO_PROCESS = 0;

  private CompileAhead() {}

  /** The file that lists the classes which a hub initialized while this archive was recorded. */
  public static Path classesOf(Path archive) {
    return archive.resolveSibling("hub.classes");
  }

  /**
   * Call it before the hub has threads: two that initialize classes in different orders can
   * deadlock.
   */
  static void begin() throws IOException {
    String archive = System.getProperty(ARCHIVE_PROPERTY);
    if (archive == null) {
      return;
    }
    lowerOptimizingCompiler();
    for (String name : Files.readAllLines(classesOf(Path.of(archive)))) {
      try {
        Class.forName(name);
      } catch (ClassNotFoundException | LinkageError _) {
        // Another JVM or another machine has no use for it.
      }
    }
  }

  /** The JVM's own flag would lower the quick compiler too, which a cold hub cannot wait for. */
  private static void lowerOptimizingCompiler() {
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
      for (Path thread : threads) {
        if (Files.readString(thread.resolve("comm")).startsWith("C2 Compiler")) {
          int _ =
              Libc.call(
                  Libc.function("setpriority", List.of(JAVA_INT, JAVA_INT, JAVA_INT)),
                  PRIO_PROCESS,
                  Integer.parseInt(thread.getFileName().toString()),
                  OPTIMIZING_NICENESS);
          return;
        }
      }
    } catch (IOException _) {
      // A thread has just ended. The compiler's would have been listed before it.
    }
  }
}
