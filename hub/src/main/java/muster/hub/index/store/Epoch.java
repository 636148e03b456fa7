package muster.hub.index.store;

import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Stream;
import muster.hub.index.format.Fold;
import muster.hub.index.format.IndexKeys;
import muster.hub.index.format.PostingChunk;
import muster.hub.index.format.Tuning;
import muster.hub.index.kv.MemoryStore;
import muster.hub.index.kv.OrderedStore;
import muster.hub.index.kv.OrderedStore.Pair;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.log.Op;

/** What was indexed between two writes to the store, while it is still in memory. */
final class Epoch {
  private static final int HEAP_BYTES_PER_PAIR = 80;

  /** Stepping to a chunk costs a reader about as much as folding this many postings. */
  private static final int POSTINGS_PER_CHUNK = 4;

  private final long number;
  private final PostingTable postings;
  private final MemoryStore pairs = new MemoryStore();
  private long pairBytes;

  /** Takes over an empty table. */
  Epoch(long number, PostingTable postings) {
    this.number = number;
    this.postings = postings;
  }

  long number() {
    return number;
  }

  PostingTable postings() {
    return postings;
  }

  /** The entries that are read in key order, under the keys that they will have in the store. */
  MemoryStore pairs() {
    return pairs;
  }

  long bytes() {
    return postings.bytes() + pairBytes;
  }

  /** A read goes through its series' part of an epoch, so one hot series ends an epoch early. */
  boolean isFull(Tuning tuning) {
    return bytes() >= tuning.epochBytes()
        || postings.longestList() >= 2 * tuning.postingsPerListing();
  }

  void add(Entries entries, NewSpellings spellings) {
    for (Pair posting : entries.postings()) {
      if (postings.add(posting.key(), posting.value()) && !IndexKeys.isRequest(posting.key())) {
        byte[] key = spellings.keyFor(posting.key());
        if (key != null) {
          postings.add(
              key, new Encoder(posting.key().length + 2).bytes(posting.key()).toByteArray());
        }
      }
    }
    for (Pair pair : entries.pairs()) {
      pairBytes += pair.key().length + pair.value().length + HEAP_BYTES_PER_PAIR;
    }
    pairs.putAll(entries.pairs());
  }

  /**
   * Writes the whole epoch as one, to a store that has all earlier epochs. Pairs are made as the
   * store takes them, since a list of them all would lengthen the hub's collection pauses.
   *
   * <p>Which series get a fold or a listing is left to chance, in proportion to what this epoch
   * adds to a reader's work. That spaces them as a count for each series would, without reading
   * one.
   */
  void writeTo(OrderedStore store, Pair progress, Tuning tuning) {
    SplittableRandom dice = new SplittableRandom(number);
    Encoder scratch = new Encoder();
    try (StoreView earlier = new StoreView(store, number - 1)) {
      Stream<Pair> series =
          postings
              .sortedSeries()
              .mapMulti((listed, out) -> {
                byte[] key = listed.key();
                if (IndexKeys.isRequest(key)) {
                  out.accept(new Pair(key, postings.newest(listed.head())));
                } else if (IndexKeys.isSpellings(key)) {
                  spellings(key)
                      .forEach(spelt ->
                          out.accept(new Pair(IndexKeys.spelling(key, spelt), new byte[0])));
                } else {
                  writeSeries(listed, earlier, dice, tuning, scratch, out);
                }
              });
      store.write(Stream.concat(series, Stream.concat(Stream.of(progress), pairs.pairs())));
    }
  }

  /** The series of this epoch that are noted under a key of {@link IndexKeys#spellings}. */
  List<byte[]> spellings(byte[] key) {
    Encoder noted = new Encoder();
    int count = postings.copy(key, noted);
    Decoder in = new Decoder(noted.toByteArray());
    return Stream.generate(() -> in.bytes(in.remaining())).limit(count).toList();
  }

  private void writeSeries(
      PostingTable.Listed listed,
      StoreView earlier,
      SplittableRandom dice,
      Tuning tuning,
      Encoder scratch,
      Consumer<Pair> out) {
    byte[] series = listed.key();
    int work = postings.copy(listed.head(), scratch) + POSTINGS_PER_CHUNK;
    byte[] added = scratch.take();
    SeriesReader reader = new SeriesReader(earlier, series, added);
    long leaves =
        dice.nextInt(tuning.postingsPerListing()) < work
                && list(series, reader, tuning.postingsPerListing() / 4, out)
            ? reader.tree(tuning).addLeaf(number, out)
            : 0;
    boolean folded =
        Fold.serves(IndexKeys.opOf(series)) && dice.nextInt(tuning.postingsPerFold()) < work;
    out.accept(new Pair(IndexKeys.epoch(series, number), PostingChunk.of(folded, leaves, added)));
    if (IndexKeys.opOf(series) == Op.SET) {
      out.accept(new Pair(IndexKeys.setKey(series), new byte[0]));
    }
    if (folded) {
      byte[] fold = reader.fold(_ -> Long.MAX_VALUE).encode();
      out.accept(new Pair(IndexKeys.epoch(IndexKeys.folds(series), number), fold));
    }
  }

  /** Makes none of too few postings, since a reader looks for each segment's part of it. */
  private static boolean list(byte[] series, SeriesReader reader, int least, Consumer<Pair> out) {
    SortedPostings listing = new SortedPostings();
    reader.visitUnlisted(posting -> listing.add(posting.segment(), posting.position()));
    if (listing.size() < least) {
      return false;
    }
    listing.pairs(series).forEach(out);
    return true;
  }
}
