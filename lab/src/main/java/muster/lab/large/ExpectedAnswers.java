package muster.lab.large;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.log.UnitId;
import muster.proof.merge.Content;
import muster.proof.merge.Report;
import muster.proof.merge.Result;
import muster.proof.merge.Series;

/**
 * Remembers what was written under some of the keys, and so knows their answers at any frontier.
 * Those keys are every {@link #EVERY}th of each kind, and all that start with {@link #PREFIX}.
 */
final class ExpectedAnswers {
  static final int EVERY = 199;
  static final int PREFIX = 77;

  /** A unit's part of a sum, a candidate or a listed record, without its hashes. */
  record Row(Series series, int unit, long position, long timeMillis, long value, long count) {
    static Row of(Draw draw) {
      return new Row(
          draw.series(), draw.unit(), draw.position(), draw.timeMillis(), draw.value(), 1);
    }

    /** A record as the API renders it. */
    static Row ofJson(JsonNode record) {
      Op op = Op.valueOf(record.path("op").asText().toUpperCase(Locale.ROOT));
      RecordId id = RecordId.parse(record.path("record_id").asText());
      return new Row(
          new Series(record.path("kind").asText(), record.path("key").asText(), op),
          UnitId.ordinal(id.unit()) - 1,
          id.position(),
          Instant.parse(record.path("time").asText()).toEpochMilli(),
          record.path("value").asLong(),
          1);
    }

    static Stream<Row> in(Result result) {
      Series series = result.series();
      return switch (result) {
        case Result.Sum sum ->
            sum.parts().stream()
                .map(part ->
                    new Row(
                        series,
                        UnitId.ordinal(part.unit()) - 1,
                        part.position(),
                        part.timeMillis(),
                        part.sum().longValueExact(),
                        part.count()));
        case Result.Latest latest ->
            latest.candidates().stream()
                .map(one -> listed(series, one.id(), one.timeMillis(), one.content()));
        case Result.Log log -> log.reports().stream().flatMap(Row::in);
        case Result.Doubt doubt -> in(doubt.subject());
        case Report one -> Stream.of(listed(series, one.id(), one.timeMillis(), one.content()));
      };
    }

    private static Row listed(Series series, RecordId id, long timeMillis, Content content) {
      long value = Long.parseLong(content.valueText());
      return new Row(series, UnitId.ordinal(id.unit()) - 1, id.position(), timeMillis, value, 1);
    }
  }

  /** One unit's positions under one key, and its total at each. */
  private static final class Trail {
    private int[] positions = new int[1];
    private int[] totals = new int[1];
    private int size;

    void add(Draw draw) {
      if (size == positions.length) {
        positions = Arrays.copyOf(positions, 2 * size);
        totals = Arrays.copyOf(totals, 2 * size);
      }
      positions[size] = Math.toIntExact(draw.position());
      totals[size] = Math.addExact(size == 0 ? 0 : totals[size - 1], draw.value());
      size++;
    }

    Stream<Row> rows(Series series, int unit, long logSize, boolean history) {
      int found = Arrays.binarySearch(positions, 0, size, Math.toIntExact(logSize));
      int count = found >= 0 ? found : -found - 1;
      if (history || series.op() == Op.LOG || count == 0) {
        return IntStream.range(0, count).mapToObj(i -> Row.of(Draw.at(unit, positions[i])));
      }
      Draw last = Draw.at(unit, positions[count - 1]);
      return Stream.of(
          series.op() == Op.SET
              ? Row.of(last)
              : new Row(
                  series, unit, last.position(), last.timeMillis(), totals[count - 1], count));
    }
  }

  /** Each inner map is its own lock. */
  private final NavigableMap<Series, Map<Integer, Trail>> trails = new ConcurrentSkipListMap<>();

  /** Takes each unit's records in order. Any thread. */
  void add(Draw draw) {
    int start = draw.rank();
    while (start >= 100) {
      start /= 10;
    }
    if (draw.rank() % EVERY == 0 || start == PREFIX) {
      Map<Integer, Trail> byUnit = trails.computeIfAbsent(draw.series(), _ -> new TreeMap<>());
      synchronized (byUnit) {
        byUnit.computeIfAbsent(draw.unit(), _ -> new Trail()).add(draw);
      }
    }
  }

  /** The first rows of the answer for one key or a prefix, where the logs have these sizes. */
  List<Row> rows(Series first, boolean exact, boolean history, long[] sizes, int limit) {
    Series last = exact ? first : new Series(first.kind(), first.key() + "~", first.op());
    return trails.subMap(first, true, last, true).entrySet().stream()
        .flatMap(key -> rows(key.getKey(), key.getValue(), history, sizes, limit).stream())
        .limit(limit)
        .toList();
  }

  private static List<Row> rows(
      Series series, Map<Integer, Trail> byUnit, boolean history, long[] sizes, int limit) {
    synchronized (byUnit) {
      return byUnit.entrySet().stream()
          .flatMap(
              unit -> unit.getValue().rows(series, unit.getKey(), sizes[unit.getKey()], history))
          .limit(limit)
          .toList();
    }
  }
}
