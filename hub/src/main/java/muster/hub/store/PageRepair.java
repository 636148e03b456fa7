package muster.hub.store;

import java.io.IOException;
import java.util.function.Predicate;
import muster.proof.crypto.Hash;
import muster.protocol.replica.DamagedException;

/**
 * Mends the tree file while the store runs, from its parity, or else by replaying the segments from
 * their start. Whoever needs a damaged page waits for that; everyone else goes on.
 */
record PageRepair(PageFile file, PageParity parity, SegmentFiles segments, RecordReader reader) {
  static final String BEYOND_REPAIR =
      "the store's tree file and segments are both damaged; restart the hub, which rebuilds the"
          + " store from what is readable";

  /** A page that was asked for and is unreadable, or is not the one that its parent names. */
  TreePage recover(long number, Hash root) {
    return mend(number, page -> page.root().equals(root));
  }

  /** A page that fails its checksum. If the replay goes astray, its first reader will notice. */
  void recover(long number) {
    mend(number, _ -> true);
  }

  private synchronized TreePage mend(long number, Predicate<TreePage> right) {
    TreePage page = file.getSurely(number);
    if (!file.abandoned() && (page == null || !right.test(page))) {
      TreePage recovered = parity.recover(number);
      if (recovered != null && right.test(recovered)) {
        file.put(number, recovered);
      } else {
        replayAll(number, right);
      }
      page = file.getSurely(number);
    }
    if (page == null || !right.test(page)) {
      throw giveUp();
    }
    return page;
  }

  private void replayAll(long wanted, Predicate<TreePage> right) {
    long pages = file.syncedCount();
    Mender mender = new Mender(wanted, right);
    try {
      Replay replay =
          new Replay(
              segments,
              new LogBranches(mender, reader),
              new Contents(),
              null,
              Replay.Skips.IGNORED);
      long end = segments.end();
      while (mender.count < pages && replay.address() < end) {
        replay.step(end);
        Replay.spill(file, pages);
      }
    } catch (IOException failure) {
      throw new DamagedException("the store's tree file cannot be mended: " + failure.getMessage());
    }
  }

  private DamagedException giveUp() {
    DamagedException beyondRepair = new DamagedException(BEYOND_REPAIR);
    try {
      file.abandon();
    } catch (IOException failure) {
      beyondRepair.addSuppressed(failure);
    }
    return beyondRepair;
  }

  /** Takes each page again as the replay fills it, and keeps those that the file needs. */
  private final class Mender implements Pages {
    private final long wanted;
    private final Predicate<TreePage> right;
    private long count;

    Mender(long wanted, Predicate<TreePage> right) {
      this.wanted = wanted;
      this.right = right;
    }

    @Override
    public long add(TreePage page) {
      if (count == wanted ? right.test(page) : count < file.syncedCount() && !file.intact(count)) {
        file.put(count, page);
      }
      return count++;
    }

    @Override
    public TreePage get(long number, Hash root) {
      TreePage page = file.getSurely(number);
      if (page == null || !page.root().equals(root)) {
        throw giveUp();
      }
      return page;
    }
  }
}
