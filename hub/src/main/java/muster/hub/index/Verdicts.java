package muster.hub.index;

import java.math.BigInteger;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiPredicate;
import muster.proof.log.RecordId;
import muster.proof.merge.DoubtRules;
import muster.proof.merge.Fate;
import muster.proof.merge.Keys;
import muster.proof.merge.Restatement;

/** Decides what depends on the frontier: who is superseded, and which of two rivals counts. */
final class Verdicts implements AutoCloseable {
  private final Scope scope;
  private final Seeker superseders;
  private final Seeker rivals;
  private final boolean heedsSuspects;

  Verdicts(BufferedStore store, Scope scope) {
    this(scope, new Seeker(store.cursor()), new Seeker(store.cursor()), true);
  }

  private Verdicts(Scope scope, Seeker superseders, Seeker rivals, boolean heedsSuspects) {
    this.scope = scope;
    this.superseders = superseders;
    this.rivals = rivals;
    this.heedsSuspects = heedsSuspects;
  }

  /** A view in which a unit whose cut-off is lacking supersedes nothing. It closes with this. */
  Verdicts withoutSuspects() {
    return new Verdicts(scope, superseders, rivals, false);
  }

  /** Whether a counted record supersedes this one. Cheapest when asked in id order. */
  boolean superseded(RecordId id) {
    return superseded(id, (_, _) -> true);
  }

  /** Whether a counted record of another unit does. */
  boolean overruled(RecordId id) {
    return superseded(id, (unit, _) -> unit != id.unit());
  }

  /** What has become of a record of this key. */
  Fate fateOf(RecordId id, Keys key) {
    if (!superseded(id)) {
      return Fate.STANDS;
    }
    BiPredicate<Long, byte[]> settles =
        (unit, series) ->
            Fate.under(
                    scope.roster(),
                    id.unit(),
                    unit,
                    key.isLike(IndexKeys.parse(series), DoubtRules.SECOND))
                == Fate.SETTLED;
    return superseded(id, settles) ? Fate.SETTLED : Fate.WITHDRAWN;
  }

  /** Whether a counted record does whose unit and series pass the test. */
  private boolean superseded(RecordId id, BiPredicate<Long, byte[]> by) {
    return superseded(IndexKeys.superseded(id), by, Restatement.MAX_ORIGINALS);
  }

  private boolean superseded(byte[] prefix, BiPredicate<Long, byte[]> by, int originalsLeft) {
    byte[] ofOriginal = null;
    for (byte[] key = superseders.moveTo(prefix);
        key != null && IndexKeys.startsWith(key, prefix);
        key = superseders.step()) {
      int strand = IndexKeys.strandAfter(prefix, key);
      long position = IndexKeys.positionAfter(prefix, key);
      if (position >= scope.standingEnd(strand)) {
        continue;
      }
      if (IndexKeys.isSuperseded(superseders.value())) {
        ofOriginal = superseders.value();
      } else if ((heedsSuspects || !scope.lacksCutOff(strand))
          && by.test(scope.unitOf(strand), superseders.value())
          && !outranked(superseders.value(), strand, position)) {
        return true;
      }
    }
    return ofOriginal != null && originalsLeft > 0 && superseded(ofOriginal, by, originalsLeft - 1);
  }

  /** Whether a standing record of another branch has this one's request id and a lower id. */
  boolean outranked(byte[] series, int strand, long position) {
    return !outranked(series, strand, position, position + 1).isEmpty();
  }

  /** The outranked records of a series in {@code [from, to)} of a strand: amounts by position. */
  Map<Long, BigInteger> outranked(byte[] series, int strand, long from, long to) {
    if (!scope.forked(strand)) {
      return Map.of();
    }
    Map<Long, BigInteger> amounts = new HashMap<>();
    byte[] prefix = IndexKeys.rivals(series);
    for (byte[] key = rivals.moveTo(IndexKeys.spot(prefix, strand, to - 1));
        key != null
            && IndexKeys.startsWith(key, prefix)
            && IndexKeys.strandAfter(prefix, key) == strand
            && IndexKeys.positionAfter(prefix, key) >= from;
        key = rivals.step()) {
      Rival rival = Rival.decode(rivals.value());
      if (rival.winnerPosition() < scope.standingEnd(IndexKeys.winnerStrandOf(key))) {
        amounts.put(IndexKeys.positionAfter(prefix, key), rival.amount());
      }
    }
    return amounts;
  }

  @Override
  public void close() {
    superseders.close();
    rivals.close();
  }
}
