package muster.lab.demo;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import muster.cli.shell.CommandFailure;
import muster.cli.shell.Exit;
import muster.cli.shell.Output;
import muster.client.read.ApiAccess;
import muster.hub.NativeLibraries;
import muster.proof.roster.Quorum;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code muster demo}. */
@Command(
    name = "demo",
    description = "Start a throw-away cluster, and watch it save, prove, lose a hub and heal.")
public final class DemoCommand implements Callable<Integer> {
  @Option(
      names = "--hubs",
      paramLabel = "N",
      defaultValue = "20",
      description = "Hub processes (default: ${DEFAULT-VALUE}).")
  private int hubs;

  @Option(
      names = "--units",
      paramLabel = "M",
      defaultValue = "300",
      description = "Units (default: ${DEFAULT-VALUE}).")
  private int units;

  @Option(
      names = "--seconds",
      paramLabel = "N",
      description = "How long to go on after the story (default: until stopped).")
  private @Nullable Integer seconds;

  @Mixin private Output output;

  @Override
  public Integer call() throws IOException, InterruptedException {
    CommandFailure.requireWithin("--hubs", hubs, 3, 200);
    CommandFailure.requireWithin("--units", units, Story.UNITS, 10_000);
    long staySeconds = seconds == null ? Integer.MAX_VALUE : seconds;
    CommandFailure.requireWithin("--seconds", staySeconds, 0, Integer.MAX_VALUE);
    Quorum quorum = budget();
    NativeLibraries.load();
    try (DemoCluster cluster = new DemoCluster();
        FieldUnits field = new FieldUnits()) {
      Runtime.getRuntime().addShutdownHook(new Thread(() -> cleanUp(field, cluster)));
      Story story = new Story(cluster, quorum, output);
      story.say(
          "Starting %d hub processes and %d units in %s.%nA record is saved at %d hubs; a proof needs word from %d."
              .formatted(
                  hubs, units, cluster.folder().path(), quorum.receipts(), quorum.witnesses()));
      cluster.start(quorum, units);
      field.start(cluster.folder(), Story.UNITS, units);
      story.tell();
      story.say(
          "The units go on reporting. The console is at %s%nTry: muster query %s --kind supply%n%s"
              .formatted(
                  ApiAccess.read(cluster.folder().hub(0)).consoleLink(),
                  cluster.folder().hub(0),
                  seconds == null
                      ? "Ctrl-C stops the demo and deletes its folder."
                      : "The demo stops in " + seconds + " s and deletes its folder."));
      TimeUnit.SECONDS.sleep(staySeconds);
    }
    return Exit.DONE;
  }

  /** The default budget, unless so few hubs could not go on saving with one cut off. */
  private Quorum budget() {
    List<Integer> ids = IntStream.range(0, hubs).boxed().toList();
    Quorum usual = new Quorum(0, ids, Quorum.defaultCrashes(hubs), 1, false);
    return usual.receipts() < hubs ? usual : new Quorum(0, ids, hubs / 3, 0, false);
  }

  private void cleanUp(FieldUnits field, DemoCluster cluster) {
    try (cluster) {
      field.close();
    } catch (IOException e) {
      output.progress("Could not delete " + cluster.folder().path() + ": " + e.getMessage());
    }
  }
}
