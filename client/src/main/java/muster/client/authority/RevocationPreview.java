package muster.client.authority;

import java.io.IOException;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import muster.api.Words;
import muster.proof.log.Details;
import muster.proof.log.Entry;
import muster.proof.log.Op;
import muster.proof.log.RecordRole;
import muster.proof.merge.Report;
import muster.proof.merge.Series;
import muster.proof.roster.UnitInfo;
import org.jspecify.annotations.Nullable;

/**
 * What a cut-off would do to merged values, worked out from the unit's own records near it. A thief
 * chooses how long the log is, so only a bounded part is read.
 */
public final class RevocationPreview {
  private static final int MAX_READ_BEFORE = 5_000;
  private static final int MAX_READ_AFTER = 50_000;
  private static final int MAX_VALUES = 200;
  private static final int MAX_VALUE_CHARS = 80;

  /** The unit's part in one value, now and with the cut-off. */
  private static final class Effect {
    BigInteger sumChange = BigInteger.ZERO;
    long countChange;
    boolean restsOnOthers;
    @Nullable String wordNow;
    @Nullable String wordThen;
  }

  private final Entry cutOff;
  private final Map<Series, Effect> effects = new TreeMap<>();
  private long excluded;
  private long restored;
  private long unlisted;
  private long superseding;
  private final boolean forked;
  private final boolean readFromStart;
  private long readTo;
  private final long unread;

  public RevocationPreview(ListedUnit records, UnitInfo unit, Entry cutOff) throws IOException {
    this.cutOff = cutOff;
    this.forked = records.branches().size() > 1;
    long keep = cutOff.size();
    long size = records.branches().stream().mapToLong(Entry::size).max().orElse(0);
    // An earlier cut-off may be corrected upward, which brings records back.
    long earlier = unit.cutOff() == null ? size : unit.cutOff().size();
    long changedFrom = Math.min(keep, earlier);
    long changedTo = Math.min(size, Math.max(keep, earlier));
    long from = Math.max(records.from(), changedFrom);
    long to = Math.min(changedTo, from + MAX_READ_AFTER);
    readTo = from;
    records.forEach(Math.max(0, from - 1), to, this::weigh);
    unread = from - changedFrom + Math.max(0, changedTo - readTo);
    long heardFrom = Math.max(records.from(), from - MAX_READ_BEFORE);
    readFromStart = heardFrom == 0;
    if (effects.keySet().stream().anyMatch(series -> series.op() == Op.SET)) {
      records.forEach(heardFrom, to, this::hear);
    }
  }

  public List<String> lines() {
    List<String> lines = new ArrayList<>();
    lines.add(
        "%s would stop counting%s."
            .formatted(
                Words.count(excluded, "record"),
                restored == 0 ? "" : ", and " + restored + " would count again"));
    effects.forEach((series, effect) ->
        lines.add("  " + series.kind() + " " + series.key() + ": " + text(series.op(), effect)));
    if (unlisted > 0) {
      lines.add("  and " + Words.count(unlisted, "record") + " of other keys.");
    }
    if (unread > 0) {
      lines.add(
          "Another %s would change too. Those were not read, and are left out of all the above."
              .formatted(Words.count(unread, "record")));
    }
    if (superseding > 0) {
      lines.add(superseding + " of them settle or replace other records, which would count again.");
    }
    if (forked) {
      lines.add(
          "The log has forked. Earlier records of other branches stop counting too, and are not"
              + " listed.");
    }
    return lines;
  }

  private void weigh(Report report) {
    readTo = Math.max(readTo, report.id().position() + 1);
    int change = (countsThen(report) ? 1 : 0) - (countsNow(report) ? 1 : 0);
    if (change == 0) {
      return;
    }
    excluded += change < 0 ? 1 : 0;
    restored += change > 0 ? 1 : 0;
    superseding += change < 0 && !report.supersedes().isEmpty() ? 1 : 0;
    if (effects.size() == MAX_VALUES && !effects.containsKey(report.series())) {
      unlisted++;
      return;
    }
    Effect effect = effects.computeIfAbsent(report.series(), _ -> new Effect());
    effect.countChange += change;
    Details details = report.details();
    effect.restsOnOthers |=
        !details.equals(Details.NONE) && !details.equals(Details.NONE.withRole(RecordRole.TAKE));
    if (report.series().op() == Op.ADD) {
      BigInteger amount = new BigInteger(report.content().valueText());
      effect.sumChange = effect.sumChange.add(change < 0 ? amount.negate() : amount);
    }
  }

  /** Finds the unit's last word on each value that changes. */
  private void hear(Report report) {
    Effect effect = effects.get(report.series());
    if (effect != null && report.series().op() == Op.SET) {
      String value = report.content().valueText();
      String word =
          value.length() <= MAX_VALUE_CHARS ? value : value.substring(0, MAX_VALUE_CHARS) + "…";
      effect.wordNow = countsNow(report) ? word : effect.wordNow;
      effect.wordThen = countsThen(report) ? word : effect.wordThen;
    }
  }

  private static boolean countsNow(Report report) {
    return report.status() == Report.Status.COUNTED;
  }

  private boolean countsThen(Report report) {
    long size = report.id().position() + 1;
    boolean within =
        size < cutOff.size() || (size == cutOff.size() && report.id().root().equals(cutOff.root()));
    return within && (countsNow(report) || report.status() == Report.Status.EXCLUDED);
  }

  private String text(Op op, Effect effect) {
    String none = readFromStart ? "nothing" : "nothing, or what it said further back";
    return switch (op) {
      case ADD, COUNT ->
          effect.restsOnOthers
              ? "the total may change, by what its counts, names and rows leave"
              : "the total changes by %+d".formatted(effect.sumChange);
      case SHEET -> "another version of this sheet may count, or none";
      case LOG ->
          (effect.countChange < 0 ? "loses " : "gains ")
              + Words.count(Math.abs(effect.countChange), "record");
      case SET ->
          "this unit says %s, and would say %s"
              .formatted(
                  Objects.requireNonNullElse(effect.wordNow, none),
                  Objects.requireNonNullElse(effect.wordThen, none));
    };
  }
}
