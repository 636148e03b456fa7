package muster.protocol.attach;

import java.io.IOException;
import java.util.List;
import muster.proof.crypto.Hash;
import muster.protocol.share.ShareName;
import org.jspecify.annotations.Nullable;

/**
 * A hub's files of attachments. A <i>share</i> is synced and never changes. A <i>draft</i> is not
 * synced, may hold anything after a power cut, and is never the only copy of anything saved.
 */
public interface ShareDisk {
  /** Names in order. It is not {@code whole} if an error may have hidden some. */
  record Listing(List<ShareName> names, boolean whole) {}

  /** Up to so many names that sort after one. */
  default Listing shares(ShareName after, int limit) {
    return shares(after, new Hash(-1, -1, -1, -1), limit);
  }

  /** The same, as far as the last name of one file. */
  Listing shares(ShareName after, Hash lastFile, int limit);

  /**
   * Whether, since the last call, a share has been found gone that this hub did not delete. It may
   * have gone before the start.
   */
  boolean pollVanished();

  /** When that last happened, by the wall clock, or the least value. It is safe on any thread. */
  default long vanishedAtMillis() {
    return Long.MIN_VALUE;
  }

  /**
   * Null if the share is not there, or ends before those bytes do.
   *
   * @throws IOException if that cannot be told
   */
  byte @Nullable [] read(ShareName share, long offset, int length) throws IOException;

  /** Null unless all of those bytes can be read. */
  byte @Nullable [] read(String draft, long offset, int length);

  /** Says whether it is gone for good. */
  boolean delete(ShareName share);

  /** Says whether it is gone. */
  boolean delete(String draft);

  /** Null if they cannot be listed. */
  @Nullable List<String> drafts();

  /** It is 0 for a draft that is not there. */
  long size(String draft);

  /** False if it fails, which may leave some of the bytes. */
  boolean append(String draft, byte[] bytes);

  /**
   * Makes a draft a share, in place of any of that name, and says whether that will survive a power
   * cut.
   */
  boolean commit(String draft, ShareName share);

  /**
   * The hub's note on hand-overs. Null if it has never written one. A note that has been lost is
   * empty.
   *
   * @throws IOException if that cannot be told
   */
  byte @Nullable [] readNote() throws IOException;

  /** Says whether it will survive a power cut. If not, the old note may. */
  boolean writeNote(byte[] note);
}
