package muster.client.secret;

import java.io.IOException;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import muster.client.read.KeyState;
import muster.client.read.WantedKey;
import muster.proof.codec.MalformedException;
import muster.proof.log.RecordKey;
import muster.proof.log.RecordProtection;
import org.jspecify.annotations.Nullable;

/**
 * Opens protected records, with their keys from a hub or an export. It keeps neither keys nor what
 * it opens.
 */
public record RecordOpener(@Nullable KeySource keys, Rings rings) {
  /** With no source of keys, nothing opens. */
  public static final RecordOpener NONE = new RecordOpener(null, _ -> Keyring.EMPTY);

  /** Gives a state for each, and throws if a key is withheld. */
  public interface KeySource {
    List<KeyState> of(List<WantedKey> wanted) throws IOException;
  }

  /** Gives the reader's keys, which should have those with these ids. */
  public interface Rings {
    Keyring with(Set<Long> keyIds) throws IOException;
  }

  /** In the same order. */
  public List<Opening> open(List<LockedRecord> records) throws IOException {
    Set<Long> keyIds =
        records.stream()
            .map(record -> record.protection().sealing())
            .filter(Objects::nonNull)
            .map(RecordProtection.Sealing::keyId)
            .collect(Collectors.toSet());
    Keyring ring = keyIds.isEmpty() ? Keyring.EMPTY : rings.with(keyIds);
    List<LockedRecord> fitting =
        records.stream().filter(record -> ring.fits(record.protection())).distinct().toList();
    Map<LockedRecord, Opening> opened = new HashMap<>();
    if (keys != null && !fitting.isEmpty()) {
      Iterator<KeyState> states =
          keys.of(fitting.stream().map(LockedRecord::wanted).toList()).iterator();
      fitting.forEach(record -> opened.put(record, open(record, states.next(), ring)));
    }
    return records.stream()
        .map(record ->
            opened.getOrDefault(
                record,
                ring.fits(record.protection())
                    ? Opening.Unopened.ENCRYPTED
                    : Opening.Unopened.SEALED))
        .toList();
  }

  private static Opening open(LockedRecord record, KeyState state, Keyring ring) {
    try {
      return state instanceof KeyState.Held(RecordKey key)
          ? Plaintext.open(record, ring.cipher(record.protection(), key))
          : Opening.Unopened.ERASED;
    } catch (MalformedException _) {
      return Opening.Unopened.DAMAGED;
    }
  }
}
