package muster.client.read;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import muster.api.Words;
import org.jspecify.annotations.Nullable;

/**
 * Whether some stripes still exist among the hubs that one hub can reach. It is not signed.
 *
 * @param verdict the worst of the stripes' verdicts; at best {@code at_risk} if a log that gave
 *     nothing to sample is not known to be empty
 * @param errorBound if available: the most that the chance of this verdict is, were one of the
 *     sampled stripes lost
 * @param totalStripes how many there were to choose from; those not yet coded are estimated
 */
public record Availability(
    String verdict,
    String hub,
    @Nullable Double errorBound,
    int sampledStripes,
    long totalStripes,
    double sampledShare,
    List<Stripe> stripes,
    List<OfAttachment> attachments,
    String note) {
  public static final String AVAILABLE = "available";
  public static final String AT_RISK = "at_risk";
  public static final String UNAVAILABLE = "unavailable";

  /** Of an attachment that its unit has yet to send. It leaves the whole verdict as it is. */
  public static final String UNSAVED = "unsaved";

  public static final int DEFAULT_STRIPES = 4;
  public static final String NOTE =
      "This is not a completeness check: it shows that data exists, not that any hub has it all.";

  /**
   * The verdict on the records {@code from} up to but not including {@code to} of a unit's log.
   *
   * @param rebuilt whether a rebuild worked; if not, a stripe at risk may be with hubs that gave no
   *     answer or are out of reach
   * @param spareHubs if available: how many of the hubs that passed could be withholding, with
   *     enough columns still left
   * @param neededHubs how many columns rebuild the stripe
   * @param askedHubs the hubs that said they have their column
   * @param sampleBytes what sampling sent and received
   */
  public record Stripe(
      String unit,
      long from,
      long to,
      String verdict,
      boolean rebuilt,
      @Nullable Double errorBound,
      @Nullable Integer spareHubs,
      int neededHubs,
      int askedHubs,
      int passedHubs,
      int cells,
      int stripeBytes,
      long sampleBytes,
      @JsonProperty("age_ms") long ageMillis) {
    /** The range as people read it. */
    public String range() {
      return new Reading.Range(unit, from, to).text();
    }
  }

  /** The verdict on one random stripe of an attachment of the record {@code seq} of a unit. */
  public record OfAttachment(
      String unit, long seq, String verdict, int neededHubs, int askedHubs, int passedHubs) {}

  /** With these too, which were sampled to that bound. */
  public Availability with(List<OfAttachment> sampled, double bound) {
    if (sampled.isEmpty()) {
      return this;
    }
    String worst =
        Stream.concat(Stream.of(verdict), sampled.stream().map(OfAttachment::verdict))
            .max(
                Comparator.comparingInt(List.of(UNSAVED, AVAILABLE, AT_RISK, UNAVAILABLE)::indexOf))
            .orElseThrow();
    Double error = worst.equals(AVAILABLE) ? Double.valueOf(bound) : null;
    return new Availability(
        worst, hub, error, sampledStripes, totalStripes, sampledShare, stripes, sampled, note);
  }

  /** One line on samples of what a hub lacks, which leads with the worst news. */
  public static String ofLacking(List<Stripe> stripes) {
    List<String> lost = ranges(stripes, UNAVAILABLE);
    if (!lost.isEmpty()) {
      return "Sampling: %s cannot be rebuilt from the hubs in reach. Restore links or hubs."
          .formatted(Words.some(lost));
    }
    List<String> thin = ranges(stripes, AT_RISK);
    if (!thin.isEmpty()) {
      return "Sampling: too few hubs gave samples of %s, though it is not shown to be lost."
          .formatted(Words.some(thin));
    }
    return "Sampling: what this hub lacks is available from others (%s sampled: %s)."
        .formatted(Words.count(stripes.size(), "stripe"), Words.some(ranges(stripes, AVAILABLE)));
  }

  private static List<String> ranges(List<Stripe> stripes, String verdict) {
    return stripes.stream().filter(s -> s.verdict().equals(verdict)).map(Stripe::range).toList();
  }
}
