package muster.depot.audit;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongConsumer;
import muster.api.secret.RecordOpener;
import muster.client.decision.Decision;
import muster.client.decision.FileDecisions;
import muster.client.decision.ProofParts;
import muster.client.read.HubReads;
import muster.depot.audit.AuditTotals.Of;
import muster.proof.check.Checker;
import muster.proof.check.Trust;
import muster.proof.codec.MalformedException;
import muster.proof.log.RecordId;
import muster.proof.merge.Filter;
import muster.proof.merge.Report;
import muster.proof.scratch.Scratch;
import org.jspecify.annotations.Nullable;

/**
 * Checks the decisions of a period as they are listed, a few megabytes at a time. Call {@link
 * #checkAt} or {@link #checkFromLogs} once, and then {@link #reviewOverrides}. Each throws {@link
 * MalformedException} if the copy's holder is caught lying.
 */
public final class DecisionAudit {
  /** Enough decisions to keep every core busy. */
  private static final long BATCH_BYTES = 4 << 20;

  private static final int BATCH_ROWS = 1_000;

  /** Is told of what is worth a line, as it is found. */
  public interface Listener {
    /** A decision that fails, or could not be checked. */
    void problem(FileDecisions.Finding finding);

    void caution(FileDecisions.Holds valid, List<Caution> cautions);

    void reviewed(OverrideReview.Finding finding);

    /** Every record is about to be read, for this reason. */
    void readsAll(String why);

    /** It has got through so many of these. It is called often. */
    void progress(long count, String noun);
  }

  private final AuditedCopy copy;
  private final Checker checker;
  private final RecordOpener opener;
  private final Listener listener;
  private final LongConsumer read;
  private final DecisionList list;
  private final OverrideReview overrides;
  private final AuditTotals totals = new AuditTotals();
  private final List<Report> batch = new ArrayList<>();
  private long batchBytes;

  /** Any record can claim an origin, so a copy must also say the same, as far as that is known. */
  private record Counted(RecordId identity, long timeMillis, @Nullable Decision checked) {}

  /** The decisions of the ref at hand, so that one which was carried counts once. */
  private final Set<Counted> counted = new HashSet<>();

  private String ref = "";

  /** {@code period} has only times. */
  public DecisionAudit(
      AuditedCopy copy,
      Filter period,
      Checker checker,
      RecordOpener opener,
      Scratch scratch,
      Listener listener) {
    this.copy = copy;
    this.checker = checker;
    this.opener = opener;
    this.listener = listener;
    read = count -> listener.progress(count, "record");
    list = new DecisionList(copy, period, scratch, read, page -> page.forEach(this::take));
    overrides = new OverrideReview(copy, opener, scratch);
  }

  /** So far. */
  public AuditTotals totals() {
    return totals;
  }

  /** Asks the hub for the decisions alone. */
  public void checkAt(HubReads hub, Trust trust) throws IOException {
    try {
      list.fromAnswers(
          hub,
          trust,
          checker,
          () -> listener.readsAll("no other hub confirms the list of decisions"));
    } finally {
      checkBatch();
    }
  }

  /** Finds the decisions among all the records. */
  public void checkFromLogs() throws IOException {
    list.fromLogs();
    checkBatch();
  }

  /** If there are any, this reads all the records. */
  public void reviewOverrides() throws IOException {
    if (totals.get(Of.OVERRIDES) == 0) {
      return;
    }
    listener.readsAll("overrides are judged again from the records");
    overrides.judgeAll(
        read,
        finding -> {
          switch (finding.outcome()) {
            case HELD -> totals.add(Of.OVERRIDES_HELD);
            case NO_GO -> totals.add(Of.OVERRIDES_NO_GO);
            case UNKNOWN -> {}
          }
          listener.reviewed(finding);
        });
  }

  /** The parts of a large proof follow their decision, so a batch never ends before one. */
  private void take(Report row) {
    boolean full = batchBytes >= BATCH_BYTES || batch.size() >= BATCH_ROWS;
    if (full && !ProofParts.mayFollow(batch.getLast(), row)) {
      checkBatch();
    }
    batch.add(row);
    batchBytes += row.content().blobLength() + row.content().value().length();
  }

  private void checkBatch() {
    ProofParts parts = new ProofParts(batch);
    List<FileDecisions.Finding> findings =
        batch.parallelStream()
            .filter(row -> !ProofParts.isOne(row))
            .map(row -> FileDecisions.check(row, parts, copy.rosters(), checker, opener))
            .toList();
    batch.clear();
    batchBytes = 0;
    for (FileDecisions.Finding finding : findings) {
      if (isCopyOfCounted(finding)) {
        continue;
      }
      if (finding instanceof FileDecisions.Holds valid) {
        count(valid);
      } else {
        totals.add(finding instanceof FileDecisions.Fails ? Of.INVALID : Of.UNCHECKED);
        listener.problem(finding);
      }
    }
    listener.progress(totals.decisions(), "decision");
  }

  private boolean isCopyOfCounted(FileDecisions.Finding finding) {
    if (!finding.ref().equals(ref)) {
      ref = finding.ref();
      counted.clear();
    }
    Report record = Objects.requireNonNull(finding.record());
    Decision checked =
        finding instanceof FileDecisions.Holds valid
            ? valid.checked().overridden().decision()
            : null;
    return !(finding instanceof FileDecisions.Fails)
        && !counted.add(new Counted(record.identity(), record.timeMillis(), checked));
  }

  private void count(FileDecisions.Holds valid) {
    String verdict = valid.checked().ruling().decision().verdict();
    if (verdict.equals(Decision.NO_GO)) {
      totals.add(Of.NO_GOES);
      return;
    }
    totals.add(verdict.equals(Decision.GO) ? Of.GOES : Of.OVERRIDES);
    if (verdict.equals(Decision.OVERRIDE)) {
      overrides.add(valid);
    }
    List<Caution> cautions = Caution.on(valid, copy.roster());
    if (!cautions.isEmpty()) {
      totals.add(Of.WITH_CAUTIONS);
      listener.caution(valid, cautions);
    }
  }
}
