package muster.lab.run;

import io.netty.channel.Channel;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Set;
import java.util.function.Consumer;
import muster.hub.HubFolder;
import muster.hub.HubParts;
import muster.hub.net.LinkHooks;
import muster.hub.net.Remote;
import muster.io.disk.Disk;
import muster.io.disk.FolderDisk;
import muster.lab.lie.Liar;
import muster.lab.lie.Lies;
import muster.lab.lie.LyingReads;
import muster.lab.link.EmulatedDatagrams;
import muster.lab.link.EmulatedNetwork;
import muster.lab.load.RunClock;
import muster.lab.rig.EmulatedWorlds;
import muster.lab.rig.Meters;
import muster.lab.rig.Outside;
import muster.lab.scenario.Action;
import muster.lab.scenario.NodeId;
import muster.lab.scenario.Scenario;
import muster.lab.scenario.Slowdown;
import muster.lab.scenario.Timeline;
import muster.lab.scenario.World;
import muster.proof.log.UnitId;
import muster.protocol.Moment;
import muster.protocol.wire.Message;
import muster.testkit.PowerCutDisk;
import org.jspecify.annotations.Nullable;

/** One hub's network, disk, clock and honesty, which change as the timeline says. */
final class HubEnvironment implements LinkHooks {
  private final Timeline timeline;
  private final EmulatedWorlds emulated;
  private final int hub;
  private final EmulatedNetwork network;
  private final EmulatedDatagrams datagrams;
  private final Liar liar;
  private final Disk disk;
  private volatile World world;

  HubEnvironment(
      Scenario scenario, Set<Outside> outside, int hub, HubFolder folder, long startedMillis)
      throws IOException {
    this.timeline = Timeline.of(scenario);
    this.emulated = new EmulatedWorlds(scenario, outside);
    this.hub = hub;
    this.world = emulated.beforeStart(timeline.initial());
    this.network = new EmulatedNetwork(hub, world, scenario.seed());
    this.datagrams = network.datagrams();
    this.liar = new Liar(folder.node().cluster(), folder.node().key());
    Disk real = FolderDisk.at(folder.data());
    boolean diskSuffers =
        timeline.steps().stream()
            .filter(step -> step.atMillis() > startedMillis || lasts(step.action()))
            .anyMatch(
                step -> step.on().contains(NodeId.hub(hub)) && hitsDisk(step.action(), outside));
    this.disk = diskSuffers ? new PowerCutDisk(real) : real;
  }

  /** Whether a hub that starts later may still suffer from it. */
  private static boolean lasts(Action action) {
    return action instanceof Action.DiskFull
        || (action instanceof Action.Slow(Slowdown by) && by.syncMillis() > 0);
  }

  private static boolean hitsDisk(Action action, Set<Outside> outside) {
    return action instanceof Action.Restart
        || lasts(action)
        || (action instanceof Action.Kill && !outside.contains(Outside.POWER));
  }

  HubParts parts(Meters meters) {
    boolean goesBack = !timeline.copyTimesMillis(NodeId.hub(hub)).isEmpty();
    return new HubParts(
        disk,
        this::now,
        this,
        node -> liar.around(goesBack ? new RollbackWatch(node, meters) : node),
        reads -> new LyingReads(reads, liar));
  }

  long wireBytesIn() {
    return network.wireBytesIn();
  }

  /** Whether this hub should now be able to connect with that one. */
  boolean inContactWith(int other) {
    return world.inContact(NodeId.hub(hub), NodeId.hub(other));
  }

  /** Takes on the present state before it returns, and each later one on time. */
  void follow(RunClock clock) {
    long nowMillis = clock.nowMillis();
    enter(nowMillis);
    Thread.ofPlatform().name("lab-timeline").daemon().start(() -> follow(clock, nowMillis));
  }

  private void follow(RunClock clock, long fromMillis) {
    try {
      long atMillis = fromMillis;
      if (atMillis < 0) {
        clock.sleepUntil(0);
        atMillis = 0;
        enter(atMillis);
      }
      for (var next = timeline.next(atMillis); next != null; next = timeline.next(atMillis)) {
        clock.sleepUntil(next.atMillis());
        atMillis = clock.nowMillis();
        enter(atMillis);
      }
    } catch (InterruptedException _) {
      // The process is ending.
    }
  }

  private void enter(long atMillis) {
    if (atMillis >= 0) {
      world = emulated.of(timeline.at(atMillis));
      network.change(world);
      liar.tell(Lies.of(world.hub(hub).lies()));
      if (disk instanceof PowerCutDisk fallible) {
        fallible.setFull(world.hub(hub).diskFull());
        fallible.setSyncDelay(
            Duration.ofNanos((long) (world.hub(hub).slowdown().syncMillis() * 1e6)));
      }
    }
  }

  private Moment now() {
    return new Moment(
        System.nanoTime(), System.currentTimeMillis() + world.hub(hub).clockOffsetMillis());
  }

  @Override
  public void opened(Channel channel, Consumer<Boolean> holdReads) {
    network.attach(channel, holdReads);
  }

  @Override
  public void identified(Channel channel, Remote remote) {
    network.identify(channel, nodeOf(remote));
  }

  private static NodeId nodeOf(Remote remote) {
    return switch (remote) {
      case Remote.Hub(int id) -> NodeId.hub(id);
      case Remote.Unit(long id) -> NodeId.unit(UnitId.ordinal(id) - 1);
    };
  }

  @Override
  public void leaving(Remote remote, ByteBuffer packet, Consumer<ByteBuffer> pass) {
    datagrams.leaving(nodeOf(remote), packet, pass);
  }

  @Override
  public void arriving(Remote remote, ByteBuffer packet, Consumer<ByteBuffer> pass) {
    datagrams.arriving(nodeOf(remote), packet, pass);
  }

  @Override
  public @Nullable ByteBuffer relayed(ByteBuffer chunk) {
    return liar.relayed(chunk);
  }

  @Override
  public @Nullable Message outgoing(Remote remote, Message message) {
    return liar.outgoing(message);
  }
}
