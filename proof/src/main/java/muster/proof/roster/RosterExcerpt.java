package muster.proof.roster;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.crypto.VerifyingKey;
import muster.proof.log.UnitId;
import muster.proof.roster.RosterChange.ProtectKind;

/**
 * As much of a roster as one new unit needs to queue records and to find a hub. It fits in a QR
 * code, as a whole roster does not. Nobody has signed it, so a unit sends nothing by it.
 *
 * @param hubs a few of those in service, by id
 * @param protections without their readers
 */
public record RosterExcerpt(
    Hash cluster,
    VerifyingKey authority,
    int crashes,
    int liars,
    List<HubInfo> hubs,
    UnitInfo unit,
    WriteGrant grant,
    List<ProtectKind> protections) {
  private static final int MAX_TEXT_BYTES = 255;

  public static RosterExcerpt of(Roster roster, UnitInfo unit, List<HubInfo> hubs) {
    return new RosterExcerpt(
        roster.cluster(),
        roster.authority(),
        roster.quorum().crashes(),
        roster.quorum().liars(),
        hubs.stream().sorted(Comparator.comparingInt(HubInfo::id)).toList(),
        unit,
        roster.presentGrant(unit.id()),
        roster.protections().stream()
            .map(p -> new ProtectKind(p.kind(), p.clear(), p.key(), List.of(), List.of()))
            .toList());
  }

  /** A roster of no records. A member is found at its number, so copies fill the places before. */
  public Roster toRoster() {
    Membership members = new Membership(authority, ReleaseLevel.V0_5);
    hubs.forEach(
        hub -> members.hubs.addAll(Collections.nCopies(hub.id() + 1 - members.hubs.size(), hub)));
    members.quorums.add(
        new Quorum(0, hubs.stream().map(HubInfo::id).toList(), crashes, liars, false));
    members.units.addAll(Collections.nCopies(UnitId.ordinal(unit.id()), unit));
    members.unitsByKey.put(unit.key(), unit.id());
    members.unitsByName.put(unit.name(), unit.id());
    members.maxAgeMillis = Roster.DEFAULT_MAX_AGE_MILLIS;
    if (!grant.equals(WriteGrant.UNLIMITED)) {
      members.apply(new RosterChange.SetGrants(List.of(unit.id()), Grants.only(grant)));
    }
    protections.forEach(members::apply);
    return Roster.excerpt(cluster, members);
  }

  public void write(Encoder out) {
    authority.write(out.hash(cluster));
    out.varint(crashes).varint(liars);
    out.list(
        hubs,
        (hub, to) ->
            hub.key()
                .write(to.varint(hub.id()).text(hub.name()).text(hub.host()).varint(hub.port())));
    unit.key().write(out.varint(UnitId.ordinal(unit.id())).text(unit.name()));
    grant.write(out.list(unit.homes(), (hub, to) -> to.varint(hub)));
    out.list(protections, RosterChange::write);
  }

  public static RosterExcerpt read(Decoder in) {
    return new RosterExcerpt(
        Hash.read(in),
        VerifyingKey.read(in),
        in.count(Roster.MAX_HUBS),
        in.count(Roster.MAX_HUBS),
        in.list(Roster.MAX_HUBS, RosterExcerpt::readHub),
        readUnit(in),
        WriteGrant.read(in),
        in.list(Integer.MAX_VALUE, RosterExcerpt::readProtection));
  }

  private static HubInfo readHub(Decoder in) {
    int id = Roster.readHubId(in);
    String name = in.text(MAX_TEXT_BYTES);
    String host = in.text(MAX_TEXT_BYTES);
    int port = in.count(Character.MAX_VALUE);
    return new HubInfo(id, name, "", VerifyingKey.read(in), host, port);
  }

  private static UnitInfo readUnit(Decoder in) {
    int ordinal = in.count(Roster.MAX_UNITS);
    String name = in.text(MAX_TEXT_BYTES);
    VerifyingKey key = VerifyingKey.read(in);
    List<Integer> homes = in.list(Roster.MAX_HUBS, Roster::readHubId);
    return new UnitInfo(UnitId.of(ordinal, key), name, "", key, homes, null);
  }

  private static ProtectKind readProtection(Decoder in) {
    if (RosterChange.read(in) instanceof ProtectKind protection) {
      return protection;
    }
    throw new MalformedException("that change protects no kind");
  }
}
