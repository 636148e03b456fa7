package muster.protocol.grant;

import java.util.ArrayList;
import java.util.List;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;

/**
 * Some positions of one log, in bounded room.
 *
 * @param latest the last of them, in order. Earlier ones are only counted
 */
public record LogPositions(long count, List<Range> latest) {
  public static final LogPositions NONE = new LogPositions(0, List.of());

  static final int MAX_RANGES = 64;

  /** The positions {@code [from, to)}. */
  public record Range(long from, long to) {}

  public LogPositions {
    latest = List.copyOf(latest);
  }

  /** How many of those in {@code [from, to)} are listed. */
  public long listedIn(long from, long to) {
    long listed = 0;
    for (Range range : latest) {
      listed += Math.max(0, Math.min(to, range.to) - Math.max(from, range.from));
    }
    return listed;
  }

  /** From this position on, all of them are listed. */
  public long listedFrom() {
    return latest.isEmpty() || listedIn(0, Long.MAX_VALUE) == count ? 0 : latest.getFirst().from;
  }

  /** The highest, or -1. */
  public long last() {
    return latest.isEmpty() ? -1 : latest.getLast().to - 1;
  }

  /** With one that is above all of these. */
  LogPositions plus(long position) {
    List<Range> ranges = new ArrayList<>(latest);
    long from = count > 0 && last() == position - 1 ? ranges.removeLast().from : position;
    ranges.add(new Range(from, position + 1));
    return new LogPositions(
        count + 1, ranges.subList(Math.max(0, ranges.size() - MAX_RANGES), ranges.size()));
  }

  void write(Encoder out) {
    out.varint(count).list(latest, (range, to) -> to.varint(range.from).varint(range.to));
  }

  static LogPositions read(Decoder in) {
    return new LogPositions(
        in.varint(), in.list(MAX_RANGES, range -> new Range(range.varint(), range.varint())));
  }
}
