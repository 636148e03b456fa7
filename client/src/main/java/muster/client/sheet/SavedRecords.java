package muster.client.sheet;

import java.io.IOException;
import java.util.function.Consumer;
import muster.proof.merge.Keys;
import muster.proof.merge.Report;

/** What a complete read at a hub shows. {@link HubRecords} reads it from one. */
public interface SavedRecords {
  /** A time that has only just passed, by the hubs' clocks. */
  long passedMillis() throws IOException;

  /** Gives every record of a unit, of every branch, counted or not, in the order of their ids. */
  void visitLog(long unit, Consumer<Report> visitor) throws IOException;

  /** Gives every record of some keys, counted or not. */
  void visitHistory(Keys keys, Consumer<Report> visitor) throws IOException;

  /** The same of a whole kind, but only those dated from the first time to before the second. */
  default void visitDated(String kind, long fromMillis, long toMillis, Consumer<Report> visitor)
      throws IOException {
    visitHistory(
        Keys.all(kind),
        report -> {
          if (report.timeMillis() >= fromMillis && report.timeMillis() < toMillis) {
            visitor.accept(report);
          }
        });
  }

  /** Gives the sheet records that compete to say which version of a sheet counts. */
  void visitVersions(String kind, String sheet, Consumer<Report> visitor) throws IOException;
}
