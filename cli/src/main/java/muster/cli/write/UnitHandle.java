package muster.cli.write;

import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import muster.client.outbox.Outbox.Span;
import muster.client.outbox.Placement;
import muster.client.unit.Unit;
import muster.client.unit.UnitStatus;
import muster.proof.log.Entry;
import org.jspecify.annotations.Nullable;

/** An open unit: in this process, or in a running {@code muster unit}. */
interface UnitHandle extends Closeable {
  /** See {@link Unit#end}. */
  Entry end() throws IOException;

  /** See {@link Unit#place}. */
  Placement place(Entry entry) throws IOException;

  /** Queues all of the records or none, and none unless the log ends at a given {@code after}. */
  Span append(@Nullable Entry after, Spool records) throws IOException;

  /** Waits until the first {@code size} records are saved, or the time is up. */
  UnitStatus awaitSaved(long size, Duration wait) throws IOException;

  /** The unit, opened by this process. */
  record Local(Unit unit) implements UnitHandle {
    @Override
    public Entry end() throws IOException {
      return unit.end();
    }

    @Override
    public Placement place(Entry entry) throws IOException {
      return unit.place(entry);
    }

    @Override
    public Span append(@Nullable Entry after, Spool records) throws IOException {
      return unit.append(after, records.iterator(), null);
    }

    @Override
    public UnitStatus awaitSaved(long size, Duration wait) throws IOException {
      unit.awaitSaved(size, wait);
      return unit.status(size);
    }

    @Override
    public void close() throws IOException {
      unit.close();
    }
  }
}
