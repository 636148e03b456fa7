package muster.lab.run;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import muster.cli.shell.CommandFailure;

/**
 * Runs a program with slow clocks. Its CPU time stays real, so each core does the work of several.
 * A JVM cannot slow the timeouts of its own libraries, so a few lines of C are preloaded. All the
 * program's children inherit them.
 */
final class SlowMotion implements AutoCloseable {
  private static final String SETTING = "MUSTER_SLOW_MOTION";

  private final Path library;

  private SlowMotion(Path library) {
    this.library = library;
  }

  /** Whether this process has slow clocks. */
  static boolean isOn() {
    return System.getenv(SETTING) != null;
  }

  /** Compiles the library into a temporary file. */
  static SlowMotion build() throws IOException, InterruptedException {
    SlowMotion built = new SlowMotion(Files.createTempFile("muster-slow-motion", ".so"));
    try (InputStream source = SlowMotion.class.getResourceAsStream("slow-motion.c")) {
      String target = built.library.toString();
      Process compiler =
          new ProcessBuilder("cc", "-O2", "-shared", "-fPIC", "-o", target, "-xc", "-", "-ldl")
              .redirectErrorStream(true)
              .start();
      try (OutputStream in = compiler.getOutputStream()) {
        Objects.requireNonNull(source).transferTo(in);
      }
      String said = new String(compiler.getInputStream().readAllBytes(), UTF_8);
      if (compiler.waitFor() != 0) {
        throw new IOException(said.strip());
      }
      return built;
    } catch (IOException e) {
      built.close();
      throw CommandFailure.failed(
          "The library for slow motion could not be compiled: " + e.getMessage(),
          "It needs Linux with glibc, and a C compiler called cc.");
    }
  }

  /** Describes a JVM like this one, with slow clocks and with pools sized for so many cores. */
  ProcessBuilder java(double factor, int cores, String mainClass, List<String> arguments) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
    command.add("-XX:ActiveProcessorCount=" + cores);
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), mainClass));
    command.addAll(arguments);
    ProcessBuilder builder = new ProcessBuilder(command);
    long originNanos = ChronoUnit.NANOS.between(Instant.EPOCH, Instant.now());
    builder.environment().put(SETTING, factor + " " + originNanos);
    builder.environment().merge("LD_PRELOAD", library.toString(), (a, b) -> a + ":" + b);
    return builder;
  }

  @Override
  public void close() throws IOException {
    Files.deleteIfExists(library);
  }
}
