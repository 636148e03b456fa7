package muster.depot.audit;

import com.fasterxml.jackson.databind.JsonNode;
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
import muster.client.decision.OverriddenTerms;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;
import muster.proof.field.ValueFields;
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
 * time at which an earlier version had them, though the sheet's name or a line's number may change.
 */
final class RepeatedRows {
  /** A series, with the fields by which its reports are compared. */
  private record Asked(Series series, List<String> fields) {}

  private final FrontierRecords present;
  private final RecordOpener opener;
  private final Map<Asked, Map<Hash, Long>> presentRows = new HashMap<>();

  /** Each costs a request for its key. */
  private final Map<RecordId, Content> opened = new HashMap<>();

  RepeatedRows(FrontierRecords present, RecordOpener opener) {
    this.present = present;
    this.opener = opener;
  }

  /**
   * A test of whether a row that did not count then says what one did that counted, as far as the
   * terms ask. Sheets that now have that row more often have news.
   */
  Predicate<PlacedRecord> at(FrontierRecords past, OverriddenTerms terms) {
    Map<Asked, Map<Hash, Long>> pastRows = new HashMap<>();
    Predicate<PlacedRecord> counted = past.currentRows();
    return row -> {
      if (row.record().details().row() == null || (!past.lacks(row.id()) && counted.test(row))) {
        return false;
      }
      Asked asked = new Asked(row.series(), terms.fieldsOf(row.series().kind()));
      Hash gist = gistOf(row, asked);
      long then = timesIn(past, pastRows, asked, gist);
      return then > 0 && timesIn(present, presentRows, asked, gist) <= then;
    };
  }

  private long timesIn(
      FrontierRecords records, Map<Asked, Map<Hash, Long>> known, Asked asked, Hash gist) {
    return known
        .computeIfAbsent(
            asked,
            _ ->
                records
                    .of(asked.series)
                    .filter(records.currentRows())
                    .collect(
                        Collectors.groupingBy(row -> gistOf(row, asked), Collectors.counting())))
        .getOrDefault(gist, 0L);
  }

  /** Not its blob, which says where in the file it was. A row that does not open is like none. */
  private Hash gistOf(PlacedRecord row, Asked asked) {
    FieldRecord record = row.record();
    Encoder out =
        new Encoder()
            .i64(record.timeMillis())
            .text(record.details().name())
            .list(Citations.labelsOf(record), (label, to) -> to.text(label));
    if (record.op() == Op.ADD || record.op() == Op.COUNT) {
      return Hash.of(out.raw(record.value()));
    }
    Content content =
        record.isProtected()
            ? opened.computeIfAbsent(row.id(), _ -> open(row))
            : Content.of(record, false);
    if (content.protection() != null) {
      return Hash.of(content.writeWhatItSays(out));
    }
    JsonNode value = ValueFields.parse(content.valueText());
    asked.fields.forEach(
        field -> out.text((field.isEmpty() ? value : ValueFields.find(value, field)).toString()));
    return Hash.of(out);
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
