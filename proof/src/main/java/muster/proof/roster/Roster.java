package muster.proof.roster;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import muster.proof.codec.Decoder;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.crypto.VerifyingKey;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Frontier;
import muster.proof.log.Head;
import muster.proof.log.KeyChain;
import muster.proof.log.UnitId;
import muster.proof.roster.RosterChange.Genesis;
import muster.proof.tree.Peaks;
import org.jspecify.annotations.Nullable;

/**
 * The fold of one branch of log 0. Immutable. It checks no signature: the caller must have tied the
 * records to a head that it has {@link #signed}.
 */
public final class Roster {
  /** Hubs ever enrolled, retired ones included. */
  public static final int MAX_HUBS = 1024;

  public static final int MAX_UNITS = 100_000;

  public static final int MAX_BRANCHES = 256;
  public static final long DEFAULT_MAX_AGE_MILLIS = 30_000;

  /** What held just after one record. */
  private record Step(Hash root, int epoch, int unitCount) {}

  private final Hash cluster;
  private final List<FieldRecord> records;
  private final List<Step> steps;
  private final Peaks peaks;
  private final Entry entry;
  private final Membership members;
  private volatile @Nullable Roster lastPrefix;
  private volatile @Nullable Erasures erasures;
  private volatile @Nullable List<UnitInfo> revoked;

  /** Folds the records that have no step yet into {@code members}. */
  private Roster(
      Hash cluster, List<FieldRecord> records, List<Step> done, Peaks doneAt, Membership members) {
    List<Step> all = new ArrayList<>(done);
    Peaks at = doneAt;
    for (FieldRecord record : records.subList(done.size(), records.size())) {
      // An invalid change is a no-op, so that one mistake cannot wedge the signed log.
      if (at.size() > 0) {
        members.tryApply(record);
      }
      at = at.append(record.leafHash());
      all.add(new Step(at.root(), members.quorums.size() - 1, members.units.size()));
    }
    this.cluster = cluster;
    this.records = List.copyOf(records);
    this.steps = all;
    this.peaks = at;
    this.entry = Entry.of(UnitId.ROSTER, at);
    this.members = members;
  }

  /**
   * Folds a branch from its first record.
   *
   * @throws MalformedException if that record is not a valid genesis
   */
  public static Roster of(List<FieldRecord> records) {
    if (records.isEmpty() || !(RosterChange.from(records.getFirst()) instanceof Genesis genesis)) {
      throw new MalformedException("a roster must start with its genesis record");
    }
    Membership founders = new Membership(genesis, Genesis.levelOf(records.getFirst()));
    return new Roster(records.getFirst().leafHash(), records, List.of(), Peaks.EMPTY, founders);
  }

  static Roster excerpt(Hash cluster, Membership members) {
    return new Roster(cluster, List.of(), List.of(), Peaks.EMPTY, members);
  }

  /** Whether it has no records, and knows only what a {@link RosterExcerpt} told it. */
  public boolean isExcerpt() {
    return records.isEmpty();
  }

  /** Those of the rosters that no other goes on from. */
  public static List<Roster> tips(Roster own, List<Roster> others) {
    List<Roster> all = Stream.concat(Stream.of(own), others.stream()).distinct().toList();
    return all.stream()
        .filter(a -> all.stream().noneMatch(b -> b.size() > a.size() && b.hasPrefix(a.entry())))
        .toList();
  }

  /** The only branch, or the one that abandons all the others. Null while the roster is forked. */
  public static @Nullable Roster choose(List<Roster> branches) {
    List<Roster> winners =
        branches.stream().filter(branch -> branch.abandonsAllOthers(branches)).toList();
    return winners.size() == 1 ? winners.getFirst() : null;
  }

  /**
   * The branch whose units and cut-offs hold at a frontier: the chosen one, or while the roster is
   * forked, the one with the lowest root among those whose units are the frontier's. Those that an
   * earlier fork left behind come last, unless they were left under the first rule.
   *
   * @throws MalformedException if the frontier's units are not that branch's
   */
  public static Roster governing(List<Roster> branches, Frontier frontier) {
    Roster chosen = choose(branches);
    long[] listed = Arrays.stream(frontier.units()).skip(1).toArray();
    List<Roster> ruling =
        chosen == null ? branches.stream().filter(Roster::hasSecondForkRule).toList() : List.of();
    return (chosen == null ? branches : List.of(chosen))
        .stream()
            .filter(
                b -> Arrays.equals(listed, b.units().stream().mapToLong(UnitInfo::id).toArray()))
            .min(
                Comparator.comparing((Roster b) -> b.isAbandonedByAny(ruling))
                    .thenComparing(Roster::entry))
            .orElseThrow(() ->
                new MalformedException("the frontier does not list exactly the roster's units"));
  }

  public static int readHubId(Decoder in) {
    return in.count(MAX_HUBS - 1);
  }

  /** The roster with one more record. A record that is no valid change alters only the log. */
  public Roster apply(FieldRecord record) {
    return applyAll(List.of(record));
  }

  /** The same for several records, with one copy of the members for them all. */
  public Roster applyAll(List<FieldRecord> more) {
    List<FieldRecord> longer = new ArrayList<>(records);
    longer.addAll(more);
    return new Roster(cluster, longer, steps, peaks, new Membership(members));
  }

  /** Why the authority must not sign this change next, or null if it may. */
  public @Nullable String objection(RosterChange change) {
    return Objections.to(change, members);
  }

  /** The cluster id: the leaf hash of the first record. */
  public Hash cluster() {
    return cluster;
  }

  /** The authority's present key. */
  public VerifyingKey authority() {
    return keyChain().authority(members.authority);
  }

  public List<VerifyingKey> replacedAuthorities() {
    return keyChain().replaced(members.authority);
  }

  public KeyChain keyChain() {
    return members.keyChain;
  }

  public Entry entry() {
    return entry;
  }

  public Peaks peaks() {
    return peaks;
  }

  public long size() {
    return records.size();
  }

  public List<FieldRecord> records() {
    return records;
  }

  /** Whether the entry names this roster or a non-empty prefix of it. */
  public boolean hasPrefix(Entry entry) {
    return entry.unit() == UnitId.ROSTER
        && entry.size() >= 1
        && entry.size() <= size()
        && step(entry.size()).root().equals(entry.root());
  }

  /** How many records two branches of one cluster's roster share. */
  public long sharedSize(Roster other) {
    long size = Math.min(size(), other.size());
    while (size > 1 && !step(size).root().equals(other.step(size).root())) {
      size--;
    }
    return size;
  }

  /** Whether the other branch changed the hubs after they parted, or has a unit that this lacks. */
  public boolean lacksMembersOf(Roster other) {
    return other.quorum().epoch() > epochAt(sharedSize(other))
        || other.units().stream().anyMatch(unit -> unit(unit.id()) == null);
  }

  /** Whether it does, and no change was forced since they parted, so a loss would be undeclared. */
  public boolean undoes(Roster other) {
    return lacksMembersOf(other) && lastForcedEpoch() <= epochAt(sharedSize(other));
  }

  /**
   * Whether the other branch has an order to erase that this lacks, or a protection that the
   * authority had not seen. It takes over the protections of all that it names as abandoned.
   */
  public boolean overlooks(Roster other) {
    long shared = sharedSize(other);
    long seen = other.size();
    while (seen > shared && !abandons(new Entry(UnitId.ROSTER, seen, other.step(seen).root()))) {
      seen--;
    }
    return !other.orders().stream().allMatch(erasures()::includes)
        || other.records.stream().skip(seen).anyMatch(RosterChange.ProtectKind::isIn);
  }

  /**
   * Whether records may be sealed under the other branch with a key that this one does not wrap.
   */
  public boolean lacksKeysOf(Roster other) {
    return !wrappedKeyIds().containsAll(other.wrappedKeyIds());
  }

  private Set<Long> wrappedKeyIds() {
    return members.protectionChanges.stream()
        .flatMap(change -> change.wrapped().stream())
        .map(WrappedKey::keyId)
        .collect(Collectors.toSet());
  }

  /** The roster as it was with {@code size} records. */
  public Roster at(long size) {
    if (size == size()) {
      return this;
    }
    Roster prefix = lastPrefix;
    if (prefix == null || prefix.size() != size) {
      prefix = of(records.subList(0, Math.toIntExact(size)));
      lastPrefix = prefix;
    }
    return prefix;
  }

  /** The release whose formats this branch has turned on. */
  public ReleaseLevel release() {
    return members.release;
  }

  /** Whether that release's formats may be written, such as version 2 records for 0.4. */
  public boolean allows(ReleaseLevel level) {
    return release().includes(level);
  }

  public RevokedTokens revokedTokens() {
    return members.revokedTokens;
  }

  /** When the unit's invitation expires. Null if it made its own key. */
  public @Nullable Long invitedUntil(long unit) {
    return members.invitedUntil.get(unit);
  }

  /** Null if the unit was never limited. */
  public @Nullable Grants grants(long unit) {
    return members.grants.isEmpty() ? null : members.grants.get(unit);
  }

  /** What the unit may do now. */
  public WriteGrant presentGrant(long unit) {
    return Objects.requireNonNullElse(grants(unit), Grants.UNLIMITED).present();
  }

  /**
   * Every area that the unit has ever been granted, with no quota. Its denied records that this
   * allows are pending: it may have been away when its grant ended. Null if it can have none.
   */
  public @Nullable WriteGrant pendingGrant(long unit) {
    WriteGrant ever = members.everGranted.get(unit);
    return ever == null
            || Objects.requireNonNull(unit(unit)).revoked()
            || presentGrant(unit).includes(ever)
        ? null
        : ever;
  }

  public boolean hasPendingGrants() {
    return members.grants.keySet().stream().anyMatch(unit -> pendingGrant(unit) != null);
  }

  /** How each protected kind is protected now. */
  public Collection<RosterChange.ProtectKind> protections() {
    return Collections.unmodifiableCollection(members.protections.values());
  }

  /** Those, and all that they replaced, oldest first. */
  public List<RosterChange.ProtectKind> protectionChanges() {
    return Collections.unmodifiableList(members.protectionChanges);
  }

  /** Null if the kind is written in the clear. Case and spaces at its ends make no difference. */
  public RosterChange.@Nullable ProtectKind protection(String kind) {
    return members.protections.isEmpty()
        ? null
        : members.protections.get(Membership.withoutSlips(kind));
  }

  /**
   * The protection that a record should have and lacks. A bare amount or a sheet record needs none,
   * since hubs must read it.
   */
  public RosterChange.@Nullable ProtectKind protectionLackedBy(FieldRecord record) {
    if (members.protections.isEmpty() || record.isProtected()) {
      return null;
    }
    boolean hides =
        switch (record.op()) {
          case SET, LOG -> true;
          case ADD, COUNT ->
              !record.details().attachments().isEmpty()
                  || (record.blobLength() > 0 && record.details().row() == null);
          case SHEET -> false;
        };
    return hides ? protection(record.kind()) : null;
  }

  /** The orders to erase, oldest first. */
  public List<RosterChange.Erase> orders() {
    return Collections.unmodifiableList(members.orders);
  }

  public Erasures erasures() {
    Erasures known = erasures;
    if (known == null) {
      known = Erasures.ordered(members.orders);
      erasures = known;
    }
    return known;
  }

  public long maxAgeMillis() {
    return members.maxAgeMillis;
  }

  /** Every unit, revoked ones included, in ordinal order. */
  public List<UnitInfo> units() {
    return Collections.unmodifiableList(members.units);
  }

  /** The revoked units, in ordinal order. */
  public List<UnitInfo> revoked() {
    List<UnitInfo> known = revoked;
    if (known == null) {
      known = members.units.stream().filter(UnitInfo::revoked).toList();
      revoked = known;
    }
    return known;
  }

  /** How many units were enrolled when the roster had {@code rosterSize} records. */
  public int unitCountAt(long rosterSize) {
    return step(rosterSize).unitCount();
  }

  public @Nullable UnitInfo unit(long id) {
    return members.unit(id);
  }

  /** The unit that took this name last. */
  public @Nullable UnitInfo unitNamed(String name) {
    return unit(members.unitsByName.getOrDefault(name, UnitId.ROSTER));
  }

  /** The revoked units whose name has passed to this one, oldest first. Renaming it keeps them. */
  public List<Long> predecessors(long unit) {
    return members.predecessors.getOrDefault(unit, List.of());
  }

  public @Nullable UnitInfo unitWithKey(VerifyingKey key) {
    return unit(members.unitsByKey.getOrDefault(key, UnitId.ROSTER));
  }

  /** The key that signs a log's heads: the authority's for log 0. */
  public @Nullable VerifyingKey keyOf(long unit) {
    if (unit == UnitId.ROSTER) {
      return authority();
    }
    UnitInfo info = unit(unit);
    return info == null ? null : info.key();
  }

  /** Every hub ever enrolled, by id. {@link #quorum()} has those in service. */
  public List<HubInfo> hubs() {
    return Collections.unmodifiableList(members.hubs);
  }

  /** Hubs as they were before each change of their address. */
  public List<HubInfo> hubsBeforeMoves() {
    return Collections.unmodifiableList(members.beforeMoves);
  }

  public @Nullable HubInfo hub(int id) {
    return id >= 0 && id < members.hubs.size() ? members.hubs.get(id) : null;
  }

  /** The hub in service with this name, or else the last retired one. */
  public @Nullable HubInfo hubNamed(String name) {
    return members.hubs.stream()
        .filter(hub -> hub.name().equals(name))
        .max(
            Comparator.comparing((HubInfo hub) -> quorum().contains(hub.id()))
                .thenComparingInt(HubInfo::id))
        .orElse(null);
  }

  public @Nullable HubInfo hubWithKey(VerifyingKey key) {
    return hub(members.hubsByKey.getOrDefault(key, -1));
  }

  public Quorum quorum() {
    return members.quorums.getLast();
  }

  public Quorum quorum(int epoch) {
    return members.quorums.get(epoch);
  }

  public int epochAt(long rosterSize) {
    return step(rosterSize).epoch();
  }

  /** The epoch that began with the enrolment of that hub. */
  public int firstEpochOf(HubInfo hub) {
    return members.quorums.stream()
        .filter(quorum -> quorum.contains(hub.id()))
        .findFirst()
        .orElseThrow()
        .epoch();
  }

  /** The latest epoch that the authority forced, or 0 if it never has. */
  public int lastForcedEpoch() {
    int epoch = quorum().epoch();
    while (epoch > 0 && !quorum(epoch).forced()) {
      epoch--;
    }
    return epoch;
  }

  /** What a hub must hold before it takes over after a forced change. */
  public List<Entry> expected() {
    return Collections.unmodifiableList(members.expected);
  }

  /** Whether the authority has given up the branch with that tip in favour of this one. */
  public boolean abandons(Entry tip) {
    return members.abandoned.contains(tip);
  }

  public boolean isAbandonedByAny(List<Roster> branches) {
    return branches.stream().anyMatch(other -> other.setsAside(this));
  }

  /** Whether it has later keys than that branch, or has the same and abandons it. */
  public boolean setsAside(Roster other) {
    return keyChain().outranks(other.keyChain())
        || (abandons(other.entry) && keyChain().equals(other.keyChain()));
  }

  private boolean hasSecondForkRule() {
    return records.stream().anyMatch(RosterChange::namesSecondForkRule);
  }

  private Step step(long rosterSize) {
    return steps.get(Math.toIntExact(rosterSize - 1));
  }

  private boolean abandonsAllOthers(List<Roster> branches) {
    return branches.stream().allMatch(other -> hasPrefix(other.entry()) || setsAside(other));
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Roster that && peaks.equals(that.peaks);
  }

  @Override
  public int hashCode() {
    return peaks.hashCode();
  }

  @Override
  public String toString() {
    return "Roster[" + size() + " records, root=" + peaks.root() + "]";
  }

  /** Whether a log's key signed this head. For log 0 that is the present key, or a successor. */
  public boolean signed(Head head) {
    if (head.unit() == UnitId.ROSTER) {
      return head.keyChain().startsWith(keyChain()) && isAnyAuthoritys(head);
    }
    VerifyingKey key = keyOf(head.unit());
    return key != null && head.verifies(cluster(), key);
  }

  /** Whether it is a head of log 0 by some key of the authority, which may have been replaced. */
  public boolean isAnyAuthoritys(Head head) {
    return head.unit() == UnitId.ROSTER
        && head.verifies(cluster(), head.keyChain().authority(members.authority))
        && head.keyChain().holds(cluster(), members.authority);
  }

  /** The same, by a key that this roster has not replaced. The head may be on another branch. */
  public boolean admits(Head head) {
    return keyChain().admits(head.keyChain()) && isAnyAuthoritys(head);
  }
}
