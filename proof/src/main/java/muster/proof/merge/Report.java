package muster.proof.merge;

import java.util.List;
import muster.proof.codec.Bytes;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.log.FieldRecord;
import muster.proof.log.RecordId;

/**
 * One record as an answer lists it, with what the merge made of it.
 *
 * @param requestId empty if the record has none
 * @param listedIds the record's {@link FieldRecord#listedIds}
 * @param superseded whether any counted record supersedes this one
 */
public record Report(
    Series series,
    RecordId id,
    long timeMillis,
    String requestId,
    List<RecordId> listedIds,
    Content content,
    Status status,
    boolean superseded)
    implements Result {

  /** Whether a record takes part in merged values, and if not, why. */
  public enum Status {
    COUNTED,
    /** A record of the same unit with a lower id has the same request id, and counts. */
    REPEAT,
    /** Its unit is revoked, and it is outside the cut-off. */
    EXCLUDED
  }

  public Report {
    listedIds = List.copyOf(listedIds);
  }

  public static Report of(
      RecordId id, FieldRecord record, boolean withBlob, Status status, boolean superseded) {
    return new Report(
        Series.of(record),
        id,
        record.timeMillis(),
        record.requestId(),
        record.listedIds(),
        Content.of(record, withBlob),
        status,
        superseded);
  }

  public List<RecordId> supersedes() {
    return RecordId.withoutMarks(listedIds);
  }

  /**
   * The record itself, so that it can be hashed.
   *
   * @throws IllegalStateException if it has a blob and the query did not ask for blobs
   */
  public FieldRecord toRecord() {
    Bytes blob = content.blobLength() == 0 ? Bytes.EMPTY : content.blob();
    if (blob == null) {
      throw new IllegalStateException("the query did not ask for blobs");
    }
    return FieldRecord.of(
        series.kind(),
        series.key(),
        series.op(),
        timeMillis,
        requestId,
        listedIds,
        content.value().toArray(),
        blob.toArray());
  }

  /** Whether both have one request id, at one unit. */
  public boolean sharesRequestId(Report other) {
    return id.unit() == other.id.unit()
        && !requestId.isEmpty()
        && requestId.equals(other.requestId);
  }

  Report marked(Status newStatus, boolean nowSuperseded) {
    return new Report(
        series, id, timeMillis, requestId, listedIds, content, newStatus, nowSuperseded);
  }

  void writeWithoutSeries(Encoder out) {
    id.write(out);
    content.write(out.i64(timeMillis).text(requestId).list(listedIds, RecordId::write));
    int code =
        switch (status) {
          case COUNTED -> 0;
          case REPEAT -> 1;
          case EXCLUDED -> 2;
        };
    out.u8(code).bool(superseded);
  }

  static Report read(Series series, Decoder in) {
    return new Report(
        series,
        RecordId.read(in),
        in.i64(),
        in.text(FieldRecord.MAX_REQUEST_ID_BYTES),
        in.list(FieldRecord.MAX_SUPERSEDES, RecordId::read),
        Content.read(in),
        switch (in.u8()) {
          case 0 -> Status.COUNTED;
          case 1 -> Status.REPEAT;
          case 2 -> Status.EXCLUDED;
          default -> throw new MalformedException("unknown status of a record");
        },
        in.bool());
  }
}
