package muster.hub.store;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import muster.io.disk.DiskFile;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.protocol.replica.DamagedException;
import org.jspecify.annotations.Nullable;

/** The tree file: full pages by number. A page stays in memory until a sync has covered it. */
final class PageFile implements Closeable {
  static final String NAME = "tree";
  static final int PAGE_BYTES = 1 + TreePage.SLOTS * TreePage.SLOT_BYTES + Checksum.BYTES;

  private static final int VERSION = 1;
  private static final int PAGES_PER_WRITE = 200;

  private final DiskFile file;
  private final BadSectors badSectors;
  private final NavigableMap<Long, TreePage> unsynced = new ConcurrentSkipListMap<>();
  private final AtomicLong unsyncedCount = new AtomicLong();
  private final AtomicLong count = new AtomicLong();
  private volatile long syncedCount;
  private volatile boolean abandoned;

  PageFile(DiskFile file, BadSectors badSectors) {
    this.badSectors = badSectors;
    this.file = file;
  }

  /** Whether the file is long enough to have this many pages. */
  boolean reaches(long pages) throws IOException {
    return file.size() / PAGE_BYTES >= pages;
  }

  /** Takes the first pages of the file as good. The rest will be written over. */
  void resumeAt(long pages) {
    count.set(pages);
    syncedCount = pages;
  }

  long count() {
    return count.get();
  }

  long syncedCount() {
    return syncedCount;
  }

  long unsyncedBytes() {
    return unsyncedCount.get() * PAGE_BYTES;
  }

  long add(TreePage page) {
    long number = count.getAndIncrement();
    put(number, page);
    return number;
  }

  void put(long number, TreePage page) {
    if (unsynced.put(number, page) == null) {
      unsyncedCount.incrementAndGet();
    }
  }

  /** The page, or null if it cannot be read just now. */
  @Nullable TreePage get(long number) {
    TreePage page = unsynced.get(number);
    return page != null ? page : decode(tryRead(number), number);
  }

  /**
   * The page, or null if it is damaged.
   *
   * @throws DamagedException if that cannot be told, since most reads fail
   */
  @Nullable TreePage getSurely(long number) {
    TreePage page = unsynced.get(number);
    try {
      return page != null
          ? page
          : decode(badSectors.read(file, number * PAGE_BYTES, PAGE_BYTES), number);
    } catch (IOException outage) {
      throw BadSectors.outage(outage);
    }
  }

  /** The page as it is written, or null if it cannot be read just now. It takes no hashing. */
  byte @Nullable [] block(long number) {
    TreePage page = unsynced.get(number);
    if (page == null) {
      byte[] stored = tryRead(number);
      return isIntact(stored, number) ? stored : null;
    }
    byte[] block = new byte[PAGE_BYTES];
    encode(page, number, new Encoder(PAGE_BYTES), block, 0);
    return block;
  }

  private static void encode(TreePage page, long number, Encoder scratch, byte[] out, int offset) {
    page.write(scratch.clear().u8(VERSION), TreePage.SLOTS);
    scratch.copyTo(out, offset);
    Checksum.endBlock(out, offset, scratch.size(), number);
  }

  CacheSweep sweep() {
    return new CacheSweep(file::dropCached);
  }

  boolean intact(long number) {
    return unsynced.containsKey(number) || isIntact(tryRead(number), number);
  }

  private byte @Nullable [] tryRead(long number) {
    return ReadAttempt.orNull(() -> ReadAttempt.read(file, number * PAGE_BYTES, PAGE_BYTES));
  }

  private static boolean isIntact(byte @Nullable [] block, long number) {
    return block != null && block[0] == VERSION && Checksum.isBlock(block, 0, PAGE_BYTES, number);
  }

  private static @Nullable TreePage decode(byte @Nullable [] block, long number) {
    return block != null && isIntact(block, number)
        ? TreePage.read(new Decoder(block, 1, block.length - 1), TreePage.SLOTS)
        : null;
  }

  /** Makes the first pages durable. After a failure they are all written again the next time. */
  synchronized void sync(long pages) throws IOException {
    if (abandoned) {
      throw new IOException("the tree file awaits a rebuild");
    }
    List<Map.Entry<Long, TreePage>> due = new ArrayList<>(unsynced.headMap(pages).entrySet());
    if (due.isEmpty()) {
      return;
    }
    write(due);
    file.sync();
    syncedCount = Math.max(syncedCount, pages);
    for (Map.Entry<Long, TreePage> entry : due) {
      if (unsynced.remove(entry.getKey(), entry.getValue())) {
        unsyncedCount.decrementAndGet();
      }
    }
  }

  private void write(List<Map.Entry<Long, TreePage>> due) throws IOException {
    ByteBuffer stretch = ByteBuffer.allocate(Math.min(due.size(), PAGES_PER_WRITE) * PAGE_BYTES);
    Encoder scratch = new Encoder(PAGE_BYTES);
    for (int i = 0; i < due.size(); i++) {
      long number = due.get(i).getKey();
      encode(due.get(i).getValue(), number, scratch, stretch.array(), stretch.position());
      stretch.position(stretch.position() + PAGE_BYTES);
      if (!stretch.hasRemaining() || i + 1 == due.size() || due.get(i + 1).getKey() != number + 1) {
        badSectors.write(file, (number + 1) * PAGE_BYTES - stretch.position(), stretch.flip());
        stretch.clear();
      }
    }
  }

  /** Empties the file, which makes the next start rebuild it, and takes no more pages. */
  synchronized void abandon() throws IOException {
    abandoned = true;
    file.truncate(0);
    file.sync();
  }

  boolean abandoned() {
    return abandoned;
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
