package muster.protocol.save;

import java.util.Arrays;
import muster.proof.roster.Quorum;

/** How much of the hubs' disks one unit may take. {@code journal/sharing-the-disks.md} says why. */
public final class RoomRule {
  /** On a small disk an eighth would be gone to the index alone. */
  private static final long AMPLE_BYTES = 128 << 20;

  /** So a unit that has written little is heard even when all the room left is kept back. */
  private static final int MAX_KEPT_BACK_PER_BYTE = 1_024;

  private RoomRule() {}

  /** The room that a unit must leave for the others, once its log takes so much. */
  public static long leftBy(long takenBytes) {
    return Math.max(takenBytes / 8, Math.min(takenBytes / 2, AMPLE_BYTES));
  }

  /** The same while room is kept back for what hubs beyond a partition may have taken. */
  public static long leftBy(long takenBytes, long keptBackBytes) {
    return leftBy(takenBytes) + Math.min(keptBackBytes, MAX_KEPT_BACK_PER_BYTE * takenBytes);
  }

  /**
   * The room that counts, of hubs with these rooms. It is that of the {@code W} roomiest, which can
   * save, or less for the sake of hubs that fall short of those by no more than the allowance. The
   * {@code b} least of those may be lies.
   */
  static long roomOf(long[] rooms, Quorum quorum, long allowanceBytes) {
    Arrays.sort(rooms);
    int saving = Math.max(0, rooms.length - quorum.receipts());
    int least = saving;
    while (least > 0 && rooms[least - 1] >= rooms[saving] - allowanceBytes) {
      least--;
    }
    return rooms[Math.min(saving, Math.max(least, quorum.liars()))];
  }
}
