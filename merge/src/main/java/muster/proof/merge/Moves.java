package muster.proof.merge;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import org.jspecify.annotations.Nullable;

/**
 * Traces an amount back to the keys that it was moved from, to see whether somebody else changed it
 * there. The merge and a hub's index each supply the records.
 */
public interface Moves {
  /** Earlier versions are followed for this many steps. */
  int MAX_STEPS = 64;

  /** A standing record. */
  record Version(RecordId id, FieldRecord record) {
    /** A form is one writer at any unit, so that it stays one when its gateway gets a new key. */
    public String writer() {
      FormLine line = FormLine.of(record);
      RecordId origin = record.details().origin();
      return line != null ? line.writer() : Long.toString((origin == null ? id : origin).unit());
    }
  }

  /** Whether the frontier has that record, in another series than this. */
  boolean isElsewhere(RecordId id, Series series);

  /** It may be null for one that lists nothing as superseded. */
  @Nullable Version standing(RecordId id);

  /** The standing records that list this id as superseded, with or without the right to. */
  Stream<Version> listing(RecordId id);

  /** The live adds of its sum that have its name. */
  Stream<Version> namesakes(Version add);

  /** Whether another writer has changed a named add where it came from, and does not agree. */
  default boolean isDisputed(Version add) {
    Series sum = Series.of(add.record);
    Set<RecordId> earlier = new HashSet<>(Set.of(add.id));
    List<Version> others = new ArrayList<>();
    List<Version> round = List.of(add);
    for (int step = 0; step < MAX_STEPS && !round.isEmpty(); step++) {
      List<Version> next = new ArrayList<>();
      for (Version version : round) {
        for (RecordId id : version.record.supersedes()) {
          if (isElsewhere(id, sum)) {
            listing(id).filter(by -> !by.writer().equals(version.writer())).forEach(others::add);
          }
          Version before = earlier.add(id) ? standing(id) : null;
          if (before != null && before.record.op() == Op.ADD) {
            next.add(before);
          }
        }
      }
      round = next;
    }
    return others.stream()
        .filter(by -> by.record.op() == Op.ADD && !Series.of(by.record).equals(sum))
        .filter(by -> !earlier.contains(by.id))
        .map(Version::writer)
        .distinct()
        .anyMatch(writer ->
            namesakes(add)
                .noneMatch(same ->
                    same.writer().equals(writer)
                        && same.record.valueText().equals(add.record.valueText())));
  }
}
