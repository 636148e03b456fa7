package muster.hub.index.write;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import muster.hub.index.format.Slot;
import muster.proof.log.Count;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.merge.Keys;
import muster.proof.merge.Restatement;
import muster.proof.merge.Spelling;
import muster.proof.merge.Trucks;
import muster.proof.roster.WriteGrant;
import muster.proof.scratch.Scratch;
import muster.proof.scratch.ScratchSpace;
import muster.protocol.view.Holdings;
import org.jspecify.annotations.Nullable;

/**
 * Finds the records that cannot bear on some keys, so that an index for one question need not have
 * them.
 *
 * <p>Records bear on each other only within a <i>circle</i>, which is a key or a kind with all that
 * look like it, or by a <i>tie</i>: one names the other's place, both name one place, or both have
 * one request id of one unit. A sheet record bears on rows anywhere. So an index needs every circle
 * that ties lead to from the wanted keys and the sheets. Circles and ties are known by hashes, and
 * a collision only has more indexed.
 */
public final class RecordCensus {
  /** A record has its circle and quota bytes in one word, and its request id in another. */
  private static final int RECORD_BYTES = 2 * Long.BYTES;

  /** Past these, all records are indexed. */
  private static final int MAX_TIES = 1 << 18;

  private static final int MAX_ROUNDS = 8;
  private static final int SHEETS = 0;

  private record Batch(long unit, long start, int count, long address) {}

  /** A record of that circle names a place. */
  private record Link(int circle, long place) {}

  private final @Nullable Keys wanted;
  private final String wantedKind;
  private final ScratchSpace space;
  private final List<Batch> batches = new ArrayList<>();
  private final List<Link> links = new ArrayList<>();
  private final Map<String, String> kindFolds = new HashMap<>();

  /** The first of each kind stays, so that the index can list the kinds. */
  private final Set<Slot> firsts = new HashSet<>();

  private final Set<Integer> circles = new HashSet<>();
  private final Set<Long> ties = new HashSet<>();

  /** The circles of the wanted kind that a truck's ref may join, if that has any takes. */
  private final Set<Integer> ofTrucks = new HashSet<>();

  private boolean hasTakes;

  /** With no keys, only the list of kinds is wanted. */
  public RecordCensus(@Nullable Keys wanted, Scratch scratch) {
    this.wanted = wanted;
    this.wantedKind = wanted == null ? "" : Spelling.fold(wanted.kind());
    this.space = new ScratchSpace(scratch);
  }

  /** Whether an index that omits what this finds can answer for those keys. */
  public boolean serves(Keys keys) {
    return wanted != null
        && keys.kind().equals(wanted.kind())
        && (!wanted.exact() || keys.equals(wanted));
  }

  /** Takes the next records of a branch. Each record of each branch must come once. */
  public void add(long unit, long start, List<FieldRecord> records) {
    if (isOverfull()) {
      return;
    }
    long address = space.reserve(RECORD_BYTES * records.size());
    batches.add(new Batch(unit, start, records.size(), address));
    long position = start;
    for (FieldRecord record : records) {
      String kind = record.kind();
      String fold = kindFolds.get(kind);
      if (fold == null) {
        fold = Spelling.fold(kind);
        kindFolds.put(kind, fold);
        firsts.add(new Slot(unit, position));
      }
      int circle = record.op() == Op.SHEET ? SHEETS : circleOf(fold, record::key);
      space.setLong(address, (long) circle << Integer.SIZE | WriteGrant.bytesOf(record));
      String id = record.requestId();
      space.setLong(address + Long.BYTES, id.isEmpty() ? 0 : tie(unit, id));
      addLinks(circle, record);
      if (fold.equals(wantedKind) && record.op() == Op.ADD) {
        hasTakes |= Trucks.isTake(record);
        if (Trucks.isTake(record) || !record.details().name().isEmpty()) {
          ofTrucks.add(circle);
        }
      }
      address += RECORD_BYTES;
      position++;
    }
  }

  /** Shorter stretches than {@code least} are not worth passing over. */
  public OmittedRecords omitted(Holdings held, int least) {
    if (isOverfull() || !followTies()) {
      return OmittedRecords.NONE;
    }
    Map<Long, NavigableMap<Long, OmittedRecords.Stretch>> found = new HashMap<>();
    for (Batch batch : batches) {
      if (held.branches(batch.unit).size() == 1) {
        addStretches(batch, least, found.computeIfAbsent(batch.unit, _ -> new TreeMap<>()));
      }
    }
    return new OmittedRecords(found);
  }

  private void addStretches(
      Batch batch, int least, NavigableMap<Long, OmittedRecords.Stretch> log) {
    long bytes = 0;
    for (int i = 0, from = 0; i <= batch.count; i++) {
      long word = i < batch.count ? space.longAt(batch.address + (long) RECORD_BYTES * i) : 0;
      if (i == batch.count
          || circles.contains((int) (word >> Integer.SIZE))
          || firsts.contains(new Slot(batch.unit, batch.start + i))) {
        if (i - from >= least) {
          log.put(
              batch.start + from,
              new OmittedRecords.Stretch(batch.start + from, batch.start + i, bytes));
        }
        from = i + 1;
        bytes = 0;
      } else {
        bytes += (int) word;
      }
    }
  }

  /** Returns false if they lead too far. */
  private boolean followTies() {
    if (wanted == null) {
      return true;
    }
    circles.add(SHEETS);
    circles.add(circleOf(wantedKind, wanted::text));
    if (hasTakes && ofTrucks.contains(circleOf(wantedKind, wanted::text))) {
      circles.addAll(ofTrucks);
    }
    Set<Long> named = new HashSet<>();
    links.forEach(link -> named.add(link.place));
    for (int round = 0; round < MAX_ROUNDS && !isOverfull(); round++) {
      int before = circles.size() + ties.size();
      links.forEach(link -> follow(link.circle, link.place));
      for (Batch batch : batches) {
        for (int i = 0; i < batch.count && !isOverfull(); i++) {
          long address = batch.address + (long) RECORD_BYTES * i;
          int circle = (int) (space.longAt(address) >> Integer.SIZE);
          long id = space.longAt(address + Long.BYTES);
          if (id != 0) {
            follow(circle, id);
          }
          if (!named.isEmpty() && named.contains(tie(batch.unit, batch.start + i))) {
            follow(circle, tie(batch.unit, batch.start + i));
          }
        }
      }
      if (circles.size() + ties.size() == before) {
        return true;
      }
    }
    return false;
  }

  /** If either is needed, both are. */
  private void follow(int circle, long tie) {
    if (circles.contains(circle) || ties.contains(tie)) {
      circles.add(circle);
      ties.add(tie);
    }
  }

  private void addLinks(int circle, FieldRecord record) {
    Consumer<@Nullable RecordId> add =
        id -> {
          if (id != null) {
            links.add(new Link(circle, tie(id.unit(), id.position())));
          }
        };
    record.supersedes().forEach(add);
    add.accept(record.details().origin());
    add.accept(Restatement.originalOf(record));
    Count count = record.details().count();
    if (count != null) {
      count.records().forEach(add);
    }
  }

  /** Only the kind of a wanted key is divided by keys. */
  private int circleOf(String kindFold, Supplier<String> key) {
    return wanted != null && wanted.exact() && kindFold.equals(wantedKind)
        ? (int) tie(kindFold.hashCode(), Spelling.stemOfKey(key.get()))
        : kindFold.hashCode();
  }

  private boolean isOverfull() {
    return links.size() + ties.size() + kindFolds.size() + ofTrucks.size() > MAX_TIES;
  }

  /** Never 0. */
  private static long tie(long unit, String text) {
    long hash = unit;
    for (int i = 0; i < text.length(); i++) {
      hash = tie(hash, text.charAt(i));
    }
    return hash == 0 ? 1 : hash;
  }

  private static long tie(long unit, long position) {
    return Long.rotateLeft(unit * 0x9e3779b97f4a7c15L, 29) + position;
  }
}
