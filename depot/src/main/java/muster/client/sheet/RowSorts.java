package muster.client.sheet;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.apache.commons.io.IOUtils;

/**
 * The sorts of one job, which are closed together. A step may close one early, to free its memory.
 */
final class RowSorts implements Closeable {
  private final Path scratch;
  private final List<SortedRows> opened = new ArrayList<>();

  RowSorts(Path scratch) {
    this.scratch = scratch;
  }

  SortedRows by(Comparator<TableRow> order) {
    opened.add(new SortedRows(scratch, order));
    return opened.getLast();
  }

  /** A copy in another order. Equal rows stay in theirs. */
  SortedRows sorted(Iterable<TableRow> rows, Comparator<TableRow> order) {
    SortedRows copy = by(order);
    rows.forEach(copy::add);
    return copy;
  }

  @Override
  public void close() throws IOException {
    IOUtils.close(opened.toArray(Closeable[]::new));
  }
}
