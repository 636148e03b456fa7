package muster.lab.sim;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.merge.Keys;
import muster.proof.merge.Page;
import muster.proof.merge.Query;
import muster.proof.roster.Roster;

/** Makes records and queries over so few keys that they keep colliding. */
final class SimWorkload {
  private static final int KEYS = 3;

  private final SimWorld world;
  private final RandomGenerator random;

  SimWorkload(SimWorld world) {
    this.world = world;
    this.random = world.random;
  }

  void append(SimUnit unit) {
    int count = random.nextInt(12) == 0 ? random.nextInt(5, 40) : random.nextInt(1, 3);
    unit.append(
        IntStream.range(0, count)
            .mapToObj(_ -> world.erasures.perhapsProtected(record(unit)))
            .toList());
  }

  /** Appends more than a slow link carries in a few seconds. */
  void appendBulk(SimUnit unit) {
    unit.append(IntStream.range(0, 40).mapToObj(_ -> record(unit, 20_000)).toList());
  }

  /** Appends one record, and gives it. */
  FieldRecord appendOne(SimUnit unit) {
    FieldRecord record = record(unit);
    unit.append(List.of(record));
    return record;
  }

  /** The same, with an attachment that fills a sector with zeros. */
  FieldRecord appendZeros(SimUnit unit) {
    FieldRecord record = record(unit, new byte[2_500]);
    unit.append(List.of(record));
    return record;
  }

  Query query(Roster roster) {
    Keys keys = Keys.one(kind(randomOp()), "k" + random.nextInt(KEYS));
    return switch (random.nextInt(4)) {
      case 0 -> new Query.History(keys, Page.FIRST);
      case 1 ->
          new Query.Unit(
              roster.units().get(random.nextInt(roster.units().size())).id(), 0, Page.FIRST);
      default -> new Query.Values(keys, Page.FIRST);
    };
  }

  private FieldRecord record(SimUnit unit) {
    return record(unit, random.nextInt(10) == 0 ? random.nextInt(3_000) : random.nextInt(40));
  }

  private FieldRecord record(SimUnit unit, int blobBytes) {
    byte[] blob = new byte[blobBytes];
    random.nextBytes(blob);
    return record(unit, blob);
  }

  private FieldRecord record(SimUnit unit, byte[] blob) {
    Op op = randomOp();
    List<RecordId> ids = world.truth.ids();
    boolean supersedes = !ids.isEmpty() && random.nextInt(8) == 0;
    return FieldRecord.of(
        kind(op),
        "k" + random.nextInt(KEYS),
        op,
        unit.now().wallMillis(),
        random.nextInt(6) == 0 ? "request-" + random.nextInt(6) : "",
        supersedes ? List.of(ids.get(random.nextInt(ids.size()))) : List.of(),
        Integer.toString(random.nextInt(-3, 4)).getBytes(StandardCharsets.US_ASCII),
        blob);
  }

  private Op randomOp() {
    return world.anyOf(Op.OF_VALUES.toArray(Op[]::new));
  }

  private static String kind(Op op) {
    return switch (op) {
      case SET -> "road";
      case ADD, COUNT, SHEET -> "supply";
      case LOG -> "casualty";
    };
  }
}
