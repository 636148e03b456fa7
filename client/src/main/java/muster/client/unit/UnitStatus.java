package muster.client.unit;

import java.io.IOException;
import muster.client.attach.AttachmentFolder;
import muster.client.outbox.Outbox;
import org.jspecify.annotations.Nullable;

/**
 * A unit's outbox, as people and scripts see it. Sizes count records from position 0.
 *
 * @param unsaved records that are queued or accepted, but not saved
 * @param copies receipts that count for the oldest unsaved record, or for those that were asked
 *     about; at least 1 once they are accepted
 * @param needed receipts that save a record
 * @param hub the hub in use, if any
 * @param trouble why the last link failed, if nothing has been saved since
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
    @Nullable String hub,
    @Nullable String trouble) {
  /** Of a unit that has queued that many records, and can say no more since it has failed. */
  public static UnitStatus failed(UnitFolder folder, long queued, IOException cause) {
    int needed = folder.roster().quorum().receipts();
    return new UnitStatus(
        folder.self().name(), queued, 0, 0, queued, 0, 0, needed, false, null, cause.getMessage());
  }

  /** What a folder alone can say. Only the program that has the unit open knows its receipts. */
  public static UnitStatus stored(UnitFolder folder) throws IOException {
    Outbox.Sizes sizes = Outbox.peek(folder.disk(), folder.self().id());
    long unsaved = sizes.queued() - sizes.saved();
    int needed = folder.roster().quorum().receipts();
    return new UnitStatus(
        folder.self().name(),
        sizes.queued(),
        sizes.saved(),
        sizes.saved(),
        unsaved,
        new AttachmentFolder(folder.path()).unsaved().size(),
        unsaved == 0 ? needed : 0,
        needed,
        folder.self().revoked(),
        null,
        null);
  }
}
