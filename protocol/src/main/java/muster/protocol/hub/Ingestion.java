package muster.protocol.hub;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import muster.proof.log.Run;
import muster.proof.log.UnitId;
import muster.protocol.intake.Intake;
import muster.protocol.intake.LogsOnDisk;
import muster.protocol.node.Effect;
import muster.protocol.node.Turn;
import org.jspecify.annotations.Nullable;

/** Takes runs that are brought by hand, and answers for each once it is durable. */
final class Ingestion {
  private static final String NOT_YET_STORED =
      "the hub's disk takes no writes, though the hub will store and spread the change if it mends";

  private record Unsynced(long mark, long unit, Effect.Ingested done) {}

  private final LogsOnDisk onDisk;
  private final Intake intake;
  private final Turn turn;
  private final Deque<Unsynced> unsynced = new ArrayDeque<>();

  Ingestion(LogsOnDisk onDisk, Intake intake, Turn turn) {
    this.onDisk = onDisk;
    this.intake = intake;
    this.turn = turn;
  }

  void take(long ticket, Run run) {
    long before = intake.addedRecords() + intake.mendedRecords();
    String refusal =
        intake.room().hasRoomFor(run.unit())
            ? refusal(run)
            : "the hub's disk is full or far behind";
    if (refusal != null) {
      turn.emit(new Effect.Ingested(ticket, 0, refusal));
    } else {
      // Runs that waited for this one are stored with it.
      long stored = intake.addedRecords() + intake.mendedRecords() - before;
      long fresh = Math.min(stored, run.records().size());
      unsynced.add(
          new Unsynced(intake.mark(), run.unit(), new Effect.Ingested(ticket, fresh, null)));
      synced();
    }
  }

  void synced() {
    while (!unsynced.isEmpty() && unsynced.getFirst().mark() <= onDisk.syncedMark()) {
      turn.emit(unsynced.removeFirst().done());
    }
  }

  /** The roster is taken whatever the state of the disk, so nobody may be left to wait for it. */
  void stalled() {
    for (Iterator<Unsynced> each = unsynced.iterator(); each.hasNext(); ) {
      Unsynced run = each.next();
      if (run.unit() == UnitId.ROSTER) {
        each.remove();
        turn.emit(new Effect.Ingested(run.done().ticket(), 0, NOT_YET_STORED));
      }
    }
  }

  private @Nullable String refusal(Run run) {
    return switch (intake.take(run)) {
      case ADDED, HELD -> null;
      case GAP -> "the hub lacks the records before position " + run.start() + " of that log";
      case MISMATCH, FORK_REFUSED -> "the records do not follow from any that the hub holds";
      case OUTRANKED -> "the key that signed that roster has been replaced";
      case TOO_NEW -> "the records need a release that the hub's roster has yet to turn on";
      case KEYLESS -> "a record lacks its key, and no order on the hub's roster erases it";
      case UNSIGNED -> "the records are not signed by a unit on the hub's roster";
    };
  }
}
