package muster.cli.read;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Objects;
import java.util.stream.Stream;
import muster.cli.shell.CommandFailure;
import muster.client.read.ChangeFilter;
import muster.client.read.Question;
import muster.proof.codec.MalformedException;
import muster.proof.log.RecordId;
import muster.proof.merge.Page;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of {@code query} that say which records it is about. */
final class SubjectOptions {
  @Option(names = "--kind", paramLabel = "K", description = "The kind of record.")
  private @Nullable String kind;

  @Option(names = "--key", paramLabel = "KEY", description = "Only this key.")
  private @Nullable String key;

  @Option(names = "--prefix", paramLabel = "P", description = "Only keys that start with P.")
  private @Nullable String prefix;

  @Option(names = "--history", description = "List the records behind the values.")
  private boolean history;

  @Option(
      names = "--candidate",
      paramLabel = "ID",
      description = "With --key: only this candidate of a set value.")
  private @Nullable String candidate;

  @Option(names = "--unit", paramLabel = "NAME", description = "List one unit's records in order.")
  private @Nullable String unit;

  @Option(names = "--from", paramLabel = "SEQ", description = "With --unit: the first position.")
  private @Nullable Long from;

  @Option(
      names = "--to",
      paramLabel = "SEQ",
      description = "With --unit: stop before this position.")
  private @Nullable Long to;

  @Option(
      names = "--contested",
      description = "List contested keys, of one kind or all, each with its latest reports.")
  private boolean contested;

  @Mixin private FilterOptions narrowing;

  private final long nowMillis = System.currentTimeMillis();

  @Nullable String kind() {
    return kind;
  }

  long from() {
    return Objects.requireNonNullElse(from, 0L);
  }

  /** Whether a unit's listing has come to where it is to stop. */
  boolean endsBefore(JsonNode record) {
    return to != null && record.path("seq").longValue() >= to;
  }

  boolean listsUnit() {
    return unit != null;
  }

  boolean isEmpty() {
    return !contested && namesNothing();
  }

  /** Such a query is one for each kind. */
  boolean contestedOfEveryKind() {
    return contested && namesNothing();
  }

  /** The same records, as changes. */
  ChangeFilter filter(boolean blobs) {
    if (contested || candidate != null || to != null) {
      throw CommandFailure.badInput(
          "Changes are records, so --contested, --candidate and --to cannot be followed.",
          "Leave them out.");
    }
    ChangeFilter all = new ChangeFilter(kind, key, prefix, unit, Page.MAX_LIMIT, blobs);
    if (isEmpty() || !(subject(false) instanceof Question.Selected some)) {
      return all;
    }
    if (some.grouping() != null) {
      throw CommandFailure.badInput(
          "Changes are records, so a count cannot be followed.",
          "Ask for it again whenever you need it.");
    }
    return all.where(some.filter());
  }

  private boolean namesNothing() {
    return !history
        && narrowing.text().isEmpty()
        && Stream.of(kind, key, prefix, candidate, unit, from, to).allMatch(Objects::isNull);
  }

  Question.Subject subject(boolean proved) {
    try {
      return narrowing.text().narrow(wholeSubject(proved), nowMillis);
    } catch (MalformedException e) {
      throw CommandFailure.badInput("Bad query: " + e.getMessage() + ".", "");
    }
  }

  private Question.Subject wholeSubject(boolean proved) {
    if (to != null && unit == null) {
      throw CommandFailure.badInput("--to goes with --unit.", "");
    }
    if (contested) {
      if (kind == null
          || key != null
          || history
          || candidate != null
          || unit != null
          || from != null) {
        throw CommandFailure.badInput(
            "--contested goes alone, or with --kind and perhaps --prefix.", "");
      }
      return new Question.ContestedKeys(kind, Objects.requireNonNullElse(prefix, ""));
    }
    if (candidate != null) {
      if (kind == null
          || key == null
          || prefix != null
          || history
          || unit != null
          || from != null
          || proved) {
        throw CommandFailure.badInput(
            "--candidate goes with --kind and --key alone.",
            "For a proof of the record, use --history.");
      }
      try {
        return new Question.OneCandidate(kind, key, RecordId.parse(candidate));
      } catch (MalformedException e) {
        throw CommandFailure.badInput("Bad --candidate: " + e.getMessage() + ".", "");
      }
    }
    if (kind != null && unit == null && from == null && (key == null || prefix == null)) {
      String text = key != null ? key : Objects.requireNonNullElse(prefix, "");
      return new Question.Keyed(kind, text, key != null, history);
    }
    if (unit != null && kind == null && key == null && prefix == null && !history) {
      return new Question.UnitFrom(unit, from());
    }
    throw CommandFailure.badInput(
        "These options do not make one query.",
        "Use --kind K [--key KEY | --prefix P] [--history], or --unit NAME [--from SEQ].");
  }

  boolean onlyContested() {
    return contested;
  }
}
