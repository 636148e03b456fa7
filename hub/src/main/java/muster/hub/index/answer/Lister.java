package muster.hub.index.answer;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import muster.hub.index.format.RecordAddress;
import muster.hub.index.format.Slot;
import muster.hub.index.format.Span;
import muster.hub.index.judge.ByStatus;
import muster.hub.index.judge.FirstSlots;
import muster.hub.index.judge.OpenSeries;
import muster.hub.index.judge.QuerySource;
import muster.hub.index.judge.Selection;
import muster.hub.index.scope.Scope;
import muster.hub.index.scope.UnitScope;
import muster.hub.index.store.SortedPostings;
import muster.proof.log.FieldRecord;
import muster.proof.log.RecordId;
import muster.proof.merge.PageBuilder;
import muster.proof.merge.Report;
import org.jspecify.annotations.Nullable;

/**
 * Puts records on a page in id order, reading them from the replica. It resumes at the position of
 * the last page's last record, which the page then drops.
 */
record Lister(QuerySource source, PageBuilder page, boolean blobs) {
  private static final int READ_AHEAD_BYTES = 128 << 10;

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
                source.carrier(unit.unit(), span.segment()).read(position, to, READ_AHEAD_BYTES));
          }
          here.add(
              source.report(
                  new RecordAddress(span.segment(), position), next.removeFirst(), blobs));
        }
      }
      addInIdOrder(here);
    }
  }

  /** Lists every record of one series. */
  void listAll(OpenSeries series, @Nullable RecordId resume) {
    list(firstListed(series, Slot.of(resume), source.scope()::end), _ -> true);
  }

  /**
   * Lists the counted records of one series. The listings serve until they name one that is not.
   */
  void listCounted(OpenSeries series, @Nullable RecordId resume) {
    FirstSlots first = firstListed(series, Slot.of(resume), source.scope()::standingEnd);
    Slot stop = list(first, report -> report.status() == Report.Status.COUNTED);
    if (stop != null) {
      list(series.selector().first(ByStatus.COUNTED, stop, slotsWanted()), _ -> true);
    }
  }

  /** Lists the records that are offered, which must be of one series. */
  void listOffered(Consumer<FirstSlots> offer, @Nullable RecordId resume) {
    FirstSlots first = new FirstSlots(Slot.of(resume), slotsWanted());
    offer.accept(first);
    list(first, _ -> true);
  }

  /** Lists a selection of one series together with a few more of its records. */
  void listBoth(
      OpenSeries series, Selection selection, List<RecordAddress> more, @Nullable RecordId resume) {
    FirstSlots first = series.selector().first(selection, Slot.of(resume), slotsWanted());
    for (RecordAddress address : more) {
      Slot slot = source.slotOf(address);
      if (first.mayTake(slot.unit(), slot.position(), slot.position())
          && !first.segmentsAt().getOrDefault(slot, List.of()).contains(address.segment())) {
        first.add(slot, address.segment());
      }
    }
    list(first, _ -> true);
  }

  /** Enough to close the page, even if the first was on the page before. */
  private int slotsWanted() {
    return page.rowsWanted() + 1;
  }

  private FirstSlots firstListed(OpenSeries series, Slot from, IntToLongFunction ends) {
    Scope scope = source.scope();
    FirstSlots first = new FirstSlots(from, slotsWanted());
    SortedPostings.Visitor offer =
        (segment, position) -> {
          if (position < ends.applyAsLong(segment)
              && first.mayTake(scope.unitOf(segment), position, position)) {
            first.add(new Slot(scope.unitOf(segment), position), segment);
          }
        };
    if (series.reader().visitUnlisted(one -> offer.visit(one.segment(), one.position())) > 0) {
      for (int segment : scope.segmentsInUnitOrder()) {
        long unit = scope.unitOf(segment);
        series
            .reader()
            .visitListed(
                segment,
                unit == from.unit() ? from.position() : 0,
                position ->
                    position < ends.applyAsLong(segment) && first.mayTake(unit, position, position),
                offer);
      }
    }
    return first;
  }

  /** Returns the slot at which it stopped for a record that fails the test, if it did. */
  private @Nullable Slot list(FirstSlots first, Predicate<Report> test) {
    for (Map.Entry<Slot, List<Integer>> next : first.segmentsAt().entrySet()) {
      if (page.closed()) {
        break;
      }
      List<Report> here = new ArrayList<>(1);
      for (int segment : next.getValue()) {
        here.add(source.report(new RecordAddress(segment, next.getKey().position()), blobs));
      }
      if (!here.stream().allMatch(test)) {
        return next.getKey();
      }
      addInIdOrder(here);
    }
    return null;
  }

  private void addInIdOrder(List<Report> reports) {
    reports.sort(Comparator.comparing(Report::id));
    reports.forEach(page::add);
  }
}
