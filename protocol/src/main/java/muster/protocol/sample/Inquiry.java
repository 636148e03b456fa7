package muster.protocol.sample;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import muster.proof.log.Run;
import muster.protocol.sample.Finding.Tally;
import muster.protocol.sample.Finding.Verdict;
import muster.protocol.stripe.Certificate;
import muster.protocol.stripe.Stripe;
import muster.protocol.wire.SampleMessage.Locate;
import muster.protocol.wire.SampleMessage.Located;
import org.jspecify.annotations.Nullable;

/**
 * Comes to a verdict on the stripe that holds one record: finds its certificate, samples it, and
 * tries a rebuild if sampling falls short. When a rebuild fails it goes on to the next certificate,
 * so one hub's false one cannot make data look lost.
 */
final class Inquiry {
  /** Coding on demand includes gathering signatures. */
  private static final long CODING_MILLIS = 4 * Calls.PROMPT_MILLIS;

  private static final int MAX_CODERS = 4;
  private static final int MAX_CERTIFICATES = 4;

  /** So that paused hubs cannot make a search last for minutes. */
  private static final int MAX_TIMEOUTS = 3;

  /** The parts that every inquiry uses. */
  record Tools(Scene scene, Host host, Calls calls, Odds odds) {}

  private record Lead(int hub, long codeUpTo) {}

  private final Tools tools;
  private final Scene scene;
  private final Target target;
  private final boolean fetch;
  private final Consumer<Finding> then;
  private final Deque<Lead> leads = new ArrayDeque<>();
  private final Deque<Certificate> tried = new ArrayDeque<>();
  private final long lapsesBefore;
  private final boolean reachedEnough;
  private Tally tally = Tally.NONE;
  private int timeouts;

  /**
   * Prepares an inquiry.
   *
   * @param fetch whether to rebuild the stripe even if sampling shows that it is available
   */
  Inquiry(Tools tools, Target target, boolean fetch, Consumer<Finding> then) {
    this.tools = tools;
    this.scene = tools.scene();
    this.target = target;
    this.fetch = fetch;
    this.then = then;
    this.lapsesBefore = tools.calls().lapses();
    this.reachedEnough = scene.reachesQuorum();
    leads.add(new Lead(scene.self(), target.missing() ? 0 : target.limit()));
    List<Integer> holders = scene.holders(target.unit(), target.position());
    holders.stream().limit(MAX_CODERS).forEach(hub -> leads.add(new Lead(hub, target.limit())));
    if (target.certain()) {
      scene.preferred(scene.neighbours()).forEach(hub -> leads.add(new Lead(hub, 0)));
    }
  }

  /** Follows the next lead. */
  void advance() {
    Lead lead = leads.poll();
    if (lead == null || tried.size() == MAX_CERTIFICATES || timeouts == MAX_TIMEOUTS) {
      conclude(isShownLost() ? Verdict.UNAVAILABLE : Verdict.AT_RISK, false);
      return;
    }
    tools
        .calls()
        .call(
            lead.hub(),
            lead.codeUpTo() == 0 ? Calls.PROMPT_MILLIS : CODING_MILLIS,
            id ->
                new Locate(id, target.unit(), target.position(), lead.codeUpTo(), target.missing()),
            reply -> {
              timeouts += reply == null ? 1 : 0;
              if (reply instanceof Located(long _, Certificate found) && isNew(found)) {
                tried.add(found);
                sample(found);
              } else {
                advance();
              }
            });
  }

  /**
   * A hub that is out of reach or too busy to answer may have the stripe, and an honest hub that
   * lists it does.
   */
  private boolean isShownLost() {
    return target.missing()
        && reachedEnough
        && scene.reachesQuorum()
        && tools.calls().lapses() == lapsesBefore
        && scene.holders(target.unit(), target.position()).size()
            <= scene.roster().quorum().liars();
  }

  private boolean isNew(Certificate found) {
    return found.stripe().unit() == target.unit()
        && found.stripe().covers(target.position())
        && !found.signers(scene.roster()).isEmpty()
        && tried.stream().noneMatch(old -> old.columns().equals(found.columns()));
  }

  /** Samples say nothing about a coding that no honest hub need have checked. */
  private void sample(Certificate certificate) {
    tally = Tally.NONE;
    if (certificate.isCertified(scene.roster())) {
      new Sampling(
              scene,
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
    if (outcome.met() && !fetch) {
      conclude(Verdict.AVAILABLE, false);
      return;
    }
    // Only a tail has other versions that may have fared better.
    if (certificate.stripe().isFull() && certificate.epoch() == scene.layout().epoch()) {
      leads.clear();
    }
    rebuild(certificate, outcome.present(), outcome.met() ? Verdict.AVAILABLE : Verdict.AT_RISK);
  }

  private void rebuild(Certificate certificate, List<Integer> present, Verdict ifRebuilt) {
    List<Integer> holders =
        new ArrayList<>(scene.holders(target.unit(), certificate.stripe().to() - 1));
    if (!target.missing()) {
      holders.addFirst(scene.self());
    }
    new Rebuild(scene, tools.calls(), certificate, present, holders, run -> rebuilt(run, ifRebuilt))
        .advance();
  }

  private void rebuilt(@Nullable Run run, Verdict verdict) {
    if (run == null) {
      advance();
      return;
    }
    if (target.missing()) {
      tools.host().ingest(run);
    }
    conclude(verdict, true);
  }

  private void conclude(Verdict verdict, boolean rebuilt) {
    Stripe stripe = tried.isEmpty() ? null : tried.getLast().stripe();
    then.accept(
        new Finding(
            target.unit(),
            stripe == null ? target.position() : stripe.from(),
            stripe == null ? target.position() + 1 : stripe.to(),
            stripe == null ? 0 : stripe.bytes(),
            stripe == null ? scene.layout().needed() : stripe.needed(),
            verdict,
            rebuilt,
            verdict == Verdict.AVAILABLE ? tools.odds().target() : 1,
            tally,
            scene.now()));
  }
}
