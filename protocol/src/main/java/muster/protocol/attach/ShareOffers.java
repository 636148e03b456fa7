package muster.protocol.attach;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import muster.proof.codec.Decoder;
import muster.protocol.share.Attached;
import muster.protocol.share.Coding;
import muster.protocol.share.Keepers;
import muster.protocol.wire.AttachmentMessage.AskRoom;
import muster.protocol.wire.AttachmentMessage.KeepShare;
import muster.protocol.wire.AttachmentMessage.KeepShare.Purpose;

/** Offers hubs their shares, and remembers which have no more room for a unit's new files. */
final class ShareOffers {
  /** The answer of a hub that has room for a share, but only beyond its unit's part of the disk. */
  static final int OVER_LIMIT = 1;

  private static final int KEPT = -1;

  /** Why a share is offered. */
  enum Reason {
    UPLOAD,
    INGEST,
    /** The file is saved without it. */
    SPARE,
    /** The file was spread before, and is not saved without it. */
    NEEDED;

    boolean isRepair() {
      return this == SPARE || this == NEEDED;
    }

    boolean passesLimit() {
      return this == INGEST || this == NEEDED;
    }
  }

  private final ShareContext context;
  private final Map<Long, Set<Integer>> fullByUnit = new HashMap<>();

  ShareOffers(ShareContext context) {
    this.context = context;
  }

  static long patienceMillis(Coding coding) {
    return ShareContext.BULK_MILLIS * (coding.stripes() + 1);
  }

  /** Tells whether the hub says that it has the share. */
  void offer(int hub, Coding coding, Reason reason, Consumer<Boolean> then) {
    ask(
        hub,
        coding,
        reason.isRepair() ? Purpose.REPAIR : Purpose.NEW,
        then,
        () -> {
          fullByUnit.computeIfAbsent(coding.attached().unit(), _ -> new TreeSet<>()).add(hub);
          if (reason.passesLimit()) {
            ask(hub, coding, Purpose.RESTORE, then, () -> then.accept(false));
          } else {
            then.accept(false);
          }
        });
  }

  /**
   * Whether enough hubs may have room for a new file. If not, they are asked again for the next
   * try. An upload that stuck halfway would look like a saved file that has lost shares, and be
   * mended.
   */
  boolean enoughAdmit(Attached attached) {
    Set<Integer> full = fullByUnit.getOrDefault(attached.unit(), Set.of());
    Keepers keepers = Keepers.of(context.roster, context.roster.quorum().epoch());
    List<Integer> inReach = keepers.hubs().stream().filter(context::reaches).toList();
    List<Integer> refusing = inReach.stream().filter(full::contains).toList();
    if (refusing.isEmpty() || inReach.size() - refusing.size() >= keepers.receipts()) {
      return true;
    }
    long bytes = OwnShares.diskBytes(attached.file().size(), keepers.needed());
    for (int hub : refusing) {
      context.ask(
          hub,
          id -> new AskRoom(id, attached.unit(), bytes),
          ShareContext.PROMPT_MILLIS,
          _ -> true,
          hasRoom -> {
            if (hasRoom != null) {
              full.remove(hub);
            }
          });
    }
    return false;
  }

  private void ask(
      int hub, Coding coding, Purpose purpose, Consumer<Boolean> then, Runnable overLimit) {
    context.ask(
        hub,
        id -> new KeepShare(id, coding, purpose),
        patienceMillis(coding),
        (Decoder in) -> in.remaining() == 0 ? KEPT : in.u8(),
        answer -> {
          if (answer != null && answer == OVER_LIMIT) {
            overLimit.run();
          } else {
            then.accept(answer != null && answer == KEPT);
          }
        });
  }
}
