package muster.hub.attach;

import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import muster.io.disk.Disk;
import muster.io.disk.FolderDisk;
import muster.proof.cache.BoundedCache;
import muster.protocol.attach.ShareDisk;
import muster.protocol.share.ShareName;
import org.jspecify.annotations.Nullable;

/**
 * Shares as {@code XX/NAME}, by the first byte of the file's hash, and drafts in {@code drafts/}.
 */
public final class ShareFiles implements ShareDisk {
  private static final System.Logger LOG = System.getLogger("muster.attach");
  private static final Pattern NAME =
      Pattern.compile("[0-9a-f]{64}-[0-9a-f]{16}-[0-7][0-9a-f]{7}-[0-9a-f]{16}");
  private static final int MAX_CACHED_NAMES = 100_000;
  private static final int FOLDERS = 256;

  private interface Job<T> {
    T run() throws IOException;
  }

  private final Path root;
  private final Path drafts;
  private final BoundedCache<Integer, NavigableSet<ShareName>> listings =
      new BoundedCache<>(MAX_CACHED_NAMES, names -> names.size() + 1);
  private boolean failing;

  public ShareFiles(Path root) {
    this.root = root;
    this.drafts = root.resolve("drafts");
  }

  @Override
  public List<ShareName> shares(ShareName after, int limit) {
    List<ShareName> names = new ArrayList<>();
    for (int folder = folderOf(after); folder < FOLDERS && names.size() < limit; folder++) {
      listing(folder).tailSet(after, false).stream()
          .limit(limit - names.size())
          .forEach(names::add);
    }
    return names;
  }

  @Override
  public byte @Nullable [] read(ShareName share, long offset, int length) {
    byte[] bytes = read(pathOf(share), offset, length);
    if (bytes != null || Files.notExists(pathOf(share))) {
      list(share, bytes != null);
    }
    return bytes;
  }

  @Override
  public byte @Nullable [] read(String draft, long offset, int length) {
    return read(drafts.resolve(draft), offset, length);
  }

  private byte @Nullable [] read(Path file, long offset, int length) {
    return attempt(() -> {
      try (DataInputStream in = new DataInputStream(Files.newInputStream(file))) {
        byte[] bytes = new byte[length];
        in.skipNBytes(offset);
        in.readFully(bytes);
        return bytes;
      }
    });
  }

  @Override
  public void delete(ShareName share) {
    if (attempt(() -> Files.deleteIfExists(pathOf(share))) != null) {
      list(share, false);
    }
  }

  @Override
  public void delete(String draft) {
    var _ = attempt(() -> Files.deleteIfExists(drafts.resolve(draft)));
  }

  @Override
  public List<String> drafts() {
    return namesIn(drafts).toList();
  }

  @Override
  public long size(String draft) {
    return drafts.resolve(draft).toFile().length();
  }

  @Override
  public boolean append(String draft, byte[] bytes) {
    return attempt(() -> {
      Path file = drafts.resolve(draft);
      if (!Files.exists(file)) {
        FolderDisk.at(drafts).open(draft).close();
      }
      return Files.write(file, bytes, StandardOpenOption.APPEND);
    })
        != null;
  }

  @Override
  public boolean commit(String draft, ShareName share) {
    Path file = pathOf(share);
    failing =
        attempt(() -> {
          try (FileChannel content =
              FileChannel.open(drafts.resolve(draft), StandardOpenOption.WRITE)) {
            content.force(true);
          }
          Disk folder = FolderDisk.at(pathOf(folderOf(share)));
          Files.move(drafts.resolve(draft), file, StandardCopyOption.ATOMIC_MOVE);
          folder.syncFolder();
          return file;
        })
            == null;
    if (failing) {
      // After a failed sync, what is read back says nothing of what is on the disk.
      delete(draft);
      delete(share);
      return false;
    }
    list(share, true);
    return true;
  }

  private NavigableSet<ShareName> listing(int folder) {
    return listings.get(
        folder,
        () ->
            namesIn(pathOf(folder))
                .filter(NAME.asMatchPredicate())
                .map(ShareName::parse)
                .collect(Collectors.toCollection(TreeSet::new)));
  }

  private void list(ShareName share, boolean present) {
    NavigableSet<ShareName> known = listings.get(folderOf(share));
    if (known != null && known.contains(share) != present) {
      NavigableSet<ShareName> names = new TreeSet<>(known);
      boolean _ = present ? names.add(share) : names.remove(share);
      listings.put(folderOf(share), names);
    }
  }

  private static Stream<String> namesIn(Path folder) {
    return Stream.ofNullable(folder.toFile().list()).flatMap(Arrays::stream);
  }

  private static int folderOf(ShareName share) {
    return (int) (share.hash().w0() >>> 56);
  }

  private Path pathOf(int folder) {
    return root.resolve(HexFormat.of().toHexDigits((byte) folder));
  }

  private Path pathOf(ShareName share) {
    return pathOf(folderOf(share)).resolve(share.text());
  }

  private <T> @Nullable T attempt(Job<T> job) {
    try {
      return job.run();
    } catch (NoSuchFileException | EOFException _) {
      return null;
    } catch (IOException e) {
      if (!failing) {
        LOG.log(System.Logger.Level.WARNING, "Cannot use the files of attachments: " + e);
      }
      failing = true;
      return null;
    }
  }
}
