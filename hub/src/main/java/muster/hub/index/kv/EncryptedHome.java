package muster.hub.index.kv;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import muster.api.secret.FileKey;
import org.jspecify.annotations.Nullable;

/**
 * Encrypts a store's values under a key in memory, for one that a killed program may leave behind.
 * Keys must keep their order, and so stay plain. It has no folder for other files.
 */
public final class EncryptedHome implements StoreHome {
  private final StoreHome plain;
  private final FileKey secret = FileKey.random();

  /** Each value takes its own stretch of one key stream, and begins with where that lies. */
  private final AtomicLong streamBytes = new AtomicLong();

  public EncryptedHome(StoreHome plain) {
    this.plain = plain;
  }

  @Override
  public OrderedStore open() {
    OrderedStore store = plain.open();
    return new OrderedStore() {
      @Override
      public byte @Nullable [] get(byte[] key) {
        byte[] stored = store.get(key);
        return stored == null ? null : decrypted(stored);
      }

      @Override
      public Cursor cursor() {
        return decrypting(store.cursor());
      }

      @Override
      public void write(Stream<Pair> pairs) {
        store.write(pairs.map(pair -> new Pair(pair.key(), encrypted(pair.value()))));
      }

      @Override
      public void close() {
        store.close();
      }
    };
  }

  @Override
  public void erase() {
    plain.erase();
  }

  @Override
  public boolean hasRoom() {
    return plain.hasRoom();
  }

  @Override
  public boolean canSpare(long bytes) {
    return plain.canSpare(bytes);
  }

  @Override
  public MemorySegment scratch(long bytes, Arena arena) {
    return plain.scratch(bytes, arena);
  }

  private OrderedStore.Cursor decrypting(OrderedStore.Cursor cursor) {
    return new OrderedStore.Cursor() {
      @Override
      public byte @Nullable [] seek(byte[] key) {
        return cursor.seek(key);
      }

      @Override
      public byte @Nullable [] step() {
        return cursor.step();
      }

      @Override
      public byte[] value() {
        return decrypted(cursor.value());
      }

      @Override
      public void close() {
        cursor.close();
      }
    };
  }

  private byte[] encrypted(byte[] value) {
    long position = streamBytes.getAndAdd(value.length);
    byte[] stored =
        ByteBuffer.allocate(Long.BYTES + value.length).putLong(position).put(value).array();
    secret.apply(position, stored, Long.BYTES, value.length);
    return stored;
  }

  private byte[] decrypted(byte[] stored) {
    byte[] value = Arrays.copyOfRange(stored, Long.BYTES, stored.length);
    secret.apply(ByteBuffer.wrap(stored).getLong(), value, 0, value.length);
    return value;
  }
}
