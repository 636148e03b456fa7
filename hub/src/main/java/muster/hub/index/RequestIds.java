package muster.hub.index;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import muster.hub.index.kv.OrderedStore.Pair;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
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
 * stand. That is left for {@link Verdicts} to decide.
 *
 * <p>It also notes, for {@link DoubtReader}, each repeat that differs from the use that it loses
 * to.
 */
final class RequestIds {
  private record Use(int strand, long position, long digest) {
    void write(Encoder out) {
      out.varint(strand).varint(position).i64(digest);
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

  RequestIds(BufferedStore store, IndexedLog log, IndexedLog.Gap gap, Entries entries) {
    this.store = store;
    this.log = log;
    this.gap = gap;
    this.entries = entries;
  }

  /** Notes a record's request id, and says whether it has none or is its branch's first with it. */
  boolean firstOnBranch(FieldRecord record, long position) {
    String requestId = record.requestId();
    if (requestId.isEmpty()) {
      return true;
    }
    Held mine = new Held(new Use(gap.strand().id(), position, Retries.digest(record)), record);

    Use first = inRun.computeIfAbsent(requestId, _ -> firstUse(mine));
    if (first.equals(mine.use())) {
      return true;
    }
    noteIfDifferent(mine, first);
    return false;
  }

  private Use firstUse(Held mine) {
    byte[] key = IndexKeys.request(log.unit(), mine.record().requestId());
    List<Use> uses = usesIn(store, key);
    for (Use use : uses) {
      if (Span.include(
          log.path(gap.strand(), mine.use().position()), use.strand(), use.position())) {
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

  /** Whether an indexed record is its branch's first with its request id. */
  static boolean isFirst(
      BufferedStore store, long unit, String requestId, int strand, long position) {
    return usesIn(store, IndexKeys.request(unit, requestId)).stream()
        .anyMatch(use -> use.strand() == strand && use.position() == position);
  }

  /** Each branch's first indexed record with each request id that is asked for. */
  static List<Spot> firstUses(BufferedStore store, Query.Requested asked) {
    byte[] key = IndexKeys.request(asked.unit(), asked.requestId());
    return (asked.isPrefix() ? store.requestKeys(key) : List.of(key))
        .stream()
            .flatMap(each -> usesIn(store, each).stream())
            .map(use -> new Spot(use.strand(), use.position()))
            .toList();
  }

  /** Whether indexed records of several branches have this id, with no use that they share. */
  static boolean hasRivals(BufferedStore store, long unit, String requestId) {
    return usesIn(store, IndexKeys.request(unit, requestId)).size() > 1;
  }

  private static List<Use> usesIn(BufferedStore store, byte[] key) {
    byte[] stored = store.uses(key);
    return stored == null
        ? new ArrayList<>(1)
        : new ArrayList<>(new Decoder(stored).list(stored.length, Use::read));
  }

  private void noteRivals(Held mine, Use use) {
    Branch carrier = log.carrier(use.strand());

    if (idOf(use, carrier).compareTo(idOf(mine.use(), gap.branch())) < 0) {
      noteLoser(mine, use);
    } else {
      noteLoser(held(use, carrier), mine.use());
    }
  }

  private static Held held(Use use, Branch branch) {
    return new Held(use, branch.read(use.position(), use.position() + 1, 1).getFirst());
  }

  private RecordId idOf(Use use, Branch branch) {
    return new RecordId(log.unit(), use.position(), branch.rootAt(use.position() + 1));
  }

  private void noteLoser(Held loser, Use winner) {
    FieldRecord record = loser.record();
    BigInteger amount =
        record.op() == Op.ADD ? new BigInteger(record.valueText()) : BigInteger.ZERO;
    note(
        IndexKeys.rivals(seriesOf(loser)),
        loser.use(),
        winner.strand(),
        new Rival(winner.position(), amount).encode());
    noteIfDifferent(loser, winner);
  }

  private void noteIfDifferent(Held loser, Use winner) {
    if (loser.use().digest() != winner.digest()) {
      byte[] position = new Encoder().varint(winner.position()).toByteArray();
      note(IndexKeys.doubts(seriesOf(loser)), loser.use(), winner.strand(), position);
    }
  }

  private void note(byte[] prefix, Use use, int otherStrand, byte[] value) {
    byte[] spot = IndexKeys.spot(prefix, use.strand(), use.position());
    entries.pairs().add(new Pair(IndexKeys.rival(spot, otherStrand), value));
  }

  private static byte[] seriesOf(Held held) {
    return IndexKeys.series(Series.of(held.record()));
  }
}
