package muster.cli.write;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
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
  private final Submitter submitter;
  private final ScheduledExecutorService door =
      Executors.newSingleThreadScheduledExecutor(Thread.ofVirtual().name("door").factory());

  public SubmitterLog(Submitter submitter) {
    this.submitter = submitter;
    Duration gap = Submitter.TURN;
    BackgroundJobs.repeat(door, "let another command in", gap, gap, this::answerKnock);
  }

  @Override
  public UnitFolder folder() throws IOException {
    return submitter.folder().readAgain();
  }

  @Override
  public synchronized Entry end() throws IOException {
    return submitter.end();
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
