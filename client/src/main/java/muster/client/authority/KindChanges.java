package muster.client.authority;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import muster.api.secret.Keyring;
import muster.api.secret.OpeningKey;
import muster.proof.crypto.SealingKey;
import muster.proof.crypto.SigningKey;
import muster.proof.crypto.VerifyingKey;
import muster.proof.roster.KindReader;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange;
import muster.proof.roster.RosterChange.ProtectKind;
import muster.proof.roster.WrappedKey;
import org.jspecify.annotations.Nullable;

/** Works out the roster's records for protected kinds, with the keys that they must wrap. */
public final class KindChanges {
  private final SigningKey authority;

  /** Those who can open every sealed kind, or else they could add no reader. */
  private final List<VerifyingKey> holders;

  /** For a cluster with no recovery key. */
  public KindChanges(SigningKey authority) {
    this.authority = authority;
    this.holders = List.of(authority.verifyingKey());
  }

  /** It opens earlier keys with {@code authority}, which that roster may have just replaced. */
  public KindChanges(SigningKey authority, Roster roster) {
    this.authority = authority;
    this.holders =
        Stream.concat(
                Stream.of(roster.authority()), Stream.ofNullable(roster.keyChain().recovery()))
            .toList();
  }

  /** After a rotation: a new key for each sealed kind, which opens those before it. */
  public List<RosterChange> withNewKeys(Roster roster) {
    Keyring ring = Keyring.of(authority, List.of(roster));
    return roster.protections().stream()
        .filter(rule -> rule.key() != null)
        .<RosterChange>map(rule ->
            withNewKey(
                rule.kind(),
                rule.clear(),
                rule.readers(),
                secretsOf(keysOf(rule.kind(), List.of(roster)), ring)))
        .toList();
  }

  /** Seals a kind to exactly these readers. It gets a new key if it loses one, or on request. */
  public ProtectKind sealed(
      Roster roster, String kind, List<String> clear, List<KindReader> readers, boolean rotate) {
    ProtectKind now = roster.protection(kind);
    if (now == null || now.key() == null) {
      return withNewKey(kind, clear, readers, List.of());
    }
    OpeningKey key = secretOf(now.key(), Keyring.of(authority, List.of(roster)));
    if (rotate || !readers.containsAll(now.readers())) {
      return withNewKey(kind, clear, readers, List.of(key));
    }
    List<WrappedKey> wrapped =
        readers.stream()
            .filter(reader -> !now.hasReader(reader.key()))
            .map(reader -> key.wrappedFor(OpeningKey.sealingKeyOf(reader.key())))
            .toList();
    return new ProtectKind(kind, clear, now.key(), readers, wrapped);
  }

  /** Takes revoked units from the readers, so that a thief opens nothing new. */
  public List<RosterChange> withoutRevoked(Roster roster) {
    return merged(roster, List.of());
  }

  /**
   * What the kept branch of a fork must sign, so that it hides all that another branch hid, and its
   * readers can open what was sealed there.
   */
  public List<RosterChange> merged(Roster kept, List<Roster> tips) {
    List<Roster> all = Stream.concat(Stream.of(kept), tips.stream()).toList();
    return all.stream()
        .flatMap(branch -> branch.protections().stream())
        .map(ProtectKind::kind)
        .distinct()
        .<RosterChange>mapMulti((kind, changes) -> {
          ProtectKind change = merged(kind, kept, all);
          if (change != null) {
            changes.accept(change);
          }
        })
        .toList();
  }

  private @Nullable ProtectKind merged(String kind, Roster kept, List<Roster> all) {
    List<ProtectKind> rules =
        all.stream().map(branch -> branch.protection(kind)).filter(Objects::nonNull).toList();
    ProtectKind first =
        rules.stream().filter(rule -> rule.key() != null).findFirst().orElse(rules.getFirst());
    List<String> clear = new ArrayList<>(rules.getFirst().clear());
    List<KindReader> readers = new ArrayList<>(first.readers());
    kept.revoked().forEach(unit -> readers.removeIf(reader -> reader.key().equals(unit.key())));
    for (Roster tip : all) {
      ProtectKind theirs = tip.protection(kind);
      ProtectKind before = kept.at(kept.sharedSize(tip)).protection(kind);
      if (theirs != null && !theirs.equals(before) && !kept.abandons(tip.entry())) {
        clear.retainAll(theirs.clear());
        readers.removeIf(reader ->
            before != null && before.hasReader(reader.key()) && !theirs.hasReader(reader.key()));
      }
    }
    ProtectKind own = kept.protection(kind);
    Set<SealingKey> lacking = keysOf(kind, all);
    lacking.removeAll(keysOf(kind, List.of(kept)));
    kept.protectionChanges()
        .forEach(change ->
            change
                .wrapped()
                .forEach(wrapped -> lacking.removeIf(key -> key.id() == wrapped.keyId())));
    if (own != null
        && lacking.isEmpty()
        && own.clear().equals(clear)
        && own.readers().equals(readers)
        && all.stream()
            .flatMap(branch -> branch.protectionChanges().stream())
            .filter(change -> Objects.equals(change.key(), own.key()))
            .allMatch(change ->
                change.readers().stream().map(KindReader::key).allMatch(own::hasReader))) {
      return null;
    }
    if (first.key() == null) {
      return ProtectKind.erasable(kind, clear);
    }
    lacking.add(first.key());
    Keyring ring = Keyring.of(authority, all);
    return withNewKey(kind, clear, readers, secretsOf(lacking, ring));
  }

  public ProtectKind withNewKey(
      String kind, List<String> clear, List<KindReader> readers, List<OpeningKey> earlier) {
    OpeningKey key = OpeningKey.generate();
    Stream<WrappedKey> forReaders =
        Stream.concat(holders.stream(), readers.stream().map(KindReader::key))
            .map(reader -> key.wrappedFor(OpeningKey.sealingKeyOf(reader)));
    return new ProtectKind(
        kind,
        clear,
        key.sealingKey(),
        readers,
        Stream.concat(forReaders, earlier.stream().map(old -> old.wrappedFor(key.sealingKey())))
            .toList());
  }

  private static Set<SealingKey> keysOf(String kind, List<Roster> branches) {
    return branches.stream()
        .flatMap(branch -> branch.protectionChanges().stream())
        .filter(change -> change.kind().equals(kind))
        .map(ProtectKind::key)
        .filter(Objects::nonNull)
        .collect(Collectors.toCollection(LinkedHashSet::new));
  }

  /** A thief, or a replaced key on another branch, may have made keys that the ring lacks. */
  private static List<OpeningKey> secretsOf(Set<SealingKey> keys, Keyring ring) {
    return keys.stream().map(key -> ring.key(key.id())).filter(Objects::nonNull).toList();
  }

  private static OpeningKey secretOf(SealingKey key, Keyring ring) {
    return Objects.requireNonNull(
        ring.key(key.id()), "the roster wraps a key for others than the authority");
  }
}
