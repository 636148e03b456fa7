package muster.cli.read;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import muster.cli.CommandFailure;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.merge.BatchName;
import muster.proof.merge.Part;
import muster.proof.merge.Report;
import muster.proof.merge.Result;
import muster.proof.merge.Series;

/** Finds the takes and deliveries that {@code resolve} has read, and that came after its count. */
final class MovesSinceCount {
  private record Share(Series sum, long unit) {}

  private final long countMillis;
  private final long firstReadMillis;
  private final Map<Share, Part> firstRead = new HashMap<>();

  /** The first read after the count had these sums, and ended at that time. */
  MovesSinceCount(long countMillis, List<Result.Sum> sums, long firstReadMillis) {
    this.countMillis = countMillis;
    this.firstReadMillis = firstReadMillis;
    for (Result.Sum sum : sums) {
      sum.parts().forEach(part -> firstRead.put(new Share(sum.series(), part.unit()), part));
    }
  }

  Tally tally(Set<RecordId> doubted) {
    return new Tally(doubted);
  }

  /** Takes the history of the sums at one frontier. */
  final class Tally {
    private final Set<RecordId> doubted;
    private final List<Report> later = new ArrayList<>();
    private final List<Report> olderRepeats = new ArrayList<>();

    private Tally(Set<RecordId> doubted) {
      this.doubted = doubted;
    }

    void add(Report record) {
      if (isLater(record)) {
        later.add(record);
      } else if (record.status() == Report.Status.REPEAT && record.timeMillis() <= countMillis) {
        olderRepeats.add(record);
      }
    }

    /** No stock has moved by a retry, by a mistake, or by what makes up for one. */
    BigInteger total() {
      return later.stream()
          .filter(MovesSinceCount::isTakeOrDelivery)
          .filter(record -> olderRepeats.stream().noneMatch(record::sharesRequestId))
          .filter(record -> !record.superseded() && record.supersedes().isEmpty())
          .filter(record -> !doubted.contains(record.id()))
          .map(record -> new BigInteger(record.content().valueText()))
          .reduce(BigInteger.ZERO, BigInteger::add);
    }
  }

  /**
   * A record that was read before its own time is dated by a clock that is ahead, as are its unit's
   * earlier ones. Those may be of any age, and pass for counted.
   */
  private boolean isLater(Report record) {
    Part part = firstRead.get(new Share(record.series(), record.id().unit()));
    boolean datedAhead =
        part != null
            && record.id().position() <= part.position()
            && Math.max(record.timeMillis(), part.timeMillis()) > firstReadMillis;
    return record.status() == Report.Status.COUNTED
        && record.timeMillis() > countMillis
        && !datedAhead;
  }

  private static boolean isTakeOrDelivery(Report record) {
    BatchName batch = BatchName.of(Op.ADD, record.requestId());
    return batch == null
        || switch (batch.role()) {
          case TAKE -> true;
          case UNDO, CORRECTION -> false;
          // It may be new stock, or another version of a sheet whose stock was counted.
          case IMPORT ->
              throw CommandFailure.failed(
                  "A file was imported into the sum while it was read. Nothing was written.",
                  "Try again, with what is true now.");
        };
  }
}
