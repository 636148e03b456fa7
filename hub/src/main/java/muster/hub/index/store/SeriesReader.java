package muster.hub.index.store;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import muster.hub.index.format.Fold;
import muster.hub.index.format.IndexKeys;
import muster.hub.index.format.PostingChunk;
import muster.hub.index.format.Postings;
import muster.hub.index.format.Tuning;
import org.jspecify.annotations.Nullable;

/**
 * Reads the postings of one series, from the store and from memory.
 *
 * <p>The value at a recent frontier is the newest stored fold, plus the chunks after it. A segment
 * whose part of that fold is beyond the frontier needs an older one, found by bisection. So the
 * work depends on the number of writers, and hardly on the length of the series.
 */
public final class SeriesReader {
  /** A stored fold. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Checkpoint(long epoch, byte[] postings) {
    static final Checkpoint NONE = new Checkpoint(-1, new byte[0]);
  }

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Chunk(long epoch, byte[] bytes) {}

  private static final int MAX_KEPT_BYTES = 4 << 10;

  private final StoreView view;
  private final byte[] series;
  private final byte[] unstored;

  /** All its chunks, newest first, once it has turned out to be short. It saves a seek back. */
  private @Nullable List<Chunk> kept;

  /** {@code unstored} has the series' postings from all epochs after the view's last. */
  SeriesReader(StoreView view, byte[] series, byte[] unstored) {
    this.view = view;
    this.series = series;
    this.unstored = unstored;
  }

  /** Visits the postings that are in no listing, newest first. Returns the number of listings. */
  public long visitUnlisted(Consumer<Postings> visitor) {
    visit(unstored, 0, visitor);
    Chunk listed = visitUntil(chunk -> PostingChunk.leaves(chunk.bytes) > 0, visitor);
    return listed == null ? 0 : PostingChunk.leaves(listed.bytes);
  }

  /** Whether an earlier call has found it to be short, and every posting passes a test. */
  public boolean isShortAndAll(Predicate<Postings> test) {
    if (kept == null || unstored.length > MAX_KEPT_BYTES || !allPass(unstored, 0, test)) {
      return false;
    }
    for (Chunk chunk : kept) {
      if (!allPass(chunk.bytes, PostingChunk.postingsStart(chunk.bytes), test)) {
        return false;
      }
    }
    return true;
  }

  /** Visits the postings of this epoch and later ones, newest first. */
  public void visitFrom(long epoch, Consumer<Postings> visitor) {
    visit(unstored, 0, visitor);
    var _ = visitUntil(chunk -> chunk.epoch < epoch, visitor);
  }

  /**
   * Visits every posting, newest first, but the first fold whose postings all pass a test stands in
   * for its chunk and the older ones. Returns whether one did.
   */
  public boolean visitFolding(Predicate<Postings> usable, Consumer<Postings> visitor) {
    visit(unstored, 0, visitor);
    Chunk folded =
        visitUntil(
            chunk -> PostingChunk.isFolded(chunk.bytes) && allPass(foldAt(chunk.epoch), 0, usable),
            visitor);
    if (folded != null) {
      visit(foldAt(folded.epoch), 0, visitor);
    }
    return folded != null;
  }

  /** Visits the stored chunks, newest first, and returns the first at which it is to stop. */
  private @Nullable Chunk visitUntil(Predicate<Chunk> stop, Consumer<Postings> visitor) {
    if (kept != null) {
      for (Chunk chunk : kept) {
        if (stop.test(chunk)) {
          return chunk;
        }
        visitChunk(chunk.bytes, visitor);
      }
      return null;
    }
    List<Chunk> passed = new ArrayList<>(1);
    long bytes = 0;
    for (byte[] key = newestChunk(); key != null && isChunk(key); key = view.chunks().step()) {
      Chunk chunk = new Chunk(IndexKeys.epochOf(key), view.chunks().value());
      if (stop.test(chunk)) {
        return chunk;
      }
      visitChunk(chunk.bytes, visitor);
      bytes += chunk.bytes.length;
      if (bytes <= MAX_KEPT_BYTES) {
        passed.add(chunk);
      }
    }
    kept = bytes <= MAX_KEPT_BYTES ? passed : null;
    return null;
  }

  private static boolean allPass(byte[] bytes, int offset, Predicate<Postings> test) {
    for (Postings postings = new Postings(bytes, offset); postings.next(); ) {
      if (!test.test(postings)) {
        return false;
      }
    }
    return true;
  }

  private byte[] foldAt(long epoch) {
    return view.get(IndexKeys.epoch(IndexKeys.folds(series), epoch));
  }

  public SubtotalTree tree(Tuning tuning) {
    return new SubtotalTree(view, series, this, tuning);
  }

  /**
   * Visits at least those listed postings of a segment, from a position on, that are wanted. A
   * listing that is newer than the view may repeat postings that passed as unlisted.
   *
   * @param wanted false of all positions from some point on
   */
  public void visitListed(
      int segment, long from, LongPredicate wanted, SortedPostings.Visitor visitor) {
    for (long next = from; wanted.test(next); ) {
      byte[] target = IndexKeys.listing(series, segment, next);
      long last = IndexKeys.lastListed(view.summaries().moveTo(target), target);
      if (last < 0) {
        return;
      }
      SortedPostings.read(segment, last, view.summaries().value(), visitor);
      next = last + 1;
    }
  }

  /** Folds the postings of each segment that are below its end. An end of 0 leaves it out. */
  Fold fold(IntToLongFunction ends) {
    return fold(ends, new AtomicLong(Long.MAX_VALUE));
  }

  /** The same, given a guess at the epoch in which those ends lie. It improves the guess. */
  public Fold fold(IntToLongFunction ends, AtomicLong epochGuess) {
    Fold fold = new Fold(IndexKeys.opOf(series));
    Consumer<Postings> add = adder(fold, ends);
    visit(unstored, 0, add);
    Checkpoint newest = visitUnfolded(add);
    if (newest.epoch() >= 0) {
      visit(newest.postings(), 0, add);
      new Search(fold, ends, epochGuess, newest.epoch())
          .fold(overshot(newest, ends), Checkpoint.NONE, 0, newest.epoch());
    }
    return fold;
  }

  /** Finds the right checkpoint for each segment that the newest one overshoots. */
  private final class Search {
    private final Fold fold;
    private final IntToLongFunction ends;
    private final AtomicLong epochGuess;
    private final long start;

    Search(Fold fold, IntToLongFunction ends, AtomicLong epochGuess, long newestEpoch) {
      this.fold = fold;
      this.ends = ends;
      this.epochGuess = epochGuess;
      this.start = Math.min(epochGuess.get(), newestEpoch);
    }

    /**
     * Folds segments that {@code base} does not overshoot, and the checkpoint at {@code high} does.
     *
     * @param low no checkpoint lies after the base and before this epoch
     */
    void fold(BitSet segments, Checkpoint base, long low, long high) {
      if (segments.isEmpty()) {
        return;
      }
      IntToLongFunction theirEnds =
          segment -> segments.get(segment) ? ends.applyAsLong(segment) : 0;
      if (low >= high) {
        Consumer<Postings> add = adder(fold, theirEnds);
        visit(base.postings(), 0, add);
        visitChunksBetween(base.epoch(), high, add);
        epochGuess.updateAndGet(guess -> Math.clamp(guess, base.epoch(), high));
        return;
      }
      long probe = probeIn(low, high);
      Checkpoint found = checkpointAtOrBefore(probe);
      BitSet earlier = overshot(found, theirEnds);
      BitSet later = (BitSet) segments.clone();
      later.andNot(earlier);
      fold(earlier, base, low, found.epoch());
      fold(later, found, probe + 1, high);
    }

    /** Moves away from the start by ever longer strides, until halving the range is quicker. */
    private long probeIn(long low, long high) {
      long middle = (low + high) / 2;
      if (start >= high) {
        return Math.max(middle, high - 1 - 3 * (start - high));
      }
      return start >= low ? start : Math.min(middle, low + 3 * (low - 1 - start));
    }
  }

  private static Consumer<Postings> adder(Fold fold, IntToLongFunction ends) {
    return posting -> {
      if (posting.position() < ends.applyAsLong(posting.segment())) {
        fold.add(posting);
      }
    };
  }

  /** The wanted segments of which the checkpoint includes too much. */
  private static BitSet overshot(Checkpoint checkpoint, IntToLongFunction ends) {
    BitSet segments = new BitSet();
    visit(
        checkpoint.postings(),
        0,
        posting -> {
          long end = ends.applyAsLong(posting.segment());
          if (end > 0 && posting.position() >= end) {
            segments.set(posting.segment());
          }
        });
    return segments;
  }

  private Checkpoint checkpointAtOrBefore(long epoch) {
    if (epoch < 0) {
      return Checkpoint.NONE;
    }
    byte[] folds = IndexKeys.folds(series);
    byte[] key = view.summaries().seek(IndexKeys.epoch(folds, epoch));
    return key != null && IndexKeys.startsWith(key, folds)
        ? new Checkpoint(IndexKeys.epochOf(key), view.summaries().value())
        : Checkpoint.NONE;
  }

  private byte @Nullable [] newestChunk() {
    return view.lastEpoch() < 0
        ? null
        : view.chunks().moveTo(IndexKeys.epoch(series, view.lastEpoch()));
  }

  private boolean isChunk(byte @Nullable [] key) {
    return key != null && IndexKeys.startsWith(key, series);
  }

  /** Visits the chunks after the newest fold, and returns that. */
  private Checkpoint visitUnfolded(Consumer<Postings> visitor) {
    Chunk folded = visitUntil(chunk -> PostingChunk.isFolded(chunk.bytes), visitor);
    return folded == null ? Checkpoint.NONE : new Checkpoint(folded.epoch, foldAt(folded.epoch));
  }

  /** Newest first. */
  void visitChunksBetween(long afterEpoch, long lastEpoch, Consumer<Postings> visitor) {
    for (byte[] key = view.chunks().seek(IndexKeys.epoch(series, lastEpoch));
        key != null && isChunk(key) && IndexKeys.epochOf(key) > afterEpoch;
        key = view.chunks().step()) {
      visitChunk(view.chunks().value(), visitor);
    }
  }

  private static void visitChunk(byte[] chunk, Consumer<Postings> visitor) {
    visit(chunk, PostingChunk.postingsStart(chunk), visitor);
  }

  private static void visit(byte[] bytes, int offset, Consumer<Postings> visitor) {
    Postings postings = new Postings(bytes, offset);
    while (postings.next()) {
      visitor.accept(postings);
    }
  }
}
