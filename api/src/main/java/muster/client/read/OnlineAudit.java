package muster.client.read;

import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import muster.api.Words;
import muster.io.disk.TemporaryScratch;
import muster.proof.audit.Audit;
import muster.proof.audit.AuditSource;
import muster.proof.check.Checker;
import muster.proof.check.RecordProof;
import muster.proof.check.Trust;
import muster.proof.check.Verdict;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.file.Label;
import muster.proof.file.ProvedAnswers;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Frontier;
import muster.proof.roster.Roster;
import muster.proof.tree.Peaks;
import org.jspecify.annotations.Nullable;

/** The online half of {@code verify}. A hub that fails causes a {@link MalformedException}. */
public final class OnlineAudit {
  private static final Duration CHALLENGE_WAIT = Duration.ofSeconds(10);
  private static final long PROGRESS_NANOS = Duration.ofSeconds(2).toNanos();

  private final HubClient hub;
  private final Consumer<String> progress;
  private final SecureRandom random = new SecureRandom();

  public OnlineAudit(HubClient hub, Consumer<String> progress) {
    this.hub = hub;
    this.progress = progress;
  }

  /** The verdict on a new proof that follows a nonce; null if the hub signs nothing just now. */
  public Verdict.@Nullable Valid challenge(Checker checker, Trust trust) throws IOException {
    return challenge(checker, trust, false);
  }

  /** The same. See {@link ReadOptions#confirmable}. */
  public Verdict.@Nullable Valid challenge(Checker checker, Trust trust, boolean confirmable)
      throws IOException {
    Hash nonce = Hash.random(random);
    Reading reading =
        hub.prove(
            ReadOptions.RECENT
                .withFresh(CHALLENGE_WAIT)
                .withChallenge(nonce)
                .withConfirmable(confirmable));
    if (reading.evidence() == null) {
      return null;
    }
    try {
      Verdict.Valid reply =
          checker.check(Evidence.toFile(List.of(reading.evidence())), nonce).orThrow();
      // A hub that does not claim to be current may not have heard of the pinned roster.
      return reply.label() == Label.PROVISIONAL ? reply : trust.require(reply);
    } catch (MalformedException e) {
      throw new MalformedException("the hub's reply to a challenge fails: " + e.getMessage());
    }
  }

  public Verdict.Valid spot(Verdict.Valid checked, Verdict.@Nullable Valid reply)
      throws IOException {
    try (AuditedHub source = hub.auditSource()) {
      return Audit.spot(checked, new Watched(source, checked, reply), Audit.DEFAULT_SAMPLES, random)
          .orThrow();
    }
  }

  public Verdict.Valid full(
      Verdict.Valid checked,
      ProvedAnswers file,
      Frontier skipped,
      List<Audit.Enclosed> enclosed,
      Verdict.@Nullable Valid reply)
      throws IOException {
    try (AuditedHub source = hub.auditSource()) {
      return Audit.since(
              checked,
              file,
              new Watched(source, checked, reply),
              TemporaryScratch.inTemporaryFolder(),
              skipped,
              enclosed)
          .orThrow();
    }
  }

  /** Shows progress, and holds against a hub no records that it never said it had. */
  private final class Watched implements AuditSource {
    private final AuditSource source;
    private final Verdict.Valid checked;
    private final Verdict.@Nullable Valid reply;
    private long records;
    private long shownNanos = System.nanoTime();

    Watched(AuditSource source, Verdict.Valid checked, Verdict.@Nullable Valid reply) {
      this.checked = checked;
      this.reply = reply;
      this.source = source;
    }

    @Override
    public @Nullable RecordProof sample(Entry entry, long position) throws IOException {
      count(1);
      RecordProof sample = source.sample(entry, position);
      if (sample == null) {
        requireClaimed(entry);
      }
      return sample;
    }

    @Override
    public List<FieldRecord> records(Entry entry, long from, long to) throws IOException {
      List<FieldRecord> batch = source.records(entry, from, to);
      if (batch.isEmpty()) {
        requireClaimed(entry);
      }
      count(batch.size());
      return batch;
    }

    @Override
    public @Nullable Peaks peaks(Entry entry, long size) throws IOException {
      return source.peaks(entry, size);
    }

    @Override
    public List<Roster> rosters() throws IOException {
      return source.rosters();
    }

    /** A hub that signed no part of the file may just be behind it. */
    private void requireClaimed(Entry lacked) throws IOException {
      if (reply != null
          && !reply.hub().equals(checked.hub())
          && !checked.confirmedBy().contains(reply.hub())
          && checked.frontier().entriesOf(lacked.unit()).contains(lacked)
          && !claims(reply, lacked)) {
        throw new IOException(
            reply.hub().name()
                + " is behind the file, so audit "
                + checked.hub().name()
                + " or try later");
      }
    }

    /** A branch that is as long may be another one, as after a unit's restore. */
    private boolean claims(Verdict.Valid proof, Entry entry) throws IOException {
      for (Entry own : proof.frontier().entriesOf(entry.unit())) {
        if (own.equals(entry)) {
          return true;
        }
        if (own.size() > entry.size()) {
          Peaks prefix = source.peaks(own, entry.size());
          if (prefix == null || prefix.root().equals(entry.root())) {
            return true;
          }
        }
      }
      return false;
    }

    private synchronized void count(int more) {
      records += more;
      if (System.nanoTime() - shownNanos >= PROGRESS_NANOS) {
        shownNanos = System.nanoTime();
        progress.accept("Audited " + Words.count(records, "record") + " so far.");
      }
    }
  }
}
