package muster.cli.write;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import muster.api.pouch.Homecoming;
import muster.client.outbox.Lineage;
import muster.client.outbox.Outbox.Span;
import muster.client.unit.OfflineAccess;
import muster.client.unit.Unit;
import muster.client.unit.UnitStatus;
import muster.proof.log.Attachment;
import muster.proof.log.Entry;
import org.jspecify.annotations.Nullable;

/** An open unit: in this process, or in a running {@code muster unit}. */
public interface UnitHandle extends Closeable {
  /** See {@link Unit#end}. */
  Entry end() throws IOException;

  /** See {@link Unit#place}. */
  Lineage place(Entry entry) throws IOException;

  /** Queues all of the records or none, and none unless the log ends at a given {@code after}. */
  Span append(@Nullable Entry after, Spool records) throws IOException;

  /** Adds the rest of a stream, for a record of that kind to name. */
  void attach(InputStream file, String kind) throws IOException;

  /** See {@link Unit#makeRoom}. */
  void makeRoom() throws IOException;

  /** See {@link OfflineAccess#protectQueue}. */
  long protectQueue() throws IOException;

  /** See {@link OfflineAccess#giveOut}. */
  void giveOut(Entry end) throws IOException;

  /** See {@link OfflineAccess#take}. */
  void take(Homecoming brought) throws IOException;

  /** Waits until the first {@code size} records are saved, or the time is up. */
  UnitStatus awaitSaved(long size, Duration wait) throws IOException;

  /** See {@link Unit#settle}. A unit in this process gives up early once it is {@code wanted}. */
  Settled settle(Duration wait, BooleanSupplier wanted) throws IOException;

  /**
   * How a unit stood when an attempt to settle it ended.
   *
   * @param obstacle why it is not settled, or null if it is
   * @param unerased why its disk may still have something that is erased, or null
   */
  record Settled(@Nullable String obstacle, UnitStatus status, @Nullable String unerased) {
    Settled(@Nullable String obstacle, UnitStatus status) {
      this(obstacle, status, null);
    }
  }

  /** The unit, opened by this process. */
  record Local(Unit unit) implements UnitHandle {
    @Override
    public Entry end() throws IOException {
      return unit.end();
    }

    @Override
    public Lineage place(Entry entry) throws IOException {
      return unit.place(entry);
    }

    @Override
    public Span append(@Nullable Entry after, Spool records) throws IOException {
      return unit.append(after, records.iterator(), null);
    }

    @Override
    public void attach(InputStream file, String kind) throws IOException {
      Attachment _ = unit.attachments().add(file, null, kind);
    }

    @Override
    public void makeRoom() throws IOException {
      unit.makeRoom();
    }

    @Override
    public long protectQueue() throws IOException {
      return unit.offline().protectQueue();
    }

    @Override
    public void giveOut(Entry end) throws IOException {
      unit.offline().giveOut(end);
    }

    @Override
    public void take(Homecoming brought) throws IOException {
      unit.offline().take(brought);
    }

    @Override
    public UnitStatus awaitSaved(long size, Duration wait) throws IOException {
      unit.awaitSaved(size, wait);
      return unit.status(size);
    }

    @Override
    public Settled settle(Duration wait, BooleanSupplier wanted) throws IOException {
      String obstacle = unit.settle(wait, wanted);
      try {
        unit.finishErasing();
        return new Settled(obstacle, unit.status());
      } catch (IOException e) {
        return new Settled(obstacle, unit.status(), String.valueOf(e.getMessage()));
      }
    }

    @Override
    public void close() throws IOException {
      unit.close();
    }
  }
}
