package muster.client.unit;

import java.io.IOException;
import muster.client.attach.AttachmentFolder;
import muster.client.outbox.OutboxInspector;
import muster.proof.log.Entry;
import muster.protocol.grant.Denials;
import muster.protocol.grant.LogPositions;
import org.jspecify.annotations.Nullable;

/**
 * A unit's outbox, as people and scripts see it. Sizes count records from position 0.
 *
 * @param unsaved records that are queued or accepted, but not saved
 * @param copies receipts that count for the oldest unsaved record, or for those that were asked
 *     about; at least 1 once they are accepted
 * @param needed receipts that save a record
 * @param cutOff how many first records of this log still count, if the unit is revoked
 * @param hub the hub in use, if any
 * @param trouble why the last link failed, if nothing has been saved since
 * @param grant null unless the authority has limited the unit
 */
public record UnitStatus(
    String unit,
    long queued,
    long accepted,
    long saved,
    long unsaved,
    long unsavedAttachments,
    int copies,
    int needed,
    boolean revoked,
    @Nullable Long cutOff,
    @Nullable String hub,
    @Nullable String trouble,
    @Nullable Limits grant) {
  /**
   * What a hub has said of the first {@code judged} records. Each of them is saved all the same.
   *
   * @param denied those that change no value
   * @param supersedesDenied those that count, but list a record that the unit may not supersede
   */
  public record Limits(long judged, LogPositions denied, LogPositions supersedesDenied) {
    /** Whether any record of {@code [from, to)} is known to be denied, wholly or in part. */
    public boolean deniesAny(long from, long to) {
      return denied.listedIn(from, to) + supersedesDenied.listedIn(from, to) > 0;
    }

    /** How many records of the whole log are denied, wholly or in part. */
    public long count() {
      return denied.count() + supersedesDenied.count();
    }

    /** Whether it would be known if any record of {@code [from, to)} were denied. */
    public boolean hasJudged(long from, long to) {
      return Math.max(denied.listedFrom(), supersedesDenied.listedFrom()) <= from && to <= judged;
    }

    static Limits of(Denials told) {
      return new Limits(told.log().size(), told.denied(), told.supersedesDenied());
    }
  }

  /** Whether it has a grant, and saved records of which no hub has said if that allows them. */
  public boolean awaitsRuling() {
    return grant != null && grant.judged() < saved;
  }

  /** Whether a revocation keeps any record of {@code [from, to)} from counting. */
  public boolean isCutOff(long from, long to) {
    return cutOff != null && Math.max(from, cutOff) < to;
  }

  UnitStatus judgedBy(Denials told) {
    return new UnitStatus(
        unit,
        queued,
        accepted,
        saved,
        unsaved,
        unsavedAttachments,
        copies,
        needed,
        revoked,
        cutOff,
        hub,
        trouble,
        Limits.of(told));
  }

  /** Of a unit that has queued that many records, and can say no more since it has failed. */
  public static UnitStatus failed(UnitFolder folder, long queued, IOException cause) {
    int needed = folder.roster().quorum().receipts();
    return new UnitStatus(
        folder.self().name(),
        queued,
        0,
        0,
        queued,
        0,
        0,
        needed,
        false,
        null,
        null,
        cause.getMessage(),
        null);
  }

  /** What a folder alone can say. Only the program that has the unit open knows its receipts. */
  public static UnitStatus stored(UnitFolder opened) throws IOException {
    OutboxInspector.Sizes sizes = OutboxInspector.peek(opened.disk(), opened.self().id());
    // Whoever saved those records may have stored a grant or a revocation on the way.
    UnitFolder folder = opened.readAgain();
    Entry cutOff = folder.self().cutOff();
    long unsaved = sizes.queued() - sizes.saved();
    int needed = folder.roster().quorum().receipts();
    return new UnitStatus(
        folder.self().name(),
        sizes.queued(),
        sizes.saved(),
        sizes.saved(),
        unsaved,
        new AttachmentFolder(folder.path()).notes().size(),
        unsaved == 0 ? needed : 0,
        needed,
        folder.self().revoked(),
        cutOff == null ? null : cutOff.size(),
        null,
        folder.undoneAdvice(),
        folder.roster().grants(folder.self().id()) == null
            ? null
            : Limits.of(KnownDenials.stored(folder)));
  }
}
