package muster.proof.merge;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import muster.proof.codec.MalformedException;
import org.jspecify.annotations.Nullable;

/** Makes a {@link RowSummary} from rows that come in any order, in bounded memory. */
public final class RowCounter {
  public static final int MAX_GROUPS = 50_000;
  private static final int MAX_LABEL_BYTES = 4 << 20;

  private static final Comparator<Optional<String>> LACKING_LAST =
      Comparator.<Optional<String>, Boolean>comparing(Optional::isEmpty)
          .thenComparing(label -> label.orElse(""), Series::compareAsUtf8);

  /** A count has no answer, since it would be too large. */
  public static final class TooManyGroupsException extends MalformedException {
    private static final long serialVersionUID = 1;

    private TooManyGroupsException(List<String> by) {
      super(
          "a count by %s has over 50,000 groups, or 4 MiB of their names; narrow it, or list the rows"
              .formatted(String.join(",", by)));
    }
  }

  /** One group so far. */
  public static final class Figures {
    private long count;
    private BigDecimal sum = BigDecimal.ZERO;
    private long summed;
    private long contested;
    private long inDoubt;
    private long alsoReported;

    public void add(@Nullable BigDecimal amount, boolean isContested, boolean isInDoubt) {
      count++;
      contested += isContested ? 1 : 0;
      inDoubt += isInDoubt ? 1 : 0;
      if (amount != null) {
        sum = sum.add(amount);
        summed++;
      }
    }

    /** Notes the groups of all matching reports on a key that is counted in this one. */
    public void noteRivals(Set<Figures> reported) {
      reported.stream().filter(other -> !other.equals(this)).forEach(other -> other.alsoReported++);
    }
  }

  private final Grouping grouping;
  private final Map<List<Optional<String>>, Figures> groups = new TreeMap<>(RowCounter::compare);
  private final long[] lacking;

  /** For each condition, the bits of those whose unjudged rows it counts. */
  private final int[] standsFor;

  private final NavigableSet<String> doubted = new TreeSet<>(Series::compareAsUtf8);
  private long labelBytes;

  public RowCounter(Query.Select query) {
    grouping = Objects.requireNonNullElse(query.grouping(), Grouping.COUNT);
    List<String> fields = query.filter().fields();
    lacking = new long[fields.size()];
    standsFor = new int[fields.size()];
    for (int i = 0; i < fields.size(); i++) {
      standsFor[query.version() == QueryVersion.V1 ? i : fields.indexOf(fields.get(i))] |= 1 << i;
    }
    if (grouping.by().isEmpty()) {
      groups.put(List.of(), new Figures());
    }
  }

  public Grouping grouping() {
    return grouping;
  }

  /** The group with that name, which is in the answer from now on. */
  public Figures group(List<Optional<String>> by) {
    return groups.computeIfAbsent(
        by,
        _ -> {
          labelBytes +=
              by.stream().mapToInt(label -> label.orElse("").getBytes(UTF_8).length).sum();
          if (groups.size() == MAX_GROUPS || labelBytes > MAX_LABEL_BYTES) {
            throw new TooManyGroupsException(grouping.by());
          }
          return new Figures();
        });
  }

  /** Counts a row by one of its reports, and returns its group. */
  public Figures add(RowReport report, boolean contested, boolean inDoubt) {
    Figures group = group(grouping.groupOf(report));
    group.add(grouping.amountOf(report), contested, inDoubt);
    if (inDoubt) {
      noteDoubted(report.key());
    }
    return group;
  }

  /** Counts a row that does not match, by what {@link Filter#lacked} gave. */
  public void leaveOut(int lacked) {
    for (int i = 0; i < lacking.length && lacked != Filter.FAILS; i++) {
      lacking[i] += (lacked & standsFor[i]) == 0 ? 0 : 1;
    }
  }

  public void noteDoubted(String key) {
    if (doubted.add(key) && doubted.size() > RowSummary.MAX_DOUBTED) {
      doubted.removeLast();
    }
  }

  public RowSummary summary() {
    List<RowGroup> all = new ArrayList<>();
    groups.forEach((by, of) ->
        all.add(
            new RowGroup(
                by, of.count, of.sum, of.summed, of.contested, of.inDoubt, of.alsoReported)));
    return new RowSummary(all, Arrays.stream(lacking).boxed().toList(), List.copyOf(doubted));
  }

  private static int compare(List<Optional<String>> one, List<Optional<String>> other) {
    int order = 0;
    for (int i = 0; i < one.size() && order == 0; i++) {
      order = LACKING_LAST.compare(one.get(i), other.get(i));
    }
    return order;
  }
}
