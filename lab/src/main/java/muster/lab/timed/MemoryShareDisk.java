package muster.lab.timed;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import muster.proof.crypto.Hash;
import muster.protocol.attach.ShareDisk;
import muster.protocol.share.ShareName;
import org.jspecify.annotations.Nullable;

/** A hub's shares and drafts, in memory. */
public final class MemoryShareDisk implements ShareDisk {
  final TreeMap<ShareName, byte[]> shares = new TreeMap<>();
  final TreeMap<String, byte[]> drafts = new TreeMap<>();
  byte @Nullable [] note;
  boolean readsFail;
  boolean listingsFail;

  /** As with a bad sector, which a new note mends. */
  boolean noteIsUnreadable;

  boolean writesFail;
  long bytesRead;
  private boolean vanished;

  public void setFailing(boolean reads, boolean listings, boolean writes) {
    readsFail = reads;
    listingsFail = listings;
    writesFail = writes;
  }

  /** Whatever errors the disk gives. */
  public boolean has(ShareName share) {
    return shares.containsKey(share);
  }

  /** As if somebody deleted the files while the hub ran. */
  void deleteSharesFromOutside() {
    vanished |= !shares.isEmpty();
    shares.clear();
  }

  @Override
  public boolean pollVanished() {
    boolean found = vanished;
    vanished = false;
    return found;
  }

  /** Drafts lose their ends, or have zeros there. */
  public void cutPower(RandomGenerator random) {
    drafts.replaceAll((_, bytes) -> {
      byte[] start = Arrays.copyOf(bytes, random.nextInt(bytes.length + 1));
      return random.nextBoolean() ? start : Arrays.copyOf(start, bytes.length);
    });
  }

  @Override
  public Listing shares(ShareName after, Hash lastFile, int limit) {
    return new Listing(
        shares.tailMap(after, false).keySet().stream()
            .takeWhile(name -> name.hash().compareTo(lastFile) <= 0)
            .limit(listingsFail ? 0 : limit)
            .toList(),
        !listingsFail);
  }

  @Override
  public byte @Nullable [] read(ShareName share, long offset, int length) throws IOException {
    // A file opens although its sectors cannot be read.
    if (readsFail && length > 0 && shares.containsKey(share)) {
      throw new IOException("Input/output error");
    }
    bytesRead += length;
    return part(shares.get(share), offset, length);
  }

  @Override
  public byte @Nullable [] read(String draft, long offset, int length) {
    return readsFail ? null : part(drafts.get(draft), offset, length);
  }

  @Override
  public boolean delete(ShareName share) {
    return write(() -> shares.remove(share));
  }

  @Override
  public boolean delete(String draft) {
    return write(() -> drafts.remove(draft));
  }

  @Override
  public @Nullable List<String> drafts() {
    return listingsFail ? null : List.copyOf(drafts.keySet());
  }

  @Override
  public long size(String draft) {
    return drafts.getOrDefault(draft, new byte[0]).length;
  }

  @Override
  public boolean append(String draft, byte[] bytes) {
    return write(() ->
        drafts.merge(
            draft,
            bytes.clone(),
            (old, more) ->
                ByteBuffer.allocate(old.length + more.length).put(old).put(more).array()));
  }

  @Override
  public boolean commit(String draft, ShareName share) {
    return write(() -> shares.put(share, Objects.requireNonNull(drafts.remove(draft))));
  }

  @Override
  public byte @Nullable [] readNote() throws IOException {
    if ((readsFail || noteIsUnreadable) && note != null) {
      throw new IOException("Input/output error");
    }
    return note;
  }

  @Override
  public boolean writeNote(byte[] next) {
    return write(() -> {
      note = next.clone();
      noteIsUnreadable = false;
    });
  }

  private boolean write(Runnable change) {
    if (!writesFail) {
      change.run();
    }
    return !writesFail;
  }

  private static byte @Nullable [] part(byte @Nullable [] bytes, long offset, int length) {
    return bytes == null || offset + length > bytes.length
        ? null
        : Arrays.copyOfRange(bytes, (int) offset, (int) offset + length);
  }
}
