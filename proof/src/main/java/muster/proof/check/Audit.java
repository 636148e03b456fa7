package muster.proof.check;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.file.ProofFile;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Frontier;
import muster.proof.merge.FirstUses;
import muster.proof.merge.RecordBatch;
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
  public record Enclosed(String name, ProofFile file, Verdict.Valid verdict) {}

  private record Pick(Entry entry, long position) {}

  private final Verdict.Valid checked;
  private final AuditSource source;
  private long served;

  private Audit(Verdict.Valid checked, AuditSource source) {
    this.checked = checked;
    this.source = source;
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
   */
  public static Verdict full(Verdict.Valid checked, ProofFile file, AuditSource source)
      throws IOException {
    return since(checked, file, source, Frontier.of(List.of()));
  }

  /**
   * A full audit that skips the records at or below a frontier that passed one before. If it skips
   * any, it cannot recompute the answers.
   */
  public static Verdict since(
      Verdict.Valid checked, ProofFile file, AuditSource source, Frontier audited)
      throws IOException {
    return since(checked, file, source, audited, List.of());
  }

  /**
   * The same, which also recomputes the answers of enclosed files, from the same stream. One may
   * rest on records that were never saved, so the hub is held only to those of the file's own
   * frontier.
   */
  public static Verdict since(
      Verdict.Valid checked,
      ProofFile file,
      AuditSource source,
      Frontier audited,
      List<Enclosed> enclosed)
      throws IOException {
    if (!file.proof().frontier().equals(checked.frontier())) {
      throw new IllegalArgumentException("the verdict is on another file");
    }
    try {
      return checked.with(new Audit(checked, source).stream(file, audited, enclosed));
    } catch (MalformedException e) {
      return Checker.invalid(e);
    }
  }

  private Findings sample(int unforkedSamples, RandomGenerator random) throws IOException {
    long total = 0;
    for (Entry entry : checked.frontier().entries()) {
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
    for (Entry entry : checked.frontier().entries()) {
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
    checked
        .frontier()
        .entries()
        .forEach(entry -> longest.merge(entry.unit(), entry.size(), Math::max));
    return longest.values().stream().mapToLong(Long::longValue).sum();
  }

  private RecordProof fetch(Pick pick) {
    try {
      RecordProof proof = source.sample(pick.entry, pick.position);
      if (proof == null || !proof.verifies(pick.entry, pick.position)) {
        throw lacks(pick.entry, pick.position);
      }
      return proof;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Findings stream(ProofFile file, Frontier audited, List<Enclosed> enclosed)
      throws IOException {
    Map<Entry, Peaks> starts = new HashMap<>();
    for (Entry entry : checked.frontier().entries()) {
      starts.put(entry, resumeAt(entry, audited));
    }
    long skipped = starts.values().stream().mapToLong(Peaks::size).sum();
    List<Recount> recounts = new ArrayList<>();
    recounts.add(new Recount("the file", checked, skipped > 0 ? List.of() : file.reads()));
    if (skipped == 0) {
      enclosed.forEach(one -> recounts.add(new Recount(one.name, one.verdict, one.file.reads())));
    }
    Set<Long> units = new LinkedHashSet<>();
    recounts.forEach(one -> one.frontier().entries().forEach(entry -> units.add(entry.unit())));
    for (long unit : units) {
      for (List<Entry> prefixes : chains(unit, recounts)) {
        streamLog(prefixes, starts.getOrDefault(prefixes.getLast(), Peaks.EMPTY), recounts);
      }
    }
    recounts.forEach(Recount::requireSameAnswers);
    Set<Hash> lacked =
        recounts.stream()
            .filter(Recount::lacksRecords)
            .map(recount -> recount.frontier().root())
            .collect(Collectors.toSet());
    return new Findings.Full(served, skipped, recounts.getFirst().answerCount(), lacked);
  }

  /**
   * The unit's entries in all the frontiers, in lists that one stream serves, shortest first. Only
   * a log that no frontier shows as forked or revoked is likely to be a single chain, and the hub
   * is sure to hold it only as far as the audited file's entry.
   */
  private List<List<Entry>> chains(long unit, List<Recount> recounts) {
    List<Entry> entries =
        recounts.stream()
            .flatMap(recount -> recount.frontier().entriesOf(unit).stream())
            .distinct()
            .sorted(Comparator.comparingLong(Entry::size).thenComparing(this::isOwn))
            .toList();
    List<Entry> own = checked.frontier().entriesOf(unit);
    int chained =
        !own.isEmpty() && recounts.stream().allMatch(recount -> recount.hasOneBranchOf(unit))
            ? entries.indexOf(own.getFirst()) + 1
            : 1;
    return Stream.concat(
            Stream.of(entries.subList(0, chained)), entries.stream().skip(chained).map(List::of))
        .toList();
  }

  private boolean isOwn(Entry entry) {
    return checked.frontier().entriesOf(entry.unit()).contains(entry);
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

  private void streamLog(List<Entry> prefixes, Peaks start, List<Recount> recounts)
      throws IOException {
    Entry longest = prefixes.getLast();
    Peaks peaks = start;
    FirstUses firstUses = new FirstUses();
    while (peaks.size() < longest.size()) {
      long from = peaks.size();
      List<FieldRecord> batch = source.records(longest, from, longest.size());
      if (batch.isEmpty() && !isOwn(longest)) {
        recounts.forEach(recount -> recount.doWithout(longest));
        return;
      }
      if (batch.isEmpty() || batch.size() > longest.size() - from) {
        throw lacks(longest, from);
      }
      RecordBatch shared = new RecordBatch(peaks, batch, firstUses);
      peaks = extended(longest, peaks, FieldRecord.leafHashes(batch));
      served += batch.size();
      for (Entry prefix : prefixes) {
        int count = Math.clamp(prefix.size() - from, 0, batch.size());
        if (count > 0 && from + count == prefix.size()) {
          Peaks end = count == batch.size() ? peaks : shared.after(count);
          if (prefix.equals(longest)) {
            requireRoot(prefix, end);
          } else if (!end.root().equals(prefix.root())) {
            // It lies on a branch that the audited file does not have.
            recounts.forEach(recount -> recount.doWithout(prefix));
          }
        }
        recounts.forEach(recount -> recount.add(prefix, shared, count));
      }
    }
    requireRoot(longest, peaks);
  }

  private void requireRoot(Entry entry, Peaks peaks) {
    if (!peaks.root().equals(entry.root())) {
      throw new MalformedException(
          "the records served for " + nameOf(entry) + " are not those that it signed");
    }
  }

  /** A proof shows only of a log's shortest entries that none is a prefix of another. */
  private Peaks extended(Entry entry, Peaks from, List<Hash> leaves) {
    List<Entry> branches = checked.frontier().entriesOf(entry.unit());
    if (!branches.contains(entry)) {
      return from.appendAll(leaves);
    }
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
    return Completeness.nameOf(entry.unit(), checked.roster());
  }
}
