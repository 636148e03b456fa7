package muster.proof.audit;

import java.util.List;
import muster.proof.check.Verdict;
import muster.proof.codec.MalformedException;
import muster.proof.file.Attestation;
import muster.proof.file.Attested;
import muster.proof.legacy.OldDoubts;
import muster.proof.log.Frontier;
import muster.proof.log.UnitId;
import muster.proof.merge.Answer;
import muster.proof.merge.DoubtRules;
import muster.proof.merge.FrontierRecords;
import muster.proof.merge.HeldRecords;
import muster.proof.merge.Merge;
import muster.proof.merge.Query;

/** Works out one file's answers again, from the records at its frontier. */
record Recount(String name, Verdict.Valid verdict, List<Attestation> signed) {
  static Recount of(String name, Verdict.Valid verdict, List<Attested> reads) {
    return new Recount(
        name,
        verdict,
        reads.stream().map(Attested::attestation).filter(Attestation::hasQuery).toList());
  }

  Frontier frontier() {
    return verdict.frontier();
  }

  List<Query> queries() {
    return signed.stream().map(Recount::queryOf).toList();
  }

  /** Says false, and checks nothing, if some of the frontier's records are not held. */
  boolean requireSameAnswers(HeldRecords held) {
    if (signed.isEmpty()) {
      return true;
    }
    if (!frontier().entries().stream()
        .allMatch(entry ->
            entry.unit() == UnitId.ROSTER || entry.size() == 0 || held.holding(entry) != null)) {
      return false;
    }
    FrontierRecords records = new FrontierRecords(held, frontier(), verdict.roster());
    for (Attestation page : signed) {
      MalformedException.require(
          answer(queryOf(page), records).hash().equals(page.answer()),
          "the records give another answer than the one that the hub signed in " + name);
    }
    return true;
  }

  private static Answer answer(Query query, FrontierRecords records) {
    return query instanceof Query.Doubts doubts && doubts.rules() != DoubtRules.THIRD
        ? OldDoubts.answer(doubts, records)
        : Merge.answer(query, records);
  }

  private static Query queryOf(Attestation page) {
    return Query.decode(page.query().toArray());
  }
}
