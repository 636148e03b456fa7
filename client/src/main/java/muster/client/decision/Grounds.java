package muster.client.decision;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import muster.client.read.KeyDoubt;
import muster.client.read.Names;
import muster.proof.check.Verdict;
import muster.proof.codec.MalformedException;
import muster.proof.file.Attested;
import muster.proof.file.ProofFile;
import muster.proof.merge.Answer;
import muster.proof.merge.Page;
import muster.proof.merge.Part;
import muster.proof.merge.Query;
import muster.proof.merge.Result;
import org.jspecify.annotations.Nullable;

/** A proof file that has passed the checker, and on which a decision rests. */
public final class Grounds {
  private final ProofFile file;
  private final Verdict.Valid verdict;

  /** The first page of each answer, by its question with {@link Page#FIRST}. */
  private final Map<Query, Attested> firstPages = new HashMap<>();

  Grounds(ProofFile file, Verdict.Valid verdict) {
    this.file = file;
    this.verdict = verdict;
    for (Attested read : file.reads()) {
      if (read.attestation().hasQuery()) {
        Query query = Query.decode(read.attestation().query().toArray());
        if (query.page().after() == null) {
          firstPages.putIfAbsent(query.with(Page.FIRST), read);
        }
      }
    }
  }

  public ProofFile file() {
    return file;
  }

  public Verdict.Valid verdict() {
    return verdict;
  }

  Answer values(Item item) {
    return answer(new Query.Values(item.keys(), Page.FIRST), item);
  }

  Answer overruled(Item item) {
    return answer(new Query.Overruled(item.keys(), Page.FIRST), item);
  }

  /** The signed answer to exactly this question, so that a hub cannot answer an easier one. */
  private Answer answer(Query question, Item item) {
    Attested read = firstPages.get(question);
    if (read == null) {
      throw new MalformedException("it has no answer for " + item.text());
    }
    return Answer.decode(read.answer().toArray());
  }

  /** The units whose words make up a key's values. */
  Stream<Long> authors(Item item) {
    return values(item).results().stream()
        .flatMap(result ->
            switch (result) {
              case Result.Latest latest -> latest.mentions().stream().map(one -> one.id().unit());
              case Result.Sum sum -> sum.parts().stream().map(Part::unit);
              default -> Stream.empty();
            });
  }

  /** Why no go may rest on this key, whatever its value; null if one may. */
  @Nullable String doubt(Item item) {
    Answer answer = answer(new Query.Doubts(item.keys(), Page.FIRST), item);
    List<KeyDoubt> doubts = KeyDoubt.in(answer, item.keys(), new Names(verdict.roster()));
    if (!doubts.isEmpty()) {
      String more = doubts.size() == 1 ? "" : " There are " + (doubts.size() - 1) + " more doubts.";
      return doubts.getFirst().text()
          + more
          + " Settle it with `muster resolve`, or give --override REASON";
    }
    return answer.next() == null ? theft(item) : "it has been in doubt too often to judge";
  }

  private @Nullable String theft(Item item) {
    List<Long> lacked = verdict.currency().lackedCutOffs();
    return authors(item)
        .filter(lacked::contains)
        .map(new Names(verdict.roster())::unit)
        .findFirst()
        .map(unit ->
            "it rests on %s, which is revoked at a record that the hubs lack, so a thief may have written it; the authority must revoke it again"
                .formatted(unit))
        .orElse(null);
  }
}
