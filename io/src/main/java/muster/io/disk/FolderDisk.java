package muster.io.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** The real {@link Disk}: the regular files of one folder. */
public final class FolderDisk implements Disk {
  private final Path folder;
  private final FileStore volume;
  private final boolean followsLinks;

  private FolderDisk(Path folder, boolean followsLinks) throws IOException {
    this.folder = folder;
    this.followsLinks = followsLinks;
    this.volume = Files.getFileStore(folder);
  }

  /** Uses {@code folder}, after durably creating it if it is absent. */
  public static FolderDisk at(Path folder) throws IOException {
    Path absolute = folder.toAbsolutePath();
    createDurably(absolute);
    return new FolderDisk(absolute, true);
  }

  /**
   * The same for a folder that a stranger has had in hand. It may not be a link, and a link or a
   * pipe in it counts as absent.
   */
  public static FolderDisk untrusted(Path folder) throws IOException {
    if (Files.isSymbolicLink(folder)) {
      throw new IOException(folder + " is a link, and must be a folder. Delete the link.");
    }
    return new FolderDisk(at(folder).folder, false);
  }

  private static void createDurably(Path folder) throws IOException {
    Path parent = folder.getParent();
    if (parent != null && !Files.isDirectory(folder)) {
      if (Files.exists(folder, LinkOption.NOFOLLOW_LINKS) && !Files.isDirectory(folder)) {
        throw new IOException(
            folder + " is not a folder, nor a link to one. If it is on a volume, mount that.");
      }
      createDurably(parent);
      NodeOwner.createFolders(folder);
      try {
        sync(parent);
      } catch (IOException failure) {
        // Or the next attempt would take it for durable.
        Files.delete(folder);
        throw failure;
      }
    }
  }

  private static void sync(Path folder) throws IOException {
    try (ChannelFile names = new ChannelFile(folder, READ)) {
      names.syncAll();
    }
  }

  @Override
  public DiskFile open(String name) throws IOException {
    Path file = folder.resolve(name);
    if (!followsLinks && !mayBeFile(file)) {
      delete(name);
    }
    NodeOwner.createFile(file);
    return new ChannelFile(file, CREATE, READ, WRITE);
  }

  @Override
  public DiskFile openExisting(String name) throws IOException {
    return new ChannelFile(existing(name), READ, WRITE);
  }

  @Override
  public DiskFile openToRead(String name) throws IOException {
    return new ChannelFile(existing(name), READ);
  }

  private Path existing(String name) throws NoSuchFileException {
    Path file = folder.resolve(name);
    if (!followsLinks && !mayBeFile(file)) {
      throw new NoSuchFileException(file.toString());
    }
    return file;
  }

  @Override
  public List<String> list() throws IOException {
    try (Stream<Path> paths = Files.list(folder)) {
      return paths
          .filter(this::mayBeFile)
          .map(path -> path.getFileName().toString())
          .sorted()
          .toList();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  /** One that cannot be examined must not pass for absent. Whoever opens it is told why. */
  private boolean mayBeFile(Path path) {
    try {
      return (followsLinks || !Files.isSymbolicLink(path))
          && Files.readAttributes(path, BasicFileAttributes.class).isRegularFile();
    } catch (IOException e) {
      return !(e instanceof NoSuchFileException);
    }
  }

  @Override
  public void rename(String from, String to) throws IOException {
    Files.move(folder.resolve(from), folder.resolve(to), StandardCopyOption.ATOMIC_MOVE);
  }

  @Override
  public void delete(String name) throws IOException {
    Files.deleteIfExists(folder.resolve(name));
  }

  @Override
  public void syncFolder() throws IOException {
    sync(folder);
  }

  /** Where the file system keeps no such time, this is that of the last change. */
  @Override
  public long createdNanos(String name) throws IOException {
    return Files.readAttributes(folder.resolve(name), BasicFileAttributes.class)
        .creationTime()
        .to(TimeUnit.NANOSECONDS);
  }

  @Override
  public long modifiedNanos(String name) throws IOException {
    return Files.getLastModifiedTime(folder.resolve(name)).to(TimeUnit.NANOSECONDS);
  }

  @Override
  public long freeBytes() throws IOException {
    return volume.getUsableSpace();
  }

  @Override
  public String toString() {
    return folder.toString();
  }
}
