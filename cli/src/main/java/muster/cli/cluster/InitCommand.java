package muster.cli.cluster;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import muster.api.Words;
import muster.cli.shell.CommandFailure;
import muster.cli.shell.Exit;
import muster.cli.shell.Output;
import muster.io.disk.BoundedFile;
import muster.io.folder.ClusterPlan;
import muster.io.folder.ClusterPlan.Address;
import muster.io.folder.TrustFile;
import muster.proof.roster.Objections;
import muster.proof.roster.Quorum;
import muster.proof.roster.Roster;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code muster init}. */
@Command(name = "init", description = "Make the keys, roster and folders of a new cluster.")
public final class InitCommand implements Callable<Integer> {
  public static final int MAX_PORT = 65_535;

  /** A host name, or an IPv4 or IPv6 address. */
  public static final String HOST = "[A-Za-z0-9._-]{1,253}|(?=.*:.*:)[0-9A-Fa-f:.]{2,45}";

  @Parameters(paramLabel = "DIR", description = "A new or empty folder.")
  private Path dir;

  @Option(names = "--hubs", paramLabel = "N", required = true, description = "How many hubs.")
  private int hubs;

  @Option(names = "--units", paramLabel = "M", required = true, description = "How many units.")
  private int units;

  @Mixin private BudgetOptions budget;

  @Option(
      names = "--base-port",
      paramLabel = "P",
      defaultValue = "7400",
      description = "Hub i listens on port P + i (default: ${DEFAULT-VALUE}).")
  private int basePort;

  @Option(
      names = "--hosts",
      paramLabel = "FILE",
      description = "A host name on each line. Hubs are dealt to them in turn (default: loopback).")
  private @Nullable Path hosts;

  @Option(
      names = "--max-age",
      paramLabel = "D",
      defaultValue = "30s",
      description = "How old the evidence for a complete read may be (default: ${DEFAULT-VALUE}).")
  private Duration maxAge;

  @Option(
      names = "--seal",
      split = ",",
      paramLabel = "KIND",
      description = "Seal this kind, such as casualty, to a new key in DIR/reader.")
  private List<String> sealed = new ArrayList<>();

  @Mixin private Output output;

  private record Made(
      String cluster,
      int hubs,
      int units,
      int crashes,
      int liars,
      int receipts,
      int witnesses,
      int downBeforeSavingStops,
      int downBeforeProvingStops) {}

  @Override
  public Integer call() throws IOException {
    CommandFailure.requireWithin("--hubs", hubs, 1, Roster.MAX_HUBS);
    CommandFailure.requireWithin("--units", units, 0, Roster.MAX_UNITS);
    CommandFailure.requireWithin("--base-port", basePort, 1, MAX_PORT - hubs + 1);
    sealed.forEach(ProtectableKinds::require);
    String tooMany = Objections.toSize(hubs, units);
    if (tooMany != null) {
      throw CommandFailure.badInput(tooMany + ".", "Use fewer hubs or fewer units.");
    }
    long maxAgeMillis = maxAgeMillis(maxAge);
    Quorum quorum = budget.quorum(hubs);
    ClusterPlan plan =
        ClusterPlan.of(addresses(), units, quorum.crashes(), quorum.liars())
            .withMaxAgeMillis(maxAgeMillis);
    ClusterFolder cluster = ClusterFolder.createSealing(dir, plan, sealed);
    report(
        new Made(
            TrustFile.read(cluster.trust()).hex(),
            hubs,
            units,
            quorum.crashes(),
            quorum.liars(),
            quorum.receipts(),
            quorum.witnesses(),
            hubs - quorum.receipts(),
            hubs - quorum.witnesses()));
    if (!sealed.isEmpty()) {
      output.progress(
          "Read "
              + Words.some(sealed)
              + " with --reader "
              + cluster.reader()
              + ". Keep that folder off hubs and tablets.");
    }
    return Exit.DONE;
  }

  /** Refuses a {@code --max-age} that a roster may not have. */
  public static long maxAgeMillis(Duration maxAge) {
    CommandFailure.requireWithin(
        "--max-age, in seconds,", maxAge.toSeconds(), 1, Duration.ofDays(365).toSeconds());
    return maxAge.toMillis();
  }

  private List<Address> addresses() throws IOException {
    if (hosts == null) {
      return ClusterPlan.loopback(hubs, basePort);
    }
    List<String> names = readHosts(hosts);
    return IntStream.range(0, hubs)
        .mapToObj(i -> new Address(names.get(i % names.size()), basePort + i))
        .toList();
  }

  private static List<String> readHosts(Path file) throws IOException {
    String wayOut = "Write one host name or IP address on each line, with no port.";
    List<String> lines =
        new String(BoundedFile.read(file, BoundedFile.SMALL_BYTES), ISO_8859_1).lines().toList();
    List<String> names = new ArrayList<>();
    for (int i = 0; i < lines.size(); i++) {
      String name = lines.get(i).strip();
      if (name.matches(HOST)) {
        names.add(name);
      } else if (!name.isEmpty()) {
        throw CommandFailure.badInput(
            "Line " + (i + 1) + " of " + file + " is no host name.", wayOut);
      }
    }
    if (names.isEmpty()) {
      throw CommandFailure.badInput(file + " names no host.", wayOut);
    }
    return names;
  }

  private void report(Made made) {
    output.result(
        made,
        """
        Made %s: %d hubs, %d units, cluster id %s.
        Saving needs %d hubs, so it goes on with up to %d down.
        Proving needs %d hubs, so it goes on with up to %d down.
        Fault budget: %d gone for good, and %d more lying.
        Start it with: muster up %s
        """
            .formatted(
                dir,
                hubs,
                units,
                made.cluster(),
                made.receipts(),
                made.downBeforeSavingStops(),
                made.witnesses(),
                made.downBeforeProvingStops(),
                made.crashes(),
                made.liars(),
                dir));
  }
}
