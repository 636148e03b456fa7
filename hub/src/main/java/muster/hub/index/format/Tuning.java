package muster.hub.index.format;

import java.util.random.RandomGenerator;

/**
 * The sizes that trade the cost of writing against that of reading. No answer depends on them.
 *
 * @param epochBytes how much gathers in memory before it is written to the store
 * @param postingsPerFold about how many postings of a series lie between two of its folds
 * @param postingsPerListing the same for its listings
 * @param postingsPerBlock how many postings a reader judges again if one of them has changed
 */
public record Tuning(
    int epochBytes, int postingsPerFold, int postingsPerListing, int postingsPerBlock) {
  public static final Tuning DEFAULT = new Tuning(8 << 20, 2048, 16_384, 128);

  /** Hubs index the same records, so with equal epochs they would all write and compact at once. */
  public Tuning staggered(RandomGenerator random) {
    int bytes = random.nextInt(epochBytes - epochBytes / 4, epochBytes + epochBytes / 8);
    return new Tuning(bytes, postingsPerFold, postingsPerListing, postingsPerBlock);
  }
}
