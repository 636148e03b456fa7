package muster.protocol.replica;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import muster.proof.codec.Bytes;
import muster.proof.crypto.Hash;
import muster.proof.log.FieldRecord;
import muster.proof.log.Seal;
import muster.proof.roster.Erasures;
import muster.proof.roster.ReleaseLevel;
import org.jspecify.annotations.Nullable;

/**
 * A hub's storage, as the protocol sees it. It checks nothing. The records of a branch hash to its
 * seal, but only the protocol knows whether that seal's signature has been checked.
 *
 * <p>Writes come from one thread and never wait for the disk. Each takes effect in memory at once,
 * gets the next <i>mark</i>, and is committed as soon as the disk allows, in order: after a crash
 * the store holds exactly the writes up to some mark, no lower than the last one reported as
 * synced. Marks go on from there after a restart.
 */
public interface Replica {
  /** The most that all notes together may hold. */
  int MAX_NOTES_BYTES = 96 << 20;

  /** Every log that has a record here. */
  List<Long> units();

  /** A log's branches by id, unsynced records included. Safe on any thread. */
  List<Branch> branches(long unit);

  /**
   * Adds records, at least one, after the first {@code start} of {@code base}. If that is all of
   * {@code base} it grows; otherwise a new branch begins, which shares those records.
   *
   * @param base a current snapshot, or null to begin a new branch at 0
   * @param seal covers {@code start + records.size()} records
   * @param root the branch's root after the records
   * @return the new snapshot
   */
  Branch append(@Nullable Branch base, long start, List<FieldRecord> records, Seal seal, Hash root);

  /** Offers the head of this snapshot, which has been checked, to {@link Branch#sealFrom}. */
  void keepHead(Branch snapshot);

  /**
   * Cuts a log that has one branch back to an earlier seal of it, in one write. Snapshots that
   * reach no further stay readable.
   */
  void rewind(Seal seal);

  /** Those of these logs that have a seal which is not valid. It may use several threads. */
  default List<Long> withBadSeals(List<Long> units, Predicate<Seal> valid) {
    return units.stream().filter(unit -> hasBadSeal(branches(unit), valid)).toList();
  }

  static boolean hasBadSeal(List<Branch> log, Predicate<Seal> valid) {
    return !log.stream().map(Branch::seal).allMatch(valid);
  }

  /**
   * What {@link #findSeals} found.
   *
   * @param readable false if it passed over writes that cannot be read, and may have had later ones
   */
  record FoundSeals(Map<Long, Seal> byUnit, boolean readable) {}

  /**
   * For each of these logs, which have one branch, the last seal of a durable append that is still
   * part of it and is {@code wanted}. It reads the disk backwards until it has them all.
   */
  FoundSeals findSeals(Set<Long> units, Predicate<Seal> wanted);

  /** The ranges that are known to be unreadable, in order. */
  List<Damage> damage();

  /**
   * Writes good copies of the first records of a damaged range, and takes them out of {@link
   * #damage}.
   */
  void restore(Damage damage, List<FieldRecord> records);

  /**
   * Gives up on a damaged range: every branch that includes it is cut back to the records before
   * it. A branch that is left empty, or a prefix of another, is dropped, and ids may change. Older
   * snapshots of that log must not be used again. This is rare, and may be slow.
   */
  void forget(Damage damage);

  /**
   * Whether the store has found damage after which it cannot tell what it once held. It stays so,
   * across restarts, until {@link #clearUnsure} is durable.
   */
  boolean unsure();

  void clearUnsure();

  /**
   * Takes all the orders, which must be durable. From now on no key that they cover is read or
   * stored, and those on the disk are wiped, also from any extent that is a run.
   */
  default void erase(Erasures orders) {}

  /**
   * A good copy of a damaged record, with its key if that has survived here. It may wait for the
   * disk.
   */
  default FieldRecord withStoredKey(Damage damage, long position, FieldRecord copy) {
    return copy;
  }

  /** From the next write on, no release before that one may open the store. */
  void requireRelease(ReleaseLevel level);

  /** The hub's own small durable values, by name, as last written. */
  Map<String, Bytes> notes();

  /** Replaces a note, or removes it if {@code value} is null. A note holds at most 4 MiB. */
  void putNote(String name, @Nullable Bytes value);

  /**
   * Writes bytes that take no memory once they are durable, up to a little under 4 MiB. They are
   * never deleted, and only the result leads to them.
   */
  Extent putExtent(byte[] content);

  /** The bytes of an extent, or null if they are damaged. It may wait for the disk. */
  byte @Nullable [] extent(Extent extent);

  /** The mark of the last write. When the store has just been opened, that write is durable. */
  long mark();

  /** The size of the writes that are not yet durable. The caller stops writing when it is large. */
  long unsyncedBytes();

  /**
   * About how much more the disk can take of units' records, after the writes so far and a margin
   * for those on their way. It may be negative, and is {@code Long.MAX_VALUE} if there is no limit.
   */
  default long roomBytes() {
    return Long.MAX_VALUE;
  }

  /** While the store refuses writes only because it is full, how much it could commit even so. */
  default long spareBytes() {
    return 0;
  }
}
