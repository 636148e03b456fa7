package muster.client.sheet;

import java.io.IOException;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import muster.api.secret.KeptOpener;
import muster.client.sheet.OwnRecords.Placed;
import muster.proof.crypto.Hash;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.log.SheetRow;
import muster.proof.log.SheetVersion;
import muster.proof.merge.Keys;
import muster.proof.merge.Report;
import org.jspecify.annotations.Nullable;

/**
 * The rows of the imports that a file is compared with, from the outbox or else from a hub, in the
 * order of their keys and names. A row's value is empty if the unit cannot read it.
 */
final class EarlierRows implements Iterable<TableRow> {
  /** The tags that say where a row is. A row of the file has none of them. */
  static final int IN_LAST = 1;

  static final int IN_RIVAL = 2;
  static final int IN_OLDER = 4;

  /** In another list, which was taken back or cut off. */
  static final int IN_ENDED = 8;

  static final int SUPERSEDED = 16;

  /** Its name came from a column. */
  static final int BY_NAME = 32;

  /** One of several rivals lacks its key and name, which a version that it follows had. */
  static final int DROPPED = 512;

  /** The parts that a version has, and those of the versions that it follows. */
  private record Lineage(Set<Integer> has, Set<Integer> had) {
    boolean hasDropped(Set<Integer> partsOfRow) {
      return Collections.disjoint(has, partsOfRow) && !Collections.disjoint(had, partsOfRow);
    }
  }

  private static final Comparator<TableRow> BY_RECORD =
      TableRow.BY_FACT
          .thenComparingLong(TableRow::writer)
          .thenComparingLong(TableRow::number)
          .thenComparingLong(TableRow::timeMillis)
          .thenComparingInt(row -> row.tag() >> 1);

  private final ImportRequest request;
  final EarlierVersions versions;
  private final List<KnownImport> ended;
  private final Set<String> sheets = new HashSet<>();
  private final KeptOpener opener;

  /**
   * Until a part's sheet record has come, nothing says where its rows are. So a row's tag here is
   * twice the number of its part, plus 1 if it is superseded.
   */
  private final SortedRows rows;

  private final Map<Hash, Integer> partNumbers = new HashMap<>();
  private final Map<String, List<Hash>> partsOfVersions = new HashMap<>();
  private final Map<Hash, Set<Hash>> partsOfAnyImport = new HashMap<>();
  private final List<Lineage> rivals;
  private final Map<Integer, Long> partRows = new HashMap<>();

  private long oldestMillis = Long.MAX_VALUE;

  EarlierRows(ImportJob job, EarlierVersions versions, List<KnownImport> ended) throws IOException {
    this.versions = versions;
    this.ended = ended;
    request = job.request;
    Stream.concat(versions.all().stream(), ended.stream()).forEach(one -> sheets.add(one.sheet()));
    opener = job.own.opener();
    rows = job.sorts.by(BY_RECORD.thenComparingInt(row -> -row.tag()));
    if (!sheets.isEmpty()) {
      read(job.own, job.hub);
    }
    KnownImport last = versions.last();
    List<KnownImport> heads = last == null ? List.of() : job.headsOf(last.sheet());
    rivals =
        heads.stream().map(KnownImport::version).distinct().count() < 2
            ? List.of()
            : heads.stream().filter(this::hasWhole).map(this::lineageOf).toList();
  }

  private Lineage lineageOf(KnownImport head) {
    return new Lineage(
        partsOf(head).boxed().collect(Collectors.toSet()),
        head.content().earlier().stream()
            .flatMap(version -> partsOfAnyImport.getOrDefault(version, Set.of()).stream())
            .filter(partNumbers::containsKey)
            .map(partNumbers::get)
            .collect(Collectors.toSet()));
  }

  private void read(OwnRecords own, @Nullable SavedRecords hub) throws IOException {
    Predicate<Placed> superseded = request.op == Op.SET ? own.superseded() : Placed::superseded;
    own.visitKeptFrom(0, one -> offer(one, superseded));
    boolean lacksRows =
        versions.areShared()
            || !hasHistory()
            || !Stream.concat(versions.heads().stream(), ended.stream()).allMatch(this::hasWhole);
    if (hub != null && (lacksRows || request.op == Op.SET)) {
      Consumer<Report> offer = report -> offer(new Placed(report), superseded);
      if (lacksRows) {
        hub.visitHistory(Keys.all(request.kind), offer);
      } else {
        hub.visitSince(request.kind, oldestMillis(), offer);
      }
      partRows.clear();
      distinct().forEach(row -> partRows.merge(row.tag() >> 1, 1L, Long::sum));
    }
  }

  /** No row is older than this, not even one that a version left out. */
  long oldestMillis() {
    return Math.min(oldestMillis, versions.oldestMillis());
  }

  boolean isEmpty() {
    return rows.size() == 0;
  }

  /** Whether it has all that the sheet has said, without a hub's word for that. */
  boolean hasHistory() {
    return versions.headsAndCopies().allMatch(head -> head.about().holdsHistory())
        || (!versions.areShared() && versions.all().stream().allMatch(this::hasWhole));
  }

  boolean hasWhole(KnownImport version) {

    return partsOf(version).mapToLong(part -> partRows.getOrDefault(part, 0L)).sum()
        >= version.about().written();
  }

  @Override
  public Iterator<TableRow> iterator() {
    int[] tags = new int[partNumbers.size()];
    Arrays.fill(tags, IN_OLDER);
    Stream.concat(ended.stream(), versions.all().stream())
        .forEach(one -> tag(tags, one, ended.contains(one) ? IN_ENDED : IN_OLDER));
    versions.rivals().forEach(rival -> tag(tags, rival, IN_RIVAL));
    Stream.ofNullable(versions.last()).forEach(last -> tag(tags, last, IN_LAST));
    RowCursor ahead = new RowCursor(rivals.isEmpty() ? List.of() : rows);
    boolean[] isDropped = {false};
    // Releases before 0.5 wrote a row of 0 with no name to say when its key had last changed.
    return distinct()
        .filter(row -> request.op != Op.ADD || !row.name().isEmpty())
        .map(row -> {
          Set<Integer> parts = new HashSet<>();
          ahead.takeEqual(TableRow.BY_FACT, row, next -> parts.add(next.tag() >> 1));
          if (!parts.isEmpty()) {
            isDropped[0] = rivals.stream().anyMatch(rival -> rival.hasDropped(parts));
          }
          int fate = (row.has(1) ? SUPERSEDED : 0) | (isDropped[0] ? DROPPED : 0);
          return row.tagged(tags[row.tag() >> 1] | fate);
        })
        .iterator();
  }

  private void tag(int[] tags, KnownImport version, int where) {
    partsOf(version).forEach(part -> tags[part] = where | (version.about().byName() ? BY_NAME : 0));
  }

  /** A record may have come from both the outbox and a hub, or as a copy too. */
  private Stream<TableRow> distinct() {
    TableRow[] before = {null};
    return rows.stream()
        .filter(row -> {
          boolean again = before[0] != null && BY_RECORD.compare(before[0], row) == 0;
          before[0] = row;
          return !again;
        });
  }

  /** The numbers of those of which some row was read. The notes lack those of a replaced one. */
  private IntStream partsOf(KnownImport version) {
    List<Hash> parts =
        version.encoded() != null
            ? version.content().parts()
            : partsOfVersions.getOrDefault(version.id() + version.timeMillis(), List.of());
    return parts.stream().filter(partNumbers::containsKey).mapToInt(partNumbers::get);
  }

  private void offer(Placed one, Predicate<Placed> superseded) {
    FieldRecord record = one.record();
    if (!record.kind().equals(request.kind)) {
      return;
    }
    SheetRow row = record.details().row();
    SheetVersion version = record.details().sheet();
    if (version != null && sheets.contains(record.key())) {
      String id = KnownImport.idOf(record.kind(), record.key(), version.version());
      partsOfVersions.put(id + record.timeMillis(), version.parts());
      partsOfAnyImport
          .computeIfAbsent(version.version(), _ -> new HashSet<>())
          .addAll(version.parts());
    } else if (row != null && sheets.contains(row.sheet())) {
      int part = partNumbers.computeIfAbsent(row.part(), _ -> partNumbers.size());
      partRows.merge(part, 1L, Long::sum);
      oldestMillis = Math.min(oldestMillis, record.timeMillis());
      RecordId origin = record.details().origin();
      rows.add(
          new TableRow(
              record.key(),
              valueOf(record),
              record.timeMillis(),
              record.details().name(),
              origin == null ? one.position() : origin.position(),
              origin == null ? one.unit() : origin.unit(),
              2 * part + (superseded.test(one) ? 1 : 0),
              RowPlace.decode(record.blob())));
    }
  }

  /** The same amount, counted after another proof, is another count. */
  private String valueOf(FieldRecord record) {
    if (record.op() != request.op || !Objects.equals(record.details().count(), request.seen)) {
      return "";
    }
    FieldRecord plain = request.hasAmounts() ? record : opener.open(record);
    return plain == null ? "" : plain.valueText();
  }
}
