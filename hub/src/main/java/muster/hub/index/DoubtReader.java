package muster.hub.index;

import java.util.TreeMap;
import muster.proof.codec.Decoder;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.merge.Keys;
import muster.proof.merge.PageBuilder;
import muster.proof.merge.Query;
import muster.proof.merge.Result;
import muster.proof.merge.Series;
import muster.proof.merge.Succession;

/** Lists the doubts on the series that a {@link Query.Doubts} names. */
final class DoubtReader implements AutoCloseable {
  private final QuerySource whole;
  private final QuerySource source;
  private final Succession succession;
  private final Keys keys;
  private final PageBuilder page;
  private final boolean blobs;
  private final Seeker clashes;
  private final Seeker batchStarts;

  /** The first doubted records of the present series: enough to close the page. */
  private final TreeMap<RecordId, Spot> found = new TreeMap<>();

  DoubtReader(QuerySource whole, Query.Doubts query, PageBuilder page) {
    this.whole = whole;
    this.source = whole.withoutSuspects();
    this.succession = new Succession(source.scope().roster(), source::carryTo);
    this.keys = query.keys();
    this.page = page;
    this.blobs = query.page().blobs();
    this.clashes = new Seeker(source.store().cursor());
    this.batchStarts = new Seeker(source.store().cursor());
  }

  void list(Series series, StoreView view) {
    byte[] key = IndexKeys.series(series);
    if (series.op() == Op.ADD) {
      SumDoubts sum = new SumDoubts(source, succession, batchStarts, key, view);
      if (sum.hasTake() && keys.contains(series)) {
        listIfOverdrawn(series, new ValueReader(source, key, source.store().read(view, key)));
      }
      sum.doubleCounts().forEach(spot -> offer(series, spot));
      if (sum.hasOldTake()) {
        sum.retakes().forEach(spot -> offer(series, spot));
      }
    } else if (series.op() == Op.SET && keys.exact()) {
      SetDoubts value = new SetDoubts(whole, keys, key, source.store().read(view, key));
      value.hidden().forEach(spot -> offer(series, spot));
      value.unsureWithdrawals().forEach(spot -> keep(series, spot));
    }
    findClashes(series, IndexKeys.doubts(key));
    while (!found.isEmpty() && !page.closed()) {
      page.add(whole.report(found.pollFirstEntry().getValue(), blobs));
    }
    found.clear();
  }

  @Override
  public void close() {
    clashes.close();
    batchStarts.close();
  }

  private void listIfOverdrawn(Series series, ValueReader value) {
    Result.Sum sum = new Result.Sum(series, value.parts());
    if (sum.total().signum() < 0) {
      page.add(sum);
    }
  }

  private void findClashes(Series series, byte[] prefix) {
    for (byte[] key = clashes.moveTo(prefix);
        key != null && IndexKeys.startsWith(key, prefix);
        key = clashes.step()) {
      Spot spot =
          new Spot(IndexKeys.strandAfter(prefix, key), IndexKeys.positionAfter(prefix, key));
      int winner = IndexKeys.winnerStrandOf(key);
      if (winner != Strand.NONE
          && source.stands(spot)
          && source.stands(new Spot(winner, new Decoder(clashes.value()).varint()))) {
        offer(series, spot);
      }
    }
  }

  private void offer(Series series, Spot spot) {
    if (!source.marks().superseded(source.idAt(spot))) {
      keep(series, spot);
    }
  }

  private void keep(Series series, Spot spot) {
    RecordId id = source.idAt(spot);
    if (page.wants(page.placeOf(series, id))) {
      found.put(id, spot);
      if (found.size() > page.rowsWanted()) {
        found.pollLastEntry();
      }
    }
  }
}
