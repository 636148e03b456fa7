package muster.hub.read;

import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import muster.api.Words;
import muster.client.read.ApiException;
import muster.client.read.KeyDoubt;
import muster.hub.index.QueryIndex;
import muster.proof.field.FieldName;
import muster.proof.merge.Answer;
import muster.proof.merge.Grouping;
import muster.proof.merge.Keys;
import muster.proof.merge.Query;
import muster.proof.merge.RowGroup;
import muster.proof.roster.RosterChange;
import org.jspecify.annotations.Nullable;

/** Keeps a misspelt kind or field from passing for "nothing found". */
final class UnknownNames {
  private UnknownNames() {}

  /** Says that a question names a kind with no record, or a field that no record of it has. */
  static @Nullable String objection(
      Query.Select query, Answer answer, QueryIndex index, ReadPoint point) throws ApiException {
    List<RowGroup> groups = Objects.requireNonNull(answer.summary()).groups();
    Set<String> unseen = unseenFields(query, groups);
    return unseen.isEmpty() && hasRows(groups)
        ? null
        : objection(query.keys().kind(), unseen, index, point);
  }

  static @Nullable String objection(
      String kind, Collection<String> fields, QueryIndex index, ReadPoint point)
      throws ApiException {
    Set<String> unseen = new LinkedHashSet<>(fields);
    unseen.removeIf(FieldName::isOfKey);
    Set<String> known = index.fieldsOf(kind, unseen, point.frontier(), point.roster());
    if (known != null && known.containsAll(unseen)) {
      return null;
    }
    if (index.isOutOfReach()) {
      throw new ApiException(503, "No answer yet: the query index is behind. Ask another hub.");
    }
    if (known == null) {
      return noSuchKind(kind);
    }
    unseen.removeAll(known);
    RosterChange.ProtectKind rule = point.roster().protection(kind);
    if (rule != null && !rule.clear().containsAll(unseen)) {
      throw ApiException.badRequest(
          "The kind %s is encrypted, so hubs can filter and count only by its keys, its times and the fields in the clear: %s."
              .formatted(
                  KeyDoubt.spelt(kind),
                  rule.clear().isEmpty() ? "none" : Words.some(rule.clear())));
    }
    return "No record of kind %s here has %s. Their fields are: %s."
        .formatted(
            KeyDoubt.spelt(kind),
            unseen.stream().map(UnknownNames::describe).collect(Collectors.joining(" or ")),
            Words.some(
                known.stream()
                    .filter(one -> !one.equals(FieldName.PLACE))
                    .sorted()
                    .map(KeyDoubt::spelt)
                    .toList()));
  }

  /** A plain read is not refused, since a program may be waiting for its kind's first record. */
  static @Nullable String warning(Query query, Answer answer, QueryIndex index, ReadPoint point) {
    Keys keys = query.keys();
    return keys == null
            || !answer.results().isEmpty()
            || index.hasKind(keys.kind(), point.frontier(), point.roster())
        ? null
        : noSuchKind(keys.kind());
  }

  private static String noSuchKind(String kind) {
    return "No record here has the kind %s. `muster kinds` lists those that there are."
        .formatted(KeyDoubt.spelt(kind));
  }

  /** Those of which the answer itself does not show that they exist. */
  private static Set<String> unseenFields(Query.Select query, List<RowGroup> groups) {
    Set<String> unseen = new LinkedHashSet<>(hasRows(groups) ? List.of() : query.filter().fields());
    Grouping grouping = Objects.requireNonNullElse(query.grouping(), Grouping.COUNT);
    IntStream.range(0, grouping.by().size())
        .filter(i -> groups.stream().allMatch(group -> group.by().get(i).isEmpty()))
        .forEach(i -> unseen.add(grouping.by().get(i)));
    if (grouping.sum() != null && groups.stream().allMatch(group -> group.summed() == 0)) {
      unseen.add(grouping.sum());
    }
    return unseen;
  }

  private static boolean hasRows(List<RowGroup> groups) {
    return groups.stream().anyMatch(group -> group.count() > 0);
  }

  private static String describe(String field) {
    return field.equals(FieldName.PLACE)
        ? "a place (a geometry, or lat and lon)"
        : "the field " + KeyDoubt.spelt(field);
  }
}
