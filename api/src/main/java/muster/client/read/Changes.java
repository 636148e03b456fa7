package muster.client.read;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One page of the records that a hub's frontier has beyond a cursor. The hub signs its label, and
 * not the list.
 *
 * @param reading the label, the records as its results, and the cursor to go on from
 * @param more whether the frontier has records that this page has not reached
 * @param rosterChanged whether records that were listed before may have stopped counting, through a
 *     change of the roster, a fork, a count, a sheet, a repeated name, or a record that the filter
 *     leaves out
 * @param lacking how many records were left out since a filter cannot judge them; null for none
 */
public record Changes(
    @JsonUnwrapped Reading reading,
    boolean more,
    boolean rosterChanged,
    @Nullable Integer lacking) {
  public Changes(Reading reading, boolean more, boolean rosterChanged) {
    this(reading, more, rosterChanged, null);
  }

  public FeedCursor cursor() {
    return FeedCursor.parse(Objects.requireNonNull(reading.cursor()));
  }

  /** A stream carries the cursor as its event's id, and not in the data too. */
  public Changes withCursor(@Nullable String cursor) {
    return new Changes(reading.withPage(reading.results(), cursor), more, rosterChanged, lacking);
  }
}
