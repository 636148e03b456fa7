package muster.protocol.attach;

import java.util.List;
import java.util.stream.Stream;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.roster.Roster;

/**
 * What a hub does not know of the files that have too few shares to be rebuilt.
 *
 * @param hubs those that did not say whether they have shares of them
 * @param lackedShares the fewest further shares that would rebuild one that it has taken for an
 *     upload that broke off
 */
record Unheard(List<Integer> hubs, int lackedShares) {
  static final Unheard NOBODY = new Unheard(List.of(), Roster.MAX_HUBS);

  /** Of a file that a declared loss left short. A hub whose share it may need is not retired. */
  static Unheard staying(List<Integer> hubs) {
    return new Unheard(hubs, NOBODY.lackedShares);
  }

  static Unheard read(Decoder in) {
    return new Unheard(
        in.list(Roster.MAX_HUBS, from -> from.count(Roster.MAX_HUBS)), in.count(Roster.MAX_HUBS));
  }

  Encoder write(Encoder out) {
    return out.list(hubs, (hub, to) -> to.varint(hub)).varint(lackedShares);
  }

  boolean isEmpty() {
    return hubs.isEmpty();
  }

  Unheard and(Unheard other) {
    return new Unheard(
        Stream.concat(hubs.stream(), other.hubs.stream()).distinct().sorted().toList(),
        Math.min(lackedShares, other.lackedShares));
  }

  /** Whether it leaves open all that the other does. */
  boolean includes(Unheard other) {
    return equals(and(other));
  }
}
