package muster.client.sheet;

import java.io.IOException;
import muster.api.secret.Encrypter;
import muster.client.outbox.OutboxInspector;
import muster.client.unit.RowHashes;
import muster.client.unit.RowNames;
import muster.client.unit.UnitFolder;
import org.jspecify.annotations.Nullable;

/**
 * The names of log entries that were first imported before their kind was protected. Each later
 * version must keep them, since only a name tells hubs that an entry has been withdrawn before.
 */
final class NamesBeforeProtection {
  private final RowNames saved;
  private final RowNames queued;
  private final Encrypter writer;

  NamesBeforeProtection(UnitFolder unit) throws IOException {
    long firstQueued = OutboxInspector.peek(unit.disk(), unit.self().id()).saved();
    saved = new RowNames(unit.disk(), 0, firstQueued);
    queued = new RowNames(unit.disk(), firstQueued, Long.MAX_VALUE);
    writer = new Encrypter(unit.key());
  }

  /** What hubs have or will get for an entry with this plain name, or null if it is new. */
  @Nullable String find(String kind, String key, String plain) {
    if (saved.has(kind, key, plain)) {
      return plain;
    }
    String keyed = RowHashes.keyedName(plain, writer);
    return queued.has(kind, key, plain)
            || queued.has(kind, key, keyed)
            || saved.has(kind, key, keyed)
        ? keyed
        : null;
  }
}
