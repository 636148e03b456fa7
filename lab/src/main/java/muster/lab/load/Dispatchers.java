package muster.lab.load;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import muster.api.ClusterToken;
import muster.api.TokenGrant;
import muster.cli.cluster.ClusterFolder;
import muster.client.decision.Decision;
import muster.client.decision.Dispatcher;
import muster.client.decision.Terms;
import muster.client.read.ApiAccess;
import muster.client.read.ClusterHubs;
import muster.client.read.HubClient;
import muster.client.unit.Unit;
import muster.client.unit.UnitOptions;
import muster.depot.mirror.Mirror;
import muster.depot.mirror.MirrorSettings;
import muster.io.folder.ClusterPlan;
import muster.lab.history.Observation.Decided;
import muster.lab.history.Observation.Mirrored;
import muster.lab.link.EmulatedNetwork;
import muster.lab.link.ReaderRelay;
import muster.lab.rig.RunPlan;
import muster.lab.scenario.NodeId;
import muster.lab.scenario.Scenario;
import muster.lab.scenario.Timeline;
import muster.lab.scenario.World;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.SigningKey;
import muster.proof.roster.HubInfo;
import muster.proof.roster.Roster;

/**
 * One machine's dispatchers. Each is a running unit that reads its homes with a cluster token, over
 * its own link. It decides whenever a truck is due, however slow the last decision is, and may keep
 * a mirror.
 */
final class Dispatchers implements AutoCloseable {
  /** The default of {@code decide}. */
  private static final Duration FRESH = Duration.ofSeconds(5);

  private record Desk(
      int index,
      Scenario.Dispatch stream,
      Unit unit,
      Dispatcher dispatcher,
      HubClient hubs,
      EmulatedNetwork network) {}

  private final Script script;
  private final RunPlan plan;
  private final Roster roster;
  private final ObservationSink recorder;
  private final EventLoopGroup loops =
      new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
  private final List<Desk> desks = new ArrayList<>();

  Dispatchers(Script script, RunPlan plan, Roster roster, ObservationSink recorder) {
    this.script = script;
    this.plan = plan;
    this.roster = roster;
    this.recorder = recorder;
  }

  /** Like the other units, each has met its hubs by time zero. */
  void open(ClusterFolder folders) throws IOException, InterruptedException {
    for (Scenario.Dispatch stream : script.scenario().dispatchers()) {
      for (int index : stream.units()) {
        if (plan.localUnits().contains(index)) {
          desks.add(open(index, stream, folders.unit(index)));
        }
      }
    }
    try (TaskGroup meeting = new TaskGroup()) {
      desks.forEach(desk -> meeting.start(() -> meet(desk)));
      meeting.await();
    }
  }

  private Desk open(int index, Scenario.Dispatch stream, Path folder) throws IOException {
    World world = plan.emulated(script.timeline().initial());
    var network = new EmulatedNetwork(NodeId.unit(index), world, script.scenario().seed());
    List<ClusterHubs.Listed> homes = new ArrayList<>();
    for (int home : world.unit(index).homes()) {
      HubInfo hub = roster.hubs().get(home);
      InetSocketAddress near = ReaderRelay.start(loops, network, hub);
      homes.add(
          new ClusterHubs.Listed(
              hub.name(), near.getAddress().getHostAddress(), near.getPort(), hub.key().hex()));
    }
    var listed = new ClusterHubs(roster.cluster().hex(), roster.size(), homes);
    var access = new ApiAccess("", clusterToken(index), null, homes.getFirst().name(), listed);

    Unit unit = Unit.open(folder, UnitOptions.defaults().withHubs(world.unit(index).usableHubs()));
    return new Desk(
        index,
        stream,
        unit,
        new Dispatcher(folder, unit),
        new HubClient(access, HubClient.DEFAULT_TIMEOUT),
        network);
  }

  /** For that unit's reader, which reads every kind. */
  private String clusterToken(int unit) {
    ClusterPlan cluster = plan.cluster();
    SigningKey secret = cluster.keyOf("reader" + unit);
    var grant =
        new TokenGrant("u" + unit, secret.verifyingKey(), 0, TokenGrant.Use.READ, null, null);
    return ClusterToken.sign(grant, roster.cluster(), cluster.keyOf(ClusterPlan.AUTHORITY))
        .textWith(secret);
  }

  private static void meet(Desk desk) {
    try {
      desk.hubs.ping();
    } catch (IOException _) {
      // It starts out of reach.
    }
  }

  void play(RunClock clock, TaskGroup crew) {
    if (!desks.isEmpty()) {
      crew.start(() -> followEvents(clock));
      desks.forEach(desk -> crew.start(() -> dispatch(desk, clock, crew)));
      for (Scenario.Mirroring wanted : script.scenario().mirrors()) {
        desks.stream()
            .filter(desk -> wanted.units().contains(desk.index))
            .forEach(desk -> crew.start(() -> keepMirror(desk, wanted, clock)));
      }
    }
  }

  private void followEvents(RunClock clock) throws InterruptedException {
    for (Timeline.Step step : script.timeline().steps()) {
      clock.sleepUntil(step.atMillis());
      for (Desk desk : desks) {
        desk.network.change(plan.emulated(step.after()));
        List<Integer> hubs = step.after().unit(desk.index).usableHubs();
        if (!hubs.equals(step.before().unit(desk.index).usableHubs())) {
          desk.unit.useHubs(hubs);
        }
      }
    }
  }

  private void dispatch(Desk desk, RunClock clock, TaskGroup crew) throws InterruptedException {
    SplittableRandom random = Draws.DECISIONS.stream(script.scenario().seed(), desk.index, 0);
    double perSecond = desk.stream.perSecond() / desk.stream.units().size();
    for (double at = Draws.gapMillis(random, perSecond);
        at < script.scenario().durationMillis();
        at += Draws.gapMillis(random, perSecond)) {
      long dueMillis = (long) at;
      String key =
          desk.stream.kind().name() + ":" + script.workload().drawKey(desk.stream.kind(), random);
      Terms terms =
          Terms.parse(
              "T" + desk.index + "-" + dueMillis,
              List.of(key + ":!=closed"),
              List.of(),
              List.of(),
              "no proof");
      clock.sleepUntil(dueMillis);
      crew.start(() -> {
        Decided.Outcome outcome = decide(desk, terms);
        recorder.add(new Decided(dueMillis, desk.index, clock.nowMillis() - dueMillis, outcome));
      });
    }
  }

  /** The depots' first renewals are spread evenly over one period. */
  private void keepMirror(Desk desk, Scenario.Mirroring wanted, RunClock clock)
      throws IOException, InterruptedException {
    Mirror mirror = Mirror.of(desk.unit.folder());
    mirror.configure(new MirrorSettings("", wanted.scope().texts(), wanted.everyMillis(), null));
    long dueMillis =
        wanted.everyMillis() * wanted.units().indexOf(desk.index) / wanted.units().size();
    for (;
        dueMillis < script.scenario().durationMillis();
        dueMillis = Math.max(dueMillis + wanted.everyMillis(), clock.nowMillis())) {
      clock.sleepUntil(dueMillis);
      boolean first = mirror.edition() == null;
      int bytes;
      try {
        Mirror.Fetched next = mirror.fetch(wanted.scope(), desk.unit.folder(), desk.hubs::mirror);
        bytes = mirror.install(next) ? next.patchBytes() : 0;
      } catch (IOException | MalformedException _) {
        bytes = 0;
      }
      recorder.add(
          new Mirrored(dueMillis, desk.index, clock.nowMillis() - dueMillis, bytes, first));
    }
  }

  private static Decided.Outcome decide(Desk desk, Terms terms) {
    try {
      Decision made = desk.dispatcher.decide(terms, () -> desk.hubs, FRESH).ruling().decision();
      if (made.hub() == null) {
        return Decided.Outcome.UNREAD;
      }
      List<String> unmet = made.unmet().stream().map(Decision.Unmet::what).toList();
      if (unmet.contains(Decision.COMPLETE_READ)) {
        return Decided.Outcome.PROVISIONAL;
      }
      return unmet.contains(Decision.A_CONFIRMATION)
          ? Decided.Outcome.UNCONFIRMED
          : Decided.Outcome.ON_ITS_MERITS;
    } catch (IOException _) {
      return Decided.Outcome.UNRECORDED;
    }
  }

  @Override
  public void close() throws IOException {
    var _ = loops.shutdownGracefully();
    while (!desks.isEmpty()) {
      desks.removeLast().unit.close();
    }
  }
}
