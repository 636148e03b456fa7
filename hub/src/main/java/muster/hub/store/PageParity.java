package muster.hub.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import muster.io.disk.Disk;
import muster.io.disk.DiskFile;
import muster.proof.codec.Decoder;
import org.jspecify.annotations.Nullable;

/**
 * Parity for the tree file, as in RAID 4, so that a bad page need not cost a replay. It covers only
 * pages that a checkpoint rests on, which never change, and it is deleted with that checkpoint.
 */
final class PageParity {
  static final String NAME = "parity";

  private static final int VERSION = 1;
  private static final int SPAN_PAGES = 256;

  /** Neighbours are in different groups, since one bad sector takes up to five. */
  private static final int GROUPS = 8;

  private static final int CONTENT_BYTES = PageFile.PAGE_BYTES - Checksum.BYTES;
  private static final int SPAN_BYTES = GROUPS * PageFile.PAGE_BYTES;
  private static final int MAX_SPANS_AT_ONCE = 16;

  private final Disk disk;
  private final PageFile pages;
  private final BadSectors badSectors;
  private long spans;

  PageParity(Disk disk, PageFile pages, BadSectors badSectors) {
    this.disk = disk;
    this.pages = pages;
    this.badSectors = badSectors;
  }

  /** Covers some more of so many pages. Only one thread may call it. */
  void extendTo(long pageCount) throws IOException {
    long wanted = pageCount / SPAN_PAGES;
    if (spans >= wanted) {
      return;
    }
    try (DiskFile file = disk.open(NAME)) {
      long span = file.size() / SPAN_BYTES;
      for (long end = Math.min(wanted, span + MAX_SPANS_AT_ONCE); span < end; span++) {
        badSectors.write(file, span * SPAN_BYTES, blocksOf(span));
      }
      file.sync();
      spans = span;
    }
  }

  /** Null unless the parity and all the other pages of its group can be read. */
  @Nullable TreePage recover(long number) {
    long place = number / SPAN_PAGES * GROUPS + number % GROUPS;
    byte[] block =
        ReadAttempt.orNull(() -> {
          try (DiskFile file = disk.openToRead(NAME)) {
            return ReadAttempt.read(file, place * PageFile.PAGE_BYTES, PageFile.PAGE_BYTES);
          }
        });
    if (block == null || block[0] != VERSION || !Checksum.isBlock(block, 0, block.length, place)) {
      return null;
    }
    return addPages(block, place, number)
        ? TreePage.read(new Decoder(block, 1, CONTENT_BYTES - 1), TreePage.SLOTS)
        : null;
  }

  /** A group with a page that cannot be read gets a block that is not valid. */
  private ByteBuffer blocksOf(long span) {
    ByteBuffer blocks = ByteBuffer.allocate(SPAN_BYTES);
    for (long place = span * GROUPS; blocks.hasRemaining(); place++) {
      byte[] content = new byte[CONTENT_BYTES];
      content[0] = addPages(content, place, -1) ? (byte) VERSION : 0;
      blocks.put(Checksum.block(content, place));
    }
    return blocks.flip();
  }

  /** XORs the slots of a group's pages into a block, and says whether it could read them all. */
  private boolean addPages(byte[] block, long place, long except) {
    long start = place / GROUPS * SPAN_PAGES;
    for (long number = start + place % GROUPS; number < start + SPAN_PAGES; number += GROUPS) {
      byte[] page = number == except ? new byte[CONTENT_BYTES] : pages.block(number);
      if (page == null) {
        return false;
      }
      for (int i = 1; i < CONTENT_BYTES; i++) {
        block[i] ^= page[i];
      }
    }
    return true;
  }
}
