package muster.api;

import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Domain;
import muster.proof.crypto.Hash;
import muster.proof.crypto.VerifyingKey;
import muster.proof.log.FieldRecord;
import muster.proof.roster.Roster;
import org.jspecify.annotations.Nullable;

/**
 * What the authority lets the holder of a key read at every hub.
 *
 * @param generation the one that the roster had for its name when it was made
 * @param kinds null for every kind
 * @param expires null if it lasts until it is revoked
 */
public record TokenGrant(
    String name,
    VerifyingKey key,
    long generation,
    Use use,
    @Nullable List<String> kinds,
    @Nullable Instant expires) {
  private static final int VERSION = 1;
  private static final List<Use> BY_CODE = List.of(Use.READ, Use.AUDIT, Use.COURIER);

  /** Its role. A courier's needs level 0.5. */
  public enum Use {
    READ,
    AUDIT,
    COURIER
  }

  /** What a revocation names. */
  public long id() {
    return Hash.of(key.toArray()).w0();
  }

  /** The name and the id, as in a hub's log. */
  public String fullName() {
    return name + "@" + HexFormat.of().toHexDigits(id());
  }

  /** The id in a {@link #fullName}; null for any other name. */
  public static @Nullable Long idIn(String name) {
    return name.matches("[\\w-]*@[0-9a-f]{16}")
        ? HexFormat.fromHexDigitsToLong(name.substring(name.indexOf('@') + 1))
        : null;
  }

  public boolean reads(String kind) {
    return kinds == null || kinds.contains(kind);
  }

  public boolean isRevokedIn(Roster roster) {
    return roster.revokedTokens().includes(id(), name, generation);
  }

  byte[] signedBytes(Hash cluster) {
    return write(Domain.TOKEN.begin(cluster).text(name)).toByteArray();
  }

  /** All but the name. */
  Encoder write(Encoder out) {
    key.write(out.u8(VERSION));
    return out.varint(generation)
        .varint(BY_CODE.indexOf(use))
        .optional(kinds, (names, to) -> to.list(names, (kind, item) -> item.text(kind)))
        .optional(expires, (end, to) -> to.i64(end.toEpochMilli()));
  }

  static TokenGrant read(String name, Decoder in) {
    in.version(VERSION, "a token");
    return new TokenGrant(
        name,
        VerifyingKey.read(in),
        in.varint(),
        BY_CODE.get(in.count(BY_CODE.size() - 1)),
        in.optional(names ->
            names.list(ClusterToken.MAX_LENGTH, kind -> kind.text(FieldRecord.MAX_KIND_BYTES))),
        in.optional(end -> Instant.ofEpochMilli(end.i64())));
  }
}
