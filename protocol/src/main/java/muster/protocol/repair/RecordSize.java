package muster.protocol.repair;

import muster.proof.log.Run;

/**
 * The mean size of the records that pulls have lately brought. Inventories list no bytes, so this
 * is all that a hub knows of how much it is asking for.
 */
final class RecordSize {

  private static final double FIRST_GUESS_BYTES = 700;
  private static final double FIRST_GUESS_RECORDS = 20;

  /** A wide link must not take one photo for the rule, and a thin one must after a few. */
  private static final int MEMORY_WINDOWS = 8;

  private double records = FIRST_GUESS_RECORDS;
  private double bytes = FIRST_GUESS_RECORDS * FIRST_GUESS_BYTES;

  double meanBytes() {
    return bytes / records;
  }

  /** What so many bytes of such records take on the heap. */
  long heapBytes(long encodedBytes) {
    return (long) (encodedBytes * (1 + Run.RECORD_OVERHEAD_BYTES / meanBytes()));
  }

  /**
   * @param windowBytes how much may be asked for at a time
   */
  void add(int moreRecords, long moreBytes, long windowBytes) {
    double kept = 1 / (1 + (double) moreBytes / (MEMORY_WINDOWS * windowBytes));
    records = kept * records + moreRecords;
    bytes = kept * bytes + moreBytes;
  }
}
