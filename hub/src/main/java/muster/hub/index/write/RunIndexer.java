package muster.hub.index.write;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import muster.hub.index.format.BranchSegment;
import muster.hub.index.format.FactLabel;
import muster.hub.index.format.Group;
import muster.hub.index.format.ImportBatch;
import muster.hub.index.format.IndexKeys;
import muster.hub.index.format.IndexedLog;
import muster.hub.index.format.LabelHolders;
import muster.hub.index.format.Posting;
import muster.hub.index.format.Postings;
import muster.hub.index.format.RecordAddress;
import muster.hub.index.format.RecordLink;
import muster.hub.index.format.Slot;
import muster.hub.index.format.Superseder;
import muster.hub.index.format.Trait;
import muster.hub.index.judge.CoveredEntries;
import muster.hub.index.kv.OrderedStore.Pair;
import muster.hub.index.store.BufferedStore;
import muster.hub.index.store.Entries;
import muster.hub.index.store.RequestIds;
import muster.proof.codec.Bytes;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.log.Count;
import muster.proof.log.Details;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.OldImport;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.merge.Cause;
import muster.proof.merge.Citations;
import muster.proof.merge.FormLine;
import muster.proof.merge.QueryVersion;
import muster.proof.merge.SerialNumbers;
import muster.proof.merge.Series;
import muster.proof.merge.Spelling;
import muster.proof.merge.Subtraction;
import muster.proof.merge.Trucks;
import muster.protocol.replica.Branch;
import muster.protocol.replica.DamagedException;
import muster.protocol.view.Holdings;
import org.jspecify.annotations.Nullable;

/**
 * Turns the next records of one segment into entries. A record with no request id and no details,
 * which supersedes nothing, is one posting and reads nothing.
 */
final class RunIndexer {
  private static final int JUDGED_TRAITS =
      Trait.REUSES_ID.bit() | Trait.COPY.bit() | Trait.RESTATES.bit();
  private static final int DOUBTFUL_TRAITS =
      Trait.REPEAT.bit() | Trait.TAKE.bit() | Trait.COUNT.bit() | Trait.OLD_CORRECTION.bit();

  private final Holdings holdings;
  private final BranchSegment segment;
  private final Encoder scratch;
  private final Entries entries;
  private final RequestIds requestIds;
  private final Map<ImportBatch, Long> batchNumbers = new HashMap<>();
  private final Set<Bytes> noted = new HashSet<>();

  RunIndexer(
      BufferedStore store, Holdings holdings, IndexedLog log, IndexedLog.Gap gap, Encoder scratch) {
    this.scratch = scratch;
    this.holdings = holdings;
    this.segment = gap.segment();
    this.entries = new Entries(store);
    this.requestIds = new RequestIds(store, log, gap, entries);
  }

  Entries index(List<ReadRun.Item> items) {
    long position = segment.end();
    for (ReadRun.Item item : items) {
      index(item, position++);
    }
    return entries;
  }

  private void index(ReadRun.Item item, long position) {
    FieldRecord record = item.record();
    int traits = item.traits() | requestIds.traitsOf(record, position);
    boolean repeat = Trait.REPEAT.in(traits);
    Group group = Group.of(segment.id(), traits, numberOf(item.batch(), position), record);
    byte[] body = repeat ? Postings.NO_BODY : item.body();
    byte[] posting = Postings.write(scratch.clear(), group, position, body).toByteArray();
    entries.postings().add(new Pair(item.series(), posting));
    FactLabel ofId = null;
    if (!record.requestId().isEmpty() && record.op().series() == Op.ADD) {
      ofId = FactLabel.ofFold(item.series(), record.requestId());
      LabelHolders alike = join(ofId, false, item.series(), link(position, posting));
      if (!alike.isEmpty() && !repeat && !requestIds.areRivals(alike, record.requestId())) {
        notePossible(item.series(), Cause.ENTERED_TWICE);
      }
    }
    if (record.details().origin() != null) {
      joinOrigin(record.details().origin(), false, item.series(), link(position, posting));
    }
    noteOwnDoubts(item, group, position);
    if (!repeat) {
      noteRelations(item, position, posting, ofId);
    }
  }

  private void noteOwnDoubts(ReadRun.Item item, Group group, long position) {
    boolean corrects = item.record().op() == Op.ADD && !item.record().supersedes().isEmpty();
    if (corrects || (group.traits() & JUDGED_TRAITS) != 0) {
      entries.flag(item.series(), new Slot(segment.unit(), position));
    }
    if (group.batch() != Group.NO_BATCH || (group.traits() & DOUBTFUL_TRAITS) != 0) {
      noteOnce(IndexKeys.doubtful(item.series()));
    }
  }

  private void noteRelations(
      ReadRun.Item item, long position, byte[] posting, @Nullable FactLabel ofId) {
    FieldRecord record = item.record();
    byte[] series = item.series();
    Details details = record.details();
    for (RecordId target : record.supersedes()) {
      byte[] detail = Superseder.encode(series, record);
      entries.pairs().add(link(position, detail).under(IndexKeys.superseded(target)));
      if (!Arrays.equals(flagSuperseded(series, target), series) && record.op() == Op.ADD) {
        notePossible(series, Cause.DISPUTED_MOVE);
      }
    }
    if (!details.name().isEmpty() && (record.op() == Op.ADD || record.op() == Op.LOG)) {
      RecordLink own = link(position, posting);
      LabelHolders namesakes = joinName(details.name(), false, series, own, ofId);
      if (namesakes.firstMay(
          first -> mayDiffer(Posting.of(series, first), Posting.of(series, own)))) {
        notePossible(series, Cause.NAME_CONFLICT);
      }
      if (record.op() == Op.ADD
          && joinOtherForms(details.name(), false, series, own, ofId)
          && !namesakes.firstMay(_ -> true)) {
        notePossible(series, Cause.ENTERED_TWICE);
      }
      if (!namesakes.isEmpty()
          && record.op() == Op.ADD
          && !SerialNumbers.isSure(details.name(), 0)) {
        notePossible(series, Cause.UNSURE_NAME);
      }
    }

    if (!details.name().isEmpty() && details.device() != null && record.op() != Op.COUNT) {
      join(FactLabel.ofName(series, details.name()), false, series, link(position, posting));
    }
    if (details.count() != null) {
      noteIncludes(details.count(), series, position, posting);
      entries.pairs().addAll(CoveredEntries.of(details.count(), link(position, series)));
    }
    if (details.sheet() != null) {
      for (OldImport old : details.sheet().replaces()) {
        entries.pairs().add(link(position, series).under(IndexKeys.replacers(record.kind(), old)));
      }
    }
    Stream<String> cited = Citations.digestsCitedBy(record, QueryVersion.LATEST).stream();
    for (String digest :
        Stream.concat(cited, Citations.digestsOfMarks(record)).distinct().toList()) {
      if (!join(FactLabel.ofDigest(series, digest), false, series, link(position, posting))
          .isEmpty()) {
        notePossible(series, Cause.ENTERED_TWICE);
      }
    }
    noteTake(item, position, posting);
    noteReading(item, position, posting);
    Trucks.marksOf(record).forEach(mark -> noteTruck(record, mark, position));
  }

  private void noteTruck(FieldRecord record, String mark, long position) {
    boolean take = Trucks.isTake(record);
    byte[] prefix = IndexKeys.truck(record.kind(), mark, take);
    entries.pairs().add(link(position, Postings.NO_BODY).under(prefix));
    if (!take) {
      return;
    }
    byte[] key = IndexKeys.firstDispatcher(record.kind(), mark);
    byte[] own = new Encoder().i64(Trucks.dispatcherOf(segment.unit(), record)).toByteArray();
    byte[] first = entries.get(key);
    if (first == null) {
      entries.put(key, own);
    } else if (!Arrays.equals(first, own)) {
      noteOnce(IndexKeys.sharedRef(record.kind()));
    }
  }

  private void noteReading(ReadRun.Item item, long position, byte[] posting) {
    FormLine line = FormLine.of(item.record());
    if (line == null) {
      return;
    }
    byte[] series = item.series();
    if ((line.isReading() || SerialNumbers.mayBeNamedOtherwise(line, item.record()))
        && !join(FactLabel.ofLine(series, line), false, series, link(position, posting))
            .isEmpty()) {
      notePossible(series, Cause.UNSURE_NAME);
    }
    if (line.isReading()
        && !join(FactLabel.ofForm(series, line), false, series, link(position, posting))
            .isEmpty()) {
      notePossible(series, Cause.ENTERED_TWICE);
    }
  }

  private static boolean mayDiffer(Posting one, Posting other) {
    return !one.isAdd()
        || !one.amount().equals(other.amount())
        || one.has(Trait.NAME_AND_BLOB)
        || other.has(Trait.NAME_AND_BLOB);
  }

  /** Without this note, readers spare themselves a pass over the series' flagged records. */
  private void notePossible(byte[] series, Cause cause) {
    noteOnce(IndexKeys.possible(series, cause));
  }

  private void noteOnce(byte[] key) {
    if (noted.add(Bytes.of(key))) {
      entries.pairs().add(new Pair(key, new byte[0]));
    }
  }

  private void noteIncludes(Count count, byte[] series, long position, byte[] posting) {
    for (String name : count.names()) {
      joinName(name, true, series, link(position, posting), null);
      if (joinOtherForms(name, true, series, link(position, posting), null)) {
        notePossible(series, Cause.ENTERED_TWICE);
      }
    }
    count.records().forEach(id -> joinOrigin(id, true, series, link(position, posting)));
  }

  private void noteTake(ReadRun.Item item, long position, byte[] posting) {
    if (!Trait.TAKE.in(item.traits())) {
      return;
    }
    String oldTakeId = item.oldTakeId();
    if (oldTakeId != null) {
      byte[] prefix = IndexKeys.oldTakes(segment.unit(), oldTakeId);
      entries.pairs().add(link(position, Postings.NO_BODY).under(prefix));
    }
    Subtraction taken =
        Subtraction.of(segment.unit(), Op.ADD, item.record().requestId(), oldTakeId);
    if (taken != null) {
      join(FactLabel.ofRef(item.series(), taken), false, item.series(), link(position, posting));
    }
  }

  /**
   * The first record with a label costs one look-up and one entry. Only a second flags them.
   * Returns those that had it before.
   */
  private LabelHolders join(FactLabel label, boolean includes, byte[] series, RecordLink own) {
    byte[] key = IndexKeys.holders(label);
    return join(label, LabelHolders.decode(entries.get(key)), includes, series, own);
  }

  private LabelHolders join(
      FactLabel label, LabelHolders before, boolean includes, byte[] series, RecordLink own) {
    byte[] key = IndexKeys.holders(label);
    List<LabelHolders.Holder> all = new ArrayList<>(before.first());
    all.add(new LabelHolders.Holder(includes, own));
    if (all.size() > 1) {
      entries.flagAgain(series, all.getFirst().link().slot());
      entries.flag(series, own.slot());
    }
    if (all.size() <= LabelHolders.MAX_LISTED) {
      entries.put(key, new LabelHolders(all, false).encode());
      return before;
    }
    entries.pairs().add(own.under(IndexKeys.labelled(label, includes)));
    if (!before.overflowed()) {
      entries.put(key, new LabelHolders(before.first(), true).encode());
    }
    return before;
  }

  /**
   * Joins those with a name, which it returns, and those with its fold. They are among the latter,
   * so a name with a new fold needs no look-up.
   *
   * @param joined a label that the record has already
   */
  private LabelHolders joinName(
      String name, boolean includes, byte[] series, RecordLink own, @Nullable FactLabel joined) {
    FactLabel exact = FactLabel.ofName(series, name);
    FactLabel fold = FactLabel.ofFold(series, name);
    if (fold.equals(joined)) {
      return join(exact, includes, series, own);
    }
    LabelHolders alike = join(fold, includes, series, own);
    if (alike.isEmpty()) {
      return join(exact, alike, includes, series, own);
    }
    LabelHolders namesakes = join(exact, includes, series, own);
    if (namesakes.isEmpty() || Posting.of(series, own).has(Trait.TAKE)) {
      notePossible(series, Cause.ENTERED_TWICE);
    }
    return namesakes;
  }

  /** Joins those with a name's stem or number, and returns whether it found any. */
  private boolean joinOtherForms(
      String name, boolean includes, byte[] series, RecordLink own, @Nullable FactLabel joined) {
    boolean found = false;
    for (String form : SerialNumbers.formsOf(name).toList()) {
      if (!Spelling.areAlike(form, name)) {
        FactLabel label = FactLabel.ofFold(series, form);
        found |= !label.equals(joined) && !join(label, includes, series, own).isEmpty();
      }
    }
    return found;
  }

  /** The record with that id stands in for the first with the label, whether or not it has come. */
  private void joinOrigin(RecordId id, boolean includes, byte[] series, RecordLink own) {
    entries.pairs().add(own.under(IndexKeys.labelled(FactLabel.ofOrigin(series, id), includes)));
    entries.flagAgain(series, Slot.of(id));
  }

  /** Returns the series of the target, if the hub can tell. */
  private byte @Nullable [] flagSuperseded(byte[] ownSeries, RecordId target) {
    byte[] series = seriesOf(target);
    if (series == null) {
      entries.flagUnknown(Slot.of(target));
    } else if (IndexKeys.opOf(series) == Op.ADD) {
      entries.flagSupersededAdd(series, Slot.of(target));
    }
    entries.flagAgain(series == null ? ownSeries : series, Slot.of(target));
    return series;
  }

  /** Null if the hub cannot read that record yet. */
  private byte @Nullable [] seriesOf(RecordId id) {
    int ordinal = holdings.ordinalOf(id.unit());
    if (ordinal <= 0 || id.position() >= holdings.sizeAt(ordinal)) {
      return null;
    }
    try {
      Branch branch = holdings.branchWith(new Entry(id.unit(), id.position() + 1, id.root()));
      return branch == null
          ? null
          : IndexKeys.series(
              Series.of(branch.read(id.position(), id.position() + 1, 1).getFirst()));
    } catch (DamagedException _) {
      return null;
    }
  }

  /** A batch's number is one more than the position of its first record on the segment. */
  private long numberOf(@Nullable ImportBatch batch, long position) {
    if (batch == null) {
      return Group.NO_BATCH;
    }
    return batchNumbers.computeIfAbsent(
        batch,
        _ -> {
          byte[] key = IndexKeys.numberOf(segment.id(), batch);
          byte[] known = entries.get(key);
          if (known != null) {
            return new Decoder(known).varint();
          }
          entries.put(key, new Encoder().varint(position + 1).toByteArray());
          entries.put(IndexKeys.batch(segment.id(), position + 1), batch.encode());
          return position + 1;
        });
  }

  private RecordLink link(long position, byte[] detail) {
    return new RecordLink(segment.unit(), new RecordAddress(segment.id(), position), detail);
  }
}
