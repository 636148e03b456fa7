package muster.depot.pouch;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import muster.api.pouch.Homecoming;
import muster.api.pouch.ParcelReply;
import muster.client.outbox.KeptLog;
import muster.client.unit.OfflineAccess;
import muster.client.unit.UnitFolder;
import muster.depot.mirror.Edition;
import muster.depot.mirror.Mirror;
import muster.io.transfer.SignedRoster;
import muster.proof.codec.MalformedException;
import muster.proof.log.Entry;
import muster.proof.log.Run;
import org.jspecify.annotations.Nullable;

/**
 * Takes out of a pouch what has come back for one unit. Damage to one reply costs only that one.
 */
public final class Unpacker {
  /** As {@link OfflineAccess#take}, at whichever program has the unit open. */
  public interface Taker {
    void take(Homecoming brought) throws IOException;
  }

  /**
   * What it found.
   *
   * @param replies how many there were for the unit
   * @param edition the one that it installed, if any
   * @param unused a sentence for each thing that would not do
   */
  public record Unpacked(int replies, @Nullable Edition edition, List<String> unused) {}

  private Unpacker() {}

  /** The branches that any delivery has left in the pouch, unless they are damaged. */
  public static List<Run> rosterIn(Pouch pouch, UnitFolder unit, Consumer<String> warn)
      throws IOException {
    try {
      List<Run> runs = pouch.roster();
      var _ = runs.isEmpty() ? null : SignedRoster.of(unit.roster().cluster(), runs);
      return runs;
    } catch (MalformedException e) {
      warn.accept("The pouch's roster is DAMAGED: " + e.getMessage() + ".");
      return List.of();
    }
  }

  public static Unpacked unpack(Pouch pouch, UnitFolder unit, Taker taker, Mirror mirror)
      throws IOException {
    long id = unit.self().id();
    List<String> unused = new ArrayList<>();
    List<String> names = pouch.replies(id);
    List<ParcelReply> replies = new ArrayList<>();
    Set<String> spent = new HashSet<>();
    boolean twin = false;
    for (String name : names) {
      try {
        ParcelReply reply = pouch.reply(name);
        replies.add(reply);
        if (reply instanceof ParcelReply.RecordsSaved saved) {
          boolean own = mayHaveWritten(unit, saved.receipts().head().entry());
          twin |= !own;
          spent.addAll(own ? Set.of(name) : Set.of());
        }
      } catch (MalformedException e) {
        unused.add("The reply %s is DAMAGED: %s.".formatted(name, e.getMessage()));
        spent.add(name);
      }
    }
    taker.take(
        new Homecoming(
            rosterIn(pouch, unit, unused::add),
            replies.stream().filter(one -> !(one instanceof ParcelReply.NewEdition)).toList()));
    Edition edition = null;
    for (ParcelReply reply : replies) {
      try {
        edition =
            reply instanceof ParcelReply.NewEdition sealed
                ? mirror.take(sealed, unit.readAgain())
                : edition;
      } catch (MalformedException e) {
        unused.add("The pouch's mirror was not taken: " + e.getMessage() + ".");
      }
    }
    if (twin) {
      unused.add(
          "The pouch has receipts for records that this folder lacks, as if the unit was restored or copied. They stay for the other copy.");
    }
    try {
      for (String name : twin ? spent : names) {
        pouch.deleteReply(name);
      }
    } catch (IOException _) {
      // The stick may be read-only, and replies do no harm when they come again.
    }
    return new Unpacked(names.size(), edition, unused);
  }

  /** True also if the outbox no longer keeps the record there. */
  private static boolean mayHaveWritten(UnitFolder unit, Entry head) throws IOException {
    List<Entry> there = new ArrayList<>();
    long size =
        KeptLog.on(unit.disk(), unit.self().id())
            .read(
                Math.max(0, head.size() - 1),
                head.size(),
                (_, _, log) -> there.add(Entry.of(head.unit(), log)));
    return head.size() <= size && (there.isEmpty() || there.contains(head));
  }
}
