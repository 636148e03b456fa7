package muster.proof.merge;

import java.util.stream.Stream;
import muster.proof.crypto.Hash;
import muster.proof.scratch.ScratchTable;

/** The names that some records spell in more than one way. */
final class NameSpellings {
  private static final long SEVERAL = -1;

  /** By fold, the address of a record with the only spelling. */
  private final ScratchTable spellings;

  NameSpellings(FrontierRecords records, Stream<PlacedRecord> some) {
    spellings = records.newTable();
    some.filter(one -> !one.details().name().isEmpty()).forEach(one -> note(one, records));
  }

  /** For one of those records. */
  boolean hasAnother(PlacedRecord record) {
    String name = record.details().name();
    return !name.isEmpty() && spellings.get(LookupKey.ofFold(name)) == SEVERAL;
  }

  private void note(PlacedRecord named, FrontierRecords records) {
    String name = named.details().name();
    Hash fold = LookupKey.ofFold(name);
    long before = spellings.get(fold);
    if (before == 0) {
      spellings.put(fold, named.address());
    } else if (before != SEVERAL && !records.at(before).details().name().equals(name)) {
      spellings.put(fold, SEVERAL);
    }
  }
}
