package muster.client.sheet;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import muster.client.input.RecordVersions;
import muster.client.input.RefusedException;
import muster.client.outbox.KeptRecords;
import muster.client.outbox.Lineage;
import muster.client.outbox.Outbox;
import muster.client.outbox.Outbox.Span;
import muster.client.sheet.ImportRequest.Treatment;
import muster.client.unit.GrantCheck;
import muster.client.unit.UnitFolder;
import muster.proof.crypto.SigningKey;
import muster.proof.log.Details;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.roster.UnitInfo;
import muster.proof.tree.Peaks;
import muster.testkit.MemoryDisk;
import org.assertj.core.api.Assertions;
import org.jspecify.annotations.Nullable;

/** A unit of an {@link ImportSite}, with the mishaps that befall units. */
final class SiteUnit implements ImportingUnit {
  final long id;

  /** All of its branch, also what its outbox lacks. */
  List<FieldRecord> log = new ArrayList<>();

  MemoryDisk disk = new MemoryDisk(1);

  /** Whether what it appends reaches the site at once. */
  boolean online = true;

  /** Whether its process dies when its next append has ended. */
  boolean dying;

  private final ImportSite site;
  private final SigningKey key;
  private boolean dead;

  record Backup(List<FieldRecord> log, Map<String, byte[]> files) {}

  /** How far its clock is behind, as it imports. */
  long slowMillis;

  SiteUnit(ImportSite site, SigningKey key, long id) {
    this.site = site;
    this.key = key;
    this.id = id;
  }

  /**
   * Imports the columns k and v, with an op and then options as the command spells them. Times are
   * in UTC unless they say otherwise.
   */
  Imported load(@Nullable TableFile file, String options) throws IOException {
    List<String> words = List.of(options.split(" "));
    Importer importer =
        new Importer(
            this,
            words.contains("--hub") ? site : null,
            () -> Instant.ofEpochMilli(site.tick() - slowMillis),
            site.random,
            new Importer.Listener() {});
    ImportRequest request = request(words);
    if (words.contains("--seen")) {
      request.seen = site.proved;
      request.seenMillis = site.provedMillis;
    }
    try {
      return words.contains("--undo")
          ? importer.undo(request, file)
          : importer.run(request, Objects.requireNonNull(file));
    } finally {
      dead = false;
    }
  }

  Imported load(String rows, String options) throws IOException {
    return load(site.sheet(rows), options);
  }

  /** The same, but it accepts whatever is listed. */
  Imported agree(TableFile file, String options) throws IOException {
    try {
      return load(file, options);
    } catch (ImportRefusedException e) {
      if (e.acceptCode() == null) {
        throw e;
      }
      return load(file, options + " --accept " + e.acceptCode());
    }
  }

  Imported agree(String rows, String options) throws IOException {
    return agree(site.sheet(rows), options);
  }

  /** Writes a file's rows as releases 0.1 to 0.3 did, and returns the id of that import. */
  String loadAsOldRelease(TableFile file, String options) throws IOException {
    ImportRequest request = request(List.of(options.split(" ")));
    try (RowSorts sorts = new RowSorts(site.temp)) {
      CheckedRows rows = new CheckedRows(request, file, sorts, site.tick(), 0);
      rows.read(false, _ -> {}, _ -> {});
      String id = rows.description().content();
      List<TableRow> all = new ArrayList<>();
      rows.forEach(all::add);
      all.sort(TableRow.BY_LINE);
      for (TableRow row : all) {
        write(
            FieldRecord.of(
                ImportSite.KIND,
                row.key(),
                Objects.requireNonNull(request.op),
                rows.timeOf(row),
                "import:" + id + ":" + all.indexOf(row),
                List.of(),
                row.value().getBytes(UTF_8),
                new byte[0]));
      }
      return id;
    }
  }

  Imported undo(String options) throws IOException {
    return load((TableFile) null, "add --undo " + options);
  }

  /** The message of an import that is refused, and writes nothing. */
  String refusal(@Nullable TableFile file, String options) {
    int size = log.size();
    Throwable refused = Assertions.catchThrowable(() -> load(file, options));
    assertThat(refused).isInstanceOf(RefusedException.class);
    assertThat(log).hasSize(size);
    return String.valueOf(refused.getMessage());
  }

  String refusal(String rows, String options) throws IOException {
    return refusal(site.sheet(rows), options);
  }

  RecordId report(String road, String state, RecordId... supersedes) throws IOException {
    return write(
        FieldRecord.of(
            ImportSite.KIND,
            road,
            Op.SET,
            site.tick(),
            "",
            List.of(supersedes),
            ('"' + state + '"').getBytes(UTF_8),
            new byte[0]));
  }

  /** Adds a load under its waybill, as a driver's form does. */
  void deliver(String key, long amount, String waybill) throws IOException {
    byte[] value = String.valueOf(amount).getBytes(UTF_8);
    Details named = Details.NONE.withName(waybill);
    write(
        FieldRecord.of(
            ImportSite.KIND, key, Op.ADD, site.tick(), "", List.of(), value, new byte[0], named));
  }

  /** A count that covers all that the site has. */
  void count(String key, long amount) throws IOException {
    site.prove();
    write(
        FieldRecord.of(
            ImportSite.KIND,
            key,
            Op.COUNT,
            site.tick(),
            "",
            List.of(),
            String.valueOf(amount).getBytes(UTF_8),
            new byte[0],
            Details.NONE.withCount(Objects.requireNonNull(site.proved))));
  }

  RecordId write(FieldRecord record) throws IOException {
    append(List.of(record).iterator());
    return idAt(log.size() - 1);
  }

  RecordId idAt(int position) {
    return new RecordId(id, position, ImportSite.entryOf(id, log.subList(0, position + 1)).root());
  }

  Backup backup() throws IOException {
    Map<String, byte[]> files = new HashMap<>();
    for (String name : disk.list()) {
      files.put(name, disk.readAll(name));
    }
    return new Backup(List.copyOf(log), files);
  }

  /** Goes back to a backup, and has met no hub since, so that its next record forks its log. */
  void revert(Backup backup) throws IOException {
    log = new ArrayList<>(backup.log);
    disk = new MemoryDisk(1);
    for (Map.Entry<String, byte[]> file : backup.files.entrySet()) {
      disk.replace(file.getKey(), file.getValue());
    }
  }

  void restore(Backup backup) throws IOException {
    revert(backup);
    meetHub();
  }

  /** Sends its log, goes on from its saved end if it is behind, and hears of other branches. */
  void meetHub() throws IOException {
    site.receive(id, log);
    try (Outbox outbox = open()) {
      outbox.markSaved(log.size());
      for (List<FieldRecord> branch : site.branchesOf(id)) {
        if (!ImportSite.startsWith(branch, log)) {
          outbox.noteOtherCopy(branch.size());
        } else if (outbox.moveUp(
            log.size(), Peaks.EMPTY.appendAll(FieldRecord.leafHashes(branch)))) {
          log = new ArrayList<>(branch);
        }
      }
    }
  }

  /** Writes on until the outbox has dropped every record that it has now. */
  void trim() throws IOException {
    FieldRecord photo =
        FieldRecord.of("photo", "p", Op.LOG, 0, "", List.of(), new byte[] {'1'}, new byte[900_000]);
    append(Collections.nCopies(4, photo).iterator());
    try (Outbox outbox = Outbox.open(disk, id, 0)) {
      outbox.markSaved(log.size());
    }
    KeptRecords.visit(disk, 0, log.size(), (record, _) -> assertThat(record).isEqualTo(photo));
  }

  void loseNotes() throws IOException {
    disk.delete("import-notes");
  }

  @Override
  public UnitFolder folder() throws IOException {
    Path path = Files.createDirectories(site.temp.resolve("unit" + id));
    UnitInfo self = Objects.requireNonNull(site.roster().unit(id));
    return new UnitFolder(path, key, key, self, site.roster(), site.seal, List.of(), disk);
  }

  @Override
  public Entry end() throws IOException {
    if (dead) {
      throw new IOException("The process was killed.");
    }
    return ImportSite.entryOf(id, log);
  }

  @Override
  public Lineage place(Entry entry) throws IOException {
    if (entry.size() > log.size()) {
      return Lineage.BEYOND_END;
    }
    boolean isOwn = entry.equals(ImportSite.entryOf(id, log.subList(0, (int) entry.size())));
    return isOwn ? Lineage.ON_LOG : Lineage.OFF_LOG;
  }

  @Override
  public Span append(Iterator<FieldRecord> records) throws IOException {
    List<FieldRecord> all = new ArrayList<>();
    records.forEachRemaining(record -> all.add(RecordVersions.fitting(record, site.roster())));
    all.forEach(record -> GrantCheck.require(site.roster(), id, record));
    try (Outbox outbox = open()) {
      Span span = outbox.append(all.iterator(), null);
      outbox.sync();
      log.addAll(all);
      if (online) {
        site.receive(id, log);
        outbox.markSaved(log.size());
      }
      dead = dying;
      dying = false;
      return span;
    }
  }

  private Outbox open() throws IOException {
    return Outbox.open(disk, id, Long.MAX_VALUE);
  }

  static ImportRequest request(List<String> words) {
    ImportRequest request =
        new ImportRequest(ImportSite.KIND)
            .op(Op.valueOf(words.getFirst().toUpperCase(Locale.ROOT)))
            .key("k")
            .value("v");
    for (Iterator<String> rest = words.listIterator(1); rest.hasNext(); ) {
      switch (rest.next()) {
        case "--kind" ->
            request = new ImportRequest(rest.next()).op(request.op).key("k").value("v");
        case "--key" -> request.key(rest.next().split("&"));
        case "--value" -> request.value(rest.next());
        case "--whole-row" -> request.value(null);
        case "--time" ->
            request
                .time(rest.next())
                .zone(
                    words.contains("--zone")
                        ? request.zone
                        : words.contains("--no-zone") ? null : ZoneOffset.UTC);
        case "--local-zone" -> request.localZone(ZoneId.of(rest.next()));
        case "--accept" -> request.accept(rest.next());
        case "--name-by" -> request.nameBy(rest.next().split(",", -1));
        case "--date-format" -> request.dateFormat(rest.next().replace('_', ' '));
        case "--zone" -> request.zone(ZoneId.of(rest.next()));
        case "--thousands" -> request.thousands(rest.next().replace('~', ' ').charAt(0));
        case "--skip-blank" -> request.skipBlank(true);
        case "--skip-blank-keys" -> request.skipBlankKeys(true);
        case "--totals" -> request.totals(Treatment.valueOf(rest.next().toUpperCase(Locale.ROOT)));
        case "--totals-at" -> request.totalsAt(Set.of(Long.valueOf(rest.next())));
        case "--total" -> request.total(new BigInteger(rest.next()));
        case "--older" -> request.older(Treatment.valueOf(rest.next().toUpperCase(Locale.ROOT)));
        case "--encoding" -> request.encoding(Charset.forName(rest.next()));
        case "--header" -> request.header(Long.parseLong(rest.next()));
        case "--tab" -> request.tab(rest.next());
        case "--multiline" -> request.multiline(true);
        case "--sheet" -> request.sheet(rest.next());
        case "--new-version" -> request.newVersion(true);
        case "--replaces" -> request.replaces(rest.next());
        case "--separate" -> request.separate(true);
        case "--dry-run" -> request.dryRun(true);
        case "--undo", "--hub", "--seen", "--no-zone" -> {}
        default -> throw new AssertionError(words);
      }
    }
    return request;
  }
}
