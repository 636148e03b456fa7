package muster.proof.merge;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import muster.proof.crypto.Hash;
import muster.proof.log.Count;
import muster.proof.log.Details;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.log.RecordRole;
import muster.proof.scratch.ScratchLists;
import muster.proof.scratch.ScratchSpace;
import muster.proof.scratch.ScratchTable;

/**
 * Sorts one sum's held records, once for all frontiers. An addition is plain if no rule can join it
 * to another record or put it in doubt: nothing refers to it, no other goes by a name like its own,
 * and each count covers it or is older. All that the merge needs of it is a row of a few numbers.
 */
final class PlainAdds {
  /** So that no log's sum leaves a {@code long}. */
  private static final int MAX_AMOUNT_BITS = 31;

  private static final Hash OTHERS = Hash.ZERO;
  private static final int NEXT = 0;
  private static final int ADDRESS = 8;
  private static final int POSITION = 16;
  private static final int TIME = 24;
  private static final int AMOUNT = 32;
  private static final int IS_TAKE = 40;
  private static final int ROW_BYTES = 48;

  /** A count's date, and how much of one log it covers. */
  private record Counted(long timeMillis, long size) {}

  private final HeldRecords held;
  private final ScratchSpace rows;
  private final ScratchLists others;
  private final Map<HeldLog, Long> firstRows = new HashMap<>();

  PlainAdds(HeldRecords held, Series sum) {
    this.held = held;
    rows = new ScratchSpace(held.scratch());
    others = new ScratchLists(held.scratch());
    Links links = new Links(sum);
    Map<HeldLog, Long> lastRows = new HashMap<>();
    held.of(sum)
        .forEach(one -> {
          if (!isBare(one) || links.reach(one)) {
            others.add(OTHERS, one.address());
            return;
          }
          long row = rows.reserve(ROW_BYTES);
          rows.setLong(row + ADDRESS, one.address());
          rows.setLong(row + POSITION, one.id().position());
          rows.setLong(row + TIME, one.record().timeMillis());
          rows.setLong(row + AMOUNT, one.amount().longValueExact());
          rows.setLong(row + IS_TAKE, SumDoubtFinder.isTake(one) ? 1 : 0);
          Long last = lastRows.put(one.log(), row);
          if (last == null) {
            firstRows.put(one.log(), row);
          } else {
            rows.setLong(last + NEXT, row);
          }
        });
  }

  /** The addresses of the records that are not plain. */
  LongStream others() {
    return others.get(OTHERS);
  }

  /** Each log's first row, which is that of its last plain addition. */
  Map<HeldLog, Long> firstRows() {
    return firstRows;
  }

  /** The row of the one before it in its log, or 0. */
  long next(long row) {
    return rows.longAt(row + NEXT);
  }

  long address(long row) {
    return rows.longAt(row + ADDRESS);
  }

  long position(long row) {
    return rows.longAt(row + POSITION);
  }

  long timeMillis(long row) {
    return rows.longAt(row + TIME);
  }

  long amount(long row) {
    return rows.longAt(row + AMOUNT);
  }

  boolean isTake(long row) {
    return rows.longAt(row + IS_TAKE) == 1;
  }

  /** Whether it says nothing but an amount and a name, and its request id is its own. */
  private boolean isBare(PlacedRecord add) {
    FieldRecord record = add.record();
    Details details = add.details();
    return record.op() == Op.ADD
        && record.supersedes().isEmpty()
        && details.row() == null
        && details.origin() == null
        && (details.role() == RecordRole.PLAIN || details.role() == RecordRole.TAKE)
        && add.batch() == null
        && add.oldImport() == null
        && FormLine.of(record) == null
        && add.amount().signum() != 0
        && add.amount().bitLength() <= MAX_AMOUNT_BITS
        && (record.requestId().isEmpty()
            || Objects.requireNonNull(held.firstUse(add.log(), record.requestId())).position()
                == add.id().position());
  }

  /** All the ways by which another record can mean an addition. */
  private final class Links {
    /** How many records go by each text, cite it, or count it in. */
    private final ScratchTable texts = new ScratchTable(held.scratch());

    /** A name's bare number may be another's whole name, but two that share one are not alike. */
    private final ScratchTable numbers = new ScratchTable(held.scratch());

    private final ScratchTable countedIds = new ScratchTable(held.scratch());
    private final Map<HeldLog, List<Counted>> countsByLog = new HashMap<>();
    private final Series sum;
    private boolean hasOldTakes;

    Links(Series sum) {
      this.sum = sum;
      held.of(sum).forEach(this::note);
    }

    private void note(PlacedRecord one) {
      textsOf(one).forEach(text -> texts.put(text, texts.get(text) + 1));
      numberOf(one).forEach(numbers::add);
      hasOldTakes |= one.oldTakeId() != null;
      Count count = one.details().count();
      if (count != null) {
        count.records().forEach(id -> countedIds.add(LookupKey.of(id)));
      }
    }

    boolean reach(PlacedRecord add) {
      RecordId id = add.id();
      return hasOldTakes
          || textsOf(add).anyMatch(text -> texts.get(text) > 1 || numbers.has(text))
          || numberOf(add).anyMatch(texts::has)
          || (!countedIds.isEmpty() && countedIds.has(LookupKey.of(id)))
          || held.superseding(id).findAny().isPresent()
          || held.copiesOf(id).findAny().isPresent()
          || held.copiesAt(id, true).findAny().isPresent()
          || countsByLog.computeIfAbsent(add.log(), this::countsOver).stream()
              .anyMatch(count ->
                  id.position() >= count.size && add.record().timeMillis() <= count.timeMillis);
    }

    private List<Counted> countsOver(HeldLog log) {
      List<Counted> counts = new ArrayList<>();
      held.countsOf(sum)
          .forEach(
              count -> counts.add(new Counted(count.record().timeMillis(), coveredOf(log, count))));
      return counts;
    }

    private static Stream<Hash> textsOf(PlacedRecord one) {
      Count count = one.details().count();
      List<String> included = count == null ? List.of() : count.names();
      Stream<String> own =
          Stream.of(
                  Inclusions.textsOf(one.record()),
                  Stream.of(SerialNumbers.stemOf(one.details().name())),
                  included.stream(),
                  included.stream().flatMap(SerialNumbers::formsOf))
              .flatMap(some -> some)
              .filter(text -> !text.isEmpty())
              .map(Citations::digestOf);
      return Stream.of(
              own,
              Citations.digestsOfMarks(one.record()),
              Citations.digestsCitedBy(one.record(), QueryVersion.LATEST).stream())
          .flatMap(some -> some)
          .distinct()
          .map(LookupKey::of);
    }

    private static Stream<Hash> numberOf(PlacedRecord one) {
      return Stream.of(SerialNumbers.numberOf(one.details().name()))
          .filter(number -> !number.isEmpty())
          .map(number -> LookupKey.of(Citations.digestOf(number)));
    }
  }

  /** How much of a log a count covers, if the frontier has all that it lists. */
  static long coveredOf(HeldLog log, PlacedRecord count) {
    return CountCoverage.countOf(count).covers().stream()
        .filter(entry -> entry.unit() == log.unit() && log.startsWith(entry))
        .mapToLong(Entry::size)
        .max()
        .orElse(0);
  }
}
