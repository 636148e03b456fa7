package muster.hub.index.kv;

import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.FlushOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * An ordered store in a RocksDB folder, with no write-ahead log: a crash loses what had not been
 * flushed. It must not be closed while another thread uses it.
 */
final class RocksStore implements OrderedStore {
  /** RocksDB's Java API has no code for these. The last part is the system's, in any language. */
  private static final Pattern UNOPENED =
      Pattern.compile("[Ww]hile (?:open|stat)[^:]*(?:read|size)[^:]*: (.*): [^:]*$");

  private static final Pattern UNREAD = Pattern.compile("While p?read[^:]*: (.*): [^:]*$");

  /** More than an epoch takes, so that it is not copied as it grows. The rest is never touched. */
  private static final int BATCH_BYTES = 16 << 20;

  private final RocksSettings settings;
  private final RocksDB db;
  private final WriteOptions unlogged = new WriteOptions().setDisableWAL(true);

  private final FlushOptions inBackground = new FlushOptions().setWaitForFlush(false);

  private RocksStore(RocksSettings settings, RocksDB db) {
    this.settings = settings;
    this.db = db;
  }

  static RocksStore open(Path folder, boolean writable) {
    RocksDB.loadLibrary();
    RocksSettings settings = new RocksSettings();
    try {
      return new RocksStore(
          settings,
          writable
              ? RocksDB.open(settings.options(), folder.toString())
              : RocksDB.openReadOnly(settings.options(), folder.toString()));
    } catch (RocksDBException e) {
      settings.close();
      throw failure(e);
    }
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    try {
      return db.get(key);
    } catch (RocksDBException e) {
      throw failure(e);
    }
  }

  @Override
  public Cursor cursor() {
    return new RocksCursor(db.newIterator());
  }

  @Override
  public void write(Stream<Pair> pairs) {
    try (WriteBatch batch = new WriteBatch(BATCH_BYTES)) {
      pairs.forEachOrdered(pair -> put(batch, pair));
      db.write(unlogged, batch);
      // Or else the next write would, and a crash would cost one more epoch. This may wait for
      // earlier flushes, but only the thread that writes epochs comes here.
      db.flush(inBackground);
    } catch (RocksDBException e) {
      throw failure(e);
    }
  }

  @Override
  public void close() {
    db.close();
    unlogged.close();
    inBackground.close();
    settings.close();
  }

  private static void put(WriteBatch batch, Pair pair) {
    try {
      batch.put(pair.key(), pair.value());
    } catch (RocksDBException e) {
      throw failure(e);
    }
  }

  /**
   * Corruption erases the index, which may take an hour to rebuild, so nothing else may pass for
   * it.
   */
  static StoreException failure(RocksDBException e) {
    Status status = e.getStatus();
    String message = String.valueOf(e.getMessage());
    return switch (status == null ? Status.Code.Undefined : status.getCode()) {
      case Corruption -> new StoreException(message, true, e);
      case IOError -> new StoreException(message, isLost(message), e);
      case InvalidArgument ->
          new StoreException(
              message + " (if another release made data/index, stop the hub and delete that)",
              false,
              e);
      default -> new StoreException(message, false, e);
    };
  }

  /** Whether a file is gone or another user's, or has a sector that fails a second read too. */
  private static boolean isLost(String message) {
    Matcher unopened = UNOPENED.matcher(message);
    if (unopened.find()) {
      Path file = Path.of(unopened.group(1));
      return Files.notExists(file) || (Files.exists(file) && !Files.isReadable(file));
    }
    Matcher unread = UNREAD.matcher(message);
    if (!unread.find()) {
      return false;
    }
    try (InputStream in = new FileInputStream(unread.group(1))) {
      in.transferTo(OutputStream.nullOutputStream());
      return false;
    } catch (IOException _) {
      return true;
    }
  }

  private record RocksCursor(RocksIterator iterator) implements Cursor {
    @Override
    public byte @Nullable [] seek(byte[] key) {
      iterator.seek(key);
      return key();
    }

    @Override
    public byte @Nullable [] step() {
      iterator.next();
      return key();
    }

    @Override
    public byte[] value() {
      return iterator.value();
    }

    @Override
    public void close() {
      iterator.close();
    }

    private byte @Nullable [] key() {
      if (iterator.isValid()) {
        return iterator.key();
      }
      try {
        // An unreadable block also ends a walk, and must not pass for the end of the data.
        iterator.status();
        return null;
      } catch (RocksDBException e) {
        throw failure(e);
      }
    }
  }
}
