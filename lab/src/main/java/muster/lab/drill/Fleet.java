package muster.lab.drill;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import muster.cli.cluster.ClusterFolder;
import muster.cli.cluster.HubProcess;
import muster.cli.shell.CommandFailure;
import muster.client.read.HubClient;
import muster.hub.HubFolder;
import muster.hub.store.Store;
import muster.hub.store.StoreLimits;
import muster.io.disk.FolderDisk;
import muster.io.folder.ClusterPlan;
import muster.lab.run.Child;
import muster.testkit.DiskCopies;

/** Sixty hub processes on this machine, of which 30% may be down. Closing it stops them. */
final class Fleet implements AutoCloseable {
  static final int HUBS = 60;

  /** How many are left when 30% are down. */
  static final int SURVIVORS = 42;

  private static final int UNITS = 8;
  private static final long PATIENCE_MILLIS = 120_000;

  /** A question about one hub. One that the hub does not answer counts as no. */
  interface Check {
    boolean holdsAt(HubClient hub) throws IOException;
  }

  private final ClusterPlan plan;
  private final ClusterFolder cluster;
  private final Map<Integer, Child> running = new TreeMap<>();

  Fleet(Path folder, int basePort) throws IOException {
    plan = ClusterPlan.of(ClusterPlan.loopback(HUBS, basePort), UNITS, HUBS - SURVIVORS, 1);
    cluster = ClusterFolder.create(folder, plan);
  }

  static List<Integer> range(int from, int to) {
    return IntStream.range(from, to).boxed().toList();
  }

  HubFolder folder(int hub) throws IOException {
    return HubFolder.open(cluster.hub(hub));
  }

  HubClient client(int hub) throws IOException {
    return HubClient.open(cluster.hub(hub));
  }

  /** Makes a unit's log, and puts it on these hubs, which must not be running. */
  MadeLog preload(int unit, int bytes, Collection<Integer> hubs) throws IOException {
    MadeLog log = MadeLog.of(plan, unit, bytes);
    for (int hub : hubs) {
      Store store = Store.open(FolderDisk.at(folder(hub).data()), StoreLimits.DEFAULT);
      log.writeTo(store);
      store.close();
    }
    return log;
  }

  /** Starts hubs, and returns once they serve. */
  void start(Collection<Integer> hubs, IntFunction<Conduct> conduct)
      throws IOException, InterruptedException {
    for (int hub : hubs) {
      Path path = cluster.hub(hub);
      ProcessBuilder command =
          HubProcess.builder(DrillHub.class, path.toString(), conduct.apply(hub).name());
      running.put(hub, new Child(command, path.resolve("log")));
    }
    await("serve", hubs, hub -> hub.status().budget().hubs() == HUBS);
  }

  void kill(Collection<Integer> hubs) {
    hubs.stream().filter(running::containsKey).map(running::remove).forEach(Child::kill);
  }

  /** Freezes a hub, with its connections open, or lets it go on. */
  void pause(int hub, boolean paused) throws IOException {
    Objects.requireNonNull(running.get(hub)).setFrozen(paused);
  }

  /** Waits until the check has held at each of the hubs, and says how many seconds that took. */
  double await(String what, Collection<Integer> hubs, Check check) throws InterruptedException {
    long startNanos = System.nanoTime();
    for (int hub : hubs) {
      while (!holds(hub, check)) {
        if (System.nanoTime() - startNanos > PATIENCE_MILLIS * 1_000_000) {
          throw CommandFailure.failed(
              "h" + hub + " did not " + what + " in time.",
              "Run again with --keep, and read " + cluster.hub(hub).resolve("log") + ".");
        }
        Thread.sleep(200);
      }
    }
    return secondsSince(startNanos);
  }

  static double secondsSince(long startNanos) {
    return (System.nanoTime() - startNanos) / 1e9;
  }

  void delete() throws IOException {
    close();
    DiskCopies.delete(cluster.path());
  }

  @Override
  public void close() {
    kill(List.copyOf(running.keySet()));
  }

  private boolean holds(int hub, Check check) {
    try {
      return check.holdsAt(client(hub));
    } catch (IOException _) {
      return false;
    }
  }
}
