package muster.client.attach;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import muster.api.secret.FileKey;
import muster.api.secret.HiddenFile;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;
import muster.proof.crypto.RunningHash;
import muster.proof.log.Attachment;
import org.jspecify.annotations.Nullable;

/**
 * Files that wait, encrypted, for a record to name them. Their keys are in memory only, until a
 * protected record takes each into its own ciphertext. Thread-safe.
 */
public final class StagedFiles {
  /** A ciphertext as a record lists it, and what it hides. */
  public record Staged(Attachment stored, HiddenFile hidden) {}

  private final AttachmentFolder folder;

  /** By the hash of the plain file. */
  private final Map<Hash, Deque<Staged>> unclaimed = new HashMap<>();

  private final Map<Hash, Deque<Staged>> claimed = new HashMap<>();

  /** By plain file, the ciphertext that was last saved. */
  private final Map<Hash, Hash> saved = new HashMap<>();

  /** What stands for the ciphertexts of files that were lost before they could be encrypted. */
  private final Set<Attachment> standIns = ConcurrentHashMap.newKeySet();

  StagedFiles(AttachmentFolder folder) {
    this.folder = folder;
  }

  /** Returns the plain file's description. */
  public Attachment add(InputStream in, @Nullable String type) throws IOException {
    Staged staged = encrypt(in, type, FileKey.random());
    put(unclaimed, staged);
    return staged.hidden.plain();
  }

  /**
   * A ciphertext that no other record has, but for its retries, since erasing a record deletes its
   * files.
   *
   * @param key null if any will do
   * @throws RefusedException if that file has not been added
   */
  public Staged claim(Attachment plain, @Nullable FileKey key) throws IOException {
    Staged staged = take(plain);
    if (staged == null) {
      try (InputStream in = openAny(plain)) {
        staged = encrypt(in, null, key == null ? FileKey.random() : key);
      }
      folder.discard(plain);
    } else if (key != null && !key.equals(staged.hidden.key())) {
      staged = encryptAgain(staged, key);
    }
    if (!staged.hidden.plain().hash().equals(plain.hash())
        || staged.stored.size() != plain.size()) {
      throw NotedRecords.noSuchFile(plain);
    }
    staged = new Staged(staged.stored, new HiddenFile(plain, staged.hidden.key()));
    put(claimed, staged);
    return staged;
  }

  public boolean canClaim(Attachment plain) {
    return holds(plain) || folder.countUnclaimed(plain) > 0 || folder.hasSound(plain.hash());
  }

  /** For a plain file that is lost: a ciphertext that is lost too, and has a random hash. */
  public Staged standInFor(Attachment plain) {
    FileKey key = FileKey.random();
    Hash hash = Hash.of(new Encoder().i64(key.high()).i64(key.low()));
    Attachment stored = new Attachment(hash, plain.size(), Attachment.typeOf(null));
    standIns.add(stored);
    return new Staged(stored, new HiddenFile(plain, key));
  }

  boolean isStandIn(Attachment stored) {
    return standIns.contains(stored);
  }

  /** For a record that was not written after all. */
  public synchronized void release(Staged staged) {
    claimed.getOrDefault(staged.hidden.plain().hash(), new ArrayDeque<>()).remove(staged);
    put(unclaimed, staged);
  }

  /** Decrypts that file, if it is only here, since a plain record names it. */
  void reveal(Attachment plain) throws IOException {
    Staged waiting = take(plain);
    Staged staged =
        waiting != null || Files.exists(folder.anyCopy(plain)) ? waiting : find(claimed, plain);
    if (staged != null) {
      try (InputStream in = open(staged)) {
        Attachment _ = folder.add(in, null);
      }
    }
    if (waiting != null) {
      folder.discard(waiting.stored);
    }
  }

  /** Deletes one copy of a file that no record has taken, whether it waits here or in the clear. */
  public void discard(Attachment plain) throws IOException {
    Staged staged = take(plain);
    folder.discard(staged == null ? plain : staged.stored);
  }

  /** Whether a ciphertext of that file is still here, and so is not saved. */
  synchronized boolean holds(Attachment plain) {
    return Stream.of(unclaimed, claimed).anyMatch(files -> find(files, plain) != null);
  }

  synchronized void saved(Attachment stored) {
    claimed.forEach((plain, copies) -> {
      if (copies.stream().anyMatch(each -> each.stored.equals(stored))) {
        saved.put(plain, stored.hash());
      }
    });
  }

  /** Its ciphertext's hash if one has been saved since the unit was opened, or else its own. */
  synchronized Hash savedAs(Attachment plain) {
    return saved.getOrDefault(plain.hash(), plain.hash());
  }

  /** Drops the keys of files that have been saved, erased or given up. */
  synchronized void forget(Predicate<Attachment> gone) {
    for (Map<Hash, Deque<Staged>> files : List.of(unclaimed, claimed)) {
      files
          .values()
          .removeIf(copies -> copies.removeIf(each -> gone.test(each.stored)) && copies.isEmpty());
    }
  }

  private Staged encryptAgain(Staged waiting, FileKey key) throws IOException {
    try (InputStream in = open(waiting)) {
      Staged staged = encrypt(in, null, key);
      folder.discard(waiting.stored);
      return staged;
    } catch (IOException e) {
      put(unclaimed, waiting);
      throw e;
    }
  }

  private Staged encrypt(InputStream in, @Nullable String type, FileKey key) throws IOException {
    RunningHash hash = new RunningHash();
    Attachment stored = folder.add(key.applyTo(hash.watching(in)), null);
    return new Staged(
        stored,
        new HiddenFile(new Attachment(hash.finish(), stored.size(), Attachment.typeOf(type)), key));
  }

  /** Another record may have its ciphertext, or it may have come before its kind was protected. */
  private InputStream openAny(Attachment plain) throws IOException {
    Staged other = find(claimed, plain);
    try {
      return other == null ? Files.newInputStream(folder.anyCopy(plain)) : open(other);
    } catch (NoSuchFileException _) {
      throw NotedRecords.noSuchFile(plain);
    }
  }

  private InputStream open(Staged staged) throws IOException {
    return staged.hidden.key().applyTo(Files.newInputStream(folder.anyCopy(staged.stored)));
  }

  private synchronized @Nullable Staged take(Attachment plain) {
    Staged staged = find(unclaimed, plain);
    unclaimed.computeIfPresent(
        plain.hash(), (_, copies) -> copies.remove(staged) && copies.isEmpty() ? null : copies);
    return staged;
  }

  private synchronized @Nullable Staged find(Map<Hash, Deque<Staged>> files, Attachment plain) {
    Deque<Staged> copies = files.get(plain.hash());
    return copies == null
        ? null
        : copies.stream()
            .filter(each ->
                each.stored.size() == plain.size() && Files.exists(folder.anyCopy(each.stored)))
            .findFirst()
            .orElse(null);
  }

  private synchronized void put(Map<Hash, Deque<Staged>> files, Staged staged) {
    files.computeIfAbsent(staged.hidden.plain().hash(), _ -> new ArrayDeque<>()).add(staged);
  }
}
