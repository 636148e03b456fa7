package muster.proof.file;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;
import muster.proof.log.Entry;
import muster.proof.log.Frontier;
import muster.proof.log.Sizes;
import muster.proof.log.UnitId;
import muster.proof.roster.Roster;
import muster.proof.roster.UnitInfo;
import muster.proof.tree.Merkle;
import org.jspecify.annotations.Nullable;

/**
 * A frontier in about two bytes for each log. Whoever holds the logs can work out their roots.
 *
 * @param sizes by ordinal, and 0 for a log that is spelled out
 * @param spelled all the entries of the logs that have forked
 * @param mixedRoots the exclusive or of the other logs' roots. It tells which branch was meant, of
 *     a log that has forked since.
 */
public record SizedFrontier(Sizes sizes, List<Entry> spelled, Hash mixedRoots) {
  /** The roots that a log's branches have at one size. */
  public interface Roots {
    List<Hash> at(long unit, long size);
  }

  /** The difference that some of the alternatives make to the mixed roots. */
  private record Swaps(BigInteger difference, BigInteger chosen) {
    Swaps reducedBy(Map<Integer, Swaps> byTopBit) {
      Swaps rest = this;
      for (Swaps known; (known = byTopBit.get(rest.difference.bitLength())) != null; ) {
        rest = new Swaps(rest.difference.xor(known.difference), rest.chosen.xor(known.chosen));
      }
      return rest;
    }
  }

  public static SizedFrontier of(Frontier frontier) {
    List<Entry> entries = frontier.entries();
    long[] sizes = new long[UnitId.ordinal(entries.getLast().unit()) + 1];
    List<Entry> spelled = new ArrayList<>();
    Hash mixed = Hash.ZERO;
    for (Entry entry : entries) {
      if (frontier.entriesOf(entry.unit()).size() > 1) {
        spelled.add(entry);
      } else {
        sizes[UnitId.ordinal(entry.unit())] = entry.size();
        mixed = mixed.xor(entry.root());
      }
    }
    return new SizedFrontier(Sizes.of(sizes), spelled, mixed);
  }

  public static SizedFrontier read(Decoder in) {
    long[] sizes = new long[in.count(Roster.MAX_UNITS + 1)];
    for (int ordinal = 0; ordinal < sizes.length; ordinal++) {
      sizes[ordinal] = in.varint();
    }
    return new SizedFrontier(Sizes.of(sizes), Frontier.read(in).entries(), Hash.read(in));
  }

  public void write(Encoder out) {
    out.varint(sizes.count());
    for (long size : sizes.toArray()) {
      out.varint(size);
    }
    out.list(spelled, Entry::write).hash(mixedRoots);
  }

  /** That of the unit's longest branch. */
  public long sizeOf(long unit) {
    int ordinal = UnitId.ordinal(unit);
    long plain = ordinal < sizes.count() ? sizes.get(ordinal) : 0;
    return plain > 0
        ? plain
        : spelled.stream().filter(tip -> tip.unit() == unit).mapToLong(Entry::size).max().orElse(0);
  }

  public Hash hash() {
    Encoder out = new Encoder();
    write(out);
    return Hash.of(out);
  }

  /**
   * The frontier with that state root, or null if these logs do not give it.
   *
   * @param roster the frontier's own
   */
  public @Nullable Frontier resolve(Roster roster, Hash stateRoot, Roots held) {
    if (sizes.count() != roster.units().size() + 1) {
      return null;
    }
    Map<Long, Entry> plain = new LinkedHashMap<>();
    Set<Long> forked = spelled.stream().map(Entry::unit).collect(Collectors.toSet());
    if (!forked.contains(UnitId.ROSTER)) {
      plain.put(UnitId.ROSTER, roster.entry());
    }
    List<Entry> alternatives = new ArrayList<>();
    for (UnitInfo unit : roster.units()) {
      long size = sizes.get(UnitId.ordinal(unit.id()));
      List<Hash> roots = size == 0 ? List.of(Merkle.EMPTY) : held.at(unit.id(), size);
      if (roots.isEmpty()) {
        return null;
      } else if (!forked.contains(unit.id())) {
        plain.put(unit.id(), new Entry(unit.id(), size, roots.getFirst()));
        roots.stream().skip(1).forEach(root -> alternatives.add(new Entry(unit.id(), size, root)));
      }
    }
    meantAmong(alternatives, plain).forEach(entry -> plain.put(entry.unit(), entry));
    Frontier found = Frontier.of(Stream.concat(plain.values().stream(), spelled.stream()).toList());
    return found.root().equals(stateRoot) ? found : null;
  }

  /** By Gaussian elimination, since trying each choice of branches would take for ever. */
  private List<Entry> meantAmong(List<Entry> alternatives, Map<Long, Entry> guessed) {
    Map<Integer, Swaps> byTopBit = new HashMap<>();
    for (int i = 0; i < alternatives.size(); i++) {
      Entry other = alternatives.get(i);
      Hash difference = other.root().xor(Objects.requireNonNull(guessed.get(other.unit())).root());
      Swaps swaps = new Swaps(number(difference), BigInteger.ONE.shiftLeft(i)).reducedBy(byTopBit);
      if (swaps.difference.signum() != 0) {
        byTopBit.put(swaps.difference.bitLength(), swaps);
      }
    }
    Hash error = guessed.values().stream().map(Entry::root).reduce(mixedRoots, Hash::xor);
    BigInteger chosen = new Swaps(number(error), BigInteger.ZERO).reducedBy(byTopBit).chosen;
    return IntStream.range(0, alternatives.size())
        .filter(chosen::testBit)
        .mapToObj(alternatives::get)
        .toList();
  }

  private static BigInteger number(Hash hash) {
    return new BigInteger(1, hash.toArray());
  }
}
