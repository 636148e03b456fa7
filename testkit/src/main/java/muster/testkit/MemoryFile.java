package muster.testkit;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.random.RandomGenerator;

/** A file of a {@link MemoryDisk}: what reads show, what is durable, and what lies between. */
final class MemoryFile {
  private static final int SECTOR_BYTES = 512;
  private static final int BLOCK_BYTES = 4096;

  private final List<Change> unsynced = new ArrayList<>();
  private final Image durable;
  private final Image visible;

  /** Numbers of the blocks that cannot be read until they have been written whole. */
  private final NavigableSet<Long> badBlocks = new TreeSet<>();

  MemoryFile() {
    this(new Image());
  }

  private MemoryFile(Image durable) {
    this.durable = durable;
    this.visible = durable.copy();
  }

  Image visible() {
    return visible;
  }

  void change(Change change) {
    visible.apply(change);
    unsynced.add(change);
    badBlocks.tailSet(Math.ceilDiv((long) visible.size, BLOCK_BYTES)).clear();
  }

  void spoil(int offset) {
    badBlocks.add((long) offset / BLOCK_BYTES);
  }

  boolean isReadable(long offset, int length) {
    return badBlocksIn(offset, length).isEmpty();
  }

  /** As on Linux, a write into part of a block must first read it. Says whether it can go on. */
  boolean prepareWrite(long offset, int length) {
    Set<Long> touched = badBlocksIn(offset, length);
    if (touched.stream()
        .anyMatch(n -> n * BLOCK_BYTES < offset || (n + 1) * BLOCK_BYTES > offset + length)) {
      return false;
    }
    touched.clear();
    return true;
  }

  private Set<Long> badBlocksIn(long offset, int length) {
    return badBlocks.subSet(offset / BLOCK_BYTES, Math.ceilDiv(offset + length, BLOCK_BYTES));
  }

  void sync() {
    unsynced.forEach(durable::apply);
    unsynced.clear();
  }

  /** As on Linux: some pages never arrive, yet all still read well and count as clean. */
  void failSync(RandomGenerator random) {
    tear(durable, random);
    unsynced.clear();
  }

  /** The file as a power cut now could leave it. */
  MemoryFile afterPowerCut(RandomGenerator random) {
    Image image = durable.copy();
    tear(image, random);
    MemoryFile next = new MemoryFile(image);
    next.badBlocks.addAll(badBlocks.headSet(Math.ceilDiv((long) image.size, BLOCK_BYTES)));
    return next;
  }

  void flipBit(int offset, int bit) {
    for (Image image : List.of(visible, durable)) {
      if (offset < image.size) {
        image.bytes[offset] ^= (byte) (1 << bit);
      }
    }
  }

  void flipDurableBit(int offset, int bit) {
    durable.bytes[offset] ^= (byte) (1 << bit);
  }

  /** Makes a range read as the device has it, under the changes that still wait for a sync. */
  void dropCached(long offset, long length) {
    Image fresh = durable.copy();
    unsynced.forEach(fresh::apply);
    fresh.growTo(visible.size);
    int from = (int) Math.min(offset, visible.size);
    int to = (int) Math.min(offset + length, visible.size);
    System.arraycopy(fresh.bytes, from, visible.bytes, from, to - from);
  }

  /** Lets none, all or any sectors of the unsynced changes through, in no particular order. */
  private void tear(Image image, RandomGenerator random) {
    double keptShare = Math.clamp(random.nextDouble(-0.5, 1.25), 0, 1);
    for (Change change : unsynced) {
      if (change instanceof Change.Write write) {
        for (int from = 0; from < write.bytes.length; ) {
          int inSector = SECTOR_BYTES - (int) ((write.offset + from) % SECTOR_BYTES);
          int to = Math.min(write.bytes.length, from + inSector);
          if (random.nextDouble() < keptShare) {
            image.write(write, from, to);
          }
          from = to;
        }
        if (random.nextDouble() < keptShare) {
          image.growTo(write.end());
        }
      } else if (random.nextDouble() < keptShare) {
        image.apply(change);
      }
    }
  }
}
