package muster.api.secret;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import muster.proof.crypto.SigningKey;
import muster.proof.log.RecordKey;
import muster.proof.log.RecordProtection;
import muster.proof.roster.Roster;
import muster.proof.roster.WrappedKey;
import org.bouncycastle.crypto.hpke.HPKEContext;
import org.jspecify.annotations.Nullable;

/** The keys of sealed kinds that one reader can unwrap from the roster. Thread-safe. */
public final class Keyring {
  public static final Keyring EMPTY = new Keyring(Map.of());

  private static final int MAX_CONTEXTS = 4_096;

  private final Map<Long, OpeningKey> keys;

  /** The records of one append share an encapsulation, and so one key agreement. */
  private final Map<RecordProtection.Sealing, HPKEContext> contexts = new ConcurrentHashMap<>();

  private Keyring(Map<Long, OpeningKey> keys) {
    this.keys = keys;
  }

  /** A kind's key opens those before it, so a new reader can read its history. */
  public static Keyring of(SigningKey reader, List<Roster> branches) {
    Map<Long, List<WrappedKey>> byRecipient =
        branches.stream()
            .flatMap(branch -> branch.protectionChanges().stream())
            .flatMap(change -> change.wrapped().stream())
            .collect(Collectors.groupingBy(WrappedKey::recipientId));
    if (byRecipient.isEmpty()) {
      return EMPTY;
    }
    Map<Long, OpeningKey> keys = new HashMap<>();
    Deque<OpeningKey> untried = new ArrayDeque<>(List.of(OpeningKey.of(reader)));
    while (!untried.isEmpty()) {
      OpeningKey held = untried.remove();
      for (WrappedKey wrapped : byRecipient.getOrDefault(held.sealingKey().id(), List.of())) {
        OpeningKey key = keys.containsKey(wrapped.keyId()) ? null : held.unwrap(wrapped);
        if (key != null) {
          keys.put(wrapped.keyId(), key);
          untried.add(key);
        }
      }
    }
    return new Keyring(keys);
  }

  public @Nullable OpeningKey key(long id) {
    return keys.get(id);
  }

  /** Whether a record's own key is all that it lacks to open it. */
  boolean fits(RecordProtection protection) {
    return protection.sealing() == null || keys.containsKey(protection.sealing().keyId());
  }

  /**
   * The cipher of a record that this {@link #fits}.
   *
   * @throws MalformedException if nobody could open that record
   */
  BodyCipher cipher(RecordProtection.@Nullable Sealing sealing, RecordKey key) {
    if (sealing == null) {
      return BodyCipher.erasable(key);
    }
    if (contexts.size() > MAX_CONTEXTS) {
      contexts.clear();
    }
    OpeningKey opening = Objects.requireNonNull(keys.get(sealing.keyId()));
    return BodyCipher.sealed(
        contexts.computeIfAbsent(
            sealing, _ -> opening.receiving(sealing.encapsulation(), BodyCipher.info())),
        key);
  }
}
