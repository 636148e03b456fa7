package muster.lab.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import muster.lab.scenario.Skew;
import muster.proof.crypto.Hash;
import muster.proof.crypto.SigningKey;
import muster.proof.crypto.VerifyingKey;
import muster.proof.log.Count;
import muster.proof.log.Details;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.Seal;
import muster.proof.log.Sizes;
import muster.proof.log.UnitId;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange;
import muster.proof.roster.UnitInfo;
import muster.proof.tree.Peaks;
import muster.protocol.replica.Branch;
import muster.protocol.view.Holdings;

/**
 * The logs of {@code peak.json}, with its units, kinds and skews, computed when read instead of
 * stored. This lets an index be measured alone, at sizes whose records would not fit the disk.
 * Roots are arbitrary numbers, and there are no trees or signatures.
 */
final class MadeUpLogs {
  record Kind(String name, Op op, Skew keys) {}

  static final Kind SUPPLY = new Kind("supply", Op.ADD, new Skew(50_000, 1.0));
  static final Kind CASUALTY = new Kind("casualty", Op.LOG, new Skew(1_000_000, 0.5));
  static final Kind ROAD = new Kind("road", Op.SET, new Skew(10_000, 1.1));

  private static final int UNITS = 900;
  private static final byte[] BLOB = new byte[600];

  private final SplittableRandom random = new SplittableRandom(13);
  private final Skew writers = new Skew(UNITS, 0.8);
  private final long[] sizes = new long[UNITS + 1];
  private final List<List<Branch>> logs =
      new ArrayList<>(Collections.nCopies(UNITS + 1, List.of()));
  private final Roster roster = enrol();
  private final boolean requestIds;
  private final boolean names;
  private final boolean counts;
  private final Map<Long, List<FieldRecord>> fresh = new HashMap<>();

  /** With {@code counts}, the busiest unit now and then counts the hottest supply. */
  MadeUpLogs(boolean requestIds, boolean names, boolean counts) {
    this.names = names;
    this.requestIds = requestIds;
    this.counts = counts;
  }

  /** The kind whose share of the records holds {@code point}, which is in [0, 1). */
  static Kind kindAt(double point) {
    return point < 0.5 ? SUPPLY : point < 0.8 ? CASUALTY : ROAD;
  }

  String key(int number) {
    return (names ? "k-" : "k") + number;
  }

  /** Makes the next records up, so that reading those costs the index nothing. */
  Holdings grow(int records) {
    fresh.clear();
    for (int i = 0; i < records; i++) {
      int writer = writers.itemAt(random.nextDouble());
      long unit = roster.units().get(writer).id();
      fresh.computeIfAbsent(unit, _ -> new ArrayList<>()).add(record(unit, sizes[1 + writer]));
      logs.set(1 + writer, List.of(new Log(this, unit, ++sizes[1 + writer])));
    }
    return new Holdings(
        roster, List.of(roster), false, List.copyOf(logs), Sizes.of(sizes.clone()), List.of(), 0);
  }

  private List<FieldRecord> read(long unit, long from, long to) {
    List<FieldRecord> newest = fresh.getOrDefault(unit, List.of());
    if (to == sizes[UnitId.ordinal(unit)] && to - from == newest.size()) {
      return newest;
    }
    return LongStream.range(from, to).mapToObj(position -> record(unit, position)).toList();
  }

  private FieldRecord record(long unit, long position) {
    if (counts && UnitId.ordinal(unit) == 1 && position % 20_000 == 19_999) {
      return count(position);
    }
    SplittableRandom dice = new SplittableRandom(unit * 31 + position);
    Kind kind = kindAt(dice.nextDouble());
    String key = key(kind.keys().itemAt(dice.nextDouble()));
    byte[] value = Integer.toString(dice.nextInt(-500, 500)).getBytes(UTF_8);
    String requestId = requestIds ? Long.toHexString(dice.nextLong()) : "";
    Details details =
        names && kind.op() == Op.ADD
            ? Details.NONE.withName("WB-" + dice.nextInt(100_000_000))
            : Details.NONE;
    return FieldRecord.of(
        kind.name(), key, kind.op(), position, requestId, List.of(), value, BLOB, details);
  }

  /** It covers its own log, and as much of each other as the quietest unit has written by then. */
  private FieldRecord count(long position) {
    long size = position / 1_000;
    List<Entry> covers =
        roster.units().stream()
            .map(UnitInfo::id)
            .map(unit -> entry(unit, UnitId.ordinal(unit) == 1 ? position : size))
            .toList();
    Details details = Details.NONE.withCount(Count.covering(covers));
    return FieldRecord.of(
        SUPPLY.name(), key(0), Op.COUNT, size - 1, "", List.of(), new byte[] {'1'}, BLOB, details);
  }

  private static Entry entry(long unit, long size) {
    return new Entry(unit, size, new Hash(unit, size, 0, 0));
  }

  private Roster enrol() {
    List<RosterChange.NewUnit> units = new ArrayList<>();
    for (int i = 0; i < UNITS; i++) {
      units.add(new RosterChange.NewUnit("u" + i, "", newKey(), List.of(0)));
    }
    var hubs = List.of(new RosterChange.NewHub("h0", "", newKey(), "localhost", 1));
    var genesis = new RosterChange.Genesis(newKey(), Hash.ZERO, 30_000, hubs, 0, 0);
    return Roster.of(List.of(genesis.toRecord(0), new RosterChange.EnrolUnits(units).toRecord(0)));
  }

  private VerifyingKey newKey() {
    return SigningKey.generate(random).verifyingKey();
  }

  private record Log(MadeUpLogs logs, long unit, long size) implements Branch {
    @Override
    public List<FieldRecord> read(long from, long to, int maxBytes) {
      return logs.read(unit, from, to);
    }

    @Override
    public Hash rootAt(long at) {
      return new Hash(unit, at, 0, 0);
    }

    @Override
    public Hash root() {
      return rootAt(size);
    }

    @Override
    public int id() {
      return 0;
    }

    @Override
    public int parent() {
      return -1;
    }

    @Override
    public long forkAt() {
      return 0;
    }

    @Override
    public Peaks peaks() {
      throw new UnsupportedOperationException("made-up logs have no tree");
    }

    @Override
    public Hash node(int level, long index) {
      throw new UnsupportedOperationException("made-up logs have no tree");
    }

    @Override
    public Seal seal() {
      throw new UnsupportedOperationException("made-up logs are not signed");
    }
  }
}
