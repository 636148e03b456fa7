package muster.protocol.replica;

import java.nio.ByteBuffer;
import java.util.List;
import muster.proof.crypto.Hash;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Seal;
import muster.proof.tree.Peaks;
import muster.proof.tree.TreeNodes;

/**
 * An immutable snapshot of one branch of a log, from position 0 and with no gap. A log that has not
 * forked has one branch. A snapshot stays readable, from any thread, while the branch grows.
 *
 * <p>{@link TreeNodes#node} answers for every perfect subtree within {@link #size}, damaged records
 * or not.
 */
public interface Branch extends TreeNodes {
  /** The size of a log's longest branch, or 0. */
  static long longest(List<Branch> branches) {
    long longest = 0;
    for (int i = 0; i < branches.size(); i++) {
      longest = Math.max(longest, branches.get(i).size());
    }
    return longest;
  }

  long unit();

  /** The branch's place among its log's branches on this disk, from 0. Other hubs may differ. */
  int id();

  /** The branch that holds the records below {@link #forkAt}, or -1 if there are none. */
  int parent();

  /** The position of the first record that this branch does not share with its parent. */
  long forkAt();

  /** At least 1. */
  long size();

  Hash root();

  Peaks peaks();

  /** Ties all {@link #size} records to a head that the unit signed. */
  Seal seal();

  /**
   * The seal of a prefix that has at least {@code size} records, and ends at a head: the shortest
   * of the last few that were {@linkplain Replica#keepHead kept}. Failing that, the whole branch's.
   */
  default Seal sealFrom(long size) {
    return seal();
  }

  /** The root of the first {@code size} records, 0 to {@link #size}. Cheap for recent sizes. */
  Hash rootAt(long size);

  /**
   * Reads records from {@code from}, stopping at {@code to} or once {@code maxBytes} is passed, but
   * at least one if {@code from < to}. It may wait for the disk.
   *
   * @throws DamagedException if the first record cannot be read. Later damage ends the list early.
   *     Either way the store adds it to {@link Replica#damage}.
   */
  List<FieldRecord> read(long from, long to, int maxBytes);

  /**
   * The same, but records may be put in what remains of {@code scratch}, which is a whole array.
   * They are good only until that part of it is used again.
   */
  default List<FieldRecord> read(long from, long to, int maxBytes, ByteBuffer scratch) {
    return read(from, to, maxBytes);
  }

  /**
   * The {@link FieldRecord#sizeWithKey} of one record. A store knows it without reading the record.
   */
  default int recordBytes(long position) {
    return read(position, position + 1, 1).getFirst().sizeWithKey();
  }

  default Entry entry() {
    return new Entry(unit(), size(), root());
  }

  /** Whether the log of this size and root is a prefix of this branch. */
  default boolean holds(long size, Hash root) {
    return size <= size() && (size == size() ? root() : rootAt(size)).equals(root);
  }

  /**
   * How many first records this branch has in common with another, which has {@code atMost} or
   * more.
   */
  default long sharedSize(Branch other, long atMost) {
    long low = 0;
    long high = Math.min(size(), atMost);
    if (rootAt(high).equals(other.rootAt(high))) {
      return high;
    }
    while (low < high) {
      long middle = (low + high + 1) >>> 1;
      if (rootAt(middle).equals(other.rootAt(middle))) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }
}
