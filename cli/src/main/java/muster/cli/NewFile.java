package muster.cli;

import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Objects;
import muster.io.disk.FolderDisk;

/** A private file that appears whole and synced under its name, or not at all. */
public final class NewFile implements Closeable {
  private final Path target;
  private final Path part;
  private final FileChannel channel;
  private final OutputStream out;

  public NewFile(Path file) throws IOException {
    target = file.toAbsolutePath();
    if (Files.exists(target) ? !Files.isRegularFile(target) : !Files.isDirectory(folder())) {
      throw CommandFailure.badInput(
          "Cannot write " + file + ".", "Name an ordinary file in a folder that exists.");
    }
    part = Files.createTempFile(folder(), target.getFileName() + ".", ".part");
    // Ctrl-C must not leave gigabytes behind.
    part.toFile().deleteOnExit();
    channel = FileChannel.open(part, StandardOpenOption.WRITE);
    out = new BufferedOutputStream(Channels.newOutputStream(channel));
  }

  public OutputStream out() {
    return out;
  }

  /** Puts the content on the disk, still under another name. */
  public void sync() throws IOException {
    out.flush();
    channel.force(true);
  }

  public void commit() throws IOException {
    sync();
    Files.move(part, target, StandardCopyOption.ATOMIC_MOVE);
    FolderDisk.at(folder()).syncFolder();
  }

  @Override
  public void close() throws IOException {
    channel.close();
    Files.deleteIfExists(part);
  }

  private Path folder() {
    return Objects.requireNonNull(target.getParent());
  }
}
