package muster.lab.timed;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import muster.protocol.attach.ShareDisk;
import muster.protocol.share.ShareName;
import org.jspecify.annotations.Nullable;

/** A hub's shares and drafts, in memory. */
final class MemoryShareDisk implements ShareDisk {
  final TreeMap<ShareName, byte[]> shares = new TreeMap<>();
  final TreeMap<String, byte[]> drafts = new TreeMap<>();

  /** Drafts lose their ends, or have zeros there. */
  void cutPower(RandomGenerator random) {
    drafts.replaceAll((_, bytes) -> {
      byte[] start = Arrays.copyOf(bytes, random.nextInt(bytes.length + 1));
      return random.nextBoolean() ? start : Arrays.copyOf(start, bytes.length);
    });
  }

  @Override
  public List<ShareName> shares(ShareName after, int limit) {
    return shares.tailMap(after, false).keySet().stream().limit(limit).toList();
  }

  @Override
  public byte @Nullable [] read(ShareName share, long offset, int length) {
    return part(shares.get(share), offset, length);
  }

  @Override
  public byte @Nullable [] read(String draft, long offset, int length) {
    return part(drafts.get(draft), offset, length);
  }

  @Override
  public void delete(ShareName share) {
    shares.remove(share);
  }

  @Override
  public void delete(String draft) {
    drafts.remove(draft);
  }

  @Override
  public List<String> drafts() {
    return List.copyOf(drafts.keySet());
  }

  @Override
  public long size(String draft) {
    return drafts.getOrDefault(draft, new byte[0]).length;
  }

  @Override
  public boolean append(String draft, byte[] bytes) {
    drafts.merge(
        draft,
        bytes.clone(),
        (old, more) -> ByteBuffer.allocate(old.length + more.length).put(old).put(more).array());
    return true;
  }

  @Override
  public boolean commit(String draft, ShareName share) {
    shares.put(share, Objects.requireNonNull(drafts.remove(draft)));
    return true;
  }

  private static byte @Nullable [] part(byte @Nullable [] bytes, long offset, int length) {
    return bytes == null || offset + length > bytes.length
        ? null
        : Arrays.copyOfRange(bytes, (int) offset, (int) offset + length);
  }
}
