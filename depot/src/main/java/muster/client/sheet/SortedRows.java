package muster.client.sheet;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.stream.StreamSupport;
import muster.api.secret.FileKey;
import muster.client.outbox.DiskRefusedException;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * Sorts any number of rows in bounded memory, by merging sorted runs from an encrypted temporary
 * file. Equal rows stay in the order in which they came. Fill it, and then read it as often as
 * needed. A failure of the file throws {@link UncheckedIOException}.
 */
final class SortedRows implements Iterable<TableRow>, Closeable {
  private static final int RUN_BYTES = 8 << 20;
  private static final int BLOCK_BYTES = 16 << 10;

  /** What a row's objects take beside their text. */
  private static final int ROW_BYTES = 160;

  private static final int PLACE_BYTES = 64;

  private final FileKey key = FileKey.random();
  private final Path folder;
  private final Comparator<TableRow> order;
  private final List<TableRow> held = new ArrayList<>();

  /** Where each run ends in the file. A run is blocks of rows, each after its length. */
  private final List<Long> runEnds = new ArrayList<>();

  private @Nullable FileChannel file;
  private long size;
  private long heldBytes;
  private boolean heldInOrder;

  /** The folder should be on a disk, which a system's temporary folder often is not. */
  SortedRows(Path folder, Comparator<TableRow> order) {
    this.folder = folder;
    this.order = order;
  }

  long size() {
    return size;
  }

  /** The number of the row at that index, or 0 if there is none. */
  long lineAt(long index) {
    return index < 0
        ? 0
        : StreamSupport.stream(spliterator(), false)
            .skip(index)
            .mapToLong(TableRow::number)
            .findFirst()
            .orElse(0);
  }

  void add(TableRow row) {
    size++;
    held.add(row);
    heldInOrder = false;
    heldBytes += bytesOf(row);
    if (heldBytes >= RUN_BYTES) {
      try {
        writeRun();
      } catch (IOException e) {
        throw new UncheckedIOException(new DiskRefusedException(folder.toString(), e));
      }
    }
  }

  @Override
  public Iterator<TableRow> iterator() {
    if (!heldInOrder) {
      held.sort(order);
      heldInOrder = true;
    }
    if (file == null) {
      return held.iterator();
    }
    List<Iterator<TableRow>> runs = new ArrayList<>();
    for (int i = 0; i < runEnds.size(); i++) {
      runs.add(new RunReader(file, i == 0 ? 0 : runEnds.get(i - 1), runEnds.get(i)));
    }
    runs.add(held.iterator());
    return ComingRows.of(merged(runs), SortedRows::bytesOf);
  }

  @Override
  public void close() throws IOException {
    held.clear();
    if (file != null) {
      file.close();
    }
  }

  private static long bytesOf(TableRow row) {
    return (row.place() == null ? 0 : PLACE_BYTES + row.order().precision())
        + ROW_BYTES
        + 2L * (row.key().length() + row.value().length() + row.name().length());
  }

  private void writeRun() throws IOException {
    if (file == null) {
      file =
          FileChannel.open(Files.createTempFile(folder, ".rows", ""), READ, WRITE, DELETE_ON_CLOSE);
    }
    held.sort(order);
    for (Iterator<TableRow> rows = held.iterator(); rows.hasNext(); ) {
      Encoder block = new Encoder(2 * BLOCK_BYTES);
      while (rows.hasNext() && block.size() < BLOCK_BYTES) {
        rows.next().write(block);
      }
      ByteBuffer bytes = ByteBuffer.allocate(Integer.BYTES + block.size());
      bytes.putInt(block.size()).put(block.toByteArray()).flip();
      key.apply(file.position(), bytes.array(), 0, bytes.limit());
      while (bytes.hasRemaining()) {
        int _ = file.write(bytes);
      }
    }
    runEnds.add(file.position());
    held.clear();
    heldBytes = 0;
  }

  private Iterator<TableRow> merged(List<Iterator<TableRow>> runs) {
    record Next(TableRow row, int run) {}
    var queue =
        new PriorityQueue<Next>(Comparator.comparing(Next::row, order).thenComparingInt(Next::run));
    for (int run = 0; run < runs.size(); run++) {
      if (runs.get(run).hasNext()) {
        queue.add(new Next(runs.get(run).next(), run));
      }
    }
    return new Iterator<>() {
      @Override
      public boolean hasNext() {
        return !queue.isEmpty();
      }

      @Override
      public TableRow next() {
        Next first = queue.remove();
        if (runs.get(first.run).hasNext()) {
          queue.add(new Next(runs.get(first.run).next(), first.run));
        }
        return first.row;
      }
    };
  }

  private final class RunReader implements Iterator<TableRow> {
    private final FileChannel file;
    private final long end;
    private long position;
    private Decoder block = new Decoder(new byte[0]);

    RunReader(FileChannel file, long start, long end) {
      this.file = file;
      this.position = start;
      this.end = end;
    }

    @Override
    public boolean hasNext() {
      return block.remaining() > 0 || position < end;
    }

    @Override
    public TableRow next() {
      if (block.remaining() == 0) {
        block = new Decoder(read(read(Integer.BYTES).getInt(0)).array());
      }
      return TableRow.read(block);
    }

    private ByteBuffer read(int length) {
      ByteBuffer bytes = ByteBuffer.allocate(length);
      try {
        while (bytes.hasRemaining()) {
          if (file.read(bytes, position + bytes.position()) < 0) {
            throw new EOFException("A temporary file was cut short.");
          }
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      key.apply(position, bytes.array(), 0, length);
      position += length;
      return bytes;
    }
  }
}
