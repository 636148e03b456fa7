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
import muster.protocol.share.ShareName;
import muster.protocol.wire.AttachmentMessage.AskRoom;
import muster.protocol.wire.AttachmentMessage.KeepShare;
import muster.protocol.wire.AttachmentMessage.KeepShare.Purpose;
import muster.protocol.wire.AttachmentMessage.SendColumn;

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

  private record Offered(int hub, ShareName name) {}

  private record Reading(Coding coding, LinkTurns.Turn turn) {}

  private final ShareContext context;
  private final Map<Offered, Reading> readings = new HashMap<>();
  private final Map<Long, Set<Integer>> fullByUnit = new HashMap<>();

  ShareOffers(ShareContext context) {
    this.context = context;
  }

  /**
   * Tells whether the hub says that it has the share. False, and nothing is called, if the uplink
   * has no room for it yet.
   */
  boolean offer(int hub, Coding coding, Reason reason, Consumer<Boolean> then) {
    LinkTurns.Turn turn = context.uplink.take(hub, coding.shareBytes(), reason.isRepair());
    if (turn == null) {
      return false;
    }
    Offered offered = new Offered(hub, coding.name());
    Reading reading = new Reading(coding, turn);
    readings.put(offered, reading);
    Consumer<Boolean> end =
        kept -> {
          readings.remove(offered, reading);
          turn.end(kept);
          then.accept(kept);
        };
    ask(
        hub,
        reading,
        reason.isRepair() ? Purpose.REPAIR : Purpose.NEW,
        end,
        () -> {
          fullByUnit.computeIfAbsent(coding.attached().unit(), _ -> new TreeSet<>()).add(hub);
          if (reason.passesLimit()) {
            ask(hub, reading, Purpose.RESTORE, end, () -> end.accept(false));
          } else {
            end.accept(false);
          }
        });
    return true;
  }

  /**
   * A hub that asks for a piece of the share that it was offered has all before that. False if the
   * uplink has no room for it after all.
   */
  boolean mayRead(int hub, SendColumn piece) {
    Reading reading = readings.get(new Offered(hub, piece.name()));
    if (reading != null) {
      reading.turn.reach(reading.coding.shareOffset(piece.stripe()) + piece.offset());
    }
    return reading == null || !reading.turn.givesWay();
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
      int hub, Reading reading, Purpose purpose, Consumer<Boolean> then, Runnable overLimit) {
    var _ =
        context.askForWork(
            hub,
            id -> new KeepShare(id, reading.coding, purpose),
            reading.turn,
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
