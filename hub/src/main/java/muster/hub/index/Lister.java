package muster.hub.index;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import muster.proof.log.FieldRecord;
import muster.proof.log.RecordId;
import muster.proof.merge.PageBuilder;
import muster.proof.merge.Report;
import org.jspecify.annotations.Nullable;

/**
 * Puts records on a page in id order, reading them from the replica. It resumes at the position of
 * the last page's last record, which the page then drops.
 */
final class Lister {
  private static final int READ_AHEAD_BYTES = 128 << 10;

  private final QuerySource source;
  private final PageBuilder page;
  private final boolean blobs;

  Lister(QuerySource source, PageBuilder page, boolean blobs) {
    this.source = source;
    this.page = page;
    this.blobs = blobs;
  }

  /** Lists all of a unit's records from a position on. */
  void listUnit(UnitScope unit, long from, @Nullable RecordId resume) {
    Slot asked = new Slot(unit.unit(), from);
    Slot first = asked.compareTo(Slot.of(resume)) > 0 ? asked : Slot.of(resume);
    if (first.unit() != unit.unit()) {
      return;
    }
    long end = unit.all().stream().mapToLong(Span::end).max().orElse(0);
    Map<Span, Deque<FieldRecord>> readAhead = new HashMap<>();
    for (long position = first.position(); position < end && !page.closed(); position++) {
      List<Report> here = new ArrayList<>(1);
      for (Span span : unit.all()) {
        if (span.start() <= position && position < span.end()) {
          Deque<FieldRecord> next = readAhead.computeIfAbsent(span, _ -> new ArrayDeque<>());
          if (next.isEmpty()) {
            long to = Math.min(span.end(), position + page.rowsWanted());
            next.addAll(
                source.carrier(unit.unit(), span.strand()).read(position, to, READ_AHEAD_BYTES));
          }
          here.add(report(new Slot(unit.unit(), position), span.strand(), next.removeFirst()));
        }
      }
      addInIdOrder(here);
    }
  }

  /** Lists the records of one series. */
  void listSeries(
      byte[] series, SeriesReader reader, @Nullable RecordId resume, FirstSlots.Wanted which) {
    // Enough to close the page, even if the first was on the page before.
    int wanted = page.rowsWanted() + 1;
    NavigableMap<Slot, List<Integer>> strandsAt =
        new FirstSlots(source, series, Slot.of(resume), wanted, which).find(reader);
    while (!strandsAt.isEmpty() && !page.closed()) {
      Map.Entry<Slot, List<Integer>> next = strandsAt.pollFirstEntry();
      Slot slot = next.getKey();
      List<Report> here = new ArrayList<>(1);
      for (int strand : next.getValue()) {
        here.add(report(slot, strand, source.read(slot.unit(), strand, slot.position())));
      }
      addInIdOrder(here);
    }
  }

  private void addInIdOrder(List<Report> reports) {
    reports.sort(Comparator.comparing(Report::id));
    reports.forEach(page::add);
  }

  private Report report(Slot slot, int strand, FieldRecord record) {
    RecordId id = source.idAt(strand, slot.position());
    return source.report(id, strand, record, blobs);
  }
}
