package muster.hub.index;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import muster.hub.index.kv.MemoryStore;
import muster.hub.index.kv.OrderedStore;
import muster.hub.index.kv.OrderedStore.Pair;
import muster.hub.index.kv.StoreException;
import muster.hub.index.kv.StoreHome;

/** A store in memory that can lose its last writes, fill up, or turn out to be corrupt. */
final class FlakyHome implements StoreHome {
  private final List<List<Pair>> writes = new ArrayList<>();
  Path folder;
  boolean full;
  boolean corrupt;
  int erasures;
  int cursorMoves;
  long bytesRead;
  Runnable beforeMove = () -> {};

  /** The next opening lacks some of the newest writes. */
  void losePower(Random random) {
    writes.subList(random.nextInt(writes.size() + 1), writes.size()).clear();
  }

  int writeCount() {
    return writes.size();
  }

  @Override
  public OrderedStore open() {
    MemoryStore store = new MemoryStore();
    writes.forEach(pairs -> store.write(pairs.stream()));
    return new OrderedStore() {
      @Override
      public byte[] get(byte[] key) {
        cursorMoves++;
        return counted(store.get(key));
      }

      @Override
      public Cursor cursor() {
        if (corrupt) {
          throw new StoreException("bad checksum", true, null);
        }
        return counting(store.cursor());
      }

      @Override
      public void write(Stream<Pair> pairs) {
        if (full) {
          throw new StoreException("no space left", false, null);
        }
        writes.add(pairs.toList());
        store.write(writes.getLast().stream());
      }

      @Override
      public void close() {}
    };
  }

  private byte[] counted(byte[] value) {
    bytesRead += value == null ? 0 : value.length;
    return value;
  }

  private OrderedStore.Cursor counting(OrderedStore.Cursor cursor) {
    return new OrderedStore.Cursor() {
      @Override
      public byte[] seek(byte[] key) {
        beforeMove.run();
        cursorMoves++;
        return cursor.seek(key);
      }

      @Override
      public byte[] step() {
        beforeMove.run();
        cursorMoves++;
        return cursor.step();
      }

      @Override
      public byte[] value() {
        return counted(cursor.value());
      }

      @Override
      public void close() {
        cursor.close();
      }
    };
  }

  @Override
  public Path folder() {
    return folder;
  }

  @Override
  public void erase() {
    writes.clear();
    corrupt = false;
    erasures++;
  }

  @Override
  public boolean hasRoom() {
    return !full;
  }
}
