package muster.lab.load;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import java.time.Instant;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import muster.lab.history.RecordSource;
import muster.lab.scenario.Action;
import muster.lab.scenario.NodeId;
import muster.lab.scenario.Scenario;
import muster.lab.scenario.Skew;
import muster.lab.scenario.Timeline;
import muster.proof.codec.Bytes;
import muster.proof.crypto.Hash;
import muster.proof.crypto.SealingKey;
import muster.proof.log.Attachment;
import muster.proof.log.Details;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.RecordKey;
import muster.proof.log.RecordProtection;

/**
 * Every record of a scenario, as a pure function of its unit and serial. A unit's preloaded records
 * have the first serials. A record's value is its serial, which is negative in every third one.
 */
public final class Workload implements RecordSource {
  /** Records are dated from here, so that their bytes do not depend on when the run starts. */
  private static final long FIRST_DAY_MILLIS = Instant.parse("2026-01-01T00:00:00Z").toEpochMilli();

  /** A short value with its padding, and one tag each for that and the blob. */
  private static final int SEALED_VALUE_AND_TAGS_BYTES = 64 + 2 * 16;

  private final Scenario scenario;
  private final Timeline timeline;
  private final Skew unitWeights;
  private final Map<Scenario.Kind, Skew> keyWeights;

  /** Each unit's log size after each number of preload steps. */
  private final int[][] preloaded;

  /** When each unit's records after the preload are due. */
  private final int[][] dueMillis;

  private final List<NavigableMap<Integer, Attachment>> attachments;

  public Workload(Scenario scenario, Timeline timeline) {
    this.scenario = scenario;
    this.timeline = timeline;
    this.unitWeights = new Skew(scenario.units(), scenario.unitSkew());
    this.keyWeights =
        scenario.kinds().stream()
            .distinct()
            .collect(Collectors.toMap(kind -> kind, kind -> new Skew(kind.keys(), kind.keySkew())));
    this.preloaded = new int[scenario.preloads().size() + 1][];
    preloaded[0] = new int[scenario.units()];
    for (int step = 0; step < scenario.preloads().size(); step++) {
      preloaded[step + 1] = deal(scenario.preloads().get(step), preloaded[step]);
    }
    this.dueMillis =
        IntStream.range(0, scenario.units())
            .parallel()
            .mapToObj(this::arrivals)
            .toArray(int[][]::new);
    this.attachments =
        IntStream.range(0, scenario.hasAttachments() ? scenario.units() : 0)
            .parallel()
            .mapToObj(this::planAttachments)
            .toList();
  }

  private int[] deal(Scenario.Preload preload, int[] before) {
    int[] after = before.clone();
    double whole = preload.units().stream().mapToDouble(unitWeights::share).sum();
    double weight = 0;
    long dealt = 0;
    for (int unit : preload.units()) {
      weight += unitWeights.share(unit);
      long upTo = Math.round(preload.records() * weight / whole);
      after[unit] = Math.toIntExact(after[unit] + upTo - dealt);
      dealt = upTo;
    }
    return after;
  }

  /** Arrivals at the highest rate, thinned to the rate of the moment, and then the bursts. */
  private int[] arrivals(int unit) {
    if (scenario.isDispatcher(unit)) {
      return new int[0];
    }
    SplittableRandom random = Draws.ARRIVALS.stream(scenario.seed(), unit, 0);
    double peak =
        scenario.rate().stream().mapToDouble(Scenario.RatePoint::perSecond).max().orElse(0);
    double perSecond = peak * unitWeights.share(unit);
    IntStream.Builder due = IntStream.builder();
    for (double at = Draws.gapMillis(random, perSecond);
        at < scenario.durationMillis();
        at += Draws.gapMillis(random, perSecond)) {
      if (random.nextDouble() * peak < scenario.rateAt(at)) {
        due.add((int) at);
      }
    }
    for (Timeline.Step step : timeline.steps()) {
      if (step.action() instanceof Action.Burst(int records)
          && !step.undo()
          && step.atMillis() <= scenario.durationMillis()
          && step.on().contains(NodeId.unit(unit))) {
        IntStream.range(0, records).forEach(_ -> due.add((int) step.atMillis()));
      }
    }
    return due.build().filter(at -> !timeline.at(at).unit(unit).down()).sorted().toArray();
  }

  /** The size of the unit's log after this many steps of the preload. */
  public long preloaded(int steps, int unit) {
    return preloaded[steps][unit];
  }

  /** By hub and unit, how many records the hub holds once every step of the preload is done. */
  public long[][] heldAfterPreload() {
    long[][] held = new long[scenario.hubs()][scenario.units()];
    for (int step = 0; step < scenario.preloads().size(); step++) {
      Scenario.Preload preload = scenario.preloads().get(step);
      long[] shared = new long[scenario.units()];
      for (int hub : preload.hubs()) {
        Arrays.setAll(shared, unit -> Math.max(shared[unit], held[hub][unit]));
      }
      for (int unit : preload.units()) {
        shared[unit] = preloaded(step + 1, unit);
      }
      preload.hubs().forEach(hub -> held[hub] = shared);
    }
    return held;
  }

  /** The serial of the unit's first record after the preload. */
  public int firstSerial(int unit) {
    return preloaded[preloaded.length - 1][unit];
  }

  @Override
  public int planned(int unit) {
    return firstSerial(unit) + dueMillis[unit].length;
  }

  @Override
  public long dueMillis(int unit, int serial) {
    return serial < firstSerial(unit) ? -1 : dueMillis[unit][serial - firstSerial(unit)];
  }

  /** The serial of the unit's first record due at or after this time; {@link #planned} if none. */
  public int firstDueFrom(int unit, long atMillis) {
    int low = 0;
    for (int high = dueMillis[unit].length; low < high; ) {
      int middle = (low + high) >>> 1;
      if (dueMillis[unit][middle] < atMillis) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return firstSerial(unit) + low;
  }

  @Override
  public FieldRecord record(int unit, long serial) {
    SplittableRandom random = Draws.RECORD.stream(scenario.seed(), unit, serial);
    Scenario.Kind kind = drawKind(random);
    byte[] payload = new byte[drawSize(kind, random)];
    String key = drawKey(kind, random);
    random.nextBytes(payload);
    long due = dueMillis(unit, Math.toIntExact(serial));
    long timeMillis = FIRST_DAY_MILLIS + due + timeline.at(due).unit(unit).clockOffsetMillis();
    byte[] value = Long.toString(serial % 3 == 0 ? -serial : serial).getBytes(US_ASCII);
    FieldRecord record =
        FieldRecord.of(
            kind.name(),
            key,
            Op.valueOf(kind.op().name()),
            timeMillis,
            "",
            List.of(),
            value,
            payload);
    if (kind.sealed()) {
      return asIfSealed(record, random);
    }
    Attachment file = kind.maxFileBytes() == 0 ? null : attachments(unit).get((int) serial);
    return file == null ? record : record.with(Details.NONE.withAttachments(List.of(file)));
  }

  /** What a hub sees of a sealed record. Real encryption would not give the same bytes twice. */
  private static FieldRecord asIfSealed(FieldRecord plain, SplittableRandom random) {
    RecordKey key = RecordKey.random(random);
    byte[] added = new byte[SEALED_VALUE_AND_TAGS_BYTES];
    random.nextBytes(added);
    var sealing = new RecordProtection.Sealing(1, SealingKey.of(Hash.random(random).toArray()));
    return plain
        .with(
            Details.NONE.withProtection(
                new RecordProtection(key.hash(), sealing, null, Bytes.of(added))))
        .withRecordKey(key);
  }

  /** By serial. Preloaded records have none. */
  public NavigableMap<Integer, Attachment> attachments(int unit) {
    return attachments.isEmpty() ? Collections.emptyNavigableMap() : attachments.get(unit);
  }

  /** The content of a record's attachment, which is empty if it has none. */
  public byte[] file(int unit, int serial) {
    SplittableRandom random = Draws.RECORD.stream(scenario.seed(), unit, serial);
    Scenario.Kind kind = drawKind(random);
    byte[] file = new byte[drawSize(kind.minFileBytes(), kind.maxFileBytes(), random)];
    random.nextBytes(file);
    return file;
  }

  private NavigableMap<Integer, Attachment> planAttachments(int unit) {
    NavigableMap<Integer, Attachment> planned = new TreeMap<>();
    for (int serial = firstSerial(unit); serial < planned(unit); serial++) {
      byte[] file = file(unit, serial);
      if (file.length > 0) {
        planned.put(serial, new Attachment(Hash.of(file), file.length, Attachment.UNKNOWN_TYPE));
      }
    }
    return planned;
  }

  /** The serial of the record with this value. */
  static long serialOf(String value) {
    return Math.abs(Long.parseLong(value));
  }

  /** The size of a record's payload, without making it. */
  public int payloadBytes(int unit, int serial) {
    SplittableRandom random = Draws.RECORD.stream(scenario.seed(), unit, serial);
    return drawSize(drawKind(random), random);
  }

  private Scenario.Kind drawKind(SplittableRandom random) {
    double point = random.nextDouble();
    for (Scenario.Kind kind : scenario.kinds()) {
      point -= kind.share();
      if (point < 0) {
        return kind;
      }
    }
    return scenario.kinds().getLast();
  }

  private static int drawSize(Scenario.Kind kind, SplittableRandom random) {
    return drawSize(kind.minBytes(), kind.maxBytes(), random);
  }

  private static int drawSize(int minBytes, int maxBytes, SplittableRandom random) {
    double least = Math.max(1, minBytes);
    double size = least * StrictMath.pow(maxBytes / least, random.nextDouble());
    return Math.clamp(Math.round(size), minBytes, maxBytes);
  }

  /** A key of this kind, by its skew. */
  String drawKey(Scenario.Kind kind, SplittableRandom random) {
    return "k" + requireNonNull(keyWeights.get(kind)).itemAt(random.nextDouble());
  }

  /** A unit, by its share of the rate. */
  int drawUnit(SplittableRandom random) {
    return unitWeights.itemAt(random.nextDouble());
  }
}
