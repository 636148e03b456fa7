package muster.client.count;

import java.io.IOException;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import muster.client.decision.CheckedRead;
import muster.client.decision.OwnLog;
import muster.client.decision.Take;
import muster.client.read.HubReads;
import muster.proof.log.Op;
import muster.proof.log.RecordRole;
import muster.proof.merge.Report;
import muster.proof.merge.Series;
import muster.proof.merge.Spelling;

/**
 * The time in which a read waited for its hub. A count of the moment when it began will cover the
 * records of that time, although nobody counted them.
 */
record ReadWait(long fromMillis, long toMillis, Asking arrivals) {
  /** Only a sum needs the answer. */
  interface Asking {
    LateArrivals ask() throws IOException;
  }

  /**
   * For a read that has just ended. The unit's clock is put forward if the proof shows it to be
   * slow.
   */
  static ReadWait since(long startMillis, OwnLog log, HubReads hub, CountBasis read)
      throws IOException {
    long endMillis = log.nowMillis();
    long slowMillis = Math.max(0, read.asOfMillis() - endMillis);
    return new ReadWait(
        startMillis + slowMillis,
        endMillis + slowMillis,
        () ->
            LateArrivals.ofWait(
                endMillis - startMillis,
                log.nowMillis() - endMillis,
                hub,
                read.roster(),
                log.end().unit()));
  }

  /** The plain takes and deliveries of a wait, which are added to what was found. */
  record Moves(List<Report> records) {
    BigInteger total() {
      return records.stream().map(ReadWait::amountOf).reduce(BigInteger.ZERO, BigInteger::add);
    }

    /** The count names these, and is in doubt if a cut-off takes one away. */
    List<String> lastOfEachUnit() {
      Map<Map.Entry<Series, Long>, String> last = new LinkedHashMap<>();
      records.forEach(
          move -> last.put(Map.entry(move.series(), move.id().unit()), move.id().text()));
      return List.copyOf(last.values());
    }
  }

  boolean has(Report record) {
    return record.timeMillis() > fromMillis && record.timeMillis() <= toMillis;
  }

  /** Throws if anything else may have happened to one of the sums in this time. */
  Moves moves(CheckedRead read, List<Stocktake> counted) throws IOException {
    List<Report> all = new ArrayList<>();
    for (Stocktake found : counted) {
      all.addAll(moves(SumHistory.of(read, found), found).records);
    }
    return new Moves(all);
  }

  private Moves moves(SumHistory sum, Stocktake found) throws IOException {
    LateArrivals late = arrivals.ask();
    if (late.isEmpty() && !sum.hasChangeBetween(fromMillis, toMillis)) {
      return new Moves(List.of());
    }
    List<Report> moves = new ArrayList<>();
    Map<Long, Long> lastAhead = new HashMap<>();
    Set<Object> counted = new HashSet<>(found.includes());
    boolean[] unplaced = {false};
    sum.visit(record -> {
      if (record.status() == Report.Status.EXCLUDED) {
        return;
      }
      if (record.timeMillis() > toMillis) {
        lastAhead.merge(record.id().unit(), record.id().position(), Math::max);
      } else if (record.timeMillis() > fromMillis) {
        moves.add(record);
        return;
      } else if (isSecondEntry(record)) {
        counted.addAll(sameFactBy(record));
      }
      unplaced[0] |= record.status() == Report.Status.COUNTED && late.has(record.id());
    });
    if (unplaced[0]) {
      throw new SumChangedException(
          "A record of the sum reached the hub while it was read, and is dated at another time, so it may or may not have been counted."
              + " Nothing was written. Try again with what is true now, or count from a proof with --seen.");
    }
    sum.read().rows().requireReports(moves);
    // The earlier records of a unit with a fast clock may be of any age.
    moves.removeIf(move -> move.id().position() <= lastAhead.getOrDefault(move.id().unit(), -1L));
    Set<List<String>> entered =
        moves.stream().filter(ReadWait::isPlain).map(ReadWait::entryOf).collect(Collectors.toSet());
    Set<String> names = entered.stream().map(List::getFirst).collect(Collectors.toSet());
    for (Report move : moves) {
      boolean agrees =
          move.op() == Op.COUNT
              ? entered.isEmpty() && amountOf(move).equals(found.amount())
              : isSecondEntry(move)
                  && (move.status() == Report.Status.REPEAT
                      || entered.contains(entryOf(move))
                      || !names.contains(move.details().name()));
      if (!isPlain(move) && !agrees) {
        throw new SumChangedException(
            "While the sum was read, it was counted, corrected or imported into, or a take was cancelled."
                + " Nothing was written. Try again, with what is true now.");
      }
    }
    List<Report> added =
        moves.stream()
            .filter(ReadWait::isPlain)
            .filter(move -> Collections.disjoint(counted, sameFactBy(move)))
            .filter(move -> !found.includes().contains(move.requestId()))
            .filter(move ->
                found.includes().stream()
                    .noneMatch(ref -> Take.subtractsFor(ref).test(move.nameOrRequestId())))
            .toList();
    requireNoTwin(added, sum);
    return new Moves(added);
  }

  /** Once a move is part of the count's amount, the merge cannot doubt it as entered twice. */
  private static void requireNoTwin(List<Report> moves, SumHistory sum) throws IOException {
    Map<String, List<Report>> byLabel =
        moves.stream()
            .filter(move -> move.details().role() != RecordRole.TAKE && !labelOf(move).isEmpty())
            .collect(Collectors.groupingBy(ReadWait::labelOf));
    if (byLabel.isEmpty()) {
      return;
    }
    boolean[] found = {false};
    sum.visit(other ->
        found[0] |=
            byLabel.getOrDefault(labelOf(other), List.of()).stream()
                .anyMatch(move -> mayRepeat(move, other)));
    if (found[0]) {
      throw new SumChangedException(
          "While the sum was read, a record came that may be a second entry of another."
              + " Nothing was written. Try again, with what is true now.");
    }
  }

  private static String labelOf(Report record) {
    return Spelling.foldName(record.nameOrRequestId());
  }

  /** For two records with one label. */
  private static boolean mayRepeat(Report move, Report other) {
    return other.status() == Report.Status.COUNTED
        && !other.id().equals(move.id())
        && (amountOf(other).equals(amountOf(move))
            || Stream.of(move, other).noneMatch(one -> one.details().name().isEmpty()));
  }

  /** A row may be new stock, or another version of one that was counted. */
  private static boolean isPlain(Report move) {
    return move.op() == Op.ADD
        && move.status() == Report.Status.COUNTED
        && move.supersedes().isEmpty()
        && move.details().row() == null
        && move.details().role() != RecordRole.CANCEL;
  }

  private static boolean isSecondEntry(Report record) {
    return record.status() == Report.Status.REPEAT || record.status() == Report.Status.DUPLICATE;
  }

  private static List<String> entryOf(Report record) {
    return List.of(record.details().name(), record.content().valueText());
  }

  private static BigInteger amountOf(Report record) {
    return new BigInteger(record.content().valueText());
  }

  private static List<Object> sameFactBy(Report record) {
    return Stream.<Object>concat(
            Stream.of(record.identity().text(), record.details().name())
                .filter(text -> !text.isEmpty()),
            Stream.of(Map.entry(record.id().unit(), record.requestId()))
                .filter(request -> !request.getValue().isEmpty()))
        .toList();
  }
}
