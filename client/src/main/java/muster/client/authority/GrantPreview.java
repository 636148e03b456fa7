package muster.client.authority;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import muster.api.Words;
import muster.client.input.RefusedException;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.merge.Report;
import muster.proof.roster.Grants;
import muster.proof.roster.QuotaCharge;
import muster.proof.roster.WriteGrant;

/** Lists the records that a change of grants would deny, and those that it would bring to life. */
public final class GrantPreview {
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
  private final Grants before;
  private final Grants after;
  private final Changed superseding = new Changed();
  private final Changed denied = new Changed();
  private final Changed revived = new Changed();
  private final long unread;

  /** Of a forked log, it has one record for each position. */
  private Grants.Used used = Grants.Used.NOTHING;

  private long lastPosition = -1;

  public GrantPreview(ListedUnit records, Grants before, Grants after) throws IOException {
    this.records = records;
    this.before = before;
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
      throw new RefusedException(
          "A quota counts all of a unit's records, and the listing has only some.",
          "Give --hub, or list the whole log.");
    }
  }

  public Grants.Used used() {
    return after.present().hasQuota() ? used : Grants.Used.NOTHING;
  }

  public List<String> lines() {
    List<String> lines = new ArrayList<>();
    denied.describe("become denied", lines);
    revived.describe("be denied no longer", lines);
    if (superseding.count > 0) {
      superseding.describe("count as before, but may supersede more or less", lines);
    }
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
    used = position == lastPosition ? used : used.plus(QuotaCharge.of(report.id().unit(), record));
    lastPosition = position;
    long unit = report.id().unit();
    List<WriteGrant> granted = covering(after, position);
    boolean allowed = granted.stream().anyMatch(grant -> grant.allows(unit, record));
    if (allowed == report.isDenied()) {
      (allowed ? revived : denied).add(report);
    } else if (allowed
        && record.supersedes().stream().anyMatch(id -> id.unit() != unit)
        && !endsTheSame(granted, covering(before, position))) {
      // A record id does not show its key, so any change of that right may bear on it.
      superseding.add(report);
    }
  }

  private List<WriteGrant> covering(Grants grants, long position) {
    return Stream.concat(
            Stream.of(grants.present()),
            grants.ended().stream()
                .filter(one -> position < one.cutOff().size())
                .map(Grants.Ended::grant))
        .filter(grant -> used.bytes() <= grant.quotaBytes())
        .toList();
  }

  private static boolean endsTheSame(List<WriteGrant> some, List<WriteGrant> others) {
    return ending(some).includes(ending(others)) && ending(others).includes(ending(some));
  }

  private static WriteGrant ending(List<WriteGrant> grants) {
    var areas = grants.stream().flatMap(grant -> grant.supersedes().stream()).toList();
    return new WriteGrant(List.of(), areas, List.of(), WriteGrant.NO_QUOTA);
  }
}
