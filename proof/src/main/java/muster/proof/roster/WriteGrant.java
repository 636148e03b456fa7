package muster.proof.roster;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.log.Attachment;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.log.SheetVersion;

/**
 * What a unit may do.
 *
 * @param supersedes where it may supersede or copy other units' records, and replace sheets
 * @param quotaBytes the most that the {@link QuotaCharge}s of its records may come to, on any one
 *     branch
 */
public record WriteGrant(
    List<KeyArea> writes, List<KeyArea> supersedes, List<KeyArea> counts, long quotaBytes) {
  public static final int MAX_AREAS = 256;
  public static final long NO_QUOTA = Long.MAX_VALUE;

  /** What every unit has until the roster says otherwise. */
  public static final WriteGrant UNLIMITED =
      new WriteGrant(
          List.of(KeyArea.EVERYTHING),
          List.of(KeyArea.EVERYTHING),
          List.of(KeyArea.EVERYTHING),
          NO_QUOTA);

  public WriteGrant {
    writes = List.copyOf(writes);
    supersedes = List.copyOf(supersedes);
    counts = List.copyOf(counts);
  }

  /** With its attachments. Queries of version 1 charge this for every record. */
  public static long bytesOf(FieldRecord record) {
    List<Attachment> files = record.details().attachments();
    return record.encodedSize()
        + (files.isEmpty() ? 0 : files.stream().mapToLong(Attachment::size).sum());
  }

  /** Whether a record supersedes or copies another unit's or, as a sheet, replaces old imports. */
  public static boolean overrules(long writer, FieldRecord record) {
    SheetVersion sheet = record.details().sheet();
    if (sheet != null) {
      return !sheet.replaces().isEmpty();
    }
    RecordId origin = record.details().origin();
    return (origin != null && origin.unit() != writer)
        || (!record.listedIds().isEmpty()
            && record.supersedes().stream().anyMatch(id -> id.unit() != writer));
  }

  public boolean hasQuota() {
    return quotaBytes != NO_QUOTA;
  }

  /** Whether it allows that record, but for the quota. */
  public boolean allows(long writer, FieldRecord record) {
    return allows(record.op(), record.kind(), record.key(), overrules(writer, record));
  }

  /** A sheet is no one unit's, so any version of it may end another's rows. */
  public boolean allows(Op op, String kind, String key, boolean overrules) {
    return switch (op) {
      case SET, ADD, LOG -> has(writes, kind, key) && (!overrules || has(supersedes, kind, key));
      case COUNT -> has(counts, kind, key);
      case SHEET -> has(supersedes, kind, overrules ? "" : key);
    };
  }

  /** Whether the unit's records can supersede such a record, from whatever key. */
  public boolean allowsEnding(Op op, String kind, String key, boolean own) {
    return has(supersedes, kind, key) || ((own || op == Op.COUNT) && allows(op, kind, key, false));
  }

  /** Whether it allows all that the other does. */
  public boolean includes(WriteGrant other) {
    return includes(writes, other.writes)
        && includes(supersedes, other.supersedes)
        && includes(counts, other.counts)
        && quotaBytes >= other.quotaBytes;
  }

  private static boolean includes(List<KeyArea> wider, List<KeyArea> narrower) {
    return narrower.stream().allMatch(area -> has(wider, area.kind(), area.prefix()));
  }

  /** Without the rights that {@code before} has and {@code after} lacks. */
  WriteGrant lessWithdrawn(WriteGrant before, WriteGrant after) {
    return new WriteGrant(
        lessWithdrawn(writes, before.writes, after.writes),
        lessWithdrawn(supersedes, before.supersedes, after.supersedes),
        lessWithdrawn(counts, before.counts, after.counts),
        after.quotaBytes < before.quotaBytes ? Math.min(quotaBytes, after.quotaBytes) : quotaBytes);
  }

  /** An area cannot have a hole, so one that has lost a part keeps only what {@code after} has. */
  private static List<KeyArea> lessWithdrawn(
      List<KeyArea> areas, List<KeyArea> before, List<KeyArea> after) {
    return areas.stream()
        .flatMap(area ->
            includes(after, area.partsIn(before)) ? Stream.of(area) : area.partsIn(after).stream())
        .distinct()
        .toList();
  }

  WriteGrant or(WriteGrant other) {
    return new WriteGrant(
        either(writes, other.writes),
        either(supersedes, other.supersedes),
        either(counts, other.counts),
        Math.max(quotaBytes, other.quotaBytes));
  }

  private static List<KeyArea> either(List<KeyArea> some, List<KeyArea> others) {
    return Stream.concat(some.stream(), others.stream()).distinct().toList();
  }

  private static boolean has(List<KeyArea> areas, String kind, String key) {
    for (KeyArea area : areas) {
      if (area.has(kind, key)) {
        return true;
      }
    }
    return false;
  }

  public String text() {
    return "writes %s; supersedes %s; counts %s%s"
        .formatted(
            text(writes),
            text(supersedes),
            text(counts),
            hasQuota() ? "; quota " + quotaBytes + " bytes" : "");
  }

  private static String text(List<KeyArea> areas) {
    return areas.isEmpty()
        ? "nothing"
        : areas.stream().map(KeyArea::text).collect(Collectors.joining(","));
  }

  void write(Encoder out) {
    out.list(writes, KeyArea::write)
        .list(supersedes, KeyArea::write)
        .list(counts, KeyArea::write)
        .varint(quotaBytes);
  }

  static WriteGrant read(Decoder in) {
    return new WriteGrant(
        in.list(MAX_AREAS, KeyArea::read),
        in.list(MAX_AREAS, KeyArea::read),
        in.list(MAX_AREAS, KeyArea::read),
        in.varint());
  }
}
