package muster.client.sheet;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;
import muster.proof.log.FieldRecord;
import muster.proof.log.RecordId;
import muster.proof.log.SheetVersion;
import muster.proof.merge.Keys;
import muster.proof.merge.Report;
import muster.proof.merge.Spelling;
import org.jspecify.annotations.Nullable;

/**
 * An import or an undo that a unit knows of: a version of a sheet, or an import in version 1
 * records, which is called old.
 *
 * @param sheet empty if it is old
 * @param version {@link SheetVersion#version} in hexadecimal, or empty if it is old
 * @param identity of its sheet record, as text, or empty if it is old
 * @param end the position after its records in this unit's log, or 0 if they are in another
 * @param encoded its sheet record, until it is replaced
 * @param replacedBy the id of what took its place, "" if that is not known, or null if nothing has
 */
@SuppressWarnings("ArrayRecordComponent")
record KnownImport(
    String id,
    String kind,
    String sheet,
    Description about,
    String version,
    String identity,
    long timeMillis,
    long end,
    byte @Nullable [] encoded,
    @Nullable String replacedBy) {
  private static final int VERSION_DIGITS = 8;

  static KnownImport of(FieldRecord record, RecordId id, long end) {
    Hash version = Objects.requireNonNull(record.details().sheet()).version();
    return new KnownImport(
        idOf(record.kind(), record.key(), version),
        record.kind(),
        record.key(),
        Description.of(record),
        version.hex(),
        Objects.requireNonNullElse(record.details().origin(), id).text(),
        record.timeMillis(),
        end,
        record.toArray(),
        null);
  }

  static KnownImport of(Report sheet) {
    return of(sheet.toRecord(), sheet.id(), 0);
  }

  /** The sheet records that compete at a hub to say which version counts. */
  static List<KnownImport> candidates(SavedRecords hub, Keys sheets) throws IOException {
    List<KnownImport> candidates = new ArrayList<>();
    hub.visitVersions(sheets, report -> candidates.add(of(report)));
    return candidates;
  }

  /** The same, with all that those have replaced. */
  static List<KnownImport> versions(SavedRecords hub, Keys sheets) throws IOException {
    List<KnownImport> versions = new ArrayList<>();
    hub.visitHistory(
        sheets,
        report -> {
          if (report.details().sheet() != null) {
            versions.add(of(report));
          }
        });
    return versions;
  }

  static String idOf(String kind, String sheet, Hash version) {
    return Fingerprint.digits(new Encoder().text(kind).text(sheet))
        + version.hex().substring(0, VERSION_DIGITS);
  }

  boolean old() {
    return sheet.isEmpty();
  }

  /** The unit that first wrote its sheet record. It must not be old. */
  long writer() {
    return RecordId.parse(identity).unit();
  }

  boolean undoes() {
    return about.op() == null;
  }

  /** Its sheet record, which it has while it is neither old nor replaced. */
  FieldRecord record() {
    return FieldRecord.fromBytes(Objects.requireNonNull(encoded));
  }

  SheetVersion content() {
    return Objects.requireNonNull(record().details().sheet());
  }

  /** Whether nobody has said how it relates to other imports. It must not have been replaced. */
  boolean unnamed() {
    return old() || content().unnamed();
  }

  /** Whether its sample tells hubs that it is no other sheet under a second name. */
  boolean isSeparate() {
    return content().sample().indexOf(0) == 0;
  }

  /** Whether a user chose its sheet's name. */
  boolean hasGivenName() {
    return !old() && !ImportPlanner.isMadeName(sheet);
  }

  /** Whether it is an earlier version of the other's sheet. */
  boolean isBefore(KnownImport other) {
    return kind.equals(other.kind) && sheet.equals(other.sheet) && timeMillis < other.timeMillis;
  }

  boolean isNamedLike(String otherKind, String name) {
    return kind.equals(otherKind) && Spelling.fold(sheet).equals(Spelling.fold(name));
  }

  KnownImport replaced(String successor) {
    return new KnownImport(
        id, kind, sheet, about, version, identity, timeMillis, end, null, successor);
  }

  /** How a message names it. */
  String text() {
    String which = hasGivenName() ? "the sheet " + sheet : about.file();
    return id + (which.isEmpty() ? "" : " (" + which + ")");
  }
}
