package muster.hub.read;

import java.util.BitSet;
import java.util.List;
import java.util.stream.LongStream;
import muster.proof.log.UnitId;
import muster.protocol.prove.Reasons.Silence;

/** Which silent units an answer names. Thousands of names would be most of every reply. */
final class SilentUnits {
  static final int MAX_WHOLE_LIST = 1_000;
  static final int SHORT_LIST = 100;

  /** One proof's list, which all its answers share. */
  private record Marked(List<Silence> silent, BitSet ordinals) {}

  private volatile Marked last = new Marked(List.of(), new BitSet());

  /**
   * All of them if they are few, and otherwise some, starting with the authors of the answer.
   *
   * @param silent in order of unit
   */
  LongStream named(List<Silence> silent, LongStream authors) {
    LongStream all = silent.stream().mapToLong(Silence::unit);
    if (silent.size() <= MAX_WHOLE_LIST) {
      return all;
    }
    BitSet ordinals = ordinalsOf(silent);
    return LongStream.concat(authors.filter(unit -> ordinals.get(UnitId.ordinal(unit))), all)
        .distinct()
        .limit(SHORT_LIST);
  }

  @SuppressWarnings("ReferenceEquality") // Comparing two lists would cost as much as marking one.
  private BitSet ordinalsOf(List<Silence> silent) {
    Marked known = last;
    if (known.silent != silent) {
      BitSet ordinals = new BitSet();
      silent.forEach(silence -> ordinals.set(UnitId.ordinal(silence.unit())));
      known = new Marked(silent, ordinals);
      last = known;
    }
    return known.ordinals;
  }
}
