package muster.protocol.sample;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import muster.proof.log.Entry;
import muster.proof.log.Run;
import muster.proof.roster.Erasures;
import muster.protocol.replica.Branch;
import muster.protocol.replica.Damage;
import muster.protocol.sample.StripeFinding.Tally;
import muster.protocol.sample.StripeFinding.Verdict;
import muster.protocol.stripe.Certificate;
import muster.protocol.stripe.ColumnAssignment;
import muster.protocol.stripe.Stripe;
import muster.protocol.wire.SampleMessage.Locate;
import muster.protocol.wire.SampleMessage.Located;
import org.jspecify.annotations.Nullable;

/**
 * Comes to a verdict on the stripe that holds one record: finds its certificate, samples it, and
 * tries a rebuild if that falls short and no full copy is in sight. After a failure it goes on to
 * the next certificate, so one hub's false one cannot make data look lost.
 */
final class Inquiry {
  private static final int MAX_CODERS = 4;
  private static final int MAX_CERTIFICATES = 4;

  /** So that silent hubs cannot make a search last for minutes. */
  private static final int MAX_UNANSWERED = 4;

  /** The parts that every inquiry uses. */
  record Tools(SampleContext sampleContext, Host host, PendingRequests calls, StoppingRule odds) {}

  /** What an inquiry is for. */
  enum Aim {
    VERDICT,
    /** The stripe is rebuilt even if sampling shows that it is available. */
    VERDICT_AND_RECORDS,
    /** The stripe is rebuilt from hubs that list it, with no sampling. */
    RECORDS
  }

  private record Lead(int hub, long codeUpTo) {}

  private final Tools tools;
  private final SampleContext sampleContext;
  private final Target target;
  private final Aim aim;
  private final Consumer<StripeFinding> then;
  private final Deque<Lead> leads = new ArrayDeque<>();
  private final Deque<Certificate> tried = new ArrayDeque<>();
  private final Deque<Certificate> found = new ArrayDeque<>();
  private final long lapsesBefore;
  private final boolean reachedEnough;

  /** A rebuild moves megabytes, and tells nothing new while an honest hub has the records. */
  private final boolean needsRebuild;

  private Tally tally = Tally.NONE;
  private int waiting;
  private int timeouts;
  private boolean examining;
  private boolean over;

  Inquiry(Tools tools, Target target, Aim aim, Consumer<StripeFinding> then) {
    this.tools = tools;
    this.sampleContext = tools.sampleContext();
    this.target = target;
    this.aim = aim;
    this.then = then;
    this.lapsesBefore = tools.calls().lapses();
    this.reachedEnough = sampleContext.reachesQuorum();
    this.needsRebuild = aim != Aim.VERDICT || isUnheld();
    if (!reachesEnough(sampleContext.layout()) && !needsRebuild) {
      // No coding could pass, so all that is left to find out is where the stripe begins and ends.
      leads.add(new Lead(sampleContext.self(), 0));
      return;
    }
    leads.add(new Lead(sampleContext.self(), target.missing() ? 0 : target.limit()));
    List<Integer> holders = sampleContext.mayHold(target.unit(), target.position());
    holders.stream().limit(MAX_CODERS).forEach(hub -> leads.add(new Lead(hub, target.limit())));
    if (target.certain()) {
      sampleContext
          .preferred(sampleContext.neighbours())
          .forEach(hub -> leads.add(new Lead(hub, 0)));
    }
  }

  /** Examines the next certificate, or else follows the next lead. */
  void advance() {
    if (over || examining) {
      return;
    }
    found.removeIf(certificate -> !isNew(certificate));
    if (tried.size() < MAX_CERTIFICATES && !found.isEmpty()) {
      examining = true;
      tried.add(found.getFirst());
      sample(found.removeFirst());
    } else if (tried.size() < MAX_CERTIFICATES
        && !leads.isEmpty()
        && waiting + timeouts < MAX_UNANSWERED) {
      follow(leads.remove());
    } else if (waiting == 0) {
      conclude(isShownLost() ? Verdict.UNAVAILABLE : Verdict.AT_RISK, false);
    }
  }

  /** A hub that is late is still waited for, while the next is asked too. */
  private void follow(Lead lead) {
    waiting++;
    long id =
        tools
            .calls()
            .call(
                lead.hub(),
                PendingRequests.PATIENT_MILLIS,
                own ->
                    new Locate(
                        own,
                        target.unit(),
                        target.position(),
                        lead.codeUpTo(),
                        target.missing(),
                        target.branch()),
                reply -> {
                  waiting--;
                  timeouts += reply == null ? 1 : 0;
                  if (reply instanceof Located located) {
                    found.add(located.certificate());
                  }
                  advance();
                });
    if (lead.hub() != sampleContext.self()) {
      tools
          .calls()
          .whenLate(
              lead.hub(),
              () -> {
                if (tools.calls().isOpen(id)) {
                  advance();
                }
              });
    }
  }

  private boolean reachesEnough(ColumnAssignment layout) {
    return layout.keepers().stream().filter(sampleContext::reaches).count() >= layout.needed();
  }

  private boolean isUnheld() {
    return target.missing()
        && sampleContext.holders(target.unit(), target.position()).size()
            <= sampleContext.roster().quorum().liars();
  }

  /**
   * A hub that is out of reach or too busy to answer may have the stripe, and an honest hub that
   * lists it does.
   */
  private boolean isShownLost() {
    return needsRebuild
        && isUnheld()
        && reachedEnough
        && sampleContext.reachesQuorum()
        && tools.calls().lapses() == lapsesBefore;
  }

  private boolean isNew(Certificate next) {
    return target.mayBeIn(next.stripe(), sampleContext.held())
        && !next.signers(sampleContext.roster()).isEmpty()
        && tried.stream().noneMatch(old -> old.columns().equals(next.columns()));
  }

  /** Samples say nothing about a coding that no honest hub need have checked. */
  private void sample(Certificate certificate) {
    tally = Tally.NONE;
    if (aim != Aim.RECORDS
        && certificate.isCertified(sampleContext.roster())
        && (needsRebuild || reachesEnough(certificate.layout(sampleContext.roster())))) {
      new Sampling(
              sampleContext,
              tools.calls(),
              tools.odds(),
              certificate,
              outcome -> sampled(certificate, outcome))
          .start();
    } else {
      rebuild(certificate, List.of(), Verdict.AT_RISK);
    }
  }

  private void sampled(Certificate certificate, Sampling.Outcome outcome) {
    tally = outcome.tally();
    // Columns have no keys, so with no full copy in sight only a rebuild shows what they can give.
    boolean mayLackKeys = needsRebuild && !sampleContext.roster().protections().isEmpty();
    if (outcome.met() && aim == Aim.VERDICT && !mayLackKeys) {
      conclude(Verdict.AVAILABLE, false);
      return;
    }
    // Only a tail has other versions that may have fared better.
    if (certificate.stripe().isFull() && certificate.epoch() == sampleContext.layout().epoch()) {
      leads.clear();
    }
    rebuild(certificate, outcome.present(), outcome.met() ? Verdict.AVAILABLE : Verdict.AT_RISK);
  }

  private void rebuild(Certificate certificate, List<Integer> present, Verdict ifRebuilt) {
    if (!needsRebuild) {
      // Other hubs may have a better coding of what this hub lacks.
      if (!target.missing()) {
        leads.clear();
      }
      rebuilt(null, ifRebuilt);
      return;
    }
    List<Integer> holders = sampleContext.mayHold(target.unit(), certificate.stripe().to() - 1);
    new Rebuild(
            sampleContext,
            tools.calls(),
            certificate,
            present,
            holders,
            run -> rebuilt(run, ifRebuilt))
        .advance();
  }

  private void rebuilt(@Nullable Run run, Verdict verdict) {
    if (run == null) {
      examining = false;
      advance();
      return;
    }
    tools.host().ingest(run);
    if (lacksKeys(run)) {
      // Any hub with damage in that log, this one too, may still have the keys.
      boolean lost =
          isShownLost()
              && tools.host().damage().stream().noneMatch(range -> range.unit() == run.unit())
              && sampleContext.mayHold(run.unit(), target.position()).isEmpty();
      conclude(lost ? Verdict.UNAVAILABLE : Verdict.AT_RISK, false);
    } else {
      conclude(verdict, true);
    }
  }

  /** Stripes have no keys, so of the protected records they can bring only erased ones. */
  private boolean lacksKeys(Run run) {
    long heldSize = Branch.longest(sampleContext.held().branches(run.unit()));
    List<Damage> damage =
        tools.host().damage().stream().filter(range -> range.unit() == run.unit()).toList();
    Erasures orders = sampleContext.roster().erasures();
    return LongStream.range(run.start(), run.end())
        .filter(at -> orders.isWithheld(run.records().get((int) (at - run.start()))))
        .anyMatch(at ->
            at >= heldSize
                || damage.stream().anyMatch(range -> range.from() <= at && at < range.to()));
  }

  private void conclude(Verdict reached, boolean rebuilt) {
    over = true;
    Stripe stripe = tried.isEmpty() ? null : tried.getLast().stripe();
    Entry end = stripe == null ? null : stripe.entry();
    boolean answers = end != null && target.isAnsweredBy(end, sampleContext.held());
    // The stripe that passed may be of another branch.
    Verdict verdict = reached == Verdict.AVAILABLE && !answers ? Verdict.AT_RISK : reached;
    then.accept(
        new StripeFinding(
            target.unit(),
            stripe == null ? target.position() : stripe.from(),
            stripe == null ? target.position() + 1 : stripe.to(),
            answers ? end : target.branch(),
            stripe == null ? 0 : stripe.bytes(),
            stripe == null ? sampleContext.layout().needed() : stripe.needed(),
            verdict,
            rebuilt,
            verdict == Verdict.AVAILABLE ? tools.odds().target() : 1,
            tally,
            sampleContext.now()));
  }
}
