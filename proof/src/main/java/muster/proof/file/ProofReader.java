package muster.proof.file;

import java.util.ArrayList;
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

  /** A witness whose frontier is not yet known. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Offer(
      Inventory inventory,
      long[] below,
      List<Entry> beyond,
      long echoedCounter,
      List<Hash> echoPath) {}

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
        outlines.size(),
        Roster.MAX_HUBS,
        (place, cuts) -> fold(place, outlines.get(place), cuts));
  }

  /** See {@link ProofContents#over}. */
  static ProofContents readOver(
      Decoder in, Roster roster, Frontier frontier, BiFunction<Entry, Long, Hash> rootAt) {
    List<Entry> entries = frontier.entries();
    return new ProofReader(in)
        .witnessed(
            roster.cluster(),
            List.of(),
            entries.size(),
            roster.hubs().size(),
            (place, cuts) -> {
              Entry entry = entries.get(place);
              UnitInfo unit = roster.unit(entry.unit());
              Entry cutOff = unit == null ? null : unit.cutOff();
              List<Long> listed =
                  cutOff != null && cutOff.size() > 0 && cutOff.size() < entry.size()
                      ? List.of(cutOff.size())
                      : List.of();
              Map<Long, Entry> prefixes = new HashMap<>();
              prefixes.put(0L, Entry.empty(entry.unit()));
              prefixes.put(entry.size(), entry);
              for (long cut : cuts.of(place, entry.size(), listed)) {
                prefixes.put(cut, new Entry(entry.unit(), cut, rootAt.apply(entry, cut)));
              }
              return new Log(entry, null, prefixes);
            });
  }

  /** Reads on from the anchor. {@code logAt} is asked for each place, in order. */
  private ProofContents witnessed(
      Hash cluster,
      List<List<FieldRecord>> branches,
      int entryCount,
      int maxHubs,
      BiFunction<Integer, Cuts, Log> logAt) {
    Anchor anchor = in.optional(Anchor::read);
    Map<Hash, Standing> standings = new HashMap<>();
    in.list(Roster.MAX_HUBS, Standing::read).forEach(s -> standings.put(s.hash(), s));
    int maxWitnesses = Proof.MAX_WITNESSED_ENTRIES / Math.max(1, entryCount);
    List<Offer> offers =
        in.list(Math.min(maxHubs, maxWitnesses), _ -> offer(entryCount, anchor != null));

    Cuts cuts = new Cuts(offers.stream().map(Offer::below).toArray(long[][]::new));
    List<Log> logs = new ArrayList<>(entryCount);
    while (logs.size() < entryCount) {
      logs.add(logAt.apply(logs.size(), cuts));
    }
    List<Entry> entries = logs.stream().map(Log::entry).toList();
    Frontier frontier = Frontier.of(entries);
    MalformedException.require(frontier.entries().equals(entries), "the entries are out of order");
    List<Testimony> testimonies =
        offers.stream().map(offer -> testimony(offer, logs, standings)).toList();
    return new ProofContents(cluster, branches, frontier, logs, testimonies, anchor);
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
    long[] below = Deltas.read(in, entryCount);
    MalformedException.require(below.length == entryCount, "a witness leaves out entries");
    List<Entry> beyond = in.list(Frontier.MAX_ENTRIES, Entry::read);
    return anchored
        ? new Offer(inventory, below, beyond, in.i64(), in.list(MAX_ECHO_PATH, Hash::read))
        : new Offer(inventory, below, beyond, 0, List.of());
  }

  private Log fold(int index, Outline outline, Cuts allCuts) {
    long unit = outline.unit();
    Map<Long, Entry> prefixes = new HashMap<>();
    prefixes.put(0L, Entry.empty(unit));
    HeadFields head = outline.head();
    if (head == null) {
      return new Log(Entry.empty(unit), null, prefixes);
    }
    long[] cuts = allCuts.of(index, outline.size(), outline.listedCuts());
    Entry entry;
    Hash headRoot;
    if (cuts.length == 0 && head.size() == outline.size()) {
      headRoot = Hash.read(in);
      entry = new Entry(unit, outline.size(), headRoot);
    } else {
      Peaks peaks = Peaks.EMPTY;
      for (long cut : cuts) {
        peaks = extend(peaks, cut);
        prefixes.put(cut, Entry.of(unit, peaks));
      }
      peaks = extend(peaks, outline.size());
      entry = Entry.of(unit, peaks);
      headRoot = extend(peaks, head.size()).root();
    }
    prefixes.put(entry.size(), entry);
    return new Log(
        entry,
        new Head(unit, head.size(), headRoot, head.timeMillis(), head.signature()),
        prefixes);
  }

  private Peaks extend(Peaks peaks, long toSize) {
    return peaks.extend(toSize, Tiles.read(in, peaks.size(), toSize));
  }

  private static Testimony testimony(Offer offer, List<Log> logs, Map<Hash, Standing> standings) {
    Standing standing = standings.get(offer.inventory().standing());
    if (standing == null) {
      throw new MalformedException("a witness's standing is missing");
    }
    long[] below = offer.below();
    List<Entry> entries = new ArrayList<>(below.length + offer.beyond().size());
    for (int i = 0; i < below.length; i++) {
      Log log = logs.get(i);
      long size = log.entry().size() - below[i];
      MalformedException.require(size >= -1, "a witness has a negative size");
      if (size >= 0) {
        entries.add(below[i] == 0 ? log.entry() : Objects.requireNonNull(log.prefixes().get(size)));
      }
    }
    entries.addAll(offer.beyond());
    Witness witness =
        new Witness(
            offer.inventory(),
            standing,
            Frontier.of(entries),
            offer.echoedCounter(),
            offer.echoPath());
    return new Testimony(witness, offer.beyond());
  }

  private static long sum(long a, long b) {
    MalformedException.require(a + b >= 0, "a number has more than 63 bits");
    return a + b;
  }
}
