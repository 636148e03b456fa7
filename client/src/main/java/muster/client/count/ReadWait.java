package muster.client.count;

import java.io.IOException;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import muster.proof.log.Op;
import muster.proof.log.RecordRole;
import muster.proof.merge.Report;

/**
 * The time in which a read waited for its hub. A count of the moment when it began will cover the
 * records of that time, although nobody counted them.
 */
record ReadWait(long fromMillis, long toMillis) {
  /** A quicker read adds little to the time between counting a shelf and typing the amount. */
  private static final long SLOW_MILLIS = 2_000;

  /** From times by the unit's clock, which is put forward if the proof shows it to be slow. */
  static ReadWait of(long startMillis, long endMillis, CountBasis read) {
    long slowMillis = Math.max(0, read.asOfMillis() - endMillis);
    return new ReadWait(startMillis + slowMillis, endMillis + slowMillis);
  }

  /**
   * The plain takes and deliveries of this time, to be added to what was found. Throws if anything
   * else may have happened to the sum.
   */
  BigInteger moved(SumHistory sum, Stocktake found) throws IOException {
    boolean slow = toMillis - fromMillis > SLOW_MILLIS;
    if (!sum.hasChangeBetween(fromMillis, slow ? Long.MAX_VALUE : toMillis)) {
      return BigInteger.ZERO;
    }
    List<Report> moves = new ArrayList<>();
    Map<Long, Long> lastAhead = new HashMap<>();
    Set<Long> endingAhead = new HashSet<>();
    Set<Object> counted = new HashSet<>(found.includes());
    sum.visit(record -> {
      long unit = record.id().unit();
      if (record.status() == Report.Status.EXCLUDED) {
        return;
      }
      if (record.timeMillis() > toMillis) {
        lastAhead.merge(unit, record.id().position(), Math::max);
        if (record.details().row() == null && record.status() == Report.Status.COUNTED) {
          endingAhead.add(unit);
        }
      } else if (record.timeMillis() > fromMillis) {
        moves.add(record);
      } else {
        endingAhead.remove(unit);
        if (isSecondEntry(record)) {
          counted.addAll(sameFactBy(record));
        }
      }
    });
    if (slow && !endingAhead.isEmpty()) {
      throw new SumChangedException(
          "The hub was slow, and a record of the sum is dated in the future, so it may have come meanwhile."
              + " Nothing was written. Try again with what is true now, or count from a proof with --seen.");
    }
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
    return moves.stream()
        .filter(ReadWait::isPlain)
        .filter(move -> Collections.disjoint(counted, sameFactBy(move)))
        .filter(move -> !found.includes().contains(move.requestId()))
        .map(ReadWait::amountOf)
        .reduce(BigInteger.ZERO, BigInteger::add);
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
