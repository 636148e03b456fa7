package muster.protocol.attach;

import java.util.List;
import muster.protocol.share.ShareName;
import org.jspecify.annotations.Nullable;

/**
 * A hub's files of attachments. A <i>share</i> is synced and never changes. A <i>draft</i> is not
 * synced, and may hold anything after a power cut. No call throws.
 */
public interface ShareDisk {
  /** Up to so many names that sort after one, in order. */
  List<ShareName> shares(ShareName after, int limit);

  /** Null unless all of those bytes can be read. */
  byte @Nullable [] read(ShareName share, long offset, int length);

  byte @Nullable [] read(String draft, long offset, int length);

  void delete(ShareName share);

  void delete(String draft);

  List<String> drafts();

  /** It is 0 for a draft that is not there. */
  long size(String draft);

  /** False if it fails, which may leave some of the bytes. */
  boolean append(String draft, byte[] bytes);

  /** Makes a draft a share, and says whether that will survive a power cut. */
  boolean commit(String draft, ShareName share);
}
