package muster.protocol.view;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import muster.proof.claim.Inventory;
import muster.proof.claim.Standing;
import muster.proof.file.SizedWitness;
import muster.proof.log.Entry;
import muster.proof.log.Frontier;
import muster.proof.log.Sizes;
import muster.proof.roster.Roster;
import muster.protocol.Moment;
import muster.protocol.replica.Branch;
import org.jspecify.annotations.Nullable;

/**
 * An inventory as it was received: sizes for most logs, and whole entries for a few. Its frontier
 * is worked out from the receiver's own trees, and believed only if that gives the signed root.
 * Checking is put off until someone needs it, and the outcome is remembered.
 */
public final class ReceivedInventory {
  private enum Verdict {
    UNCHECKED,
    TRUE,
    FALSE
  }

  private final Statement statement;
  private final Sizes sizes;
  private final Map<Integer, List<Entry>> spelled;
  private final Echo echo;
  private final @Nullable OwnInventory echoed;
  private final Moment arrivedAt;
  private final @Nullable Moment after;
  private volatile Verdict verdict = Verdict.UNCHECKED;
  private volatile boolean prepared;

  /** A waiting reader asks again and again, and the log that was lacking usually still is. */
  private volatile int lastLacking = -1;

  private volatile UpdateSeries series = new UpdateSeries();

  private volatile boolean foundLean;

  /**
   * Takes over its arguments.
   *
   * @param sizes by ordinal, each log's longest branch
   * @param spelled by ordinal, all the entries of some logs
   * @param echoed the receiver's own inventory that this one says it echoes
   * @param after see {@link #after}; null if it echoes nothing
   */
  public ReceivedInventory(
      Statement statement,
      Sizes sizes,
      Map<Integer, List<Entry>> spelled,
      Echo echo,
      @Nullable OwnInventory echoed,
      @Nullable Moment after,
      Moment arrivedAt) {
    this.statement = statement;
    this.sizes = sizes;
    this.spelled = spelled;
    this.echo = echo;
    this.echoed = echoed;
    this.arrivedAt = arrivedAt;
    this.after = after;
  }

  /** Notes that its sizes came as growth from those of its hub's last inventory. */
  public void grewFrom(ReceivedInventory base) {
    series = base.series;
  }

  public Statement statement() {
    return statement;
  }

  public Inventory inventory() {
    return statement.inventory();
  }

  public Standing standing() {
    return statement.standing();
  }

  public int hub() {
    return inventory().hub();
  }

  public Sizes sizes() {
    return sizes;
  }

  public long sizeAt(int ordinal) {
    return sizes.get(ordinal);
  }

  /** About how many records it lists. */
  public long records() {
    return sizes.sum();
  }

  public Map<Integer, List<Entry>> spelled() {
    return spelled;
  }

  public Echo echo() {
    return echo;
  }

  /** A moment on the receiver's clocks before which this inventory cannot have been made. */
  public @Nullable Moment after() {
    return after;
  }

  /** Whether a checker can be shown that it is, or follows, that inventory of the receiver's. */
  public boolean provablyFollows(Inventory own) {
    return hub() == own.hub()
        ? inventory().counter() >= own.counter()
        : echoed != null && echo.counter() >= own.counter() && !echo.path().isEmpty();
  }

  public Moment arrivedAt() {
    return arrivedAt;
  }

  public boolean refuted() {
    return verdict == Verdict.FALSE;
  }

  public boolean confirmed() {
    return verdict == Verdict.TRUE;
  }

  /** Whether its ordinals mean the same units as ours. */
  public boolean comparable(Holdings held) {
    return sizes.count() <= held.count() && held.roster().hasPrefix(standing().roster());
  }

  /**
   * The ordinals of the logs for which this inventory does not vouch: it lists what we lack, or is
   * damaged there. Null if its frontier cannot be worked out at all.
   */
  public @Nullable BitSet gaps(Holdings held) {
    int last = lastLacking;
    if (refuted() || (last >= 0 && sizes.get(last) > held.sizeAt(last)) || !comparable(held)) {
      return null;
    }
    BitSet lacking = longer(held);
    spelled.keySet().forEach(lacking::clear);
    if (!lacking.isEmpty()) {
      lastLacking = lacking.nextSetBit(0);
      return null;
    }
    for (int ordinal : held.forked()) {
      if (!spelled.containsKey(ordinal) && held.prefixAt(ordinal, sizeAt(ordinal)) == null) {
        return null;
      }
    }
    BitSet gaps = new BitSet();
    spelled.forEach((ordinal, entries) -> gaps.set(ordinal, !vouches(held, ordinal, entries)));
    if (standing().roster().size() < held.roster().size()) {
      markUnheldCutOffs(held, gaps);
    }
    for (long unit : standing().damaged()) {
      int ordinal = held.ordinalOf(unit);
      if (ordinal >= 0) {
        gaps.set(ordinal);
      }
    }
    return gaps;
  }

  /** About how many records it lists that we lack. Sizes can hide a fork, so 0 is checked. */
  long aheadOf(Holdings held) {
    long ahead = ahead(held).stream().mapToLong(log -> aheadAt(held, log)).sum();
    if (ahead > 0) {
      return ahead;
    }
    // The logs of an inventory on another branch of the roster cannot be worked out.
    boolean allHeld =
        comparable(held) ? gaps(held) != null && confirm(held) : held.holds(standing().roster());
    return allHeld ? 0 : 1;
  }

  /** The ordinals of the logs in which it lists what we lack. */
  public BitSet ahead(Holdings held) {
    BitSet ahead = longer(held);
    spelled.keySet().forEach(ordinal -> ahead.set(ordinal, aheadAt(held, ordinal) > 0));
    return ahead;
  }

  private BitSet longer(Holdings held) {
    return series.above(inventory().counter(), sizes, held.sizes());
  }

  /** About how many records of a log it lists that we lack. Another branch counts whole. */
  public long aheadAt(Holdings held, int ordinal) {
    long ours = ordinal < held.count() ? held.sizeAt(ordinal) : 0;
    List<Entry> entries = spelled.isEmpty() ? null : spelled.get(ordinal);
    if (entries == null) {
      return Math.max(0, sizeAt(ordinal) - ours);
    }
    for (Entry entry : entries) {
      if (!held.holds(entry)) {
        return entry.size() > ours ? entry.size() - ours : Math.max(1, entry.size());
      }
    }
    return 0;
  }

  /** The frontier that it seems to list. It must have {@link #gaps} against those holdings. */
  public Frontier frontier(Holdings held) {
    List<Entry> entries = new ArrayList<>(sizes.count());
    for (int ordinal = 0; ordinal < sizes.count(); ordinal++) {
      entries.addAll(entriesAt(held, ordinal));
    }
    return Frontier.of(entries);
  }

  /** As a proof's writer takes it. It must have {@link #gaps} against those holdings. */
  public SizedWitness asWitness(Holdings held) {
    List<Entry> entries = new ArrayList<>();
    spelled.values().forEach(entries::addAll);
    for (int ordinal : held.forked()) {
      if (ordinal < sizes.count() && !spelled.containsKey(ordinal)) {
        entries.add(Objects.requireNonNull(held.prefixAt(ordinal, sizes.get(ordinal))));
      }
    }
    return new SizedWitness(
        inventory(), standing(), sizes, Frontier.of(entries), echo.counter(), echo.path());
  }

  /** What it seems to list of one log, in order. It must have {@link #gaps}. */
  List<Entry> entriesAt(Holdings held, int ordinal) {
    List<Entry> whole = spelled.isEmpty() ? null : spelled.get(ordinal);
    return whole != null
        ? Frontier.of(whole).entries()
        : List.of(Objects.requireNonNull(held.prefixAt(ordinal, sizes.get(ordinal))));
  }

  /** Checks the signature, the echo and the state root. It must have {@link #gaps}. */
  public boolean confirm(Holdings held) {
    return verdict == Verdict.UNCHECKED
        ? new InventoryVerifier(held).confirms(List.of(this))
        : verdict == Verdict.TRUE;
  }

  /** Checks the signature, once, so that {@link #confirm} finds that done. It judges nothing. */
  public void prepare(Roster roster) {
    if (!prepared) {
      prepared = true;
      var _ = statement.verifies(roster);
    }
  }

  boolean unchecked() {
    return verdict == Verdict.UNCHECKED;
  }

  /** Checks all but the state root. It must have {@link #gaps}. */
  boolean plausible(Holdings held) {
    Roster roster = held.roster();
    return sizes.count() == roster.unitCountAt(standing().roster().size()) + 1
        && spelled.values().stream()
            .allMatch(entries -> Set.copyOf(entries).size() == entries.size())
        && entriesAt(held, 0).contains(standing().roster())
        && echoHolds()
        && statement.verifies(roster);
  }

  void judge(boolean sound) {
    verdict = sound ? Verdict.TRUE : Verdict.FALSE;
  }

  private boolean echoHolds() {
    return echoed == null
        || (echo.direct() != null && echo.path().isEmpty())
        || inventory().echoes(echoed.inventory().hub(), echoed.inventory().hash(), echo.path());
  }

  /** A checker wants each entry on a branch of its own, and only a liar lists them otherwise. */
  private static boolean vouches(Holdings held, int ordinal, List<Entry> entries) {
    for (Entry entry : entries) {
      if (entry.unit() != held.unitAt(ordinal) || !held.holds(entry)) {
        return false;
      }
    }
    List<Branch> branches = held.branchesAt(ordinal);
    if (entries.size() == 1 || entries.size() > branches.size()) {
      return entries.size() == 1;
    }
    BitSet taken = new BitSet();
    for (Entry entry : entries) {
      Branch whole = held.isTip(entry) ? held.branchWith(entry) : null;
      for (Branch branch : whole != null ? List.of(whole) : branches) {
        if (entry.size() == 0 || branch.holds(entry.size(), entry.root())) {
          if (taken.get(branch.id())) {
            return false;
          }
          taken.set(branch.id());
        }
      }
    }
    return true;
  }

  /**
   * A hub need not list every branch of a revoked log. So if we lack a cut-off, an inventory from
   * before it was named may have left out the very branch that it keeps.
   */
  private void markUnheldCutOffs(Holdings held, BitSet gaps) {
    spelled.forEach((ordinal, entries) -> {
      Entry cutOff = held.cutOff(held.unitAt(ordinal));
      if (entries.size() == Holdings.MAX_BRANCHES && cutOff != null && !held.holds(cutOff)) {
        gaps.set(ordinal);
      }
    });
  }

  /** Whether it would put things into a proof that no honest witness needs to. */
  public boolean isBulky(Holdings held) {
    if (foundLean) {
      return false;
    }
    int surplus = 0;
    for (Map.Entry<Integer, List<Entry>> log : spelled.entrySet()) {
      int own = log.getKey() < held.count() ? held.entryCountAt(log.getKey()) : 1;
      surplus += Math.max(0, log.getValue().size() - own);
    }
    boolean bulky = surplus > Holdings.MAX_BRANCHES || standing().strays(held.roster()) > 0;
    foundLean = !bulky;
    return bulky;
  }
}
