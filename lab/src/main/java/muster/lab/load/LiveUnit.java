package muster.lab.load;

import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import muster.client.unit.Unit;
import muster.client.unit.UnitOptions;
import muster.lab.scenario.NodeState;
import muster.proof.log.FieldRecord;
import muster.proof.log.RecordId;
import muster.testkit.PowerCutDisk;

/** A real unit from one start to the next, with the disk and the clock that faults act on. */
final class LiveUnit {
  private final int index;
  private final Workload workload;
  private final Recorder recorder;
  private final UnitJournal journal;
  private final UnitClock clock = new UnitClock();
  private final PowerCutDisk disk;
  private final Unit unit;
  private NodeState state;
  private List<Integer> hubs;
  private boolean mayBeBehind;

  LiveUnit(
      int index,
      UnitData data,
      NodeState state,
      UnitOptions options,
      Script script,
      Recorder recorder)
      throws IOException {
    this.index = index;
    this.workload = script.workload();
    this.recorder = recorder;
    this.journal = new UnitJournal(index, script, recorder);
    this.state = state;
    this.hubs = hubsOf(state);
    this.mayBeBehind = data.prepare(state);
    this.disk = new PowerCutDisk(data.disk());
    // With no hubs yet, it cannot move up before its first size has been noted.
    this.unit =
        Unit.open(
            data.folder(),
            options
                .withDisk(disk)
                .withClock(clock)
                .withHubs(List.of())
                .withListener(journal::progressed));
    journal.opened(unit.entry(), unit.progress(), mayBeBehind);
    unit.useHubs(hubs);
    follow(state);
  }

  private static List<Integer> hubsOf(NodeState state) {
    return state.silent() ? List.of() : state.homes();
  }

  /** Whether this is still the same run of the unit. After a full disk, an app opens it again. */
  boolean survives(NodeState next) {
    return !next.down()
        && next.starts() == state.starts()
        && (next.diskFull() || !state.diskFull());
  }

  void follow(NodeState next) {
    state = next;
    disk.setFull(next.diskFull());
    clock.set(next.paused(), next.clockOffsetMillis());
    if (!next.paused() && !hubs.equals(hubsOf(next))) {
      hubs = hubsOf(next);
      unit.useHubs(hubs);
    }
  }

  boolean paused() {
    return state.paused();
  }

  void awaitHubs() throws IOException {
    unit.awaitHubs();
  }

  /** Hands the unit these serials. A full disk refuses them, and they are never made again. */
  void submit(int from, int to) throws IOException {
    List<FieldRecord> records =
        IntStream.range(from, to).mapToObj(serial -> workload.record(index, serial)).toList();
    long atMillis = recorder.nowMillis();
    List<RecordId> ids;
    try {
      if (mayBeBehind) {
        // The same short wait that `append` makes, so that a restored unit forks only if it must.
        mayBeBehind = false;
        unit.awaitHubs();
      }
      ids = unit.submit(records);
    } catch (IOException e) {
      if (state.diskFull()) {
        return;
      }
      throw e;
    }
    for (int i = 0; i < ids.size(); i++) {
      journal.made(from + i, ids.get(i), atMillis);
    }
  }

  boolean allSaved() {
    return journal.isSaved(unit.entry().size());
  }

  /** Loses whatever the outbox has not synced. */
  void cutPower() throws IOException {
    journal.close();
    try {
      unit.abort();
    } finally {
      clock.set(false, 0);
    }
  }
}
