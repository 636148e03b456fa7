package muster.hub.index;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import muster.proof.codec.Bytes;
import muster.proof.crypto.Hash;
import muster.proof.log.Count;
import muster.proof.log.Details;
import muster.proof.log.Device;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.MaskedOrigin;
import muster.proof.log.OldImport;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.log.RecordProtection;
import muster.proof.log.RecordRole;
import muster.proof.log.SheetRow;
import muster.proof.log.SheetVersion;
import muster.proof.merge.NewestReport;
import muster.proof.merge.Restatement;
import muster.proof.merge.SheetSample;

/**
 * Seeded records of both versions on one or two keys, with names, sheets, counts and copies that
 * collide. Each seed leaves out some features and favours others, so that logs have plain stretches
 * and no cause of doubt always hides the rest.
 */
final class RandomDetails {
  static final String KIND = "road";
  static final List<String> KEYS = List.of("a", "A");
  static final List<String> SHEETS = List.of("a", "s");

  private enum Feature {
    NAME,
    ROW,
    REQUEST_ID,
    SUPERSEDES,
    ROLE,
    COPY,
    RETRY,
    COUNT,
    SHEET,
    OLD_BATCH,
    OLD_TAKE,
    RESTATEMENT,
    OTHER_OP,
    OTHER_KEY,
    OTHER_SPELLING,
    WRONG_CLOCK,
    BLOB,
    DEVICE
  }

  private final Random random;
  private final List<RecordId> ids;
  private final List<FieldRecord> written;
  private final Map<Feature, Integer> percent = new EnumMap<>(Feature.class);
  private final Op usualOp;
  private final int labels;
  private final int amounts;
  private final RandomQuestions fields;
  private boolean masks;

  /** The caller adds each record that it is given to these lists. */
  RandomDetails(Random random, List<RecordId> ids, List<FieldRecord> written, boolean withFields) {
    this.fields = withFields ? new RandomQuestions(random) : null;
    this.random = random;
    this.ids = ids;
    this.written = written;
    for (Feature feature : Feature.values()) {
      percent.put(
          feature, pick(withFields ? List.of(0, 0, 0, 0, 0, 2, 8, 30) : List.of(0, 0, 2, 8, 30)));
    }
    percent.merge(Feature.SHEET, percent.get(Feature.ROW) > 0 ? 4 : 0, Math::max);
    usualOp =
        pick(
            withFields ? List.of(Op.SET, Op.LOG) : List.of(Op.ADD, Op.ADD, Op.ADD, Op.SET, Op.LOG));
    amounts = pick(List.of(1, 5, 5, 5));
    labels = pick(List.of(4, 40, 200));
  }

  /** Has many records be copies, most of them with masked origins that later ones may list. */
  void maskOrigins() {
    masks = true;
    percent.put(Feature.COPY, 30);
  }

  FieldRecord next(List<FieldRecord> log) {
    if (!log.isEmpty() && isDecisionOrTake(log.getLast()) && random.nextBoolean()) {
      return plain(KIND, "a", Op.ADD, log.getLast().timeMillis(), "", "-7");
    }
    if (has(Feature.OLD_TAKE)) {
      return plain(NewestReport.DECISION_KIND, "ref", Op.LOG, time(), takeId(), "1");
    }
    if (!ids.isEmpty() && has(Feature.RETRY)) {
      return pick(written);
    }
    if (!ids.isEmpty() && has(Feature.COPY)) {
      int original = random.nextInt(random.nextBoolean() ? ids.size() : Math.min(3, ids.size()));
      RecordId origin = random.nextInt(8) == 0 ? pick(ids) : ids.get(original);
      FieldRecord copy = written.get(original).copyOf(origin);
      return masks && random.nextInt(3) > 0 ? masked(copy) : copy;
    }
    if (has(Feature.SHEET)) {
      return second(sheetName(), Op.SHEET, Details.NONE.withSheet(sheet()));
    }
    String key =
        (has(Feature.OTHER_KEY) ? pick(KEYS) : "a") + (fields == null ? "" : fields.restOfKey());
    Op op = has(Feature.OTHER_OP) ? pick(Op.OF_VALUES) : usualOp;
    if (has(Feature.OLD_BATCH)) {
      return old(key, op);
    }
    if (op == Op.SET && !ids.isEmpty() && has(Feature.RESTATEMENT)) {
      return plain(KIND, key, op, time(), Restatement.requestId(oldName(), pick(ids)), value());
    }
    Details details = has(Feature.NAME) ? Details.NONE.withName(label()) : Details.NONE;
    if (has(Feature.ROW)) {
      details = details.withRow(new SheetRow(sheetName(), hash(4)));
    }
    if (op == Op.SET && details.row() == null && percent.get(Feature.DEVICE) > random.nextInt(10)) {
      details =
          details.withDevice(
              new Device(
                  1 + random.nextInt(3), time(), random.nextInt(4) == 0 ? time() + 3 : null));
    }
    if (op == Op.ADD && has(Feature.COUNT)) {
      return second(key, Op.COUNT, details.withCount(count()));
    }
    boolean typed = op == Op.ADD && has(Feature.ROLE);
    return second(
        key,
        op,
        typed ? details.withRole(pick(List.of(RecordRole.TAKE, RecordRole.CANCEL))) : details);
  }

  /** What a request id or a name may be. */
  String label() {
    return (has(Feature.OTHER_SPELLING) ? pick(List.of("wb-", "Ｗb -")) : "WB-")
        + random.nextInt(labels);
  }

  private String sheetName() {
    return has(Feature.OTHER_SPELLING) ? "S" : pick(SHEETS);
  }

  private FieldRecord second(String key, Op op, Details details) {
    boolean take = details.role() == RecordRole.TAKE && random.nextBoolean();
    List<RecordId> supersedes = new ArrayList<>();
    boolean more = details.role() == RecordRole.CANCEL || has(Feature.SUPERSEDES);
    for (; more && !ids.isEmpty() && details.row() == null; more = random.nextInt(3) == 0) {
      supersedes.add(recentId());
    }
    return FieldRecord.of(
        fields != null && has(Feature.OTHER_KEY) ? "Road" : KIND,
        key,
        op,
        time(),
        take ? takeId() + ":" + random.nextInt(9) : has(Feature.REQUEST_ID) ? label() : "",
        supersedes,
        (fields == null || op.series() == Op.ADD ? value() : fields.value()).getBytes(UTF_8),
        new byte[has(Feature.BLOB) ? 1 : 0],
        details.withProtection(protection(op)));
  }

  /** In some seeds, ciphertexts and retry digests that are often the same. */
  private RecordProtection protection(Op op) {
    int turn = written.size();
    return percent.get(Feature.BLOB) != 8 || turn % 5 == 0 || op == Op.SHEET
        ? null
        : new RecordProtection(Hash.ZERO, null, turn % 3L, Bytes.utf8("cipher" + turn % 2));
  }

  private FieldRecord old(String key, Op op) {
    String form =
        pick(List.of("import:%s:%d", "import:%s:%d", "import:%s:undo:%d", "resolve:%s:%d"));
    String id = form.formatted(oldName(), random.nextInt(1000));
    byte[] sample = new SheetSample(Set.of(random.nextInt(6)), false).encode();
    byte[] value = (form.contains("undo") ? "-1" : "1").getBytes(UTF_8);
    return FieldRecord.of(KIND, key, op, time(), id, List.of(), value, sample);
  }

  private SheetVersion sheet() {
    return new SheetVersion(
        hash(3),
        some(4, () -> hash(4)),
        some(2, () -> hash(3)),
        ids.isEmpty() || random.nextInt(4) > 0
            ? List.of()
            : List.of(new OldImport(pick(ids).unit(), oldName())),
        random.nextBoolean(),
        some(2, () -> random.nextInt(3)));
  }

  private Count count() {
    if (ids.isEmpty()) {
      return Count.covering(List.of());
    }
    return new Count(
        some(7, this::entry), some(3, this::label), some(3, () -> pick(ids)), some(3, this::entry));
  }

  /** Now and then one that no log has. */
  private Entry entry() {
    RecordId last = recentId();
    return new Entry(
        last.unit(), last.position() + 1, random.nextInt(30) == 0 ? hash(1) : last.root());
  }

  private FieldRecord masked(FieldRecord copy) {
    RecordId origin = MaskedOrigin.of(copy.details().origin(), copy, random.nextInt(2), 0);
    return copy.with(copy.details().withOrigin(origin));
  }

  private RecordId recentId() {
    RecordId origin = masks ? pick(written).details().origin() : null;
    if (origin != null) {
      return origin;
    }
    return pick(random.nextBoolean() ? ids : ids.subList(Math.max(0, ids.size() - 6), ids.size()));
  }

  private static boolean isDecisionOrTake(FieldRecord last) {
    return last.kind().equals(NewestReport.DECISION_KIND) || last.valueText().equals("-7");
  }

  private static FieldRecord plain(
      String kind, String key, Op op, long time, String id, String value) {
    return FieldRecord.of(kind, key, op, time, id, List.of(), value.getBytes(UTF_8), new byte[0]);
  }

  private long time() {
    return has(Feature.WRONG_CLOCK)
        ? random.nextInt(400) + (random.nextInt(9) == 0 ? 1L << 40 : 0)
        : ids.size() / 2;
  }

  private String value() {
    return Integer.toString(random.nextInt(amounts) - 2);
  }

  private String oldName() {
    return "%016x%s".formatted(random.nextInt(2), pick(List.of("", "ab")));
  }

  private String takeId() {
    return "take:%016x".formatted(random.nextInt(12));
  }

  private Hash hash(int choices) {
    return new Hash(0, 0, 0, random.nextInt(choices));
  }

  private boolean has(Feature feature) {
    return random.nextInt(100) < percent.get(feature);
  }

  private <T> List<T> some(int bound, Supplier<T> item) {
    return Stream.generate(item).limit(random.nextInt(bound)).toList();
  }

  private <T> T pick(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }
}
