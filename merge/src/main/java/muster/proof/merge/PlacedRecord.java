package muster.proof.merge;

import java.math.BigInteger;
import java.util.Objects;
import java.util.stream.Stream;
import muster.proof.log.Details;
import muster.proof.log.FieldRecord;
import muster.proof.log.OldImport;
import muster.proof.log.RecordId;
import org.jspecify.annotations.Nullable;

/**
 * A record that {@link HeldRecords} kept, and where it lies.
 *
 * @param oldTakeId what {@link OldTakes#next} gave for it
 * @param origin the record's own or, once {@link FrontierRecords} has given it, the identity for
 *     which a masked one stands
 */
public record PlacedRecord(
    long address,
    HeldLog log,
    RecordId id,
    FieldRecord record,
    @Nullable String oldTakeId,
    @Nullable RecordId origin) {
  public long unit() {
    return id.unit();
  }

  public Series series() {
    return Series.of(record);
  }

  Details details() {
    return record.details();
  }

  /** What it shares with its copies. */
  RecordId identity() {
    return Objects.requireNonNullElse(origin, id);
  }

  /** By any of these another record may mean it. Some may come twice. */
  Stream<RecordId> ids() {
    return Stream.of(id, identity(), Objects.requireNonNullElse(details().origin(), id));
  }

  PlacedRecord withOrigin(RecordId other) {
    return new PlacedRecord(address, log, id, record, oldTakeId, other);
  }

  boolean isOfDevice() {
    return details().device() != null;
  }

  Mention mention() {
    return new Mention(id, record.timeMillis());
  }

  /** Of an add or a count. */
  BigInteger amount() {
    return new BigInteger(record.valueText());
  }

  /** Its request id if the spelling of that has a meaning, and otherwise nothing. */
  String spelledId() {
    return record.hasSpelledId() ? record.requestId() : "";
  }

  @Nullable BatchName batch() {
    return BatchName.of(record.op(), spelledId());
  }

  /** A copy is part of its original's. */
  @Nullable OldImport oldImport() {
    return OldImport.of(identity().unit(), spelledId());
  }

  /** As counted, not superseded and with no blob, for rules that look at neither. */
  Report report() {
    return Report.of(id, record, false, Report.Status.COUNTED, false);
  }
}
