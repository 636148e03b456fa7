package muster.client.sheet;

import java.io.IOException;
import java.util.Iterator;
import muster.client.outbox.Lineage;
import muster.client.outbox.Outbox.Span;
import muster.client.unit.Unit;
import muster.client.unit.UnitFolder;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;

/** The unit that imports, wherever it is open. */
public interface ImportingUnit {
  /** Its folder, with the newest roster that it has. */
  UnitFolder folder() throws IOException;

  /** See {@link Unit#end}. */
  Entry end() throws IOException;

  /** See {@link Unit#place}. */
  Lineage place(Entry entry) throws IOException;

  /** Queues all of the records or none. */
  Span append(Iterator<FieldRecord> records) throws IOException;

  /** Of a unit that this program has open. */
  static ImportingUnit of(Unit unit) {
    return new ImportingUnit() {
      @Override
      public UnitFolder folder() throws IOException {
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
      public Span append(Iterator<FieldRecord> records) throws IOException {
        return unit.append(null, records, null);
      }
    };
  }
}
