package muster.lab.large;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import muster.cli.cluster.ClusterFolder;
import muster.cli.cluster.FreePorts;
import muster.cli.shell.CommandFailure;
import muster.cli.shell.Exit;
import muster.cli.shell.Output;
import muster.hub.HubFolder;
import muster.io.folder.ClusterPlan;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;
import muster.proof.roster.Roster;
import muster.testkit.DiskCopies;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code muster large-store}. */
@Command(
    name = "large-store",
    showDefaultValues = true,
    description = "Fill one hub, and measure it at each size on the way. Checks every answer.")
public final class LargeStoreCommand implements Callable<Integer> {
  private static final int MAX_PAYLOAD_BYTES = 2_000;

  private record Figure(long size, String name, String value) {}

  @Parameters(paramLabel = "DIR", description = "A new folder, or one that --keep left.")
  private Path folder;

  @Option(
      names = "--records",
      paramLabel = "N",
      split = ",",
      description = "The sizes at which to measure.")
  private List<Long> sizes = List.of(2_800_000L, 28_000_000L, LargeWorkload.FULL_SIZE);

  @Option(names = "--bytes", paramLabel = "N", description = "The payload of each record.")
  private int payloadBytes = 700;

  @Option(
      names = "--zeros",
      description = "Make payloads of zeros, for a file system that compresses.")
  private boolean zeros;

  @Option(
      names = "--period-ms",
      paramLabel = "N",
      description = "The longest that one kind of request is repeated for.")
  private long periodMillis = 5_000;

  @Option(names = "--no-rebuild", description = "Do not time scrubbing and an index rebuild.")
  private boolean noRebuild;

  @Option(names = "--port", paramLabel = "P", description = "The hub's port. Default: a free one.")
  private @Nullable Integer port;

  @Option(names = "--keep", description = "Leave the hub's folder, for another run to go on from.")
  private boolean keep;

  @Mixin private Output output;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (payloadBytes < 0 || payloadBytes > MAX_PAYLOAD_BYTES || periodMillis < 1) {
      throw CommandFailure.badInput(
          "--bytes or --period-ms is out of range.",
          "Give 0 to " + MAX_PAYLOAD_BYTES + " bytes, and at least 1 ms.");
    }
    boolean resumed = Files.exists(folder);
    HubFolder hubFolder = resumed ? kept() : created();
    try (SoleHub hub = new SoleHub(hubFolder);
        SurveyRows rows = new SurveyRows(folder, 1, Draw.FIRST_MILLIS)) {
      measure(plan(hubFolder.enrolled().port()), hub, rows);
    } finally {
      if (!keep) {
        DiskCopies.delete(folder);
      }
    }
    return Exit.DONE;
  }

  private void measure(ClusterPlan plan, SoleHub hub, SurveyRows rows)
      throws IOException, InterruptedException {
    ExpectedAnswers truth = new ExpectedAnswers();
    var workload = new LargeWorkload(truth, rows, payloadBytes, zeros);
    Writers writers = new Writers(plan, hub, workload);
    CheckingReader reader = new CheckingReader(hub.folder().node().cluster(), hub, truth);
    hub.start();
    reader.prove();
    writers.resumeAt(reader.proved(), workload);
    hub.awaitIndex(0);
    for (long size : sizes) {
      Duration period = Duration.ofMillis(periodMillis);
      Measurements survey =
          new Measurements(hub, writers, reader, period, (name, value) -> print(size, name, value));
      survey.fill(size);
      survey.writeAtPeak(payloadBytes);
      survey.readAndCrash();
      survey.serveDesk(new DashboardReads(hub, reader, new ClusterFolder(folder)));
      new QuestionTrials(hub, rows, (name, value) -> print(size, name, value)).run();
      if (!noRebuild) {
        survey.scrub();
        survey.rebuildIndex();
      }
      print(size, "Rows checked so far, all right", Long.toString(reader.rowsChecked()));
    }
  }

  private HubFolder created() throws IOException {
    ClusterPlan plan = plan(port != null ? port : FreePorts.consecutive(1));
    return HubFolder.open(
        ClusterFolder.create(
                folder,
                plan,
                Set.of(ClusterPlan.AUTHORITY, "h0", "u" + Writers.DISPATCHER)::contains)
            .hub(0));
  }

  /** Only a cluster with this command's own keys is taken, and so perhaps deleted. */
  private HubFolder kept() throws IOException {
    HubFolder found = HubFolder.open(ClusterFolder.open(folder).hub(0));
    Roster ours = Roster.of(plan(found.enrolled().port()).signedRoster().records());
    if (!ours.cluster().equals(found.node().cluster())) {
      throw CommandFailure.badInput(folder + " holds another cluster.", "Name a new folder.");
    }
    return found;
  }

  static ClusterPlan plan(int port) {
    return ClusterPlan.of(ClusterPlan.loopback(1, port), Writers.DISPATCHER + 1, 0, 0)
        .withSecret(Hash.of(new Encoder().text("large-store")), 0);
  }

  private void print(long size, String name, String value) {
    output.result(new Figure(size, name, value), "%,12d  %-46s %s".formatted(size, name, value));
    output.out().flush();
  }
}
