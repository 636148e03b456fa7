package muster.cli.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import muster.cli.table.Table.Row;
import muster.cli.write.Spool;
import muster.client.input.InputTooLargeException;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.merge.SheetSample;
import org.jspecify.annotations.Nullable;

/** The records of all a table's rows, or else what is wrong with them. */
final class CheckedRows {
  /** A {@code set} import keeps about 50 bytes in memory for each row, to sort them. */
  private static final int MAX_SET_ROWS = 5_000_000;

  private static final int MAX_PROBLEMS = 10;

  private final Table table;
  private final RowMapping mapping;
  private final Spool spool;
  private final Totals totals;
  private final JoinedKeys joinedKeys = new JoinedKeys();
  private final List<SetRow> setRows = new ArrayList<>();
  private final List<String> problems = new ArrayList<>();
  private final Totals.Verdict verdict;

  /** The rows that were left out because the user named them. */
  private final List<Long> named = new ArrayList<>();

  /** The records in the spool that may be totals, and at the end those that are. */
  private final BitSet suspects = new BitSet();

  private final SheetSample.Builder sample = new SheetSample.Builder();
  private final LongStream.Builder rowHashes = LongStream.builder();
  private final long[] timedRows;
  private Fingerprint ofSuspects = Fingerprint.NONE;
  private Fingerprint fingerprint = Fingerprint.NONE;
  private long blanks;

  private record SetRow(long keyHash, long timeMillis, long offset, long number) {}

  /** Reads the table into the spool. It stops at the tenth bad row. */
  CheckedRows(Table table, RowMapping mapping, Spool spool, LongConsumer counted)
      throws IOException {
    this.table = table;
    this.mapping = mapping;
    this.spool = spool;
    this.totals = mapping.totals(table.rowNoun());
    for (Row row; problems.size() < MAX_PROBLEMS && (row = table.next()) != null; ) {
      try {
        take(row);
      } catch (MalformedException e) {
        problems.add(table.rowNoun() + " " + row.number() + ": " + e.getMessage());
      }
      MalformedException.require(
          setRows.size() <= MAX_SET_ROWS, "--op set takes at most 5,000,000 rows; split the file");
      InputTooLargeException.check(0, row.number());
      counted.accept(spool.count());
    }

    timedRows = rowHashes.build().toArray();
    Arrays.sort(timedRows);
    verdict = totals.verdict();
    if (!verdict.suspectsAreTotals()) {
      suspects.clear();
      fingerprint = fingerprint.with(ofSuspects);
    }
    if (problems.isEmpty()) {
      checkTotals();
    }
    joinedKeys.clash().ifPresent(this::refuseKey);
    // A unit's latest record for a key is the one appended last, so the latest must come last.
    setRows.sort((a, b) -> Long.compare(a.timeMillis, b.timeMillis));
    for (int from = 0, to = 1; to <= setRows.size(); to++) {
      if (to == setRows.size() || setRows.get(to).timeMillis != setRows.get(from).timeMillis) {
        findRepeatedKeys(setRows.subList(from, to));
        from = to;
      }
    }
  }

  List<String> problems() {
    return problems;
  }

  long count() {
    return spool.count() - suspects.cardinality();
  }

  String kind() {
    return mapping.kind();
  }

  Op op() {
    return mapping.op();
  }

  boolean hasTimes() {
    return mapping.hasTimes();
  }

  long skipped() {
    return blanks + skippedTotals().size();
  }

  /** The numbers of the rows that were left out as totals. */
  List<Long> skippedTotals() {
    return named.isEmpty() ? verdict.skipped() : named;
  }

  /** The sum of the values, if they are to be added. */
  @Nullable BigInteger total() {
    return mapping.op() == Op.ADD ? verdict.sum() : null;
  }

  Fingerprint fingerprint() {
    return fingerprint;
  }

  /** Sorted hashes of the cells of each row, if rows have times and could count twice. */
  long[] timedRows() {
    return timedRows;
  }

  /** The blob to give each record. */
  byte[] blob() {
    return mapping.op() == Op.ADD ? sample.build().encode() : new byte[0];
  }

  /** The records, in the order in which to append them. */
  Spool.Source records() {
    if (mapping.op() == Op.SET && mapping.hasTimes()) {
      Iterator<SetRow> sorted = setRows.iterator();
      return () -> sorted.hasNext() ? spool.at(sorted.next().offset) : null;
    }
    Iterator<FieldRecord> records = spool.iterator();
    AtomicInteger index = new AtomicInteger();
    return () -> {
      while (records.hasNext()) {
        FieldRecord record = records.next();
        if (!suspects.get(index.getAndIncrement())) {
          return record;
        }
      }
      return null;
    };
  }

  static long keyHash(FieldRecord record) {
    return Hash.of(record.key().getBytes(UTF_8)).w0();
  }

  private void take(Row row) throws IOException {
    if (mapping.totalsAt().contains(row.number())) {
      named.add(row.number());
      return;
    }
    if (mapping.canOnlyBeATotal(row)) {
      totals.addTotal(row, mapping.keyOfTotal(row), mapping.amount(row));
      return;
    }
    FieldRecord record = mapping.record(row);
    if (record == null) {
      blanks++;
      return;
    }
    Totals.Role role =
        record.op() == Op.ADD
            ? totals.add(row, record.key(), new BigInteger(record.valueText()))
            : Totals.Role.ROW;
    switch (role) {
      case TOTAL -> {
        return;
      }
      case ROW -> {
        Fingerprint print = Fingerprint.of(record, row.json());
        fingerprint = fingerprint.with(print);
        if (hasTimes() && record.op() != Op.SET) {
          rowHashes.add(print.cells().w0());
        }
        // Sheets of one template share their zeros.
        if (record.op() == Op.ADD && !record.valueText().equals("0")) {
          sample.add(RowMark.of(record, row.texts()), isPlain(row, record));
        }
      }
      case SUSPECT -> {
        ofSuspects = ofSuspects.with(Fingerprint.of(record, row.json()));
        suspects.set(Math.toIntExact(spool.count()));
      }
    }
    long offset = spool.add(record);
    joinedKeys.add(mapping.keyParts(row), keyHash(record));
    if (record.op() == Op.SET) {
      setRows.add(new SetRow(keyHash(record), record.timeMillis(), offset, row.number()));
    }
  }

  /** Whether it has nothing but its key and a round amount. */
  private boolean isPlain(Row row, FieldRecord record) {
    long cells = row.texts().stream().filter(cell -> !cell.isEmpty()).count();
    return cells <= mapping.keyParts(row).size() + 1
        && (record.valueText().endsWith("0") || record.valueText().endsWith("5"));
  }

  private void checkTotals() {
    if (verdict.problem() != null) {
      problems.add(verdict.problem());
    }
    TreeSet<Long> missing = new TreeSet<>(mapping.totalsAt());
    named.forEach(missing::remove);
    if (!missing.isEmpty()) {
      problems.add(
          "--totals-at names %s %d, where no row starts"
              .formatted(table.rowNoun(), missing.first()));
    }
  }

  private void refuseKey(long hash) {
    for (FieldRecord record : spool) {
      if (keyHash(record) == hash) {
        problems.add(
            "rows with different cells all make the key \"%s\"; take the / out of those cells"
                .formatted(record.key()));
        return;
      }
    }
  }

  private void findRepeatedKeys(List<SetRow> ofOneTime) throws IOException {
    if (ofOneTime.size() == 1) {
      return;
    }
    SetRow[] byKey = ofOneTime.toArray(SetRow[]::new);
    // The sort is stable, so the rows of a key stay in the file's order.
    Arrays.sort(byKey, (a, b) -> Long.compare(a.keyHash, b.keyHash));
    for (int i = 1; i < byKey.length && problems.size() < MAX_PROBLEMS; i++) {
      SetRow earlier = byKey[i - 1];
      SetRow later = byKey[i];
      if (earlier.keyHash == later.keyHash) {
        FieldRecord first = spool.at(earlier.offset);
        FieldRecord second = spool.at(later.offset);
        if (first.key().equals(second.key()) && !(mapping.hasTimes() && first.equals(second))) {
          problems.add(repeated(first.key(), earlier, later));
        }
      }
    }
  }

  private String repeated(String key, SetRow earlier, SetRow later) {
    return "%s %d: the key \"%s\" is repeated from %s %d%s; add a column to --key, or use --op log"
        .formatted(
            table.rowNoun(),
            later.number,
            key,
            table.rowNoun(),
            earlier.number,
            mapping.hasTimes()
                ? " with the same time"
                : ", and with no --time neither is the later");
  }
}
