package muster.hub;

import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.System.Logger.Level;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import muster.proof.codec.Bytes;
import muster.protocol.node.Event;
import muster.protocol.replica.Replica;
import muster.protocol.view.HubView;
import org.jspecify.annotations.Nullable;

/**
 * The number of the store's last durable write, kept outside {@code data/} so that an old copy of
 * that shows. It is never synced: a number that is too low, or none, only leaves that to the peers.
 *
 * <p>It never falls. A store that is found old or empty numbers on from it, and moves it only once
 * the hub is no longer lost, so until then the newest disk may come back.
 */
final class LastWrite implements Closeable {
  private static final String FILE_NAME = "last-write";

  /** The number, and its complement as a check. */
  private static final int BYTES = 2 * Long.BYTES;

  /** What the store adds to its own marks. */
  private static final String OFFSET_NOTE = "last-write-offset";

  private final Path path;
  private final Replica store;
  private final long offset;
  private final boolean pastTheStore;
  private long syncedMark;
  private long recorded;
  private volatile boolean lost = true;
  private @Nullable RandomAccessFile file;
  private boolean warned;

  /** The store must just have been opened. */
  LastWrite(Path hubFolder, Replica store) {
    this.path = hubFolder.resolve(FILE_NAME);
    this.store = store;
    Bytes note = store.notes().get(OFFSET_NOTE);
    long noted = note == null ? 0 : ByteBuffer.wrap(note.toArray()).getLong();
    syncedMark = store.mark();
    recorded = read(path);
    pastTheStore = recorded > noted + syncedMark;
    offset = pastTheStore ? recorded - syncedMark : noted;
  }

  /** Whether the hub once had later writes than its store has now. */
  boolean isPastTheStore() {
    return pastTheStore;
  }

  /** Call it on the store's writing thread, after the write that marks the hub lost. */
  void numberOn() {
    if (pastTheStore) {
      store.putNote(OFFSET_NOTE, Bytes.of(ByteBuffer.allocate(Long.BYTES).putLong(offset).array()));
    }
  }

  synchronized void observe(Event event) {
    if (event instanceof Event.Synced(long mark)) {
      syncedMark = Math.max(syncedMark, mark);
      write();
    }
  }

  void follow(HubView view) {
    if (lost != view.standing().lost()) {
      lost = !lost;
      write();
    }
  }

  private synchronized void write() {
    long number = offset + syncedMark;
    if (lost || number <= recorded) {
      return;
    }
    try {
      RandomAccessFile out = opened();
      out.seek(0);
      out.write(ByteBuffer.allocate(BYTES).putLong(number).putLong(~number).array());
      recorded = number;
    } catch (IOException e) {
      Hub.LOG.log(
          warned ? Level.DEBUG : Level.WARNING, "Cannot write " + path + ": " + e.getMessage());
      warned = true;
    }
  }

  private static long read(Path path) {
    try (RandomAccessFile in = new RandomAccessFile(path.toFile(), "r")) {
      long number = in.readLong();
      return in.readLong() == ~number ? number : 0;
    } catch (IOException _) {
      return 0;
    }
  }

  @Override
  public synchronized void close() throws IOException {
    if (file != null) {
      file.close();
    }
  }

  /** A new file leaves any bad sector behind. */
  private RandomAccessFile opened() throws IOException {
    if (file == null) {
      Files.deleteIfExists(path);
      file = new RandomAccessFile(path.toFile(), "rw");
    }
    return file;
  }
}
