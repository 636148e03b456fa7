package muster.hub.index.column;

import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import java.util.zip.CheckedOutputStream;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;

/**
 * A table on disk: a stamp {@code i64}, a head of {@code i32} bytes, the chunks that the head
 * lists, and a CRC-32C of all that.
 */
public final class ColumnFile {
  private static final int BUFFER_BYTES = 256 << 10;

  /** It is mixed into the stamp, so that a table of another release is built again. */
  private static final long LAYOUT = 1;

  private ColumnFile() {}

  /** What the parts of a table add themselves to. */
  public record Saving(Encoder head, List<ColumnChunk> chunks) {}

  /** What they take themselves from, in the same order. Their chunks are filled afterwards. */
  public record Loading(Decoder head, List<ColumnChunk> chunks) {}

  public static void write(Path file, long stamp, Consumer<Saving> table) throws IOException {
    Saving parts = new Saving(new Encoder(), new ArrayList<>());
    table.accept(parts);
    CRC32C check = new CRC32C();
    try (var out =
        new DataOutputStream(
            new CheckedOutputStream(
                new BufferedOutputStream(Files.newOutputStream(file), BUFFER_BYTES), check))) {
      out.writeLong(stamp ^ LAYOUT);
      out.writeInt(parts.head.size());
      out.write(parts.head.toByteArray());
      byte[] buffer = new byte[ColumnChunk.BYTES];
      for (ColumnChunk chunk : parts.chunks) {
        chunk.copyTo(buffer);
        out.write(buffer);
      }
      out.writeLong(check.getValue());
    }
  }

  /** Whether the file has that stamp, and is whole. */
  public static boolean isSound(Path file, long stamp) {
    CRC32C check = new CRC32C();
    try (var in = new DataInputStream(new CheckedInputStream(Files.newInputStream(file), check))) {
      if (in.readLong() != (stamp ^ LAYOUT)) {
        return false;
      }
      byte[] buffer = new byte[BUFFER_BYTES];
      for (long left = Files.size(file) - 2 * Long.BYTES; left > 0; left -= BUFFER_BYTES) {
        in.readFully(buffer, 0, (int) Math.min(left, BUFFER_BYTES));
      }
      return check.getValue() == in.readLong();
    } catch (IOException _) {
      return false;
    }
  }

  /** The file must be {@linkplain #isSound sound}. */
  public static void read(Path file, Consumer<Loading> table) throws IOException {
    try (var in = new DataInputStream(Files.newInputStream(file))) {
      in.skipNBytes(Long.BYTES);
      Loading parts = new Loading(new Decoder(in.readNBytes(in.readInt())), new ArrayList<>());
      table.accept(parts);
      byte[] buffer = new byte[ColumnChunk.BYTES];
      for (ColumnChunk chunk : parts.chunks) {
        in.readFully(buffer);
        chunk.copyFrom(buffer);
      }
    }
  }
}
