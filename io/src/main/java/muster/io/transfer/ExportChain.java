package muster.io.transfer;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Frontier;
import muster.proof.log.Run;
import muster.proof.log.Sizes;
import muster.proof.log.UnitId;
import muster.proof.roster.Roster;
import muster.proof.roster.UnitInfo;
import muster.proof.scratch.Scratch;
import muster.proof.scratch.ScratchSpace;
import muster.proof.tree.Peaks;
import muster.proof.tree.Tiles;
import muster.protocol.replica.Branch;
import muster.protocol.view.Holdings;
import org.jspecify.annotations.Nullable;

/**
 * The checked records of one or more exports, joined into logs as a hub would hold them. The files
 * may come in any order, and overlap. It takes 80 bytes of scratch memory for each record.
 */
public final class ExportChain implements Closeable {
  /** Follows the reading of the files. */
  public interface Listener {
    /** So many more records have been checked. */
    void checked(int records);

    /** Gives each record of a unit's branch once, from that position on. */
    void joined(long unit, long start, List<FieldRecord> records);
  }

  private final Hash cluster;
  private final ScratchSpace space;
  private final List<ExportBranch.Source> sources = new ArrayList<>();
  private final Map<Long, List<ExportBranch>> logs = new HashMap<>();
  private final List<Roster> rosters = new ArrayList<>();

  /** What the files list, and their records had not led to when they were read. */
  private final Set<Entry> unreached = new HashSet<>();

  /** By source, the heads of the runs that follow nothing here. */
  private final Map<Integer, Set<Entry>> strays = new HashMap<>();

  private final Set<Long> listedUnits = new HashSet<>();
  private long joinedRuns;

  private ExportChain(Hash cluster, Scratch scratch) {
    this.cluster = cluster;
    this.space = new ScratchSpace(scratch);
  }

  /**
   * Reads and checks every file to its end.
   *
   * @param trusted the cluster id; null to take the one that the files give
   * @throws MalformedException which names a file that is damaged, or has what was not signed
   */
  public static ExportChain open(
      List<Path> files, @Nullable Hash trusted, Scratch scratch, Listener listener)
      throws IOException {
    Hash cluster = trusted;
    Map<Path, Long> listedRecords = new LinkedHashMap<>();
    for (Path file : files) {
      try (TransferReader reader = new TransferReader(Files.newInputStream(file))) {
        cluster = Objects.requireNonNullElse(cluster, reader.cluster());
        listedRecords.put(file, reader.frontier().entries().stream().mapToLong(Entry::size).sum());
      } catch (MalformedException e) {
        throw in(file, e);
      }
    }
    ExportChain chain = new ExportChain(Objects.requireNonNull(cluster), scratch);
    try {
      List<Path> unjoined = new ArrayList<>(listedRecords.keySet());
      unjoined.sort(Comparator.comparing(listedRecords::get));
      chain.joinAll(unjoined, listener);
      return chain;
    } catch (IOException | RuntimeException e) {
      chain.close();
      throw e;
    }
  }

  /** The newest roster; while that is forked, the branch with the lowest root. */
  public Roster roster() {
    return Objects.requireNonNullElseGet(
        Roster.choose(rosters),
        () -> Collections.min(rosters, Comparator.comparing(Roster::entry)));
  }

  /** The roster of a frontier that it holds. */
  public Roster rosterAt(Frontier frontier) {
    return Roster.governing(
        frontier.entriesOf(UnitId.ROSTER).stream()
            .flatMap(entry ->
                rosters.stream()
                    .filter(one -> one.hasPrefix(entry))
                    .limit(1)
                    .map(one -> one.at(entry.size())))
            .toList(),
        frontier);
  }

  /** All that it has of the logs on that roster. */
  public Holdings holdings(Roster roster) {
    List<List<Branch>> held =
        Stream.concat(Stream.of(UnitId.ROSTER), roster.units().stream().map(UnitInfo::id))
            .map(unit -> List.<Branch>copyOf(branchesOf(unit)))
            .toList();
    return new Holdings(
        roster,
        List.copyOf(rosters),
        Roster.choose(rosters) == null,
        held,
        Sizes.of(held.stream().mapToLong(Branch::longest).toArray()),
        IntStream.range(0, held.size()).filter(at -> held.get(at).size() > 1).boxed().toList(),
        0);
  }

  /** The logs of which a file lists or follows records that are in none of them. */
  public List<Long> logsWithGaps() {
    return logsLacking(
        Stream.concat(unreached.stream(), strays.values().stream().flatMap(Set::stream)).toList());
  }

  /** The logs of which it does not hold all these entries. */
  public List<Long> logsLacking(Collection<Entry> entries) {
    return entries.stream()
        .filter(entry -> !holds(entry))
        .map(Entry::unit)
        .distinct()
        .sorted()
        .toList();
  }

  /** The units of which no file says what there is, as in a unit's own export. */
  public List<Long> unlistedUnits() {
    return roster().units().stream()
        .map(UnitInfo::id)
        .filter(unit -> !listedUnits.contains(unit))
        .toList();
  }

  /** A branch of which the entry is a prefix. */
  public @Nullable Branch branchWith(Entry entry) {
    return branchesOf(entry.unit()).stream()
        .filter(branch -> branch.holds(entry.size(), entry.root()))
        .findFirst()
        .orElse(null);
  }

  @Override
  public void close() throws IOException {
    for (ExportBranch.Source source : sources) {
      source.channel().close();
    }
  }

  /** Exports of different hubs need not grow in step, so one that came too early is read again. */
  private void joinAll(List<Path> files, Listener listener) throws IOException {
    record Pending(int source, long joinedRuns) {}
    Deque<Pending> pending = new ArrayDeque<>();
    for (Path file : files) {
      pending.add(new Pending(sources.size(), -1));
      sources.add(new ExportBranch.Source(file, FileChannel.open(file)));
    }
    while (!pending.isEmpty()) {
      Pending next = pending.remove();
      if (next.joinedRuns() < joinedRuns && !join(next.source(), listener)) {
        pending.add(new Pending(next.source(), joinedRuns));
      }
    }
  }

  /** Says whether all of the file's runs have found their place. */
  private boolean join(int source, Listener listener) throws IOException {
    Path file = sources.get(source).path();
    Set<Entry> stray = new HashSet<>();
    try (TransferReader reader = new TransferReader(Files.newInputStream(file))) {
      reader.readAhead();
      Consumer<Run> each =
          run -> {
            if (!join(run, source, reader.bytesRead() - TransferFormat.CHECKSUM_BYTES, listener)) {
              stray.add(run.head().entry());
            }
            listener.checked(run.records().size());
          };
      TransferCheck.of(reader, cluster, List.of(), each).rosters().forEach(this::addRoster);
      for (Entry entry : reader.frontier().entries()) {
        listedUnits.add(entry.unit());
        if (!holds(entry)) {
          unreached.add(entry);
        }
      }
      strays.put(source, stray);
      return stray.isEmpty();
    } catch (MalformedException e) {
      throw in(file, e);
    }
  }

  /** Says false if the run follows records that are not here. */
  private boolean join(Run run, int source, long endOffset, Listener listener) {
    List<ExportBranch> branches = logs.computeIfAbsent(run.unit(), _ -> new ArrayList<>());
    ExportBranch base = run.start() == 0 ? null : baseOf(run, branches);
    Peaks before = base == null ? Peaks.EMPTY : Peaks.of(base, run.start());
    Peaks after = run.sealedAfter(before);
    if (after == null || holds(Entry.of(run.unit(), after))) {
      return after != null;
    }
    ExportBranch grown =
        branches.stream().filter(one -> endsWithin(one, before, run)).findFirst().orElse(null);
    if (grown == null) {
      grown = new ExportBranch(run.unit(), branches.size(), base, run.start(), sources, space);
      branches.add(grown);
    }
    if (run.unit() != UnitId.ROSTER) {
      int known = (int) (grown.size() - run.start());
      listener.joined(run.unit(), grown.size(), run.records().subList(known, run.records().size()));
    }
    grown.extend(run, source, endOffset);
    joinedRuns++;
    return true;
  }

  private static @Nullable ExportBranch baseOf(Run run, List<ExportBranch> branches) {
    return branches.reversed().stream()
        .filter(
            one -> one.size() >= run.start() && run.sealedAfter(Peaks.of(one, run.start())) != null)
        .findFirst()
        .orElse(null);
  }

  private static boolean endsWithin(Branch branch, Peaks before, Run run) {
    if (branch.size() < run.start() || branch.size() > run.end()) {
      return false;
    }
    List<Hash> tiles = Tiles.of(run.subtrees(), run.start(), branch.size());
    return before.extend(branch.size(), tiles).equals(branch.peaks());
  }

  private void addRoster(Roster roster) {
    if (rosters.stream().noneMatch(known -> known.hasPrefix(roster.entry()))) {
      rosters.removeIf(known -> roster.hasPrefix(known.entry()));
      rosters.add(roster);
    }
  }

  private boolean holds(Entry entry) {
    return entry.equals(Entry.empty(entry.unit())) || branchWith(entry) != null;
  }

  private List<ExportBranch> branchesOf(long unit) {
    return logs.getOrDefault(unit, List.of());
  }

  private static MalformedException in(Path file, MalformedException fault) {
    return new MalformedException(file + ": " + fault.getMessage());
  }
}
