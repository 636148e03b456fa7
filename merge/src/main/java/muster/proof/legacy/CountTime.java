package muster.proof.legacy;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.merge.Part;
import muster.proof.roster.Roster;

/**
 * When the true amount of a sum was given. That may include whatever is dated earlier.
 *
 * @param bySlowUnit the same moment by the clocks of units that were seen to be behind
 */
public record CountTime(long millis, Map<Long, Long> bySlowUnit) {
  public static CountTime of(long millis) {
    return new CountTime(millis, Map.of());
  }

  boolean isAfter(Part record) {
    return record.timeMillis() < bySlowUnit.getOrDefault(record.unit(), millis);
  }

  void write(Encoder out) {
    out.i64(millis)
        .list(
            List.copyOf(new TreeMap<>(bySlowUnit).entrySet()),
            (slow, to) -> to.i64(slow.getKey()).i64(slow.getValue()));
  }

  static CountTime read(Decoder in) {
    long millis = in.i64();
    Map<Long, Long> bySlowUnit = new TreeMap<>();
    in.list(Roster.MAX_UNITS, from -> Map.entry(from.i64(), from.i64()))
        .forEach(slow -> bySlowUnit.put(slow.getKey(), slow.getValue()));
    return new CountTime(millis, bySlowUnit);
  }
}
