package muster.lab.run;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One life of a hub's process. It cannot outlive the runner, however that ends: the hub halts when
 * its standard input closes, and a frozen hub is woken in the same way, so that it can notice.
 */
public final class Child {
  /** Sends a process each signal that it reads, and says so. It wakes it when its input closes. */
  private static final String SIGNALLER =
      "trap '' INT TERM HUP PIPE; while read -r name; do kill -\"$name\" \"$0\"; echo; done;"
          + " kill -CONT \"$0\"";

  private static final Duration METERING_PERIOD = Duration.ofMillis(20);

  /** A hub that has been idle may use this long a time's CPU at once. */
  private static final double BURST_NANOS = 100e6;

  private final Process process;
  private @Nullable Process signaller;
  private boolean limited;
  private volatile double cores = Double.POSITIVE_INFINITY;
  private boolean frozen;
  private boolean overLimit;
  private boolean stopped;

  public Child(ProcessBuilder command, Path log) throws IOException {
    process =
        command.redirectErrorStream(true).redirectOutput(Redirect.appendTo(log.toFile())).start();
  }

  /** Tells a hub that was started before time zero was chosen when that is. */
  void tellStart(Instant start) throws IOException {
    process.getOutputStream().write((start + "\n").getBytes(US_ASCII));
    process.getOutputStream().flush();
  }

  /** For the hub's own process: takes the runner's lines, and halts when the runner has ended. */
  public static void obeyRunner(Consumer<String> lines) {
    Thread.ofPlatform()
        .name("lab-runner")
        .daemon()
        .start(() -> {
          try {
            new BufferedReader(new InputStreamReader(System.in, US_ASCII)).lines().forEach(lines);
          } finally {
            Runtime.getRuntime().halt(1);
          }
        });
  }

  boolean alive() {
    return process.isAlive();
  }

  int exitCode() {
    return process.exitValue();
  }

  public synchronized void setFrozen(boolean next) throws IOException {
    frozen = next;
    signal();
  }

  /** Stops the process whenever it has used more than so many seconds of CPU in a second. */
  synchronized void limitCores(double next) {
    cores = next;
    if (!limited && Double.isFinite(next)) {
      limited = true;
      Thread.ofPlatform().name("lab-cpu-limit").daemon().start(this::keepToLimit);
    }
  }

  private void keepToLimit() {
    try {
      double creditNanos = 0;
      long usedNanos = cpuNanos(0);
      for (long atNanos = System.nanoTime(); alive(); ) {
        Thread.sleep(METERING_PERIOD);
        long passedNanos = System.nanoTime() - atNanos;
        long spentNanos = cpuNanos(usedNanos) - usedNanos;
        atNanos += passedNanos;
        usedNanos += spentNanos;
        double limit = cores;
        creditNanos =
            Math.min(creditNanos + limit * (double) passedNanos, limit * BURST_NANOS)
                - (double) spentNanos;
        setOverLimit(creditNanos < 0);
      }
    } catch (IOException | InterruptedException _) {
      // The process, or the runner, is ending.
    }
  }

  private long cpuNanos(long ifGone) {
    return process.info().totalCpuDuration().map(Duration::toNanos).orElse(ifGone);
  }

  private synchronized void setOverLimit(boolean next) throws IOException {
    overLimit = next;
    signal();
  }

  private void signal() throws IOException {
    if (stopped == (frozen || overLimit) || !alive()) {
      return;
    }
    stopped = !stopped;
    if (signaller == null) {
      signaller =
          new ProcessBuilder("sh", "-c", SIGNALLER, Long.toString(process.pid()))
              .redirectError(Redirect.DISCARD)
              .start();
    }
    signaller.getOutputStream().write((stopped ? "STOP\n" : "CONT\n").getBytes(US_ASCII));
    signaller.getOutputStream().flush();
    signaller.getInputStream().read();
  }

  /** Sends SIGKILL, and returns once the process is gone. */
  public synchronized void kill() {
    if (signaller != null) {
      signaller.destroyForcibly();
    }
    process.destroyForcibly().onExit().join();
  }
}
