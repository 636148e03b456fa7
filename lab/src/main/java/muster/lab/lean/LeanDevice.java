package muster.lab.lean;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import muster.io.tls.Tls;
import muster.lab.load.RunningUnit;
import muster.lab.load.UnitDevice;
import muster.lab.load.Workload;
import muster.lab.scenario.NodeState;
import muster.lab.scenario.StartDisk;
import muster.proof.crypto.SigningKey;
import muster.proof.tree.Peaks;
import org.jspecify.annotations.Nullable;

/** A lean unit's key, its outbox and that outbox's backups. */
final class LeanDevice implements UnitDevice {
  final int index;
  final long id;
  final SigningKey key;
  final UnitLoop loop;
  private final LeanUnits all;
  private final Map<Long, MemoryOutbox> backups = new HashMap<>();
  private MemoryOutbox outbox;
  private int starts;
  private @Nullable Tls tls;

  LeanDevice(int index, SigningKey key, UnitLoop loop, LeanUnits all) {
    this.index = index;
    this.id = all.script.cluster().unitIds().get(index);
    this.key = key;
    this.loop = loop;
    this.all = all;
    Workload workload = all.script.workload();
    Peaks preloaded = Peaks.EMPTY;
    while (preloaded.size() < workload.firstSerial(index)) {
      preloaded = preloaded.append(workload.record(index, preloaded.size()).leafHash());
    }
    this.outbox = new MemoryOutbox(preloaded);
  }

  @Override
  public boolean wasStarted() {
    return false;
  }

  @Override
  public void backUp(long atMillis) {
    backups.put(atMillis, onLoop(outbox::afterPowerCut));
  }

  @Override
  public RunningUnit start(NodeState state) {
    StartDisk disk = state.starts() > starts ? state.startDisk() : StartDisk.KEPT;
    starts = state.starts();
    outbox =
        switch (disk) {
          case StartDisk.Kept _ -> outbox.afterPowerCut();
          case StartDisk.Empty _ -> new MemoryOutbox(Peaks.EMPTY);
          case StartDisk.Copy(long fromMillis) ->
              requireNonNull(backups.get(fromMillis)).afterPowerCut();
        };
    LeanUnit unit = new LeanUnit(this, all, outbox, state, !disk.equals(StartDisk.KEPT));
    unit.follow(state);
    return unit;
  }

  /** Made at the first dial, since signing the certificate takes a millisecond. */
  synchronized Tls tls() {
    if (tls == null) {
      tls = new Tls(key);
    }
    return tls;
  }

  <T> T onLoop(Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, loop.thread).join();
  }
}
