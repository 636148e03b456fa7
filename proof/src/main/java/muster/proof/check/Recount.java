package muster.proof.check;

import java.util.List;
import muster.proof.codec.MalformedException;
import muster.proof.file.Attestation;
import muster.proof.file.Attested;
import muster.proof.log.Entry;
import muster.proof.log.Frontier;
import muster.proof.merge.Merge;
import muster.proof.merge.Query;
import muster.proof.merge.RecordBatch;
import muster.proof.merge.Revocation;

/** Works out one file's answers again, from the records at its frontier. */
final class Recount {
  private final String name;
  private final Verdict.Valid verdict;
  private final List<Attestation> answered;
  private final List<Merge> merges;

  Recount(String name, Verdict.Valid verdict, List<Attested> reads) {
    this.name = name;
    this.verdict = verdict;
    this.answered =
        reads.stream().map(Attested::attestation).filter(Attestation::hasQuery).toList();
    this.merges =
        answered.stream()
            .map(attestation -> Query.decode(attestation.query().toArray()))
            .map(query -> new Merge(query, verdict.frontier(), verdict.roster()))
            .toList();
  }

  Frontier frontier() {
    return verdict.frontier();
  }

  int answerCount() {
    return merges.size();
  }

  boolean hasOneBranchOf(long unit) {
    return frontier().entriesOf(unit).size() <= 1 && Revocation.of(verdict.roster(), unit) == null;
  }

  /** Takes an entry's next records, and ignores those of other frontiers' entries. */
  void add(Entry entry, RecordBatch batch, int count) {
    if (count > 0 && frontier().entriesOf(entry.unit()).contains(entry)) {
      merges.forEach(merge -> merge.add(entry, batch, count));
    }
  }

  void requireSameAnswers() {
    for (int i = 0; i < merges.size(); i++) {
      MalformedException.require(
          merges.get(i).finish().hash().equals(answered.get(i).answer()),
          "the records give another answer than the one that the hub signed in " + name);
    }
  }
}
