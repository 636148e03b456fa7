package muster.api.secret;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import muster.proof.codec.Bytes;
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

  private static final int MAX_AGREEMENTS_IN_TURN = 16;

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
        records.stream().filter(record -> ring.fits(record.protection())).toList();
    List<KeyState> states =
        keys == null || fitting.isEmpty()
            ? List.of()
            : keys.of(fitting.stream().map(LockedRecord::wanted).toList());
    IntStream each = IntStream.range(0, states.size());
    // Each encapsulation costs a key agreement, which is many times all the rest.
    boolean heavy =
        fitting.stream()
            .map(record -> record.protection().sealing())
            .distinct()
            .skip(MAX_AGREEMENTS_IN_TURN)
            .anyMatch(_ -> true);
    Iterator<Opening> opened =
        (heavy ? each.parallel() : each)
            .mapToObj(i -> open(fitting.get(i), states.get(i), ring))
            .toList()
            .iterator();
    Iterator<Opening> shut =
        whyShut(records.stream().filter(record -> !ring.fits(record.protection())).toList())
            .iterator();
    List<Opening> openings = new ArrayList<>();
    for (LockedRecord record : records) {
      openings.add(
          !ring.fits(record.protection())
              ? shut.next()
              : keys == null ? Opening.Unopened.ENCRYPTED : opened.next());
    }
    return openings;
  }

  /** Tells the erased from the merely sealed, of records that this reader has no key for. */
  private List<Opening> whyShut(List<LockedRecord> sealed) {
    if (keys != null && !sealed.isEmpty()) {
      try {
        return keys.of(sealed.stream().map(LockedRecord::wanted).toList()).stream()
            .<Opening>map(state ->
                state instanceof KeyState.Held ? Opening.Unopened.SEALED : Opening.Unopened.ERASED)
            .toList();
      } catch (IOException _) {
        // Their clear fields need no key, and "sealed" is still true of each.
      }
    }
    return Collections.nCopies(sealed.size(), Opening.Unopened.SEALED);
  }

  private static Opening open(LockedRecord record, KeyState state, Keyring ring) {
    try {
      return state instanceof KeyState.Held(RecordKey key)
          ? open(record, key, ring)
          : Opening.Unopened.ERASED;
    } catch (MalformedException _) {
      return Opening.Unopened.DAMAGED;
    }
  }

  private static Opening open(LockedRecord record, RecordKey key, Keyring ring) {
    byte[] header = BodyCipher.header(record.kind(), record.key(), record.timeMillis());
    return open(header, record.protection(), record.blob(), key, ring);
  }

  static Opening open(
      byte[] header,
      RecordProtection protection,
      @Nullable Bytes blob,
      RecordKey key,
      Keyring ring) {
    byte[] ciphertext = protection.ciphertext().toArray();
    BodyCipher cipher = ring.cipher(protection.sealing(), key);
    try {
      return Plaintext.open(header, ciphertext, blob, cipher);
    } catch (MalformedException sealedAgainOrDamaged) {
      int end = ciphertext.length;
      for (OuterSeal seal; (seal = OuterSeal.endingAt(end, ciphertext, header, cipher)) != null; ) {
        if (ring.key(seal.sealing().keyId()) == null) {
          return Opening.Unopened.SEALED;
        }
        cipher = ring.cipher(seal.sealing(), seal.key());
        end -= OuterSeal.BYTES;
      }
      return Plaintext.open(header, Arrays.copyOf(ciphertext, end), blob, cipher);
    }
  }
}
