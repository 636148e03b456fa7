package muster.client.authority;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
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

/** Works out the roster's records for protected kinds, with the keys that they must wrap. */
public final class KindChanges {
  private static final int KEYS_IN_A_RECORD = 2_048;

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

  /**
   * What the kept branch must sign, so that it hides all that any other branch hid, and its readers
   * can open what was sealed there. A branch that a recovery sets aside may be a thief's, so it can
   * only hide more. A kind also gets a new key after a rotation, and loses its revoked readers.
   */
  public List<RosterChange> merged(Roster kept, List<Roster> tips) {
    List<Roster> all = Stream.concat(Stream.of(kept), tips.stream()).toList();
    Set<String> kinds = new TreeSet<>(KindChanges::compareKinds);
    all.forEach(branch -> branch.protections().forEach(rule -> kinds.add(rule.kind())));
    return kinds.stream().<RosterChange>flatMap(kind -> merged(kind, kept, all).stream()).toList();
  }

  private List<ProtectKind> merged(String kind, Roster kept, List<Roster> all) {
    ProtectKind own = kept.protection(kind);
    List<ProtectKind> history = changesOf(kind, all);
    List<String> clear = new ArrayList<>((own == null ? history.getLast() : own).clear());
    List<KindReader> readers = new ArrayList<>(trustedReaders(kind, kept, all));
    kept.revoked().forEach(unit -> readers.removeIf(reader -> reader.key().equals(unit.key())));
    for (Roster tip : all) {
      if (own != null && (tip.equals(kept) || kept.abandons(tip.entry()))) {
        continue;
      }
      Roster fork = kept.at(kept.sharedSize(tip));
      ProtectKind before = fork.protection(kind);
      List<ProtectKind> since = changesOf(kind, List.of(tip));
      // A thief may have taken back what the owner hid, so there each change counts.
      int from = changesOf(kind, List.of(fork)).size();
      from = isSetAside(tip, kept) ? from : Math.max(from, since.size() - 1);
      for (ProtectKind theirs : since.subList(from, since.size())) {
        clear.retainAll(theirs.clear());
        readers.removeIf(reader ->
            before != null && before.hasReader(reader.key()) && !theirs.hasReader(reader.key()));
      }
    }
    Set<SealingKey> keys = new LinkedHashSet<>();
    history.stream().map(ProtectKind::key).filter(Objects::nonNull).forEach(keys::add);
    boolean hidesAsMuch = own != null && own.clear().equals(clear) && own.readers().equals(readers);
    if (keys.isEmpty()) {
      return hidesAsMuch ? List.of() : List.of(ProtectKind.erasable(kind, clear));
    }
    SealingKey present = own == null ? null : own.key();
    Keyring ring = Keyring.of(authority, all);
    if (own != null && present != null && isHeldByAll(present, kept)) {
      // The present key opens these, so only it need be wrapped anew.
      changesOf(kind, List.of(kept)).forEach(change -> keys.remove(change.key()));
      Set<Long> wrapped = wrappedIn(kept).map(WrappedKey::keyId).collect(Collectors.toSet());
      keys.removeIf(key -> wrapped.contains(key.id()) || ring.key(key.id()) == null);
      if (hidesAsMuch
          && keys.isEmpty()
          && history.stream()
              .filter(change -> present.equals(change.key()))
              .flatMap(change -> change.readers().stream())
              .allMatch(reader -> own.hasReader(reader.key()))) {
        return List.of();
      }
      keys.add(present);
    }
    return withNewKeys(kind, clear, readers, secretsOf(keys, ring));
  }

  /** Those of the first branch that seals the kind and is not set aside. */
  private static List<KindReader> trustedReaders(String kind, Roster kept, List<Roster> all) {
    return all.stream()
        .filter(tip -> !isSetAside(tip, kept))
        .map(tip -> tip.protection(kind))
        .filter(rule -> rule != null && rule.key() != null)
        .findFirst()
        .map(ProtectKind::readers)
        .orElse(List.of());
  }

  private static boolean isSetAside(Roster tip, Roster kept) {
    return kept.keyChain().recoversFrom(tip.keyChain());
  }

  private boolean isHeldByAll(SealingKey key, Roster roster) {
    List<Long> recipients =
        wrappedIn(roster)
            .filter(one -> one.keyId() == key.id())
            .map(WrappedKey::recipientId)
            .toList();
    return holders.stream()
        .allMatch(holder -> recipients.contains(OpeningKey.sealingKeyOf(holder).id()));
  }

  private static Stream<WrappedKey> wrappedIn(Roster roster) {
    return roster.protectionChanges().stream().flatMap(change -> change.wrapped().stream());
  }

  /** A thief could make more keys than one record can wrap, so it may take a chain of new ones. */
  private List<ProtectKind> withNewKeys(
      String kind, List<String> clear, List<KindReader> readers, List<OpeningKey> earlier) {
    List<ProtectKind> changes = new ArrayList<>();
    List<OpeningKey> left = new ArrayList<>(earlier);
    while (true) {
      OpeningKey key = OpeningKey.generate();
      List<OpeningKey> some = left.subList(0, Math.min(left.size(), KEYS_IN_A_RECORD));
      changes.add(sealedTo(key, kind, clear, readers, some));
      some.clear();
      if (left.isEmpty()) {
        return changes;
      }
      left.addFirst(key);
    }
  }

  public ProtectKind withNewKey(
      String kind, List<String> clear, List<KindReader> readers, List<OpeningKey> earlier) {
    return sealedTo(OpeningKey.generate(), kind, clear, readers, earlier);
  }

  private ProtectKind sealedTo(
      OpeningKey key,
      String kind,
      List<String> clear,
      List<KindReader> readers,
      List<OpeningKey> earlier) {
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

  private static List<ProtectKind> changesOf(String kind, List<Roster> branches) {
    return branches.stream()
        .flatMap(branch -> branch.protectionChanges().stream())
        .filter(change -> compareKinds(change.kind(), kind) == 0)
        .toList();
  }

  /** As {@link Roster#protection} tells them apart. */
  private static int compareKinds(String one, String other) {
    return one.strip().toLowerCase(Locale.ROOT).compareTo(other.strip().toLowerCase(Locale.ROOT));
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
