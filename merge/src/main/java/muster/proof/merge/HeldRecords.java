package muster.proof.merge;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.OldImport;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.log.SheetVersion;
import muster.proof.scratch.Scratch;
import muster.proof.scratch.ScratchLists;
import muster.proof.scratch.ScratchSpace;
import muster.proof.scratch.ScratchTable;
import org.jspecify.annotations.Nullable;

/**
 * Reads logs once, and keeps in scratch memory what some queries need of them. It judges nothing,
 * so it serves any number of frontiers.
 */
public final class HeldRecords {
  /** A branch's first record with a request id. */
  record FirstUse(long position, long digest) {}

  private static final Hash ALL_REFERRING = Hash.ZERO;

  private final Scratch scratch;
  private final WantedKeys wanted;
  private final List<HeldLog> logs = new ArrayList<>();
  private final Map<Long, List<HeldLog>> logsByUnit = new HashMap<>();
  private final ScratchSpace space;
  private final ScratchTable firstUses;
  private final ScratchLists bySeries;

  /** One record of each series. That of a sheet or a selected key is also under its fold. */
  private final ScratchLists byKind;

  private final ScratchLists bySuperseded;
  private final ScratchLists byOrigin;
  private final ScratchLists byReplaced;
  private final ScratchLists byTruck;
  private final Map<Series, PlainAdds> plainAdds = new HashMap<>();

  public HeldRecords(Collection<Query> queries, Scratch scratch) {
    this.scratch = scratch;
    wanted = new WantedKeys(queries);
    space = new ScratchSpace(scratch);
    firstUses = new ScratchTable(scratch);
    bySeries = new ScratchLists(scratch);
    byKind = new ScratchLists(scratch);
    bySuperseded = new ScratchLists(scratch);
    byOrigin = new ScratchLists(scratch);
    byReplaced = new ScratchLists(scratch);
    byTruck = new ScratchLists(scratch);
  }

  /** Begins another branch, at position 0. */
  public HeldLog begin(long unit) {
    HeldLog log = new HeldLog(logs.size(), unit, space);
    logs.add(log);
    logsByUnit.computeIfAbsent(unit, _ -> new ArrayList<>()).add(log);
    return log;
  }

  /** Takes a branch's next record. */
  public void add(HeldLog log, FieldRecord record) {
    long position = log.size();
    log.append(record);
    noteFirstUse(log, position, record);
    String oldTakeId = log.oldTakes().next(record);
    Series series = Series.of(record);
    SheetVersion sheet = record.details().sheet();
    boolean inSeries = wanted.wants(series) || sheet != null;
    boolean refers = !record.supersedes().isEmpty() || Restatement.originalOf(record) != null;
    List<String> trucks = wanted.wantsTrucksOf(series.kind()) ? Trucks.marksOf(record) : List.of();
    if (!inSeries && !refers && trucks.isEmpty() && position > 0) {
      return;
    }
    Encoder out = new Encoder(record.encodedSize() + 64).varint(log.number());
    new RecordId(log.unit(), position, log.rootAt(position + 1)).write(out);
    record.write(out.optional(oldTakeId, (id, to) -> to.text(id)));
    long address = space.add(out.toByteArray());
    log.keepLastAt(address);
    if (inSeries && bySeries.add(LookupKey.of(series), address)) {
      byKind.add(LookupKey.of(series.kind()), address);
      if (wanted.isOfSelectedKind(series)) {
        byKind.add(LookupKey.ofKeysLike(series.kind(), series.key()), address);
      }
      if (sheet != null) {
        byKind.add(LookupKey.ofSheetsLike(series), address);
      }
    }
    if (inSeries && record.op() == Op.COUNT) {
      bySeries.add(keyOfCounts(series), address);
    }
    if (refers) {
      bySuperseded.add(ALL_REFERRING, address);
      for (RecordId id : record.supersedes()) {
        bySuperseded.add(LookupKey.of(id), address);
        bySuperseded.add(LookupKey.ofOriginsAt(id, id.isMasked()), address);
      }
    }
    trucks.forEach(mark ->
        byTruck.add(LookupKey.ofTruck(series.kind(), mark, Trucks.isTake(record)), address));
    RecordId origin = record.details().origin();
    if (origin != null) {
      byOrigin.add(LookupKey.of(origin), address);
      byOrigin.add(LookupKey.ofOriginsAt(origin, origin.isMasked()), address);
    }
    if (sheet != null) {
      sheet.replaces().forEach(old -> byReplaced.add(LookupKey.of(series.kind(), old), address));
    }
  }

  /** A branch that starts with the entry, if one has been read. */
  public @Nullable HeldLog holding(Entry entry) {
    return logsByUnit.getOrDefault(entry.unit(), List.of()).stream()
        .filter(log -> log.startsWith(entry))
        .findFirst()
        .orElse(null);
  }

  /** The roots that a unit's logs have at that size. */
  public List<Hash> rootsAt(long unit, long size) {
    return logsByUnit.getOrDefault(unit, List.of()).stream()
        .filter(log -> log.size() >= size)
        .map(log -> log.rootAt(size))
        .distinct()
        .toList();
  }

  Scratch scratch() {
    return scratch;
  }

  @Nullable FirstUse firstUse(HeldLog log, String requestId) {
    long address = firstUses.get(LookupKey.of(log.number(), requestId));
    return address == 0 ? null : new FirstUse(space.longAt(address), space.longAt(address + 8));
  }

  /** Null if that record was not kept. */
  @Nullable PlacedRecord at(HeldLog log, long position) {
    long address = log.addressOf(position);
    return address == 0 ? null : at(address);
  }

  PlacedRecord at(long address) {
    Decoder in = new Decoder(space.bytesAt(address));
    HeldLog log = logs.get((int) in.varint());
    RecordId id = RecordId.read(in);
    String oldTakeId = in.optional(text -> text.text(FieldRecord.MAX_BYTES));
    FieldRecord record = FieldRecord.read(in);
    return new PlacedRecord(address, log, id, record, oldTakeId, record.details().origin());
  }

  Stream<PlacedRecord> of(Series series) {
    return found(bySeries, LookupKey.of(series));
  }

  /** Every log must have been read. */
  PlainAdds plainAddsOf(Series sum) {
    return plainAdds.computeIfAbsent(sum, _ -> new PlainAdds(this, sum));
  }

  Stream<PlacedRecord> countsOf(Series sum) {
    return found(bySeries, keyOfCounts(sum));
  }

  Stream<Series> seriesOf(String kind) {
    return found(byKind, LookupKey.of(kind)).map(PlacedRecord::series);
  }

  /** Those of a key and of its look-alikes, in order. */
  Stream<Series> seriesLike(Keys key, DoubtRules rules) {
    List<Series> asked = wanted.like(key, rules);
    return asked.isEmpty() && rules == DoubtRules.THIRD
        ? found(byKind, LookupKey.ofKeysLike(key.kind(), key.text()))
            .map(PlacedRecord::series)
            .sorted()
        : asked.stream();
  }

  Stream<Series> sheetsLike(Series sheet) {
    return found(byKind, LookupKey.ofSheetsLike(sheet)).map(PlacedRecord::series);
  }

  /** Those that supersede or restate any record. */
  Stream<PlacedRecord> referring() {
    return found(bySuperseded, ALL_REFERRING);
  }

  Stream<PlacedRecord> superseding(RecordId id) {
    return bySuperseded.isEmpty() ? Stream.empty() : found(bySuperseded, LookupKey.of(id));
  }

  /** Those that list an id which has the unit and position of this one, and is not masked. */
  Stream<PlacedRecord> supersedingAt(RecordId id) {
    return found(bySuperseded, LookupKey.ofOriginsAt(id, false));
  }

  Stream<PlacedRecord> ofTruck(String kind, String mark, boolean takes) {
    return found(byTruck, LookupKey.ofTruck(kind, mark, takes));
  }

  Stream<PlacedRecord> copiesOf(RecordId origin) {
    return byOrigin.isEmpty() ? Stream.empty() : found(byOrigin, LookupKey.of(origin));
  }

  /** The copies whose origins have the unit and position of that id, and are masked or are not. */
  Stream<PlacedRecord> copiesAt(RecordId id, boolean masked) {
    return byOrigin.isEmpty() ? Stream.empty() : found(byOrigin, LookupKey.ofOriginsAt(id, masked));
  }

  Stream<PlacedRecord> replacing(String kind, OldImport old) {
    return found(byReplaced, LookupKey.of(kind, old));
  }

  private Stream<PlacedRecord> found(ScratchLists lists, Hash key) {
    return lists.get(key).mapToObj(this::at);
  }

  private static Hash keyOfCounts(Series sum) {
    return LookupKey.of(new Series(sum.kind(), sum.key(), Op.COUNT));
  }

  private void noteFirstUse(HeldLog log, long position, FieldRecord record) {
    String requestId = record.requestId();
    if (requestId.isEmpty()) {
      return;
    }
    Hash key = LookupKey.of(log.number(), requestId);
    if (!firstUses.has(key)) {
      long address = space.reserve(2 * Long.BYTES);
      space.setLong(address, position);
      space.setLong(address + Long.BYTES, Retries.digest(record));
      firstUses.put(key, address);
    }
  }
}
