package muster.lab.history;

import java.math.BigInteger;
import java.util.List;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;
import muster.proof.log.RecordId;
import muster.proof.merge.Content;
import muster.proof.merge.Report;
import muster.proof.merge.Result;

/**
 * Boils an answer down to 64 bits, so that a history can keep it. The reader feeds it what a hub
 * returned, and the checker what the naive merge says; paging makes no difference.
 */
public final class AnswerDigest {
  private final Encoder rows = new Encoder();

  /** The digest of the results on all pages of an answer. */
  public static long of(List<Result> results) {
    AnswerDigest digest = new AnswerDigest();
    for (Result result : results) {
      switch (result) {
        case Result.Sum sum -> {
          sum.parts().forEach(part -> digest.part(part.unit(), part.sum(), part.count()));
          digest.total(sum.total());
        }
        case Result.Latest latest -> {
          latest
              .candidates()
              .forEach(
                  each -> digest.candidate(each.id(), each.timeMillis(), content(each.content())));
          digest.winner(latest.winner().id(), latest.contested());
        }
        case Result.Log log -> log.reports().forEach(digest::listed);
        case Result.Doubt _ -> throw new IllegalArgumentException("doubts have no digest");
        case Report report -> digest.listed(report);
      }
    }
    return digest.finish();
  }

  private static long content(Content content) {
    return content(content.value().toArray(), content.blobHash());
  }

  static long content(byte[] value, Hash blobHash) {
    return ShortHash.of(Hash.of(new Encoder().bytes(value).hash(blobHash)));
  }

  void part(long unit, BigInteger sum, long count) {
    rows.u8('p').i64(unit).bytes(sum.toByteArray()).varint(count);
  }

  void total(BigInteger total) {
    rows.u8('t').bytes(total.toByteArray());
  }

  void candidate(RecordId id, long timeMillis, long content) {
    id.write(rows.u8('c').i64(timeMillis).i64(content));
  }

  void winner(RecordId id, boolean contested) {
    id.write(rows.u8('w').bool(contested));
  }

  private void listed(Report report) {
    boolean counted = report.status() == Report.Status.COUNTED;
    listed(
        report.id(), report.timeMillis(), content(report.content()), counted, report.superseded());
  }

  void listed(RecordId id, long timeMillis, long content, boolean counted, boolean superseded) {
    id.write(rows.u8('l').i64(timeMillis).i64(content).bool(counted).bool(superseded));
  }

  long finish() {
    return ShortHash.of(Hash.of(rows));
  }
}
