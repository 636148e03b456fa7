package muster.hub.index.write;

import java.util.List;
import java.util.stream.Stream;
import muster.hub.index.format.BranchSegment;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.log.FieldRecord;
import muster.proof.roster.Roster;
import org.jspecify.annotations.Nullable;

/**
 * The records of protected kinds that came in the clear, from units that are old or had not heard.
 *
 * @param latest the last one of each of the units that did so most recently
 */
public record ExposedRecords(long count, List<Last> latest) {
  public static final ExposedRecords NONE = new ExposedRecords(0, List.of());

  private static final int MAX_UNITS = 64;

  public record Last(long unit, long position, String kind) {}

  static ExposedRecords decode(byte @Nullable [] stored) {
    return stored == null
        ? NONE
        : Decoder.whole(
            stored,
            in ->
                new ExposedRecords(
                    in.varint(),
                    in.list(
                        MAX_UNITS,
                        from ->
                            new Last(
                                from.i64(),
                                from.varint(),
                                from.text(FieldRecord.MAX_KIND_BYTES)))));
  }

  byte[] encode() {
    return new Encoder()
        .varint(count)
        .list(latest, (one, out) -> out.i64(one.unit).varint(one.position).text(one.kind))
        .toByteArray();
  }

  ExposedRecords after(ReadRun run, Roster roster) {
    long found = 0;
    int last = -1;
    for (int i = 0; i < run.items().size(); i++) {
      if (roster.protectionLackedBy(run.items().get(i).record()) != null) {
        found++;
        last = i;
      }
    }
    if (found == 0) {
      return this;
    }
    BranchSegment segment = run.gap().segment();
    Last newest =
        new Last(segment.unit(), segment.end() + last, run.items().get(last).record().kind());
    return new ExposedRecords(
        count + found,
        Stream.concat(Stream.of(newest), latest.stream().filter(one -> one.unit != newest.unit))
            .limit(MAX_UNITS)
            .toList());
  }
}
