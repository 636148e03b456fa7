package muster.lab.scenario;

import java.util.List;
import java.util.stream.IntStream;
import muster.api.mirror.MirrorScope;
import org.jspecify.annotations.Nullable;

/** A validated scenario file. Times are milliseconds from the start of the run. */
public record Scenario(
    String name,
    long seed,
    long durationMillis,
    long settleMillis,
    int hubs,
    int hubCores,
    int units,
    int reach,
    double unitSkew,
    double hubSkew,
    List<RatePoint> rate,
    List<Kind> kinds,
    List<Read> reads,
    List<Dispatch> dispatchers,
    List<Mirroring> mirrors,
    List<LinkEntry> links,
    List<Bottleneck> bottlenecks,
    List<Preload> preloads,
    List<Event> events) {

  private static final double GOLDEN_STEP = 0.618034;

  /** The rate of all units together at one time. */
  public record RatePoint(long atMillis, double perSecond) {}

  /** How a kind's records merge. */
  public enum Op {
    SET,
    ADD,
    LOG
  }

  /** A share of the records: payload sizes are log-uniform, and keys are drawn by skew. */
  public record Kind(
      String name,
      Op op,
      double share,
      int minBytes,
      int maxBytes,
      int keys,
      double keySkew,
      int minFileBytes,
      int maxFileBytes,
      boolean sealed) {
    /** With no attachments. */
    public Kind(
        String name, Op op, double share, int minBytes, int maxBytes, int keys, double keySkew) {
      this(name, op, share, minBytes, maxBytes, keys, keySkew, 0, 0, false);
    }

    double meanBytes() {
      return minBytes == maxBytes
          ? minBytes
          : (maxBytes - minBytes) / Math.log((double) maxBytes / minBytes);
    }
  }

  /** What a reader asks for. */
  public enum ReadType {
    COVER,
    QUERY,
    AUTHOR,
    COMPARE,
    SAMPLE
  }

  /** A stream of reads, each at a random one of {@code hubs}. A query always has a kind. */
  public record Read(
      ReadType type, double perSecond, List<Integer> hubs, @Nullable Kind kind, long ageMillis) {}

  /** Units that write only decisions, each on one key of a kind. The rate is that of them all. */
  public record Dispatch(List<Integer> units, double perSecond, Kind kind) {}

  /** Units that keep a mirror. Each is among the dispatchers, if only at a rate of 0. */
  public record Mirroring(List<Integer> units, MirrorScope scope, long everyMillis) {}

  /** One entry of {@code links}. */
  public record LinkEntry(Nodes on, Link.Change change) {}

  /** A link of this size each way, which all traffic between two sets of nodes shares. */
  public record Bottleneck(Nodes one, Nodes other, double mbit) {}

  /** Records written before the run, by those units, while only those hubs were in contact. */
  public record Preload(long records, List<Integer> units, List<Integer> hubs) {}

  /** One entry of {@code events}, before its repeats and its undoing are spelled out. */
  public record Event(
      long atMillis,
      Action action,
      Nodes on,
      @Nullable Long forMillis,
      long everyMillis,
      int times) {}

  public boolean isDispatcher(int unit) {
    return dispatchers.stream().anyMatch(stream -> stream.units.contains(unit));
  }

  public boolean hasAttachments() {
    return kinds.stream().anyMatch(kind -> kind.maxFileBytes() > 0);
  }

  /** When units stop retrying and the audit begins. */
  public long endMillis() {
    return durationMillis + settleMillis;
  }

  /** Records a second from all units: linear between the points, and flat outside them. */
  public double rateAt(double atMillis) {
    RatePoint before = rate.getFirst();
    for (RatePoint after : rate) {
      if (after.atMillis() > atMillis) {
        long spanMillis = after.atMillis() - before.atMillis();
        double part = spanMillis == 0 ? 0 : (atMillis - before.atMillis()) / spanMillis;
        return before.perSecond() + part * (after.perSecond() - before.perSecond());
      }
      before = after;
    }
    return before.perSecond();
  }

  /** About how many bytes of payload the rate makes in all, if no unit is down. */
  public double payloadBytes() {
    int steps = 1_000;
    double stepMillis = (double) durationMillis / steps;
    double records =
        IntStream.range(0, steps).mapToDouble(i -> rateAt(i * stepMillis) * stepMillis / 1e3).sum();
    return records * meanPayloadBytes();
  }

  public double meanPayloadBytes() {
    return kinds.stream().mapToDouble(kind -> kind.share() * kind.meanBytes()).sum();
  }

  /** Each unit's home before any move. */
  public List<Integer> firstHomes() {
    return firstHomes(hubs, hubSkew, units);
  }

  public static List<Integer> firstHomes(int hubs, double hubSkew, int units) {
    Skew weights = new Skew(hubs, hubSkew);
    return IntStream.range(0, units).mapToObj(i -> weights.itemAt(i * GOLDEN_STEP % 1)).toList();
  }

  /** The hubs that a unit with this home can talk to, the home first. */
  public List<Integer> reachFrom(int home) {
    return IntStream.range(0, Math.min(reach, hubs)).mapToObj(i -> (home + i) % hubs).toList();
  }
}
