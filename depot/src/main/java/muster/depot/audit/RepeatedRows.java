package muster.depot.audit;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import muster.api.secret.LockedRecord;
import muster.api.secret.Plaintext;
import muster.api.secret.RecordOpener;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.merge.Candidate;
import muster.proof.merge.Citations;
import muster.proof.merge.Content;
import muster.proof.merge.FrontierRecords;
import muster.proof.merge.PlacedRecord;
import muster.proof.merge.Series;

/**
 * A sheet's next version writes unchanged rows again, with their old dates. They are no news of the
 * time at which an earlier version had them.
 */
final class RepeatedRows {
  private final FrontierRecords present;
  private final RecordOpener opener;
  private final Map<Series, Map<Hash, Long>> presentRows = new HashMap<>();

  /** Each costs a request for its key. */
  private final Map<RecordId, Content> opened = new HashMap<>();

  RepeatedRows(FrontierRecords present, RecordOpener opener) {
    this.present = present;
    this.opener = opener;
  }

  /**
   * A test of whether a row that did not count then says what one did that counted. A sheet that
   * now has that row more often has news.
   */
  Predicate<PlacedRecord> at(FrontierRecords past) {
    Map<Series, Map<Hash, Long>> pastRows = new HashMap<>();
    Predicate<PlacedRecord> counted = past.currentRows();
    return row -> {
      if (row.record().details().row() == null || (!past.lacks(row.id()) && counted.test(row))) {
        return false;
      }
      Hash gist = gistOf(row);
      long then = timesIn(past, pastRows, row.series(), gist);
      return then > 0 && timesIn(present, presentRows, row.series(), gist) <= then;
    };
  }

  private long timesIn(
      FrontierRecords records, Map<Series, Map<Hash, Long>> known, Series series, Hash gist) {
    return known
        .computeIfAbsent(
            series,
            _ ->
                records
                    .of(series)
                    .filter(records.currentRows())
                    .collect(Collectors.groupingBy(this::gistOf, Collectors.counting())))
        .getOrDefault(gist, 0L);
  }

  /** Not its blob, which says where in the file it was. A row that does not open is like none. */
  private Hash gistOf(PlacedRecord row) {
    FieldRecord record = row.record();
    Encoder out =
        new Encoder()
            .text(Objects.requireNonNull(record.details().row()).sheet())
            .i64(record.timeMillis())
            .text(record.details().name())
            .list(Citations.labelsOf(record), (label, to) -> to.text(label));
    if (record.op() == Op.ADD || !record.isProtected()) {
      return Hash.of(out.raw(record.value()));
    }
    Content content = opened.computeIfAbsent(row.id(), _ -> open(row));
    return Hash.of(
        content.protection() == null
            ? out.raw(content.value().toArray())
            : content.writeWhatItSays(out));
  }

  private Content open(PlacedRecord row) {
    Content stored = Content.of(row.record(), false);
    Candidate report = new Candidate(row.id(), row.record().timeMillis(), stored);
    LockedRecord locked = Objects.requireNonNull(LockedRecord.of(row.series(), report));
    try {
      return opener.open(List.of(locked)).getFirst() instanceof Plaintext plain
          ? plain.inPlaceOf(stored)
          : stored;
    } catch (IOException e) {
      throw new UncheckedIOException(e.getMessage(), e);
    }
  }
}
