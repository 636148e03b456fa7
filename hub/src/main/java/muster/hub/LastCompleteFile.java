package muster.hub;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Supplier;
import muster.hub.read.LastComplete;
import muster.io.os.BackgroundJobs;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.log.Frontier;
import muster.protocol.view.HubView;
import org.jspecify.annotations.Nullable;

/**
 * Keeps {@link LastComplete} across restarts. It is never synced: an older note is as true as a
 * newer one, and with none the time is unknown.
 */
final class LastCompleteFile implements AutoCloseable {
  private static final int VERSION = 1;
  private static final Duration LOOK_EVERY = Duration.ofSeconds(1);

  /** A note lists every log, so it is written seldom while the time keeps moving on. */
  private static final int LOOKS_FOR_EACH_WRITE = 30;

  /** After so many looks with no later time, the hub has stopped being complete. */
  private static final int LOOKS_AT_A_STANDSTILL = 8;

  private final Path path;
  private final LastComplete source;
  private final Supplier<@Nullable HubView> views;
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("last-complete").daemon().factory());
  private LastComplete.@Nullable Note newest;
  private boolean written = true;
  private int looksSinceWritten = LOOKS_FOR_EACH_WRITE;
  private int looksSinceMoved;

  LastCompleteFile(Path path, LastComplete source, Supplier<@Nullable HubView> views) {
    this.path = path;
    this.source = source;
    this.views = views;
    BackgroundJobs.repeat(
        timer, "note when the copy was complete", LOOK_EVERY, LOOK_EVERY, this::look);
  }

  /** Null if there is none that can be read. */
  static LastComplete.@Nullable Note read(Path path) {
    try {
      return Decoder.whole(
          Files.readAllBytes(path),
          in -> {
            in.version(VERSION, "the note of when the copy was complete");
            var note = new LastComplete.Note(in.i64(), Frontier.read(in));
            MalformedException.require(Hash.read(in).equals(Hash.of(fields(note))), "damaged");
            return note;
          });
    } catch (IOException | MalformedException _) {
      return null;
    }
  }

  private static Encoder fields(LastComplete.Note note) {
    Encoder out = new Encoder().u8(VERSION).i64(note.timeMillis());
    note.frontier().write(out);
    return out;
  }

  private void look() {
    HubView view = views.get();
    LastComplete.Note note = view == null ? null : source.look(view);
    boolean moved = note != null && (newest == null || isApart(note, newest));
    if (moved) {
      newest = note;
      written = false;
    }
    looksSinceMoved = moved ? 0 : looksSinceMoved + 1;
    if (++looksSinceWritten >= LOOKS_FOR_EACH_WRITE || looksSinceMoved == LOOKS_AT_A_STANDSTILL) {
      write();
    }
  }

  /** A time also moves back, if the clock is found to have been ahead. */
  private static boolean isApart(LastComplete.Note one, LastComplete.Note other) {
    return Math.abs(one.timeMillis() - other.timeMillis()) >= LOOK_EVERY.toMillis();
  }

  private void write() {
    if (written || newest == null) {
      return;
    }
    looksSinceWritten = 0;
    Encoder out = fields(newest);
    Path temporary = path.resolveSibling(path.getFileName() + ".tmp");
    try {
      Files.write(temporary, out.hash(Hash.of(out)).toByteArray());
      Files.move(temporary, path, StandardCopyOption.ATOMIC_MOVE);
      written = true;
    } catch (IOException e) {
      Hub.LOG.log(Level.DEBUG, "Cannot write " + path + ": " + e.getMessage());
    }
  }

  @Override
  public void close() {
    timer.close();
    write();
  }
}
