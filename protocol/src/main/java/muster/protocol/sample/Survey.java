package muster.protocol.sample;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import muster.protocol.view.Holdings;
import muster.protocol.view.ReceivedInventory;
import org.jspecify.annotations.Nullable;

/**
 * Samples several different stripes for someone who has asked: first those that this hub lacks, and
 * then random ones.
 */
public final class Survey {
  public static final int MAX_STRIPES = 64;

  /** Draws that fall in a stripe already sampled are wasted, and there may be no other. */
  private static final int DRAWS_FOR_EACH_STRIPE = 16;

  /**
   * What a survey found.
   *
   * @param stripes how many there are to choose from; those not yet coded are estimated
   * @param shownEmpty whether each log that gave nothing to sample is known to have nothing
   */
  public record Result(List<StripeFinding> findings, long stripes, boolean shownEmpty) {}

  private final Inquiry.Tools tools;
  private final GapInquiries gapInquiries;
  private final SampleContext sampleContext;
  private final List<Target> gaps;
  private final @Nullable Long unit;
  private final int wanted;
  private final Consumer<Result> then;
  private final List<SurveyRange> ranges;
  private final long[] weights;
  private final List<StripeFinding> findings = new ArrayList<>();

  Survey(
      Inquiry.Tools tools,
      GapInquiries gapInquiries,
      List<CodedLog> logs,
      List<Target> gaps,
      @Nullable Long unit,
      int wanted,
      Consumer<Result> then) {
    this.tools = tools;
    this.gapInquiries = gapInquiries;
    this.sampleContext = tools.sampleContext();
    this.unit = unit;
    this.wanted = wanted;
    this.then = then;
    this.gaps =
        gaps.stream().filter(gap -> gap.certain() && (unit == null || unit == gap.unit())).toList();
    List<ReceivedInventory> listed = new ArrayList<>();
    for (int hub : sampleContext.neighbours()) {
      ReceivedInventory newest = sampleContext.inventory(hub, 0);
      if (newest != null) {
        listed.add(newest);
      }
    }
    this.ranges =
        logs.stream()
            .filter(log -> unit == null || unit == log.unit)
            .flatMap(
                log -> SurveyRange.of(log, listed, unit != null, sampleContext.held()).stream())
            .toList();
    this.weights = ranges.stream().mapToLong(SurveyRange::stripes).toArray();
  }

  /** Samples the next stripe, or reports. */
  void advance() {
    Target target = findings.size() < wanted ? next() : null;
    if (target == null) {
      then.accept(new Result(List.copyOf(findings), stripes(), isShownEmpty()));
      return;
    }
    Consumer<StripeFinding> goOn =
        finding -> {
          findings.add(finding);
          advance();
        };
    // Only a log's first is shared, so that no stripe is counted twice.
    if (gaps.contains(target) && findings.stream().noneMatch(old -> old.unit() == target.unit())) {
      gapInquiries.join(target, goOn);
    } else {
      new Inquiry(tools, target, Inquiry.Aim.VERDICT, goOn).advance();
    }
  }

  /** Of all logs, some may have just been begun, so it is enough that none could be hidden. */
  private boolean isShownEmpty() {
    return unit != null
        ? !findings.isEmpty() || sampleContext.isShownEmpty(unit)
        : ranges.stream().allMatch(range -> range.to() > 0) || sampleContext.hearsSoundQuorum();
  }

  private long stripes() {
    return ranges.stream().collect(Collectors.groupingBy(SurveyRange::unit)).values().stream()
        .mapToLong(this::stripesOf)
        .sum();
  }

  /** The stripes that were sampled show better than any guess how many the rest of a log make. */
  private long stripesOf(List<SurveyRange> log) {
    Holdings held = sampleContext.held();
    List<StripeFinding> found =
        findings.stream().filter(finding -> finding.unit() == log.getFirst().unit()).toList();
    long covered = found.stream().mapToLong(finding -> finding.to() - finding.from()).sum();
    long rest = log.stream().mapToLong(range -> range.unsampled(found, held)).sum();
    long shown = covered == 0 ? 0 : found.size() + Math.ceilDiv(rest * found.size(), covered);
    return covered > 0 && rest == 0
        ? shown
        : Math.max(log.stream().mapToLong(SurveyRange::stripes).sum(), shown);
  }

  private @Nullable Target next() {
    for (Target gap : gaps) {
      if (isNew(gap)) {
        return gap;
      }
    }
    long total = Arrays.stream(weights).sum();
    for (int draw = 0; total > 0 && draw < DRAWS_FOR_EACH_STRIPE * wanted; draw++) {
      int index = 0;
      long place = sampleContext.random().nextLong(total);
      for (; place >= weights[index]; index++) {
        place -= weights[index];
      }
      Target target = ranges.get(index).draw(place, findings, sampleContext.held());
      if (target != null && isNew(target)) {
        return target;
      }
    }
    return null;
  }

  private boolean isNew(Target target) {
    return findings.stream().noneMatch(old -> target.isAnsweredBy(old, sampleContext.held()));
  }
}
