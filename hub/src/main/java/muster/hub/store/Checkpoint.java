package muster.hub.store;

import java.io.IOException;
import java.util.List;
import muster.io.disk.Disk;
import muster.io.disk.DiskFile;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.protocol.replica.Damage;
import org.jspecify.annotations.Nullable;

/**
 * The file that spares a start from replaying everything: these fields, then the {@link Contents}
 * as of the batch {@code last}.
 *
 * @param pageCount how many pages of the tree file those contents rest on
 * @param scrubAddress where the scrubber goes on
 * @param damage ranges to look at again; they may have been restored since
 */
record Checkpoint(BatchHeader last, long pageCount, long scrubAddress, List<Damage> damage) {
  static final String NAME = "checkpoint";

  private static final int VERSION = 1;

  /** A checkpoint as read, with its contents still to be decoded. */
  record Found(Checkpoint checkpoint, Decoder contents) {}

  /** Durably replaces the file, and returns its size. */
  int save(Disk disk, Contents contents) throws IOException {
    Encoder out = new Encoder(1 << 12).u8(VERSION).varint(last.address()).raw(last.toCopy());
    out.varint(pageCount).varint(scrubAddress).list(damage, Checkpoint::writeDamage);
    contents.write(out);
    disk.replace(NAME, Checksum.block(out.toByteArray(), 0));
    return out.size();
  }

  /** Null if the file is absent, damaged or of another version, since it can be rebuilt. */
  static @Nullable Found find(Disk disk, BadSectors badSectors) throws IOException {
    if (!disk.list().contains(NAME)) {
      return null;
    }
    byte[] block;
    try (DiskFile file = disk.openToRead(NAME)) {
      block = badSectors.read(file, 0, Math.toIntExact(file.size()));
    }
    if (block == null || !Checksum.isBlock(block, 0, block.length, 0) || block[0] != VERSION) {
      return null;
    }
    Decoder in = new Decoder(block, 1, block.length - 1 - Checksum.BYTES);
    long address = in.varint();
    BatchHeader last = BatchHeader.parse(in.raw(BatchHeader.COPY_BYTES), 0, address);
    if (last == null) {
      return null;
    }
    return new Found(
        new Checkpoint(
            last, in.varint(), in.varint(), in.list(in.remaining(), Checkpoint::readDamage)),
        in);
  }

  private static void writeDamage(Damage damage, Encoder out) {
    out.i64(damage.unit()).varint(damage.branch()).varint(damage.from()).varint(damage.to());
  }

  private static Damage readDamage(Decoder in) {
    return new Damage(in.i64(), in.count(Integer.MAX_VALUE), in.varint(), in.varint());
  }
}
