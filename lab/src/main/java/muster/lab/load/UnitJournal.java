package muster.lab.load;

import muster.lab.history.Observation;
import muster.lab.history.Observation.Reached;
import muster.lab.history.ShortHash;
import muster.lab.history.Stage;
import muster.lab.history.StageSampling;
import muster.proof.log.Entry;
import muster.proof.log.RecordId;
import muster.protocol.unit.Progress;

/** Notes what one unit does from one start to the next, as briefly as the checker allows. */
public final class UnitJournal {
  private final int unit;
  private final Script script;
  private final ObservationSink notebook;
  private boolean open;
  private int nextSerial = -1;
  private long nextPosition = -1;
  private long queued;
  private long accepted;
  private long saved;

  public UnitJournal(int unit, Script script, ObservationSink notebook) {
    this.unit = unit;
    this.script = script;
    this.notebook = notebook;
  }

  public synchronized void opened(Entry log, Progress progress, boolean restored) {
    notebook.add(
        new Observation.Opened(
            notebook.nowMillis(), unit, (int) log.size(), ShortHash.of(log.root()), restored));
    open = true;
    queued = log.size();
    // An outbox calls its preload saved, though too few hubs may have been given it.
    saved = progress.saved() == script.workload().firstSerial(unit) ? progress.saved() : 0;
    progressed(progress);
  }

  public synchronized void made(int serial, RecordId id, long atMillis) {
    int position = (int) id.position();
    if (serial != nextSerial || position != nextPosition) {
      endRun();
      notebook.add(
          new Observation.Began(atMillis, unit, serial, position, ShortHash.of(id.root())));
    }
    nextSerial = serial + 1;
    nextPosition = position + 1L;
    if (StageSampling.isTimed(position)) {
      notebook.add(new Reached(atMillis, unit, Stage.MADE, position + 1, ShortHash.NONE));
    }
  }

  public synchronized void progressed(Progress progress) {
    if (!open) {
      return;
    }
    long now = notebook.nowMillis();
    if (StageSampling.anyTimed(queued, progress.queued())) {
      notebook.add(new Reached(now, unit, Stage.QUEUED, (int) progress.queued(), ShortHash.NONE));
    }
    if (progress.accepted() > accepted) {
      notebook.add(
          new Reached(now, unit, Stage.ACCEPTED, (int) progress.accepted(), ShortHash.NONE));
    }
    if (progress.saved() > saved) {
      long mark =
          script.mayFork().contains(unit) ? ShortHash.of(progress.savedRoot()) : ShortHash.NONE;
      notebook.add(new Reached(now, unit, Stage.SAVED, (int) progress.saved(), mark));
    }
    queued = Math.max(queued, progress.queued());
    accepted = Math.max(accepted, progress.accepted());
    saved = Math.max(saved, progress.saved());
  }

  /** Whether the history shows a log of this size as saved. */
  public synchronized boolean isSaved(long size) {
    return saved >= size;
  }

  /** Whatever the unit says after this is not recorded. */
  public synchronized void close() {
    endRun();
    open = false;
  }

  private void endRun() {
    if (nextSerial >= 0) {
      notebook.add(new Observation.Ended(notebook.nowMillis(), unit, nextSerial));
    }
  }
}
