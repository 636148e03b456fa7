package muster.hub.index;

import java.util.Map;
import java.util.Objects;
import muster.proof.log.FieldRecord;
import muster.proof.log.RecordId;
import muster.protocol.replica.Branch;

/** All that one query reads from: the index at its frontier, and the replica's records. */
record Source(BufferedStore store, Scope scope, Marks marks, Map<Long, IndexedLog> logs) {
  Branch carrier(long unit, int strand) {
    return Objects.requireNonNull(logs.get(unit)).carrier(strand);
  }

  FieldRecord read(long unit, int strand, long position) {
    return carrier(unit, strand).read(position, position + 1, 1).getFirst();
  }

  /** The id of a record of a strand that has records in the frontier. */
  RecordId idAt(int strand, long position) {
    long unit = scope.unitOf(strand);
    return new RecordId(unit, position, carrier(unit, strand).rootAt(position + 1));
  }
}
