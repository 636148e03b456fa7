package muster.io.transfer;

import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import muster.proof.codec.Decoder;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.log.Frontier;
import muster.proof.log.Run;
import muster.proof.log.UnitId;
import org.jspecify.annotations.Nullable;

/**
 * Reads a transfer file one run at a time. A file that is cut short or damaged throws {@link
 * MalformedException} at that point, and the runs before it are good.
 */
public final class TransferReader implements Closeable {
  /** A frame's length or checksum is wrong. {@link RunScanner} finds the runs from there on. */
  public static final class BadFrameException extends MalformedException {
    private static final long serialVersionUID = 1;

    BadFrameException(String message) {
      super(message);
    }
  }

  private static final int RUNS_AHEAD = 16;
  private static final int BYTES_AHEAD = 4 << 20;

  private record Coming(CompletableFuture<Run> run, int bytes) {}

  private final Deque<Coming> coming = new ArrayDeque<>();
  private final DataInputStream in;
  private final Hash cluster;
  private final Frontier frontier;
  private boolean readsAhead;
  private boolean ended;
  private long frames;
  private long bytesRead = TransferFormat.MAGIC.length + 1L;

  /** Reads the header. It takes over the stream, and closes it if that fails. */
  public TransferReader(InputStream source) throws IOException {
    in = new DataInputStream(new BufferedInputStream(source));
    try {
      MalformedException.require(
          hasMagic(in), "it is not a file from `muster export` or `muster roster`");
      new Decoder(in.readNBytes(1)).version(TransferFormat.VERSION, "a transfer file");
      Decoder header = new Decoder(frame());
      cluster = Hash.read(header);
      frontier = Frontier.read(header);
      header.end();
    } catch (IOException | MalformedException e) {
      in.close();
      throw e;
    }
  }

  /** Whether the file starts like a transfer file. */
  public static boolean recognises(Path file) throws IOException {
    try (InputStream in = Files.newInputStream(file)) {
      return hasMagic(in);
    }
  }

  /** The same for a stream that may be a pipe. It is left where it was. */
  public static boolean recognises(BufferedInputStream in) throws IOException {
    in.mark(TransferFormat.MAGIC.length);
    boolean found = hasMagic(in);
    in.reset();
    return found;
  }

  /** The cluster that the file says it is from. */
  public Hash cluster() {
    return cluster;
  }

  /** What the file says its source held. Nobody has signed it. */
  public Frontier frontier() {
    return frontier;
  }

  /** Whether the file has nothing but the roster. */
  public boolean isChange() {
    return frontier.entries().stream().allMatch(entry -> entry.unit() == UnitId.ROSTER);
  }

  /** Up to the end of the last run that was given. */
  public long bytesRead() {
    return bytesRead - bytesAhead() - (readsAhead && ended ? TransferFormat.FRAMING_BYTES : 0);
  }

  /** The next run, or null at the end mark. */
  public @Nullable Run next() throws IOException {
    if (!readsAhead) {
      byte[] content = nextContent();
      return content == null ? null : Decoder.whole(content, Run::read);
    }
    for (byte[] content;
        !ended
            && coming.size() < RUNS_AHEAD
            && bytesAhead() < BYTES_AHEAD
            && (content = nextContent()) != null; ) {
      byte[] run = content;
      coming.add(new Coming(CompletableFuture.supplyAsync(() -> hashed(run)), run.length));
    }
    try {
      return coming.isEmpty() ? null : coming.remove().run.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  /**
   * Has other threads decode and hash the next few runs. Damage may then show before the last good
   * runs have been given.
   */
  void readAhead() {
    readsAhead = true;
  }

  private long bytesAhead() {
    return coming.stream().mapToLong(one -> (long) one.bytes + TransferFormat.FRAMING_BYTES).sum();
  }

  private byte @Nullable [] nextContent() throws IOException {
    byte[] content = frame();
    ended = content.length == 0;
    MalformedException.require(
        !ended || in.read() < 0, "it goes on past its end, at byte " + bytesRead);
    return ended ? null : content;
  }

  private static Run hashed(byte[] content) {
    Run run = Decoder.whole(content, Run::read);
    var _ = run.subtrees();
    return run;
  }

  @Override
  public void close() throws IOException {
    in.close();
  }

  private byte[] frame() throws IOException {
    String damaged = "it is damaged after byte " + bytesRead;
    try {
      int length = in.readInt();
      if (length < 0 || length > TransferFormat.MAX_FRAME_BYTES) {
        throw new BadFrameException(damaged);
      }
      byte[] content = new byte[length];
      in.readFully(content);
      if (in.readInt() != TransferFormat.checksum(frames++, content)) {
        throw new BadFrameException(damaged);
      }
      bytesRead += length + TransferFormat.FRAMING_BYTES;
      return content;
    } catch (EOFException _) {
      throw new BadFrameException("it is cut short after byte " + bytesRead);
    }
  }

  private static boolean hasMagic(InputStream in) throws IOException {
    return Arrays.equals(in.readNBytes(TransferFormat.MAGIC.length), TransferFormat.MAGIC);
  }
}
