package muster.client.unit;

import java.io.IOException;
import java.time.temporal.ChronoUnit;
import java.util.Iterator;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.UnaryOperator;
import muster.client.attach.Attachments;
import muster.client.attach.NotedRecords;
import muster.client.input.RecordVersions;
import muster.client.outbox.AppendInDoubtException;
import muster.client.outbox.Outbox;
import muster.client.outbox.Outbox.Span;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;

/** Takes the records of an append to the outbox: encrypted, within the grant, with their files. */
record UnitWriter(
    UnitFolder folder,
    Outbox outbox,
    Attachments attachments,
    Driver driver,
    LogReader log,
    ReentrantLock writing) {
  interface OutboxWrite {
    Span of(Iterator<FieldRecord> records) throws IOException;
  }

  Span write(
      Iterator<FieldRecord> records,
      boolean copies,
      UnaryOperator<FieldRecord> lastCheck,
      OutboxWrite write)
      throws IOException {
    Protector protector =
        new Protector(
            folder.key(),
            folder.self().id(),
            outbox,
            attachments.staged(),
            _ -> false,
            driver::otherBranches);
    GrantCheck grants = new GrantCheck(folder, outbox);
    CurrentIds ids = new CurrentIds(folder, outbox, log);
    NotedRecords noted =
        new NotedRecords(
            mapped(
                fitting(records),
                record ->
                    grants.admit(
                        lastCheck.apply(
                            ids.protect(
                                record,
                                driver.roster(),
                                one -> protector.protect(one, driver.roster(), copies))),
                        driver.roster(),
                        copies)),
            attachments,
            () -> Entry.of(folder.self().id(), outbox.appended()),
            copies);
    // The notes of a failed append must go before another takes their positions.
    writing.lock();
    try {
      Span span = write.of(noted);
      grants.commit(span.to());
      return span;
    } catch (IOException | RuntimeException e) {
      if (outbox.failure() == null) {
        noted.undo();
        protector.undo();
      }
      throw e;
    } finally {
      writing.unlock();
    }
  }

  Span queued(Span span) throws AppendInDoubtException {
    try {
      awaitQueued(span.to());
    } catch (IOException e) {
      throw new AppendInDoubtException("The unit could not sync (" + e.getMessage() + ")", e);
    }
    return span;
  }

  /** What is written cannot be called off, so neither an interrupt nor a close ends the wait. */
  void awaitQueued(long size) throws IOException {
    if (driver.progress().queued() >= size) {
      return;
    }
    driver.requestSync(true);
    try {
      driver.await(_ -> driver.progress().queued() >= size, ChronoUnit.FOREVER.getDuration());
    } catch (IOException interruptedOrClosed) {
      outbox.syncUpTo(size);
    }
  }

  static Iterator<FieldRecord> mapped(
      Iterator<FieldRecord> records, UnaryOperator<FieldRecord> change) {
    return new Iterator<>() {
      @Override
      public boolean hasNext() {
        return records.hasNext();
      }

      @Override
      public FieldRecord next() {
        return change.apply(records.next());
      }
    };
  }

  private Iterator<FieldRecord> fitting(Iterator<FieldRecord> records) {
    return mapped(records, record -> RecordVersions.fitting(record, driver.roster()));
  }
}
