package muster.protocol.repair;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import muster.proof.crypto.Hash;
import muster.proof.log.Entry;
import muster.proof.log.UnitId;
import muster.protocol.intake.ForkQuota;
import muster.protocol.intake.Intake;
import muster.protocol.intake.Intake.Span;
import muster.protocol.intake.Ledger;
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

  /** What comes from further beyond a gap might find no room to wait, and be fetched twice. */
  private static final long MAX_AHEAD_BYTES = 32 << 20;

  /** Makes any rank less than all that are drawn. */
  private static final double FIRST = 1e-32;

  private final Replica replica;
  private final Ledger ledger;
  private final Intake intake;
  private final ForkQuota forks;
  private final RecordSize recordSize;
  private final Map<Long, List<Want>> asked = new HashMap<>();

  /** By hub, its last inventory that listed no more than is held. Each is offered many times. */
  private final Map<Integer, ReceivedInventory> heldWhole = new HashMap<>();

  /** By ordinal, how far some logs are known in this round to be held, parked or asked for. */
  private long[] coveredUpTo = new long[0];

  /** The ordinals of those logs. */
  private final BitSet looked = new BitSet();

  Needs(Replica replica, Ledger ledger, Intake intake, ForkQuota forks, RecordSize recordSize) {
    this.recordSize = recordSize;
    this.forks = forks;
    this.replica = replica;
    this.ledger = ledger;
    this.intake = intake;
  }

  /** Starts a round of asking. */
  void begin() {
    looked.clear();
    if (coveredUpTo.length != ledger.stored().count()) {
      coveredUpTo = new long[ledger.stored().count()];
    }
  }

  /** The ordinals of the logs in which an inventory lists what nothing covers yet. */
  BitSet lacking(ReceivedInventory offer) {
    Holdings held = ledger.stored();
    if (offer.equals(heldWhole.get(offer.hub())) || !offer.comparable(held)) {
      return new BitSet();
    }
    BitSet lacking = offer.sizes().above(held.sizes());
    if (lacking.isEmpty()) {
      heldWhole.put(offer.hub(), offer);
    }
    for (int at = lacking.nextSetBit(0); at >= 0; at = lacking.nextSetBit(at + 1)) {
      if (offer.sizeAt(at) <= coveredUpTo(at) || !forks.hasRoom(offer.hub(), held.unitAt(at))) {
        lacking.clear(at);
      }
    }
    return lacking;
  }

  private long coveredUpTo(int ordinal) {
    return looked.get(ordinal) ? coveredUpTo[ordinal] : ledger.stored().sizeAt(ordinal);
  }

  /**
   * Puts logs in a random order in which each comes first as often as its share of what is missing.
   * All then finish together, and few records must wait in memory behind any one slow answer.
   * Before them come the logs for which a receipt is awaited, the nearest to done first.
   */
  int[] inTurn(BitSet lacking, BitSet awaited, ReceivedInventory offer, RandomGenerator random) {
    long[] draws = new long[lacking.cardinality()];
    int count = 0;
    for (int ordinal = lacking.nextSetBit(0); ordinal >= 0; ) {
      long missing = offer.sizeAt(ordinal) - coveredUpTo(ordinal);
      double rank = awaited.get(ordinal) ? FIRST * missing : random.nextExponential() / missing;
      // Positive floats sort as their bits do.
      draws[count++] = (long) Float.floatToIntBits((float) rank) << Integer.SIZE | ordinal;
      ordinal = lacking.nextSetBit(ordinal + 1);
    }
    return Arrays.stream(draws).sorted().mapToInt(draw -> (int) draw).toArray();
  }

  /** Whether some hub's newest inventory names a roster that has not been written here. */
  boolean lacksRoster(List<WitnessLog> logs) {
    return logs.stream()
        .map(WitnessLog::newest)
        .anyMatch(offer -> offer != null && !ledger.hasWritten(offer.standing().roster()));
  }

  /** Roster records, other branches and damaged ranges: all that sizes alone do not show. */
  List<Want> particular(
      ReceivedInventory offer, PullSource source, List<Damage> damage, boolean withBranches) {
    List<Want> wants = new ArrayList<>(0);
    Entry roster = offer.standing().roster();
    if (roster.unit() == UnitId.ROSTER && !roster.equals(ledger.holdings().roster().entry())) {
      wantBranch(roster, source, wants);
    }
    if (withBranches) {
      wantBranches(offer, source, wants);
    }
    wantCopies(offer, damage, wants);
    return wants;
  }

  private void wantBranches(ReceivedInventory offer, PullSource source, List<Want> wants) {
    Holdings held = ledger.holdings();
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

  /** The first stretch below {@code offered} that nothing covers yet, of about that many bytes. */
  @Nullable Want next(long unit, long offered, int maxBytes, PullSource source) {
    Entry shared = source.parting.get(unit);
    if (shared != null) {
      return asked.containsKey(unit) ? null : new Want(unit, 0, offered, null, haves(unit, shared));
    }
    long from = ledger.writtenSize(unit);
    long to = offered;
    for (Span span : from < offered ? covered(unit) : List.<Span>of()) {
      if (span.from() > from) {
        to = Math.min(to, span.from());
        break;
      }
      from = Math.max(from, span.to());
    }
    coveredUpTo[UnitId.ordinal(unit)] = from;
    looked.set(UnitId.ordinal(unit));
    // A want for a single record passes for an audit, which no donor declines.
    long most = Math.max(2, (long) (maxBytes / recordSize.meanBytes()));
    boolean fits = (from - ledger.writtenSize(unit)) * recordSize.meanBytes() < MAX_AHEAD_BYTES;
    return from < to && fits
        ? new Want(unit, from, Math.min(to, from + most), null, List.of())
        : null;
  }

  /** An answer has at least one record, however large. */
  int bytesOf(Want want, int maxBytes) {
    return (int)
        Math.min(
            atLeastOneRecord(maxBytes), 200 + (want.size() - want.from()) * recordSize.meanBytes());
  }

  void ask(Want want) {
    asked.computeIfAbsent(want.unit(), _ -> new ArrayList<>()).add(want);
  }

  void release(Want want) {
    asked.computeIfPresent(want.unit(), (_, all) -> all.remove(want) && all.isEmpty() ? null : all);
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
    if (!ledger.hasWritten(entry) && isFree(entry.unit(), wants)) {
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
    List<Branch> branches = ledger.written(unit);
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

  /**
   * A run that is parked although nothing before it is missing does not fit, and covers nothing.
   */
  private List<Span> covered(long unit) {
    long held = ledger.writtenSize(unit);
    List<Span> spans = intake.parked(unit);
    spans.removeIf(span -> span.from() <= held);
    for (Want want : asked.getOrDefault(unit, List.of())) {
      spans.add(new Span(want.from(), want.size()));
    }
    spans.sort(Comparator.comparingLong(Span::from));
    return spans;
  }
}
