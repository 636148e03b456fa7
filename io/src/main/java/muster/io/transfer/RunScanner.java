package muster.io.transfer;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import muster.proof.codec.Decoder;
import muster.proof.codec.MalformedException;
import muster.proof.log.Run;
import org.jspecify.annotations.Nullable;

/**
 * Finds the runs in a damaged transfer file, by trying each byte as the start of a frame. A
 * checksum covers its frame's number, which is unknown here, so only signatures show which runs are
 * good.
 */
public final class RunScanner implements Closeable {
  /** No hub takes a larger run. */
  private static final int MAX_RUN_BYTES = 2 << 20;

  private final InputStream in;
  private ByteBuffer ahead = ByteBuffer.allocate(0);
  private boolean ended;
  private long bytesRead;

  /** Whether a frame is known to start here, whatever its length says. */
  private boolean inStep = true;

  /** A frame must start at {@code fromByte}, unless that is 0. */
  public RunScanner(Path file, long fromByte) throws IOException {
    in = Files.newInputStream(file);
    bytesRead = in.skip(fromByte);
  }

  public long bytesRead() {
    return bytesRead;
  }

  /** The next thing that reads as a run, or null at the end of the file. */
  public @Nullable Run next() throws IOException {
    while (fill() > TransferFormat.FRAMING_BYTES) {
      int length = ahead.getInt(ahead.position());
      int room = Math.min(ahead.remaining() - Integer.BYTES, MAX_RUN_BYTES);
      Decoder content = new Decoder(ahead.array(), ahead.position() + Integer.BYTES, room);
      Run run = inStep || (length > 0 && length <= room) ? read(content) : null;
      boolean whole = run != null && room - content.remaining() == length;
      boolean found = whole || (run != null && inStep);
      inStep = whole;
      pass(whole ? Math.min(length + TransferFormat.FRAMING_BYTES, ahead.remaining()) : 1);
      if (found) {
        return run;
      }
    }
    return null;
  }

  @Override
  public void close() throws IOException {
    in.close();
  }

  private static @Nullable Run read(Decoder content) {
    try {
      Run run = Run.read(content);
      // Zeros read as a run of nothing.
      return run.records().isEmpty() ? null : run;
    } catch (MalformedException _) {
      return null;
    }
  }

  private void pass(int bytes) {
    ahead.position(ahead.position() + bytes);
    bytesRead += bytes;
  }

  /** Keeps a whole frame in sight, and says how many bytes are. */
  private int fill() throws IOException {
    if (!ended && ahead.remaining() < MAX_RUN_BYTES + TransferFormat.FRAMING_BYTES) {
      byte[] more = in.readNBytes(2 * MAX_RUN_BYTES);
      ended = more.length == 0;
      ahead = ByteBuffer.allocate(ahead.remaining() + more.length).put(ahead).put(more).flip();
    }
    return ahead.remaining();
  }
}
