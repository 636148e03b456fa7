package muster.protocol.intake;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Head;
import muster.proof.log.Run;
import muster.proof.log.UnitId;
import muster.proof.roster.ReleaseLevel;
import muster.protocol.Moment;
import muster.protocol.node.Turn;
import muster.protocol.replica.Branch;
import muster.protocol.replica.Damage;
import muster.protocol.replica.Replica;
import muster.protocol.view.Heard;
import muster.protocol.view.Holdings;
import muster.protocol.wire.HubMessage;
import org.jspecify.annotations.Nullable;

/**
 * Hashes runs to their heads, and adds what is new to the replica. A head's signature is checked
 * first, unless its run can join the {@link UncheckedRuns}.
 */
public final class Intake {
  /** About 10,000 records a second, and a quarter of the least that a peer allows this hub. */
  private static final int KEPT_PUSH_PERCENT = 2;

  /** The records {@code [from, to)} of some log. */
  public record Span(long from, long to) {}

  private final Replica replica;
  private final LogsOnDisk onDisk;
  private final ReorderBuffer reorderBuffer;
  private final KeptRuns kept;
  private final Listing listing;
  private final UncheckedRuns unchecked;
  private final Turn turn;
  private final WriteRoom room;
  private final HeardUnits heard;
  private final Map<Long, WorkShare> keptShares = new HashMap<>();
  private final LogBytes logBytes;
  private long addedBytes;
  private long acceptedBytes;
  private long repeatedBytes;
  private long addedRecords;
  private long mendedRecords;
  private long wastedMicros;

  public Intake(Replica replica, LogsOnDisk onDisk, Turn turn) {
    this.replica = replica;
    this.onDisk = onDisk;
    this.turn = turn;
    this.logBytes = new LogBytes(onDisk);
    this.reorderBuffer = new ReorderBuffer(turn);
    this.kept = new KeptRuns(replica, onDisk, turn);
    this.listing = new Listing(onDisk);
    this.room = new WriteRoom(replica);
    this.heard = new HeardUnits(onDisk, turn);
    this.unchecked = new UncheckedRuns(onDisk, turn, heard::note);
  }

  UncheckedRuns unchecked() {
    return unchecked;
  }

  /** Checks a log's heads now, for someone who needs all of it. */
  public void settle(long unit) {
    wastedMicros += unchecked.settle(unit) ? Costs.SIGNATURE : 0;
  }

  /** What the hub signs for, which depends on how its records came. */
  public Listing listing() {
    return listing;
  }

  public LogBytes logBytes() {
    return logBytes;
  }

  public WriteRoom room() {
    return room;
  }

  public HeardUnits heard() {
    return heard;
  }

  /** The mark that must be synced for all that has been taken so far to be durable. */
  public long mark() {
    return replica.mark();
  }

  public long addedBytes() {
    return addedBytes;
  }

  /** The part of that which came straight from units. */
  public long acceptedBytes() {
    return acceptedBytes;
  }

  /** Of records that came although the replica had them. */
  public long repeatedBytes() {
    return repeatedBytes;
  }

  public long addedRecords() {
    return addedRecords;
  }

  public long mendedRecords() {
    return mendedRecords;
  }

  /** The {@link Costs} so far of the runs and heads that brought nothing new. */
  public long wastedMicros() {
    return wastedMicros;
  }

  public long keptBytes() {
    return kept.bytes();
  }

  /** Takes a run that a peer pushed. One that is early waits for those before it. */
  public void push(Run run) {
    if (addOrPark(run, true)) {
      return;
    }
    // A run that cannot be taken still shows that its unit is alive.
    Heard last = heard.last(run.unit());
    if (last == null || !last.isRecent(turn.now())) {
      overhear(run.head(), turn.now());
    }
  }

  /**
   * Takes a head that a peer passed on at that time, and returns the {@link Costs} that it wasted.
   */
  public long overhear(Head head, Moment at) {
    long micros = heard.overhear(head, at) ? 0 : Costs.SIGNATURE;
    wastedMicros += micros;
    return micros;
  }

  /** As {@link #push}, for a run that may be of any age, and so is no news of its unit. */
  public void pushOld(Run run) {
    addOrPark(run, false);
  }

  /** Takes a run that was brought by hand, on any number of branches. It may mend damage. */
  public Outcome take(Run run) {
    return take(run, _ -> true);
  }

  /**
   * Takes a run that was pulled, which may also mend damage.
   *
   * @param pastLimit whether to take a run that ends at this entry, although its log has too many
   *     branches
   */
  public Outcome take(Run run, Predicate<Entry> pastLimit) {
    listing.fromElsewhere(run);
    mend(run);
    Outcome refusal = refusal(run);
    if (refusal != null) {
      return refusal;
    }
    Outcome outcome = add(run, pastLimit);
    if (outcome == Outcome.GAP) {
      reorderBuffer.park(run, true);
    }
    return outcome;
  }

  /**
   * Takes a run from its own unit, after {@link HeardUnits#hear} of its head. It has its peaks, so
   * it can be checked and kept even beyond a gap.
   *
   * @return {@code GAP} if it is kept beyond a gap, and null if its unit has too many gaps
   */
  public @Nullable Outcome accept(Run run) {
    Outcome refusal = refusal(run);
    if (refusal != null) {
      return refusal;
    }
    settle(run.unit());
    long sizeBefore = onDisk.writtenSize(run.unit());
    long bytesBefore = addedBytes;
    Outcome outcome = addOrKeep(run);
    acceptedBytes += addedBytes - bytesBefore;
    if (outcome == Outcome.ADDED || outcome == Outcome.GAP) {
      listing.fromUnit(run, sizeBefore);
    }
    return outcome;
  }

  private @Nullable Outcome addOrKeep(Run run) {
    long wastedBefore = wastedMicros;
    Outcome outcome = addUnasked(run);
    if (outcome != Outcome.GAP && outcome != Outcome.MISMATCH) {
      return outcome;
    }
    if (run.sealedAfter(Objects.requireNonNull(run.before())) == null) {
      return Outcome.MISMATCH;
    }
    if (outcome == Outcome.MISMATCH
        && isPastLimit(run.unit(), onDisk.written(run.unit()).size() + 1)) {
      return Outcome.FORK_REFUSED;
    }
    long keptBefore = kept.bytes();
    if (!kept.keep(run)) {
      return null;
    }
    if (kept.bytes() != keptBefore) {
      wastedMicros = wastedBefore;
      logBytes.add(run.unit(), Math.max(0, kept.bytes() - keptBefore));
    }
    return Outcome.GAP;
  }

  /**
   * Whether a run that is kept beyond a gap may be pushed. It may fit nowhere, and peers charge
   * that to this hub, so each unit may send them only a little of it. A rival of another kept run
   * stays here, or each peer would choose other branches than this hub will.
   */
  public boolean mayPushKept(Run run) {
    for (RunChain chain : kept.of(run.unit())) {
      if (chain.base().size() <= run.start()
          && run.end() <= chain.tip().size()
          && !chain.tip().equals(run.head().entry())) {
        return false;
      }
    }
    return affordsPush(run);
  }

  /** The kept run that has this record, if it has no rival and the unit's share allows a push. */
  public @Nullable Run keptToPush(long unit, long position) {
    Run run = kept.soleRunAt(unit, position);
    return run != null && affordsPush(run) ? run : null;
  }

  private boolean affordsPush(Run run) {
    WorkShare share =
        keptShares.computeIfAbsent(run.unit(), _ -> new WorkShare(KEPT_PUSH_PERCENT, turn));
    long costMicros = Costs.ofTrying(run, onDisk.written(run.unit()).size());
    boolean affordable = share.affords(costMicros);
    share.charge(affordable ? costMicros : 0);
    return affordable;
  }

  /** Lets go of runs that were kept beyond a gap, once enough other hubs hold the last of them. */
  public void saved(Entry entry) {
    kept.release(entry);
  }

  /** What has been accepted from a unit beyond a gap, in order of start. It may be unsynced. */
  public List<HubMessage.Kept> kept(long unit) {
    return kept.of(unit).stream()
        .map(chain -> new HubMessage.Kept(chain.base().size(), chain.tip()))
        .toList();
  }

  /**
   * The first records that keep a unit's log here from reaching an entry, or null if all of them
   * are here. A rival branch may part from this hub's anywhere.
   */
  public @Nullable Span gapBefore(Entry entry) {
    Entry start = kept.startOf(entry);
    long held = onDisk.writtenSize(entry.unit());
    return onDisk.hasWritten(start) ? null : new Span(held < start.size() ? held : 0, start.size());
  }

  /** What waits beyond a gap, in no order. */
  public List<Span> parked(long unit) {
    List<Span> spans = new ArrayList<>(reorderBuffer.spansOf(unit));
    kept.of(unit).forEach(chain -> spans.add(new Span(chain.base().size(), chain.tip().size())));
    return spans;
  }

  /** As {@link ReorderBuffer#hasRoom}. */
  public boolean canPark(long unit, long moreBytes) {
    return reorderBuffer.hasRoom(unit, moreBytes);
  }

  /** Joins more of what was kept to logs whose gaps have closed. Call it after each sync. */
  public void resume() {
    if (room.isAmple()) {
      kept.nextSlice().forEach(this::unpark);
    }
  }

  public void expire(long roundTripMillis) {
    reorderBuffer.expire(roundTripMillis);
    resume();
  }

  /** Says whether the run was added. */
  private boolean addOrPark(Run run, boolean isNews) {
    listing.fromElsewhere(run);
    if (room.pressure() >= 1 || run.records().isEmpty() || refusal(run) != null) {
      return false;
    }
    if (addUnchecked(run, isNews)) {
      unpark(run.unit());
      return true;
    }
    Outcome outcome = addUnasked(run);
    // On a branch that is not the longest, a run that is early looks like one that does not fit.
    if (outcome == Outcome.GAP
        || (outcome == Outcome.MISMATCH && run.start() > grownSize(run.unit()))) {
      reorderBuffer.park(run, false);
    } else if (outcome == Outcome.ADDED && isNews) {
      heard.note(run.head());
    }
    return outcome == Outcome.ADDED;
  }

  /** Kept runs are let go once the log has them, so a log with any takes only checked runs. */
  private boolean addUnchecked(Run run, boolean isNews) {
    if (kept.has(run.unit()) || !unchecked.add(run, isNews)) {
      return false;
    }
    addedBytes += run.byteSize();
    addedRecords += run.records().size();
    logBytes.add(run.unit(), LogBytes.of(run, run.start()));
    return true;
  }

  private Outcome addUnasked(Run run) {
    List<Branch> branches = onDisk.written(run.unit());
    wastedMicros += Costs.LOOKUP * Math.max(0, branches.size() - 1);
    if (isHeld(branches, run)) {
      wastedMicros += Costs.LOOKUP;
      countRepeated(run, run.end());
      return Outcome.HELD;
    }
    if (isPastLimit(run.unit(), branches.size())) {
      return Outcome.FORK_REFUSED;
    }
    Outcome outcome = add(run, _ -> false);
    if (outcome != Outcome.ADDED) {
      wastedMicros +=
          outcome == Outcome.GAP
              ? Costs.LOOKUP + Costs.ofHashing(run)
              : Costs.ofTrying(run, branches.size());
    }
    return outcome;
  }

  /**
   * Why the roster here does not admit a run. Its sender may have a newer one, so nobody is blamed.
   */
  private @Nullable Outcome refusal(Run run) {
    if (isTooNew(run)) {
      return Outcome.TOO_NEW;
    }
    return onDisk.erasures().isAnyWithheld(run.records()) ? Outcome.KEYLESS : null;
  }

  /** Hubs of the previous release could not parse it, and may still be needed. */
  private boolean isTooNew(Run run) {
    ReleaseLevel level = onDisk.release();
    List<FieldRecord> records = run.records();
    for (int i = 0; level != ReleaseLevel.NEWEST && i < records.size(); i++) {
      if (!level.admits(records.get(i))) {
        return true;
      }
    }
    return false;
  }

  /** The authority's own forks are not limited here. */
  private static boolean isPastLimit(long unit, int branches) {
    return unit != UnitId.ROSTER && branches > Holdings.MAX_BRANCHES;
  }

  private static boolean isHeld(List<Branch> branches, Run run) {
    return run.end() == run.head().size() && LogsOnDisk.holds(branches, run.head().entry());
  }

  private Outcome add(Run run, Predicate<Entry> pastLimit) {
    Outcome outcome = splice(run, pastLimit);
    if (outcome == Outcome.ADDED) {
      unpark(run.unit());
    }
    return outcome;
  }

  private Outcome splice(Run run, Predicate<Entry> pastLimit) {
    if (run.start() <= onDisk.writtenSize(run.unit())) {
      settle(run.unit());
    }
    List<Branch> branches = onDisk.written(run.unit());
    if (isHeld(branches, run)) {
      countRepeated(run, run.end());
      return Outcome.HELD;
    }
    if (onDisk.roster().keyOf(run.unit()) == null) {
      return Outcome.UNSIGNED;
    }
    JoinPoint splice = JoinPoint.find(branches, run);
    if (splice == null) {
      return run.start() > onDisk.writtenSize(run.unit()) ? Outcome.GAP : Outcome.MISMATCH;
    }
    countRepeated(run, splice.position());
    if (splice.position() == run.end()) {
      return Outcome.HELD;
    }
    // In a catch-up, a log's runs come under the same head again and again.
    boolean known = splice.base() != null && splice.base().seal().head().equals(run.head());
    if (run.unit() == UnitId.ROSTER) {
      Outcome refusal = onDisk.refusalOfRoster(run, splice);
      if (refusal != null) {
        return refusal;
      }
    } else if (!known && !onDisk.roster().signed(run.head())) {
      return Outcome.UNSIGNED;
    }
    // Past the limit even growth is refused: hubs could each be told another next record.
    if (isPastLimit(run.unit(), branches.size() + (splice.forks(branches) ? 1 : 0))
        && !pastLimit.test(Entry.of(run.unit(), splice.after()))) {
      return Outcome.FORK_REFUSED;
    }
    onDisk.append(run, splice);
    unchecked.grewChecked(run.unit());
    addedBytes += run.byteSize();
    addedRecords += run.end() - splice.position();
    logBytes.add(run.unit(), LogBytes.of(run, splice.position()));
    return Outcome.ADDED;
  }

  private void countRepeated(Run run, long heldUpTo) {
    for (int i = 0; i < heldUpTo - run.start(); i++) {
      repeatedBytes += run.records().get(i).encodedSize();
    }
  }

  private void unpark(long unit) {
    if (!reorderBuffer.has(unit) && !kept.has(unit)) {
      return;
    }
    do {
      reorderBuffer.release(unit, () -> grownSize(unit), this::addParked);
    } while (kept.joinNext(unit, run -> splice(run, _ -> false)));
  }

  /** The size of the branch of a log that grew last, which is the one that early runs wait for. */
  private long grownSize(long unit) {
    LogState log = onDisk.find(unit);
    return log == null ? 0 : log.newest.size() > 1 ? log.grownSize : log.size;
  }

  private boolean addParked(Run run) {
    return addUnchecked(run, false) || splice(run, _ -> false).holds();
  }

  /** Takes from a run only its good copies of damaged records. */
  public void mend(Run run) {
    settle(run.unit());
    for (Damage damage : replica.damage()) {
      if (damage.unit() == run.unit() && run.start() <= damage.from()) {
        Branch branch = onDisk.written(damage.unit()).get(damage.branch());
        List<FieldRecord> good = new ArrayList<>();
        for (long at = damage.from(); at < Math.min(damage.to(), run.end()); at++) {
          FieldRecord record = run.records().get((int) (at - run.start()));
          if (!record.leafHash().equals(branch.node(0, at))) {
            break;
          }
          if (onDisk.erasures().isWithheld(record)) {
            // Stripes have no keys.
            record = replica.withStoredKey(damage, at, record);
            if (record.recordKey() == null) {
              break;
            }
          }
          good.add(record);
        }
        if (!good.isEmpty()) {
          replica.restore(damage, good);
          mendedRecords += good.size();
        }
      }
    }
  }
}
