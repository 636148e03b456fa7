package muster.proof.merge;

import java.util.Set;
import java.util.stream.Stream;
import muster.proof.log.Count;
import muster.proof.log.FieldRecord;
import muster.proof.log.RecordId;

/** What one count itself includes, leaving aside what it inherits from earlier ones. */
public record Inclusions(Set<String> names, Set<RecordId> records) {
  public static Inclusions of(Count count) {
    return new Inclusions(Set.copyOf(count.names()), Set.copyOf(count.records()));
  }

  /** The name and the request id, by either of which a counter may mean a record. */
  public static Stream<String> textsOf(FieldRecord add) {
    return Stream.of(add.details().name(), add.requestId()).filter(text -> !text.isEmpty());
  }

  /** The ids are all by which the add may be meant. */
  public boolean has(Stream<RecordId> ids, FieldRecord add) {
    return names.contains(add.nameOrRequestId()) || ids.anyMatch(records::contains);
  }
}
