package muster.cli.table;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.fasterxml.jackson.core.JacksonException;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import muster.cli.write.DiskRoom;
import muster.cli.write.Spool;
import muster.client.read.ApiJson;
import muster.io.disk.Disk;
import muster.io.disk.DiskFile;
import muster.io.disk.FolderDisk;
import muster.io.disk.NodeOwner;
import muster.proof.codec.MalformedException;
import muster.proof.log.FieldRecord;

/**
 * A unit's notes on its imports: {@code imports/ID.json}, and a copy of the records in {@code
 * imports/ID.records}. They outlast the outbox's own copy, but may be older or newer than the log,
 * so {@link Imports} checks them against it. One import at a time has the book open.
 */
final class ImportBook implements Closeable {
  /** Holds how much of the log has been compared with the book at a hub. */
  private static final String CHECKED = "checked";

  private final boolean dryRun;
  private final Path folder;
  private final DiskRoom room;
  private final Disk disk;
  private final FileChannel lock;

  ImportBook(Path unitFolder, boolean dryRun, DiskRoom room) throws IOException {
    this.dryRun = dryRun;
    this.room = room;
    folder = unitFolder.resolve("imports");
    disk = room.forWrite(folder, () -> FolderDisk.at(folder));
    lock =
        room.forWrite(
            folder,
            () -> FileChannel.open(NodeOwner.createFile(folder.resolve("lock")), CREATE, WRITE));
    lock.lock();
  }

  List<ImportEntry> entries() throws IOException {
    List<ImportEntry> entries = new ArrayList<>();
    for (String name : disk.list()) {
      if (name.endsWith(".json")) {
        entries.add(read(name));
      }
    }
    return entries;
  }

  void put(ImportEntry entry) throws IOException {
    note(entry.id() + ".json", entry);
  }

  void remove(ImportEntry entry) throws IOException {
    if (!dryRun) {
      Files.delete(folder.resolve(entry.id() + ".json"));
      Files.deleteIfExists(copyOf(entry));
    }
  }

  long checkedSize() throws IOException {
    return disk.list().contains(CHECKED)
        ? ApiJson.MAPPER.readValue(disk.readAll(CHECKED), Long.class)
        : 0;
  }

  void markChecked(long size) throws IOException {
    note(CHECKED, size);
  }

  /** Keeps the records. The next {@link #put} makes the file's name durable. */
  void keep(ImportEntry entry, Spool.Source records) throws IOException {
    try (Spool spool = new Spool(folder, room)) {
      spool.addAll(records, _ -> {});
      room.forChange(folder, () -> copy(spool, entry.id() + ".records"));
    }
  }

  /** Adds the copy to a spool. */
  void restore(ImportEntry entry, Spool into) throws IOException {
    try (InputStream in = Files.newInputStream(copyOf(entry))) {
      into.addAll(Spool.source(in), _ -> {});
    }
  }

  /**
   * Goes through the copy, and says whether it was there and could be read to its end. One that was
   * made from the log may lack the first rows.
   */
  boolean forEachRecord(ImportEntry entry, Consumer<FieldRecord> action) throws IOException {
    if (!hasCopy(entry)) {
      return entry.rows() == 0;
    }
    long count = 0;
    FieldRecord last = null;
    try (InputStream in = Files.newInputStream(copyOf(entry))) {
      Spool.Source source = Spool.source(in);
      for (FieldRecord record; (record = source.next()) != null; count++) {
        action.accept(record);
        last = record;
      }
    } catch (MalformedException damaged) {
      return false;
    }
    RowId end = last == null ? null : RowId.of(last);
    return count == entry.rows()
        || (entry.content().isEmpty() && end != null && end.index() == entry.rows() - 1);
  }

  boolean hasCopy(ImportEntry entry) {
    return Files.exists(copyOf(entry));
  }

  /** Whether the file has not been saved since it was imported. */
  boolean isAsImported(ImportEntry entry, Path file) throws IOException {
    return hasCopy(entry)
        && Files.getLastModifiedTime(file).compareTo(Files.getLastModifiedTime(copyOf(entry))) <= 0;
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }

  private void note(String name, Object content) throws IOException {
    if (!dryRun) {
      byte[] json = ApiJson.MAPPER.writeValueAsBytes(content);
      room.forChange(folder, () -> disk.replace(name, json));
    }
  }

  /** A copy that does not fit leaves nothing behind to fill the disk. */
  private void copy(Spool records, String name) throws IOException {
    String temporary = name + ".tmp";
    try {
      try (OutputStream out =
          Files.newOutputStream(NodeOwner.createFile(folder.resolve(temporary)))) {
        records.copyTo(out);
      }
      try (DiskFile file = disk.open(temporary)) {
        file.sync();
      }
      disk.rename(temporary, name);
    } finally {
      disk.delete(temporary);
    }
  }

  private Path copyOf(ImportEntry entry) {
    return folder.resolve(entry.id() + ".records");
  }

  private ImportEntry read(String name) throws IOException {
    ImportEntry entry;
    try {
      entry = ApiJson.MAPPER.readValue(disk.readAll(name), ImportEntry.class);
    } catch (JacksonException e) {
      throw new IOException(
          folder.resolve(name) + " is damaged. Delete it, and it is made again from the log.", e);
    }
    if (entry.version() > ImportEntry.VERSION) {
      throw new IOException(folder.resolve(name) + " needs another version of Muster.");
    }
    return entry;
  }
}
