package muster.cli.cluster;

import java.io.IOException;
import java.lang.System.Logger;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import muster.cli.shell.Exit;
import muster.cli.shell.Jvm;
import muster.cli.shell.ServiceStreams;
import muster.cli.shell.Sudo;
import muster.hub.Hub;
import muster.hub.HubFolder;
import muster.hub.HubOptions;
import muster.hub.HubParts;
import muster.protocol.replica.DamagedException;

/** A hub as a process of its own. */
public final class HubProcess {
  private HubProcess() {}

  /** Describes a child JVM, tuned for a hub, that runs this main class. */
  public static ProcessBuilder builder(Class<?> mainClass, String... arguments) {
    List<String> command = new ArrayList<>(Jvm.forHub(mainClass));
    command.addAll(List.of(arguments));
    ProcessBuilder builder = new ProcessBuilder(command);
    // glibc keeps freed memory in up to eight arenas for each core.
    builder.environment().putIfAbsent("MALLOC_ARENA_MAX", "2");
    return builder;
  }

  /**
   * Gives this process over to a hub, and never returns once that has started. A signal stops it
   * cleanly. A bug on any thread stops it at once, which the store survives as it does a crash.
   */
  public static void run(
      HubFolder folder, HubOptions options, HubParts parts, Consumer<Hub> started)
      throws IOException, InterruptedException {
    ServiceStreams.install();
    JsonLog.install(folder.enrolled().name());
    Thread.setDefaultUncaughtExceptionHandler((_, bug) -> die(bug));
    Hub hub = Hub.start(folder, options, parts);
    Sudo.onExit(() -> stop(hub));
    started.accept(hub);
    die(hub.awaitFailure());
  }

  private static void stop(Hub hub) {
    hub.close();
    ServiceStreams.drain();
    // Being told to stop is no failure, but the JVM would exit with the signal's number.
    Runtime.getRuntime().halt(Exit.DONE);
  }

  private static void die(Throwable bug) {
    try {
      System.getLogger("muster.hub")
          .log(
              Logger.Level.ERROR,
              bug instanceof DamagedException
                  ? "The hub cannot read its store, and stops. Start it again."
                  : "The hub has hit a bug, and stops. Start it again, and report this line.",
              bug);
      ServiceStreams.drain();
    } finally {
      Runtime.getRuntime().halt(Exit.FAILED);
    }
  }
}
