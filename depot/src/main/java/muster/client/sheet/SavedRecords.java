package muster.client.sheet;

import java.io.IOException;
import java.util.function.Consumer;
import muster.proof.merge.Keys;
import muster.proof.merge.Report;
import muster.proof.merge.Result;

/** What a complete read at a hub shows. {@link HubRecords} reads it from one. */
public interface SavedRecords {
  /** A time that has only just passed, by the hubs' clocks. */
  long passedMillis() throws IOException;

  /** Gives every record of a unit, of every branch, counted or not, in the order of their ids. */
  void visitLog(long unit, Consumer<Report> visitor) throws IOException;

  /** Gives every record of some keys, counted or not. */
  void visitHistory(Keys keys, Consumer<Report> visitor) throws IOException;

  /** The same of a whole kind, but only those dated at that time or later. */
  void visitSince(String kind, long fromMillis, Consumer<Report> visitor) throws IOException;

  /** Gives the sheet records that compete to say which version counts, of each of those sheets. */
  void visitVersions(Keys sheets, Consumer<Report> visitor) throws IOException;

  /** Gives the present sum of each key of a kind that has one. */
  void visitSums(String kind, Consumer<Result.Sum> visitor) throws IOException;
}
