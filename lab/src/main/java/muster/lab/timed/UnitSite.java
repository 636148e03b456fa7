package muster.lab.timed;

import java.util.List;
import muster.lab.load.Alarm;
import muster.lab.load.UnitJournal;
import muster.lab.load.Workload;
import muster.lab.scenario.NodeState;
import muster.proof.log.Entry;
import muster.proof.log.RecordId;
import muster.proof.log.Run;
import muster.protocol.Moment;
import muster.protocol.runner.UnitHost;
import muster.protocol.runner.UnitRunner;
import muster.protocol.unit.Progress;
import muster.protocol.unit.UnitEffect;
import muster.protocol.unit.UnitEvent;
import muster.protocol.unit.UnitNode;
import muster.protocol.wire.AttachmentMessage;
import muster.protocol.wire.HubMessage;
import muster.protocol.wire.UnitMessage;
import org.jspecify.annotations.Nullable;

/**
 * A unit that writes its part of the workload, as {@code lab.load.UnitDriver} has a real one do.
 */
final class UnitSite extends Site<VirtualOutbox> {
  private static final long SYNC_NANOS = Computer.MILLI;
  private static final long TIMER_LATE_NANOS = 100_000;

  /** How long a restored unit waits to hear from a hub before it writes, and so perhaps forks. */
  private static final long RESTORED_WAIT_NANOS = 5 * Computer.SECOND;

  private static final UnitEvent TICK = new UnitEvent.Tick();

  private final int index;
  private final long unit;
  private final Workload workload;
  private VirtualOutbox outbox;
  private @Nullable Program program;
  private int nextSerial;

  UnitSite(Computer computer, Setting setting, List<Computer> hubs) {
    super(computer, setting, hubs);
    this.index = computer.id.index();
    this.unit = setting.unitId(index);
    this.workload = setting.script().workload();
    this.nextSerial = workload.firstSerial(index);
    this.outbox = new VirtualOutbox(setting.logs(), unit, nextSerial);
  }

  /** Whether it has nothing left that the cluster is bound to save. */
  boolean settled() {
    return program == null
        || (program.journal.isSaved(outbox.appended()) && program.uploads.allSaved())
        || !setting.script().conditions().units().get(index).mustSave();
  }

  @Override
  VirtualOutbox copyDisk() {
    return outbox.afterPowerCut();
  }

  @Override
  VirtualOutbox emptyDisk() {
    return new VirtualOutbox(setting.logs(), unit, 0);
  }

  @Override
  void start(VirtualOutbox disk, boolean restored) {
    outbox = disk.afterPowerCut();
    nextSerial = Math.max(nextSerial, workload.firstDueFrom(index, computer.nowMillis()));
    program = new Program(restored);
    program.useHubs();
    program.write();
  }

  @Override
  void stop() {
    if (program != null) {
      program.journal.close();
      program.links.close();
      program = null;
    }
  }

  @Override
  void follow(NodeState before) {
    NodeState state = computer.state();
    if (before.diskFull() && !state.diskFull()) {
      // After a full disk, an app opens its unit again.
      restart(outbox, false);
    } else if (program != null && !before.usableHubs().equals(state.usableHubs())) {
      computer.later(computer.nanos(), program::useHubs);
    }
  }

  /** The unit from one start to the next. */
  private final class Program implements UnitHost {
    final UnitJournal journal = new UnitJournal(index, setting.script(), computer);
    private final Processor.Worker loop = computer.processor.newWorker();
    final UnitLinks links = new UnitLinks(computer, setting, hubs, this::handle);
    private final Alarm timer = new Alarm(computer, () -> handle(TICK));
    private final Alarm syncer = new Alarm(computer, this::sync);
    private final UnitNode node =
        new UnitNode(setting.keyOf(computer.id), setting.roster(), outbox, setting.unitChecks());
    private final UnitRunner runner = new UnitRunner(node, this);
    final VirtualUploads uploads =
        new VirtualUploads(computer, setting, node, runner, this::handle);
    private long askHubsUntilNanos;

    Program(boolean restored) {
      askHubsUntilNanos = computer.nanos() + (restored ? RESTORED_WAIT_NANOS : 0);
      journal.opened(Entry.of(unit, outbox.queued()), node.progress(), restored);
    }

    void useHubs() {
      handle(new UnitEvent.UseHubs(computer.state().usableHubs()));
    }

    /** Makes the records that are due. A full disk refuses them, and they are never made again. */
    void write() {
      if (computer.nanos() < askHubsUntilNanos && (!node.hasAskedHubs() || node.isBehind())) {
        computer.later(computer.nanos() + 10 * Computer.MILLI, this::write);
        return;
      }
      askHubsUntilNanos = Long.MIN_VALUE;
      int planned = workload.planned(index);
      for (; nextSerial < planned && dueNanos() <= computer.nanos(); nextSerial++) {
        if (!computer.state().diskFull()) {
          RecordId id = outbox.append(nextSerial);
          journal.made(nextSerial, id, computer.nowMillis());
          uploads.made(nextSerial, id);
        }
      }
      long unsynced = outbox.appended() - outbox.queued().size();
      if (unsynced > 0) {
        long slackMillis =
            unsynced >= UnitNode.AMPLE_RECORDS ? 0 : node.syncSlackMillis(computer.now());
        syncer.setBy(computer.nanos() + Math.max(0, slackMillis * Computer.MILLI - SYNC_NANOS));
      }
      if (nextSerial < planned) {
        computer.later(dueNanos(), this::write);
      }
    }

    private long dueNanos() {
      return workload.dueMillis(index, nextSerial) * Computer.MILLI;
    }

    private void sync() {
      long size = outbox.appended();
      computer.later(
          computer.nanos() + SYNC_NANOS,
          () -> {
            outbox.synced(size);
            handle(TICK);
          });
    }

    private void handle(UnitEvent event) {
      loop.run(() -> {
        charge(event);
        act(event);
      });
    }

    /** Units share their checks to make a run quick, but each is charged as if it made them all. */
    private void charge(UnitEvent event) {
      computer.processor.charge(Cost.EVENT, 1);
      if (event instanceof UnitEvent.Received(long _, HubMessage.Receipts saved)) {
        computer.processor.charge(Cost.VERIFY, saved.receipts().size());
      }
    }

    private void act(UnitEvent event) {
      if (event instanceof UnitEvent.Received(long _, AttachmentMessage message)) {
        uploads.receive(message);
      } else {
        runner.accept(event);
      }
    }

    @Override
    public Moment now() {
      return computer.now();
    }

    @Override
    public void wakeAt(long millis) {
      long nanos = Math.min(millis, Long.MAX_VALUE / Computer.MILLI) * Computer.MILLI;
      timer.set(Math.max(computer.trueNanos(nanos), computer.nanos()) + TIMER_LATE_NANOS);
    }

    @Override
    public Connection dial(UnitEffect.Dial dial) {
      return links.dial(dial.link(), dial.hub());
    }

    @Override
    public boolean lets(long link, UnitMessage.Append append) {
      computer.processor.charge(Cost.SIGN, 1);
      computer.processor.charge(Cost.RECORD_HASHED, append.run().records().size());
      return true;
    }

    /** No scenario changes the roster. */
    @Override
    public void storeRoster(Run run) {}

    @Override
    public void report(Progress progress) {
      journal.progressed(progress);
    }
  }
}
