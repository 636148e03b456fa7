package muster.hub;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import javax.management.JMException;
import javax.management.JMRuntimeException;
import javax.management.ObjectName;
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
    awaitQuickCompiler(Path.of(archive).resolveSibling("hub.directives"));
    Path classes = classesOf(Path.of(archive));
    if (!Files.exists(classes)) {
      // This hub is the one that is being recorded.
      return;
    }
    lowerOptimizingCompiler();
    for (String name : Files.readAllLines(classes)) {
      try {
        Class.forName(name);
      } catch (ClassNotFoundException | LinkageError _) {
        // Another JVM or another machine has no use for it.
      }
    }
  }

  /**
   * Makes each thread wait for what it asks of the quick compiler. Or else the JVM would queue all
   * the archive's methods at once, and search that queue for each of them, which costs several
   * times what compiling does. The flag for such a file would put a line in the log that is not
   * JSON.
   */
  private static void awaitQuickCompiler(Path directives) {
    try {
      ManagementFactory.getPlatformMBeanServer()
          .invoke(
              new ObjectName("com.sun.management:type=DiagnosticCommand"),
              "compilerDirectivesAdd",
              new Object[] {new String[] {"\"" + directives + "\""}},
              new String[] {String[].class.getName()});
    } catch (JMException | JMRuntimeException _) {
      // Only HotSpot has that command, and only HotSpot uses the archive.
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
