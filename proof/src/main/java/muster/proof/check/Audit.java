package muster.proof.check;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.file.Attestation;
import muster.proof.file.Attested;
import muster.proof.file.ProofFile;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Frontier;
import muster.proof.merge.Merge;
import muster.proof.merge.Query;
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
    if (!file.proof().frontier().equals(checked.frontier())) {
      throw new IllegalArgumentException("the verdict is on another file");
    }
    try {
      return checked.with(new Audit(checked, source).stream(file, audited));
    } catch (MalformedException e) {
      return Checker.invalid(e);
    }
  }

  private Findings sample(int samples, RandomGenerator random) throws IOException {
    long total = 0;
    for (Entry entry : checked.frontier().entries()) {
      total += entry.size();
      MalformedException.require(total >= 0, "the frontier has more records than any hub can hold");
    }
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
    return new Findings.Spot((int) served, all ? 0 : 1 - Math.pow(1 - CONFIDENCE, 1.0 / samples));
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

  private Findings stream(ProofFile file, Frontier audited) throws IOException {
    Map<Entry, Peaks> starts = new LinkedHashMap<>();
    long skipped = 0;
    for (Entry entry : checked.frontier().entries()) {
      Peaks start = resumeAt(entry, audited);
      starts.put(entry, start);
      skipped += start.size();
    }
    List<Attestation> answered =
        skipped > 0
            ? List.of()
            : file.reads().stream()
                .map(Attested::attestation)
                .filter(Attestation::hasQuery)
                .toList();
    List<Merge> merges = new ArrayList<>();
    for (Attestation attestation : answered) {
      Query query = Query.decode(attestation.query().toArray());
      merges.add(new Merge(query, checked.frontier(), checked.roster()));
    }
    for (Map.Entry<Entry, Peaks> start : starts.entrySet()) {
      streamLog(start.getKey(), start.getValue(), merges);
    }
    for (int i = 0; i < merges.size(); i++) {
      MalformedException.require(
          merges.get(i).finish().hash().equals(answered.get(i).answer()),
          "the records give another answer than the one that the hub signed");
    }
    return new Findings.Full(served, skipped, merges.size());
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

  private void streamLog(Entry entry, Peaks start, List<Merge> merges) throws IOException {
    Peaks peaks = start;
    while (peaks.size() < entry.size()) {
      List<FieldRecord> batch = source.records(entry, peaks.size(), entry.size());
      if (batch.isEmpty() || batch.size() > entry.size() - peaks.size()) {
        throw lacks(entry, peaks.size());
      }
      peaks = extended(entry, peaks, FieldRecord.leafHashes(batch));
      served += batch.size();
      for (Merge merge : merges) {
        batch.forEach(record -> merge.add(entry, record));
      }
    }
    if (!peaks.root().equals(entry.root())) {
      throw new MalformedException(
          "the records served for " + nameOf(entry) + " are not those that it signed");
    }
  }

  /** A proof shows only of a log's shortest entries that none is a prefix of another. */
  private Peaks extended(Entry entry, Peaks from, List<Hash> leaves) {
    List<Entry> branches = checked.frontier().entriesOf(entry.unit());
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
