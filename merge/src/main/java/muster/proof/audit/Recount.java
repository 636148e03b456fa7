package muster.proof.audit;

import java.util.List;
import muster.proof.check.CheckedProof;
import muster.proof.check.ShortVerdict;
import muster.proof.check.Verdict;
import muster.proof.codec.Bytes;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.file.ProvedAnswers;
import muster.proof.legacy.OldDoubts;
import muster.proof.log.Entry;
import muster.proof.log.Frontier;
import muster.proof.log.UnitId;
import muster.proof.merge.Answer;
import muster.proof.merge.DoubtRules;
import muster.proof.merge.FrontierRecords;
import muster.proof.merge.HeldRecords;
import muster.proof.merge.Merge;
import muster.proof.merge.Query;

/** Works out one file's answers again, from the records at its frontier. */
record Recount(String name, CheckedProof verdict, ProvedAnswers signed) {
  /** None for a short proof, whose entries can only be found among the records. */
  List<Entry> knownEntries() {
    return verdict instanceof Verdict.Valid full ? full.frontier().entries() : List.of();
  }

  List<Query> queries() {
    return signed.queries().stream().map(query -> Query.decode(query.toArray())).toList();
  }

  /** Says false, and checks nothing, if some of the frontier's records are not held. */
  boolean requireSameAnswers(HeldRecords held) {
    List<Query> queries = queries();
    if (queries.isEmpty()) {
      return true;
    }
    Frontier frontier =
        switch (verdict) {
          case Verdict.Valid full -> full.frontier();
          case ShortVerdict.WithRoster sized -> sized.frontierIn(held::rootsAt);
        };
    if (frontier == null
        || !frontier.entries().stream()
            .allMatch(entry ->
                entry.unit() == UnitId.ROSTER
                    || entry.size() == 0
                    || held.holding(entry) != null)) {
      return false;
    }
    FrontierRecords records = new FrontierRecords(held, frontier, verdict.roster());
    List<Bytes> answers = signed.answers();
    for (int i = 0; i < queries.size(); i++) {
      MalformedException.require(
          answer(queries.get(i), records).hash().equals(Hash.of(answers.get(i).toArray())),
          "the records give another answer than the one that the hub signed in " + name);
    }
    return true;
  }

  private static Answer answer(Query query, FrontierRecords records) {
    return query instanceof Query.Doubts doubts && doubts.rules() != DoubtRules.THIRD
        ? OldDoubts.answer(doubts, records)
        : Merge.answer(query, records);
  }
}
