package muster.proof.roster;

import java.util.List;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.crypto.SealingKey;
import muster.proof.crypto.VerifyingKey;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Rotation;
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

/**
 * The bytes of a {@link RosterChange}. A hub passes over a type that it does not know, so a new one
 * that bears on answers must not be signed while a hub of the previous release can still prove.
 */
final class ChangeFormat {
  private static final int VERSION = 1;
  private static final int MAX_TEXT_BYTES = 255;
  private static final int MAX_PORT = 65_535;

  private ChangeFormat() {}

  static void write(RosterChange change, Encoder out) {
    out.u8(VERSION);
    switch (change) {
      case Genesis c -> {
        c.authority().write(out.u8(0));
        out.hash(c.salt()).varint(c.maxAgeMillis()).list(c.hubs(), ChangeFormat::writeHub);
        out.varint(c.crashes()).varint(c.liars());
      }
      case EnrolUnits c -> out.u8(EnrolUnits.TYPE).list(c.units(), ChangeFormat::writeUnit);
      case ChangeHubs c -> {
        writeIds(c.retire(), out.u8(2).list(c.add(), ChangeFormat::writeHub));
        out.varint(c.crashes()).varint(c.liars()).bool(c.forced());
      }
      case SetUnit c ->
          writeIds(c.homes(), out.u8(3).i64(c.unit()).text(c.name()).text(c.region()));
      case SetHub c ->
          out.u8(4).varint(c.hub()).text(c.name()).text(c.region()).text(c.host()).varint(c.port());
      case SetMaxAge c -> out.u8(5).varint(c.maxAgeMillis());
      case Revoke c -> c.cutOff().write(out.u8(6));
      case ResolveFork c -> out.u8(7).list(c.abandoned(), Entry::write);
      case Expect c -> out.u8(8).list(c.entries(), Entry::write).bool(c.afresh());
      case RosterChange.ProtectKind c ->
          out.u8(11)
              .text(c.kind())
              .list(c.clear(), (field, to) -> to.text(field))
              .optional(c.key(), SealingKey::write)
              .list(c.readers(), KindReader::write)
              .list(c.wrapped(), WrappedKey::write);
      case RosterChange.SetGrants c ->
          c.grants().write(out.u8(13).list(c.units(), (unit, to) -> to.i64(unit)));
      case RosterChange.Invite c ->
          out.u8(14).list(c.units(), (unit, to) -> to.i64(unit)).i64(c.expiresMillis());
      case RosterChange.Rotate c -> c.rotation().write(out.u8(RosterChange.Rotate.TYPE));
      case SetRelease c -> c.level().write(out.u8(9));
      case RosterChange.Erase c ->
          out.u8(12).list(c.keys(), ErasedKey::write).list(c.expiries(), Expiry::write);
      case RevokeTokens c ->
          out.u8(10).list(c.ids(), (id, to) -> to.i64(id)).varint(c.generation());
    }
  }

  static RosterChange read(Decoder in) {
    in.version(VERSION, "a roster change");
    return switch (in.u8()) {
      case 0 ->
          new Genesis(
              VerifyingKey.read(in),
              Hash.read(in),
              in.varint(),
              hubs(in),
              hubCount(in),
              hubCount(in));
      case EnrolUnits.TYPE -> new EnrolUnits(in.list(Roster.MAX_UNITS, ChangeFormat::readUnit));
      case 2 -> new ChangeHubs(hubs(in), ids(in), hubCount(in), hubCount(in), in.bool());
      case 3 -> new SetUnit(in.i64(), text(in), text(in), ids(in));
      case 4 -> new SetHub(Roster.readHubId(in), text(in), text(in), text(in), in.count(MAX_PORT));
      case 5 -> new SetMaxAge(in.varint());
      case 6 -> new Revoke(Entry.read(in));
      case 7 -> new ResolveFork(in.list(Roster.MAX_BRANCHES, Entry::read));
      case 8 -> new Expect(in.list(Expect.MAX_ENTRIES, Entry::read), in.bool());
      case 9 -> new SetRelease(ReleaseLevel.read(in));
      case 10 -> new RevokeTokens(in.list(RevokeTokens.MAX_IDS, Decoder::i64), in.varint());
      case 11 ->
          new RosterChange.ProtectKind(
              in.text(FieldRecord.MAX_KIND_BYTES),
              in.list(RosterChange.ProtectKind.MAX_CLEAR, ChangeFormat::text),
              in.optional(SealingKey::read),
              in.list(RosterChange.ProtectKind.MAX_READERS, KindReader::read),
              in.list(RosterChange.ProtectKind.MAX_WRAPPED, WrappedKey::read));
      case 12 ->
          new RosterChange.Erase(
              in.list(RosterChange.Erase.MAX_KEYS, ErasedKey::read),
              in.list(RosterChange.Erase.MAX_EXPIRIES, Expiry::read));
      case 13 ->
          new RosterChange.SetGrants(in.list(Roster.MAX_UNITS, Decoder::i64), Grants.read(in));
      case 14 -> new RosterChange.Invite(in.list(Roster.MAX_UNITS, Decoder::i64), in.i64());
      case RosterChange.Rotate.TYPE -> new RosterChange.Rotate(Rotation.read(in));
      default -> throw new MalformedException("unknown type of roster change");
    };
  }

  private static void writeHub(NewHub hub, Encoder out) {
    hub.key().write(out.text(hub.name()).text(hub.region()));
    out.text(hub.host()).varint(hub.port());
  }

  private static NewHub readHub(Decoder in) {
    return new NewHub(text(in), text(in), VerifyingKey.read(in), text(in), in.count(MAX_PORT));
  }

  private static void writeUnit(NewUnit unit, Encoder out) {
    unit.key().write(out.text(unit.name()).text(unit.region()));
    writeIds(unit.homes(), out);
  }

  private static NewUnit readUnit(Decoder in) {
    return new NewUnit(text(in), text(in), VerifyingKey.read(in), ids(in));
  }

  private static void writeIds(List<Integer> hubs, Encoder out) {
    out.list(hubs, (hub, to) -> to.varint(hub));
  }

  private static List<Integer> ids(Decoder in) {
    return in.list(Roster.MAX_HUBS, Roster::readHubId);
  }

  private static List<NewHub> hubs(Decoder in) {
    return in.list(Roster.MAX_HUBS, ChangeFormat::readHub);
  }

  private static int hubCount(Decoder in) {
    return in.count(Roster.MAX_HUBS);
  }

  private static String text(Decoder in) {
    return in.text(MAX_TEXT_BYTES);
  }
}
