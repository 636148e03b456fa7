package muster.proof.file;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;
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
import muster.proof.log.KeyChain;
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
  private record HeadFields(long size, KeyChain keys, long timeMillis, Signature signature) {}

  /** An entry whose root is not yet known. */
  private record Outline(long unit, long size, @Nullable HeadFields head, List<Long> listedCuts) {}

  /**
   * A witness whose frontier is not yet known.
   *
   * @param deltas how far it is below each entry, from the place in hand on
   * @param listed its entries at the varying places before that one
   */
  private record Offer(
      Inventory inventory,
      Deltas.Cursor deltas,
      List<Entry> listed,
      List<Entry> beyond,
      long echoedCounter,
      List<Hash> echoPath) {
    /** Places must come in order. */
    long takeBelow(int place) {
      if (deltas.index() != place) {
        return 0;
      }
      long below = deltas.value();
      deltas.next();
      return below;
    }

    void list(Log log, long below) {
      long size = log.entry().size() - below;
      MalformedException.require(size >= -1, "a witness has a negative size");
      if (size >= 0) {
        listed.add(Objects.requireNonNull(log.prefix(size)));
      }
    }
  }

  /** Makes the log at each place, in order. */
  private interface Folding {
    Log logAt(int place, long[] cuts);
  }

  private final Decoder in;
  private final BitSet varying = new BitSet();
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

    BitSet forked = forkedPlaces(outlines);
    // A forked log's prefixes may come in another order.
    varying.or(forked);
    int[] places = varying.stream().toArray();
    List<Log> logs = logs(outlines, offers, folding);
    List<Entry> entries = logs.stream().map(Log::entry).toList();
    Frontier frontier = Frontier.of(entries);
    MalformedException.require(frontier.entries().equals(entries), "the entries are out of order");
    List<Testimony> testimonies = new ArrayList<>();
    for (Offer offer : offers) {
      Standing standing = standings.get(offer.inventory().standing());
      if (standing == null) {
        throw new MalformedException("a witness's standing is missing");
      }
      List<Entry> part = offer.listed();
      boolean hasOurUnits =
          forked.isEmpty() && offer.beyond().isEmpty() && part.size() == places.length;
      if (!hasOurUnits) {
        part.addAll(offer.beyond());
        part = Frontier.of(part).entries();
        hasOurUnits = frontier.hasUnitsOf(part, places);
      }
      Witness witness =
          new Witness(
              offer.inventory(),
              standing,
              hasOurUnits ? frontier.overlaid(places, part) : frontier.replacing(places, part),
              offer.echoedCounter(),
              offer.echoPath());
      testimonies.add(new Testimony(witness, offer.beyond(), hasOurUnits ? part : null));
    }
    return new ProofContents(cluster, branches, frontier, logs, varying, testimonies, anchor);
  }

  /** Each witness takes its entry from a log while that is still in the processor's cache. */
  private List<Log> logs(List<Outline> outlines, List<Offer> offers, Folding folding) {
    List<Log> logs = new ArrayList<>(outlines.size());
    long[] ofEachWitness = new long[offers.size()];
    for (int place = 0; place < outlines.size(); place++) {
      long[] below = varying.get(place) ? ofEachWitness : Cuts.NONE;
      for (int i = 0; i < below.length; i++) {
        below[i] = offers.get(i).takeBelow(place);
      }
      Outline outline = outlines.get(place);
      Log log = folding.logAt(place, Cuts.of(outline.size(), below, outline.listedCuts()));
      for (int i = 0; i < below.length; i++) {
        offers.get(i).list(log, below[i]);
      }
      logs.add(log);
    }
    return logs;
  }

  private static BitSet forkedPlaces(List<Outline> outlines) {
    BitSet forked = new BitSet();
    for (int place = 1; place < outlines.size(); place++) {
      if (outlines.get(place).unit() == outlines.get(place - 1).unit()) {
        forked.set(place - 1, place + 1);
      }
    }
    return forked;
  }

  private Outline outline() {
    long unit = sum(previousUnit, in.varint());
    previousUnit = unit;
    long size = in.varint();
    if (size == 0) {
      return new Outline(unit, 0, null, List.of());
    }
    HeadFields head =
        new HeadFields(
            sum(size, in.varint()), KeyChain.read(in, unit), in.i64(), Signature.read(in));
    return new Outline(unit, size, head, in.list(Frontier.MAX_ENTRIES, Decoder::varint));
  }

  private Offer offer(int entryCount, boolean anchored) {
    Inventory inventory = Inventory.read(in);
    MalformedException.require(
        inventory.hub() > previousHub, "witnesses are repeated or out of order");
    previousHub = inventory.hub();
    // They are read twice, which is quicker than keeping a number for each witness and entry.
    var again =
        new Deltas.Cursor(new Decoder(in.source(), in.position(), in.remaining()), entryCount);
    var deltas = new Deltas.Cursor(in, entryCount);
    for (; deltas.index() < deltas.count(); deltas.next()) {
      varying.set(deltas.index());
    }
    MalformedException.require(deltas.count() == entryCount, "a witness leaves out entries");
    List<Entry> listed = new ArrayList<>();
    List<Entry> beyond = in.list(Frontier.MAX_ENTRIES, Entry::read);
    return anchored
        ? new Offer(inventory, again, listed, beyond, in.i64(), in.list(MAX_ECHO_PATH, Hash::read))
        : new Offer(inventory, again, listed, beyond, 0, List.of());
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
        new Head(unit, head.size(), headRoot, head.timeMillis(), head.signature(), head.keys()),
        prefixes);
  }

  private Peaks extend(Peaks peaks, long toSize) {
    return peaks.extend(toSize, Tiles.read(in, peaks.size(), toSize));
  }

  private static long sum(long a, long b) {
    MalformedException.require(a + b >= 0, "a number has more than 63 bits");
    return a + b;
  }
}
