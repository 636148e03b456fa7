package muster.client.read;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import muster.api.ApiJson;
import muster.api.SelectParameters;
import muster.api.Words;
import muster.proof.codec.MalformedException;
import muster.proof.field.FieldName;
import muster.proof.merge.Answer;
import muster.proof.merge.Grouping;
import muster.proof.merge.Query;
import muster.proof.merge.RowGroup;
import muster.proof.merge.RowSummary;
import org.jspecify.annotations.Nullable;

/**
 * What all the rows of a filtered or counted answer come to, on all of its pages.
 *
 * @param question as it was signed, in the options of {@code muster query}
 * @param sum null, as {@code unsummed} is, unless a sum was asked for
 * @param unsummed how many of the rows have no number to add
 * @param lacking by field, the rows that are left out because they cannot be judged by it
 */
public record RowTotals(
    String question,
    long count,
    @Nullable BigDecimal sum,
    @Nullable Long unsummed,
    long contested,
    long inDoubt,
    Map<String, Long> lacking) {

  /** Null unless it is the first page of a {@link Query.Select}. */
  public static @Nullable RowTotals of(Query asked, Answer answer) {
    RowSummary summary = answer.summary();
    if (summary == null || !(asked instanceof Query.Select query) || query.page().after() != null) {
      return null;
    }
    List<String> fields = query.filter().fields();
    MalformedException.require(
        fields.size() == summary.lacking().size(), "a summary is not of its question");
    Map<String, Long> lacking = new LinkedHashMap<>();
    for (int i = 0; i < fields.size(); i++) {
      lacking.merge(fields.get(i), summary.lacking().get(i), Math::max);
    }
    List<RowGroup> groups = summary.groups();
    boolean summed = query.grouping() != null && query.grouping().sum() != null;
    return new RowTotals(
        SelectParameters.options(query).strip(),
        groups.stream().mapToLong(RowGroup::count).sum(),
        summed ? groups.stream().map(RowGroup::sum).reduce(BigDecimal.ZERO, BigDecimal::add) : null,
        summed ? groups.stream().mapToLong(one -> one.count() - one.summed()).sum() : null,
        groups.stream().mapToLong(RowGroup::contested).sum(),
        groups.stream().mapToLong(RowGroup::inDoubt).sum(),
        lacking);
  }

  /** The results of a count. Any other answer has none. */
  public static List<JsonNode> groupsOf(Query asked, Answer answer) {
    RowSummary summary = answer.summary();
    Grouping grouping = asked instanceof Query.Select query ? query.grouping() : null;
    return summary == null || grouping == null
        ? List.of()
        : summary.groups().stream().map(group -> json(grouping, group)).toList();
  }

  /** What a reader must know beside the rows or the numbers, in sentences. */
  public List<String> warnings() {
    List<String> lines = new ArrayList<>();
    if (contested > 0 || inDoubt > 0) {
      lines.add(
          String.format(
              Locale.ROOT,
              "Of %s: %,d contested, %,d in doubt.",
              Words.count(count, "row"),
              contested,
              inDoubt));
    }
    if (unsummed != null && unsummed > 0) {
      lines.add("Not in the sum, for lack of a number: " + Words.count(unsummed, "row") + ".");
    }
    lacking.forEach((field, rows) -> {
      if (rows > 0) {
        String what =
            field.equals(FieldName.PLACE)
                ? "place"
                : KeyDoubt.spelt(field) + " that can be compared";
        lines.add("Left out, with no %s: %s.".formatted(what, Words.count(rows, "row")));
      }
    });
    return lines;
  }

  private static JsonNode json(Grouping grouping, RowGroup group) {
    MalformedException.require(
        grouping.by().size() == group.by().size(), "a group is not of its question");
    ObjectNode json = ApiJson.MAPPER.createObjectNode();
    ObjectNode by = json.putObject("by");
    for (int i = 0; i < group.by().size(); i++) {
      by.put(grouping.by().get(i), group.by().get(i).orElse(null));
    }
    json.put("count", group.count());
    if (grouping.sum() != null) {
      json.put("sum", group.sum()).put("unsummed", group.count() - group.summed());
    }
    return json.put("contested", group.contested())
        .put("in_doubt", group.inDoubt())
        .put("also_reported", group.alsoReported());
  }
}
