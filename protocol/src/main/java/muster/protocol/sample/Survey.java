package muster.protocol.sample;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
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
   * @param shownEmpty with no findings, whether that is because there is nothing to find
   */
  public record Result(List<Finding> findings, long stripes, boolean shownEmpty) {}

  private final Inquiry.Tools tools;
  private final GapInquiries gapInquiries;
  private final SampleContext sampleContext;
  private final List<CodedLog> logs;
  private final List<Target> gaps;
  private final @Nullable Long unit;
  private final int wanted;
  private final Consumer<Result> then;
  private final long[] extents;
  private final long[] weights;
  private final List<Finding> findings = new ArrayList<>();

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
    this.logs = List.copyOf(logs);
    this.unit = unit;
    this.wanted = wanted;
    this.then = then;
    this.gaps =
        gaps.stream().filter(gap -> gap.certain() && (unit == null || unit == gap.unit())).toList();
    this.extents = new long[logs.size()];
    this.weights = new long[logs.size()];
    List<ReceivedInventory> listed = new ArrayList<>();
    for (int hub : sampleContext.neighbours()) {
      ReceivedInventory newest = sampleContext.inventory(hub, 0);
      if (newest != null) {
        listed.add(newest);
      }
    }
    for (int ordinal = 0; ordinal < logs.size(); ordinal++) {
      CodedLog log = logs.get(ordinal);
      if (unit == null || unit == log.unit) {
        long spread = Math.max(log.certifiedTo(), medianSize(listed, ordinal, log.size()));
        extents[ordinal] = spread == 0 && unit != null ? log.size() : spread;
        weights[ordinal] = log.stripes(extents[ordinal]);
      }
    }
  }

  /** Records that most hubs do not list yet are still spreading, and would look at risk. */
  private static long medianSize(List<ReceivedInventory> listed, int ordinal, long own) {
    long[] sizes = new long[listed.size() + 1];
    Arrays.setAll(sizes, i -> i < listed.size() ? listed.get(i).sizeAt(ordinal) : own);
    Arrays.sort(sizes);
    return sizes[sizes.length / 2];
  }

  /** Samples the next stripe, or reports. */
  void advance() {
    Target target = findings.size() < wanted ? next() : null;
    if (target == null) {
      long stripes = IntStream.range(0, logs.size()).mapToLong(this::stripesOf).sum();
      then.accept(
          new Result(
              List.copyOf(findings), stripes, unit == null || sampleContext.isShownEmpty(unit)));
      return;
    }
    Consumer<Finding> goOn =
        finding -> {
          findings.add(finding);
          advance();
        };
    // Only a log's first is shared, so that no stripe is counted twice.
    if (gaps.contains(target) && findings.stream().noneMatch(old -> old.unit() == target.unit())) {
      gapInquiries.join(target, goOn);
    } else {
      new Inquiry(tools, target, false, goOn).advance();
    }
  }

  /** The stripes that were sampled show better than any guess how many the rest make. */
  private long stripesOf(int ordinal) {
    List<Finding> found =
        findings.stream().filter(finding -> finding.unit() == logs.get(ordinal).unit).toList();
    long covered = found.stream().mapToLong(finding -> finding.to() - finding.from()).sum();
    long rest = Math.max(0, extents[ordinal] - covered);
    long shown = covered == 0 ? 0 : found.size() + Math.ceilDiv(rest * found.size(), covered);
    return Math.max(weights[ordinal], shown);
  }

  private @Nullable Target next() {
    for (Target gap : gaps) {
      if (isNew(gap.unit(), gap.position())) {
        return gap;
      }
    }
    long total = Arrays.stream(weights).sum();
    for (int draw = 0; total > 0 && draw < DRAWS_FOR_EACH_STRIPE * wanted; draw++) {
      int ordinal = 0;
      for (long left = sampleContext.random().nextLong(total);
          left >= weights[ordinal];
          ordinal++) {
        left -= weights[ordinal];
      }
      CodedLog log = logs.get(ordinal);
      boolean coded = sampleContext.random().nextLong(weights[ordinal]) < log.codedStripes();
      long position = coded ? log.anyCodedStripe(sampleContext.random()) : firstUncoded(log);
      if (position < extents[ordinal] && isNew(log.unit, position)) {
        return new Target(log.unit, position, extents[ordinal], position >= log.size(), true);
      }
    }
    return null;
  }

  /** Where stripes are not yet cut, going in order gives the ones that the rule would. */
  private long firstUncoded(CodedLog log) {
    return findings.stream()
        .filter(old -> old.unit() == log.unit)
        .mapToLong(Finding::to)
        .reduce(log.codedTo(), Math::max);
  }

  private boolean isNew(long unit, long position) {
    return findings.stream()
        .noneMatch(old -> old.unit() == unit && old.from() <= position && position < old.to());
  }
}
