package muster.api.print;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.SequenceInputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import muster.api.secret.FileKey;
import org.jspecify.annotations.Nullable;

/**
 * Bytes to be read back once. They stay in memory, and only many go to an encrypted file that has
 * no name.
 */
public final class RowBuffer extends OutputStream {
  private static final int MEMORY_BYTES = 32 << 20;

  /** The temporary file cannot be written. */
  public static final class NoRoomException extends IOException {
    NoRoomException(String message, IOException cause) {
      super(message, cause);
    }
  }

  private final int memoryBytes;
  private final List<Path> folders;
  private final ByteArrayOutputStream newest = new ByteArrayOutputStream();
  private @Nullable FileChannel file;
  private final FileKey key = FileKey.random();
  private long size;

  public RowBuffer() {
    this(MEMORY_BYTES, List.of(Path.of(System.getProperty("java.io.tmpdir")), Path.of("")));
  }

  /** The file goes in the first of the folders that takes one. */
  public RowBuffer(int memoryBytes, List<Path> folders) {
    this.memoryBytes = memoryBytes;
    this.folders = folders;
  }

  public long size() {
    return size;
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    if (newest.size() + length > memoryBytes) {
      try {
        file = file != null ? file : newFile(0);
        byte[] rows = newest.toByteArray();
        key.apply(file.position(), rows, 0, rows.length);
        Channels.newOutputStream(file).write(rows);
      } catch (IOException e) {
        throw new NoRoomException(
            "A table this large needs a temporary file, which cannot be written (%s). Set TMPDIR to a folder with room."
                .formatted(e.getMessage()),
            e);
      }
      newest.reset();
    }
    newest.write(bytes, offset, length);
    size += length;
  }

  @Override
  public void close() throws IOException {
    if (file != null) {
      file.close();
    }
  }

  /** All that was written. Closing it deletes the file. */
  public InputStream fromStart() throws IOException {
    InputStream rest = new ByteArrayInputStream(newest.toByteArray());
    return file == null
        ? rest
        : new SequenceInputStream(key.applyTo(Channels.newInputStream(file.position(0))), rest);
  }

  private FileChannel newFile(int folder) throws IOException {
    try {
      Path name = Files.createTempFile(folders.get(folder), ".muster-", ".rows");
      return FileChannel.open(name, READ, WRITE, DELETE_ON_CLOSE);
    } catch (IOException e) {
      if (folder + 1 == folders.size()) {
        throw e;
      }
      return newFile(folder + 1);
    }
  }
}
