package muster.cli.write;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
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
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.channels.FileChannel.MapMode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.NoSuchElementException;
import java.util.function.LongConsumer;
import muster.proof.codec.MalformedException;
import muster.proof.log.FieldRecord;
import org.jspecify.annotations.Nullable;

/**
 * Checked records in a temporary file, each after its length in 4 bytes. It lets input of any size
 * be refused whole, and keeps a slow source from holding the unit. Fill it, and then read it.
 */
public final class Spool implements Iterable<FieldRecord>, Closeable {
  private static final int BUFFER_BYTES = 64 << 10;
  private static final ValueLayout.OfInt LENGTH =
      ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.BIG_ENDIAN);

  private final FileChannel file;
  private final DataOutputStream out;
  private final Arena mappings = Arena.ofConfined();
  private MemorySegment mapped = MemorySegment.NULL;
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
        new DataOutputStream(new BufferedOutputStream(new Sink(file, folder, room), BUFFER_BYTES));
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
          length > 0 && length <= FieldRecord.MAX_BYTES, "a record has a bad length");
      return FieldRecord.fromBytes(in.readNBytes(length));
    };
  }

  /** Adds a record, and returns its offset. */
  public long add(FieldRecord record) throws IOException {
    out.writeInt(record.encodedSize());
    out.write(record.toArray());
    count++;
    long offset = bytes;
    bytes += Integer.BYTES + record.encodedSize();
    return offset;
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

  /**
   * The record at an offset that {@link #add} returned. The file is mapped, to save a system call
   * for each.
   */
  public FieldRecord at(long offset) throws IOException {
    if (mapped.byteSize() < bytes) {
      out.flush();
      mapped = file.map(MapMode.READ_ONLY, 0, bytes, mappings);
    }
    int length = mapped.get(LENGTH, offset);
    return FieldRecord.fromBytes(mapped.asSlice(offset + Integer.BYTES, length).toArray(JAVA_BYTE));
  }

  public void copyTo(OutputStream target) throws IOException {
    fromStart().transferTo(target);
  }

  /** Only the newest iterator works. A failed read throws {@link UncheckedIOException}. */
  @Override
  public Iterator<FieldRecord> iterator() {
    return new Iterator<>() {
      private @Nullable Source source;
      private long taken;

      @Override
      public boolean hasNext() {
        return taken < count;
      }

      @Override
      public FieldRecord next() {
        try {
          source = source == null ? source(fromStart()) : source;
          FieldRecord record = source.next();
          if (record == null) {
            throw new NoSuchElementException();
          }
          taken++;
          return record;
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      }
    };
  }

  @Override
  public void close() throws IOException {
    mappings.close();
    file.close();
  }

  private InputStream fromStart() throws IOException {
    out.flush();
    return Channels.newInputStream(file.position(0));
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
