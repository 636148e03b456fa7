package muster.proof.merge;

import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import muster.proof.crypto.Hash;
import muster.proof.scratch.ScratchTable;
import org.jspecify.annotations.Nullable;

/** Pairs the {@link FormLine}s of a sum that gateways of two releases named differently. */
final class FormReadings {
  private static final long SEVERAL = -1;

  private final FrontierRecords records;
  private final Series series;

  /** The lines of standing new readings, and the forms and names of the others that are not old. */
  private @Nullable ScratchTable later;

  FormReadings(FrontierRecords records, Series series) {
    this.records = records;
    this.series = series;
  }

  /** Whether it is an old reading, and a new one of its line stands. */
  boolean isReadAgain(PlacedRecord add) {
    FormLine line = lineOf(add);
    return line != null && line.isOldReading() && later().has(LookupKey.ofLine(line));
  }

  /** The key of its line, if it passes a test. */
  Stream<Hash> keyOf(PlacedRecord add, Predicate<FormLine> test) {
    return Stream.ofNullable(lineOf(add)).filter(test).map(LookupKey::ofLine);
  }

  /** Those of the added readings beside which another unit's of the other sort is live. */
  Stream<PlacedRecord> readTwice(Stream<PlacedRecord> live, Supplier<Stream<PlacedRecord>> added) {
    ScratchTable writers = records.newTable();
    live.filter(this::isUnpaired)
        .forEach(one -> {
          Hash sort = sortOf(one, false);
          long before = writers.get(sort);
          writers.put(sort, before == 0 || isOfUnit(before, one) ? one.address() : SEVERAL);
        });
    return writers.isEmpty()
        ? Stream.empty()
        : added
            .get()
            .filter(one -> one.amount().signum() != 0 && isUnpaired(one))
            .filter(one -> {
              long other = writers.get(sortOf(one, true));
              return other != 0 && !isOfUnit(other, one);
            });
  }

  /** Whether it is a new reading, or an old one under a name that no later gateway gave. */
  private boolean isUnpaired(PlacedRecord add) {
    FormLine line = lineOf(add);
    return line != null
        && (line.isNewReading() || (line.isOldReading() && !later().has(nameOf(add, line))));
  }

  private boolean isOfUnit(long address, PlacedRecord other) {
    return address != SEVERAL && records.at(address).identity().unit() == other.identity().unit();
  }

  private Hash sortOf(PlacedRecord add, boolean opposite) {
    FormLine line = Objects.requireNonNull(lineOf(add));
    return LookupKey.of(line.old() == opposite ? 0 : 1, line.form());
  }

  private ScratchTable later() {
    if (later == null) {
      ScratchTable found = records.newTable();
      records
          .of(series)
          .forEach(one -> {
            FormLine line = lineOf(one);
            if (line != null && !line.old() && records.stands(one)) {
              found.add(line.namedByForm() ? LookupKey.ofLine(line) : nameOf(one, line));
            }
          });
      later = found;
    }
    return later;
  }

  private @Nullable FormLine lineOf(PlacedRecord add) {
    return records.version() == QueryVersion.V1 ? null : FormLine.of(add.record());
  }

  private static Hash nameOf(PlacedRecord add, FormLine line) {
    return LookupKey.of(line.form() + add.details().name());
  }
}
