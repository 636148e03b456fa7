package muster.cli.write;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import muster.cli.shell.CommandFailure;
import muster.client.decision.OwnLog;
import muster.client.outbox.Lineage;
import muster.client.outbox.Outbox;
import muster.client.unit.UnitFolder;
import muster.io.os.BackgroundJobs;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import org.jspecify.annotations.Nullable;

/**
 * A dispatcher's log, whoever has the unit open. Between its calls a command waits for a hub, so
 * the unit then goes to any other that knocks. Leave the submitter alone until this is closed.
 */
public final class SubmitterLog implements OwnLog, AutoCloseable {
  private static final long HOME_WAIT_MILLIS = 400;

  private final Submitter submitter;
  private final ScheduledExecutorService door =
      Executors.newSingleThreadScheduledExecutor(Thread.ofVirtual().name("door").factory());

  private final AskedHub read;

  public SubmitterLog(Submitter submitter) {
    this(submitter, new AskedHub(null, submitter.folder()));
  }

  /**
   * If the unit's own hubs are slow to answer and the one that is read is cut off, it goes there.
   */
  public SubmitterLog(Submitter submitter, AskedHub read) {
    this.submitter = submitter;
    this.read = read;
    Duration gap = Submitter.TURN;
    BackgroundJobs.repeat(door, "let another command in", gap, gap, this::answerKnock);
  }

  @Override
  public UnitFolder folder() throws IOException {
    return submitter.folder().readAgain();
  }

  @Override
  public synchronized Entry end() throws IOException {
    submitter.handle();
    CountDownLatch done = new CountDownLatch(1);
    Thread.ofVirtual().name("near-hub").start(() -> seekNearHub(done));
    try {
      return submitter.end();
    } finally {
      done.countDown();
    }
  }

  /** In a cut, dialling the far side's hubs in turn takes many seconds. */
  private void seekNearHub(CountDownLatch done) {
    try {
      if (done.await(HOME_WAIT_MILLIS, TimeUnit.MILLISECONDS)) {
        return;
      }
      String name = read.open().nameIfCutOff();
      if (name != null && done.getCount() > 0) {
        submitter.turnTo(name);
      }
    } catch (InterruptedException | IOException | CommandFailure _) {
      // The unit goes on dialling. The read itself reports any trouble.
    }
  }

  @Override
  public synchronized Lineage place(Entry entry) throws IOException {
    return submitter.place(entry);
  }

  @Override
  public synchronized Outbox.Span append(@Nullable Entry after, List<FieldRecord> records)
      throws IOException {
    try (Spool spool = submitter.newSpool()) {
      for (FieldRecord record : records) {
        spool.add(record);
      }
      return submitter.append(after, spool);
    }
  }

  @Override
  public void close() {
    door.close();
  }

  private synchronized void answerKnock() {
    try {
      submitter.answerKnock();
    } catch (IOException _) {
      // The other command knocks again.
    }
  }
}
