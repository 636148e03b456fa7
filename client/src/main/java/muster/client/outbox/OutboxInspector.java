package muster.client.outbox;

import java.io.IOException;
import muster.io.disk.Disk;
import muster.proof.crypto.Hash;
import muster.proof.merge.Retries;
import muster.proof.tree.Peaks;
import org.jspecify.annotations.Nullable;

/** Reads from an outbox that this program need not have open. It takes no lock. */
public final class OutboxInspector {
  private static final int MAX_PEEKS = 16;

  /** The sizes of a log that is not open, and its root at {@code queued}. */
  public record Sizes(long queued, long saved, Hash root) {}

  /** The record that first had a request id, by its position and its {@link Retries#digest}. */
  public record FirstUse(long position, long digest) {}

  private OutboxInspector() {}

  /** Looks at an outbox without changing it, even while another process has it open. */
  public static Sizes peek(Disk disk, long unit) throws IOException {
    for (int tries = 1; ; tries++) {
      try {
        Sizes rewritten = UnsentRewrite.underWay(disk);
        if (rewritten != null) {
          return rewritten;
        }
        OutboxRecovery found = OutboxRecovery.of(disk, unit);
        Peaks log = found.end() == null ? Peaks.EMPTY : found.end().log();
        return new Sizes(log.size(), found.saved(), log.root());
      } catch (IOException e) {
        // The writer may have deleted or cut a file under this reader. Real damage stays.
        if (tries == MAX_PEEKS) {
          throw e;
        }
      }
    }
  }

  /**
   * The first use of a request id in an outbox that some program has open, even if that record is
   * no longer kept. It is null if unknown, and may lie in an append that has not ended.
   */
  public static @Nullable FirstUse firstUse(Disk disk, String requestId) throws IOException {
    if (!disk.list().contains(UsedIds.FILE_NAME)) {
      return null;
    }
    try (UsedIds used = new UsedIds(disk)) {
      return used.find(requestId);
    }
  }
}
