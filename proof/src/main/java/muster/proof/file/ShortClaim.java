package muster.proof.file;

import java.util.SortedMap;
import java.util.TreeMap;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Domain;
import muster.proof.crypto.Hash;
import muster.proof.roster.Roster;
import org.jspecify.annotations.Nullable;

/**
 * What each signer of a short proof has found out for itself, beside the answers.
 *
 * @param asOfMillis the frontier is current as of this time, by its witnesses' clocks
 * @param lackedCutOffs of how many revoked units the frontier lacks the cut-off
 * @param names by id, the units that the answers mention
 * @param facts null in version 1
 */
public record ShortClaim(
    Hash stateRoot,
    long asOfMillis,
    int lackedCutOffs,
    SortedMap<Long, String> names,
    @Nullable ShortFacts facts) {
  private static final int MAX_NAME_BYTES = 300;

  static ShortClaim read(Decoder in, boolean withFacts) {
    Hash stateRoot = Hash.read(in);
    long asOfMillis = in.i64();
    int lackedCutOffs = in.count(Roster.MAX_UNITS);
    SortedMap<Long, String> names = new TreeMap<>();
    for (int left = in.count(Roster.MAX_UNITS); left > 0; left--) {
      long unit = in.varint();
      MalformedException.require(
          names.isEmpty() || names.lastKey() < unit, "names are repeated or out of order");
      names.put(unit, in.text(MAX_NAME_BYTES));
    }
    return new ShortClaim(
        stateRoot, asOfMillis, lackedCutOffs, names, withFacts ? ShortFacts.read(in) : null);
  }

  void write(Encoder out) {
    out.hash(stateRoot).i64(asOfMillis).varint(lackedCutOffs).varint(names.size());
    names.forEach((unit, name) -> out.varint(unit).text(name));
    if (facts != null) {
      facts.write(out);
    }
  }

  /** What is signed. {@code hubs} is {@link HubRoster#rootOf} the frontier's roster. */
  public Hash digest(Hash hubs, Answers answers) {
    if (facts != null) {
      return digest(answers.queries().size(), answers.tree().root());
    }
    Encoder out = Domain.SHORT.begin().hash(hubs);
    write(out);
    answers.write(out);
    return Hash.of(out);
  }

  /** That of version 2, over the root of the {@link Answers#tree}. */
  Hash digest(int answerCount, Hash answersRoot) {
    Encoder out = Domain.SHORT_2.begin();
    write(out);
    return Hash.of(out.varint(answerCount).hash(answersRoot));
  }
}
