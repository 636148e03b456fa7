package muster.proof.merge;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.roster.Roster;
import org.jspecify.annotations.Nullable;

/**
 * The first record of a log that goes on with copies of a revoked unit's records.
 *
 * @param steps this carry, then the one with which that unit's log began, and so on
 */
public record Carry(List<Step> steps) {
  private static final String KIND = "carry";
  private static final int VERSION = 1;

  /**
   * One copying.
   *
   * @param cutOff how many records of that unit stood when the rest were copied
   * @param copies how many were copied, and so the position of the last copy
   */
  public record Step(long fromUnit, long cutOff, long copies) {
    private void write(Encoder out) {
      out.i64(fromUnit).varint(cutOff).varint(copies);
    }

    private static Step read(Decoder in) {
      return new Step(in.i64(), in.varint(), in.varint());
    }
  }

  public Carry {
    MalformedException.require(!steps.isEmpty(), "a carry has no steps");
  }

  /** Null if the record is none. */
  public static @Nullable Carry of(FieldRecord record) {
    if (record.op() != Op.LOG || !record.kind().equals(KIND)) {
      return null;
    }
    try {
      return Decoder.whole(record.blob(), Carry::read);
    } catch (MalformedException _) {
      return null;
    }
  }

  /** Of those that start the standing branches of a log, the one that holds, or null. */
  public static @Nullable Carry longest(Stream<@Nullable Carry> starts) {
    return starts
        .filter(Objects::nonNull)
        .max(
            Comparator.comparingLong((Carry carry) -> carry.steps.getFirst().copies)
                .thenComparing(carry -> carry.toRecord(0).leafHash()))
        .orElse(null);
  }

  public FieldRecord toRecord(long timeMillis) {
    Step own = steps.getFirst();
    return FieldRecord.of(
        KIND,
        "%016x".formatted(own.fromUnit),
        Op.LOG,
        timeMillis,
        "",
        List.of(),
        ("{\"copies\":" + own.copies + ",\"from\":" + own.cutOff + "}").getBytes(UTF_8),
        new Encoder().u8(VERSION).list(steps, Step::write).toByteArray());
  }

  private static Carry read(Decoder in) {
    in.version(VERSION, "a carry");
    return new Carry(in.list(Roster.MAX_UNITS, Step::read));
  }
}
