package muster.client.authority;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import muster.api.Words;
import muster.client.input.RefusedException;
import muster.proof.log.Entry;
import muster.proof.merge.Report;
import muster.proof.roster.UnitInfo;

/** One unit's records as a hub lists them: live, or in a proof file that was carried over. */
public interface ListedUnit {
  /** The ends of the log's branches. */
  List<Entry> branches();

  /** The first position that is listed. */
  long from();

  /** Passes on those of the records {@code [from, to)} that are listed, in order. */
  void forEach(long from, long to, Consumer<Report> action) throws IOException;

  UnitInfo unit();

  /** Its first records, on the branch whose root there starts so. */
  default Entry cutOff(long size, String root) throws IOException {
    if (size == 0) {
      return Entry.empty(unit().id());
    }
    List<Report> last = new ArrayList<>();
    forEach(
        size - 1,
        size,
        report -> {
          if (report.id().root().hex().startsWith(root)) {
            last.add(report);
          }
        });
    if (last.isEmpty()) {
      throw new RefusedException(
          "%s has no record at position %d%s."
              .formatted(unit().name(), size - 1, root.isEmpty() ? "" : " with that root"),
          "Give a smaller --keep, or use a hub or a listing that has more.");
    }
    if (last.size() > 1) {
      throw new RefusedException(
          "The log of "
              + unit().name()
              + " has forked. Choose the last record to keep with --root:",
          last.stream()
              .map(r ->
                  "  %s  %s %s %.80s"
                      .formatted(
                          Words.brief(r.id().root()),
                          r.series().kind(),
                          r.series().key(),
                          r.content().valueText()))
              .collect(Collectors.joining("\n")));
    }
    return new Entry(unit().id(), size, last.getFirst().id().root());
  }
}
