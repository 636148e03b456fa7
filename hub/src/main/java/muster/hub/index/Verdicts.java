package muster.hub.index;

import java.math.BigInteger;
import java.util.HashMap;
import java.util.Map;
import muster.proof.log.RecordId;
import muster.proof.merge.DoubtRules;
import muster.proof.merge.Fate;
import muster.proof.merge.Keys;
import muster.proof.merge.Originals;

/** Decides what depends on the frontier: who is superseded, and which of two rivals counts. */
final class Verdicts implements AutoCloseable {
  /** A test of a counted record, by its unit and series, that supersedes one of the writer's. */
  private interface Superseder {
    boolean passes(long writer, long unit, byte[] series);
  }

  private final Scope scope;
  private final Seeker superseders;
  private final Seeker rivals;
  private final boolean heedsSuspects;
  private final Originals byAny = supersededBy((_, _, _) -> true);
  private final Originals byOtherUnit = supersededBy((writer, unit, _) -> unit != writer);
  private final Map<Keys, Originals> settled = new HashMap<>();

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
    return byAny.anyPasses(id);
  }

  /** Whether a counted record of another unit does. */
  boolean overruled(RecordId id) {
    return byOtherUnit.anyPasses(id);
  }

  /** What has become of a record of this key. */
  Fate fateOf(RecordId id, Keys key) {
    if (!superseded(id)) {
      return Fate.STANDS;
    }
    return settled.computeIfAbsent(key, this::settledOn).anyPasses(id)
        ? Fate.SETTLED
        : Fate.WITHDRAWN;
  }

  private Originals settledOn(Keys key) {
    return supersededBy((writer, unit, series) ->
        Fate.under(
                scope.roster(),
                writer,
                unit,
                key.isLike(IndexKeys.parse(series), DoubtRules.SECOND))
            == Fate.SETTLED);
  }

  private Originals supersededBy(Superseder test) {
    return new Originals(id -> linkOf(id, test));
  }

  private Originals.Link linkOf(RecordId id, Superseder test) {
    byte[] prefix = IndexKeys.superseded(id);
    RecordId original = null;
    for (byte[] key = superseders.moveTo(prefix);
        key != null && IndexKeys.startsWith(key, prefix);
        key = superseders.step()) {
      int strand = IndexKeys.strandAfter(prefix, key);
      long position = IndexKeys.positionAfter(prefix, key);
      byte[] value = superseders.value();
      if (IndexKeys.isSuperseded(value)) {
        original = position < scope.end(strand) ? IndexKeys.supersededId(value) : original;
      } else if (position < scope.standingEnd(strand)
          && (heedsSuspects || !scope.lacksCutOff(strand))
          && test.passes(id.unit(), scope.unitOf(strand), value)
          && !outranked(value, strand, position)) {
        return new Originals.Link(true, null);
      }
    }
    return new Originals.Link(false, original);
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
