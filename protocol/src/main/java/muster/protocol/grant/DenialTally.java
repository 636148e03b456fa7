package muster.protocol.grant;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;
import muster.proof.log.Entry;
import muster.proof.roster.Grants;
import muster.protocol.grant.BranchGrants.Awaited;
import muster.protocol.replica.Branch;
import muster.protocol.replica.DamagedException;
import muster.protocol.view.Holdings;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Denials} of every limited unit at one hub. It reads each record of those units once,
 * and a unit's log again when its grants change, or when a record comes late that it was not
 * granted to supersede. Only {@link #found} is thread-safe.
 */
public final class DenialTally {
  /** A thief can list any number of ids that never come. */
  private static final int MAX_AWAITED = 4_096;

  private record Judged(Hash rules, Denials denials, List<Awaited> awaited) {}

  /** By unit, one for each branch. */
  private final Map<Long, List<Judged>> judged = new HashMap<>();

  private final Map<Long, Denials> found = new ConcurrentHashMap<>();

  /** The ordinals of the logs of {@link #seen} that may have more to judge. */
  private final BitSet unfinished = new BitSet();

  private @Nullable Holdings seen;
  private int nextOrdinal;

  /** Those of the units that have any. Of a forked log, that of the branch with the most. */
  public List<Denials> found() {
    return List.copyOf(found.values());
  }

  /** Notes which logs have changed, for the next steps. */
  public void follow(Holdings held) {
    if (seen == null || !seen.roster().entry().equals(held.roster().entry())) {
      unfinished.clear();
      unfinished.set(0, held.count());
    } else {
      BitSet changed = held.changedSince(seen);
      unfinished.or(changed);
      judged.forEach((unit, branches) -> {
        int ordinal = held.ordinalOf(unit);
        if (ordinal >= 0
            && !changed.isEmpty()
            && branches.stream().anyMatch(one -> !one.awaited.isEmpty())) {
          unfinished.set(ordinal);
        }
      });
    }
    seen = held;
  }

  /** Judges a bounded part of the next log in turn. Returns false if nothing was left. */
  public boolean step(Holdings held) {
    if (seen == null || unfinished.isEmpty()) {
      return false;
    }
    int next = unfinished.nextSetBit(nextOrdinal);
    int ordinal = next >= 0 ? next : unfinished.nextSetBit(0);
    nextOrdinal = ordinal + 1;
    unfinished.set(ordinal, advance(held, seen.unitAt(ordinal)));
    return true;
  }

  /**
   * Judges a bounded part of one log, and returns whether more is left.
   *
   * @throws DamagedException if a record that it needs awaits repair
   */
  public boolean advance(Holdings held, long unit) {
    Grants grants = held.roster().grants(unit);
    if (grants == null) {
      judged.remove(unit);
      found.remove(unit);
      return false;
    }
    List<Judged> now = new ArrayList<>();
    boolean more = false;
    for (Branch branch : held.branches(unit)) {
      BranchGrants judge = new BranchGrants(held, branch, grants);
      Judged before = known(branch, judge.rules());
      Denials denials = before.denials;
      List<Awaited> awaited = new ArrayList<>(before.awaited);
      if (judge.findsDenied(awaited)) {
        denials = Denials.ofEmptyLog(unit);
        awaited.clear();
      }
      if (denials.log().size() < branch.size()) {
        denials = judge.judgeMore(denials, branch.size(), awaited::add);
      }
      awaited.subList(0, Math.max(0, awaited.size() - MAX_AWAITED)).clear();
      more |= denials.log().size() < branch.size();
      now.add(new Judged(judge.rules(), denials, awaited));
    }
    judged.put(unit, now);
    // A count that fell during a second reading, and rose again, would raise a false alert.
    if (!more) {
      publish(unit, now);
    }
    return more;
  }

  /** Those of a branch that has this entry. Null until all of the entry has been judged. */
  public @Nullable Denials through(Holdings held, Entry log) {
    Grants grants = held.roster().grants(log.unit());
    Branch branch = held.branchWith(log);
    if (grants == null || branch == null) {
      return null;
    }
    Denials denials = known(branch, new BranchGrants(held, branch, grants).rules()).denials;
    return denials.log().size() < log.size() ? null : denials;
  }

  /**
   * Those of just this entry, which it reads from the start. Null if it is not held or not limited.
   */
  public static @Nullable Denials ofPrefix(Holdings held, Entry log) {
    Grants grants = held.roster().grants(log.unit());
    Branch branch = held.branchWith(log);
    if (grants == null || branch == null) {
      return null;
    }
    BranchGrants judge = new BranchGrants(held, branch, grants);
    Denials denials = Denials.ofEmptyLog(log.unit());
    while (denials.log().size() < log.size()) {
      denials = judge.judgeMore(denials, log.size(), _ -> {});
    }
    return denials;
  }

  /** Whether it has nothing that is worth storing. */
  public boolean isEmpty() {
    return judged.isEmpty();
  }

  /** A branch that awaits a record is left out, so that the next run reads it again. */
  public void write(Encoder out) {
    out.list(
        judged.values().stream()
            .flatMap(List::stream)
            .filter(one -> one.awaited.isEmpty())
            .toList(),
        (one, to) -> one.denials.write(to.hash(one.rules)));
  }

  /** Takes up what an earlier run wrote. Whatever of it no longer holds is judged again. */
  public void resume(Decoder in) {
    for (Judged one :
        in.list(
            Integer.MAX_VALUE,
            from -> new Judged(Hash.read(from), Denials.read(from), List.of()))) {
      judged.computeIfAbsent(one.denials.log().unit(), _ -> new ArrayList<>()).add(one);
    }
    judged.forEach(this::publish);
  }

  private void publish(long unit, List<Judged> branches) {
    branches.stream()
        .map(Judged::denials)
        .filter(denials -> denials.count() > 0)
        .max(Comparator.comparingLong(Denials::count))
        .ifPresentOrElse(most -> found.put(unit, most), () -> found.remove(unit));
  }

  private Judged known(Branch branch, Hash rules) {
    return judged.getOrDefault(branch.unit(), List.of()).stream()
        .filter(one -> one.rules.equals(rules))
        .filter(one -> branch.holds(one.denials.log().size(), one.denials.log().root()))
        .max(Comparator.comparingLong(one -> one.denials.log().size()))
        .orElseGet(() -> new Judged(rules, Denials.ofEmptyLog(branch.unit()), List.of()));
  }
}
