package muster.proof.merge;

import java.util.ArrayList;
import java.util.List;
import muster.proof.codec.Encoder;
import muster.proof.log.RecordId;
import org.jspecify.annotations.Nullable;

/** Takes rows in order, and decides where a page starts and ends. */
public final class PageBuilder {
  private final Query query;
  private final List<Result> results = new ArrayList<>();
  private final List<Report> openLog = new ArrayList<>();
  private final Encoder encoded = new Encoder();
  private int rows;
  private long bytes;

  /** The last row, whose size matters only if another is offered. */
  private @Nullable Result unmeasured;

  private @Nullable Place last;
  private boolean more;

  public PageBuilder(Query query) {
    this.query = query;
  }

  /** The place of a listed record among the rows of this query. */
  public Place placeOf(Series series, RecordId id) {
    return new Place(query instanceof Query.Unit ? null : series, id);
  }

  /** Whether a row at this place comes after the page before. */
  public boolean wants(Place place) {
    Place after = query.page().after();
    return after == null || place.compareTo(after) > 0;
  }

  /** Whether a row has been turned away, so that no later one can change the answer. */
  public boolean closed() {
    return more;
  }

  int rows() {
    return rows;
  }

  /** How many more rows it takes to close the page, at most. */
  public int rowsWanted() {
    return more ? 0 : query.page().limit() - rows + 1;
  }

  public void add(Result.Sum sum) {
    addValue(sum, true);
  }

  /** A value whose candidates are all superseded is left out, but still takes up a row. */
  public void add(Result.Latest latest) {
    addValue(
        latest,
        !latest.candidates().isEmpty()
            && (!(query instanceof Query.Contested) || latest.contested()));
  }

  public void add(Report report) {
    if (!admit(placeOf(report.series(), report.id()), report)) {
      return;
    }
    if (!(query instanceof Query.Values
        || (query instanceof Query.Select some && !some.history()))) {
      results.add(report);
      return;
    }
    if (!openLog.isEmpty() && !openLog.getFirst().series().equals(report.series())) {
      closeLog();
    }
    openLog.add(report);
  }

  public void add(Result.Doubt doubt) {
    if (admit(doubt.place(), doubt)) {
      results.add(doubt);
    }
  }

  /** A row of a {@link Query.Overruled}. */
  public void addDenied(Report report) {
    if (sizeOf(report) <= Query.Overruled.MAX_DENIED_BYTES) {
      add(report);
    } else if (query.version() != QueryVersion.V1) {
      add(report.asPlaceholder());
    }
  }

  public Answer build() {
    closeLog();
    return new Answer(results, more ? last : null);
  }

  private void addValue(Result value, boolean shown) {
    if (admit(new Place(value.series(), null), value) && shown) {
      closeLog();
      results.add(value);
    }
  }

  private boolean admit(Place place, Result row) {
    if (!wants(place)) {
      return false;
    }
    if (unmeasured != null) {
      bytes += sizeOf(unmeasured);
      unmeasured = null;
    }
    if (rows == query.page().limit() || bytes >= Page.FULL_BYTES) {
      more = true;
      return false;
    }
    unmeasured = row;
    rows++;
    last = place;
    return true;
  }

  private long sizeOf(Result row) {
    row.write(encoded.clear());
    return encoded.size();
  }

  private void closeLog() {
    if (!openLog.isEmpty()) {
      results.add(new Result.Log(openLog.getFirst().series(), openLog));
      openLog.clear();
    }
  }
}
