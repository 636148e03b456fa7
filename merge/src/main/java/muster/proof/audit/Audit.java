package muster.proof.audit;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import muster.proof.check.CheckedProof;
import muster.proof.check.Checker;
import muster.proof.check.Completeness;
import muster.proof.check.Findings;
import muster.proof.check.RecordProof;
import muster.proof.check.Verdict;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.file.ProofFile;
import muster.proof.file.ProvedAnswers;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Frontier;
import muster.proof.log.UnitId;
import muster.proof.merge.HeldLog;
import muster.proof.merge.HeldRecords;
import muster.proof.merge.Query;
import muster.proof.roster.Erasures;
import muster.proof.roster.Roster;
import muster.proof.scratch.Scratch;
import muster.proof.tree.Peaks;

/**
 * Tests that a hub holds the records behind a valid proof, since heads can be copied without them.
 */
public final class Audit {
  /** The chance with which a spot audit catches the share that it reports. */
  public static final double CONFIDENCE = 0.99;

  /** Enough samples to catch 1% of the records missing. */
  public static final int DEFAULT_SAMPLES = 459;

  /** One at a time, the default samples would take 37 s over a round trip of 80 ms. */
  private static final int SAMPLES_AT_ONCE = 16;

  /** Forks multiply the samples by at most this. Past it, the audit reports a larger share. */
  private static final int MAX_INFLATION = 16;

  /**
   * A checked file inside the audited one, such as a decision's, and what to call it if it fails.
   */
  public record Enclosed(String name, ProvedAnswers file, CheckedProof verdict) {}

  private record Pick(Entry entry, long position) {}

  private final Frontier frontier;
  private final Roster roster;
  private final AuditSource source;
  private long served;
  private volatile Erasures orders;

  private Audit(Frontier frontier, Roster roster, AuditSource source) {
    this.frontier = frontier;
    this.roster = roster;
    this.source = source;
    this.orders = roster.erasures();
  }

  private Audit(Verdict.Valid checked, AuditSource source) {
    this(checked.frontier(), checked.roster(), source);
  }

  /**
   * Streams every unit's records at a frontier, and shows each to {@code each} once it is held.
   *
   * @throws MalformedException if the source lacks any, or serves others
   */
  public static void fill(
      HeldRecords held,
      Frontier frontier,
      Roster roster,
      AuditSource source,
      BiConsumer<HeldLog, FieldRecord> each)
      throws IOException {
    Audit audit = new Audit(frontier, roster, source);
    for (Entry entry : frontier.entries()) {
      if (entry.unit() != UnitId.ROSTER) {
        HeldLog log = held.begin(entry.unit());
        audit.streamOwn(
            entry,
            Peaks.EMPTY,
            record -> {
              held.add(log, record);
              each.accept(log, record);
            });
      }
    }
  }

  /**
   * Asks for records at random, or for all of them if there are no more than {@code samples}.
   *
   * @param random must be one that the hub cannot predict
   */
  public static Verdict spot(
      Verdict.Valid checked, AuditSource source, int samples, RandomGenerator random)
      throws IOException {
    if (samples < 1) {
      throw new IllegalArgumentException("a spot audit needs at least one sample");
    }
    try {
      return checked.with(new Audit(checked, source).sample(samples, random));
    } catch (MalformedException e) {
      return Checker.invalid(e);
    }
  }

  /**
   * Streams every record, recomputes every root, and recomputes each answer in the file.
   *
   * @param checked the verdict on {@code file}
   * @param scratch gets about 40 bytes for each record, 100 more if it has a request id, and the
   *     records that the answers are about
   */
  public static Verdict full(
      Verdict.Valid checked, ProofFile file, AuditSource source, Scratch scratch)
      throws IOException {
    return since(checked, file, source, scratch, Frontier.of(List.of()), List.of());
  }

  /**
   * A full audit that also recomputes the answers of enclosed files. One may rest on records that
   * were never saved, so the hub is held only to those of the file's own frontier.
   *
   * @param audited a frontier that passed a full audit before. Its records are skipped if there is
   *     no answer to recompute, since an answer rests on all of them.
   */
  public static Verdict since(
      Verdict.Valid checked,
      ProvedAnswers file,
      AuditSource source,
      Scratch scratch,
      Frontier audited,
      List<Enclosed> enclosed)
      throws IOException {
    if (!file.stateRoot().equals(checked.stateRoot())) {
      throw new IllegalArgumentException("the verdict is on another file");
    }
    try {
      return checked.with(
          new Audit(checked, source).stream(checked, file, scratch, audited, enclosed));
    } catch (MalformedException e) {
      return Checker.invalid(e);
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  private Findings sample(int unforkedSamples, RandomGenerator random) throws IOException {
    long total = 0;
    for (Entry entry : frontier.entries()) {
      total += entry.size();
      MalformedException.require(total >= 0, "the frontier has more records than any hub can hold");
    }
    // Branches may share most of their records, which then draw samples away from the others.
    double inflation = (double) total / distinctAtLeast();
    int samples = (int) Math.ceil(unforkedSamples * Math.min(inflation, MAX_INFLATION));
    boolean all = total <= samples;
    long[] indexes =
        (all ? LongStream.range(0, total) : random.longs(samples, 0, total)).sorted().toArray();
    List<Pick> picks = new ArrayList<>();
    int next = 0;
    long start = 0;
    for (Entry entry : frontier.entries()) {
      for (; next < indexes.length && indexes[next] < start + entry.size(); next++) {
        picks.add(new Pick(entry, indexes[next] - start));
      }
      start += entry.size();
    }
    try {
      served = picks.stream().gather(Gatherers.mapConcurrent(SAMPLES_AT_ONCE, this::fetch)).count();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
    double share = inflation * (1 - Math.pow(1 - CONFIDENCE, 1.0 / samples));
    return new Findings.Spot((int) served, all ? 0 : Math.min(1, share));
  }

  /** Each log's longest branch. */
  private long distinctAtLeast() {
    Map<Long, Long> longest = new HashMap<>();
    frontier.entries().forEach(entry -> longest.merge(entry.unit(), entry.size(), Math::max));
    return longest.values().stream().mapToLong(Long::longValue).sum();
  }

  private RecordProof fetch(Pick pick) {
    try {
      RecordProof proof = source.sample(pick.entry, pick.position);
      if (proof == null || !proof.verifies(pick.entry, pick.position)) {
        throw lacks(pick.entry, pick.position);
      }
      requireKeys(pick.entry, List.of(proof.record()));
      return proof;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Findings stream(
      Verdict.Valid checked,
      ProvedAnswers file,
      Scratch scratch,
      Frontier audited,
      List<Enclosed> enclosed)
      throws IOException {
    List<Recount> recounts = new ArrayList<>(List.of(new Recount("the file", checked, file)));
    enclosed.forEach(one -> recounts.add(new Recount(one.name, one.verdict, one.file)));
    List<Query> queries = recounts.stream().flatMap(one -> one.queries().stream()).toList();
    if (queries.isEmpty()) {
      long skipped = 0;
      for (Entry entry : frontier.entries()) {
        Peaks start = resumeAt(entry, audited);
        skipped += start.size();
        streamOwn(entry, start, _ -> {});
      }
      return new Findings.Full(served, skipped, 0, Set.of());
    }
    HeldRecords held = new HeldRecords(queries, scratch);
    for (Entry entry : frontier.entries()) {
      streamOwn(entry, Peaks.EMPTY, keeper(entry, held));
    }
    for (Entry entry : longestFirst(recounts)) {
      if (entry.unit() != UnitId.ROSTER && held.holding(entry) == null) {
        streamOther(entry, keeper(entry, held));
      }
    }
    Set<Hash> lacked = new HashSet<>();
    for (Recount recount : recounts) {
      if (!recount.requireSameAnswers(held)) {
        lacked.add(recount.verdict().stateRoot());
      }
    }
    return new Findings.Full(served, 0, file.queries().size(), lacked);
  }

  private static Consumer<FieldRecord> keeper(Entry entry, HeldRecords held) {
    if (entry.unit() == UnitId.ROSTER) {
      return _ -> {};
    }
    HeldLog log = held.begin(entry.unit());
    return record -> held.add(log, record);
  }

  /** So that one stream serves all the entries that are prefixes of it. */
  private static List<Entry> longestFirst(List<Recount> recounts) {
    return recounts.stream()
        .flatMap(recount -> recount.knownEntries().stream())
        .distinct()
        .sorted(Comparator.comparingLong(Entry::size).reversed())
        .toList();
  }

  /** The peaks of the longest audited entry that is a prefix of this one. */
  private Peaks resumeAt(Entry entry, Frontier audited) throws IOException {
    Peaks longest = Peaks.EMPTY;
    for (Entry earlier : audited.entriesOf(entry.unit())) {
      if (earlier.size() > longest.size() && earlier.size() <= entry.size()) {
        Peaks peaks = source.peaks(entry, earlier.size());
        if (peaks != null && Entry.of(entry.unit(), peaks).equals(earlier)) {
          longest = peaks;
        }
      }
    }
    return longest;
  }

  private void streamOwn(Entry entry, Peaks start, Consumer<FieldRecord> keeper)
      throws IOException {
    Peaks peaks = start;
    while (peaks.size() < entry.size()) {
      List<FieldRecord> batch = source.records(entry, peaks.size(), entry.size());
      if (batch.isEmpty() || batch.size() > entry.size() - peaks.size()) {
        throw lacks(entry, peaks.size());
      }
      peaks = extended(entry, peaks, FieldRecord.leafHashes(batch));
      requireKeys(entry, batch);
      served += batch.size();
      batch.forEach(keeper);
    }
    requireRoot(entry, peaks);
  }

  /** An entry that only enclosed files have. The hub may lack it, but must not serve another. */
  private void streamOther(Entry entry, Consumer<FieldRecord> keeper) throws IOException {
    Peaks peaks = Peaks.EMPTY;
    while (peaks.size() < entry.size()) {
      List<FieldRecord> batch = source.records(entry, peaks.size(), entry.size());
      if (batch.isEmpty()) {
        return;
      }
      peaks = peaks.appendAll(FieldRecord.leafHashes(batch));
      served += batch.size();
      batch.forEach(keeper);
    }
    requireRoot(entry, peaks);
  }

  private void requireKeys(Entry entry, List<FieldRecord> records) throws IOException {
    if (orders.isAnyWithheld(records)) {
      Roster proved = roster;
      Erasures now =
          Erasures.onAny(
              Stream.concat(Stream.of(proved), source.rosters().stream())
                  .filter(branch -> branch.cluster().equals(proved.cluster()))
                  .toList());
      orders = now;
      MalformedException.require(
          !now.isAnyWithheld(records),
          "the key of a record of " + nameOf(entry) + " was withheld, and no order erases it");
    }
  }

  private void requireRoot(Entry entry, Peaks peaks) {
    if (!peaks.root().equals(entry.root())) {
      throw new MalformedException(
          "the records served for " + nameOf(entry) + " are not those that it signed");
    }
  }

  /** A proof shows only of a log's shortest entries that none is a prefix of another. */
  private Peaks extended(Entry entry, Peaks from, List<Hash> leaves) {
    List<Entry> branches = frontier.entriesOf(entry.unit());
    long end = Math.min(entry.size() - 1, from.size() + leaves.size());
    Peaks peaks = from;
    int taken = 0;
    for (long size :
        branches.stream()
            .mapToLong(Entry::size)
            .filter(size -> size > from.size() && size <= end)
            .sorted()
            .distinct()
            .toArray()) {
      int next = (int) (size - from.size());
      peaks = peaks.appendAll(leaves.subList(taken, next));
      taken = next;
      if (Collections.binarySearch(branches, Entry.of(entry.unit(), peaks)) >= 0) {
        throw new MalformedException("one entry of " + nameOf(entry) + " is a prefix of another");
      }
    }
    return peaks.appendAll(leaves.subList(taken, leaves.size()));
  }

  private MalformedException lacks(Entry entry, long position) {
    return new MalformedException(
        "the hub did not serve record " + position + " of " + nameOf(entry));
  }

  private String nameOf(Entry entry) {
    return Completeness.nameOf(entry.unit(), roster);
  }
}
