package muster.hub.attach;

import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import muster.io.disk.Disk;
import muster.io.disk.FolderDisk;
import muster.proof.cache.BoundedCache;
import muster.proof.crypto.Hash;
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
  private static final String NOTE = "hand-over";
  private static final int FOLDERS = 256;

  /** A folder that has changed so lately may change again and keep its time. */
  private static final long COARSEST_TIME_MILLIS = 2_000;

  /**
   * A folder's shares.
   *
   * @param modified they hold while the folder keeps this time, or while the root does if the
   *     folder is {@code absent}
   */
  private record Listed(
      NavigableSet<ShareName> names, boolean absent, @Nullable FileTime modified) {}

  private interface Job<T> {
    T run() throws IOException;
  }

  private interface Step {
    void run() throws IOException;
  }

  /** Opens a folder, after making it if it is absent. */
  interface Folders {
    Disk at(Path folder) throws IOException;
  }

  private final Folders folders;
  private final Path root;
  private final Path drafts;

  /** An empty file beside the folder, which tells a lost folder from one that never had a note. */
  private final Path usedMark;

  /** Another, whose time is when shares were last found gone. */
  private final Path lostMark;

  private final BoundedCache<Integer, Listed> listings =
      new BoundedCache<>(MAX_CACHED_NAMES, listed -> listed.names.size() + 1);

  /** Shares whose names may not survive a power cut, and so must not be signed for. */
  private final Set<ShareName> unsynced = new HashSet<>();

  private final ShareCount count;
  private boolean failing;
  private boolean vanished;
  private boolean counted;

  /** The last that could not be listed. A count begins there, so that it fails early. */
  private int firstToCount;

  public ShareFiles(Path root) {
    this(root, FolderDisk::at);
  }

  ShareFiles(Path root, Folders folders) {
    this.folders = folders;
    this.root = root;
    this.drafts = root.resolve("drafts");
    this.usedMark = root.resolveSibling(root.getFileName() + ".used");
    this.lostMark = root.resolveSibling(root.getFileName() + ".lost");
    this.count = new ShareCount(root, folders);
  }

  @Override
  public Listing shares(ShareName after, Hash lastFile, int limit) {
    List<ShareName> names = new ArrayList<>();
    boolean whole = true;
    FileTime ofRoot = timeOf(root);
    int lastFolder = folderOf(ShareName.before(lastFile));
    for (int folder = folderOf(after); folder <= lastFolder && names.size() < limit; folder++) {
      NavigableSet<ShareName> listing = listing(folder, ofRoot);
      if (listing == null) {
        whole = false;
      } else {
        listing.tailSet(after, false).stream()
            .takeWhile(name -> name.hash().compareTo(lastFile) <= 0)
            .limit(limit - names.size())
            .forEach(names::add);
      }
    }
    return new Listing(names, whole);
  }

  @Override
  public boolean pollVanished() {
    counted = counted || recount();
    boolean found = vanished;
    vanished = false;
    // The old count is the only sign of a loss until the caller has noted it.
    if (!found) {
      tryTo(count::save);
    }
    return found;
  }

  /** False if some folder cannot be listed just now. */
  private boolean recount() {
    FileTime ofRoot = timeOf(root);
    long found = 0;
    for (int step = 0; step < FOLDERS; step++) {
      int folder = (firstToCount + step) % FOLDERS;
      NavigableSet<ShareName> listing = listing(folder, ofRoot);
      if (listing == null) {
        firstToCount = folder;
        return false;
      }
      found += listing.stream().filter(share -> !unsynced.contains(share)).count();
    }
    if (count.recount(found)) {
      noteVanished(root);
    }
    return true;
  }

  @Override
  public long vanishedAtMillis() {
    try {
      return Files.getLastModifiedTime(lostMark).toMillis();
    } catch (IOException e) {
      return e instanceof NoSuchFileException ? Long.MIN_VALUE : Long.MAX_VALUE;
    }
  }

  private void mark(Path file) throws IOException {
    folders.at(file.resolveSibling("")).replace(file.toFile().getName(), new byte[0]);
  }

  private void noteVanished(Path folder) {
    vanished = true;
    tryTo(() -> mark(lostMark));
    warn("shares have gone from " + folder + ", and other hubs will send them again");
  }

  @Override
  public byte @Nullable [] read(ShareName share, long offset, int length) throws IOException {
    try {
      if (unsynced.contains(share)) {
        throw new IOException("its folder could not be synced");
      }
      return read(pathOf(share), offset, length);
    } catch (NoSuchFileException _) {
      return null;
    } catch (EOFException _) {
      return null;
    } catch (IOException e) {
      warn(pathOf(share) + ": " + e);
      throw e;
    }
  }

  @Override
  public byte @Nullable [] read(String draft, long offset, int length) {
    return attempt(() -> read(drafts.resolve(draft), offset, length));
  }

  private static byte[] read(Path file, long offset, int length) throws IOException {
    try (DataInputStream in = new DataInputStream(Files.newInputStream(file))) {
      byte[] bytes = new byte[length];
      in.skipNBytes(offset);
      in.readFully(bytes);
      return bytes;
    }
  }

  @Override
  public boolean delete(ShareName share) {
    if (!Files.notExists(pathOf(share))) {
      // At worst a failure raises a false alarm, which is no reason to keep an erased file.
      tryTo(count::beforeDeleting);
    }
    boolean gone =
        attempt(() -> {
          boolean deleted = Files.deleteIfExists(pathOf(share));
          list(share, false);
          folders.at(pathOf(folderOf(share))).syncFolder();
          return deleted;
        })
            != null;
    if (gone) {
      unsynced.remove(share);
    }
    return gone;
  }

  @Override
  public boolean delete(String draft) {
    return attempt(() -> Files.deleteIfExists(drafts.resolve(draft))) != null;
  }

  @Override
  public @Nullable List<String> drafts() {
    return namesIn(drafts);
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
        folders.at(drafts).open(draft).close();
      }
      return Files.write(file, bytes, StandardOpenOption.APPEND);
    })
        != null;
  }

  @Override
  public boolean commit(String draft, ShareName share) {
    boolean isNew = Files.notExists(pathOf(share));
    boolean synced =
        attempt(() -> {
          try (FileChannel content =
              FileChannel.open(drafts.resolve(draft), StandardOpenOption.WRITE)) {
            content.force(true);
          }
          Disk folder = folders.at(pathOf(folderOf(share)));
          Files.move(drafts.resolve(draft), pathOf(share), StandardCopyOption.ATOMIC_MOVE);
          list(share, true);
          unsynced.add(share);
          folder.syncFolder();
          return unsynced.remove(share);
        })
            != null;
    failing = !synced;
    if (synced && isNew) {
      count.afterAdding();
    }
    if (!synced) {
      // After a failed sync, what is read back says nothing of what is on the disk.
      boolean _ = delete(draft);
    }
    return synced;
  }

  @Override
  public byte @Nullable [] readNote() throws IOException {
    try {
      return Files.readAllBytes(root.resolve(NOTE));
    } catch (NoSuchFileException _) {
      if (!Files.exists(usedMark)) {
        return null;
      }
      tryTo(() -> mark(lostMark));
      return new byte[0];
    }
  }

  @Override
  public boolean writeNote(byte[] note) {
    return attempt(() -> {
      folders.at(root).replace(NOTE, note);
      if (!Files.exists(usedMark)) {
        mark(usedMark);
      }
      return note;
    })
        != null;
  }

  /** Null if it cannot be listed just now. */
  private @Nullable NavigableSet<ShareName> listing(int folder, @Nullable FileTime ofRoot) {
    Listed known = listings.get(folder);
    if (known != null
        && known.modified != null
        && known.modified.equals(known.absent ? ofRoot : timeOf(pathOf(folder)))) {
      return known.names;
    }
    boolean absent = Files.notExists(pathOf(folder));
    FileTime modified = absent ? ofRoot : timeOf(pathOf(folder));
    boolean settled =
        modified != null && System.currentTimeMillis() - modified.toMillis() > COARSEST_TIME_MILLIS;
    List<String> texts = namesIn(pathOf(folder));
    if (texts == null) {
      return null;
    }
    NavigableSet<ShareName> names =
        texts.stream()
            .filter(NAME.asMatchPredicate())
            .map(ShareName::parse)
            .collect(Collectors.toCollection(TreeSet::new));
    if (known != null && !names.containsAll(known.names)) {
      noteVanished(pathOf(folder));
      counted = false;
    }
    listings.put(folder, new Listed(names, absent, settled ? modified : null));
    return names;
  }

  private @Nullable FileTime timeOf(Path folder) {
    return attempt(() -> Files.getLastModifiedTime(folder));
  }

  /** Notes a change that this hub has made itself. */
  private void list(ShareName share, boolean present) {
    Listed known = listings.get(folderOf(share));
    NavigableSet<ShareName> names = known == null ? new TreeSet<>() : new TreeSet<>(known.names);
    boolean _ = present ? names.add(share) : names.remove(share);
    listings.put(folderOf(share), new Listed(names, false, null));
  }

  private @Nullable List<String> namesIn(Path folder) {
    return attempt(() -> {
      try (Stream<Path> paths = Files.list(folder)) {
        return paths.map(path -> path.getFileName().toString()).toList();
      } catch (NoSuchFileException _) {
        return List.of();
      } catch (UncheckedIOException e) {
        throw e.getCause();
      }
    });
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

  private void tryTo(Step step) {
    var _ =
        attempt(() -> {
          step.run();
          return step;
        });
  }

  private <T> @Nullable T attempt(Job<T> job) {
    try {
      return job.run();
    } catch (NoSuchFileException | EOFException _) {
      return null;
    } catch (IOException e) {
      warn(e.toString());
      return null;
    }
  }

  private void warn(String problem) {
    if (!failing) {
      LOG.log(System.Logger.Level.WARNING, "Cannot use the files of attachments: " + problem);
    }
    failing = true;
  }
}
