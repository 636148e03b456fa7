package muster.cli.shell;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.PrintStream;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.List;

/** The standard streams of a process that serves others, and so must never wait for its log. */
public final class ServiceStreams {
  private static final Duration LAST_LINES_WAIT = Duration.ofSeconds(1);

  private static volatile List<QueuedOutput> streams = List.of();

  private ServiceStreams() {}

  /** Puts a queue before {@code System.out} and {@code System.err}, unless they have one. */
  public static synchronized void install() {
    if (streams.isEmpty()) {
      streams = List.of(queued(FileDescriptor.out), queued(FileDescriptor.err));
      System.setOut(new PrintStream(streams.getFirst(), true, UTF_8));
      System.setErr(new PrintStream(streams.getLast(), true, UTF_8));
    }
  }

  /** Gives the last lines a moment to leave. Call it before the process ends. */
  public static void drain() {
    try {
      for (QueuedOutput stream : streams) {
        stream.drain(LAST_LINES_WAIT);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private static QueuedOutput queued(FileDescriptor stream) {
    return QueuedOutput.to(
        new FileOutputStream(stream),
        lines ->
            System.getLogger("muster.log")
                .log(Level.WARNING, lines + " lines were dropped while nobody read this log."));
  }
}
