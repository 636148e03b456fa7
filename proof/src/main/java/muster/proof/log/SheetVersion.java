package muster.proof.log;

import java.nio.ByteBuffer;
import java.util.List;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;

/**
 * What a {@code sheet} record says. Its kind is that of the rows, and its key is the sheet's name.
 *
 * @param version the same for the same rows, at any unit
 * @param parts the {@linkplain SheetRow#part parts} that have those rows, all earlier in the
 *     writer's log. An undo has none.
 * @param follows earlier versions, which are no rivals of this one wherever they were imported. A
 *     return lists its own.
 * @param replaces old imports of this kind, which count no more
 * @param unnamed whether nobody has said how it relates to other imports
 * @param sample fingerprints of some rows. Sheets that share one may be versions of each other.
 */
public record SheetVersion(
    Hash version,
    List<Hash> parts,
    List<Hash> follows,
    List<OldImport> replaces,
    boolean unnamed,
    List<Integer> sample) {
  /** The limit of each list. */
  public static final int MAX_ITEMS = 1024;

  public SheetVersion {
    parts = limited(parts, "parts");
    follows = limited(follows, "earlier versions");
    replaces = limited(replaces, "old imports");
    sample = limited(sample, "marks");
  }

  /** The same rows under another version, or following others. */
  public SheetVersion as(Hash otherVersion, List<Hash> otherFollows) {
    return new SheetVersion(otherVersion, parts, otherFollows, replaces, unnamed, sample);
  }

  /** Whether its rows come back after another version, or an undo, had replaced them. */
  public boolean isReturn() {
    return follows.contains(version);
  }

  /** The versions that it follows, but for its own. */
  public List<Hash> earlier() {
    return follows.stream().filter(other -> !other.equals(version)).toList();
  }

  static SheetVersion read(Decoder in) {
    return new SheetVersion(
        Hash.read(in),
        in.list(MAX_ITEMS, Hash::read),
        in.list(MAX_ITEMS, Hash::read),
        in.list(MAX_ITEMS, OldImport::read),
        in.bool(),
        in.list(
            MAX_ITEMS, fingerprint -> ByteBuffer.wrap(fingerprint.raw(Integer.BYTES)).getInt()));
  }

  void write(Encoder out) {
    out.hash(version)
        .list(parts, (part, to) -> to.hash(part))
        .list(follows, (earlier, to) -> to.hash(earlier))
        .list(replaces, OldImport::write)
        .bool(unnamed)
        .list(
            sample,
            (fingerprint, to) ->
                to.raw(ByteBuffer.allocate(Integer.BYTES).putInt(fingerprint).array()));
  }

  private static <T> List<T> limited(List<T> items, String what) {
    MalformedException.require(
        items.size() <= MAX_ITEMS, "a sheet may list at most " + MAX_ITEMS + " " + what);
    return List.copyOf(items);
  }
}
