package muster.lab.bench;

import com.sun.management.OperatingSystemMXBean;
import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import muster.hub.index.QueryIndex;
import muster.hub.pace.LastingLag;
import muster.hub.store.Store;
import muster.hub.store.StoreLimits;
import muster.hub.store.StoreThreads;
import muster.io.disk.FolderDisk;
import muster.io.folder.ClusterPlan;
import muster.proof.roster.Roster;
import muster.protocol.Moment;
import muster.protocol.hub.HubNode;
import muster.protocol.node.Effect;
import muster.protocol.node.Event;
import muster.protocol.node.HubSetup;
import muster.protocol.view.Holdings;
import muster.protocol.wire.PeerMessage;
import muster.protocol.wire.PeerMessage.Bundle;
import muster.protocol.wire.PeerMessage.BundleReceipt;
import muster.protocol.wire.Wire;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * Measures what a hub spends on each record from a bundle's bytes on: the real node, store and
 * index, on threads of their own and paced in real time. There are no packets, units, reads or
 * inventories of peers.
 */
@Command(name = "LivePathBench", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class LivePathBench implements Callable<Integer> {
  private static final int HUBS = 60;

  @Parameters(description = "A new folder for the store and the index. It is left in place.")
  private Path folder;

  @Option(names = "--units", description = "How many logs there are, written with skew 0.8.")
  private int units = 900;

  @Option(names = "--rate", description = "Records a second.")
  private int rate = 20_000;

  @Option(names = "--flight", description = "Milliseconds between two bundles of one hub.")
  private int flightMillis = 20;

  @Option(names = "--warm", description = "Seconds before the measurement.")
  private int warmSeconds = 20;

  @Option(names = "--seconds", description = "Seconds that are measured.")
  private int seconds = 15;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new LivePathBench()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException {
    ClusterPlan plan = ClusterPlan.of(ClusterPlan.loopback(HUBS, 1), units, 18, 1);
    MadeUpBundles bundles = new MadeUpBundles(plan, rate, flightMillis);
    FedHub hub = new FedHub(plan, folder);
    feed(bundles, hub, warmSeconds);
    hub.takeFigures();
    Map<String, ThreadUse> before = ThreadUse.byThread();
    long records = feed(bundles, hub, seconds);
    ThreadUse.byThread()
        .forEach((name, after) -> {
          ThreadUse use = after.plus(before.getOrDefault(name, ThreadUse.NONE), -1);
          if (use.nanos() >= 50 * records) {
            System.out.printf(
                "%-20s %6.2f us %6d bytes%n",
                name, use.nanos() / 1e3 / records, use.bytes() / records);
          }
        });
    System.out.println(hub.takeFigures().describe(seconds));
    return 0;
  }

  private static long feed(MadeUpBundles bundles, FedHub hub, int seconds) {
    long records = 0;
    long startNanos = System.nanoTime();
    for (long millis = 0; millis < seconds * 1_000L; millis++) {
      List<Bundle> due = bundles.next();
      records +=
          due.stream().flatMap(it -> it.runs().stream()).mapToInt(it -> it.records().size()).sum();
      List<byte[]> frames = due.stream().map(Wire::encode).toList();
      LockSupport.parkNanos(startNanos + millis * 1_000_000 - System.nanoTime());
      hub.receive(frames);
    }
    return records;
  }

  /** CPU time and allocation. */
  private record ThreadUse(long nanos, long bytes) {
    static final ThreadUse NONE = new ThreadUse(0, 0);

    ThreadUse plus(ThreadUse other, int times) {
      return new ThreadUse(nanos + times * other.nanos, bytes + times * other.bytes);
    }

    /** All but the calling thread, which makes the load. */
    static Map<String, ThreadUse> byThread() {
      ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
      long restNanos =
          ((OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean())
              .getProcessCpuTime();
      Map<String, ThreadUse> uses = new TreeMap<>();
      for (Thread thread : Thread.getAllStackTraces().keySet()) {
        long id = thread.threadId();
        ThreadUse use =
            new ThreadUse(threads.getThreadCpuTime(id), threads.getThreadAllocatedBytes(id));
        uses.merge(thread.getName(), use, (one, other) -> one.plus(other, 1));
        restNanos -= use.nanos();
      }
      uses.remove(Thread.currentThread().getName());
      uses.put("collector, compilers", new ThreadUse(restNanos, 0));
      return uses;
    }
  }

  private static final class PathCounts {
    final List<Long> receiptNanos = new ArrayList<>();
    long runs;
    long checks;
    long syncs;
    long shownRecords;

    String describe(int seconds) {
      long[] nanos = receiptNanos.stream().mapToLong(Long::longValue).sorted().toArray();
      return ("each second: %d records shown, %d runs, %d checks, %d syncs, %d receipts;"
              + " arrival to receipt %.1f/%.1f ms")
          .formatted(
              shownRecords / seconds,
              runs / seconds,
              checks / seconds,
              syncs / seconds,
              nanos.length / seconds,
              nanos[nanos.length / 2] / 1e6,
              nanos[nanos.length * 99 / 100] / 1e6);
    }
  }

  /** Hub 0, with threads that are named as a real hub's are. */
  private static final class FedHub {
    private record BundleId(int origin, long counter) {}

    private final ScheduledExecutorService datagrams = thread("datagrams");
    private final ScheduledExecutorService loop = thread("node");
    private final ScheduledExecutorService checker = thread("head-check");
    private final Map<BundleId, Long> arrivedNanos = new HashMap<>();
    private final HubNode node;
    private final QueryIndex index;
    private Future<?> alarm = new CompletableFuture<>();
    private PathCounts figures = new PathCounts();
    private @Nullable Holdings shown;
    private long shownBefore;

    FedHub(ClusterPlan plan, Path folder) throws IOException {
      Store store = Store.open(FolderDisk.at(folder.resolve("data")), StoreLimits.DEFAULT);
      HubSetup setup =
          new HubSetup(
              Roster.of(plan.signedRoster().records()).cluster(),
              plan.keyOf("h0"),
              plan.signedRoster(),
              true,
              false,
              new SplittableRandom(1));
      node = new HubNode(setup, store, now());
      index = QueryIndex.start(folder.resolve("index"), () -> () -> {});
      post(new Event.Tick());
      StoreThreads.start(store, new LastingLag(), this::post, FedHub::fail);
      for (int hub = 1; hub < HUBS; hub++) {
        post(new Event.PeerUp(hub));
        post(new Event.FromPeer(hub, new PeerMessage.Greeting(null, false)));
      }
    }

    void receive(List<byte[]> frames) {
      datagrams.execute(() -> {
        long nanos = System.nanoTime();
        List<Bundle> bundles = frames.stream().map(frame -> (Bundle) Wire.decode(frame)).toList();
        loop.execute(() -> {
          for (Bundle bundle : bundles) {
            arrivedNanos.put(new BundleId(bundle.origin(), bundle.counter()), nanos);
            figures.runs += bundle.runs().size();
            handle(new Event.FromPeer(bundle.origin(), bundle));
          }
        });
      });
    }

    /** Those since the last call. */
    PathCounts takeFigures() {
      return CompletableFuture.supplyAsync(
              () -> {
                PathCounts taken = figures;
                figures = new PathCounts();
                taken.shownRecords = (shown == null ? 0 : shown.records()) - shownBefore;
                shownBefore += taken.shownRecords;
                return taken;
              },
              loop)
          .join();
    }

    private void post(Event event) {
      loop.execute(() -> handle(event));
    }

    private void handle(Event event) {
      try {
        figures.syncs += event instanceof Event.Synced ? 1 : 0;
        node.handle(event, now()).forEach(this::carryOut);
      } catch (RuntimeException failure) {
        fail(failure);
      }
    }

    private void carryOut(Effect effect) {
      switch (effect) {
        case Effect.Check check -> {
          figures.checks += check.heads().size();
          checker.execute(() -> {
            check.heads().forEach(check.roster()::signed);
            post(new Event.Checked());
          });
        }
        case Effect.ToPeer(int hub, BundleReceipt receipt) -> {
          Long nanos = arrivedNanos.remove(new BundleId(hub, receipt.counter()));
          if (nanos != null) {
            figures.receiptNanos.add(System.nanoTime() - nanos);
          }
        }
        case Effect.Publish publish -> {
          shown = publish.view().holdings();
          index.follow(shown);
        }
        case Effect.WakeAt(long nanos) -> {
          alarm.cancel(false);
          alarm =
              loop.schedule(
                  () -> handle(new Event.Tick()), nanos - System.nanoTime(), TimeUnit.NANOSECONDS);
        }
        default -> {}
      }
    }

    private static Moment now() {
      return new Moment(System.nanoTime(), System.currentTimeMillis());
    }

    private static void fail(RuntimeException failure) {
      failure.printStackTrace();
      Runtime.getRuntime().halt(1);
    }

    private static ScheduledExecutorService thread(String name) {
      return Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name(name).daemon().factory());
    }
  }
}
