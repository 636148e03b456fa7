package muster.client.sheet;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.UUID;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import muster.api.secret.FileKey;
import muster.client.outbox.DiskRefusedException;
import muster.io.disk.Disk;
import muster.io.disk.DiskFile;
import muster.io.disk.FolderDisk;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import org.apache.commons.io.function.Uncheck;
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

  private record Block(long position, int length) {}

  private final FileKey key = FileKey.random();
  private final Path folder;
  private final Comparator<TableRow> order;
  private final List<TableRow> held = new ArrayList<>();
  private final List<List<Block>> runs = new ArrayList<>();
  private @Nullable DiskFile file;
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

  Stream<TableRow> stream() {
    return StreamSupport.stream(spliterator(), false);
  }

  /** The number of the row at that index, or 0 if there is none. */
  long lineAt(long index) {
    return index < 0 ? 0 : stream().skip(index).mapToLong(TableRow::number).findFirst().orElse(0);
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
    if (runs.isEmpty()) {
      return held.iterator();
    }
    record Run(RowCursor rows, int index) {}
    Comparator<Run> byNextRow = Comparator.comparing(run -> run.rows.peek(), order);
    Queue<Run> queue = new PriorityQueue<>(byNextRow.thenComparingInt(Run::index));
    for (List<Block> run : runs) {
      queue.add(
          new Run(
              new RowCursor(() -> run.stream().flatMap(this::rowsIn).iterator()), queue.size()));
    }
    if (!held.isEmpty()) {
      queue.add(new Run(new RowCursor(held), queue.size()));
    }
    return new ComingRows<>(
        () -> {
          Run first = queue.poll();
          TableRow row = first == null ? null : first.rows.takeIf(_ -> true);
          if (first != null && first.rows.peek() != null) {
            queue.add(first);
          }
          return row;
        },
        SortedRows::bytesOf);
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
      Disk disk = FolderDisk.at(folder);
      String name = ".rows" + UUID.randomUUID();
      file = disk.open(name);
      disk.delete(name);
    }
    held.sort(order);
    runs.add(new ArrayList<>());
    for (Iterator<TableRow> rows = held.iterator(); rows.hasNext(); ) {
      Encoder out = new Encoder(2 * BLOCK_BYTES);
      while (rows.hasNext() && out.size() < BLOCK_BYTES) {
        rows.next().write(out);
      }
      byte[] bytes = out.toByteArray();
      long position = file.size();
      runs.getLast().add(new Block(position, bytes.length));
      key.apply(position, bytes, 0, bytes.length);
      file.write(position, bytes);
    }
    held.clear();
    heldBytes = 0;
  }

  private Stream<TableRow> rowsIn(Block block) {
    byte[] bytes =
        Uncheck.get(() -> Objects.requireNonNull(file).read(block.position, block.length));
    key.apply(block.position, bytes, 0, bytes.length);
    Decoder in = new Decoder(bytes);
    return Stream.generate(() -> in).takeWhile(_ -> in.remaining() > 0).map(TableRow::read);
  }
}
