package muster.proof.check;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.file.Attestation;
import muster.proof.file.Attested;
import muster.proof.log.Entry;
import muster.proof.log.Frontier;
import muster.proof.merge.Answer;
import muster.proof.merge.Merge;
import muster.proof.merge.Query;
import muster.proof.merge.RecordBatch;
import muster.proof.merge.Revocation;

/** Works out one file's answers again, from the records at its frontier. */
final class Recount {
  private final String name;
  private final Verdict.Valid verdict;
  private final Map<Merge, List<Hash>> signedAnswers = new HashMap<>();
  private boolean lacksRecords;

  Recount(String name, Verdict.Valid verdict, List<Attested> reads) {
    this.name = name;
    this.verdict = verdict;
    reads.stream()
        .map(Attested::attestation)
        .filter(Attestation::hasQuery)
        .collect(Collectors.groupingBy(page -> Merge.questionOf(queryOf(page))))
        .forEach((_, pages) ->
            signedAnswers.put(
                new Merge(
                    pages.stream().map(Recount::queryOf).toList(),
                    verdict.frontier(),
                    verdict.roster()),
                pages.stream().map(Attestation::answer).toList()));
  }

  private static Query queryOf(Attestation page) {
    return Query.decode(page.query().toArray());
  }

  Frontier frontier() {
    return verdict.frontier();
  }

  int answerCount() {
    return signedAnswers.values().stream().mapToInt(List::size).sum();
  }

  /** Gives up, if this frontier has that entry. */
  void doWithout(Entry entry) {
    if (has(entry)) {
      lacksRecords = true;
      signedAnswers.clear();
    }
  }

  boolean lacksRecords() {
    return lacksRecords;
  }

  boolean has(Entry entry) {
    return frontier().entriesOf(entry.unit()).contains(entry);
  }

  boolean hasOneBranchOf(long unit) {
    return frontier().entriesOf(unit).size() <= 1 && Revocation.of(verdict.roster(), unit) == null;
  }

  /** Takes an entry's next records, and ignores those of other frontiers' entries. */
  void add(Entry entry, RecordBatch batch, int count) {
    if (count > 0 && has(entry)) {
      signedAnswers.keySet().forEach(merge -> merge.add(entry, batch, count));
    }
  }

  void requireSameAnswers() {
    signedAnswers.forEach((merge, signed) ->
        MalformedException.require(
            merge.finishPages().stream().map(Answer::hash).toList().equals(signed),
            "the records give another answer than the one that the hub signed in " + name));
  }
}
