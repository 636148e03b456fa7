package muster.client.outbox;

import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import muster.io.disk.Disk;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.protocol.grant.LogPositions.Range;
import org.jspecify.annotations.Nullable;

/**
 * The positions of a unit's log that this folder did not write, because it moved up past them. No
 * note of the folder knows their records until it has been given them.
 *
 * @param ranges in order, and apart
 * @param idsNotedTo the request ids of those before this position are in the table of used ids
 */
record MissedRecords(List<Range> ranges, long idsNotedTo) {
  static final String FILE_NAME = "missed";

  /** With no sound file, as in a folder of 0.4, it is all that other copies may have written. */
  static MissedRecords read(Disk disk) throws IOException {
    if (disk.list().contains(FILE_NAME)) {
      try {
        Decoder in = new Decoder(disk.readAll(FILE_NAME));
        Hash checksum = Hash.read(in);
        MissedRecords stored =
            new MissedRecords(
                in.list(in.remaining(), from -> new Range(from.varint(), from.varint())),
                in.varint());
        if (Hash.of(stored.encode()).equals(checksum)) {
          return stored;
        }
      } catch (MalformedException _) {
        // It counts as absent.
      }
    }
    return allBefore(OtherCopies.end(disk));
  }

  static MissedRecords allBefore(long end) {
    return new MissedRecords(end == 0 ? List.of() : List.of(new Range(0, end)), 0);
  }

  void write(Disk disk) throws IOException {
    byte[] body = encode();
    disk.replace(FILE_NAME, new Encoder().hash(Hash.of(body)).raw(body).toByteArray());
  }

  /** For a log that ends at {@code from}, and goes on at {@code to}. */
  MissedRecords plus(long from, long to) {
    Stream<Range> earlier =
        ranges.stream()
            .filter(range -> range.from() < from)
            .map(range -> new Range(range.from(), Math.min(range.to(), from)));
    return new MissedRecords(
        Stream.concat(earlier, Stream.of(new Range(from, to))).toList(),
        Math.min(idsNotedTo, from));
  }

  boolean contains(long position) {
    return ranges.stream().anyMatch(range -> range.from() <= position && position < range.to());
  }

  /** The first of them below that size whose ids are not noted, or null if there are none. */
  @Nullable Range nextWithUnknownIds(long size) {
    return ranges.stream()
        .map(range -> new Range(Math.max(range.from(), idsNotedTo), Math.min(range.to(), size)))
        .filter(range -> range.from() < range.to())
        .findFirst()
        .orElse(null);
  }

  private byte[] encode() {
    return new Encoder()
        .list(ranges, (range, out) -> out.varint(range.from()).varint(range.to()))
        .varint(idsNotedTo)
        .toByteArray();
  }
}
