package muster.protocol.standing;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import muster.proof.claim.Inventory;
import muster.proof.claim.LossNotice;
import muster.proof.claim.Standing;
import muster.proof.codec.Bytes;
import muster.proof.codec.Decoder;
import muster.proof.crypto.Hash;
import muster.proof.crypto.SigningKey;
import muster.proof.roster.HubInfo;
import muster.proof.roster.Roster;
import muster.protocol.node.HubSetup;
import muster.protocol.node.Turn;
import muster.protocol.replica.Replica;
import muster.protocol.view.Holdings;
import muster.protocol.view.Statement;
import muster.protocol.wire.PreviousRelease;
import org.jspecify.annotations.Nullable;

/**
 * This hub's own history: its runs, its losses, the loss notices that it knows and the epoch in
 * which it is settled. Bad news takes effect at once, and good news only when it is durable.
 */
public final class Identity {
  /** The low bits of a counter, which number the inventories of one generation. */
  private static final int GENERATION_SHIFT = 36;

  private static final long MAX_GENERATION = (1L << (62 - GENERATION_SHIFT)) - 1;

  private final HubSetup setup;
  private final int hub;
  private final Replica replica;
  private final Turn turn;
  private final long boot;
  private final Newcomer newcomer;
  private final NavigableMap<Long, SelfRecord> unsynced = new TreeMap<>();
  private SelfRecord written;
  private SelfRecord durable;

  /** Nothing is signed until this mark is durable. */
  private long silentUntilMark;

  private boolean silent = true;
  private boolean lostInThisRun;
  private boolean yielded;
  private long lastCounter;
  private List<Roster> followedBranches = List.of();
  private @Nullable Roster followed;
  private boolean enrolled = true;
  private boolean sureOfRoster;

  /** Notices of hubs that only another branch of the roster has. */
  private List<LossNotice> foreign = List.of();

  /** Records this start, as the replica's first write. */
  public Identity(HubSetup setup, int hub, Replica replica, Turn turn) {
    this.setup = setup;
    this.hub = hub;
    this.replica = replica;
    this.turn = turn;
    // Of two runs with one key, the higher number gives way, and that should be the newcomer.
    long startSeconds = turn.now().wallMillis() / 1000;
    this.boot = startSeconds << (Integer.SIZE - 1) | (setup.random().nextInt() >>> 1);
    Bytes note = replica.notes().get(SelfRecord.NOTE);
    this.durable = note == null ? SelfRecord.NEW : Decoder.whole(note.toArray(), SelfRecord::read);
    this.written = durable.booted(boot, replica.mark());
    this.newcomer = new Newcomer(replica, note == null);
    if (replica.unsure()) {
      checkDisk();
    } else if (note == null && !setup.firstStart()) {
      lose("its disk is empty");
    } else if (setup.restored()) {
      lose("its disk was restored from a copy");
    } else if (written.lastLoss() != null && written.lastLoss().hub() != hub) {
      lose("its disk is from an enrolment that was undone");
    } else {
      writeBeforeSigning(written);
    }
  }

  /** How many losses of its own a hub's disk knows of. */
  public static long lossesNotedIn(Replica replica) {
    Bytes note = replica.notes().get(SelfRecord.NOTE);
    return note == null ? 0 : Decoder.whole(note.toArray(), SelfRecord::read).ownLosses();
  }

  public int hub() {
    return hub;
  }

  public long boot() {
    return boot;
  }

  public SigningKey key() {
    return setup.key();
  }

  /** Whether the hub may sign receipts and inventories. */
  public boolean maySign() {
    return !silent && !yielded && enrolled;
  }

  /** False if the branch of the roster that enrolled this hub has been abandoned. */
  public boolean isEnrolled() {
    return enrolled;
  }

  /** Whether this run has left the hub's key to another that is running with it. */
  public boolean hasYielded() {
    return yielded;
  }

  public long nextCounter() {
    long first = durable.generation() << GENERATION_SHIFT | PreviousRelease.COUNTER_MARK;
    lastCounter = Math.max(lastCounter, first) + 1;
    return lastCounter;
  }

  /** Takes note of the roster's branches, if they have changed. */
  void follow(Holdings held) {
    if (held.everyRosterBranch().equals(followedBranches)) {
      return;
    }
    Roster roster = held.roster();
    HubInfo self = roster.hubWithKey(key().verifyingKey());
    enrolled = self != null && self.id() == hub;
    sureOfRoster =
        enrolled
            && !held.rosterForked()
            && !held.hasUnlistedOrder()
            && held.everyRosterBranch().stream().noneMatch(roster::undoes);
    if (followed == null || !roster.hasPrefix(followed.entry()) || !foreign.isEmpty()) {
      foreign = written.notices().stream().filter(notice -> !notice.verifies(roster)).toList();
    }
    List<LossNotice> displaced = foreign.stream().filter(n -> roster.hub(n.hub()) != null).toList();
    if (sureOfRoster && !displaced.isEmpty()) {
      write(written.without(displaced));
    }
    followed = roster;
    followedBranches = held.everyRosterBranch();
  }

  /** Whether the roster names this hub, has been chosen, and undoes no other branch. */
  boolean isSureOfRoster() {
    return sureOfRoster;
  }

  /** {@code whole} is false while part of the roster awaits repair, or the disk. */
  Standing standing(Holdings held, boolean whole, List<Long> damaged) {
    newcomer.check(held.roster().quorum());
    boolean lost = written.lost() || durable.lost();
    int settled = lost ? 0 : durable.settledEpochIn(held.roster(), held.everyRosterBranch());
    return new Standing(
        held.roster().entry(),
        sureOfRoster && whole && !newcomer.isWaiting() ? settled : Standing.NO_EPOCH,
        lost,
        durable.without(foreign).notices(),
        damaged);
  }

  /** The earliest epoch whose hubs this one may still need. */
  public int oldestNeededEpoch(Holdings held) {
    return written.lost() ? 0 : durable.settledEpochIn(held.roster(), held.everyRosterBranch());
  }

  /** Takes note of a sync, and says whether the standing may have changed. */
  public boolean synced(long mark) {
    Map.Entry<Long, SelfRecord> newest = unsynced.floorEntry(mark);
    if (newest == null) {
      return false;
    }
    durable = newest.getValue();
    unsynced.headMap(mark, true).clear();
    silent = mark < silentUntilMark;
    return true;
  }

  /** Takes the hub's own inventory as a peer last saw it, or that the peer has seen none. */
  public void greetedBy(int peer, @Nullable Statement shown, Roster roster) {
    if (shown != null) {
      shown(shown, roster);
    }
    newcomer.greetedBy(peer);
    newcomer.check(roster.quorum());
  }

  private void shown(Statement statement, Roster roster) {
    Inventory made = statement.inventory();
    if (made.hub() != hub || made.boot() == boot || !statement.verifies(roster)) {
      return;
    }
    long generation = Math.min(made.counter() >>> GENERATION_SHIFT, MAX_GENERATION);
    learn(statement.standing(), roster);
    if (!written.accountsFor(made, generation)) {
      if (written.precedes(statement.standing())) {
        lose("a peer has an inventory that is newer than its disk", made.boot());
      } else if (written.isUnorderedWith(statement.standing())) {
        markLost(
            written.inDoubtWith(notice(made.boot())),
            "it cannot tell which of two disks that it has had is the later");
      }
    }
    if (generation >= written.generation()) {
      writeBeforeSigning(written.withGeneration(generation + 1));
    }
  }

  /** Inherits the loss notices that another hub lists. */
  public void learn(Standing other, Roster roster) {
    for (LossNotice notice : other.validNotices(roster)) {
      SelfRecord next = written.knowing(notice);
      if (next.notices().size() > written.notices().size()) {
        if (notice.hub() == hub) {
          writeBeforeSigning(next);
          learnedOfOwnLoss(LossNonce.of(notice));
        } else {
          write(next);
        }
      }
    }
  }

  /**
   * A disk that remembers a loss of its own cannot tell whether an unknown one came before that or
   * after, so the notice alone proves nothing there. If it came after, {@link #shown} finds out.
   */
  private void learnedOfOwnLoss(LossNonce loss) {
    if (loss.rival() == boot) {
      // Whoever signed it has seen this run. Answering every time would use up the hub's notices.
      // Only the higher boot number gives way, so two that name each other at once do not both.
      yielded |= lostInThisRun && boot > loss.boot();
      lose("another hub is running with its key", loss.boot());
    } else if (written.lastLoss() == null) {
      lose("a peer knows of a loss that its disk does not", loss.boot());
    }
  }

  /** Marks the hub lost if its store can no longer tell what it held. */
  public void checkDisk() {
    if (replica.unsure()) {
      lose("its disk is damaged beyond knowing what it held");
      replica.clearUnsure();
    }
  }

  /** Marks the hub lost, with a new notice, so that no receipt from before outlives the loss. */
  public void lose(String cause) {
    lose(cause, boot);
  }

  /** As {@link #lose}, for records of units. A hub that is lost already has signed for none. */
  public void loseRecords(String cause) {
    if (!written.isCertainlyLost()) {
      lose(cause);
    }
  }

  /**
   * As {@link #loseRecords}, where the authority has declared the loss. The hub is not lost, and
   * settles afresh like a new one.
   */
  public void loseDeclaredRecords(Roster roster) {
    writeBeforeSigning(written.lostWith(notice(boot)).settledIn(0, roster.entry()));
    turn.warn("this hub has given up damaged records, since the authority has declared the loss");
  }

  private void lose(String cause, long rival) {
    markLost(written.lostWith(notice(rival)), cause);
  }

  private LossNotice notice(long rival) {
    Hash nonce = new LossNonce(boot, rival).toHash(setup.random());
    return LossNotice.sign(setup.cluster(), key(), hub, nonce);
  }

  private void markLost(SelfRecord next, String cause) {
    writeBeforeSigning(next);
    newcomer.end();
    lostInThisRun = true;
    turn.warn("this hub is lost, since " + cause + "; " + outlook());
  }

  private String outlook() {
    if (yielded) {
      return "it has left the cluster to the other, so stop one of the two, and restart this one if"
          + " it stays";
    }
    return written.isFullOf(hub)
        ? "it has been lost too often to count again, so replace it"
        : "it counts again once it has caught up";
  }

  /** The notice that inventories must list to be from after the loss; null if it is not lost. */
  @Nullable LossNotice openLoss() {
    return written.lost() ? written.lastLoss() : null;
  }

  /** Whether a forced change has voided all that this hub has signed for. */
  public boolean hasYetToFollowAForcedChange(Holdings held) {
    return sureOfRoster && !written.lost() && settledEpoch(held) < held.roster().lastForcedEpoch();
  }

  boolean isOnlyInDoubt(Holdings held) {
    return written.isOnlyInDoubtIn(held.roster(), held.everyRosterBranch());
  }

  List<LossNotice> notices() {
    return written.without(foreign).notices();
  }

  int settledEpoch(Holdings held) {
    return written.settledEpochIn(held.roster(), held.everyRosterBranch());
  }

  /** Clears the lost mark, if any, and counts toward that epoch's quorum from the next sync. */
  void settle(int epoch, Roster roster) {
    write(written.settledIn(epoch, roster.entry()));
  }

  private void writeBeforeSigning(SelfRecord next) {
    write(next);
    silentUntilMark = replica.mark();
    silent = true;
  }

  private void write(SelfRecord next) {
    written = next;
    replica.putNote(SelfRecord.NOTE, next.encode());
    unsynced.put(replica.mark(), next);
  }
}
