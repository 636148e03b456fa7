package muster.lab.lean;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import muster.io.tls.Tls;
import muster.lab.load.Alarm;
import muster.lab.load.RunningUnit;
import muster.lab.load.UnitJournal;
import muster.lab.scenario.NodeState;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.RecordId;
import muster.proof.log.Run;
import muster.proof.tree.Peaks;
import muster.protocol.Moment;
import muster.protocol.runner.UnitHost;
import muster.protocol.runner.UnitRunner;
import muster.protocol.unit.Progress;
import muster.protocol.unit.UnitEffect;
import muster.protocol.unit.UnitEvent;
import muster.protocol.unit.UnitNode;
import org.jspecify.annotations.Nullable;

/** A lean unit from one start to the next. All that it does is done on its loop, in order. */
final class LeanUnit implements RunningUnit, UnitHost {
  private static final long SYNC_NANOS = 1_000_000;
  private static final long ASK_HUBS_SECONDS = 5;

  /** A frozen unit's socket would hold about this many datagrams. */
  private static final int MAX_HELD = 128;

  private static final UnitEvent TICK = new UnitEvent.Tick();

  private final LeanDevice device;
  private final LeanUnits all;
  private final UnitLoop loop;
  private final MemoryOutbox outbox;
  private final UnitNode node;
  private final UnitJournal journal;
  private final Alarm timer;
  private final Alarm syncer;
  private final UnitRunner runner;
  private final Queue<Runnable> held = new ArrayDeque<>();
  private final CompletableFuture<@Nullable Void> askedHubs = new CompletableFuture<>();
  private NodeState state;
  private @Nullable List<Integer> hubs;
  private boolean mayBeBehind;
  private boolean stopped;

  LeanUnit(
      LeanDevice device, LeanUnits all, MemoryOutbox outbox, NodeState state, boolean restored) {
    this.device = device;
    this.all = all;
    this.loop = device.loop;
    this.outbox = outbox;
    this.state = state;
    this.mayBeBehind = restored;
    this.node = new UnitNode(device.key, all.roster, outbox, all.checks);
    this.runner = new UnitRunner(node, this);
    this.journal = new UnitJournal(device.index, all.script, all.notebook);
    this.timer = new Alarm(loop, () -> run(() -> handle(TICK)));
    this.syncer = new Alarm(loop, () -> run(this::sync));
    journal.opened(Entry.of(device.id, outbox.queued()), node.progress(), restored);
  }

  @Override
  public void follow(NodeState next) {
    loop.thread.execute(() -> {
      state = next;
      while (!state.paused() && !held.isEmpty()) {
        run(held.remove());
      }
      run(this::useHubs);
    });
  }

  private void useHubs() {
    if (!state.usableHubs().equals(hubs)) {
      hubs = state.usableHubs();
      handle(new UnitEvent.UseHubs(hubs));
    }
  }

  @Override
  public void awaitHubs() {
    askedHubs.completeOnTimeout(null, ASK_HUBS_SECONDS, TimeUnit.SECONDS).join();
  }

  @Override
  public void submit(int firstSerial, List<FieldRecord> records) {
    all.throwIfFailed();
    if (mayBeBehind) {
      mayBeBehind = false;
      awaitHubs();
    }
    records.forEach(FieldRecord::leafHash);
    loop.thread.execute(() -> run(() -> append(firstSerial, records)));
  }

  private void append(int firstSerial, List<FieldRecord> records) {
    if (state.diskFull()) {
      return;
    }
    long atMillis = all.notebook.nowMillis();
    for (int i = 0; i < records.size(); i++) {
      Peaks log = outbox.append(records.get(i));
      journal.made(firstSerial + i, new RecordId(device.id, log.size() - 1, log.root()), atMillis);
    }
    boolean ample = outbox.appended() - outbox.queued().size() >= UnitNode.AMPLE_RECORDS;
    long slackMillis = ample ? 0 : node.syncSlackMillis(now());
    syncer.setBy(
        loop.nanos() + Math.max(0, TimeUnit.MILLISECONDS.toNanos(slackMillis) - SYNC_NANOS));
  }

  private void sync() {
    long size = outbox.appended();
    Runnable synced =
        () -> {
          outbox.syncUpTo(size);
          handle(TICK);
        };
    loop.later(loop.nanos() + SYNC_NANOS, () -> run(synced));
  }

  @Override
  public boolean allSaved() {
    all.throwIfFailed();
    return device.onLoop(() -> journal.isSaved(outbox.appended()));
  }

  @Override
  public void cutPower() {
    device.onLoop(() -> {
      stopped = true;
      journal.close();

      runner.closeAll();
      return true;
    });
    all.throwIfFailed();
  }

  /** Runs a task now, or when the unit thaws. Call it on the loop. */
  void run(Runnable task) {
    if (stopped) {
      return;
    }
    if (state.paused()) {
      held.add(task);
      return;
    }
    try {
      task.run();
    } catch (RuntimeException | Error bug) {
      all.fail(bug);
    }
  }

  /** Whether it has been frozen for so long that datagrams are lost. */
  boolean isFull() {
    return held.size() >= MAX_HELD;
  }

  Tls tls() {
    return device.tls();
  }

  void handle(UnitEvent event) {
    runner.accept(event);
    if (!askedHubs.isDone() && node.hasAskedHubs() && !node.isBehind()) {
      askedHubs.complete(null);
    }
  }

  @Override
  public Connection dial(UnitEffect.Dial dial) {
    return new LeanLink(dial, this, loop, all.dials);
  }

  @Override
  public void report(Progress progress) {
    journal.progressed(progress);
  }

  @Override
  public void wakeAt(long millis) {
    timer.set(TimeUnit.MILLISECONDS.toNanos(millis));
  }

  /** No scenario changes the roster. */
  @Override
  public void storeRoster(Run run) {}

  @Override
  public Moment now() {
    return new Moment(System.nanoTime(), System.currentTimeMillis() + state.clockOffsetMillis());
  }
}
