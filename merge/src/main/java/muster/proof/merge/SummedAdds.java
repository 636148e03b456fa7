package muster.proof.merge;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.LongPredicate;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import muster.proof.log.Frontier;
import muster.proof.log.Op;
import muster.proof.log.RecordId;

/**
 * The {@link PlainAdds} that an {@link FrontierRecords#abridged} frontier does not list. They all
 * count, and are in no doubt. Only the records that a method returns are decoded.
 */
public final class SummedAdds {
  /** The rows of one log from {@code top} down to position {@code from}. */
  private record Stretch(PlainAdds plain, HeldLog log, long top, long from) {
    LongStream rows() {
      return LongStream.iterate(top, row -> row != 0 && plain.position(row) >= from, plain::next);
    }
  }

  /** One sum at one frontier: what is summed, and the addresses of the records that are listed. */
  record Split(SummedAdds summed, PlainAdds plain, List<Long> listedRows) {
    LongStream listed() {
      return LongStream.concat(
          plain.others(),
          listedRows.stream()
              .flatMapToLong(first -> LongStream.iterate(first, row -> row != 0, plain::next))
              .map(plain::address));
    }
  }

  private final HeldRecords held;
  private final List<Stretch> stretches;

  private SummedAdds(HeldRecords held, List<Stretch> stretches) {
    this.held = held;
    this.stretches = stretches;
  }

  static SummedAdds of(HeldRecords held, Stream<SummedAdds> some) {
    return new SummedAdds(held, some.flatMap(one -> one.stretches.stream()).toList());
  }

  /** A log's additions are listed after all if a fork, a cut-off or a grant bears on them. */
  static Split split(HeldRecords held, FrontierRecords records, Series sum) {
    PlainAdds plain = held.plainAddsOf(sum);
    boolean countsAreWhole =
        records
            .countsOf(sum)
            .noneMatch(count ->
                new ListedEntries(records, CountCoverage.countOf(count).covers()).lacksAny());
    List<Stretch> stretches = new ArrayList<>();
    List<Long> listed = new ArrayList<>();
    plain
        .firstRows()
        .forEach((log, first) -> {
          UnitBranches unit = records.unit(log.unit());
          if (unit.count() == 0 || (unit.count() == 1 && unit.sizeOf(0) == 0)) {
            return;
          }
          long top = first;
          while (top != 0 && plain.position(top) >= unit.sizeOf(0)) {
            top = plain.next(top);
          }
          boolean allCount =
              countsAreWhole
                  && unit.count() == 1
                  && unit.logOf(0) == log
                  && !unit.isSuspect()
                  && unit.standingSizes()[0] == unit.sizeOf(0)
                  // A grant that covers the last covers all before it.
                  && (top == 0
                      || unit.isGranted(
                          held.at(plain.address(top)),
                          grant -> grant.allows(Op.ADD, sum.kind(), sum.key(), false)));
          if (!allCount) {
            listed.add(first);
          } else if (top != 0) {
            stretches.add(new Stretch(plain, log, top, 0));
          }
        });
    return new Split(new SummedAdds(held, stretches), plain, listed);
  }

  /** Those that an earlier frontier lacks. */
  public SummedAdds beyond(Frontier earlier) {
    return from(log -> earlier.sizeOf(log.unit()));
  }

  /** Those that come on top of a count. */
  SummedAdds beyond(PlacedRecord count) {
    return from(log -> PlainAdds.coveredOf(log, count));
  }

  private SummedAdds from(ToLongFunction<HeldLog> start) {
    return new SummedAdds(
        held,
        stretches.stream()
            .map(one ->
                new Stretch(
                    one.plain, one.log, one.top, Math.max(one.from, start.applyAsLong(one.log))))
            .toList());
  }

  public long size() {
    return stretches.stream().mapToLong(one -> one.rows().count()).sum();
  }

  long takes() {
    return stretches.stream().mapToLong(one -> one.rows().filter(one.plain::isTake).count()).sum();
  }

  public boolean has(RecordId id) {
    return stretches.stream()
        .filter(one -> one.log.unit() == id.unit())
        .anyMatch(one ->
            one.rows().anyMatch(row -> one.plain.position(row) == id.position())
                && one.log.rootAt(id.position() + 1).equals(id.root()));
  }

  /** One for each unit. */
  Stream<Part> parts() {
    return stretches.stream()
        .map(one ->
            new Part(
                one.log.unit(),
                BigInteger.valueOf(one.rows().map(one.plain::amount).sum()),
                one.rows().count(),
                one.plain.position(one.top),
                one.plain.timeMillis(one.top)));
  }

  public Stream<PlacedRecord> datedBefore(long timeMillis) {
    return stretches.stream()
        .flatMap(one ->
            one.rows()
                .filter(row -> one.plain.timeMillis(row) < timeMillis)
                .mapToObj(row -> held.at(one.plain.address(row))));
  }

  /** The last so many by {@link Mention#RANK}, in no order. */
  public Stream<PlacedRecord> newest(int count) {
    return newest(count, Long.MAX_VALUE, true);
  }

  Stream<PlacedRecord> newest(int count, long untilMillis, boolean withTakes) {
    record Found(long timeMillis, long unit, long position, long address) {
      int compareTo(long otherMillis, long otherUnit, long otherPosition) {
        if (timeMillis != otherMillis) {
          return Long.compare(timeMillis, otherMillis);
        }
        return unit != otherUnit
            ? Long.compareUnsigned(unit, otherUnit)
            : Long.compare(position, otherPosition);
      }
    }
    PriorityQueue<Found> kept =
        new PriorityQueue<>(
            (one, other) -> one.compareTo(other.timeMillis, other.unit, other.position));
    for (Stretch one : stretches) {
      PlainAdds plain = one.plain;
      long unit = one.log.unit();
      LongPredicate wanted =
          row ->
              plain.timeMillis(row) <= untilMillis
                  && (withTakes || !plain.isTake(row))
                  && (kept.size() < count
                      || kept.element().compareTo(plain.timeMillis(row), unit, plain.position(row))
                          < 0);
      one.rows()
          .filter(wanted)
          .forEach(row -> {
            kept.add(
                new Found(plain.timeMillis(row), unit, plain.position(row), plain.address(row)));
            if (kept.size() > count) {
              kept.remove();
            }
          });
    }
    return kept.stream().map(found -> held.at(found.address));
  }
}
