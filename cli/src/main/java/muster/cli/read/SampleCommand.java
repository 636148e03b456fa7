package muster.cli.read;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Locale;
import java.util.concurrent.Callable;
import muster.api.Words;
import muster.cli.shell.Exit;
import muster.cli.shell.Output;
import muster.cli.source.Hubs;
import muster.client.read.Availability;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code muster sample}. */
@Command(
    name = "sample",
    description = "Check that data still exists among the hubs. This is not a completeness check.")
public final class SampleCommand implements Callable<Integer> {
  @Parameters(paramLabel = "HUB", description = Hubs.DESCRIPTION)
  private Path hub;

  @Option(names = "--unit", paramLabel = "UNIT", description = "Sample only this unit's log.")
  private @Nullable String unit;

  @Option(
      names = "--stripes",
      paramLabel = "N",
      description = "How many stripes to sample, from 1 to 64. Default: ${DEFAULT-VALUE}.")
  private int stripes = Availability.DEFAULT_STRIPES;

  @Mixin private Output output;

  @Override
  public Integer call() throws IOException {
    Availability found = Hubs.use(hub, client -> client.sample(unit, stripes));
    if (output.json()) {
      output.printApiJson(found);
    } else {
      output.line(summary(found));
      found.stripes().forEach(stripe -> output.line("  " + stripe.range() + ": " + text(stripe)));
      found.attachments().forEach(each -> output.line("  " + text(each)));
      output.line(found.note());
    }
    return switch (found.verdict()) {
      case Availability.AVAILABLE -> Exit.DONE;
      case Availability.AT_RISK -> Exit.NOT_YET;
      default -> Exit.FAILED;
    };
  }

  private static String summary(Availability found) {
    if (found.stripes().isEmpty()) {
      return found.verdict().equals("available")
          ? "Nothing to sample: no hub in reach lists any such record."
          : "at_risk: this hub has no such record, and hears too few hubs to know that none was saved.";
    }
    if (found.verdict().equals(Availability.AT_RISK)
        && found.attachments().stream()
            .noneMatch(each -> each.verdict().equals(Availability.AT_RISK))
        && found.stripes().stream()
            .allMatch(stripe -> stripe.verdict().equals(Availability.AVAILABLE))) {
      return "AT RISK: this hub has no record of some units, and hears too few hubs with all their data to know that none was saved.";
    }
    String sampled =
        String.format(
            Locale.ROOT,
            "%d of %s sampled (%.3g%%)",
            found.sampledStripes(),
            Words.count(found.totalStripes(), "stripe"),
            100 * found.sampledShare());
    Double bound = found.errorBound();
    return bound != null
        ? String.format(
            Locale.ROOT,
            "available: %s; a lost stripe would pass at most 1 time in %,.0f",
            sampled,
            1 / bound)
        : found.verdict().toUpperCase(Locale.ROOT).replace('_', ' ') + ": " + sampled;
  }

  private static String text(Availability.OfAttachment file) {
    String found =
        file.neededHubs() == 0
            ? "no share was found. It is lost, or its unit has yet to send it"
            : "%s passed, %d needed"
                .formatted(Words.count(file.passedHubs(), "hub"), file.neededHubs());
    return "attachment of %s seq %d: %s; %s"
        .formatted(file.unit(), file.seq(), file.verdict(), found);
  }

  private static String text(Availability.Stripe stripe) {
    String passed =
        "%s passed, %d needed"
            .formatted(Words.count(stripe.passedHubs(), "hub"), stripe.neededHubs());
    return switch (stripe.verdict()) {
      case Availability.AVAILABLE ->
          "available; %s; wrong only if over %d of them withhold"
              .formatted(passed, stripe.spareHubs());
      case Availability.AT_RISK ->
          stripe.rebuilt()
              ? "AT RISK; %s; it can still be rebuilt. Bring more hubs back.".formatted(passed)
              : "AT RISK; %s; too few hubs gave their columns. Restore links or hubs."
                  .formatted(passed);
      default -> "UNAVAILABLE; %s; a rebuild failed. Restore links or hubs.".formatted(passed);
    };
  }
}
