package muster.client.outbox;

import java.util.HashMap;
import java.util.Map;
import muster.proof.log.FieldRecord;
import muster.proof.log.RecordId;

/**
 * Copies the records of one log, in order. A record that is a copy already keeps its origin, and no
 * hub may ever learn its own id, so later copies supersede it by that origin.
 */
public final class Copier {
  private final Map<RecordId, RecordId> origins = new HashMap<>();

  public FieldRecord copy(CarriedLog.Original original) {
    return copy(original.record(), original.id());
  }

  public FieldRecord copy(FieldRecord record, RecordId id) {
    RecordId origin = record.details().origin();
    if (origin != null) {
      origins.put(id, origin);
    }
    return record
        .listing(record.supersedes().stream().map(old -> origins.getOrDefault(old, old)).toList())
        .copyOf(id);
  }
}
