package muster.lab.history;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.DoubleStream;
import muster.lab.history.Observation.Alive;
import muster.lab.history.Observation.Audited;
import muster.lab.history.Observation.Began;
import muster.lab.history.Observation.Ended;
import muster.lab.history.Observation.MachineUse;
import muster.lab.history.Observation.Opened;
import muster.lab.history.Observation.Proved;
import muster.lab.history.Observation.Reached;
import muster.lab.history.Observation.Tip;
import muster.lab.history.Observation.Usage;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.log.Entry;
import muster.proof.log.Frontier;

/**
 * The bytes of observations. Times, sizes and frontiers are stored as differences from the ones
 * before, so one instance writes, or reads, one history from its start.
 */
final class ObservationCodec {
  private static final int MAX = Integer.MAX_VALUE;

  private record Counter(int unit, Stage stage) {}

  private final Map<Counter, Integer> lastSizes = new HashMap<>();
  private long lastMillis;
  private List<Entry> lastUnwatched = List.of();
  private int[] lastFrontier = new int[0];

  void write(Observation observation, Encoder out) {
    Fields.writeSigned(out, observation.atMillis() - lastMillis);
    lastMillis = observation.atMillis();
    switch (observation) {
      case Reached reached -> write(reached, out.u8(0));
      case Read read -> ReadCodec.write(read, out.u8(1));
      case Proved proved -> write(proved, out.u8(2));
      case Opened(long _, int unit, int size, long mark, boolean restored) ->
          out.u8(3).varint(unit).varint(size).i64(mark).bool(restored);
      case Began(long _, int unit, int serial, int position, long mark) ->
          out.u8(4).varint(unit).varint(serial).varint(position).i64(mark);
      case Ended(long _, int unit, int serial) -> out.u8(5).varint(unit).varint(serial);
      case Audited(long _, int hub, boolean full, String failure) ->
          Fields.writeNote(out.u8(6).varint(hub).bool(full), failure);
      case Usage(long _, int hub, long cpuMicros, long rssBytes, long wireBytesIn) ->
          out.u8(7).varint(hub).varint(cpuMicros).varint(rssBytes).varint(wireBytesIn);
      case Observation.Metered(long _, int hub, Map<String, Long> figures) ->
          out.u8(9)
              .varint(hub)
              .list(
                  List.copyOf(figures.entrySet()),
                  (figure, to) -> Fields.writeSigned(to.text(figure.getKey()), figure.getValue()));
      case Observation.OfFile file ->
          Fields.writeEnum(out.u8(20).varint(file.unit()).varint(file.serial()), file.step());
      case Observation.Decided made ->
          Fields.writeEnum(
              out.u8(21).varint(made.unit()).varint(made.tookMillis()), made.outcome());
      case Observation.Mirrored(long _, int unit, long tookMillis, int bytes, boolean first) ->
          out.u8(22).varint(unit).varint(tookMillis).varint(bytes).bool(first);
      case MachineUse use -> write(use, out.u8(10));
      case Observation.Started started -> write(started, out.u8(11));
      case Alive(long _, boolean finished) -> out.u8(8).bool(finished);
    }
  }

  Observation read(Decoder in) {
    lastMillis += Fields.readSigned(in);
    long at = lastMillis;
    return switch (in.u8()) {
      case 0 -> readReached(at, in);
      case 1 -> ReadCodec.read(at, in);
      case 2 -> readProved(at, in);
      case 3 -> new Opened(at, in.count(MAX), in.count(MAX), in.i64(), in.bool());
      case 4 -> new Began(at, in.count(MAX), in.count(MAX), in.count(MAX), in.i64());
      case 5 -> new Ended(at, in.count(MAX), in.count(MAX));
      case 6 -> new Audited(at, in.count(MAX), in.bool(), Fields.readNote(in));
      case 7 -> new Usage(at, in.count(MAX), in.varint(), in.varint(), in.varint());
      case 8 -> new Alive(at, in.bool());
      case 9 -> readMetered(at, in);
      case 10 -> readMachineUse(at, in);
      case 11 -> new Observation.Started(at, in.count(MAX), real(in), real(in), real(in), real(in));
      case 20 ->
          new Observation.OfFile(
              at,
              in.count(MAX),
              in.count(MAX),
              Fields.readEnum(in, Observation.OfFile.Step.values()));
      case 21 ->
          new Observation.Decided(
              at,
              in.count(MAX),
              in.varint(),
              Fields.readEnum(in, Observation.Decided.Outcome.values()));
      case 22 -> new Observation.Mirrored(at, in.count(MAX), in.varint(), in.count(MAX), in.bool());
      default -> throw new MalformedException("unknown kind of observation");
    };
  }

  private void write(Reached reached, Encoder out) {
    Fields.writeEnum(out.varint(reached.unit()), reached.stage());
    Integer before = lastSizes.put(new Counter(reached.unit(), reached.stage()), reached.size());
    Fields.writeSigned(out, (long) reached.size() - (before == null ? 0 : before));
    out.optional(
        reached.mark() == ShortHash.NONE ? null : reached.mark(), (mark, to) -> to.i64(mark));
  }

  private Reached readReached(long atMillis, Decoder in) {
    Counter counter = new Counter(in.count(MAX), Fields.readEnum(in, Stage.values()));
    int size = lastSizes.merge(counter, (int) Fields.readSigned(in), Integer::sum);
    return new Reached(
        atMillis, counter.unit(), counter.stage(), size, in.bool() ? in.i64() : ShortHash.NONE);
  }

  private void write(Proved proved, Encoder out) {
    out.varint(proved.id());
    out.list(
        proved.unwatched().equals(lastUnwatched) ? List.of() : proved.unwatched(), Entry::write);
    out.varint(proved.sizes().length);
    for (int unit = 0; unit < proved.sizes().length; unit++) {
      Fields.writeSigned(out, proved.sizes()[unit] - lastSize(unit));
    }
    out.list(proved.named(), (tip, to) -> to.varint(tip.unit()).varint(tip.size()).i64(tip.mark()));
    out.i64(proved.rootMark()).varint(proved.proofBytes()).varint(proved.checkMicros());
    lastUnwatched = proved.unwatched();
    lastFrontier = proved.sizes();
  }

  private Proved readProved(long atMillis, Decoder in) {
    int id = in.count(MAX);
    List<Entry> roster = in.list(Frontier.MAX_ENTRIES, Entry::read);
    int[] sizes = new int[in.count(Frontier.MAX_ENTRIES)];
    for (int unit = 0; unit < sizes.length; unit++) {
      sizes[unit] = (int) (lastSize(unit) + Fields.readSigned(in));
    }
    List<Tip> named =
        in.list(Frontier.MAX_ENTRIES, tip -> new Tip(tip.count(MAX), tip.count(MAX), tip.i64()));
    lastUnwatched = roster.isEmpty() ? lastUnwatched : roster;
    lastFrontier = sizes;
    return new Proved(
        atMillis, id, lastUnwatched, sizes, named, in.i64(), in.count(MAX), in.count(MAX));
  }

  private static void write(Observation.Started hub, Encoder out) {
    out.varint(hub.hub());
    DoubleStream.of(hub.cores(), hub.speed(), hub.syncMillis(), hub.diskBytesPerSecond())
        .forEach(value -> out.i64(Double.doubleToLongBits(value)));
  }

  private static double real(Decoder in) {
    return Double.longBitsToDouble(in.i64());
  }

  private static void write(MachineUse use, Encoder out) {
    out.i64(Double.doubleToLongBits(use.slow())).bool(use.lean());
    for (MachineUse.Cores cores : List.of(use.all(), use.ofHubs(), use.ofLoad())) {
      out.varint(cores.count()).varint(cores.busyMicros());
    }
    out.varint(use.stolenMicros()).varint(use.loadCpuMicros());
    out.varint(use.droppedDatagrams()).varint(use.delayedDials());
  }

  private static MachineUse readMachineUse(long atMillis, Decoder in) {
    return new MachineUse(
        atMillis,
        real(in),
        in.bool(),
        new MachineUse.Cores(in.count(MAX), in.varint()),
        new MachineUse.Cores(in.count(MAX), in.varint()),
        new MachineUse.Cores(in.count(MAX), in.varint()),
        in.varint(),
        in.varint(),
        in.varint(),
        in.varint());
  }

  private static Observation readMetered(long atMillis, Decoder in) {
    int hub = in.count(MAX);
    Map<String, Long> figures = new LinkedHashMap<>();
    for (int left = in.count(MAX); left > 0; left--) {
      figures.put(Fields.readNote(in), Fields.readSigned(in));
    }
    return new Observation.Metered(atMillis, hub, figures);
  }

  private long lastSize(int unit) {
    return unit < lastFrontier.length ? lastFrontier[unit] : 0;
  }
}
