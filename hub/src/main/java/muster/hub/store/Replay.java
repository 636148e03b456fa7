package muster.hub.store;

import java.io.IOException;
import java.util.List;
import muster.proof.codec.Decoder;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.log.Seal;
import muster.proof.tree.Peaks;
import muster.proof.tree.Subtrees;
import org.jspecify.annotations.Nullable;

/**
 * Applies batches that are known to have been synced. Whatever cannot be read or no longer fits is
 * skipped, and leaves the contents in doubt.
 */
final class Replay {
  private static final long SPILL_BYTES = 8 << 20;
  private static final long MAX_UNSPILLED_BYTES = 128 << 20;

  private final SegmentFiles segments;
  private final LogBranches forest;
  private final Contents contents;
  private final Skips skips;
  private @Nullable BatchHeader last;
  private long address;
  private long mark;

  /** Is told of what a replay skips. */
  interface Skips {
    Skips IGNORED = new Skips() {};

    /** Addresses at which no write could be read. */
    default void span(long from, long to) throws IOException {}

    /** A write that no longer fits, and its place in its batch's table. */
    default void write(BatchHeader batch, int index, Write write) {}
  }

  /** Goes on after {@code last}, or starts at the beginning. */
  Replay(
      SegmentFiles segments,
      LogBranches forest,
      Contents contents,
      @Nullable BatchHeader last,
      Skips skips) {
    this.skips = skips;
    this.segments = segments;
    this.forest = forest;
    this.contents = contents;
    this.last = last;
    this.address = last == null ? 0 : last.end();
    this.mark = last == null ? 0 : last.mark();
  }

  /** Where the next batch begins. */
  long address() {
    return address;
  }

  long mark() {
    return mark;
  }

  /** The batch that ends at {@link #address}, or null if none was found there. */
  @Nullable BatchHeader last() {
    return last;
  }

  /**
   * Applies the next batch, or skips the rest of its file if it has no header.
   *
   * @param end where the last file ends
   * @return false if the batch was applied although some of its records are damaged
   */
  boolean step(long end) throws IOException {
    long fileEnd = segments.nextStart(address, end);
    BatchHeader frame = segments.frameAt(address);
    if (frame == null || frame.end() > fileEnd) {
      contents.addDoubt(address, fileEnd);
      skips.span(address, fileEnd);
      last = null;
      address = fileEnd;
      return true;
    }
    last = frame;
    address = frame.end();
    mark = Math.max(mark, frame.mark());
    byte[] batch = segments.read(frame.address(), frame.batchBytes());
    List<Write> writes = batch == null ? table(segments, frame) : table(frame, batch);
    if (writes == null) {
      contents.addDoubt(frame.address(), frame.end());
      skips.span(frame.address(), frame.end());
      return true;
    }
    apply(frame, writes);
    return batch != null && frame.dataIntact(batch);
  }

  /** Keeps a long replay's pages from piling up in memory. A short one gets by on a full disk. */
  static void spill(PageFile file, long pages) throws IOException {
    try {
      if (file.unsyncedBytes() >= SPILL_BYTES) {
        file.sync(pages);
      }
    } catch (IOException failure) {
      if (file.unsyncedBytes() >= MAX_UNSPILLED_BYTES) {
        throw failure;
      }
    }
  }

  /** The writes of a batch, or null if they cannot be read. */
  static @Nullable List<Write> table(SegmentFiles segments, BatchHeader frame) {
    byte[] table = segments.read(frame.end() - frame.tableBytes(), frame.tableBytes());
    return table == null ? null : table(frame, table);
  }

  /** The same, from bytes that end with the table. */
  private static @Nullable List<Write> table(BatchHeader frame, byte[] batch) {
    if (!frame.tableIntact(batch)) {
      return null;
    }
    try {
      int start = batch.length - frame.tableBytes();
      List<Write> writes = Write.readTable(new Decoder(batch, start, frame.tableBytes()));
      long dataBytes = 0;
      for (Write write : writes) {
        dataBytes += write.dataBytes();
      }
      return dataBytes == frame.dataBytes() ? writes : null;
    } catch (MalformedException notATable) {
      return null;
    }
  }

  private void apply(BatchHeader frame, List<Write> writes) {
    long recordAddress = frame.dataAddress();
    for (int index = 0; index < writes.size(); index++) {
      Write write = writes.get(index);
      boolean fits = true;
      switch (write) {
        case Write.Append append -> {
          fits = append(append, recordAddress);
          recordAddress += append.dataBytes();
        }
        case Write.Forget forget -> fits = forget(forget);
        case Write.Rewind rewind -> fits = rewind(rewind);
        case Write.Note note when note.isExtent() -> {}
        case Write.Note note -> contents.setNote(note);
        case Write.ClearDoubt clear -> contents.clearDoubt(clear);
        case Write.Restore _ -> {}
      }
      if (!fits) {
        contents.addDoubt(frame.address(), recordAddress);
        skips.write(frame, index, write);
      }
    }
  }

  private boolean append(Write.Append write, long recordAddress) {
    List<StoredBranch> log = contents.log(write.unit());
    if (write.leaves().isEmpty() || write.base() >= log.size()) {
      return false;
    }
    StoredBranch base = write.base() < 0 ? null : log.get(write.base());
    if (write.start() > (base == null ? 0 : base.size())
        || write.branch() != LogBranches.target(log, write.base(), write.start())) {
      return false;
    }
    Subtrees nodes =
        new Subtrees(write.start(), write.leaves().stream().map(Write.Leaf::hash).toList());
    Peaks peaks = nodes.after(base == null ? Peaks.EMPTY : Peaks.of(base, write.start()));
    Hash root = peaks.root();
    Seal seal = write.seal().unpack(write.unit(), peaks.size(), root);
    if (root.w0() != write.rootWord() || seal.size() != peaks.size()) {
      return false;
    }
    contents.setLog(write.unit(), forest.append(log, write, nodes, recordAddress, root, seal));
    return true;
  }

  private boolean forget(Write.Forget write) {
    List<StoredBranch> log = contents.log(write.unit());
    boolean fits = LogBranches.owns(log, write.branch(), write.from());
    if (fits) {
      contents.setLog(write.unit(), forest.forget(log, write));
    }
    return fits;
  }

  private boolean rewind(Write.Rewind write) {
    long unit = write.seal().head().unit();
    boolean fits = LogBranches.reaches(contents.log(unit), write.seal());
    if (fits) {
      contents.setLog(unit, forest.rewind(contents.log(unit), write.seal()));
    }
    return fits;
  }
}
