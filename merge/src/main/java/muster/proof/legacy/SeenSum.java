package muster.proof.legacy;

import java.util.List;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.log.Entry;
import muster.proof.log.Frontier;
import muster.proof.merge.Part;
import muster.proof.roster.Roster;
import muster.proof.roster.UnitInfo;
import org.jspecify.annotations.Nullable;

/**
 * What a correction was worked out from. It is the blob of the correction's start.
 *
 * @param entries the branches from which the parts were read
 * @param revoked the units of which it saw all that was to count
 */
public record SeenSum(List<Part> parts, List<Entry> entries, List<Long> revoked, CountTime time) {
  private static final int VERSION = 4;

  /** The parts were read at this frontier, which has this roster. */
  public static SeenSum of(List<Part> parts, Frontier frontier, Roster roster, CountTime time) {
    return new SeenSum(
        parts,
        parts.stream().flatMap(part -> frontier.entriesOf(part.unit()).stream()).toList(),
        roster.units().stream().filter(UnitInfo::revoked).map(UnitInfo::id).toList(),
        time);
  }

  /** Null if the blob is none, as in a correction of Muster 0.2. */
  public static @Nullable SeenSum decode(byte[] blob) {
    try {
      return blob.length == 0 ? null : Decoder.whole(blob, SeenSum::read);
    } catch (MalformedException _) {
      return null;
    }
  }

  public byte[] encode() {
    Encoder out =
        new Encoder()
            .u8(VERSION)
            .list(parts, Part::write)
            .list(entries, Entry::write)
            .list(revoked, (unit, to) -> to.i64(unit));
    time.write(out);
    return out.toByteArray();
  }

  /** Those that are not empty. */
  List<Entry> entriesOf(long unit) {
    return entries.stream().filter(entry -> entry.unit() == unit && entry.size() > 0).toList();
  }

  private static SeenSum read(Decoder in) {
    in.version(VERSION, "what a correction saw");
    return new SeenSum(
        in.list(Roster.MAX_UNITS, Part::read),
        in.list(Frontier.MAX_ENTRIES, Entry::read),
        in.list(Roster.MAX_UNITS, Decoder::i64),
        CountTime.read(in));
  }
}
