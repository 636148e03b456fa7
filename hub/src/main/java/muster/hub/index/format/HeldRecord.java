package muster.hub.index.format;

import muster.proof.log.FieldRecord;
import muster.proof.log.RecordId;

/** A record that has been read from the replica, with its id. */
public record HeldRecord(RecordId id, FieldRecord record) {}
