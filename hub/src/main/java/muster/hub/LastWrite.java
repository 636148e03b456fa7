package muster.hub;

import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.System.Logger.Level;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import muster.proof.claim.Standing;
import muster.proof.codec.Bytes;
import muster.protocol.node.Event;
import muster.protocol.replica.Replica;
import muster.protocol.standing.Identity;
import muster.protocol.view.HubView;
import org.jspecify.annotations.Nullable;

/**
 * The number of the store's last durable write, kept outside {@code data/} so that an old copy of
 * that shows. It is never synced: a number that is too low, or none, only leaves that to the peers.
 *
 * <p>It never falls. A store that is found old or empty numbers on from it, and moves it only once
 * the hub is no longer lost, so until then the newest disk may come back. A store that knows of
 * more losses of this hub than the file does is a later one, made by a release that keeps no file.
 */
final class LastWrite implements Closeable {
  private static final String FILE_NAME = "last-write";

  private record Written(long number, long losses) {
    static final Written NONE = new Written(0, 0);

    long check() {
      return ~(number + losses);
    }
  }

  /** What the store adds to its own marks. */
  private static final String OFFSET_NOTE = "last-write-offset";

  private final Path path;
  private final Replica store;
  private final long offset;
  private final boolean renumbered;
  private final boolean pastTheStore;
  private long offsetMark;
  private long syncedMark;
  private Written recorded;
  private volatile boolean lost = true;
  private volatile long losses;
  private @Nullable RandomAccessFile file;
  private @Nullable Standing followed;
  private boolean warned;

  /** The store must just have been opened. */
  LastWrite(Path hubFolder, Replica store) {
    this.path = hubFolder.resolve(FILE_NAME);
    this.store = store;
    Bytes note = store.notes().get(OFFSET_NOTE);
    long noted = note == null ? 0 : ByteBuffer.wrap(note.toArray()).getLong();
    syncedMark = store.mark();
    recorded = read(path);
    renumbered = recorded.number() > noted + syncedMark;
    pastTheStore = renumbered && Identity.lossesNotedIn(store) <= recorded.losses();
    offset = renumbered ? recorded.number() - syncedMark : noted;
  }

  /** Whether the hub once had later writes than its store has now. */
  boolean isPastTheStore() {
    return pastTheStore;
  }

  /** Call it on the store's writing thread, after the write that marks the hub lost. */
  synchronized void numberOn() {
    if (renumbered) {
      store.putNote(OFFSET_NOTE, Bytes.of(ByteBuffer.allocate(Long.BYTES).putLong(offset).array()));
      offsetMark = store.mark();
    }
  }

  synchronized void observe(Event event) {
    if (event instanceof Event.Synced(long mark)) {
      syncedMark = Math.max(syncedMark, mark);
      write();
    }
  }

  @SuppressWarnings("ReferenceEquality") // Nearly every view has the same standing as the last.
  void follow(HubView view) {
    if (view.standing() == followed) {
      return;
    }
    followed = view.standing();
    losses = view.standing().notices().stream().filter(each -> each.hub() == view.hub()).count();
    if (lost != view.standing().lost()) {
      lost = !lost;
      write();
    }
  }

  private synchronized void write() {
    Written next = new Written(offset + syncedMark, Math.max(losses, recorded.losses()));
    if (lost
        || syncedMark < offsetMark
        || next.number() < recorded.number()
        || next.equals(recorded)) {
      return;
    }
    try {
      RandomAccessFile out = opened();
      out.seek(0);
      out.write(
          ByteBuffer.allocate(3 * Long.BYTES)
              .putLong(next.number())
              .putLong(next.losses())
              .putLong(next.check())
              .array());
      recorded = next;
    } catch (IOException e) {
      Hub.LOG.log(
          warned ? Level.DEBUG : Level.WARNING, "Cannot write " + path + ": " + e.getMessage());
      warned = true;
    }
  }

  private static Written read(Path path) {
    try (RandomAccessFile in = new RandomAccessFile(path.toFile(), "r")) {
      Written found = new Written(in.readLong(), in.readLong());
      return in.readLong() == found.check() ? found : Written.NONE;
    } catch (IOException _) {
      return Written.NONE;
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
