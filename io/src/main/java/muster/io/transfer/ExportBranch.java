package muster.io.transfer;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.log.FieldRecord;
import muster.proof.log.Run;
import muster.proof.log.Seal;
import muster.proof.scratch.ScratchSpace;
import muster.proof.tree.Merkle;
import muster.proof.tree.Peaks;
import muster.protocol.replica.Branch;
import muster.protocol.replica.DamagedException;
import org.jspecify.annotations.Nullable;

/**
 * A branch whose records stay in the export files. Its tree and the records' places are in scratch
 * memory. It grows while the files are first read, and after that any thread may use it.
 */
final class ExportBranch implements Branch {
  /** A file of the chain, which stays open. */
  record Source(Path path, FileChannel channel) {}

  private static final int PAGE_RECORDS = 64;

  /** A slot has the record's leaf, and then the node whose left half ends with that record. */
  private static final int INNER_NODE = Hash.BYTES;

  private static final int OFFSET = INNER_NODE + Hash.BYTES;
  private static final int SOURCE_AND_LENGTH = OFFSET + Long.BYTES;
  private static final int SLOT_BYTES = SOURCE_AND_LENGTH + Long.BYTES;

  /** Between two records of one run there is only the second one's length. */
  private static final int MAX_LENGTH_BYTES = 5;

  private final long unit;
  private final int id;
  private final int parent;
  private final long forkAt;
  private final List<Source> sources;
  private final ScratchSpace space;
  private long[] pages = new long[1];
  private Peaks peaks = Peaks.EMPTY;
  private @Nullable Seal seal;

  /** It starts with the first {@code forkAt} records of the parent, if it has one. */
  ExportBranch(
      long unit,
      int id,
      @Nullable ExportBranch parent,
      long forkAt,
      List<Source> sources,
      ScratchSpace space) {
    this.unit = unit;
    this.id = id;
    this.parent = parent == null ? -1 : parent.id;
    this.forkAt = forkAt;
    this.sources = sources;
    this.space = space;
    if (parent != null) {
      for (long position = 0; position < forkAt; position++) {
        long slot = newSlot(position);
        for (int at = 0; at < SLOT_BYTES; at += Long.BYTES) {
          space.setLong(slot + at, space.longAt(parent.slot(position) + at));
        }
      }
      peaks = Peaks.of(parent, forkAt);
    }
  }

  /** Adds what is new in a run that continues it, and whose bytes end at that place of a source. */
  void extend(Run run, int source, long endOffset) {
    long from = size();
    for (long position = from; position < run.end(); position++) {
      var _ = newSlot(position);
      for (int level = 0; level <= Long.numberOfTrailingZeros(position + 1); level++) {
        long index = position >> level;
        space.setHash(
            addressOf(level, index),
            run.subtrees().has(level, index)
                ? run.subtrees().node(level, index)
                : Merkle.node(node(level - 1, 2 * index), node(level - 1, 2 * index + 1)));
      }
    }
    Encoder prefix = new Encoder();
    long offset = endOffset;
    for (long position = run.end() - 1; position >= from; position--) {
      FieldRecord record = run.records().get((int) (position - run.start()));
      int length = record.sizeWithKey();
      space.setLong(slot(position) + OFFSET, offset - length);
      space.setLong(slot(position) + SOURCE_AND_LENGTH, ((long) source << Integer.SIZE) | length);
      offset -= (long) length + prefix.clear().varint(record.encodedSize()).size();
    }
    peaks = Peaks.of(this, run.end());
    seal = run.seal();
  }

  /** Each record is hashed again, since the file may have changed or its disk may be failing. */
  @Override
  public List<FieldRecord> read(long from, long to, int maxBytes) {
    if (from >= to) {
      return List.of();
    }
    long start = offsetOf(from);
    long end = from + 1;
    while (end < to && endOf(end - 1) - start < maxBytes && followsInItsFile(end)) {
      end++;
    }
    Source source = sources.get(sourceOf(from));
    ByteBuffer bytes = ByteBuffer.allocate(Math.toIntExact(endOf(end - 1) - start));
    List<FieldRecord> records = new ArrayList<>();
    try {
      while (bytes.hasRemaining()) {
        MalformedException.require(
            source.channel().read(bytes, start + bytes.position()) >= 0, "it has become shorter");
      }
      for (long position = from; position < end; position++) {
        int at = (int) (offsetOf(position) - start);
        records.add(FieldRecord.fromBytesWithKey(bytes.array(), at, recordBytes(position)));
        MalformedException.require(
            records.getLast().leafHash().equals(node(0, position)), "it has changed");
      }
    } catch (IOException | MalformedException e) {
      throw new DamagedException(source.path() + " cannot be read again: " + e.getMessage());
    }
    return records;
  }

  @Override
  public int recordBytes(long position) {
    return (int) space.longAt(slot(position) + SOURCE_AND_LENGTH);
  }

  @Override
  public Hash node(int level, long index) {
    return space.hashAt(addressOf(level, index));
  }

  @Override
  public Hash rootAt(long size) {
    return Peaks.of(this, size).root();
  }

  @Override
  public long unit() {
    return unit;
  }

  @Override
  public int id() {
    return id;
  }

  @Override
  public int parent() {
    return parent;
  }

  @Override
  public long forkAt() {
    return forkAt;
  }

  @Override
  public long size() {
    return peaks.size();
  }

  @Override
  public Hash root() {
    return peaks.root();
  }

  @Override
  public Peaks peaks() {
    return peaks;
  }

  @Override
  public Seal seal() {
    return Objects.requireNonNull(seal);
  }

  private boolean followsInItsFile(long position) {
    long gap = offsetOf(position) - endOf(position - 1);
    return sourceOf(position) == sourceOf(position - 1) && gap > 0 && gap <= MAX_LENGTH_BYTES;
  }

  private int sourceOf(long position) {
    return (int) (space.longAt(slot(position) + SOURCE_AND_LENGTH) >> Integer.SIZE);
  }

  private long offsetOf(long position) {
    return space.longAt(slot(position) + OFFSET);
  }

  private long endOf(long position) {
    return offsetOf(position) + recordBytes(position);
  }

  private long addressOf(int level, long index) {
    return level == 0 ? slot(index) : slot((index << level) + (1L << (level - 1)) - 1) + INNER_NODE;
  }

  private long newSlot(long position) {
    int page = Math.toIntExact(position / PAGE_RECORDS);
    if (position % PAGE_RECORDS == 0) {
      pages = page < pages.length ? pages : Arrays.copyOf(pages, 2 * page);
      pages[page] = space.reserve(PAGE_RECORDS * SLOT_BYTES);
    }
    return slot(position);
  }

  private long slot(long position) {
    return pages[(int) (position / PAGE_RECORDS)] + position % PAGE_RECORDS * SLOT_BYTES;
  }
}
