package muster.client.decision;

import java.io.IOException;
import java.util.List;
import java.util.function.Predicate;
import muster.client.read.HubReads;
import muster.client.read.ShownRecord;
import muster.proof.check.Verdict;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.log.FieldRecord;
import muster.proof.log.RecordId;
import muster.proof.merge.Report;
import muster.proof.merge.Result;
import muster.proof.merge.Series;

/**
 * Holds the rows of an answer against the records that their ids name, before a unit signs anything
 * about them. That takes only hashes, so it works at a hub that is cut off from all others.
 */
public record ProvedRows(HubReads hub, Hash proofHash, Verdict.Valid proof) {
  /** What a row says of one record. */
  private record RowClaim(RecordId id, Predicate<FieldRecord> isTrueOf) {}

  /** Throws unless each id in these rows names a record of its row's series. */
  public void requireSeries(List<? extends Result> rows) throws IOException {
    require(
        rows.stream()
            .flatMap(row ->
                row.ids()
                    .map(id -> new RowClaim(id, record -> Series.of(record).equals(row.series()))))
            .toList());
  }

  /** Throws unless these are different records, and are as listed in all but their statuses. */
  public void requireReports(List<Report> reports) throws IOException {
    if (reports.stream().map(Report::id).distinct().count() < reports.size()) {
      throw falseAnswer("it lists a record twice");
    }
    require(
        reports.stream().map(one -> new RowClaim(one.id(), record -> isOf(one, record))).toList());
  }

  private void require(List<RowClaim> said) throws IOException {
    try {
      for (int next = 0; next < said.size(); ) {
        next +=
            proveFirstOf(said.subList(next, Math.min(said.size(), next + ShownRecord.MAX_ASKED)));
      }
    } catch (MalformedException e) {
      throw falseAnswer(String.valueOf(e.getMessage()));
    }
  }

  public static IOException falseAnswer(String why) {
    return new IOException(
        "The hub's answer is FALSE: " + why + ". Nothing was written. Ask another hub.");
  }

  private int proveFirstOf(List<RowClaim> said) throws IOException {
    List<ShownRecord.Sought> asked =
        said.stream()
            .map(one -> new ShownRecord.Sought(one.id, proof.frontier().entriesOf(one.id.unit())))
            .toList();
    List<ShownRecord> shown = hub.records(proofHash, asked);
    MalformedException.require(
        !shown.isEmpty() && shown.size() <= said.size(), "the hub does not show its records");
    for (int i = 0; i < shown.size(); i++) {
      RowClaim one = said.get(i);
      MalformedException.require(
          shown.get(i).is(asked.get(i)) && one.isTrueOf.test(shown.get(i).record()),
          "record " + one.id + " is not what it says");
    }
    return shown.size();
  }

  private static boolean isOf(Report one, FieldRecord record) {
    return one.equals(Report.of(one.id(), record, false, one.status(), one.superseded()));
  }
}
