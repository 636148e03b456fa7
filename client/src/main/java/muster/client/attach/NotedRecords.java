package muster.client.attach;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import muster.client.input.RefusedException;
import muster.proof.log.Attachment;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.protocol.share.Attached;

/**
 * The records of one append. Each one's attachments are noted on disk before the outbox is given
 * it, so no crash leaves a record whose file will not be sent.
 */
public final class NotedRecords implements Iterator<FieldRecord> {
  private final Iterator<FieldRecord> records;
  private final Attachments attachments;
  private final Supplier<Entry> logBefore;
  private final boolean copies;
  private final List<Attached> noted = new ArrayList<>();
  private long taken;

  /**
   * @param logBefore where the log ends, asked while the append has the outbox to itself
   * @param copies whether these repeat earlier records, whose files may be saved and gone
   */
  public NotedRecords(
      Iterator<FieldRecord> records,
      Attachments attachments,
      Supplier<Entry> logBefore,
      boolean copies) {
    this.records = records;
    this.attachments = attachments;
    this.logBefore = logBefore;
    this.copies = copies;
  }

  @Override
  public boolean hasNext() {
    return records.hasNext();
  }

  @Override
  public FieldRecord next() {
    FieldRecord record = records.next();
    for (Attachment file : record.details().attachments()) {
      Entry log = logBefore.get();
      Attached attached = Attached.of(log.unit(), log.size() + taken, record, file);
      // During a carry, the original may have the same position in the log that is given up.
      if (!attachments.isNoted(attached)) {
        noted.add(attached);
      }
      try {
        attachments.staged().reveal(file);
        if (!attachments.note(attached) && !copies && record.details().origin() == null) {
          throw noSuchFile(file);
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    taken++;
    return record;
  }

  /** For an append that wrote nothing. */
  public void undo() throws IOException {
    for (Attached each : noted) {
      attachments.forget(each);
    }
  }

  static RefusedException noSuchFile(Attachment file) {
    return new RefusedException(
        "The unit has no file of %d bytes with the hash %s.".formatted(file.size(), file.hash()),
        "Nothing was written. Add the file before each append that names it.");
  }
}
