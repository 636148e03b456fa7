package muster.lab.timed;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import muster.lab.lie.Liar;
import muster.lab.lie.Lies;
import muster.lab.load.Alarm;
import muster.lab.scenario.NodeId;
import muster.lab.scenario.NodeState;
import muster.proof.crypto.SigningKey;
import muster.proof.log.Entry;
import muster.proof.log.Head;
import muster.proof.log.Seal;
import muster.proof.roster.Roster;
import muster.protocol.Moment;
import muster.protocol.hub.HubNode;
import muster.protocol.node.Effect;
import muster.protocol.node.Event;
import muster.protocol.node.Gathered;
import muster.protocol.node.HubSetup;
import muster.protocol.node.Node;
import muster.protocol.repair.Donor;
import muster.protocol.runner.HubHost;
import muster.protocol.runner.HubRunner;
import muster.protocol.runner.WorkOrder;
import muster.protocol.runner.WorkOrder.Kind;
import muster.protocol.view.HubView;
import muster.protocol.wire.Message;
import muster.protocol.wire.PeerMessage;
import org.jspecify.annotations.Nullable;

/** A hub: the real node, behind its {@link Liar}, with the clients that read at it. */
final class HubSite extends Site<VirtualReplica.Image> {
  /** From the start of a hub's process until it listens. */
  private static final long BOOT_NANOS = 1_600 * Computer.MILLI;

  private static final long TIMER_LATE_NANOS = 100_000;

  final HubTrace trace;
  final HubClients clients;
  private final Liar liar;
  private VirtualReplica.Image disk;
  private MemoryShareDisk shareDisk = new MemoryShareDisk();
  private @Nullable Program program;

  /**
   * @param preloaded how many records of each unit it holds at first
   */
  HubSite(Computer computer, Setting setting, List<Computer> hubs, long[] preloaded) {
    super(computer, setting, hubs);
    this.liar = new Liar(setting.roster().cluster(), setting.keyOf(computer.id));
    this.trace = new HubTrace(computer);
    this.clients = new HubClients(computer, setting);
    this.disk = new VirtualReplica.Image(setting.logs().count());
    disk.firstStart = true;
    for (int unit = 0; unit < preloaded.length; unit++) {
      if (preloaded[unit] > 0) {
        preload(unit, preloaded[unit]);
      }
    }
  }

  private void preload(int unit, long size) {
    SharedLog log = setting.logs().first(setting.unitId(unit));
    Entry entry = Entry.of(setting.unitId(unit), log.peaksAt(size));
    SigningKey key = setting.keyOf(NodeId.unit(unit));
    Seal seal = Seal.of(Head.sign(setting.roster().cluster(), key, entry, Computer.EPOCH_MILLIS));
    disk.logs.set(unit + 1, List.of(VirtualBranch.begin(log, 0, -1, 0, entry.root(), seal)));
    disk.mark++;
  }

  @Override
  VirtualReplica.Image copyDisk() {
    return disk.copy();
  }

  @Override
  VirtualReplica.Image emptyDisk() {
    return new VirtualReplica.Image(setting.logs().count());
  }

  @Override
  void start(VirtualReplica.Image image, boolean restored) {
    disk = image.copy();
    shareDisk = restored ? new MemoryShareDisk() : shareDisk;
    shareDisk.cutPower(computer.random);
    liar.tell(Lies.of(computer.state().lies()));
    computer.later(
        computer.nanos() + BOOT_NANOS + computer.random.nextLong(100 * Computer.MILLI),
        () -> {
          program = new Program();
          computer.add(setting.hardware().started(computer));
          program.post(new Event.Tick());
        });
  }

  @Override
  void stop() {
    if (program != null) {
      program.links.close();
      program = null;
      clients.disconnect();
    }
  }

  @Override
  void follow(NodeState before) {
    liar.tell(Lies.of(computer.state().lies()));
  }

  /** The hub from one start to the next. */
  final class Program implements HubHost {
    final Processor.Worker loop = computer.processor.newWorker();
    final VirtualReplica replica =
        new VirtualReplica(
            computer,
            setting,
            disk,
            event -> inOrder(Kind.ACCEPTING, () -> handle(event)),
            trace::stored);
    private final HubLinks links = new HubLinks(HubSite.this, this);
    private final WorkOrder order = new WorkOrder(links::waited);
    private final Alarm timer =
        new Alarm(
            computer, () -> inOrder(Kind.STEERING, () -> handle(new Event.Tick(links.state()))));
    private final VirtualProver prover = new VirtualProver(computer, this::post);
    private final Processor.Worker donor = computer.processor.newWorker();
    final @Nullable VirtualShares shares =
        setting.scenario().hasAttachments()
            ? new VirtualShares(computer, setting, links, shareDisk)
            : null;
    private final Donor answers;
    private final HubRunner runner;

    private Program() {
      HubSetup setup =
          new HubSetup(
              setting.roster().cluster(),
              setting.keyOf(computer.id),
              setting.enrolment(),
              disk.firstStart,
              false,
              computer.random.split());
      HubNode real = new HubNode(setup, replica, computer.now());
      answers = real.donor();
      Node node = liar.around(real);
      Node charged =
          (event, now) -> {
            computer.processor.charge(Cost.EVENT, 1);
            return node.handle(event, now);
          };
      runner = new HubRunner(charged, this, links);
    }

    /** Gives the node an event, from any thread. */
    void post(Event event) {
      inOrder(Kind.STEERING, () -> handle(event));
    }

    void inOrder(Kind kind, Runnable work) {
      order.add(new WorkOrder.Task(kind, computer.nanos(), work));
      loop.run(() -> Objects.requireNonNull(order.next(computer.nanos())).run());
    }

    /** Gives the node an event, from a task of its own {@link #loop}. */
    void handle(Event event) {
      runner.accept(event);
    }

    @Override
    public Moment now() {
      return computer.now();
    }

    @Override
    public void wakeAt(long nanos) {
      timer.set(Math.max(computer.trueNanos(nanos), computer.nanos()) + TIMER_LATE_NANOS);
    }

    @Override
    public boolean hasWaitingRead() {
      return prover.hasWaiters();
    }

    @Override
    public void enrol(Roster roster, List<Integer> peers) {
      links.enrol(peers);
    }

    @Override
    public void log(boolean warning, String text) {
      trace.log(text);
    }

    @Override
    public void recheck(Effect.Confirm job) {
      throw new UnsupportedOperationException("no scenario asks for confirmations");
    }

    @Override
    public void gathered(long ticket, Gathered gathered) {}

    @Override
    public void ingested(Effect.Ingested outcome) {}

    /** Answers a pull from the store, on a thread of its own. */
    void read(PeerMessage.Pull pull, Consumer<PeerMessage.Pulled> then) {
      donor.run(() -> {
        PeerMessage.Pulled answer = answers.answer(pull);
        answer
            .runs()
            .forEach(run -> computer.processor.charge(Cost.RECORD_READ, run.records().size()));
        donor.then(() -> then.accept(answer));
      });
    }

    /** What is really sent in place of a message, if anything. */
    @Nullable Message outgoing(Message message) {
      return liar.outgoing(message);
    }

    @Nullable ByteBuffer relayed(ByteBuffer chunk) {
      return liar.relayed(chunk);
    }

    @Override
    public void publish(HubView view) {
      trace.see(view);
      if (shares != null) {
        shares.see(view);
      }
      prover.publish(view);
      clients.connect(prover);
    }
  }
}
