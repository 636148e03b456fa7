package muster.proof.legacy;

import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.log.FieldRecord;
import muster.proof.log.RecordId;
import org.jspecify.annotations.Nullable;

/**
 * What the tags on a log's first record say: the log begins with copies of a revoked unit's
 * records.
 *
 * @param steps this carry, then the one with which that unit's log began, and so on
 */
public record Carry(List<Step> steps) {
  /**
   * One copying.
   *
   * @param cutOff how many records of that unit stood when the rest were copied
   * @param copies how many were copied
   */
  public record Step(long fromUnit, long cutOff, long copies) {
    private RecordId toTag() {
      return RecordId.tag(fromUnit, cutOff, copies);
    }

    private static Step of(RecordId tag) {
      return new Step(tag.root().w1(), tag.root().w2(), tag.root().w3());
    }
  }

  public Carry {
    MalformedException.require(!steps.isEmpty(), "a carry has no steps");
  }

  /** Null if the record has no tags. */
  public static @Nullable Carry of(FieldRecord record) {
    List<Step> steps = record.listedIds().stream().filter(RecordId::isTag).map(Step::of).toList();
    return steps.isEmpty() ? null : new Carry(steps);
  }

  /** Of those that start the standing branches of a log, the one that holds, or null. */
  public static @Nullable Carry longest(Stream<@Nullable Carry> starts) {
    return starts
        .filter(Objects::nonNull)
        .max(
            Comparator.comparingLong((Carry carry) -> carry.steps.getFirst().copies)
                .thenComparing(carry -> Hash.of(new Encoder().list(carry.tags(), RecordId::write))))
        .orElse(null);
  }

  /**
   * The record as the first of a log that begins with this carry.
   *
   * @throws MalformedException if it has no room for the tags
   */
  public FieldRecord tag(FieldRecord first) {
    return first.listing(Stream.concat(first.supersedes().stream(), tags().stream()).toList());
  }

  private List<RecordId> tags() {
    return steps.stream().map(Step::toTag).toList();
  }
}
