package muster.client.read;

import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import muster.api.secret.Keyring;
import muster.api.secret.RecordOpener;
import muster.proof.crypto.SigningKey;

/**
 * A reader's keyring, made again from a hub's roster when a record is sealed to a key that it
 * lacks.
 */
final class ReaderKeys implements RecordOpener.Rings {
  /** For a key that the roster did not give it last time, since readers can be added. */
  private static final Duration ASK_AGAIN = Duration.ofSeconds(10);

  private final SigningKey reader;
  private final HubClient hub;
  private final Set<Long> lacked = new HashSet<>();
  private Keyring ring = Keyring.EMPTY;
  private long askedNanos;

  ReaderKeys(SigningKey reader, HubClient hub) {
    this.reader = reader;
    this.hub = hub;
  }

  @Override
  public synchronized Keyring with(Set<Long> keyIds) throws IOException {
    if (System.nanoTime() - askedNanos > ASK_AGAIN.toNanos()) {
      lacked.clear();
    }
    if (keyIds.stream().anyMatch(id -> ring.key(id) == null && !lacked.contains(id))) {
      ring = Keyring.of(reader, hub.rosterBranches());
      askedNanos = System.nanoTime();
      lacked.addAll(keyIds);
    }
    return ring;
  }
}
