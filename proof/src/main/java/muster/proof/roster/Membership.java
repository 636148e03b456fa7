package muster.proof.roster;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.VerifyingKey;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.KeyChain;
import muster.proof.log.UnitId;
import muster.proof.roster.RosterChange.ChangeHubs;
import muster.proof.roster.RosterChange.EnrolUnits;
import muster.proof.roster.RosterChange.Expect;
import muster.proof.roster.RosterChange.Genesis;
import muster.proof.roster.RosterChange.NewHub;
import muster.proof.roster.RosterChange.NewUnit;
import muster.proof.roster.RosterChange.ResolveFork;
import muster.proof.roster.RosterChange.Revoke;
import muster.proof.roster.RosterChange.RevokeTokens;
import muster.proof.roster.RosterChange.SetHub;
import muster.proof.roster.RosterChange.SetMaxAge;
import muster.proof.roster.RosterChange.SetRelease;
import muster.proof.roster.RosterChange.SetUnit;
import muster.proof.tree.Merkle;
import org.jspecify.annotations.Nullable;

/**
 * The state that roster changes act on, and their rules. A change is checked whole before any of it
 * applies. {@link Roster} changes only copies that nobody else can see yet.
 */
final class Membership {
  private static final long LONGEST_MAX_AGE_MILLIS = 365L * 24 * 60 * 60 * 1000;

  /** The first, which {@link #keyChain} may have replaced. */
  final VerifyingKey authority;

  final List<UnitInfo> units = new ArrayList<>();
  final List<HubInfo> hubs = new ArrayList<>();
  final List<HubInfo> beforeMoves = new ArrayList<>();
  final List<Quorum> quorums = new ArrayList<>();
  final Map<String, Long> unitsByName = new HashMap<>();
  final Map<Long, List<Long>> predecessors = new HashMap<>();
  final Map<VerifyingKey, Long> unitsByKey = new HashMap<>();
  final Map<VerifyingKey, Integer> hubsByKey = new HashMap<>();
  final Set<Entry> abandoned = new HashSet<>();
  final List<Entry> expected = new ArrayList<>();
  final List<RosterChange.Erase> orders = new ArrayList<>();
  final List<RosterChange.ProtectKind> protectionChanges = new ArrayList<>();
  final Map<String, RosterChange.ProtectKind> protections = new LinkedHashMap<>();
  final Map<Long, Grants> grants = new HashMap<>();
  final Map<Long, WriteGrant> everGranted = new HashMap<>();
  final Map<Long, Long> invitedUntil = new HashMap<>();
  long maxAgeMillis;
  ReleaseLevel release;
  RevokedTokens revokedTokens = RevokedTokens.NONE;
  KeyChain keyChain = KeyChain.NONE;

  Membership(VerifyingKey authority, ReleaseLevel release) {
    this.authority = authority;
    this.release = release;
  }

  Membership(Genesis genesis, ReleaseLevel release) {
    this(genesis.authority(), release);
    setMaxAge(genesis.maxAgeMillis());
    changeHubs(
        List.of(),
        new ChangeHubs(genesis.hubs(), List.of(), genesis.crashes(), genesis.liars(), false));
  }

  Membership(Membership other) {
    authority = other.authority;
    units.addAll(other.units);
    hubs.addAll(other.hubs);
    beforeMoves.addAll(other.beforeMoves);
    quorums.addAll(other.quorums);
    unitsByName.putAll(other.unitsByName);
    predecessors.putAll(other.predecessors);
    unitsByKey.putAll(other.unitsByKey);
    hubsByKey.putAll(other.hubsByKey);
    abandoned.addAll(other.abandoned);
    expected.addAll(other.expected);
    orders.addAll(other.orders);
    grants.putAll(other.grants);
    everGranted.putAll(other.everGranted);
    protectionChanges.addAll(other.protectionChanges);
    protections.putAll(other.protections);
    invitedUntil.putAll(other.invitedUntil);
    maxAgeMillis = other.maxAgeMillis;
    release = other.release;
    revokedTokens = other.revokedTokens;
    keyChain = other.keyChain;
  }

  /** Applies a change, or throws {@link MalformedException} and changes nothing. */
  void apply(RosterChange change) {
    switch (change) {
      case Genesis _ -> throw new MalformedException("the cluster already exists");
      case EnrolUnits c -> enrol(c.units());
      case ChangeHubs c -> changeHubs(quorums.getLast().hubs(), c);
      case SetUnit c -> setUnit(c);
      case SetHub c -> setHub(c);
      case SetMaxAge c -> setMaxAge(c.maxAgeMillis());
      case Revoke c -> revoke(c.cutOff());
      case ResolveFork c -> abandoned.addAll(c.abandoned());
      case Expect c -> expect(c);
      case RosterChange.Erase c -> erase(c);
      case RosterChange.ProtectKind c -> protect(c);
      case RosterChange.SetGrants c -> setGrants(c);
      case RosterChange.Invite c -> invite(c);
      case SetRelease c -> setRelease(c.level());
      case RevokeTokens c -> revokeTokens(c);
      case RosterChange.Rotate c -> keyChain = keyChain.with(c.rotation());
    }
  }

  /** Applies the record's change, or says why it does not apply. */
  @Nullable String tryApply(FieldRecord record) {
    try {
      apply(RosterChange.from(record));
      return null;
    } catch (MalformedException invalid) {
      return invalid.getMessage();
    }
  }

  @Nullable UnitInfo unit(long id) {
    int index = UnitId.ordinal(id) - 1;
    UnitInfo unit = index >= 0 && index < units.size() ? units.get(index) : null;
    return unit != null && unit.id() == id ? unit : null;
  }

  /** A slip of case or spacing must not put a name in the clear. */
  static String withoutSlips(String kind) {
    return kind.strip().toLowerCase(Locale.ROOT);
  }

  private void protect(RosterChange.ProtectKind change) {
    RosterChange.ProtectKind before = protections.get(withoutSlips(change.kind()));
    MalformedException.require(
        release.includes(ReleaseLevel.V0_4), "protecting a kind needs a cluster at release 0.4");
    MalformedException.require(!change.kind().isBlank(), "a kind cannot be empty");
    MalformedException.require(
        change.key() != null || before == null || before.key() == null,
        "a sealed kind is never unsealed");
    MalformedException.require(change.alters(before), "the kind has that protection already");
    Set<String> names = new HashSet<>();
    for (KindReader reader : change.readers()) {
      requireName(reader.name(), names.add(reader.name()));
      MalformedException.require(!hubsByKey.containsKey(reader.key()), "a hub cannot be a reader");
    }
    protectionChanges.add(change);
    protections.put(withoutSlips(change.kind()), change);
  }

  private void setGrants(RosterChange.SetGrants change) {
    MalformedException.require(
        release.includes(ReleaseLevel.V0_4), "grants need a cluster at release 0.4");
    for (long unit : change.units()) {
      enrolled(unit);
      MalformedException.require(
          change.grants().ended().stream()
              .map(Grants.Ended::cutOff)
              .allMatch(cutOff -> cutOff.unit() == unit && cutOff.size() > 0),
          "a grant's cut-off must have records of its unit");
    }
    WriteGrant granted = change.grants().together();
    for (long unit : change.units()) {
      grants.put(unit, change.grants());
      everGranted.merge(unit, granted, WriteGrant::or);
    }
  }

  private void invite(RosterChange.Invite change) {
    MalformedException.require(
        release.includes(ReleaseLevel.V0_5), "invitations need a cluster at release 0.5");
    change.units().forEach(unit -> invitedUntil.put(unit, change.expiresMillis()));
  }

  private void revokeTokens(RevokeTokens change) {
    RevokedTokens more = revokedTokens.with(change);
    MalformedException.require(!more.equals(revokedTokens), "those tokens are revoked already");
    revokedTokens = more;
  }

  private void enrol(List<NewUnit> added) {
    MalformedException.require(
        units.size() + added.size() <= Roster.MAX_UNITS,
        "a roster holds at most " + Roster.MAX_UNITS + " units");
    Set<String> names = new HashSet<>();
    Set<VerifyingKey> keys = new HashSet<>();
    for (NewUnit unit : added) {
      requireName(unit.name(), names.add(unit.name()) && isFreeUnitName(unit.name()));
      requireNewKey(unit.name(), unit.key(), keys);
      requireHubs(unit.homes());
    }
    for (NewUnit unit : added) {
      long id = UnitId.of(units.size() + 1, unit.key());
      units.add(new UnitInfo(id, unit.name(), unit.region(), unit.key(), unit.homes(), null));
      takeName(unit.name(), id);
      unitsByKey.put(unit.key(), id);
    }
  }

  private void changeHubs(List<Integer> serving, ChangeHubs change) {
    List<Integer> members = new ArrayList<>(serving);
    for (Integer hub : change.retire()) {
      MalformedException.require(
          members.remove(/* element */ hub), "hub " + hub + " is not in service");
    }
    Set<String> names = new HashSet<>();
    members.forEach(hub -> names.add(hubs.get(hub).name()));
    Set<VerifyingKey> keys = new HashSet<>();
    int nextId = hubs.size();
    for (NewHub hub : change.add()) {
      requireName(hub.name(), names.add(hub.name()));
      requireNewKey(hub.name(), hub.key(), keys);
      members.add(nextId++);
    }
    MalformedException.require(
        nextId <= Roster.MAX_HUBS, "a roster holds at most " + Roster.MAX_HUBS + " hubs");
    Quorum quorum =
        new Quorum(quorums.size(), members, change.crashes(), change.liars(), change.forced());
    MalformedException.require(
        quorum.receipts() <= members.size(),
        "saving would need " + quorum.receipts() + " hubs, and there are " + members.size());
    for (NewHub hub : change.add()) {
      hubsByKey.put(hub.key(), hubs.size());
      hubs.add(
          new HubInfo(hubs.size(), hub.name(), hub.region(), hub.key(), hub.host(), hub.port()));
    }
    quorums.add(quorum);
  }

  private void setUnit(SetUnit change) {
    UnitInfo old = enrolled(change.unit());
    boolean renamed = !old.name().equals(change.name());
    requireName(change.name(), !renamed || isFreeUnitName(change.name()));
    requireHubs(change.homes());
    if (renamed) {
      unitsByName.remove(old.name(), old.id());
      takeName(change.name(), old.id());
    }
    replace(
        new UnitInfo(
            old.id(), change.name(), change.region(), old.key(), change.homes(), old.cutOff()));
  }

  private void takeName(String name, long unit) {
    Long holder = unitsByName.put(name, unit);
    if (holder != null) {
      Set<Long> earlier = new LinkedHashSet<>(predecessors.getOrDefault(unit, List.of()));
      earlier.addAll(predecessors.getOrDefault(holder, List.of()));
      earlier.add(holder);
      earlier.remove(unit);
      predecessors.put(unit, List.copyOf(earlier));
    }
  }

  private void setHub(SetHub change) {
    int id = change.hub();
    requireHubs(List.of(id));
    requireName(
        change.name(),
        quorums.getLast().hubs().stream()
            .noneMatch(other -> other != id && hubs.get(other).name().equals(change.name())));
    HubInfo old = hubs.get(id);
    HubInfo next =
        new HubInfo(id, change.name(), change.region(), old.key(), change.host(), change.port());
    hubs.set(id, next);
    if (!next.address().equals(old.address())) {
      beforeMoves.add(old);
    }
  }

  private void setMaxAge(long millis) {
    MalformedException.require(
        millis > 0 && millis <= LONGEST_MAX_AGE_MILLIS, "max_age must be from 1 ms to 365 days");
    maxAgeMillis = millis;
  }

  private void setRelease(ReleaseLevel level) {
    MalformedException.require(
        !release.includes(level),
        "the cluster is at release " + release.text() + " already, and never goes back");
    // A program of 0.4 passes over a later level, and would then ignore grants too.
    MalformedException.require(
        level.stepsFrom(release).size() == 1, "the levels before " + level.text() + " come first");
    release = level;
  }

  private void revoke(Entry cutOff) {
    UnitInfo old = enrolled(cutOff.unit());
    MalformedException.require(
        cutOff.size() > 0 || cutOff.root().equals(Merkle.EMPTY),
        "a cut-off of no records must have the empty root");
    replace(new UnitInfo(old.id(), old.name(), old.region(), old.key(), old.homes(), cutOff));
  }

  private void erase(RosterChange.Erase order) {
    MalformedException.require(
        release.includes(ReleaseLevel.V0_4), "erasing needs a cluster at release 0.4");
    MalformedException.require(!order.isEmpty(), "an earlier order erases all of that");
    orders.add(order);
  }

  private void expect(Expect change) {
    change.entries().forEach(entry -> enrolled(entry.unit()));
    if (change.afresh()) {
      expected.clear();
    }
    expected.addAll(change.entries());
  }

  private void replace(UnitInfo unit) {
    units.set(UnitId.ordinal(unit.id()) - 1, unit);
  }

  private UnitInfo enrolled(long id) {
    UnitInfo unit = unit(id);
    if (unit == null) {
      throw new MalformedException("unit " + Long.toHexString(id) + " is not enrolled");
    }
    return unit;
  }

  /** A revoked unit's name passes to its replacement. */
  private boolean isFreeUnitName(String name) {
    Long holder = unitsByName.get(name);
    return holder == null || enrolled(holder).revoked();
  }

  private static void requireName(String name, boolean free) {
    MalformedException.require(!name.isEmpty(), "a name cannot be empty");
    if (!free) {
      throw new MalformedException("the name " + name + " is taken");
    }
  }

  private void requireNewKey(String name, VerifyingKey key, Set<VerifyingKey> inThisChange) {
    if (key.equals(authority)
        || unitsByKey.containsKey(key)
        || hubsByKey.containsKey(key)
        || !inThisChange.add(key)) {
      throw new MalformedException("the key of " + name + " is already enrolled");
    }
  }

  private void requireHubs(List<Integer> ids) {
    for (int id : ids) {
      if (id >= hubs.size()) {
        throw new MalformedException("hub " + id + " is not enrolled");
      }
    }
  }
}
