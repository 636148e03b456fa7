package muster.lab.drill;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import muster.hub.store.Store;
import muster.hub.store.StoreLimits;
import muster.io.folder.ClusterPlan;
import muster.lab.link.IdleCircuit;
import muster.proof.crypto.Hash;
import muster.proof.crypto.SigningKey;
import muster.proof.log.FieldRecord;
import muster.proof.log.Head;
import muster.proof.log.Run;
import muster.proof.log.Seal;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange;
import muster.protocol.Moment;
import muster.protocol.hub.HubNode;
import muster.protocol.node.Effect;
import muster.protocol.node.Event;
import muster.protocol.node.HubSetup;
import muster.protocol.node.Node;
import muster.protocol.repair.Donor;
import muster.protocol.replica.Damage;
import muster.protocol.sample.Host;
import muster.protocol.sample.SampleNode;
import muster.protocol.sample.StoppingRule;
import muster.protocol.sample.StripeFinding;
import muster.protocol.sample.Survey;
import muster.protocol.view.HubView;
import muster.protocol.view.SyncStatus;
import muster.protocol.wire.Message;
import muster.protocol.wire.PeerMessage.Pulled;
import muster.protocol.wire.SampleMessage;
import muster.protocol.wire.Wire;
import muster.testkit.MemoryDisk;
import muster.transport.flow.Feeding;
import muster.transport.flow.HubLoad;
import muster.transport.flow.LinkState;
import muster.transport.flow.PathState;

/** Real nodes, samplers and stores on a simulated clock, with links that take no time. */
final class SamplingRig {
  private static final long STEP_MILLIS = 100;

  final ClusterPlan plan;
  final Roster roster;
  final List<RigHub> hubs = new ArrayList<>();

  /** Stops the hubs' own nodes, which saves their inventories in tests that only sample. */
  boolean samplersOnly;

  /** How long each message about a stripe takes. */
  long sampleDelayMillis;

  /** How long a kilobyte of cells takes, on top of that. */
  long millisPerKilobyteOfCells;

  /** How long each answer to a pull takes. */
  long pullDelayMillis;

  /** Whether hubs are told how many bytes of answers have come, as a transport tells them. */
  boolean countsAnswers;

  private final IdleCircuit circuit = IdleCircuit.openedAt(0);
  private final NavigableMap<Long, List<Runnable>> delayed = new TreeMap<>();
  private final Deque<Runnable> pending = new ArrayDeque<>();
  private final SplittableRandom random = new SplittableRandom(1);
  private final StoppingRule odds;
  private long millis = 1_000_000;

  SamplingRig(int count, int crashes, StoppingRule odds) {
    this.odds = odds;
    plan = ClusterPlan.of(ClusterPlan.loopback(count, 1), 6, crashes, 1).withSecret(Hash.ZERO, 0);
    roster = Roster.of(plan.signedRoster().records());
    for (int id = 0; id < count; id++) {
      hubs.add(new RigHub(id));
    }
  }

  MadeLog preload(int unit, int bytes, List<RigHub> holders) {
    MadeLog log = MadeLog.of(plan, unit, bytes);
    holders.forEach(hub -> log.writeTo(hub.store));
    return log;
  }

  /** Gives a hub the first roster with more changes, and returns that roster. */
  Roster change(RigHub hub, RosterChange... changes) {
    List<FieldRecord> records = Stream.of(changes).map(change -> change.toRecord(0)).toList();
    Roster next = roster;
    for (FieldRecord record : records) {
      next = next.apply(record);
    }
    Head head = Head.sign(roster.cluster(), plan.keyOf(ClusterPlan.AUTHORITY), next.entry(), 0);
    hub.ingest(new Run(roster.size(), null, records, Seal.of(head)));
    return next;
  }

  void run(long forMillis) {
    long untilMillis = millis + forMillis;
    runUntil(() -> millis >= untilMillis);
  }

  /** Says how many simulated milliseconds it took. */
  long runUntil(BooleanSupplier done) {
    long startMillis = millis;
    for (settle(); !done.getAsBoolean(); settle()) {
      assertThat(millis - startMillis).as("simulated time without success").isLessThan(200_000);
      millis += STEP_MILLIS;
      while (delayed.floorKey(millis) != null) {
        pending.addAll(delayed.pollFirstEntry().getValue());
      }
      settle();
      hubs.forEach(RigHub::tick);
    }
    return millis - startMillis;
  }

  /** The verdict of one hub on one stripe of a log. */
  StripeFinding sample(RigHub hub, MadeLog log) {
    List<Survey.Result> results = new ArrayList<>();
    hub.sampler().survey(log.entry().unit(), 1, results::add);
    hub.work();
    runUntil(() -> !results.isEmpty());
    assertThat(results.getFirst().findings()).hasSize(1);
    return results.getFirst().findings().getFirst();
  }

  long millis() {
    return millis;
  }

  private void settle() {
    while (!pending.isEmpty()) {
      pending.remove().run();
    }
  }

  private Moment now() {
    return new Moment(millis * 1_000_000, millis);
  }

  final class RigHub implements Host {
    final int id;
    final MemoryColumnStore shelf = new MemoryColumnStore();
    MemoryDisk disk;
    Store store;
    HubView view;
    UnaryOperator<Message> outgoing;
    boolean paused;
    private final Map<Integer, Long> answerBytes = new TreeMap<>();
    private boolean firstStart = true;
    private Node node;
    private SampleNode sampler;

    RigHub(int id) {
      this.id = id;
      open(new MemoryDisk(id));
    }

    void start(Conduct conduct) {
      SigningKey key = plan.keyOf("h" + id);
      outgoing = conduct.outgoing(roster.cluster(), key);
      store.listen(event -> pending.add(() -> handle(event)));
      HubSetup setup =
          new HubSetup(
              roster.cluster(), key, plan.signedRoster(), firstStart, false, random.split());
      firstStart = false;
      node = conduct.around(new HubNode(setup, store, now()));
      handle(new Event.Tick());
      settle();
      sampler =
          new SampleNode(new SampleNode.Setup(key, shelf, this, random.split(), odds), view, now());
      for (RigHub other : hubs) {
        if (other.id != id && other.node != null) {
          handle(new Event.PeerUp(other.id));
          other.handle(new Event.PeerUp(id));
        }
      }
    }

    void stop() {
      node = null;
      hubs.forEach(other -> other.handle(new Event.PeerDown(id)));
      open(disk.afterPowerCut());
    }

    /** Destroys the replica, and leaves the columns. */
    void wipe() {
      stop();
      open(new MemoryDisk(id));
    }

    SampleNode sampler() {
      sampler.see(view, now());
      return sampler;
    }

    boolean holds(MadeLog log) {
      return view.holdings().holds(log.entry()) && store.damage().isEmpty();
    }

    long sizeOf(MadeLog log) {
      return view.holdings().sizeAt(view.holdings().ordinalOf(log.entry().unit()));
    }

    Map<Integer, String> suspects() {
      Map<Integer, String> suspects = new TreeMap<>();
      for (SyncStatus.Peer peer : view.sync().peers()) {
        if (peer.suspicion() != null) {
          suspects.put(peer.hub(), peer.suspicion());
        }
      }
      return suspects;
    }

    @Override
    public void send(int hub, Message message) {
      Message told = outgoing.apply(message);
      if (told != null) {
        byte[] frame = Wire.encode(told);
        long delayMillis =
            told instanceof SampleMessage
                ? sampleDelayMillis + frame.length / 1000 * millisPerKilobyteOfCells
                : told instanceof Pulled ? pullDelayMillis : 0;
        (delayMillis > 0
                ? delayed.computeIfAbsent(millis + delayMillis, _ -> new ArrayList<>())
                : pending)
            .add(() -> hubs.get(hub).receive(id, Wire.decode(frame)));
      }
    }

    @Override
    public void ingest(Run run) {
      pending.add(() -> handle(new Event.Ingest(0, run)));
    }

    @Override
    public void suspect(int hub, String reason) {
      pending.add(() -> handle(new Event.Suspect(hub, reason)));
    }

    @Override
    public void log(String text) {}

    @Override
    public List<Damage> damage() {
      return store.damage();
    }

    @Override
    public long cpuNanos() {
      return 0;
    }

    private void open(MemoryDisk next) {
      try {
        disk = next;
        store = Store.open(disk, StoreLimits.DEFAULT);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    private void tick() {
      if (node != null && !paused) {
        handle(new Event.Tick(linkState()));
        work();
      }
    }

    private LinkState linkState() {
      Map<Integer, PathState> paths = new TreeMap<>();
      answerBytes.forEach((hub, bytes) ->
          paths.put(hub, new PathState(circuit.clock(), Feeding.PUSHED, 0, 0, 0, bytes, 0)));
      LinkState usual = LinkState.UNMEASURED;
      Map<Integer, HubLoad> answering = new TreeMap<>();
      paths.keySet().forEach(hub -> answering.put(hub, usual.own()));
      return new LinkState(
          usual.uplinkBytesPerSecond(), usual.own(), answering, paths, 0, 0, 0, 0, 0);
    }

    private void work() {
      long restMillis = 0;
      while (restMillis == 0) {
        restMillis = sampler().work();
      }
    }

    private void receive(int from, Message message) {
      if (node != null && !paused) {
        if (countsAnswers && message instanceof Pulled) {
          answerBytes.merge(from, (long) Wire.encode(message).length, Long::sum);
        }
        handle(new Event.FromPeer(from, message));
        if (SampleNode.wants(message)) {
          sampler().receive(from, message);
          work();
        }
      }
    }

    private void handle(Event event) {
      if (node == null || samplersOnly) {
        return;
      }
      boolean checks = false;
      for (Effect effect : node.handle(event, now())) {
        switch (effect) {
          case Effect.ToPeer send -> send(send.hub(), send.message());
          case Effect.Broadcast send -> send.hubs().forEach(hub -> send(hub, send.bundle()));
          case Effect.Serve serve ->
              send(serve.hub(), new Donor(store::branches).answer(serve.pull()));
          case Effect.Check _ -> checks = true;
          case Effect.Publish publish -> view = publish.view();
          default -> {}
        }
      }
      while (store.commit()) {
        store.maintain();
      }
      if (checks) {
        handle(new Event.Checked());
      }
    }
  }
}
