package muster.proof.roster;

import java.util.List;
import java.util.stream.Stream;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.log.Entry;

/**
 * All that one unit is granted. A record is denied unless one of these grants allows it. The
 * present one covers the whole log, and an ended one the records of its cut-off, so no time plays a
 * part.
 */
public record Grants(WriteGrant present, List<Ended> ended, Used used) {
  public static final int MAX_ENDED = 256;
  public static final Grants UNLIMITED = only(WriteGrant.UNLIMITED);

  /** A grant that has ended on several branches is listed once for each. */
  public record Ended(WriteGrant grant, Entry cutOff) {}

  /**
   * The bytes of the log's first records, for a unit that no longer keeps them to count on from. It
   * bears on no answer.
   */
  public record Used(long records, long bytes) {
    public static final Used NOTHING = new Used(0, 0);

    public Used plus(long nextRecordsBytes) {
      return new Used(records + 1, bytes + nextRecordsBytes);
    }

    public void write(Encoder out) {
      out.i64(records).i64(bytes);
    }

    public static Used read(Decoder in) {
      return new Used(in.i64(), in.i64());
    }
  }

  public Grants {
    ended = List.copyOf(ended);
  }

  /** Those of a unit with no past. */
  public static Grants only(WriteGrant grant) {
    return new Grants(grant, List.of(), Used.NOTHING);
  }

  /** Ends the present grant at these cut-offs. */
  public Grants replacedBy(WriteGrant next, List<Entry> cutOffs) {
    return new Grants(next, ended, used)
        .with(cutOffs.stream().map(cutOff -> new Ended(present, cutOff)).toList());
  }

  public Grants with(List<Ended> more) {
    return new Grants(
        present,
        Stream.concat(ended.stream(), more.stream())
            .filter(one -> one.cutOff.size() > 0)
            .distinct()
            .toList(),
        used);
  }

  /** All their areas, with no quota. */
  WriteGrant together() {
    return Stream.concat(Stream.of(present), ended.stream().map(Ended::grant))
        .reduce(
            new WriteGrant(List.of(), List.of(), List.of(), WriteGrant.NO_QUOTA), WriteGrant::or);
  }

  /** The cut-offs beneath which a record can do what the present grant does not allow. */
  public Stream<Entry> cutOffsOfWiderGrants() {
    return ended.stream()
        .filter(one -> one.cutOff.size() > 0 && !present.includes(one.grant))
        .map(Ended::cutOff);
  }

  /** Whether each grant of the other is within one of these, for at least as many records. */
  public boolean includes(Grants other) {
    return present.includes(other.present)
        && other.ended.stream()
            .filter(theirs -> !present.includes(theirs.grant))
            .allMatch(theirs ->
                ended.stream()
                    .anyMatch(own ->
                        own.cutOff.size() >= theirs.cutOff.size()
                            && own.grant.includes(theirs.grant)));
  }

  /** Whether a branch that grows from one size to another may reach a cut-off. */
  public boolean hasCutOffBetween(long from, long to) {
    return ended.stream().anyMatch(one -> from < one.cutOff.size() && one.cutOff.size() <= to);
  }

  public void write(Encoder out) {
    present.write(out);
    out.list(
        ended,
        (one, to) -> {
          one.grant.write(to);
          one.cutOff.write(to);
        });
    used.write(out);
  }

  static Grants read(Decoder in) {
    return new Grants(
        WriteGrant.read(in),
        in.list(MAX_ENDED, one -> new Ended(WriteGrant.read(one), Entry.read(one))),
        Used.read(in));
  }
}
