package muster.client.count;

import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import muster.client.decision.CheckedRead;
import muster.client.read.Question;
import muster.proof.file.ProofContents;
import muster.proof.log.Entry;
import muster.proof.log.Op;
import muster.proof.log.SheetRow;
import muster.proof.merge.Report;

/**
 * What a count of this moment covers, and which of those records came while it waited for its hub.
 * A lying hub could hide such a record. So unless other hubs confirm its answers, a log that grew
 * meanwhile is covered only up to a record that is proved to be from before. The merge then adds
 * whatever was hidden.
 */
record CountMoment(CountBasis basis, ReadWait.Moves moves) {
  private static final Duration CONFIRMATION_WAIT = Duration.ofSeconds(2);

  /** An id does not show its branch, so the count names several. One that it misses is doubted. */
  private static final int ENDS_OF_A_FORK = 64;

  /**
   * @param counted the stocktake, and then those of the look-alike sums that it takes over
   */
  static CountMoment of(
      CheckedRead read, CountBasis whole, ReadWait during, List<Stocktake> counted)
      throws IOException {
    Set<Entry> busy = read.proof().lacksConfirmation() ? busyLogs(read, during) : Set.of();
    if (busy.isEmpty()) {
      return new CountMoment(whole, during.moves(read, counted));
    }
    if (whole.isComplete()) {
      try {
        return new CountMoment(whole, during.moves(read.confirming(CONFIRMATION_WAIT), counted));
      } catch (CheckedRead.Unconfirmed _) {
        // A count must work at a hub that has just been cut off.
      }
    }
    List<Report> moves = during.moves(read, counted).records();
    CountBasis proved = whole.endingAt(busy, lastsBefore(read, during, counted, busy));
    return new CountMoment(
        proved, new ReadWait.Moves(moves.stream().filter(proved::reaches).toList()));
  }

  private static Set<Entry> busyLogs(CheckedRead read, ReadWait during) {
    return read.file().proof().parse().logs().stream()
        .filter(log -> log.head() != null && log.head().timeMillis() > during.fromMillis())
        .map(ProofContents.Log::entry)
        .collect(Collectors.toSet());
  }

  /**
   * The last records of those logs' units that the counts must cover, in the sums or their sheets.
   */
  private static List<Report> lastsBefore(
      CheckedRead read, ReadWait during, List<Stocktake> counted, Set<Entry> logs)
      throws IOException {
    Map<Long, TreeSet<Report>> lasts = new HashMap<>();
    for (Stocktake sum : counted) {
      boolean isTakenOver = !sum.equals(counted.getFirst());
      Set<String> sheets = new TreeSet<>();
      read.visit(
          Question.historyOf(sum.kind(), sum.key()),
          row -> {
            if (row instanceof Report one && one.series().op() == Op.ADD) {
              SheetRow part = one.details().row();
              if (part != null) {
                sheets.add(part.sheet());
              }
              if (isTakenOver || one.op() == Op.COUNT || !during.has(one)) {
                keepLast(lasts, one, read);
              }
            }
          });
      for (String sheet : sheets) {
        read.visit(
            Question.historyOf(sum.kind(), sheet),
            row -> {
              if (row instanceof Report one && one.op() == Op.SHEET && !during.has(one)) {
                keepLast(lasts, one, read);
              }
            });
      }
    }
    lasts.keySet().retainAll(logs.stream().map(Entry::unit).collect(Collectors.toSet()));
    List<Report> ends = lasts.values().stream().flatMap(Set::stream).toList();
    read.rows().requireReports(ends);
    return ends;
  }

  private static void keepLast(Map<Long, TreeSet<Report>> byUnit, Report one, CheckedRead read) {
    long unit = one.id().unit();
    TreeSet<Report> kept =
        byUnit.computeIfAbsent(unit, _ -> new TreeSet<>(Comparator.comparing(Report::id)));
    kept.add(one);
    if (kept.size() > (read.proof().frontier().entriesOf(unit).size() == 1 ? 1 : ENDS_OF_A_FORK)) {
      kept.removeFirst();
    }
  }
}
