package muster.hub.index.store;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import muster.hub.index.format.IndexKeys;
import muster.hub.index.format.IndexedLog;
import muster.hub.index.format.LabelHolders;
import muster.hub.index.format.RecordAddress;
import muster.hub.index.format.RecordLink;
import muster.hub.index.format.Slot;
import muster.hub.index.format.Span;
import muster.hub.index.format.Trait;
import muster.hub.index.kv.OrderedStore.Pair;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.log.FieldRecord;
import muster.proof.log.RecordId;
import muster.proof.merge.Query;
import muster.proof.merge.Retries;
import muster.proof.merge.Series;
import muster.protocol.replica.Branch;

/**
 * Finds repeated request ids while a run is indexed.
 *
 * <p>A repeat of an earlier record of its own branch never counts. Two uses on different branches
 * are <i>rivals</i>: the one with the higher id counts only at frontiers where the other does not
 * stand. That is left for {@code LinkResolver} to decide.
 *
 * <p>A grant's cut-off can turn that order round, so each is flagged, with a link to the other.
 */
public final class RequestIds {
  private record Use(int segment, long position, long digest) {
    RecordAddress address() {
      return new RecordAddress(segment, position);
    }

    void write(Encoder out) {
      out.varint(segment).varint(position).i64(digest);
    }

    static Use read(Decoder in) {
      return new Use(in.count(Integer.MAX_VALUE), in.varint(), in.i64());
    }
  }

  private record Held(Use use, FieldRecord record) {}

  private final BufferedStore store;
  private final IndexedLog log;
  private final IndexedLog.Gap gap;
  private final Entries entries;

  /** For each id of this run, its first use on the branch. */
  private final Map<String, Use> inRun = new HashMap<>();

  public RequestIds(BufferedStore store, IndexedLog log, IndexedLog.Gap gap, Entries entries) {
    this.store = store;
    this.log = log;
    this.gap = gap;
    this.entries = entries;
  }

  /** Notes a record's request id. Returns the {@link Trait}s of a repeat, or none. */
  public int traitsOf(FieldRecord record, long position) {
    String requestId = record.requestId();
    if (requestId.isEmpty()) {
      return 0;
    }
    Held mine = new Held(new Use(gap.segment().id(), position, Retries.digest(record)), record);
    Use first = inRun.computeIfAbsent(requestId, _ -> firstUse(mine));
    if (first.equals(mine.use())) {
      return 0;
    }
    return Trait.REPEAT.bit() | (first.digest() == mine.use().digest() ? 0 : Trait.REUSES_ID.bit());
  }

  /**
   * Whether all of these are other branches' first uses of the id. No two such ever stand together,
   * so a restored unit's retries need not be searched for loads that were entered twice.
   */
  public boolean areRivals(LabelHolders holders, String requestId) {
    List<RecordAddress> uses = firstUses(store, log.unit(), requestId);
    return !holders.overflowed()
        && holders.first().stream()
            .allMatch(one -> !one.includer() && uses.contains(one.link().address()));
  }

  private Use firstUse(Held mine) {
    byte[] key = IndexKeys.request(log.unit(), mine.record().requestId());
    List<Use> uses = usesIn(store, key);
    for (Use use : uses) {
      if (Span.include(log.path(gap.segment(), mine.use().position()), use.address())) {
        return use;
      }
    }
    uses.forEach(other -> noteRivals(mine, other));
    addUse(key, uses, mine.use());
    return mine.use();
  }

  private void addUse(byte[] key, List<Use> uses, Use use) {
    uses.add(use);
    entries.postings().add(new Pair(key, new Encoder(16).list(uses, Use::write).toByteArray()));
  }

  /** Each branch's first indexed record with a unit's request id. */
  public static List<RecordAddress> firstUses(BufferedStore store, long unit, String requestId) {
    return usesIn(store, IndexKeys.request(unit, requestId)).stream().map(Use::address).toList();
  }

  /** Each branch's first indexed record with each request id that is asked for. */
  public static List<RecordAddress> firstUses(BufferedStore store, Query.Requested asked) {
    byte[] key = IndexKeys.request(asked.unit(), asked.requestId());
    return (asked.isPrefix() ? store.requestKeys(key) : List.of(key))
        .stream().flatMap(each -> usesIn(store, each).stream()).map(Use::address).toList();
  }

  /** Of a link from a record to its rival. */
  public static boolean differs(RecordLink rival) {
    return new Decoder(rival.detail()).bool();
  }

  /** Whether that rival has the lower id. */
  public static boolean isLower(RecordLink rival) {
    return rival.detail()[1] != 0;
  }

  private static List<Use> usesIn(BufferedStore store, byte[] key) {
    byte[] stored = store.uses(key);
    return stored == null
        ? new ArrayList<>(1)
        : new ArrayList<>(new Decoder(stored).list(stored.length, Use::read));
  }

  private void noteRivals(Held mine, Use use) {
    Branch carrier = log.carrier(use.segment());

    boolean isLower = idOf(use, carrier).compareTo(idOf(mine.use(), gap.branch())) < 0;
    noteRival(mine, use, isLower);
    noteRival(held(use, carrier), mine.use(), !isLower);
  }

  private static Held held(Use use, Branch branch) {
    return new Held(use, branch.read(use.position(), use.position() + 1, 1).getFirst());
  }

  private RecordId idOf(Use use, Branch branch) {
    return new RecordId(log.unit(), use.position(), branch.rootAt(use.position() + 1));
  }

  private void noteRival(Held own, Use rival, boolean isLower) {
    byte[] detail =
        new Encoder(2).bool(own.use().digest() != rival.digest()).bool(isLower).toByteArray();
    RecordLink link = new RecordLink(log.unit(), rival.address(), detail);
    entries.pairs().add(link.under(IndexKeys.rivals(own.use().address())));
    entries.flagAgain(
        IndexKeys.series(Series.of(own.record())), new Slot(log.unit(), own.use().position()));
  }
}
