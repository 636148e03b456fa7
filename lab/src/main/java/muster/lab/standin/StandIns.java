package muster.lab.standin;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.logging.Level;
import java.util.logging.Logger;
import muster.hub.net.Threads;
import muster.io.folder.ClusterPlan;
import muster.lab.history.ClusterFacts;
import muster.lab.link.DelayLine;
import muster.lab.load.RunClock;
import muster.lab.load.Script;
import muster.lab.scenario.Link;
import muster.lab.scenario.Scenario;
import muster.lab.scenario.Timeline;
import muster.proof.roster.HubInfo;
import muster.proof.roster.Roster;
import muster.protocol.wire.PeerMessage;

/** All the stand-ins of a run, which share one event loop and one copy of each log. */
public final class StandIns implements AutoCloseable {
  private static final Duration LINK_LIMIT = Duration.ofMinutes(2);
  private static final int PING_MILLIS = 30;
  private static final int ASK_MILLIS = 1_000;
  private static final Duration POLL = Duration.ofMillis(100);

  /** Held, since a logger that nobody refers to forgets its level. */
  private static final Logger LINK_LOG = Logger.getLogger("muster.hub.net");

  /** How often each stand-in sends, and how many in a hundred want the real hub to sign. */
  public record Habits(int bundleMillis, int reportMillis, int signingPercent) {}

  final Roster roster;
  final int realHub;
  final BundlePlan plan;
  final CommonListing listing;
  final Threads threads = new Threads();
  ReceiptWaits waits = new ReceiptWaits();

  private final Script script;
  private final ClusterPlan cluster;
  private final Habits habits;
  private final List<StandIn> members = new ArrayList<>();
  private int sentBundles;

  /** Makes the bundles, which takes a few seconds, and about a kilobyte for each record. */
  public StandIns(Scenario scenario, ClusterPlan cluster, int realHub, Habits habits) {
    this.roster = Roster.of(cluster.signedRoster().records());
    this.script = Script.of(scenario, Timeline.of(scenario), ClusterFacts.of(roster));
    this.cluster = cluster;
    this.realHub = realHub;
    this.habits = habits;
    this.plan = new BundlePlan(script, cluster, roster, realHub, habits.bundleMillis());
    this.listing = new CommonListing(roster);
  }

  /** Returns once they are linked with each other, and wait only for the real hub. */
  public void start() throws IOException, InterruptedException {
    LINK_LOG.setLevel(Level.WARNING);
    Link link = script.timeline().initial().hub(realHub).link();
    DelayLine delays = new DelayLine();
    SplittableRandom random = new SplittableRandom(script.scenario().seed());
    for (HubInfo hub : roster.hubs()) {
      if (hub.id() != realHub) {
        PathToHub path = new PathToHub(realHub, link, delays, random.split());
        members.add(new StandIn(this, hub.id(), cluster.keyOf(hub.name()), path));
        members.getLast().listen();
      }
    }
    for (StandIn member : members) {
      threads.onLoop(member::dial);
      boolean toSign = 100 * members.indexOf(member) < habits.signingPercent() * members.size();
      repeat(() -> member.ask(toSign), 0, ASK_MILLIS);
      repeat(member::pingOthers, random.nextInt(PING_MILLIS), PING_MILLIS);
      repeat(member::report, random.nextInt(habits.reportMillis()), habits.reportMillis());
    }
    Instant deadline = Instant.now().plus(LINK_LIMIT);
    while (members.stream().anyMatch(member -> member.links() < members.size() - 1)) {
      if (Instant.now().isAfter(deadline)) {
        throw new IOException("The stand-ins could not link with each other.");
      }
      Thread.sleep(POLL);
    }
  }

  /** Sends each bundle when it is due by this clock. */
  public void play(RunClock clock) {
    repeat(() -> pushDue(clock.nowMillis()), 0, 1);
    SplittableRandom random = new SplittableRandom(script.scenario().seed());
    for (Scenario.Read reads : script.scenario().reads()) {
      if (reads.type() == Scenario.ReadType.COVER && reads.perSecond() > 0) {
        long everyMillis = (long) Math.ceil(1000 * reads.hubs().size() / reads.perSecond());
        members.stream()
            .filter(member -> reads.hubs().contains(member.id))
            .forEach(
                member -> repeat(member::askForUpdate, random.nextLong(everyMillis), everyMillis));
      }
    }
  }

  public long packetsToHub() {
    return members.stream().mapToLong(member -> member.path.packetsToHub.sum()).sum();
  }

  public long packetsFromHub() {
    return members.stream().mapToLong(member -> member.path.packetsFromHub.sum()).sum();
  }

  /** Those that have ended since the last call. */
  public ReceiptWaits takeWaits() {
    return CompletableFuture.supplyAsync(
            () -> {
              ReceiptWaits taken = waits;
              waits = new ReceiptWaits();
              return taken;
            },
            threads.loop())
        .join();
  }

  private void pushDue(long nowMillis) {
    List<BundlePlan.Due> bundles = plan.bundles();
    while (sentBundles < bundles.size() && bundles.get(sentBundles).atMillis() <= nowMillis) {
      PeerMessage.Bundle bundle = bundles.get(sentBundles++).bundle();
      members.get(bundle.origin() - (bundle.origin() > realHub ? 1 : 0)).push(bundle);
    }
  }

  private void repeat(Runnable task, long afterMillis, long everyMillis) {
    var _ =
        threads.loop().scheduleAtFixedRate(task, afterMillis, everyMillis, TimeUnit.MILLISECONDS);
  }

  @Override
  public void close() throws IOException {
    threads.close();
    for (StandIn member : members) {
      member.close();
    }
  }
}
