package muster.proof.merge;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import muster.proof.crypto.Hash;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.roster.QuotaCharge;
import muster.proof.roster.WriteGrant;
import muster.proof.scratch.ScratchSpace;
import muster.proof.tree.Merkle;
import muster.proof.tree.Peaks;

/** One branch among the {@link HeldRecords}, which knows its root at every size. */
public final class HeldLog {
  private static final int PAGE_RECORDS = 256;

  /** The last peak after the record, its address or 0, and the bytes and charges so far. */
  private static final int SLOT_BYTES = Hash.BYTES + 3 * Long.BYTES;

  private static final int BYTES_OFFSET = Hash.BYTES + Long.BYTES;
  private static final int CHARGED_OFFSET = BYTES_OFFSET + Long.BYTES;

  private final int number;
  private final long unit;
  private final ScratchSpace space;
  private final List<Long> pages = new ArrayList<>();
  private final Map<HeldLog, Long> shared = new HashMap<>();
  private final OldTakes oldTakes = new OldTakes();
  private Peaks peaks = Peaks.EMPTY;
  private long bytes;
  private long chargedBytes;

  HeldLog(int number, long unit, ScratchSpace space) {
    this.number = number;
    this.unit = unit;
    this.space = space;
  }

  public long size() {
    return peaks.size();
  }

  /** Whether the entry is a prefix of this branch. */
  public boolean startsWith(Entry entry) {
    return entry.unit() == unit
        && entry.size() <= size()
        && rootAt(entry.size()).equals(entry.root());
  }

  /** Its first {@code size} records. */
  public Entry prefix(long size) {
    return new Entry(unit, size, rootAt(size));
  }

  int number() {
    return number;
  }

  long unit() {
    return unit;
  }

  OldTakes oldTakes() {
    return oldTakes;
  }

  void append(FieldRecord record) {
    if (size() % PAGE_RECORDS == 0) {
      pages.add(space.reserve(PAGE_RECORDS * SLOT_BYTES));
    }
    peaks = peaks.append(record.leafHash());
    bytes += WriteGrant.bytesOf(record);
    space.setLong(slot(size() - 1) + BYTES_OFFSET, bytes);
    chargedBytes += QuotaCharge.of(unit, record);
    space.setLong(slot(size() - 1) + CHARGED_OFFSET, chargedBytes);
    space.setHash(slot(size() - 1), peaks.hashes().getLast());
  }

  void keepLastAt(long address) {
    space.setLong(slot(size() - 1) + Hash.BYTES, address);
  }

  /** What a quota counts, up to and with that record. */
  long bytesThrough(long position, QueryVersion version) {
    return space.longAt(
        slot(position) + (version == QueryVersion.V1 ? BYTES_OFFSET : CHARGED_OFFSET));
  }

  long addressOf(long position) {
    return space.longAt(slot(position) + Hash.BYTES);
  }

  /** The peaks at a size are the last peaks at that size, less each of its lowest bits in turn. */
  Hash rootAt(long size) {
    if (size == 0) {
      return Merkle.EMPTY;
    }
    Hash root = space.hashAt(slot(size - 1));
    for (long rest = size & (size - 1); rest > 0; rest &= rest - 1) {
      root = Merkle.node(space.hashAt(slot(rest - 1)), root);
    }
    return root;
  }

  /** How many records two branches of a unit have in common. Ask only once both are whole. */
  long sharedWith(HeldLog other) {
    return other == this ? size() : shared.computeIfAbsent(other, this::findShared);
  }

  private long findShared(HeldLog other) {
    long same = 0;
    for (long most = Math.min(size(), other.size()); same < most; ) {
      long middle = (same + most + 1) >>> 1;
      if (rootAt(middle).equals(other.rootAt(middle))) {
        same = middle;
      } else {
        most = middle - 1;
      }
    }
    return same;
  }

  private long slot(long position) {
    return pages.get((int) (position / PAGE_RECORDS)) + position % PAGE_RECORDS * SLOT_BYTES;
  }
}
