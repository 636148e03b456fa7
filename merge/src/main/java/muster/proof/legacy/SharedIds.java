package muster.proof.legacy;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;
import muster.proof.log.Op;
import muster.proof.merge.BatchName;
import muster.proof.merge.DoubtRules;
import muster.proof.merge.Report;
import muster.proof.merge.Series;
import org.jspecify.annotations.Nullable;

/**
 * Request ids that are made from what is written, such as the rows of a file, and so come out the
 * same at any unit. If two units add to one key under such an id, the sum is probably doubled.
 */
public final class SharedIds {
  private static final int SUFFIX_DIGITS = 8;

  private static final Pattern FORM =
      Pattern.compile("(?:import|resolve):([0-9a-f]{16}(?:[0-9a-f]{2})?+)[0-9a-f]*+:[0-9]++");

  private SharedIds() {}

  /**
   * By {@link DoubtRules#FIRST}, the name of an {@code add} record's batch, or null if it is in
   * none. Two digits after the content tell apart the times that one unit has written it.
   */
  static @Nullable String batchOf(Op op, String requestId) {
    if (op != Op.ADD || requestId.isEmpty()) {
      return null;
    }
    Matcher form = FORM.matcher(requestId);
    return form.matches() ? form.group(1) : null;
  }

  /** What follows the content in an import's name, such as for the import that it replaces. */
  public static String suffixOf(String occasion) {
    return Hash.of(new Encoder().text(occasion)).hex().substring(0, SUFFIX_DIGITS);
  }

  private static String contentOf(String batch) {
    return batch.substring(0, BatchName.CONTENT_DIGITS);
  }

  /**
   * Of each unit's first record of each batch in a series, those that count beside another unit's.
   */
  static List<Report> doubled(Collection<Report> firsts) {
    return firsts.stream()
        .filter(first -> first.status() == Report.Status.COUNTED && !first.superseded())
        .collect(Collectors.groupingBy(SharedIds::groupOf))
        .values()
        .stream()
        .filter(group -> group.stream().map(first -> first.id().unit()).distinct().count() > 1)
        .flatMap(List::stream)
        .toList();
  }

  private static Map.Entry<Series, String> groupOf(Report report) {
    String batch = Objects.requireNonNull(batchOf(Op.ADD, report.requestId()));
    return Map.entry(report.series(), contentOf(batch));
  }
}
