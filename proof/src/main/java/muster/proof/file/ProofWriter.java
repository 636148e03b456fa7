package muster.proof.file;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import muster.proof.claim.Standing;
import muster.proof.codec.Deltas;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Frontier;
import muster.proof.log.Head;
import muster.proof.log.Sizes;
import muster.proof.log.StateTree;
import muster.proof.log.UnitId;
import muster.proof.roster.RosterChange;
import muster.proof.tree.HashTree;
import muster.proof.tree.Tiles;
import org.jspecify.annotations.Nullable;

/**
 * Encodes proofs under one roster. It keeps each log's bytes, so that a later proof costs what has
 * changed, and copying the rest. It trusts its caller, and checks no signature. For one thread.
 */
public final class ProofWriter {
  /** A version, a type and an entry. */
  private static final int MAX_REVOCATION_BYTES = 2 + Long.BYTES + 9 + Hash.BYTES;

  private final ProvedLog[] logs;
  private final int[] ordinals;
  private final StateTree tree;
  private final Map<Long, List<Entry>> cutOffs;
  private final byte[][] opening;
  private final byte[][] outlines;

  /** Each entry's tiles if no witness is below it. */
  private final byte[][] uncutTiles;

  /** By place, the cuts that an outline lists, if there are any. */
  private final Map<Integer, List<Long>> listedCuts = new HashMap<>();

  private final Encoder part = new Encoder();
  private final long[] entrySizes;

  /** By ordinal, the place of the log's first entry. One more gives the end of the last. */
  private final int[] firstPlaces;

  /** The size of each log's first entry, but for the logs that have been replaced since. */
  private Sizes sizes;

  private final BitSet replaced = new BitSet();

  /**
   * Starts at the frontier that {@code unsorted} make up. Both lists may be in any order.
   *
   * @param rosterBranches the records of each entry of log 0. A branch that goes on to the entry's
   *     head is written that far, so that a hub enrolled later can sign for an old frontier.
   */
  public ProofWriter(
      Hash cluster, List<List<FieldRecord>> rosterBranches, List<ProvedLog> unsorted) {
    logs = inOrder(unsorted).toArray(ProvedLog[]::new);
    List<Entry> entries = Arrays.stream(logs).map(ProvedLog::entry).toList();
    ordinals = entries.stream().mapToInt(entry -> UnitId.ordinal(entry.unit())).toArray();
    entrySizes = new long[logs.length];
    tree = new StateTree(Frontier.of(entries));
    List<List<FieldRecord>> branches = branchesInOrder(rosterBranches);
    cutOffs = cutOffs(branches);
    opening = opening(cluster, branches);
    outlines = new byte[logs.length][];
    uncutTiles = new byte[logs.length][];
    for (int place = 0; place < logs.length; place = endOfLog(place)) {
      encodeLog(place);
    }
    firstPlaces = new int[ordinals[logs.length - 1] + 2];
    Arrays.stream(ordinals).forEach(ordinal -> firstPlaces[ordinal + 1]++);
    for (int ordinal = 1; ordinal < firstPlaces.length; ordinal++) {
      firstPlaces[ordinal] += firstPlaces[ordinal - 1];
    }
    sizes = Sizes.of(new long[firstPlaces.length - 1]);
    Arrays.stream(ordinals).forEach(replaced::set);
  }

  /**
   * Replaces all the entries of one unit, which is not the roster.
   *
   * @return false, with nothing changed, unless they are as many as before
   */
  public boolean replace(List<ProvedLog> branches) {
    int ordinal = UnitId.ordinal(branches.getFirst().entry().unit());
    int place = firstPlaces[ordinal];
    if (firstPlaces[ordinal + 1] - place != branches.size()) {
      return false;
    }
    for (ProvedLog log : inOrder(branches)) {
      tree.set(place, log.entry());
      logs[place++] = log;
    }
    encodeLog(firstPlaces[ordinal]);
    replaced.set(ordinal);
    return true;
  }

  /** Of the frontier as it is now. The next proof finds that work done. */
  public Hash stateRoot() {
    return tree.root();
  }

  /** {@code witnesses} are at most one for each hub, in any order. */
  public Proof write(List<SizedWitness> witnesses, @Nullable Anchor anchor) {
    int[] varying = varyingPlaces(witnesses);
    part.optional(anchor, Anchor::write);
    long[][] deltas = writeWitnesses(witnesses, varying, anchor != null);
    long[] below = new long[deltas.length];
    byte[][] currency = {part.take()};
    byte[][] tiles = uncutTiles.clone();
    for (int i = 0; i < varying.length; i++) {
      int place = varying[i];
      for (int witness = 0; witness < below.length; witness++) {
        below[witness] = deltas[witness][i];
      }
      tiles[place] =
          tiles(
              logs[place],
              Cuts.of(entrySizes[place], below, listedCuts.getOrDefault(place, List.of())));
    }
    return new Proof(new ProofLayout(opening, outlines.clone(), currency, tiles), tree.frontier());
  }

  private static List<ProvedLog> inOrder(List<ProvedLog> logs) {
    return logs.size() == 1
        ? logs
        : logs.stream().sorted(Comparator.comparing(ProvedLog::entry)).toList();
  }

  private int endOfLog(int place) {
    int end = place + 1;
    while (end < logs.length && ordinals[end] == ordinals[place]) {
      end++;
    }
    return end;
  }

  /** All that comes before the first outline. */
  private byte[][] opening(Hash cluster, List<List<FieldRecord>> branches) {
    List<byte[]> parts = new ArrayList<>();
    parts.add(part.u8(Proof.VERSION).hash(cluster).varint(branches.size()).take());
    for (List<FieldRecord> branch : branches) {
      parts.add(part.varint(branch.size()).take());
      for (FieldRecord record : branch) {
        record.write(part);
        parts.add(part.take());
      }
    }
    parts.add(part.varint(logs.length).take());
    return parts.toArray(byte[][]::new);
  }

  private List<List<FieldRecord>> branchesInOrder(List<List<FieldRecord>> given) {
    List<List<FieldRecord>> branches = new ArrayList<>();
    for (ProvedLog log : Arrays.copyOf(logs, tree.placeOf(UnitId.ROSTER + 1))) {
      Entry head = Objects.requireNonNull(log.seal(), "the roster is empty").head().entry();
      branches.add(
          recordsOf(head, given)
              .or(() -> recordsOf(log.entry(), given))
              .orElseThrow(() -> new IllegalArgumentException("no records for " + log.entry())));
    }
    return branches;
  }

  private static Optional<List<FieldRecord>> recordsOf(Entry entry, List<List<FieldRecord>> given) {
    return given.stream()
        .filter(branch -> branch.size() >= entry.size())
        .map(branch -> branch.subList(0, (int) entry.size()))
        .filter(prefix -> HashTree.of(FieldRecord.leafHashes(prefix)).root().equals(entry.root()))
        .findFirst();
  }

  /** Every cut-off that the roster ever named. One that was replaced only costs a few hashes. */
  private static Map<Long, List<Entry>> cutOffs(List<List<FieldRecord>> branches) {
    Map<Long, List<Entry>> cutOffs = new HashMap<>();
    for (List<FieldRecord> branch : branches) {
      for (FieldRecord record : branch) {
        Entry cutOff = cutOffIn(record);
        if (cutOff != null) {
          cutOffs.computeIfAbsent(cutOff.unit(), _ -> new ArrayList<>()).add(cutOff);
        }
      }
    }
    return cutOffs;
  }

  private static @Nullable Entry cutOffIn(FieldRecord record) {
    // Enrolments are most of a roster, and need not be parsed for each proof.
    if (record.blob().length > MAX_REVOCATION_BYTES) {
      return null;
    }
    try {
      return RosterChange.from(record) instanceof RosterChange.Revoke(Entry cutOff) ? cutOff : null;
    } catch (MalformedException _) {
      return null;
    }
  }

  /** Makes the bytes of the log whose entries begin there. */
  private void encodeLog(int first) {
    int end = endOfLog(first);
    long unit = tree.get(first).unit();
    List<Entry> compared =
        end - first == 1
            ? List.of()
            : Frontier.of(IntStream.range(first, end).mapToObj(tree::get).toList())
                .shortestOf(unit);
    for (int place = first; place < end; place++) {
      Entry entry = tree.get(place);
      List<Long> listed = listedCuts(entry, compared, cutOffs.getOrDefault(unit, List.of()));
      listedCuts.compute(place, (_, _) -> listed.isEmpty() ? null : listed);
      entrySizes[place] = entry.size();
      part.varint(entry.unit() - (place == 0 ? 0 : tree.get(place - 1).unit()))
          .varint(entry.size());
      if (entry.size() > 0) {
        Head head = Objects.requireNonNull(logs[place].seal()).head();
        head.keyChain().write(part.varint(head.size() - entry.size()));
        head.signature().write(part.i64(head.timeMillis()));
        part.list(listed, (cut, to) -> to.varint(cut));
      }
      outlines[place] = part.take();
      uncutTiles[place] = tiles(logs[place], Cuts.of(entry.size(), Cuts.NONE, listed));
    }
  }

  /** A checker must see that the compared branches differ, and whether a cut-off is a prefix. */
  private static List<Long> listedCuts(Entry entry, List<Entry> compared, List<Entry> cutOffs) {
    if (compared.isEmpty() && cutOffs.isEmpty()) {
      return List.of();
    }
    return Stream.concat(compared.stream().filter(_ -> compared.contains(entry)), cutOffs.stream())
        .map(Entry::size)
        .filter(size -> size > 0 && size < entry.size())
        .distinct()
        .sorted()
        .toList();
  }

  /** The places, in order, at which some witness may not have the frontier's own entry. */
  private int[] varyingPlaces(List<SizedWitness> witnesses) {
    sizes = sizes.with(replaced, ordinal -> entrySizes[firstPlaces[ordinal]]);
    replaced.clear();
    BitSet varying = new BitSet();
    for (SizedWitness witness : witnesses) {
      varying.or(witness.sizes().differences(sizes));
      varying.or(unsized(witness));
    }
    BitSet places = new BitSet();
    varying.get(0, sizes.count()).stream()
        .forEach(ordinal -> places.set(firstPlaces[ordinal], firstPlaces[ordinal + 1]));
    return places.stream().toArray();
  }

  /** The ordinals of the logs for which the witness's size does not stand. */
  private BitSet unsized(SizedWitness witness) {
    BitSet unsized = new BitSet();
    unsized.set(Math.min(witness.sizes().count(), sizes.count()), sizes.count());
    witness.spelled().entries().stream()
        .mapToInt(entry -> UnitId.ordinal(entry.unit()))
        .filter(ordinal -> ordinal >= 0 && ordinal < sizes.count())
        .forEach(unsized::set);
    return unsized;
  }

  /** Returns how far each is below the entry at each varying place. */
  private long[][] writeWitnesses(List<SizedWitness> unsorted, int[] varying, boolean anchored) {
    List<SizedWitness> witnesses =
        unsorted.stream().sorted(Comparator.comparingInt(w -> w.inventory().hub())).toList();
    part.list(witnesses.stream().map(SizedWitness::standing).distinct().toList(), Standing::write);
    part.varint(witnesses.size());
    long[][] deltas = new long[witnesses.size()][];
    for (int i = 0; i < deltas.length; i++) {
      SizedWitness witness = witnesses.get(i);
      witness.inventory().write(part);
      List<Entry> beyond = new ArrayList<>();
      deltas[i] = deltasOf(witness, varying, beyond);
      Deltas.write(part, logs.length, varying, deltas[i]);
      part.list(beyond, Entry::write);
      if (anchored) {
        part.i64(witness.echoedCounter()).list(witness.echoPath(), Hash::write);
      }
    }
    return deltas;
  }

  /**
   * How far the witness is below the entry at each of those places, or one more than the entry's
   * size where it has no prefix of it. Entries that find no place go to {@code beyond}.
   */
  private long[] deltasOf(SizedWitness witness, int[] places, List<Entry> beyond) {
    BitSet unsized = unsized(witness);
    long[] below = new long[places.length];
    for (int i = 0; i < below.length; i++) {
      int ordinal = ordinals[places[i]];
      below[i] = entrySizes[places[i]] - (unsized.get(ordinal) ? -1 : witness.sizes().get(ordinal));
    }
    int first = 0;
    for (Entry entry : witness.spelled().entries()) {
      while (first < below.length
          && Long.compareUnsigned(tree.get(places[first]).unit(), entry.unit()) < 0) {
        first++;
      }
      if (!place(entry, places, first, below)) {
        beyond.add(entry);
      }
    }
    return below;
  }

  private boolean place(Entry entry, int[] places, int first, long[] below) {
    for (int i = first; i < below.length && tree.get(places[i]).unit() == entry.unit(); i++) {
      if (below[i] > entrySizes[places[i]] && logs[places[i]].hasPrefix(entry)) {
        below[i] = entrySizes[places[i]] - entry.size();
        return true;
      }
    }
    return false;
  }

  private byte[] tiles(ProvedLog log, long[] cuts) {
    long size = log.entry().size();
    if (size == 0) {
      return part.take();
    }
    List<Hash> tail = Objects.requireNonNull(log.seal()).tail();
    if (cuts.length == 0 && tail.isEmpty()) {
      return part.hash(log.entry().root()).take();
    }
    long from = 0;
    for (long cut : cuts) {
      Tiles.write(part, Tiles.of(log.nodes(), from, cut));
      from = cut;
    }
    Tiles.write(part, Tiles.of(log.nodes(), from, size));
    Tiles.write(part, tail);
    return part.take();
  }
}
