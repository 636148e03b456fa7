package muster.lab.draw;

import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import muster.cli.shell.CommandFailure;

/**
 * A draw, as the text of a scenario file.
 *
 * @param carriedPerSecond the rate at which its uplinks, or a downlink that must keep up, are full
 * @param description what it is made of, in words
 */
public record DrawnScenario(String text, long carriedPerSecond, String description) {
  private static final int MAX_ATTEMPTS = 100_000;

  /** One seed and one plan always give the same draw. */
  public static DrawnScenario of(DrawPlan plan, long seed) {
    Dice dice = new Dice(seed);
    DrawnNetwork network =
        Stream.generate(() -> DrawnNetwork.draw(dice, plan))
            .limit(MAX_ATTEMPTS)
            .filter(candidate -> candidate.hasRoomToSpare(plan))
            .findFirst()
            .orElseThrow(() ->
                CommandFailure.badInput(
                    "No network of that size has room for that.",
                    "Ask for more hubs, or for fewer hardships."));
    long carried = (long) (plan.rate() / Math.max(network.uplinkUse(), network.downlinkUse()));
    long peak = plan.load() == null ? plan.rate() : Math.round(plan.load() * carried);
    String text = new DrawWriter(plan, network, dice, peak).write(seed).toPrettyString();
    return new DrawnScenario(text, carried, describe(plan, network, carried));
  }

  private static String describe(DrawPlan plan, DrawnNetwork network, long carried) {
    String media =
        Stream.of(Medium.values())
            .map(it -> network.on(it).size() + " " + it.name().toLowerCase(Locale.ROOT))
            .collect(Collectors.joining(", "))
            .replace('_', ' ');
    return String.format(
        Locale.ROOT,
        "Hubs: %s; %d go down and %d withhold. %,d records a second are %.0f Mbit/s: %.0f%% of the"
            + " working uplinks, and %.0f%% of the thinnest downlink that must keep up. The links"
            + " carry %,d a second. Run it with --crashes %d --liars %d.",
        media,
        network.down().size(),
        network.withholding().size(),
        plan.rate(),
        network.load().streamMbit(),
        100 * network.uplinkUse(),
        100 * network.downlinkUse(),
        carried,
        plan.quorum().crashes(),
        plan.quorum().liars());
  }
}
