package muster.cli.admin;

import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import muster.cli.shell.CommandFailure;
import muster.proof.roster.KeyArea;
import muster.proof.roster.WriteGrant;
import org.jspecify.annotations.Nullable;

/** A grant as options or the cells of a CSV file give it. A part that is not given is null. */
record GrantWords(
    @Nullable String writes,
    @Nullable String supersedes,
    @Nullable String counts,
    @Nullable String quota) {
  static final GrantWords NONE = new GrantWords(null, null, null, null);
  private static final Pattern SIZE =
      Pattern.compile("(?i)([0-9]{1,15}(?:\\.[0-9]{1,9})?) ?(?:([KMGT])(i)?)?B?");

  /** Whoever limits what a unit writes leaves it no other right unless they name it. */
  WriteGrant appliedTo(WriteGrant before) {
    return new WriteGrant(
        areas(writes, before.writes()),
        areas(supersedes, writes == null ? before.supersedes() : List.of()),
        areas(counts, writes == null ? before.counts() : List.of()),
        quota == null ? before.quotaBytes() : bytes(quota));
  }

  private static List<KeyArea> areas(@Nullable String list, List<KeyArea> otherwise) {
    if (list == null) {
      return otherwise;
    }
    List<KeyArea> areas =
        list.isBlank()
            ? List.of()
            : Stream.of(list.split(",", -1))
                .map(String::strip)
                .map(GrantWords::area)
                .distinct()
                .toList();
    CommandFailure.requireWithin(
        "The number of kinds and prefixes", areas.size(), 0, WriteGrant.MAX_AREAS);
    return areas;
  }

  private static KeyArea area(String text) {
    String[] parts = text.split(":", 2);
    if (parts[0].isEmpty() || (text.endsWith("*") && !text.equals("*"))) {
      throw CommandFailure.badInput(
          "\"" + text + "\" is no kind or prefix.",
          "Write a list like road,stock:depot-7/, or * alone for every kind.");
    }
    return new KeyArea(parts[0], parts.length == 1 ? "" : parts[1]);
  }

  private static long bytes(String text) {
    if (text.equals("none")) {
      return WriteGrant.NO_QUOTA;
    }
    Matcher size = SIZE.matcher(text);
    if (!size.matches()) {
      throw CommandFailure.badInput(
          "\"" + text + "\" is no quota.", "Write it like 500MB or 2GiB, or give none.");
    }
    int power =
        size.group(2) == null ? 0 : 1 + "KMGT".indexOf(size.group(2).toUpperCase(Locale.ROOT));
    return Math.round(
        Double.parseDouble(size.group(1)) * Math.pow(size.group(3) == null ? 1000 : 1024, power));
  }
}
