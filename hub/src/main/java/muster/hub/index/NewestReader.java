package muster.hub.index;

import java.util.Comparator;
import java.util.Optional;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.merge.NewestReport;
import muster.proof.merge.OldTakes;
import muster.proof.merge.Query;
import muster.proof.merge.Report;
import muster.proof.merge.Series;

/** Answers a {@link Query.Newest} from all postings of the sum, and a few of its records. */
final class NewestReader {
  private record Dated(long timeMillis, long unit, Spot spot) {}

  private final QuerySource source;

  private NewestReader(QuerySource source) {
    this.source = source;
  }

  static Optional<Report> find(QuerySource source, Query.Newest query) {
    NewestReader reader = new NewestReader(source);
    Dated addition =
        reader
            .newestRecords(query)
            .answer(
                query,
                dated -> source.idAt(dated.spot()),
                reader::requestIdOf,
                source.marks()::superseded,
                reader::isOldTake);
    return Optional.ofNullable(addition)
        .map(found -> source.report(found.spot(), query.page().blobs()));
  }

  private NewestReport<Dated> newestRecords(Query.Newest query) {
    NewestReport<Dated> newest =
        new NewestReport<>(
            Comparator.comparingLong(Dated::timeMillis)
                .thenComparingLong(Dated::unit)
                .thenComparingLong(dated -> dated.spot().position())
                .thenComparing(dated -> source.idAt(dated.spot())));
    byte[] series = IndexKeys.series(new Series(query.keys().kind(), query.keys().text(), Op.ADD));
    try (StoreView view = source.store().view()) {
      source
          .store()
          .read(view, series)
          .visitAll(posting -> {
            Spot spot = new Spot(posting.strand(), posting.position());
            if (source.counts(series, posting)) {
              long timeMillis = posting.body().i64();
              if (timeMillis <= query.untilMillis()) {
                newest.add(new Dated(timeMillis, source.scope().unitOf(spot.strand()), spot));
              }
            }
          });
    }
    noteBatches(newest, series);
    return newest;
  }

  private void noteBatches(NewestReport<Dated> newest, byte[] series) {
    byte[] prefix = IndexKeys.batchStarts(series);
    try (Seeker notes = new Seeker(source.store().cursor())) {
      for (byte[] key = notes.seek(prefix);
          key != null && IndexKeys.startsWith(key, prefix);
          key = notes.step()) {
        NotedStart noted = NotedStart.decode(notes.value());
        if (source.stands(noted.spot())) {
          newest.noteBatch(noted.start().unit(), noted.start().position(), noted.start().batch());
        }
      }
    }
  }

  private String requestIdOf(Dated dated) {
    return read(dated, dated.spot().position()).requestId();
  }

  private boolean isOldTake(Dated dated) {
    long position = dated.spot().position();
    FieldRecord record = read(dated, position);
    return OldTakes.from(record, position, earlier -> read(dated, earlier)).next(record) != null;
  }

  private FieldRecord read(Dated onBranchOf, long position) {
    return source.read(onBranchOf.unit(), onBranchOf.spot().strand(), position);
  }
}
