package muster.proof.merge;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import muster.proof.TestCluster;
import muster.proof.TestLog;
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
import muster.proof.roster.Grants;
import muster.proof.roster.KeyArea;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange;
import muster.proof.roster.WriteGrant;
import org.jspecify.annotations.Nullable;

/** The state of one case of the transcripts, whose README explains the lines. */
final class Transcript {
  private static final TestCluster CLUSTER = new TestCluster("transcripts", 6, 4, 1, 1);

  /** A record, as the last of a log. */
  private record Written(String logName, TestLog log) {
    RecordId id() {
      return new RecordId(log.unit(), log.size() - 1, log.entry().root());
    }

    TestLog before() {
      return log.prefix(log.size() - 1);
    }
  }

  private final Map<String, TestLog> logs = new HashMap<>();
  private final Map<String, Written> labels = new HashMap<>();
  private QueryVersion version = QueryVersion.LATEST;
  private TestLog roster = CLUSTER.rosterLog;

  Transcript() {
    for (int unit = 0; unit < 4; unit++) {
      logs.put("ABCD".substring(unit, unit + 1), CLUSTER.log(unit));
    }
  }

  /** What the merge gives, if the line expects something. */
  @Nullable List<String> play(List<String> words) {
    String first = words.get(1);
    switch (words.getFirst()) {
      case "version" -> version = QueryVersion.of(Integer.parseInt(first));
      case "fork" -> logs.put(first, written(words.get(2)).before());
      case "revoke" -> roster = roster.plus(new RosterChange.Revoke(written(first).log.entry()));
      case "grant" -> grant(requireNonNull(logs.get(first)).unit(), fields(words, 2));
      case "lack" -> logs.put(written(first).logName, written(first).before());
      case "sum", "set", "log", "status", "doubts", "counts", "named", "newest" -> {
        return ask(words.getFirst(), first).toList();
      }
      default -> append(words);
    }
    return null;
  }

  private Stream<String> ask(String what, String subject) {
    Keys key = Keys.one("k", subject);
    Query values = new Query.Values(key, Page.FIRST);
    return switch (what) {
      case "sum" -> rows(values, Result.Sum.class).map(sum -> sum.total().toString());
      case "set" ->
          rows(values, Result.Latest.class)
              .flatMap(value -> value.candidates().stream())
              .map(candidate -> candidate.content().valueText());
      case "log" -> rows(values, Result.Log.class).flatMap(Result::ids).map(this::labelOf);
      case "status" ->
          rows(new Query.History(Keys.all("k"), Page.FIRST), Report.class)
              .filter(report -> report.id().equals(written(subject).id()))
              .map(report -> report.status().name().toLowerCase(Locale.ROOT));
      case "counts" ->
          rows(new Query.Counts(key, Page.FIRST), Report.class).map(report -> labelOf(report.id()));
      case "named" ->
          rows(new Query.Named(Keys.all("k"), subject, Page.FIRST), Report.class)
              .map(report -> labelOf(report.id()));
      case "newest" ->
          rows(new Query.Newest(key, Long.MAX_VALUE, false, Page.FIRST), Report.class)
              .map(report -> labelOf(report.id()));
      default ->
          rows(new Query.Doubts(key, Page.FIRST, DoubtRules.THIRD), Result.Doubt.class)
              .map(doubt ->
                  doubt.cause().text()
                      + ":"
                      + (doubt.subject() instanceof Report report
                          ? labelOf(report.id())
                          : doubt.series().key()));
    };
  }

  private <T> Stream<T> rows(Query query, Class<T> type) {
    List<TestLog> held = logs.values().stream().filter(log -> log.size() > 0).toList();
    Merge merge =
        new Merge(
            query.with(query.page().in(version)),
            TestCluster.frontier(held),
            Roster.of(roster.records()));
    held.forEach(log -> log.records().forEach(record -> merge.add(log.entry(), record)));
    return merge.finish().results().stream().filter(type::isInstance).map(type::cast);
  }

  private void append(List<String> words) {
    Written original = words.get(2).equals("copy") ? written(words.get(3)) : null;
    FieldRecord record =
        original == null ? record(words) : original.log.records().getLast().copyOf(original.id());
    RecordId origin = record.details().origin();
    if (origin != null && words.contains("masked") && !origin.isMasked()) {
      Hash root = origin.root();
      record =
          record.with(
              record.details().withOrigin(MaskedOrigin.of(origin, record, root.w0(), root.w1())));
    }
    TestLog log = requireNonNull(logs.get(words.get(1))).plus(List.of(record));
    logs.put(words.get(1), log);
    labels.put(words.getFirst().replace(":", ""), new Written(words.get(1), log));
  }

  private RecordId idOf(String label) {
    return label.startsWith("^")
        ? requireNonNull(written(label.substring(1)).log.records().getLast().details().origin())
        : written(label).id();
  }

  private void grant(long unit, Map<String, String> fields) {
    Function<String, List<KeyArea>> areas =
        right ->
            each(
                fields.get(right),
                text -> {
                  String[] parts = (text + ":").split(":", -1);
                  return new KeyArea(parts[0], parts[1]);
                });
    WriteGrant next =
        new WriteGrant(
            areas.apply("writes"),
            areas.apply("supersedes"),
            areas.apply("counts"),
            Long.parseLong(fields.getOrDefault("quota", "" + WriteGrant.NO_QUOTA)));
    Grants before =
        Objects.requireNonNullElse(Roster.of(roster.records()).grants(unit), Grants.UNLIMITED);
    List<Entry> cutOffs = each(fields.get("keep"), label -> written(label).log.entry());
    roster =
        roster.plus(new RosterChange.SetGrants(List.of(unit), before.replacedBy(next, cutOffs)));
  }

  private static Map<String, String> fields(List<String> words, int from) {
    Map<String, String> fields = new HashMap<>();
    for (String field : words.subList(from, words.size())) {
      String[] sides = field.split("=", 2);
      fields.put(sides[0], sides[sides.length - 1]);
    }
    return fields;
  }

  private FieldRecord record(List<String> words) {
    Map<String, String> fields = fields(words, 5);
    Op op = Op.valueOf(words.get(2).toUpperCase(Locale.ROOT));
    return FieldRecord.of(
        fields.getOrDefault("kind", "k"),
        words.get(3),
        op,
        Long.parseLong(fields.getOrDefault("time", String.valueOf(10 * labels.size() + 10))),
        fields.getOrDefault("id", ""),
        each(fields.get("supersedes"), this::idOf),
        words.get(4).getBytes(UTF_8),
        HexFormat.of().parseHex(fields.getOrDefault("blob", "")),
        fields.containsKey("v1") ? null : details(op, words.get(4), fields));
  }

  private Details details(Op op, String value, Map<String, String> fields) {
    Function<String, Entry> entry = label -> written(label).log.entry();
    String[] row = fields.getOrDefault("row", "").split("/", 2);
    return new Details(
        fields.getOrDefault("name", ""),
        row.length == 2 ? new SheetRow(row[0], hash(row[1])) : null,
        null,
        RecordRole.valueOf(fields.getOrDefault("role", "plain").toUpperCase(Locale.ROOT)),
        op != Op.SHEET
            ? null
            : new SheetVersion(
                hash(value),
                each(fields.get("parts"), Transcript::hash),
                each(fields.get("follows"), Transcript::hash),
                each(fields.get("replaces"), this::oldImport),
                fields.containsKey("unnamed"),
                each(fields.get("sample"), Integer::valueOf)),
        op != Op.COUNT
            ? null
            : new Count(
                each(fields.get("covers"), entry),
                each(fields.get("names"), name -> name),
                each(fields.get("records"), this::idOf),
                each(fields.get("checked"), entry)),
        List.of(),
        device(each(fields.get("device"), Long::valueOf)),
        protection(each(fields.get("sealed"), word -> word)));
  }

  private static @Nullable RecordProtection protection(List<String> given) {
    return given.isEmpty()
        ? null
        : new RecordProtection(
            hash(given.getFirst()),
            null,
            given.size() > 1 ? Long.valueOf(given.get(1)) : null,
            Bytes.utf8(given.getFirst()));
  }

  private static @Nullable Device device(List<Long> given) {
    return given.isEmpty()
        ? null
        : new Device(given.get(0).intValue(), given.get(1), given.size() > 2 ? given.get(2) : null);
  }

  private OldImport oldImport(String text) {
    String[] sides = text.split("/", 2);
    return new OldImport(requireNonNull(logs.get(sides[0])).unit(), sides[1]);
  }

  private Written written(String label) {
    return requireNonNull(labels.get(label), label);
  }

  private String labelOf(RecordId id) {
    return labels.keySet().stream()
        .filter(one -> written(one).id().equals(id))
        .findAny()
        .orElseThrow();
  }

  private static <T> List<T> each(@Nullable String list, Function<String, T> parser) {
    return list == null ? List.of() : Stream.of(list.split(",", -1)).map(parser).toList();
  }

  private static Hash hash(String word) {
    return Hash.of(word.getBytes(UTF_8));
  }
}
