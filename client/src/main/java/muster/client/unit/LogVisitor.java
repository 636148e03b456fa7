package muster.client.unit;

import java.io.IOException;
import muster.proof.log.FieldRecord;
import muster.proof.log.RecordId;

/** Takes records of a unit's own log, in order. */
public interface LogVisitor {
  /** A protected record lacks its key if it was read at a hub. */
  void record(FieldRecord record, RecordId id) throws IOException;
}
