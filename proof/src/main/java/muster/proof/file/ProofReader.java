package muster.proof.file;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.stream.LongStream;
import muster.proof.claim.Inventory;
import muster.proof.claim.Standing;
import muster.proof.codec.Decoder;
import muster.proof.codec.Deltas;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.crypto.Signature;
import muster.proof.file.ProofContents.Log;
import muster.proof.file.ProofContents.Testimony;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Frontier;
import muster.proof.log.Head;
import muster.proof.roster.Roster;
import muster.proof.roster.UnitInfo;
import muster.proof.tree.Peaks;
import muster.proof.tree.Tiles;
import org.jspecify.annotations.Nullable;

/** Parses what {@link ProofWriter} writes, and folds the tiles into the roots that it left out. */
final class ProofReader {
  private static final int MAX_ROSTER_RECORDS = 1 << 20;
  private static final int MAX_ECHO_PATH = 10;

  /** What an entry's head says, but for its root. */
  private record HeadFields(long size, long timeMillis, Signature signature) {}

  /** An entry whose root is not yet known. */
  private record Outline(long unit, long size, @Nullable HeadFields head, List<Long> listedCuts) {}

  /**
   * A witness whose frontier is not yet known.
   *
   * @param below for each of {@code places}, how far it is below the entry there
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Offer(
      Inventory inventory,
      BitSet places,
      long[] below,
      List<Entry> beyond,
      long echoedCounter,
      List<Hash> echoPath) {}

  /** Makes the log at each place, in order. */
  private interface Folding {
    Log logAt(int place, long[] cuts);
  }

  private final Decoder in;
  private long previousUnit;
  private int previousHub = -1;

  private ProofReader(Decoder in) {
    this.in = in;
  }

  static ProofContents read(Decoder in) {
    return new ProofReader(in).contents();
  }

  private ProofContents contents() {
    in.version(Proof.VERSION, "the proof");
    Hash cluster = Hash.read(in);
    List<List<FieldRecord>> branches =
        in.list(Roster.MAX_BRANCHES, _ -> in.list(MAX_ROSTER_RECORDS, FieldRecord::read));
    List<Outline> outlines = in.list(Frontier.MAX_ENTRIES, _ -> outline());
    return witnessed(
        cluster,
        branches,
        outlines,
        Roster.MAX_HUBS,
        (place, cuts) -> fold(outlines.get(place), cuts));
  }

  /** See {@link ProofContents#over}. */
  static ProofContents readOver(
      Decoder in, Roster roster, Frontier frontier, BiFunction<Entry, Long, Hash> rootAt) {
    List<Entry> entries = frontier.entries();
    return new ProofReader(in)
        .witnessed(
            roster.cluster(),
            List.of(),
            entries.stream().map(entry -> outlineOf(entry, roster)).toList(),
            roster.hubs().size(),
            (place, cuts) -> {
              Entry entry = entries.get(place);
              List<Entry> prefixes = new ArrayList<>(cuts.length);
              for (long cut : cuts) {
                prefixes.add(new Entry(entry.unit(), cut, rootAt.apply(entry, cut)));
              }
              return new Log(entry, null, prefixes);
            });
  }

  private static Outline outlineOf(Entry entry, Roster roster) {
    UnitInfo unit = roster.unit(entry.unit());
    Entry cutOff = unit == null ? null : unit.cutOff();
    long cut = cutOff == null ? 0 : cutOff.size();
    return new Outline(
        entry.unit(), entry.size(), null, cut > 0 && cut < entry.size() ? List.of(cut) : List.of());
  }

  /** Reads on from the anchor. */
  private ProofContents witnessed(
      Hash cluster,
      List<List<FieldRecord>> branches,
      List<Outline> outlines,
      int maxHubs,
      Folding folding) {
    Anchor anchor = in.optional(Anchor::read);
    Map<Hash, Standing> standings = new HashMap<>();
    in.list(Roster.MAX_HUBS, Standing::read).forEach(s -> standings.put(s.hash(), s));
    int maxWitnesses = Proof.MAX_WITNESSED_ENTRIES / Math.max(1, outlines.size());
    List<Offer> offers =
        in.list(Math.min(maxHubs, maxWitnesses), _ -> offer(outlines.size(), anchor != null));

    BitSet varying = varying(outlines, offers);
    int[] places = varying.stream().toArray();
    long[][] below = offers.stream().map(offer -> belowAt(places, offer)).toArray(long[][]::new);
    Cuts cuts = new Cuts(below);
    List<Log> logs = new ArrayList<>(outlines.size());
    for (int place = 0, rank = 0; place < outlines.size(); place++) {
      Outline outline = outlines.get(place);
      long[] sizes =
          varying.get(place)
              ? cuts.of(rank++, outline.size(), outline.listedCuts())
              : Cuts.NO_WITNESSES.of(0, outline.size(), outline.listedCuts());
      logs.add(folding.logAt(place, sizes));
    }
    List<Entry> entries = logs.stream().map(Log::entry).toList();
    Frontier frontier = Frontier.of(entries);
    MalformedException.require(frontier.entries().equals(entries), "the entries are out of order");
    List<Testimony> testimonies = new ArrayList<>();
    for (Offer offer : offers) {
      Standing standing = standings.get(offer.inventory().standing());
      if (standing == null) {
        throw new MalformedException("a witness's standing is missing");
      }
      Frontier part = listed(logs, places, below[testimonies.size()], offer.beyond());
      Witness witness =
          new Witness(
              offer.inventory(),
              standing,
              frontier.replacing(places, part),
              offer.echoedCounter(),
              offer.echoPath());
      testimonies.add(
          new Testimony(
              witness, offer.beyond(), frontier.hasUnitsOf(part, places) ? part.entries() : null));
    }
    return new ProofContents(cluster, branches, frontier, logs, varying, testimonies, anchor);
  }

  /** All of a forked log's places count, since their prefixes may come in another order. */
  private static BitSet varying(List<Outline> outlines, List<Offer> offers) {
    BitSet varying = new BitSet();
    offers.forEach(offer -> varying.or(offer.places()));
    for (int place = 1; place < outlines.size(); place++) {
      if (outlines.get(place).unit() == outlines.get(place - 1).unit()) {
        varying.set(place - 1, place + 1);
      }
    }
    return varying;
  }

  private static long[] belowAt(int[] places, Offer offer) {
    long[] below = new long[places.length];
    for (int i = 0, next = 0; i < places.length; i++) {
      below[i] = offer.places().get(places[i]) ? offer.below()[next++] : 0;
    }
    return below;
  }

  private Outline outline() {
    long unit = sum(previousUnit, in.varint());
    previousUnit = unit;
    long size = in.varint();
    if (size == 0) {
      return new Outline(unit, 0, null, List.of());
    }
    HeadFields head = new HeadFields(sum(size, in.varint()), in.i64(), Signature.read(in));
    return new Outline(unit, size, head, in.list(Frontier.MAX_ENTRIES, Decoder::varint));
  }

  private Offer offer(int entryCount, boolean anchored) {
    Inventory inventory = Inventory.read(in);
    MalformedException.require(
        inventory.hub() > previousHub, "witnesses are repeated or out of order");
    previousHub = inventory.hub();
    Deltas.Cursor deltas = new Deltas.Cursor(in, entryCount);
    BitSet places = new BitSet();
    LongStream.Builder values = LongStream.builder();
    for (; deltas.index() < deltas.count(); deltas.next()) {
      places.set(deltas.index());
      values.add(deltas.value());
    }
    MalformedException.require(deltas.count() == entryCount, "a witness leaves out entries");
    long[] below = values.build().toArray();
    List<Entry> beyond = in.list(Frontier.MAX_ENTRIES, Entry::read);
    return anchored
        ? new Offer(inventory, places, below, beyond, in.i64(), in.list(MAX_ECHO_PATH, Hash::read))
        : new Offer(inventory, places, below, beyond, 0, List.of());
  }

  private Log fold(Outline outline, long[] cuts) {
    long unit = outline.unit();
    HeadFields head = outline.head();
    if (head == null) {
      return new Log(Entry.empty(unit), null, List.of());
    }
    List<Entry> prefixes = cuts.length == 0 ? List.of() : new ArrayList<>(cuts.length);
    Entry entry;
    Hash headRoot;
    if (cuts.length == 0 && head.size() == outline.size()) {
      headRoot = Hash.read(in);
      entry = new Entry(unit, outline.size(), headRoot);
    } else {
      Peaks peaks = Peaks.EMPTY;
      for (long cut : cuts) {
        peaks = extend(peaks, cut);
        prefixes.add(Entry.of(unit, peaks));
      }
      peaks = extend(peaks, outline.size());
      entry = Entry.of(unit, peaks);
      headRoot = extend(peaks, head.size()).root();
    }
    return new Log(
        entry,
        new Head(unit, head.size(), headRoot, head.timeMillis(), head.signature()),
        prefixes);
  }

  private Peaks extend(Peaks peaks, long toSize) {
    return peaks.extend(toSize, Tiles.read(in, peaks.size(), toSize));
  }

  /** What a witness lists in place of the entries at those places. */
  private static Frontier listed(List<Log> logs, int[] places, long[] below, List<Entry> beyond) {
    List<Entry> entries = new ArrayList<>(below.length + beyond.size());
    for (int i = 0; i < below.length; i++) {
      Log log = logs.get(places[i]);
      long size = log.entry().size() - below[i];
      MalformedException.require(size >= -1, "a witness has a negative size");
      if (size >= 0) {
        entries.add(Objects.requireNonNull(log.prefix(size)));
      }
    }
    entries.addAll(beyond);
    return Frontier.of(entries);
  }

  private static long sum(long a, long b) {
    MalformedException.require(a + b >= 0, "a number has more than 63 bits");
    return a + b;
  }
}
