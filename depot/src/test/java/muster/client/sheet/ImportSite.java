package muster.client.sheet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.StringJoiner;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import muster.io.folder.ClusterPlan;
import muster.proof.crypto.Hash;
import muster.proof.crypto.SigningKey;
import muster.proof.log.Count;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Frontier;
import muster.proof.log.Run;
import muster.proof.log.Seal;
import muster.proof.merge.DoubtRules;
import muster.proof.merge.Keys;
import muster.proof.merge.Merge;
import muster.proof.merge.Page;
import muster.proof.merge.Query;
import muster.proof.merge.Report;
import muster.proof.merge.Result;
import muster.proof.roster.ReleaseLevel;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange;
import muster.proof.tree.Peaks;
import org.jspecify.annotations.Nullable;

/**
 * Units with real outboxes in memory, and the merge in place of hubs. Its clock moves when asked.
 */
final class ImportSite implements SavedRecords {
  static final String KIND = "any";

  int historyReads;

  /** Is run once, when a unit has next read a sheet's versions. */
  Callable<?> afterVersionsRead = () -> "";

  final Path temp;
  final Seal seal;
  final Random random = new Random(1);

  /** Every log that has been sent, with each of its branches. */
  private final Map<Entry, List<FieldRecord>> branches = new HashMap<>();

  private final ClusterPlan plan;
  private final List<SiteUnit> units = new ArrayList<>();
  @Nullable Count proved;
  long provedMillis;
  private Roster roster;
  private long nowMillis = Instant.parse("2027-02-01T00:00:00Z").toEpochMilli();
  private int files;

  ImportSite(Path temp, ReleaseLevel release) {
    this.temp = temp;
    plan =
        ClusterPlan.of(ClusterPlan.loopback(1, 1), 3, 0, 0)
            .withSecret(Hash.ZERO, 0)
            .withRelease(release);
    Run signed = plan.signedRoster();
    roster = Roster.of(signed.records());
    seal = signed.seal();
  }

  ImportSite(Path temp) {
    this(temp, ReleaseLevel.NEWEST);
  }

  SiteUnit unit(String name) {
    return enrolled(plan.keyOf(name));
  }

  Roster roster() {
    return roster;
  }

  void change(RosterChange change) {
    assertThat(roster.objection(change)).isNull();
    roster = roster.apply(change.toRecord(0));
  }

  void upgrade() {
    change(new RosterChange.SetRelease(ReleaseLevel.V0_4));
  }

  /** Revokes a unit, and copies what it wrote past the cut-off to a new holder of its name. */
  SiteUnit carry(SiteUnit old, int keep) throws IOException {
    revoke(old, keep);
    SigningKey key = plan.keyOf("heir" + units.size());
    String name = Objects.requireNonNull(roster.unit(old.id)).name();
    change(
        new RosterChange.EnrolUnits(
            List.of(new RosterChange.NewUnit(name, "", key.verifyingKey(), List.of(0)))));
    SiteUnit heir = enrolled(key);
    for (int position = keep; position < old.log.size(); position++) {
      heir.write(old.log.get(position).copyOf(old.idAt(position)));
    }
    return heir;
  }

  void revoke(SiteUnit unit, int keep) {
    change(new RosterChange.Revoke(entryOf(unit.id, unit.log.subList(0, keep))));
  }

  /** Takes the proof that {@code --seen} stands for. */
  void prove() {
    proved =
        new Count(branches.keySet().stream().sorted().toList(), List.of(), List.of(), List.of());
    provedMillis = tick();
  }

  void pass(Duration time) {
    nowMillis += time.toMillis();
  }

  /** The file as it comes over HTTP now, with no time of its own. */
  TableFile uploaded(TableFile file) {
    return new TableFile(file.content(), file.path(), tick(), false, true);
  }

  long tick() {
    return nowMillis += 1000;
  }

  /** A new file with the columns k and v, saved now. In its rows, ~ ends a line. */
  TableFile sheet(String rows) throws IOException {
    return table("k,v~" + rows);
  }

  TableFile table(String text) throws IOException {
    return table("file" + files + ".csv", text);
  }

  TableFile table(String name, String text) throws IOException {
    Path content = Files.writeString(temp.resolve("content" + files++), text.replace('~', '\n'));
    return new TableFile(content, "/" + name, tick());
  }

  /** The same file, saved again now. */
  TableFile resaved(TableFile file) {
    return new TableFile(file.content(), file.path(), tick());
  }

  void receive(long unit, List<FieldRecord> log) {
    if (!log.isEmpty()
        && branches.entrySet().stream()
            .noneMatch(
                known -> known.getKey().unit() == unit && startsWith(known.getValue(), log))) {
      branches
          .entrySet()
          .removeIf(known -> known.getKey().unit() == unit && startsWith(log, known.getValue()));
      branches.put(entryOf(unit, log), List.copyOf(log));
    }
  }

  List<List<FieldRecord>> branchesOf(long unit) {
    return branches.keySet().stream()
        .filter(entry -> entry.unit() == unit)
        .sorted()
        .map(branches::get)
        .toList();
  }

  /** Each key and its value, such as {@code a=1 b=open}. A log shows how many entries count. */
  String values() {
    StringJoiner text = new StringJoiner(" ");
    for (Result result : answer(new Query.Values(Keys.all(KIND), Page.first(Page.MAX_LIMIT)))) {
      Object value =
          switch (result) {
            case Result.Sum sum -> sum.total();
            case Result.Latest latest ->
                latest.winner().content().valueText().replace("\"", "")
                    + (latest.contested() ? "?" : "");
            case Result.Log log ->
                log.reports().stream().filter(report -> !report.superseded()).count();
            default -> throw new AssertionError(result);
          };
      text.add(result.series().key() + "=" + value);
    }
    return text.toString();
  }

  Map<String, Long> sums() {
    return answer(new Query.Values(Keys.all(KIND), Page.first(Page.MAX_LIMIT))).stream()
        .collect(
            Collectors.toMap(
                sum -> sum.series().key(), sum -> ((Result.Sum) sum).total().longValue()));
  }

  /** The {@link #values}, when no key is in doubt. */
  String sureValues() {
    assertThat(doubts()).isEmpty();
    return values();
  }

  /** The keys that a read of the whole kind has in doubt. */
  Set<String> doubts() {
    return answer(new Query.Doubts(Keys.all(KIND), Page.first(Page.MAX_LIMIT), DoubtRules.THIRD))
        .stream()
        .map(doubt -> doubt.series().key())
        .collect(Collectors.toSet());
  }

  List<Result> answer(Query query) {
    Merge merge = new Merge(query, Frontier.of(List.copyOf(branches.keySet())), roster);
    branches.forEach((entry, log) -> log.forEach(record -> merge.add(entry, record)));
    return merge.finish().results();
  }

  @Override
  public long passedMillis() {
    return nowMillis;
  }

  @Override
  public void visitLog(long unit, Consumer<Report> visitor) {
    answer(new Query.Unit(unit, 0, Page.first(Page.MAX_LIMIT).withBlobs()))
        .forEach(row -> visitor.accept((Report) row));
  }

  @Override
  public void visitHistory(Keys keys, Consumer<Report> visitor) {
    historyReads++;
    answer(new Query.History(keys, Page.first(Page.MAX_LIMIT).withBlobs()))
        .forEach(row -> visitor.accept((Report) row));
  }

  @Override
  public void visitSince(String kind, long fromMillis, Consumer<Report> visitor) {
    visitHistory(
        Keys.all(kind),
        report -> {
          if (report.timeMillis() >= fromMillis) {
            visitor.accept(report);
          }
        });
  }

  @Override
  public void visitVersions(Keys sheets, Consumer<Report> visitor) {
    answer(new Query.Sheets(sheets, Page.FIRST.withBlobs()))
        .forEach(row -> visitor.accept((Report) row));
    Callable<?> next = afterVersionsRead;
    afterVersionsRead = () -> "";
    assertThatCode(next::call).doesNotThrowAnyException();
  }

  @Override
  public void visitSums(String kind, Consumer<Result.Sum> visitor) {
    answer(new Query.Values(Keys.all(kind), Page.first(Page.MAX_LIMIT))).stream()
        .filter(Result.Sum.class::isInstance)
        .forEach(sum -> visitor.accept((Result.Sum) sum));
  }

  static Entry entryOf(long unit, List<FieldRecord> log) {
    return Entry.of(unit, Peaks.EMPTY.appendAll(FieldRecord.leafHashes(log)));
  }

  static boolean startsWith(List<FieldRecord> log, List<FieldRecord> prefix) {
    return log.size() >= prefix.size() && log.subList(0, prefix.size()).equals(prefix);
  }

  private SiteUnit enrolled(SigningKey key) {
    long id = Objects.requireNonNull(roster.unitWithKey(key.verifyingKey())).id();
    if (units.stream().noneMatch(unit -> unit.id == id)) {
      units.add(new SiteUnit(this, key, id));
    }
    return units.stream().filter(unit -> unit.id == id).findAny().orElseThrow();
  }
}
