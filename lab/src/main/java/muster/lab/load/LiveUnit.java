package muster.lab.load;

import java.io.IOException;
import java.util.List;
import muster.client.unit.Unit;
import muster.client.unit.UnitOptions;
import muster.lab.scenario.NodeState;
import muster.proof.log.FieldRecord;
import muster.proof.log.RecordId;
import muster.testkit.PowerCutDisk;

/** A whole unit from one start to the next, with the disk and the clock that faults act on. */
final class LiveUnit implements RunningUnit {
  private final ObservationSink recorder;
  private final UnitJournal journal;
  private final UnitClock clock = new UnitClock();
  private final PowerCutDisk disk;
  private final Unit unit;
  private final UnitFiles files;
  private NodeState state;
  private List<Integer> hubs;
  private boolean mayBeBehind;

  LiveUnit(UnitData data, NodeState state, Script script, ObservationSink recorder)
      throws IOException {
    this.recorder = recorder;
    this.journal = new UnitJournal(data.index(), script, recorder);
    this.state = state;
    this.hubs = state.usableHubs();
    this.mayBeBehind = data.prepare(state);
    this.disk = new PowerCutDisk(data.disk());
    // A unit that kept saved records could send them again, and so hide a loss.
    UnitOptions options = UnitOptions.defaults().withKeptBytes(0);
    // With no hubs yet, it cannot move up before its first size has been noted.
    this.unit =
        Unit.open(
            data.folder(),
            options
                .withDisk(disk)
                .withClock(clock)
                .withHubs(List.of())
                .withListener(journal::progressed));
    this.files = new UnitFiles(data.index(), unit.attachments(), script.workload(), recorder);
    journal.opened(unit.entry(), unit.progress(), mayBeBehind);
    unit.useHubs(hubs);
    follow(state);
  }

  @Override
  public void follow(NodeState next) {
    state = next;
    disk.setFull(next.diskFull());
    clock.set(next.paused(), next.clockOffsetMillis());
    if (!next.paused() && !hubs.equals(next.usableHubs())) {
      hubs = next.usableHubs();
      unit.useHubs(hubs);
    }
  }

  @Override
  public void awaitHubs() throws IOException {
    unit.awaitHubs();
  }

  @Override
  public void submit(int firstSerial, List<FieldRecord> records) throws IOException {
    long atMillis = recorder.nowMillis();
    List<RecordId> ids;
    try {
      if (mayBeBehind) {
        // The same short wait that `append` makes, so that a restored unit forks only if it must.
        mayBeBehind = false;
        unit.awaitHubs();
      }
      files.add(firstSerial, firstSerial + records.size());
      ids = unit.submit(records);
      files.watch(firstSerial, firstSerial + records.size());
    } catch (IOException e) {
      if (state.diskFull()) {
        return;
      }
      throw e;
    }
    for (int i = 0; i < ids.size(); i++) {
      journal.made(firstSerial + i, ids.get(i), atMillis);
    }
  }

  @Override
  public boolean allSaved() {
    return journal.isSaved(unit.entry().size()) && files.allSaved();
  }

  @Override
  public void cutPower() throws IOException {
    journal.close();
    try {
      unit.abort();
    } finally {
      clock.set(false, 0);
    }
  }
}
