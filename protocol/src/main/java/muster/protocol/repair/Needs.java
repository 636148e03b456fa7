package muster.protocol.repair;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import muster.proof.crypto.Hash;
import muster.proof.log.Entry;
import muster.proof.log.UnitId;
import muster.protocol.intake.Intake;
import muster.protocol.intake.Intake.Span;
import muster.protocol.intake.LogsOnDisk;
import muster.protocol.replica.Branch;
import muster.protocol.replica.Damage;
import muster.protocol.replica.Replica;
import muster.protocol.view.Holdings;
import muster.protocol.view.ReceivedInventory;
import muster.protocol.view.WitnessLog;
import muster.protocol.wire.Want;
import muster.protocol.wire.Wire;
import org.jspecify.annotations.Nullable;

/** Works out what to ask a peer for, leaving out what is held, parked or already asked for. */
final class Needs {
  private static final int MAX_HAVES_FOR_A_BRANCH = 40;

  /** One log whose gap stays open leaves the others some room to wait in. */
  private static final long MAX_AHEAD_BYTES = 32 << 20;

  /**
   * Each run that is pulled costs a signature, and in a crowd each new inventory offers one more
   * record of thousands of logs. So while many logs await answers, less than this waits for the
   * log's last answer. The further behind the checks are, the longer the runs then get.
   */
  private static final int LEAST_FURTHER_BYTES = 16 << 10;

  private static final int MANY_LOGS = 512;

  private final Replica replica;
  private final LogsOnDisk onDisk;
  private final Intake intake;
  private final ForkQuota forks;
  private final RecordSize recordSize;
  private final Map<Long, List<Want>> asked = new HashMap<>();
  private final LackingLogs lackingLogs = new LackingLogs(this::coveredEnd);

  Needs(Replica replica, LogsOnDisk onDisk, Intake intake, ForkQuota forks, RecordSize recordSize) {
    this.recordSize = recordSize;
    this.forks = forks;
    this.replica = replica;
    this.onDisk = onDisk;
    this.intake = intake;
  }

  /** Starts a round of asking. */
  void begin() {
    lackingLogs.begin(onDisk.stored().sizes());
  }

  /** The ordinals of the logs in which an inventory lists what nothing covers yet. */
  BitSet lacking(ReceivedInventory offer) {
    Holdings held = onDisk.stored();
    BitSet lacking = lackingLogs.in(offer);
    if (lacking.isEmpty() || !offer.comparable(held)) {
      return new BitSet();
    }
    for (int ordinal : held.forked()) {
      if (lacking.get(ordinal) && !forks.hasRoom(offer.hub(), held.unitAt(ordinal))) {
        lacking.clear(ordinal);
      }
    }
    return lacking;
  }

  /** As {@link LackingLogs#draw}. */
  int[] inTurn(BitSet lacking, BitSet awaited, ReceivedInventory offer, RandomGenerator random) {
    return lackingLogs.draw(lacking, awaited, offer.sizes(), random);
  }

  /** Whether some hub's newest inventory names a roster that has not been written here. */
  boolean lacksRoster(List<WitnessLog> logs) {
    return logs.stream()
        .map(WitnessLog::newest)
        .anyMatch(offer -> offer != null && !onDisk.hasWritten(offer.standing().roster()));
  }

  /** Roster records, other branches and damaged ranges: all that sizes alone do not show. */
  List<Want> particular(
      ReceivedInventory offer, PullSource source, List<Damage> damage, boolean withBranches) {
    List<Want> wants = new ArrayList<>(0);
    Entry roster = offer.standing().roster();
    if (roster.unit() == UnitId.ROSTER && !roster.equals(onDisk.holdings().roster().entry())) {
      wantBranch(roster, source, wants);
    }
    if (withBranches) {
      wantBranches(offer, source, wants);
    }
    wantCopies(offer, damage, wants);
    return wants;
  }

  private void wantBranches(ReceivedInventory offer, PullSource source, List<Want> wants) {
    Holdings held = onDisk.holdings();
    for (Entry entry : forks.wanted(offer)) {
      int ordinal = held.ordinalOf(entry.unit());
      boolean alone = List.of(entry).equals(offer.spelled().get(ordinal));
      boolean plain = ordinal > 0 && alone && entry.size() > held.sizeAt(ordinal);
      if (!plain) {
        wantBranch(entry, source, wants);
      }
    }
  }

  private void wantCopies(ReceivedInventory offer, List<Damage> damage, List<Want> wants) {
    for (Damage range : damage) {
      long offered = Math.min(unforkedEnd(range), offer.sizeAt(UnitId.ordinal(range.unit())));
      if (offered > range.from() && isFree(range.unit(), wants)) {
        Hash root = replica.branches(range.unit()).get(range.branch()).rootAt(offered);
        wants.add(new Want(range.unit(), range.from(), offered, root, List.of()));
      }
    }
  }

  /**
   * The first stretch below {@code offered} that nothing covers yet, of about {@code maxBytes}. One
   * beyond a gap must have room to wait, even if all the {@code askedBytes} come before their turn
   * too. It would otherwise be dropped and asked for again, for as long as the room stayed full.
   */
  @Nullable Want next(long unit, long offered, int maxBytes, long askedBytes, PullSource source) {
    Entry shared = source.parting.get(unit);
    if (shared != null) {
      return asked.containsKey(unit) ? null : new Want(unit, 0, offered, null, haves(unit, shared));
    }
    Span gap = firstGap(unit);
    long from = gap.from();
    long to = Math.min(offered, gap.to());
    if (from >= to) {
      lackingLogs.watch(UnitId.ordinal(unit));
      return null;
    }
    // A want for a single record passes for an audit, which no donor declines.
    long most = Math.max(2, (long) (maxBytes / recordSize.meanBytes()));
    long ahead = from - onDisk.writtenSize(unit);
    boolean fits =
        ahead == 0
            || (ahead * recordSize.meanBytes() < MAX_AHEAD_BYTES
                && intake.canPark(unit, recordSize.heapBytes(askedBytes + maxBytes)));
    return fits ? new Want(unit, from, Math.min(to, from + most), null, List.of()) : null;
  }

  /** An answer has at least one record, however large. */
  int bytesOf(Want want, int maxBytes) {
    return (int)
        Math.min(
            atLeastOneRecord(maxBytes), 200 + (want.size() - want.from()) * recordSize.meanBytes());
  }

  boolean isAsked(long unit) {
    return asked.containsKey(unit);
  }

  void ask(Want want) {
    asked.computeIfAbsent(want.unit(), _ -> new ArrayList<>()).add(want);
    lackingLogs.asked(UnitId.ordinal(want.unit()));
  }

  void release(Want want) {
    asked.computeIfPresent(want.unit(), (_, all) -> all.remove(want) && all.isEmpty() ? null : all);
    lackingLogs.watch(UnitId.ordinal(want.unit()));
  }

  /** What an answer of about that many bytes may well come to. */
  int atLeastOneRecord(int maxBytes) {
    return (int) Math.max(maxBytes, recordSize.meanBytes());
  }

  /**
   * Where a damaged range ends, or first forks: peers may hold only the other branch from there.
   */
  private long unforkedEnd(Damage range) {
    long end = range.to();
    for (Branch branch : replica.branches(range.unit())) {
      end = branch.forkAt() > range.from() ? Math.min(end, branch.forkAt()) : end;
    }
    return end;
  }

  private void wantBranch(Entry entry, PullSource source, List<Want> wants) {
    if (!onDisk.hasWritten(entry) && isFree(entry.unit(), wants)) {
      Entry shared = source.parting.getOrDefault(entry.unit(), Entry.empty(entry.unit()));
      wants.add(new Want(entry.unit(), 0, entry.size(), entry.root(), haves(entry.unit(), shared)));
    }
  }

  private boolean isFree(long unit, List<Want> wants) {
    return wants.size() < Wire.MAX_WANTS / 4
        && !asked.containsKey(unit)
        && wants.stream().noneMatch(want -> want.unit() == unit);
  }

  /** Prefixes of each of our branches, ever further apart, so that one is near any fork. */
  private List<Entry> haves(long unit, Entry shared) {
    List<Entry> haves = new ArrayList<>(List.of(shared));
    List<Branch> branches = onDisk.written(unit);
    int each = Math.clamp(Want.MAX_HAVES / (branches.size() + 1L), 1, MAX_HAVES_FOR_A_BRANCH);
    for (Branch branch : branches.reversed()) {
      for (int step = 0; step < each && haves.size() < Want.MAX_HAVES; step++) {
        long size = branch.size() + 1 - (1L << step);
        if (size > 0) {
          haves.add(new Entry(unit, size, branch.rootAt(size)));
        }
      }
    }
    return haves;
  }

  private long coveredEnd(int ordinal) {
    long unit = onDisk.stored().unitAt(ordinal);
    if (!asked.containsKey(unit)) {
      return onDisk.writtenSize(unit);
    }
    long leastBytes = asked.size() > MANY_LOGS ? LEAST_FURTHER_BYTES : 0;
    return firstGap(unit).from() + (long) (leastBytes / recordSize.meanBytes());
  }

  /** The first stretch of a log that nothing covers, which may have no end. */
  private Span firstGap(long unit) {
    long from = onDisk.writtenSize(unit);
    for (Span span : covered(unit)) {
      if (span.from() > from) {
        return new Span(from, span.from());
      }
      from = Math.max(from, span.to());
    }
    return new Span(from, Long.MAX_VALUE);
  }

  /**
   * A run that is parked although nothing before it is missing does not fit, and covers nothing.
   */
  private List<Span> covered(long unit) {
    long held = onDisk.writtenSize(unit);
    List<Span> spans = intake.parked(unit);
    spans.removeIf(span -> span.from() <= held);
    for (Want want : asked.getOrDefault(unit, List.of())) {
      spans.add(new Span(want.from(), want.size()));
    }
    spans.sort(Comparator.comparingLong(Span::from));
    return spans;
  }
}
