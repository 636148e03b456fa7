package muster.client.sheet;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import muster.api.ApiJson;
import muster.client.outbox.DiskRefusedException;
import muster.client.outbox.KeptRecords;
import muster.client.outbox.Lineage;
import muster.client.outbox.OtherCopies;
import muster.client.outbox.ReplacedIds;
import muster.client.sheet.Description.Saving;
import muster.client.unit.UnitFolder;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.merge.Keys;
import muster.proof.merge.Report;
import muster.proof.merge.Series;
import org.jspecify.annotations.Nullable;

/**
 * A unit's notes on the imports in its log. They spare it reading the whole outbox for each import,
 * and outlast the records that the outbox trims. The log is the truth: notes that do not fit it are
 * made again.
 */
final class ImportNotes {
  static final String FOLDER = "imports";
  private static final String FILE_NAME = "import-notes";

  /**
   * The file has a hash of this, and then this in JSON.
   *
   * @param size how much of the log the notes cover
   * @param root the log's root there, in hexadecimal
   * @param appending whether an import was about to be appended after that
   * @param unread whether some of the log was lost before it was noted
   * @param othersRead the end of what other copies of the unit wrote, when a hub last showed it
   * @param holdersRead whether a hub has shown the logs of the earlier holders of its name
   * @param replaced the size of {@link ReplacedIds}, which grows when records get other ids
   * @param repeats by an import's id, the latest file that had its rows and so wrote no record
   */
  private record Stored(
      long size,
      String root,
      boolean appending,
      boolean unread,
      long othersRead,
      boolean holdersRead,
      int replaced,
      List<KnownImport> imports,
      @Nullable Map<String, Saving> repeats) {}

  private final UnitFolder unit;
  private final int replaced;
  private KnownImports known = new KnownImports(List.of());
  private final Map<String, Saving> repeats = new TreeMap<>();
  private Entry covered;
  private boolean unread;
  private long othersRead;
  private boolean holdersRead;

  /** Reads the notes, and brings them up to the end. With no log, they are taken to fit it. */
  ImportNotes(UnitFolder unit, Entry end, @Nullable ImportingUnit log) throws IOException {
    this.unit = unit;
    replaced = ReplacedIds.read(unit.disk()).size();
    covered = Entry.empty(end.unit());
    boolean mayHaveImported = unit.disk().list().contains(FILE_NAME);
    Stored stored = mayHaveImported ? parse(unit.disk().readAll(FILE_NAME)) : null;
    if (stored != null && stored.size <= end.size() && stored.replaced == replaced) {
      Entry noted = new Entry(end.unit(), stored.size, Hash.fromHex(stored.root));
      if (log == null || log.place(noted) != Lineage.OFF_LOG) {
        covered = noted;
        known = new KnownImports(stored.imports);
        repeats.putAll(Objects.requireNonNullElse(stored.repeats, Map.of()));
        unread = stored.unread;
        othersRead = stored.othersRead;
        holdersRead = stored.holdersRead;
        mayHaveImported = stored.appending;
      }
    }
    catchUp(end, mayHaveImported);
  }

  /** Empty notes, unlike none, say that records which are no longer kept may include an import. */
  static void forget(UnitFolder unit) throws IOException {
    if (unit.disk().list().contains(FILE_NAME)) {
      unit.disk().replace(FILE_NAME, new byte[0]);
    }
  }

  /** A copy, which a hub's answer may add to. */
  KnownImports known() {
    return new KnownImports(known.all());
  }

  /** Notes a file that changes nothing, since it shows that any older one is no correction. */
  void noteRepeat(KnownImport same, Description file) {
    repeats.merge(same.id(), file.saving(), Saving::latest);
  }

  /** When the last file with that import's rows was saved. */
  Saving savingOf(KnownImport version) {
    Saving first = version.about().saving();
    return first.latest(repeats.getOrDefault(version.id(), first));
  }

  /** Whether the unit may have made imports that it does not know of. */
  boolean mayLackImports() throws IOException {
    return unread || OtherCopies.end(unit.disk()) > othersRead;
  }

  /** Whether an earlier holder of its name may have imports that count, and that it lacks. */
  boolean mayLackInheritedImports() {
    return !holdersRead
        && unit.roster().predecessors(unit.self().id()).stream()
            .map(holder -> Objects.requireNonNull(unit.roster().unit(holder)).cutOff())
            .anyMatch(cutOff -> cutOff == null || cutOff.size() > 0);
  }

  /** Adds the imports of every branch of the unit's log, and of the earlier holders of its name. */
  void readAt(SavedRecords hub) throws IOException {
    long othersEnd = OtherCopies.end(unit.disk());
    OldImportScan old = new OldImportScan(unit.path());
    List<Report> versions = new ArrayList<>();
    OwnRecords.visitSaved(
        unit,
        hub,
        report -> {
          if (report.series().op() == Op.SHEET) {
            versions.add(report);
          } else {
            old.add(report.toRecord(), 0);
          }
        });
    List<KnownImport> kept = known.all();
    old.addSeen(known);
    // Only a sheet record ends another, so one that is superseded may still be a candidate.
    Set<Series> asked = new HashSet<>();
    Set<RecordId> candidates = new HashSet<>();
    for (Report report : versions) {
      Series sheet = report.series();
      if (report.superseded() && asked.add(sheet)) {
        hub.visitVersions(Keys.one(sheet.kind(), sheet.key()), one -> candidates.add(one.id()));
      }
      boolean ended = report.superseded() && !candidates.contains(report.id());
      known.addVersion(KnownImport.of(report), ended);
    }
    // What is still on its way to the hub may replace some of those.
    kept.stream().filter(one -> one.encoded() != null).forEach(one -> known.addVersion(one, false));
    unread = false;
    othersRead = othersEnd;
    holdersRead = true;
  }

  /**
   * Notes the records up to the end.
   *
   * @param mayHaveImported whether those that are no longer kept may include an import
   */
  void catchUp(Entry end, boolean mayHaveImported) throws IOException {
    OldImportScan old = new OldImportScan(unit.path());
    boolean first = covered.size() == 0;
    SortedMap<Long, FieldRecord> versions = new TreeMap<>();
    LongSummaryStatistics positions = new LongSummaryStatistics();
    KeptRecords.visit(
        unit.disk(),
        covered.size(),
        end.size(),
        (record, position) -> {
          positions.accept(position);
          old.add(record, position + 1);
          if (record.op() == Op.SHEET) {
            versions.put(position, record);
          }
        });
    long keptFrom = Math.min(positions.getMin(), end.size());
    boolean hasHole = positions.getCount() < end.size() - keptFrom && othersRead < keptFrom + 1;
    unread |= hasHole || (mayHaveImported && keptFrom > covered.size());
    if (first) {
      old.addTrimmed(known, keptFrom);
    }
    old.addSeen(known);
    for (Map.Entry<Long, FieldRecord> version : versions.entrySet()) {
      RecordId id = KeptRecords.idAt(unit.disk(), end.unit(), version.getKey());
      if (id == null) {
        unread = true;
      } else {
        known.addVersion(KnownImport.of(version.getValue(), id, id.position() + 1), false);
      }
    }
    covered = end;
  }

  void store(boolean appending) throws DiskRefusedException {
    String root = covered.root().hex();
    Stored stored =
        new Stored(
            covered.size(),
            root,
            appending,
            unread,
            othersRead,
            holdersRead,
            replaced,
            known.all(),
            repeats);
    try {
      byte[] json = ApiJson.MAPPER.writeValueAsBytes(stored);
      unit.disk().replace(FILE_NAME, new Encoder().hash(Hash.of(json)).raw(json).toByteArray());
    } catch (IOException e) {
      throw new DiskRefusedException(unit.path().toString(), e);
    }
  }

  private static @Nullable Stored parse(byte[] file) {
    try {
      Decoder in = new Decoder(file);
      Hash hash = Hash.read(in);
      byte[] json = in.raw(in.remaining());
      return Hash.of(json).equals(hash) ? ApiJson.MAPPER.readValue(json, Stored.class) : null;
    } catch (IOException | MalformedException damaged) {
      return null;
    }
  }
}
