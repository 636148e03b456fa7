package muster.hub.sample;

import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.BinaryOperator;
import muster.client.read.Availability;
import muster.client.read.HubStatus;
import muster.client.read.Names;
import muster.protocol.Moment;
import muster.protocol.sample.SampleStatus;
import muster.protocol.sample.StripeFinding;
import muster.protocol.sample.StripeFinding.Verdict;
import muster.protocol.sample.Survey;
import muster.protocol.view.HubView;

/** Puts findings into the terms of the API. */
final class SampleSummary {
  private final HubView view;
  private final Moment now;
  private final Names names;

  SampleSummary(HubView view, Moment now) {
    this.view = view;
    this.now = now;
    this.names = new Names(view.roster());
  }

  /** The summary is wrong only if the verdict on a lost stripe is, so bounds do not add up. */
  Availability of(Survey.Result result) {
    List<StripeFinding> findings = result.findings();
    Verdict worst =
        findings.stream()
            .map(StripeFinding::verdict)
            .reduce(
                result.shownEmpty() ? Verdict.AVAILABLE : Verdict.AT_RISK,
                BinaryOperator.maxBy(Comparator.<Verdict>naturalOrder()));
    return new Availability(
        word(worst),
        names.hub(view.hub()),
        worst == Verdict.AVAILABLE
            ? Double.valueOf(
                findings.stream().mapToDouble(StripeFinding::errorBound).max().orElse(0))
            : null,
        findings.size(),
        result.stripes(),
        result.stripes() == 0
            ? (worst == Verdict.AVAILABLE ? 1 : 0)
            : (double) findings.size() / result.stripes(),
        findings.stream().map(this::stripe).toList(),
        List.of(),
        Availability.NOTE);
  }

  HubStatus.Sampling of(SampleStatus status) {
    return new HubStatus.Sampling(
        status.stripes(),
        status.columns(),
        status.findings().stream().map(this::stripe).toList(),
        status.unresponsive().stream().map(names::hub).toList(),
        status.rebuiltStripes(),
        status.cpuMillis(),
        status.urgentCpuMillis(),
        status.bytes());
  }

  private Availability.Stripe stripe(StripeFinding finding) {
    boolean available = finding.verdict() == Verdict.AVAILABLE;
    return new Availability.Stripe(
        names.unit(finding.unit()),
        finding.from(),
        finding.to(),
        word(finding.verdict()),
        finding.rebuilt(),
        available ? Double.valueOf(finding.errorBound()) : null,
        available ? Integer.valueOf(finding.spare()) : null,
        finding.needed(),
        finding.tally().asked(),
        finding.tally().passed(),
        finding.tally().cells(),
        finding.stripeBytes(),
        finding.tally().bytes(),
        now.millisSince(finding.at()));
  }

  private static String word(Verdict verdict) {
    return verdict.name().toLowerCase(Locale.ROOT);
  }
}
