package muster.proof.merge;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BigIntegerNode;
import muster.proof.field.FieldName;
import muster.proof.field.GeometryFinder;
import muster.proof.field.ValueFields;
import muster.proof.log.FieldRecord;
import org.jspecify.annotations.Nullable;

/**
 * What a question sees of one record, or of a sum. Every filter and count reads it through this.
 */
public record RowReport(String key, long timeMillis, JsonNode value) {
  public static RowReport of(Series series, long timeMillis, Content content) {
    return new RowReport(series.key(), timeMillis, ValueFields.visible(content.value().toArray()));
  }

  public static RowReport of(FieldRecord record) {
    return new RowReport(record.key(), record.timeMillis(), ValueFields.visible(record.value()));
  }

  public static RowReport of(Report report) {
    return of(report.series(), report.timeMillis(), report.content());
  }

  /** A part has the time of its unit's last record, which may be a late entry. */
  static RowReport of(Result.Sum sum, Query.Select query, RowSource.Rows rows) {
    boolean timed = query.filter().afterMillis() != null || query.filter().beforeMillis() != null;
    return of(
        sum, timed && query.version() != QueryVersion.V1 ? rows.newestMillis() : Long.MIN_VALUE);
  }

  /** Its time is the highest of that one and its parts'. */
  public static RowReport of(Result.Sum sum, long newestMillis) {
    return new RowReport(
        sum.series().key(),
        sum.parts().stream().mapToLong(Part::timeMillis).reduce(newestMillis, Math::max),
        new BigIntegerNode(sum.total()));
  }

  public JsonNode field(String name) {
    return FieldName.isOfKey(name) ? FieldName.inKey(key, name) : ValueFields.find(value, name);
  }

  public @Nullable JsonNode geometry() {
    return GeometryFinder.USUAL.in(value);
  }
}
