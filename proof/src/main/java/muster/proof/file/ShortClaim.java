package muster.proof.file;

import java.util.SortedMap;
import java.util.TreeMap;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Domain;
import muster.proof.crypto.Hash;
import muster.proof.roster.Roster;

/**
 * What each signer of a short proof has found out for itself, beside the answers.
 *
 * @param asOfMillis the frontier is current as of this time, by its witnesses' clocks
 * @param lackedCutOffs of how many revoked units the frontier lacks the cut-off
 * @param names by id, the units that the answers mention
 */
public record ShortClaim(
    Hash stateRoot, long asOfMillis, int lackedCutOffs, SortedMap<Long, String> names) {
  private static final int MAX_NAME_BYTES = 300;

  static ShortClaim read(Decoder in) {
    ShortClaim claim =
        new ShortClaim(Hash.read(in), in.i64(), in.count(Roster.MAX_UNITS), new TreeMap<>());
    for (int left = in.count(Roster.MAX_UNITS); left > 0; left--) {
      long unit = in.varint();
      MalformedException.require(
          claim.names.isEmpty() || claim.names.lastKey() < unit,
          "names are repeated or out of order");
      claim.names.put(unit, in.text(MAX_NAME_BYTES));
    }
    return claim;
  }

  void write(Encoder out) {
    out.hash(stateRoot).i64(asOfMillis).varint(lackedCutOffs).varint(names.size());
    names.forEach((unit, name) -> out.varint(unit).text(name));
  }

  /** What is signed. {@code hubs} is {@link HubRoster#rootOf} the frontier's roster. */
  public Hash digest(Hash hubs, Answers answers) {
    Encoder out = Domain.SHORT.begin().hash(hubs);
    write(out);
    answers.write(out);
    return Hash.of(out);
  }
}
