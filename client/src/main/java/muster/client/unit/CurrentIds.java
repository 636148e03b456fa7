package muster.client.unit;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import muster.api.secret.Encrypter;
import muster.client.outbox.Outbox;
import muster.client.outbox.ReplacedIds;
import muster.proof.log.FieldRecord;
import muster.proof.log.RecordId;
import muster.proof.roster.Roster;
import org.jspecify.annotations.Nullable;

/**
 * Has the records of one append name by its masked origin any record that was encrypted late. Its
 * old id would reach no copy, and would confirm a guess. Not thread-safe.
 */
final class CurrentIds {
  private static final Duration HUB_WAIT = Duration.ofSeconds(5);

  private final UnitFolder folder;
  private final Outbox outbox;
  private final LogReader log;
  private @Nullable ReplacedIds replaced;

  CurrentIds(UnitFolder folder, Outbox outbox, LogReader log) {
    this.folder = folder;
    this.outbox = outbox;
    this.log = log;
  }

  /** Passes a record through its protection, which works out its retry digest. */
  FieldRecord protect(FieldRecord record, Roster roster, UnaryOperator<FieldRecord> protection) {
    if (roster.protections().isEmpty() || !ReplacedIds.namesOthers(record)) {
      return protection.apply(record);
    }
    try {
      FieldRecord current = currentFormOf(record);
      return isRetryAsGiven(record)
          ? protection.apply(record).listing(current.listedIds())
          : protection.apply(current);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private FieldRecord currentFormOf(FieldRecord record) throws IOException {
    replaced = replaced == null ? ReplacedIds.read(folder.disk()) : replaced;
    FieldRecord known = replaced.applyTo(record);
    Deadline deadline = Deadline.after(HUB_WAIT);
    List<RecordId> listed = new ArrayList<>();
    for (RecordId id : known.listedIds()) {
      listed.add(id.isMasked() ? id : log.asReplacedElsewhere(id, deadline));
    }
    return known.listing(listed);
  }

  /** One that was encrypted before those ids were masked has kept its digest of the old ones. */
  private boolean isRetryAsGiven(FieldRecord record) throws IOException {
    Long first = record.requestId().isEmpty() ? null : outbox.digestOf(record.requestId());
    return first != null && first == new Encrypter(folder.key()).keyedDigest(record);
  }
}
