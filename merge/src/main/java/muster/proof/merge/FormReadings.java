package muster.proof.merge;

import java.util.function.Predicate;
import java.util.stream.Stream;
import muster.proof.crypto.Hash;
import muster.proof.scratch.ScratchTable;
import org.jspecify.annotations.Nullable;

/** Pairs the {@link FormLine}s of a sum that gateways of two releases named differently. */
final class FormReadings {
  private final FrontierRecords records;
  private final Series series;

  /** The lines of the standing new readings. */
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

  private ScratchTable later() {
    if (later == null) {
      ScratchTable found = records.newTable();
      records
          .of(series)
          .filter(records::stands)
          .flatMap(one -> keyOf(one, FormLine::isNewReading))
          .forEach(found::add);
      later = found;
    }
    return later;
  }

  private @Nullable FormLine lineOf(PlacedRecord add) {
    return records.version() == QueryVersion.V1 ? null : FormLine.of(add.record());
  }
}
