package muster.api.mirror;

import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;
import muster.proof.file.ShortReads;
import muster.proof.file.SizedFrontier;
import muster.proof.log.Entry;
import muster.proof.merge.QueryVersion;
import org.jspecify.annotations.Nullable;

/**
 * Asks a hub for an edition: the answers of a scope, under a short proof that an outsider can
 * check.
 *
 * @param unit whose entries the proof is to show
 * @param roster the unit's own. Any later records come with the edition.
 * @param challenge which the witnesses are to follow
 * @param held null if the unit has no edition of this scope
 * @param version of the queries, 3 or 4
 */
public record MirrorRequest(
    MirrorScope scope,
    long unit,
    Entry roster,
    Hash challenge,
    @Nullable Held held,
    QueryVersion version) {
  private static final int HAS_HELD = 1;
  private static final int FOURTH_VERSION = 2;

  /**
   * Enough of an edition for any hub to work its answers out again, so that no hub need keep one.
   *
   * @param answers the hash of their {@link ShortReads#toBytes}
   */
  public record Held(SizedFrontier frontier, Entry roster, Hash stateRoot, Hash answers) {
    static Held read(Decoder in) {
      return new Held(SizedFrontier.read(in), Entry.read(in), Hash.read(in), Hash.read(in));
    }

    void write(Encoder out) {
      frontier.write(out);
      roster.write(out);
      out.hash(stateRoot).hash(answers);
    }
  }

  public static MirrorRequest read(Decoder in) {
    MirrorScope scope = MirrorScope.read(in);
    long unit = in.i64();
    Entry roster = Entry.read(in);
    Hash challenge = Hash.read(in);
    int flags = in.count(HAS_HELD | FOURTH_VERSION);
    return new MirrorRequest(
        scope,
        unit,
        roster,
        challenge,
        (flags & HAS_HELD) == 0 ? null : Held.read(in),
        (flags & FOURTH_VERSION) == 0 ? QueryVersion.V3 : QueryVersion.V4);
  }

  public void write(Encoder out) {
    scope.write(out);
    roster.write(out.i64(unit));
    out.hash(challenge)
        .varint((held == null ? 0 : HAS_HELD) | (version == QueryVersion.V4 ? FOURTH_VERSION : 0));
    if (held != null) {
      held.write(out);
    }
  }

  public byte[] toBytes() {
    return Encoder.bytesOf(this::write);
  }
}
