package muster.cli.admin;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import muster.api.Words;
import muster.cli.CommandFailure;
import muster.merge.Report;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.roster.Grants;

/** Lists the records that a change of grants would deny, and those that it would bring to life. */
final class GrantPreview {
  private static final int MAX_LISTED = 200;

  private static final class Changed {
    final List<String> first = new ArrayList<>();
    long count;

    void add(Report report) {
      if (count++ < MAX_LISTED) {
        first.add(
            Words.plain(
                "  #%d %s %s:%s %.80s"
                    .formatted(
                        report.id().position(),
                        report.op().text(),
                        report.series().kind(),
                        report.series().key(),
                        report.content().valueText())));
      }
    }

    void describe(String fate, List<String> lines) {
      lines.add(Words.count(count, "record") + " would " + fate + (count == 0 ? "." : ":"));
      lines.addAll(first);
      if (count > first.size()) {
        lines.add("  and " + (count - first.size()) + " more.");
      }
    }
  }

  private final ListedUnit records;
  private final Grants after;
  private final Changed denied = new Changed();
  private final Changed revived = new Changed();
  private final long unread;

  /** Of a forked log, it has one record for each position. */
  private Grants.Used used = Grants.Used.NOTHING;

  private long lastPosition = -1;

  GrantPreview(ListedUnit records, Grants before, Grants after) throws IOException {
    this.records = records;
    this.after = after;
    long size = records.branches().stream().mapToLong(Entry::size).max().orElse(0);
    boolean pastStands =
        before.equals(Grants.UNLIMITED)
            && !after.present().hasQuota()
            && records.branches().size() == 1;
    long from =
        pastStands && !after.ended().isEmpty() ? after.ended().getFirst().cutOff().size() : 0;
    records.forEach(from, size, this::weigh);
    unread = size - from - used.records();
    if (unread > 0 && after.present().hasQuota()) {
      throw CommandFailure.badInput(
          "A quota counts all of a unit's records, and the listing has only some.",
          "Give --hub, or list the whole log.");
    }
  }

  Grants.Used used() {
    return after.present().hasQuota() ? used : Grants.Used.NOTHING;
  }

  List<String> lines() {
    List<String> lines = new ArrayList<>();
    denied.describe("become denied", lines);
    revived.describe("be denied no longer", lines);
    if (after.present().hasQuota()) {
      lines.add("It has used " + used.bytes() + " bytes.");
    }
    if (unread > 0) {
      lines.add("The listing lacks " + Words.count(unread, "record") + ", which may change too.");
    }
    if (records.branches().size() > 1) {
      lines.add(
          "The log has forked. These lists go by positions alone, and may be wrong about a branch that no cut-off is on.");
    }
    return lines;
  }

  private void weigh(Report report) {
    FieldRecord record = report.toBlankRecord();
    long position = report.id().position();
    used = position == lastPosition ? used : used.plus(record);
    lastPosition = position;
    boolean allowed =
        Stream.concat(
                Stream.of(after.present()),
                after.ended().stream()
                    .filter(one -> position < one.cutOff().size())
                    .map(Grants.Ended::grant))
            .anyMatch(grant ->
                used.bytes() <= grant.quotaBytes() && grant.allows(report.id().unit(), record));
    if (allowed == report.isDenied()) {
      (allowed ? revived : denied).add(report);
    }
  }
}
