package muster.hub.read;

import java.util.Objects;
import java.util.function.Supplier;
import muster.proof.crypto.Hash;
import muster.proof.log.Entry;
import muster.proof.log.Frontier;
import muster.protocol.Moment;
import muster.protocol.prove.Claim;
import muster.protocol.prove.Prover;
import muster.protocol.replica.Branch;
import muster.protocol.replica.DamagedException;
import muster.protocol.view.Holdings;
import muster.protocol.view.HubView;
import muster.protocol.view.WitnessLog;
import org.jspecify.annotations.Nullable;

/**
 * When the hub's copy was last complete. It keeps the frontier of that time, and gives the time
 * only to an answer that has all of that frontier. So an old disk, a lost one or an index that is
 * behind cannot claim it.
 */
public final class LastComplete {
  /** Checking a quorum's inventories costs about as much as a proof. */
  private static final long LOOK_EVERY_MILLIS = 5_000;

  /** Smaller differences between clocks are jitter, or time on the way. */
  private static final long CLOCK_TOLERANCE_MILLIS = 2_000;

  /** That frontier has every record that was saved before that time, by the hub's clock. */
  public record Note(long timeMillis, Frontier frontier) {}

  private record Found(Moment asOf, Frontier frontier) {}

  private record Comparison(Hash proof, Hash earlierRoot, boolean includes) {}

  private final Supplier<Moment> clock;
  private final PauseWatch pauses;
  private final @Nullable Note beforeStart;
  private volatile @Nullable Found found;
  private volatile @Nullable Comparison compared;
  private volatile @Nullable Moment lookedAt;

  /** {@code beforeStart} is the last {@link #look} of an earlier run. */
  public LastComplete(Supplier<Moment> clock, PauseWatch pauses, @Nullable Note beforeStart) {
    this.clock = clock;
    this.pauses = pauses;
    this.beforeStart = beforeStart;
  }

  /**
   * What a later run should know, or null if the copy has not been complete in this one. Call it
   * about once a second, from one thread, since a hub that nobody reads builds no proofs.
   */
  public @Nullable Note look(HubView view) {
    Moment now = clock.get();
    Found last = found;
    if (last == null || (isDue(last.asOf, now) && isDue(lookedAt, now))) {
      lookedAt = now;
      Moment asOf = Prover.lastCurrent(view, now);
      if (asOf != null && isLater(asOf)) {
        take(new Found(asOf, view.holdings().frontier()));
      }
    }
    last = found;
    return last == null ? null : new Note(timeOf(last.asOf, view, now), last.frontier);
  }

  /** Takes a proof that was made for a reader, which spares the next look its work. */
  void note(Claim claim) {
    if (claim.asOf() != null && isLater(claim.asOf())) {
      lookedAt = clock.get();
      take(new Found(claim.asOf(), claim.proof().frontier()));
    }
  }

  /** A time before {@code now} as of which that proof's frontier is current; null if unknown. */
  public @Nullable Long timeFor(Claim claim, HubView view, Moment now) {
    if (claim.asOf() != null) {
      return timeOf(claim.asOf(), view, now);
    }
    Found last = found;
    if (last != null) {
      return includes(claim, last.frontier, view) ? timeOf(last.asOf, view, now) : null;
    }
    // A clock that has been set back since then says nothing of which reading was right.
    return beforeStart != null
            && beforeStart.timeMillis < now.wallMillis()
            && includes(claim, beforeStart.frontier, view)
        ? beforeStart.timeMillis
        : null;
  }

  private static boolean isDue(@Nullable Moment since, Moment now) {
    return since == null || now.millis() - since.millis() >= LOOK_EVERY_MILLIS;
  }

  private boolean isLater(Moment asOf) {
    Found last = found;
    return last == null || asOf.monotonicNanos() - last.asOf.monotonicNanos() > 0;
  }

  private synchronized void take(Found next) {
    if (isLater(next.asOf)) {
      found = next;
    }
  }

  /** Where clocks disagree, it takes the one that makes the time earliest. */
  private long timeOf(Moment asOf, HubView view, Moment now) {
    long byAge = now.wallMillis() - pauses.corrected(now, asOf).millisSince(asOf);
    long errorMillis = Math.max(asOf.wallMillis() - byAge, leadMillis(view));
    long timeMillis = asOf.wallMillis() - (errorMillis > CLOCK_TOLERANCE_MILLIS ? errorMillis : 0);
    return Math.min(timeMillis, now.wallMillis() - 1);
  }

  /** How far this hub's clock was ahead of most of the others', when it last heard them. */
  private static long leadMillis(HubView view) {
    long[] leads =
        view.witnesses().stream()
            .map(WitnessLog::newest)
            .filter(Objects::nonNull)
            .mapToLong(seen -> seen.arrivedAt().wallMillis() - seen.inventory().timeMillis())
            .sorted()
            .toArray();
    return leads.length == 0 ? 0 : leads[leads.length / 2];
  }

  private boolean includes(Claim claim, Frontier earlier, HubView view) {
    Hash proof = claim.proof().hash();
    Comparison known = compared;
    if (known == null || !known.proof.equals(proof) || !known.earlierRoot.equals(earlier.root())) {
      Frontier later = claim.proof().frontier();
      boolean all = earlier.entries().stream().allMatch(one -> has(later, one, view.holdings()));
      known = new Comparison(proof, earlier.root(), all);
      compared = known;
    }
    return known.includes;
  }

  private static boolean has(Frontier frontier, Entry earlier, Holdings held) {
    try {
      for (Entry entry : frontier.entriesOf(earlier.unit())) {
        Branch branch = entry.size() > earlier.size() ? held.branchWith(entry) : null;
        if (entry.equals(earlier)
            || (branch != null && branch.holds(earlier.size(), earlier.root()))) {
          return true;
        }
      }
      return false;
    } catch (DamagedException _) {
      return false;
    }
  }
}
