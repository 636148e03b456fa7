package muster.cli.shell;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import muster.hub.CompileAhead;
import muster.io.os.Libc;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.function.Uncheck;

/**
 * Command lines for child JVMs. The flags are in the {@code .options} files beside this class,
 * which the launcher script reads too.
 */
public final class Jvm {
  private static final String USERS_OPTIONS = "MUSTER_JAVA_OPTIONS";
  private static final List<String> INHERITED_PROPERTIES =
      List.of(
          CompileAhead.ARCHIVE_PROPERTY,
          "java.library.path",
          "java.io.tmpdir",
          "com.amazon.corretto.crypto.provider.useExternalLib");

  private Jvm() {}

  /** Runs a main class of this program with a hub's flags. The caller appends its arguments. */
  public static List<String> forHub(Class<?> mainClass) {
    return forRole("hub", mainClass);
  }

  /** The same with a command's flags. */
  public static List<String> forCommand(Class<?> mainClass) {
    return forRole("command", mainClass);
  }

  private static List<String> forRole(String role, Class<?> mainClass) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(options("common"));
    command.addAll(options(role));
    for (String name : INHERITED_PROPERTIES) {
      String value = System.getProperty(name);
      if (value != null) {
        command.add("-D" + name + "=" + value);
      }
    }
    String archive = System.getProperty(CompileAhead.ARCHIVE_PROPERTY);
    if (archive != null) {
      command.add("-XX:AOTCache=" + archive);
    }
    String extra = System.getenv(USERS_OPTIONS);
    if (extra != null && !extra.isBlank()) {
      command.addAll(List.of(extra.strip().split("\\s+")));
    }
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), mainClass.getName()));
    return command;
  }

  /**
   * Ends the process with no shutdown hooks, if a virtual thread has used a socket. The JVM's own
   * exit would wait 300 ms for the thread that polls those, which nothing can stop. With options of
   * the user's it does nothing, since a profiler writes as the JVM ends.
   */
  public static void endIfExitWouldWait(int exitCode) {
    if (System.getenv(USERS_OPTIONS) == null
        && Thread.getAllStackTraces().keySet().stream()
            .anyMatch(thread -> thread.getName().equals("MasterPoller"))) {
      int _ = Libc.call(Libc.function("_exit", List.of(JAVA_INT)), exitCode);
    }
  }

  private static List<String> options(String name) {
    String file = "/muster/cli/" + name + ".options";
    return Uncheck.get(() -> IOUtils.resourceToString(file, UTF_8))
        .lines()
        .filter(line -> line.startsWith("-"))
        .toList();
  }
}
