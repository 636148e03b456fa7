package muster.hub.read;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import muster.api.Words;
import muster.proof.file.Attestation;
import muster.proof.file.Label;
import muster.protocol.Moment;
import muster.protocol.prove.Claim;
import muster.protocol.prove.Prover;
import muster.protocol.prove.Reasons;
import muster.protocol.view.HubView;
import org.jspecify.annotations.Nullable;

/**
 * What a read may be called at one moment.
 *
 * @param ageMillis how long ago the proof's frontier held all that was saved; null if unknown
 * @param completeAsOfMillis if it is provisional, when it was last complete; null if unknown
 * @param advice why it is provisional, in words
 * @param withdrawn whether the hub can no longer vouch even for holding the frontier
 */
record Labelling(
    Label label,
    @Nullable Long ageMillis,
    @Nullable Long completeAsOfMillis,
    Reasons reasons,
    List<String> advice,
    boolean withdrawn) {

  static Labelling of(
      Basis basis,
      Published state,
      Moment byHubClock,
      PauseWatch pauses,
      LastComplete last,
      RecentReasons recent) {
    Claim claim = basis.proof().claim();
    Moment now = pauses.corrected(byHubClock, claim.asOf());
    HubView view = state.view();
    boolean withdrawn = view.damaged() || !view.enrolled() || basis.proof().era() != state.era();
    Long ageMillis = withdrawn || claim.asOf() == null ? null : now.millisSince(claim.asOf());
    if (!withdrawn && basis.proof().choice() == SharedProof.Choice.NAMED) {
      return new Labelling(Label.HISTORICAL, null, null, claim.reasons(), List.of(), false);
    }
    if (!withdrawn && basis.unmet() == null && claim.completeAt(now, basis.maxAgeMillis(), view)) {
      return new Labelling(Label.COMPLETE, ageMillis, null, claim.reasons(), List.of(), false);
    }
    boolean explained =
        !withdrawn
            && claim.asOf() == null
            && basis.unmet() == null
            && basis.maxAgeMillis() == view.roster().maxAgeMillis();
    Reasons reasons = explained ? claim.reasons() : reasonsNow(basis, state, now, recent);
    List<String> advice =
        Advice.on(reasons, basis.proof().choice() == SharedProof.Choice.INDEXED, view, byHubClock);
    Long asOfMillis = withdrawn ? null : last.timeFor(claim, view, byHubClock);
    return new Labelling(Label.PROVISIONAL, ageMillis, asOfMillis, reasons, advice, withdrawn);
  }

  @Nullable String completeAsOf() {
    return completeAsOfMillis == null ? null : Words.second(completeAsOfMillis);
  }

  /** See {@link Attestation#ageMillis}. */
  long attestedAgeMillis(Moment now) {
    if (label == Label.COMPLETE) {
      return Objects.requireNonNull(ageMillis);
    }
    return completeAsOfMillis == null ? 0 : now.wallMillis() - completeAsOfMillis;
  }

  private static Reasons reasonsNow(
      Basis basis, Published state, Moment now, RecentReasons recent) {
    HubView view = state.view();
    Need unmet = basis.unmet();
    if (unmet == null) {
      return recent.get(
          state.era(),
          basis.maxAgeMillis(),
          view.holdings().count(),
          now,
          () -> Prover.reasons(view, now, basis.maxAgeMillis()));
    }
    Reasons found =
        Prover.reasons(view, now, Math.min(basis.maxAgeMillis(), now.millisSince(unmet.since())));
    List<Reasons.Range> missing = new ArrayList<>(found.missing());
    long held = basis.proof().frontier().sizeOf(unmet.unit());
    if (held < unmet.size() && missing.stream().noneMatch(range -> range.unit() == unmet.unit())) {
      missing.add(new Reasons.Range(unmet.unit(), held, unmet.size()));
    }
    return new Reasons(
        found.faults(),
        found.unheardHubs(),
        found.hubsNeeded(),
        found.unaccounted(),
        missing,
        found.silent(),
        found.unoffered());
  }
}
