package muster.cli.write;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import muster.api.secret.FileKey;
import muster.proof.codec.MalformedException;
import muster.proof.log.FieldRecord;
import muster.proof.log.KeySlot;
import org.apache.commons.io.function.Uncheck;
import org.jspecify.annotations.Nullable;

/**
 * Checked records in a temporary file, each after its length in 4 bytes. It lets input of any size
 * be refused whole, and keeps a slow source from holding the unit. Fill it, and then read it. The
 * file is encrypted under a key that is only in memory.
 */
public final class Spool implements Iterable<FieldRecord>, Closeable {
  private static final int BUFFER_BYTES = 64 << 10;

  private final FileKey key = FileKey.random();
  private final FileChannel file;
  private final DataOutputStream out;

  private long count;
  private long bytes;

  /** Gives records until it gives null. */
  public interface Source {
    @Nullable FieldRecord next() throws IOException;
  }

  /** Uses the unit's folder, since a system's temporary folder is often in memory. */
  public Spool(Path folder) throws IOException {
    this(folder, DiskRoom.atRunningUnit(folder));
  }

  public Spool(Path folder, DiskRoom room) throws IOException {
    Path name = room.forWrite(folder, () -> Files.createTempFile(folder, ".spool", ""));
    file = FileChannel.open(name, READ, WRITE, DELETE_ON_CLOSE);
    out =
        new DataOutputStream(
            new BufferedOutputStream(key.applyTo(new Sink(file, folder, room)), BUFFER_BYTES));
  }

  /** Reads what {@link #copyTo} wrote. */
  public static Source source(InputStream stream) {
    InputStream in = new BufferedInputStream(stream, BUFFER_BYTES);
    return () -> {
      byte[] prefix = in.readNBytes(Integer.BYTES);
      if (prefix.length == 0) {
        return null;
      }
      int length = prefix.length == Integer.BYTES ? ByteBuffer.wrap(prefix).getInt() : -1;
      MalformedException.require(
          length > 0 && length <= FieldRecord.MAX_BYTES + KeySlot.BYTES,
          "a record has a bad length");
      byte[] record = in.readNBytes(length);
      return FieldRecord.inPlaceWithKey(record, 0, record.length);
    };
  }

  public void add(FieldRecord record) throws IOException {
    out.writeInt(record.sizeWithKey());
    out.write(record.toArrayWithKey());
    count++;

    bytes += Integer.BYTES + record.sizeWithKey();
  }

  /** Adds all that a source gives, and tells {@code counted} the total after each record. */
  public void addAll(Source source, LongConsumer counted) throws IOException {
    for (FieldRecord record = source.next(); record != null; record = source.next()) {
      add(record);
      counted.accept(count);
    }
  }

  public long count() {
    return count;
  }

  public long bytes() {
    return bytes;
  }

  public void copyTo(OutputStream target) throws IOException {
    fromStart().transferTo(target);
  }

  /** Only the newest iterator works. A failed read throws {@link UncheckedIOException}. */
  @Override
  public Iterator<FieldRecord> iterator() {
    Source source = source(Uncheck.get(this::fromStart));
    return Stream.generate(() -> Objects.requireNonNull(Uncheck.get(source::next)))
        .limit(count)
        .iterator();
  }

  @Override
  public void close() throws IOException {

    file.close();
  }

  private InputStream fromStart() throws IOException {
    out.flush();
    return key.applyTo(Channels.newInputStream(file.position(0)));
  }

  /** Makes room on a full disk, or explains that there is none. */
  private static final class Sink extends OutputStream {
    private final FileChannel file;
    private final Path folder;
    private final DiskRoom room;

    Sink(FileChannel file, Path folder, DiskRoom room) {
      this.room = room;
      this.file = file;
      this.folder = folder;
    }

    @Override
    public void write(int value) throws IOException {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      for (ByteBuffer rest = ByteBuffer.wrap(bytes, offset, length); rest.hasRemaining(); ) {
        int _ = room.forWrite(folder, () -> file.write(rest));
      }
    }
  }
}
