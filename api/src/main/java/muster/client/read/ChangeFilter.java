package muster.client.read;

import java.util.Map;
import muster.api.SelectParameters;
import muster.proof.merge.Filter;
import org.jspecify.annotations.Nullable;

/**
 * Which new records a follower wants. A null field narrows nothing.
 *
 * @param key needs a kind, as {@code prefix} does
 * @param limit the most records on a page; 0 leaves it to the hub
 * @param rows needs a kind too
 */
public record ChangeFilter(
    @Nullable String kind,
    @Nullable String key,
    @Nullable String prefix,
    @Nullable String unit,
    int limit,
    boolean blobs,
    Filter rows) {
  /** Every kind that the token may read. */
  public static final ChangeFilter ALL = new ChangeFilter(null, null, null, null, 0, false);

  public ChangeFilter(
      @Nullable String kind,
      @Nullable String key,
      @Nullable String prefix,
      @Nullable String unit,
      int limit,
      boolean blobs) {
    this(kind, key, prefix, unit, limit, blobs, Filter.NONE);
  }

  public static ChangeFilter ofKind(String kind) {
    return new ChangeFilter(kind, null, null, null, 0, false);
  }

  public ChangeFilter withLimit(int records) {
    return new ChangeFilter(kind, key, prefix, unit, records, blobs, rows);
  }

  /** Only the records that meet a filter, or may change a row that does. */
  public ChangeFilter where(Filter filter) {
    return new ChangeFilter(kind, key, prefix, unit, limit, blobs, filter);
  }

  /** Whether it narrows the keys of its kind. */
  public boolean narrowsKeys() {
    return key != null || prefix != null;
  }

  public boolean hasKey(String other) {
    return (key == null || key.equals(other)) && (prefix == null || other.startsWith(prefix));
  }

  void addTo(Map<String, @Nullable Object> parameters) {
    parameters.put("kind", kind);
    parameters.put("key", key);
    parameters.put("prefix", prefix);
    parameters.put("unit", unit);
    parameters.putAll(SelectParameters.of(rows, null));
    parameters.put("limit", limit == 0 ? null : limit);
    parameters.put("blobs", blobs ? "true" : null);
  }
}
