package muster.hub.index.kv;

import java.nio.file.Path;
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
  private static final Pattern LOST = Pattern.compile("No such file|While p?read");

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
    try (WriteBatch batch = new WriteBatch()) {
      pairs.forEachOrdered(pair -> put(batch, pair));
      db.write(unlogged, batch);
      // Or else the next write would, and a crash would cost one more epoch.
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

  /** Only the message tells a missing file or a bad sector from an I/O error that will pass. */
  private static StoreException failure(RocksDBException e) {
    Status status = e.getStatus();
    Status.Code code = status == null ? Status.Code.Undefined : status.getCode();
    boolean corrupt =
        code == Status.Code.Corruption
            || code == Status.Code.InvalidArgument
            || LOST.matcher(String.valueOf(e.getMessage())).find();
    return new StoreException(String.valueOf(e.getMessage()), corrupt, e);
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
