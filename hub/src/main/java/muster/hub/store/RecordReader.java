package muster.hub.store;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import muster.proof.codec.Decoder;
import muster.proof.codec.MalformedException;
import muster.proof.log.FieldRecord;
import muster.proof.log.KeySlot;
import muster.proof.roster.Erasures;
import muster.protocol.replica.Damage;
import muster.protocol.replica.DamagedException;
import org.jspecify.annotations.Nullable;

/** Reads records from memory or the segments, and reports those that fail their checksum. */
final class RecordReader {
  /** Neighbouring records are fetched in one call, up to this much. */
  private static final int MAX_STRETCH_BYTES = 256 << 10;

  /** How far a read that meets damage looks for its end. The scrubber finds the rest. */
  private static final int MAX_LOOK_AHEAD = 1024;

  /** Of one range, at one time. */
  private static final int MAX_RECHECKED = 16_384;

  private final SegmentFiles segments;
  private final RecordCache cache;
  private final DamageList damage;
  private volatile Erasures orders = Erasures.NONE;

  RecordReader(SegmentFiles segments, RecordCache cache, DamageList damage) {
    this.segments = segments;
    this.cache = cache;
    this.damage = damage;
  }

  Erasures orders() {
    return orders;
  }

  /** From now on it gives no key that these cover, though the disk may still have it. */
  void obey(Erasures all) {
    orders = all;
  }

  List<FieldRecord> read(
      StoredBranch branch, long from, long to, int maxBytes, ByteBuffer scratch) {
    return orders.applyTo(readStored(branch, from, to, maxBytes, scratch));
  }

  /**
   * A good copy of a damaged record, with the key that lies at its place, if that is still sound.
   */
  FieldRecord withStoredKey(long location, FieldRecord copy) {
    byte[] slot = segments.tryRead(Location.address(location) + copy.encodedSize(), KeySlot.BYTES);
    try {
      return slot == null ? copy : copy.withKeyFrom(new Decoder(slot));
    } catch (MalformedException _) {
      return copy;
    }
  }

  private List<FieldRecord> readStored(
      StoredBranch branch, long from, long to, int maxBytes, ByteBuffer scratch) {
    long[] locations = locate(branch.tree(), from, to, maxBytes);
    List<FieldRecord> records = new ArrayList<>(locations.length);
    while (records.size() < locations.length) {
      int before = records.size();
      FieldRecord cached = cache.find(locations[before], scratch);
      if (cached != null) {
        records.add(cached);
        continue;
      }
      readStretch(locations, records);
      if (records.size() == before) {
        FieldRecord alone = readAlone(locations[before]);
        if (alone == null) {
          return endAtDamage(branch, from + before, records);
        }
        records.add(alone);
      }
    }
    return records;
  }

  /** Looks at the disk's copy of synced records, and reports each range that is bad. */
  void probe(StoredBranch branch, long from, long to) {
    for (long position = from; position < to; position++) {
      long end = endOfDamage(branch, position, to);
      if (end > position) {
        damage.report(branch, position, end);
        position = end;
      }
    }
  }

  /** Probes every record that lies in a synced span of the segments. */
  void probe(Contents contents, SegmentFiles.Span span) {
    for (long unit : contents.units()) {
      for (StoredBranch branch : contents.log(unit)) {
        long from = Math.max(branch.forkAt(), branch.tree().firstAtOrAfter(span.from()));
        probe(branch, from, branch.tree().firstAtOrAfter(span.to()));
      }
    }
  }

  /** Takes out of the damage what can be read again, as after a passing error of the disk. */
  void recheck(Contents contents) {
    for (Damage range : damage.all()) {
      List<StoredBranch> log = contents.log(range.unit());
      if (range.branch() < log.size()) {
        StoredBranch branch = log.get(range.branch());
        long limit = Math.min(Math.min(range.to(), branch.size()), range.from() + MAX_RECHECKED);
        long end = range.from();
        while (end < limit && readAlone(branch.tree().location(end)) != null) {
          end++;
        }
        damage.withdraw(branch, range.from(), end);
      }
    }
  }

  private static long[] locate(Tree tree, long from, long to, int maxBytes) {
    long[] locations = new long[Math.clamp(to - from, 0, 256)];
    int count = 0;
    for (long bytes = 0; from + count < to && (count == 0 || bytes <= maxBytes); count++) {
      if (count == locations.length) {
        locations = Arrays.copyOf(locations, 2 * count);
      }
      locations[count] = tree.location(from + count);
      bytes += Location.blockBytes(locations[count]) - Checksum.BYTES;
    }
    return count == locations.length ? locations : Arrays.copyOf(locations, count);
  }

  /** Adds the next records, for as long as they are neighbours on disk and intact. */
  private void readStretch(long[] locations, List<FieldRecord> records) {
    int first = records.size();
    long start = Location.address(locations[first]);
    int last = first;
    while (last + 1 < locations.length
        && Location.address(locations[last + 1]) == Location.end(locations[last])
        && Location.end(locations[last + 1]) - start <= MAX_STRETCH_BYTES) {
      last++;
    }
    byte[] bytes = segments.tryRead(start, (int) (Location.end(locations[last]) - start));
    for (int i = first; bytes != null && i <= last; i++) {
      FieldRecord record = decode(bytes, start, locations[i]);
      if (record == null) {
        return;
      }
      records.add(record);
    }
  }

  private @Nullable FieldRecord readAlone(long location) {
    long address = Location.address(location);
    FieldRecord restored = cache.restored(address);
    if (restored != null) {
      return restored;
    }
    byte[] bytes = segments.tryRead(address, Location.blockBytes(location));
    return bytes == null ? null : decode(bytes, address, location);
  }

  private List<FieldRecord> endAtDamage(
      StoredBranch branch, long position, List<FieldRecord> records) {
    long limit = Math.min(branch.size(), position + MAX_LOOK_AHEAD);
    long end = position + 1;
    while (end < limit && isUnreadable(branch.tree().location(end))) {
      end++;
    }
    damage.report(branch, position, end);
    if (records.isEmpty()) {
      throw new DamagedException(
          "record " + position + " of unit " + branch.unit() + " is damaged on this hub's disk");
    }
    return records;
  }

  private boolean isUnreadable(long location) {
    return cache.find(location, RecordCache.NO_SCRATCH) == null && readAlone(location) == null;
  }

  private long endOfDamage(StoredBranch branch, long from, long limit) {
    long end = from;
    while (end < limit && readAlone(branch.tree().location(end)) == null) {
      end++;
    }
    return end;
  }

  private static @Nullable FieldRecord decode(byte[] bytes, long bytesAddress, long location) {
    long address = Location.address(location);
    int offset = (int) (address - bytesAddress);
    int length = Location.blockBytes(location);
    if (!Checksum.isBlock(bytes, offset, length, address)) {
      return null;
    }
    try {
      return FieldRecord.fromBytesWithKey(bytes, offset, length - Checksum.BYTES);
    } catch (MalformedException notARecord) {
      return null;
    }
  }
}
