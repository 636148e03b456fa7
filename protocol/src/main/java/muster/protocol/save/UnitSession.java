package muster.protocol.save;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import muster.proof.claim.Standing;
import muster.proof.crypto.Hash;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.RecordProtection;
import muster.proof.log.Run;
import muster.proof.log.Seal;
import muster.proof.merge.NewestReport;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange.ProtectKind;
import muster.proof.tree.Peaks;
import muster.protocol.node.Effect;
import muster.protocol.node.Turn;
import muster.protocol.unit.ProgressClock;
import muster.protocol.view.Holdings;
import muster.protocol.wire.HubMessage;
import muster.protocol.wire.Message;
import muster.protocol.wire.UnitMessage;
import org.jspecify.annotations.Nullable;

/** One connection from a unit. */
final class UnitSession {
  private static final int MAX_STANDINGS = 256;

  /** A unit that keeps to its credit has no more than this held, with its last batch and a fill. */
  private static final int MAX_HELD_BYTES =
      HubMessage.Credit.MAX_BYTES + 2 * UnitMessage.Append.MAX_BYTES;

  /** About what a held message takes beyond its records. */
  private static final int MESSAGE_BYTES = 512;

  /** And a held record beyond its bytes. */
  private static final int RECORD_BYTES = 16;

  /** Memory is short only while slow uploads hold it, so a unit in line waits at least so long. */
  private static final long MEMORY_WAIT_MILLIS = 5_000;

  final long id;
  final long unit;
  private final Turn turn;
  private final RosterUpdates rosterUpdates;
  final UnitShare share;
  private final Deque<Message> held = new ArrayDeque<>(0);
  private long heldBytes;
  private long firstSize = Long.MAX_VALUE;
  private long writtenSize;
  private final ProgressClock progress = new ProgressClock();
  private final Set<Hash> standingsSent = new HashSet<>();

  /**
   * The unit's roster, as far as we know, and other branches shown to it. Empty until its hello.
   */
  List<Entry> rosters = List.of();

  /** This hub's roster at the last hello. Its unit had that before it sent what has come since. */
  @Nullable Roster greetedUnder;

  /** Whether its unit may add this hub's receipt to those of hubs that this one cannot reach. */
  boolean roaming;

  /**
   * How much of the log this hub has said that it holds. The unit sends that again only if asked.
   */
  long shownSize;

  /** The peaks after its last run. */
  @Nullable Peaks peaks;

  /** The newest head that wants receipts and has not had enough. */
  @Nullable Entry waiting;

  /** What {@link UnitMemory} has set aside for it, and it has yet to use. */
  long reservedBytes;

  boolean awaitsMemory;
  PartialRecords.@Nullable Partial partial;
  long savedAtMillis = Long.MIN_VALUE / 2;
  long savedSize;

  /** When its unit was last shown receipts, or began to wait for them. */
  long shownAtMillis;

  long fillAtMillis = Long.MIN_VALUE / 2;
  boolean closed;

  UnitSession(long id, long unit, RosterUpdates rosterUpdates, Turn turn) {
    this.id = id;
    this.unit = unit;
    this.rosterUpdates = rosterUpdates;
    this.turn = turn;
    this.share = new UnitShare(turn.millis());
  }

  /** How long its unit has had to wait for progress, this time or the last. */
  long waitMillis() {
    long millis = Math.max(progress.lastWaitMillis(), turn.millis() - progress.sinceMillis());
    return awaitsMemory ? Math.max(millis, MEMORY_WAIT_MILLIS) : millis;
  }

  void saved(long size) {
    progress.reach(size, turn.millis());
    savedSize = size;
    savedAtMillis = turn.millis();
    shownAtMillis = turn.millis();
  }

  /** Nothing was unsaved until now. */
  void beginsToWait() {
    savedAtMillis = turn.millis();
    shownAtMillis = turn.millis();
  }

  /** Learns from a batch that has just come how much its unit has written. */
  void saw(UnitMessage.Append append) {
    share.saw(append, turn.millis());
    if (append.wantsReceipts()) {
      firstSize = Math.min(firstSize, Math.min(append.run().start(), append.run().end() - 1));
      writtenSize = append.run().end() + append.behind();
    }
    Run run = append.run();
    if (append.wantsReceipts() && !run.records().isEmpty()) {
      progress.owe(run.start(), run.end(), run.byteSize() / run.records().size(), turn.millis());
    }
  }

  /** It may count too few until its first save, since a unit does not say what is saved. */
  long unsavedRecords() {
    return Math.max(0, writtenSize - Math.max(firstSize, savedSize));
  }

  /**
   * Whether its unit may have sent a record of this run before it heard how the kind is now
   * protected. A network can hold such a run for minutes, while the unit encrypts its own copy.
   */
  boolean mayPredateProtection(Run run, Roster now) {
    Roster then = greetedUnder;
    if (then == null || then.protectionChanges().size() == now.protectionChanges().size()) {
      return false;
    }
    // A decision gives away the kinds that it judges.
    return run.records().stream()
        .anyMatch(record ->
            record.kind().equals(NewestReport.DECISION_KIND)
                || !follows(record, then.protection(record.kind()), now.protection(record.kind())));
  }

  private static boolean follows(
      FieldRecord record, @Nullable ProtectKind then, @Nullable ProtectKind now) {
    RecordProtection has = record.details().protection();
    if (now == null || now.equals(then)) {
      return true;
    } else if (has == null || now.key() == null) {
      return has != null && then == null;
    }
    return has.sealing() != null
        && has.sealing().keyId() == now.key().id()
        && (then == null || !now.key().equals(then.key()));
  }

  boolean isBusy() {
    return waiting != null || isKeptWaiting();
  }

  /** Whether this hub is the cause that the unit has no answer. */
  boolean isKeptWaiting() {
    return awaitsMemory || isHolding();
  }

  long heldBytes() {
    return heldBytes;
  }

  /** Drops what is held. The unit still has it. */
  void turnAway(HubMessage.Refused.Cause cause, String text) {
    held.clear();
    heldBytes = 0;
    refuse(cause, text);
  }

  /** Keeps a message until it is admitted. */
  void hold(Message message) {
    if (closed) {
      return;
    }
    held.add(message);
    heldBytes += bytesOf(message);
    if (heldBytes > MAX_HELD_BYTES) {
      turnAway(HubMessage.Refused.Cause.BUSY, "this unit has sent far more than its credit");
    }
  }

  boolean isHolding() {
    return !held.isEmpty();
  }

  Message nextHeld() {
    return held.element();
  }

  Message release() {
    heldBytes -= bytesOf(held.element());
    return held.remove();
  }

  private static int bytesOf(Message message) {
    Run run =
        switch (message) {
          case UnitMessage.Append append -> append.run();
          case UnitMessage.ShowRoster shown -> shown.run();
          default -> null;
        };
    return MESSAGE_BYTES + (run == null ? 0 : run.byteSize() + RECORD_BYTES * run.records().size());
  }

  void send(Message message) {
    if (!closed) {
      turn.emit(new Effect.ToUnit(id, message));
    }
  }

  /** It first says where this hub's roster ends, so that the unit need show only the rest. */
  void refuseForLackOfOrder(Holdings held) {
    Seal seal = Objects.requireNonNull(held.branchWith(held.roster().entry())).seal();
    send(new HubMessage.RosterUpdate(new Run(seal.size(), null, List.of(), seal)));
    refuse(HubMessage.Refused.Cause.BUSY, HubMessage.Refused.LACKS_ORDER.text());
  }

  void refuse(HubMessage.Refused.Cause cause, String text) {
    send(new HubMessage.Refused(cause, text));
    closed = true;
  }

  void introduce(Standing standing) {
    if (standingsSent.size() == MAX_STANDINGS) {
      standingsSent.clear();
    }
    if (standingsSent.add(standing.hash())) {
      send(new Message.StandingBody(standing));
    }
  }

  /** Sends what the unit lacks of the roster, and returns how many bytes that is. */
  long updateRoster(Holdings held) {
    if (rosters.isEmpty()) {
      return 0;
    }
    RosterUpdates.News news = rosterUpdates.after(rosters, held);
    news.updates().forEach(this::send);
    rosters = news.shown();
    return news.updates().stream().mapToLong(update -> update.run().byteSize()).sum();
  }
}
