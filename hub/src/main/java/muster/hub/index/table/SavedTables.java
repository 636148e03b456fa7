package muster.hub.index.table;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Comparator;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.stream.Stream;
import muster.hub.index.column.ColumnFile;
import muster.hub.index.format.IndexKeys;
import muster.hub.index.kv.OrderedStore.Pair;
import muster.hub.index.kv.StoreHome;
import muster.hub.index.store.BufferedStore;
import muster.hub.index.store.Entries;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;

/**
 * The files in which tables outlast a restart. Thread-safe.
 *
 * <p>A file may have rows that the index then loses in a crash, and numbers otherwise when it reads
 * those records again. So each file has a random stamp, which goes into the index after all of its
 * rows have. A file is used only if the index has its stamp.
 */
public final class SavedTables {
  private static final String SUFFIX = ".table";

  private final StoreHome home;
  private final BufferedStore store;
  private final Queue<Pair> stamps = new ConcurrentLinkedQueue<>();

  public SavedTables(StoreHome home, BufferedStore store) {
    this.home = home;
    this.store = store;
  }

  /** Does nothing if there is no room for so many bytes, or the disk refuses them. */
  synchronized void save(String fold, long bytes, Consumer<ColumnFile.Saving> table) {
    Path folder = home.folder();
    if (folder == null || !home.canSpare(bytes)) {
      return;
    }
    Path draft = folder.resolve("table.tmp");
    long stamp = new SecureRandom().nextLong();
    try {
      ColumnFile.write(draft, stamp, table);
      Files.move(draft, folder.resolve(nameOf(fold)), ATOMIC_MOVE);
      stamps.add(new Pair(IndexKeys.tableStamp(fold), new Encoder().i64(stamp).toByteArray()));
      deleteOldest(folder);
    } catch (IOException _) {
      // It costs only time, after the next start.
    } finally {
      var _ = draft.toFile().delete();
    }
  }

  /** Whether it has had a file, which may be gone. It never waits for a save. */
  boolean mayHave(String fold) {
    return store.uses(IndexKeys.tableStamp(fold)) != null;
  }

  /** Does nothing unless it has a file that belongs with the index. */
  synchronized void load(String fold, Consumer<ColumnFile.Loading> table) {
    Path folder = home.folder();
    byte[] stamp = folder == null ? null : store.uses(IndexKeys.tableStamp(fold));
    try {
      if (folder != null
          && stamp != null
          && ColumnFile.isSound(folder.resolve(nameOf(fold)), new Decoder(stamp).i64())) {
        ColumnFile.read(folder.resolve(nameOf(fold)), table);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** For the thread that adds to the store. Returns whether there were any. */
  public boolean addStamps() {
    if (stamps.isEmpty()) {
      return false;
    }
    Entries entries = new Entries(store);
    for (Pair stamp; (stamp = stamps.poll()) != null; ) {
      entries.put(stamp.key(), stamp.value());
    }
    store.add(entries);
    return true;
  }

  private static void deleteOldest(Path folder) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      for (Path old :
          files
              .filter(file -> file.toString().endsWith(SUFFIX))
              .sorted(Comparator.comparingLong(file -> -file.toFile().lastModified()))
              .skip(KindTables.MAX_TABLES)
              .toList()) {
        Files.delete(old);
      }
    }
  }

  private static String nameOf(String fold) {
    return Hash.of(fold.getBytes(UTF_8)).hex() + SUFFIX;
  }
}
