package muster.protocol.intake;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.function.Function;
import muster.proof.codec.Bytes;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.log.Entry;
import muster.proof.log.Run;
import muster.proof.tree.Peaks;
import muster.protocol.node.Turn;
import muster.protocol.replica.Replica;
import org.jspecify.annotations.Nullable;

/**
 * The runs that a hub has accepted from their units beyond a gap. They wait on disk, as many as it
 * holds, in a few chains for each unit. When the gap closes they join the log a slice at a time.
 */
final class KeptRuns {
  /** A unit starts a chain only when it comes back from another hub, or cannot fill a whole gap. */
  static final int MAX_CHAINS_OF_A_UNIT = 16;

  /** Past this many in all, each unit may still have one. A chain takes under 2 KB of memory. */
  private static final int MAX_CHAINS = 16_384;

  /** How much is read back between two calls of {@link #nextSlice}: a few milliseconds' work. */
  private static final long SLICE_BYTES = 1 << 20;

  private static final String NOTE_PREFIX = "chain/";

  /** Release 0.1 kept each run whole, in a note. */
  private static final String RUN_NOTE_PREFIX = "gap/";

  private static final int RUN_NOTE_VERSION = 1;

  private static final class Kept {
    final String note;
    RunChain chain;

    /** How far the chain has joined the log, since the hub started. */
    long joined;

    Kept(String note, RunChain chain) {
      this.note = note;
      this.chain = chain;
      this.joined = chain.base().size();
    }
  }

  private final Replica replica;
  private final LogsOnDisk onDisk;
  private final Turn turn;

  /** For each unit, in order of start. */
  private final Map<Long, List<Kept>> byUnit = new LinkedHashMap<>();

  /** The units that may have more to join to their logs, in the order of their turns. */
  private final SequencedSet<Long> unfinished = new LinkedHashSet<>();

  private long sliceBytesLeft = SLICE_BYTES;
  private long bytes;
  private int chains;

  KeptRuns(Replica replica, LogsOnDisk onDisk, Turn turn) {
    this.replica = replica;
    this.onDisk = onDisk;
    this.turn = turn;
    Map<String, Bytes> notes = replica.notes();
    notes.forEach((name, value) -> {
      if (name.startsWith(NOTE_PREFIX)) {
        insert(new Kept(name, Decoder.whole(value.toArray(), RunChain::read)));
      }
    });
    convertRunNotes(notes);
    unfinished.addAll(byUnit.keySet());
  }

  long bytes() {
    return bytes;
  }

  boolean has(long unit) {
    return chains > 0 && byUnit.containsKey(unit);
  }

  /** A unit's chains, in order of start. */
  List<RunChain> of(long unit) {
    return keptOf(unit).stream().map(kept -> kept.chain).toList();
  }

  /** The run that has this record, unless no chain has it, several do, or it cannot be read. */
  @Nullable Run soleRunAt(long unit, long position) {
    List<RunChain> having =
        of(unit).stream()
            .filter(chain -> chain.base().size() <= position && position < chain.tip().size())
            .toList();
    return having.size() == 1 ? having.getFirst().runAt(position, replica) : null;
  }

  /** Where the chains begin that reach an entry with no gap, going by sizes, or else that entry. */
  Entry startOf(Entry tip) {
    Entry start = tip;
    for (Kept kept : keptOf(tip.unit()).reversed()) {
      RunChain chain = kept.chain;
      if (chain.base().size() < start.size()
          && start.size() <= chain.tip().size()
          && !onDisk.hasWritten(start)) {
        start = chain.base();
      }
    }
    return start;
  }

  /** Writes a checked run that has its peaks, unless it would start one chain too many. */
  boolean keep(Run run) {
    Kept kept = leadingTo(run);
    if (kept == null && !makeRoomFor(run)) {
      return false;
    }
    append(kept, run);
    return true;
  }

  /** Lets go of a chain that ends here. */
  void release(Entry tip) {
    for (Kept kept : List.copyOf(keptOf(tip.unit()))) {
      if (kept.chain.tip().equals(tip)) {
        remove(kept);
      }
    }
  }

  /** Renews the slice, and returns the units whose logs could not be finished in the last. */
  List<Long> nextSlice() {
    sliceBytesLeft = SLICE_BYTES;
    List<Long> units = List.copyOf(unfinished);
    unfinished.clear();
    return units;
  }

  /** Offers the log the next run that it has reached, and says whether to call again. */
  boolean joinNext(long unit, Function<Run, Outcome> log) {
    for (Kept kept : keptOf(unit)) {
      if (onDisk.hasWritten(kept.chain.tip())) {
        remove(kept);
        return true;
      }
      // Otherwise the gap is still open, or the chain is of a branch that has yet to arrive.
      if (onDisk.hasWritten(kept.chain.base())) {
        if (sliceBytesLeft <= 0) {
          unfinished.add(unit);
          return false;
        }
        joinNext(kept, log);
        return true;
      }
    }
    return false;
  }

  private void joinNext(Kept kept, Function<Run, Outcome> log) {
    Run run = kept.joined < kept.chain.tip().size() ? kept.chain.runAt(kept.joined, replica) : null;
    if (run == null) {
      turn.warn(
          "records of log %d that waited beyond a gap cannot be read; they will be fetched again"
              .formatted(kept.chain.tip().unit()));
      remove(kept);
      return;
    }
    sliceBytesLeft -= run.byteSize();
    kept.joined = run.end();
    if (!log.apply(run).holds()) {
      remove(kept);
    }
  }

  private List<Kept> keptOf(long unit) {
    return byUnit.getOrDefault(unit, List.of());
  }

  /** The chain that a run goes on from and that gains least by it, so that repeats stay behind. */
  private @Nullable Kept leadingTo(Run run) {
    Peaks before = Objects.requireNonNull(run.before());
    return keptOf(run.unit()).stream()
        .sorted(Comparator.comparingLong(kept -> -kept.chain.tip().size()))
        .filter(kept -> kept.chain.leadsTo(run, before))
        .findFirst()
        .orElse(null);
  }

  /**
   * A unit skips only what is saved, so a chain that ends before its new one is held elsewhere. One
   * that lies within another repeats it, unless the unit has forked.
   */
  private boolean makeRoomFor(Run run) {
    List<Kept> own = keptOf(run.unit());
    if (own.size() < (chains < MAX_CHAINS ? MAX_CHAINS_OF_A_UNIT : 1)) {
      return true;
    }
    for (Kept kept : own) {
      if (kept.chain.tip().size() < run.start()
          || own.stream().anyMatch(other -> !other.equals(kept) && other.chain.spans(kept.chain))) {
        remove(kept);
        return true;
      }
    }
    return false;
  }

  private void append(@Nullable Kept leading, Run run) {
    Kept kept = leading;
    if (kept == null) {
      String note = NOTE_PREFIX + run.unit() + "/" + replica.mark();
      kept =
          new Kept(
              note, RunChain.empty(Entry.of(run.unit(), Objects.requireNonNull(run.before()))));
      insert(kept);
    }
    if (run.end() > kept.chain.tip().size()) {
      bytes -= kept.chain.bytes();
      kept.chain =
          kept.chain.append(run.withRecords(onDisk.erasures().applyTo(run.records())), replica);
      bytes += kept.chain.bytes();
      Encoder out = new Encoder();
      kept.chain.write(out);
      replica.putNote(kept.note, Bytes.of(out.toByteArray()));
    }
  }

  private void insert(Kept kept) {
    List<Kept> own = byUnit.computeIfAbsent(kept.chain.base().unit(), _ -> new ArrayList<>());
    own.add(kept);
    own.sort(Comparator.comparingLong(each -> each.chain.base().size()));
    bytes += kept.chain.bytes();
    chains++;
  }

  private void remove(Kept kept) {
    byUnit.computeIfPresent(
        kept.chain.base().unit(), (_, own) -> own.remove(kept) && own.isEmpty() ? null : own);
    bytes -= kept.chain.bytes();
    chains--;
    replica.putNote(kept.note, null);
  }

  /** Writes are durable in order, so a note goes only after its run is in a chain. */
  private void convertRunNotes(Map<String, Bytes> notes) {
    List<Map.Entry<String, Run>> runs = new ArrayList<>();
    notes.forEach((name, value) -> {
      if (name.startsWith(RUN_NOTE_PREFIX)) {
        Decoder in = new Decoder(value.toArray());
        in.version(RUN_NOTE_VERSION, "a run beyond a gap");
        runs.add(Map.entry(name, Run.read(in)));
      }
    });
    runs.sort(Comparator.comparingLong(note -> note.getValue().start()));
    for (Map.Entry<String, Run> note : runs) {
      append(leadingTo(note.getValue()), note.getValue());
      replica.putNote(note.getKey(), null);
    }
  }
}
