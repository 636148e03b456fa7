package muster.hub.store;

import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import muster.io.disk.Disk;
import muster.io.disk.DiskFile;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.log.FieldRecord;
import muster.proof.roster.ErasedKey;
import muster.proof.roster.Erasures;
import org.jspecify.annotations.Nullable;

/**
 * Whose keys one segment has, so that an order need not read the others. It is made when an order
 * first reads that segment, and kept in a file beside it.
 *
 * @param keys the first half of the {@link ErasedKey} of each record that has its key
 * @param oldestMillis for each kind, the time of the oldest such record
 */
record KeySummary(Set<Long> keys, Map<String, Long> oldestMillis) {
  private static final int VERSION = 1;
  private static final String SUFFIX = ".summary";

  static KeySummary empty() {
    return new KeySummary(new HashSet<>(), new HashMap<>());
  }

  /** Null unless there is a sound one for the segment with this {@link Disk#stampOf stamp}. */
  static @Nullable KeySummary load(Disk disk, String segment, Hash stamp) {
    try (DiskFile file = disk.openToRead(segment + SUFFIX)) {
      byte[] block = file.read(0, (int) Math.min(file.size(), BatchHeader.MAX_BATCH_BYTES));
      if (!Checksum.isBlock(block, 0, block.length, 0)) {
        return null;
      }
      Decoder in = new Decoder(block);
      if (in.u8() != VERSION || !Hash.read(in).equals(stamp)) {
        return null;
      }
      KeySummary summary = empty();
      summary.keys.addAll(in.list(block.length, Decoder::i64));
      for (long kinds = in.varint(); kinds > 0; kinds--) {
        summary.oldestMillis.put(in.text(FieldRecord.MAX_KIND_BYTES), in.i64());
      }
      return summary;
    } catch (IOException | MalformedException _) {
      return null;
    }
  }

  void save(Disk disk, String segment, Hash stamp) {
    Encoder out = new Encoder().u8(VERSION).hash(stamp).varint(keys.size());
    keys.forEach(out::i64);
    out.varint(oldestMillis.size());
    oldestMillis.forEach((kind, millis) -> out.text(kind).i64(millis));
    try {
      disk.replace(segment + SUFFIX, Checksum.block(out.toByteArray(), 0));
    } catch (IOException _) {
      // The next order reads the segment again.
    }
  }

  void add(FieldRecord record) {
    String kind = record.kind();
    keys.add(ErasedKey.of(kind, record.key()).high());
    oldestMillis.merge(kind, record.timeMillis(), Math::min);
  }

  boolean mayHaveAnyOf(Erasures orders) {
    return orders.keys().stream().anyMatch(key -> keys.contains(key.high()))
        || oldestMillis.entrySet().stream()
            .anyMatch(kind -> orders.hasExpired(kind.getKey(), kind.getValue()));
  }
}
