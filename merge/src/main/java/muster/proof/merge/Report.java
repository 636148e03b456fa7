package muster.proof.merge;

import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import muster.proof.codec.Bytes;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.log.Details;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.RecordId;

/**
 * One record as an answer lists it, with what the merge made of it.
 *
 * @param requestId empty if the record has none
 * @param listedIds the record's {@link FieldRecord#listedIds}
 * @param superseded whether any counted record supersedes this one
 * @param version that of the record's format
 */
public record Report(
    Series series,
    RecordId id,
    long timeMillis,
    String requestId,
    List<RecordId> listedIds,
    Content content,
    Status status,
    boolean superseded,
    int version,
    Details details)
    implements Result {

  /** Whether a record takes part in merged values, and if not, why. */
  public enum Status {
    COUNTED,
    /** A record of the same unit with a lower id has the same request id, and counts. */
    REPEAT,
    /** Its unit is revoked, and it is outside the cut-off. */
    EXCLUDED,
    /** Another copy of it counts, or another record with its name. */
    DUPLICATE,
    /** It is no row of its sheet's current version, or was cancelled or corrected. */
    VOID,
    /** No grant of its unit allows it. */
    DENIED;

    /** Whether it is not denied, excluded or a repeat. */
    public boolean stands() {
      return this != DENIED && this != EXCLUDED && this != REPEAT;
    }
  }

  /** By time, and then by id. */
  public static final Comparator<Report> RANK =
      Comparator.comparingLong(Report::timeMillis).thenComparing(Report::id);

  /** Added to the code of the status if details follow. */
  private static final int SECOND_VERSION = 0x80;

  private static final Bytes TOO_LONG =
      Bytes.of("\"(too long to show)\"".getBytes(StandardCharsets.UTF_8));

  public Report {
    listedIds = List.copyOf(listedIds);
  }

  /** Of a version 1 record. */
  public Report(
      Series series,
      RecordId id,
      long timeMillis,
      String requestId,
      List<RecordId> listedIds,
      Content content,
      Status status,
      boolean superseded) {
    this(
        series, id, timeMillis, requestId, listedIds, content, status, superseded, 1, Details.NONE);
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
        superseded,
        record.version(),
        record.details());
  }

  /** The record's own op, which for a count is not that of its series. */
  public Op op() {
    return details.count() == null ? series.op() : Op.COUNT;
  }

  public boolean isDenied() {
    return status == Status.DENIED;
  }

  /** What it shares with its copies. */
  public RecordId identity() {
    return Objects.requireNonNullElse(details.origin(), id);
  }

  public List<RecordId> supersedes() {
    return RecordId.withoutTags(listedIds);
  }

  public String nameOrRequestId() {
    return details.name().isEmpty() ? requestId : details.name();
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
    return withBlob(blob.toArray());
  }

  /** The record with zeros for its blob, which is all the same to a grant. */
  public FieldRecord toBlankRecord() {
    return withBlob(new byte[content.blobLength()]);
  }

  private FieldRecord withBlob(byte[] blob) {
    return FieldRecord.of(
        series.kind(),
        series.key(),
        op(),
        timeMillis,
        requestId,
        listedIds,
        content.value().toArray(),
        blob,
        version == 1 ? null : details);
  }

  /** Whether both have one request id, at one unit. */
  public boolean sharesRequestId(Report other) {
    return id.unit() == other.id.unit()
        && !requestId.isEmpty()
        && requestId.equals(other.requestId);
  }

  public Report marked(Status newStatus, boolean nowSuperseded) {
    return new Report(
        series,
        id,
        timeMillis,
        requestId,
        listedIds,
        content,
        newStatus,
        nowSuperseded,
        version,
        details);
  }

  /** Says who wrote it and when, and nothing else. */
  Report asPlaceholder() {
    Content content = new Content(TOO_LONG, 0, Hash.ZERO, null);
    return new Report(series, id, timeMillis, "", List.of(), content, status, superseded);
  }

  void writeWithoutSeries(Encoder out) {
    id.write(out);
    content.write(out.i64(timeMillis).text(requestId).list(listedIds, RecordId::write));
    int code =
        switch (status) {
          case COUNTED -> 0;
          case REPEAT -> 1;
          case EXCLUDED -> 2;
          case DUPLICATE -> 3;
          case VOID -> 4;
          case DENIED -> 5;
        };
    if (version == 1) {
      out.u8(code).bool(superseded);
    } else {
      // The content has its protection.
      details.withProtection(null).write(out.u8(code + SECOND_VERSION).bool(superseded));
    }
  }

  static Report read(Series series, Decoder in) {
    RecordId id = RecordId.read(in);
    long timeMillis = in.i64();
    String requestId = in.text(FieldRecord.MAX_REQUEST_ID_BYTES);
    List<RecordId> listedIds = in.list(FieldRecord.MAX_SUPERSEDES, RecordId::read);
    Content content = Content.read(in);
    int code = in.u8();
    return new Report(
        series,
        id,
        timeMillis,
        requestId,
        listedIds,
        content,
        switch (code % SECOND_VERSION) {
          case 0 -> Status.COUNTED;
          case 1 -> Status.REPEAT;
          case 2 -> Status.EXCLUDED;
          case 3 -> Status.DUPLICATE;
          case 4 -> Status.VOID;
          case 5 -> Status.DENIED;
          default -> throw new MalformedException("unknown status of a record");
        },
        in.bool(),
        code < SECOND_VERSION ? 1 : 2,
        code < SECOND_VERSION ? Details.NONE : detailsOf(content, in));
  }

  private static Details detailsOf(Content content, Decoder in) {
    Details details = Details.read(in);
    MalformedException.require(
        details.protection() == null, "a record's protection belongs in its content");
    return details.withProtection(content.protection());
  }
}
