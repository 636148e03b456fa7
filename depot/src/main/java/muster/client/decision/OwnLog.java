package muster.client.decision;

import java.io.IOException;
import java.util.List;
import muster.client.outbox.Lineage;
import muster.client.outbox.Outbox;
import muster.client.unit.Unit;
import muster.client.unit.UnitFolder;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Frontier;
import org.jspecify.annotations.Nullable;

/** The log of the unit that decides or resolves, wherever that unit is open. */
public interface OwnLog {
  /** The unit's folder, with the newest roster that it has stored. */
  UnitFolder folder() throws IOException;

  /** The unit's clock. */
  default long nowMillis() {
    return System.currentTimeMillis();
  }

  /** See {@link Unit#end}. From then on, queued records are on their way to a hub. */
  Entry end() throws IOException;

  /** See {@link Unit#place}. */
  Lineage place(Entry entry) throws IOException;

  /** How many first records of this log a frontier has. With none, that is 0. */
  default long sizeIn(@Nullable Frontier frontier) throws IOException {
    long size = 0;
    for (Entry entry :
        frontier == null ? List.<Entry>of() : frontier.entriesOf(folder().self().id())) {
      size = place(entry) == Lineage.ON_LOG ? Math.max(size, entry.size()) : size;
    }
    return size;
  }

  /** Queues all of the records or none, and none unless the log ends at a given {@code after}. */
  Outbox.Span append(@Nullable Entry after, List<FieldRecord> records) throws IOException;

  /** Of a unit that this program has open. */
  static OwnLog of(Unit unit) {
    return new OwnLog() {
      @Override
      public UnitFolder folder() {
        return unit.folder();
      }

      @Override
      public Entry end() throws IOException {
        return unit.end();
      }

      @Override
      public Lineage place(Entry entry) throws IOException {
        return unit.place(entry);
      }

      @Override
      public Outbox.Span append(@Nullable Entry after, List<FieldRecord> records)
          throws IOException {
        return unit.append(after, records.iterator(), null);
      }
    };
  }
}
