package muster.client.input;

import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Objects;
import java.util.regex.Pattern;
import muster.io.disk.FolderDisk;

/** A private file that appears whole and synced under its name, or not at all. */
public final class NewFile implements Closeable {
  private final Path target;
  private final Path part;
  private final FileChannel channel;
  private final OutputStream out;

  public NewFile(Path file) throws IOException {
    target = behindLink(file).toAbsolutePath();
    if (Files.exists(target) ? !Files.isRegularFile(target) : !Files.isDirectory(folder())) {
      throw new RefusedException(
          "Cannot write " + file + ".", "Name an ordinary file in a folder that exists.");
    }
    part = Files.createTempFile(folder(), target.getFileName() + ".", ".part");
    // Ctrl-C must not leave gigabytes behind.
    part.toFile().deleteOnExit();
    channel = FileChannel.open(part, StandardOpenOption.WRITE);
    out = new BufferedOutputStream(Channels.newOutputStream(channel));
  }

  /**
   * The file itself, if that name is a link. A rename would replace the link and leave the file.
   */
  public static Path behindLink(Path file) throws IOException {
    if (!Files.isSymbolicLink(file)) {
      return file;
    }
    if (!Files.isRegularFile(file)) {
      throw new RefusedException(
          file + " is a link that leads to no ordinary file.",
          "If its disk is not mounted, mount it. Or name the file itself.");
    }
    return file.toRealPath();
  }

  /** Deletes what killed commands left of the files in a folder whose names match that pattern. */
  public static void deleteParts(Path folder, String names) throws IOException {
    if (!Files.isDirectory(folder) || !Files.isReadable(folder)) {
      return;
    }
    Pattern parts = Pattern.compile(names + "\\.\\d{10,}\\.part");
    try (DirectoryStream<Path> left =
        Files.newDirectoryStream(
            folder, file -> parts.matcher(String.valueOf(file.getFileName())).matches())) {
      for (Path file : left) {
        Files.deleteIfExists(file);
      }
    }
  }

  /** What is to be in a file. */
  public interface Content {
    void writeTo(OutputStream out) throws IOException;
  }

  public static void write(Path file, byte[] content) throws IOException {
    write(file, out -> out.write(content));
  }

  public static void write(Path file, Content content) throws IOException {
    try (NewFile whole = new NewFile(file)) {
      content.writeTo(whole.out());
      whole.commit();
    }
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
