package muster.client.sheet;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Closeable;
import java.io.IOException;
import java.math.BigInteger;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import muster.client.input.RecordVersions;
import muster.client.outbox.KeptRecords;
import muster.client.outbox.OtherCopies;
import muster.proof.codec.Encoder;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.merge.SheetSample;
import org.jspecify.annotations.Nullable;

/**
 * Makes an import in version 1 records, as 0.3 does, for a cluster that is not yet at release 0.4.
 * An import of sums is taken back by the opposite of each row, and any other by superseding its
 * rows.
 */
final class OldImportWriter implements Closeable {
  /**
   * So many of a sample's fingerprints are those of 0.3. The others also match a copy with other
   * cells.
   */
  static final int OLD_FINGERPRINTS = 12;

  private static final int SUFFIX_DIGITS = 8;
  private static final int SAMPLE_FINGERPRINTS = 16;
  private static final byte[] NOTICE = "\"replaced\"".getBytes(UTF_8);

  /** The tags of what a key has, as bits. */
  private static final int UNDONE_ROW = 1;

  private static final int OTHER_REPORT = 2;
  private static final int NEW_ROW = 4;

  private final OwnRecords own;
  private final long nowMillis;

  /** The rows to take back. Each has its record's id as its name, and its index as its tag. */
  private final SortedRows undone;

  private @Nullable KnownImport target;

  OldImportWriter(OwnRecords own, long nowMillis) {
    this.own = own;
    this.nowMillis = nowMillis;
    undone = new SortedRows(own.unit().path(), Comparator.comparingInt(TableRow::tag));
  }

  /** A request id counts once for good, so rows that come again need a suffix to their id. */
  static String idOf(String content, String occasion) {
    return content
        + (occasion.isEmpty()
            ? ""
            : Fingerprint.digits(new Encoder().text(occasion)).substring(0, SUFFIX_DIGITS));
  }

  /**
   * Reads the rows of the import to take back.
   *
   * @param successors the rows that take their place, if they are reports of the same kind
   */
  void takeBack(KnownImport old, @Nullable PendingRows successors) throws IOException {
    target = old;
    BitSet seen = new BitSet();
    boolean[] hasGap = {
      OwnRecords.holdersOf(own.unit()).size() > 1 || OtherCopies.end(own.unit().disk()) > 0
    };
    boolean isSet = old.about().op() == Op.SET;
    try (SortedRows keys = new SortedRows(own.unit().path(), Comparator.comparing(TableRow::key))) {
      KeptRecords.walk(
          own.unit().disk(),
          own.end().unit(),
          own.end().size(),
          new KeptRecords.Walker() {
            @Override
            public void record(FieldRecord record, RecordId id) {
              OldRowId row = OldRowId.of(record);
              boolean isUndone = row != null && !row.undoes() && row.importId().equals(old.id());
              if (row != null && isUndone && !seen.get(row.index())) {
                seen.set(row.index());
                String amount = record.op() == Op.ADD ? record.valueText() : "";
                undone.add(
                    new TableRow(
                        record.key(), amount, record.timeMillis(), id.text(), 0, 0, row.index()));
              }
              if (isSet && record.op() == Op.SET && record.kind().equals(old.kind())) {
                keys.add(
                    new TableRow(
                        record.key(), "", 0, "", 0, 0, isUndone ? UNDONE_ROW : OTHER_REPORT));
              }
            }

            @Override
            public void gap(long to, boolean trimmed) {
              hasGap[0] = true;
            }
          });
      if (seen.cardinality() < old.about().rows() || (hasGap[0] && old.about().op() != Op.ADD)) {
        throw RecordVersions.needsRelease(
            "Taking back import " + old.id() + " with only a part of the log");
      }
      if (isSet && successors != null) {
        successors.forEachKey(key -> keys.add(new TableRow(key, "", 0, "", 0, 0, NEW_ROW)));
      }
      requireNothingToBringBack(keys);
    }
  }

  /** The records of an undo with this id. */
  Iterator<FieldRecord> undo(String id) {
    KnownImport old = target;
    if (old == null) {
      return Collections.emptyIterator();
    }
    byte[] blob = (OldImportScan.SUCCESSOR + id).getBytes(UTF_8);
    Stream<TableRow> rows = StreamSupport.stream(undone.spliterator(), false);
    if (old.about().op() != Op.ADD) {
      return rows.gather(Gatherers.windowFixed(FieldRecord.MAX_SUPERSEDES))
          .map(some ->
              FieldRecord.of(
                  "import",
                  old.id(),
                  Op.LOG,
                  nowMillis,
                  undoId(old, some.getFirst()),
                  some.stream().map(row -> RecordId.parse(row.name())).toList(),
                  NOTICE,
                  blob))
          .iterator();
    }
    // An opposite has its row's time, since it observes nothing.
    return rows.map(row ->
            FieldRecord.of(
                old.kind(),
                row.key(),
                Op.ADD,
                row.timeMillis(),
                undoId(old, row),
                List.of(RecordId.parse(row.name())),
                new BigInteger(row.value()).negate().toString().getBytes(UTF_8),
                blob))
        .iterator();
  }

  /**
   * The records of an import with this id. Hubs may have part of them. So a sum is taken back
   * before its new rows come, and a report after, so that its key is never without a value.
   */
  Iterator<FieldRecord> rows(String kind, String id, CheckedRows rows, PendingRows pending) {
    Op op = Objects.requireNonNull(rows.description().op());
    byte[] sample = op == Op.ADD ? blobOf(rows) : new byte[0];
    Iterator<FieldRecord> none = Collections.emptyIterator();
    return pending.records(
        op == Op.SET ? none : undo(id),
        (row, index) ->
            FieldRecord.of(
                kind,
                row.key(),
                op,
                rows.timeOf(row),
                new OldRowId(id, false, (int) index).text(),
                List.of(),
                row.value().getBytes(UTF_8),
                sample),
        op == Op.SET ? undo(id) : none);
  }

  @Override
  public void close() throws IOException {
    undone.close();
  }

  /** The sample that each row of a sum has, by which hubs know an edited copy at another unit. */
  private static byte[] blobOf(CheckedRows rows) {
    Stream<Integer> fingerprints = Stream.concat(rows.oldSample().stream(), rows.sample().stream());
    return new SheetSample(Set.copyOf(fingerprints.limit(SAMPLE_FINGERPRINTS).toList()), false)
        .encode();
  }

  private static String undoId(KnownImport old, TableRow row) {
    return new OldRowId(old.id(), true, row.tag()).text();
  }

  /** In version 1, a unit's earlier report does not return when its last is superseded. */
  private static void requireNothingToBringBack(SortedRows keys) {
    Iterator<TableRow> fingerprints = keys.iterator();
    for (TableRow fingerprint = fingerprints.hasNext() ? fingerprints.next() : null;
        fingerprint != null; ) {
      String key = fingerprint.key();
      int has = 0;
      for (;
          fingerprint != null && fingerprint.key().equals(key);
          fingerprint = fingerprints.hasNext() ? fingerprints.next() : null) {
        has |= fingerprint.tag();
      }
      if (has == (UNDONE_ROW | OTHER_REPORT)) {
        throw RecordVersions.needsRelease(
            "Bringing back this unit's other report of \"" + key + "\"");
      }
    }
  }
}
