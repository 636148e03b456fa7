package muster.client.decision;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import muster.client.input.RefusedException;
import muster.client.outbox.KeptRecords;
import muster.client.outbox.Outbox;
import muster.client.read.HubReads;
import muster.client.read.Names;
import muster.client.read.Question;
import muster.client.unit.UnitFolder;
import muster.proof.log.Details;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.RecordRole;
import muster.proof.merge.Keys;
import muster.proof.merge.Report;
import muster.proof.merge.Result;
import org.jspecify.annotations.Nullable;

/**
 * Puts back the stock that a decision took. It names the takes, and adds nothing, so to cancel
 * twice, or at two units, gives the stock back once.
 */
public final class Cancellation {
  /** The kind that has an entry for each cancellation, keyed by its ref. */
  public static final String KIND = "cancellation";

  /**
   * The records {@code [from, to)} are queued.
   *
   * @param standingAt other units that the hub shows to have taken stock under the same ref
   */
  public record Cancelled(List<Take> returned, List<String> standingAt, long from, long to) {}

  /** A decision that took stock, and its subtractions. */
  private record Taken(Report decision, List<Report> takes, List<String> standingAt) {}

  private final OwnLog log;
  private final String ref;

  public Cancellation(OwnLog log, String ref) {
    this.log = log;
    if (ref.isBlank() || ref.getBytes(UTF_8).length > FieldRecord.MAX_KEY_BYTES) {
      throw new RefusedException("That is no ref.", "Give the one that the decision had.");
    }
    this.ref = ref;
  }

  /**
   * Cancels this unit's take under the ref or, if it has none, that of the one unit which has.
   *
   * @param hub null to look only in the unit's outbox
   */
  public Cancelled cancel(@Nullable HubReads hub, Duration fresh) throws IOException {
    Taken taken = inOutbox();
    if (hub != null) {
      try {
        taken = atHub(hub, fresh);
      } catch (IOException e) {
        // The hub is out of reach, or the token may not read decisions.
        if (taken == null) {
          throw e;
        }
      }
    }
    if (taken == null) {
      throw new RefusedException(
          ref + " has taken no stock" + (hub == null ? " that this unit's outbox shows." : "."),
          "Nothing was written. Check the ref" + (hub == null ? ", or give --hub." : "."));
    }
    List<Report> takes =
        taken.takes.stream().filter(take -> take.status() == Report.Status.COUNTED).toList();
    if (takes.isEmpty()) {
      throw new RefusedException(ref + " has been cancelled already.", "Nothing was written.");
    }
    long nowMillis = log.nowMillis();
    Stream<FieldRecord> records =
        Stream.concat(
            takes.stream().map(take -> record(take, nowMillis)),
            Stream.of(notice(taken.decision, nowMillis)));
    Outbox.Span span = log.append(null, records.toList());
    return new Cancelled(
        takes.stream().map(Take::of).toList(), taken.standingAt, span.from(), span.to());
  }

  private static FieldRecord record(Report take, long nowMillis) {
    return FieldRecord.of(
        take.series().kind(),
        take.series().key(),
        Op.ADD,
        nowMillis,
        "",
        List.of(take.identity()),
        new byte[] {'0'},
        new byte[0],
        Details.NONE.withRole(RecordRole.CANCEL));
  }

  /**
   * A record of its own, since a cancel that lists anything but a take is in doubt after a count.
   */
  private FieldRecord notice(Report decision, long nowMillis) {
    byte[] value = "\"cancelled\"".getBytes(UTF_8);
    return FieldRecord.of(
        KIND, ref, Op.LOG, nowMillis, "", List.of(decision.identity()), value, new byte[0]);
  }

  private @Nullable Taken inOutbox() throws IOException {
    Entry end = log.end();
    UnitFolder folder = log.folder();
    List<Report> found = new ArrayList<>();
    if (Outbox.firstUse(folder.disk(), Take.idOf(ref)) != null) {
      String start = Take.idOf(ref);
      KeptRecords.walk(
          folder.disk(),
          end.unit(),
          end.size(),
          (record, id) -> {
            if (record.requestId().startsWith(start)) {
              found.add(Report.of(id, record, false, Report.Status.COUNTED, false));
            } else if (record.details().role() == RecordRole.CANCEL) {
              found.replaceAll(one ->
                  record.supersedes().contains(one.identity())
                      ? one.marked(Report.Status.VOID, true)
                      : one);
            }
          });
    }
    return found.size() > 1 && found.getFirst().op() == Op.LOG
        ? new Taken(
            found.getFirst(), found.stream().filter(one -> one.op() == Op.ADD).toList(), List.of())
        : null;
  }

  private @Nullable Taken atHub(HubReads hub, Duration fresh) throws IOException {
    var known = new OwnKnowledge(log, List.of(Keys.one(Decision.KIND, ref)));
    CheckedRead read = CheckedRead.of(hub, List.of(), known, fresh);
    Names names = new Names(read.proof().roster());
    List<Report> decisions = takingDecisions(read);
    Report decision = chosen(decisions, known.folder().self().id(), names);
    if (decision == null) {
      return null;
    }
    List<Report> takes = new ArrayList<>();
    for (String text : Objects.requireNonNull(parsed(decision)).take()) {
      Keys keys = Take.parse(text).item().keys();
      String unit = names.unit(decision.id().unit());
      read.visit(
          Question.of(
              new Question.RequestedOn(keys.kind(), keys.text(), unit, Take.subtractionsOf(ref))),
          row -> takes.add((Report) row));
    }
    List<String> others =
        decisions.stream()
            .filter(one -> !one.superseded() && !one.equals(decision))
            .map(one -> names.unit(one.id().unit()))
            .toList();
    return new Taken(decision, takes, others);
  }

  private List<Report> takingDecisions(CheckedRead read) throws IOException {
    List<Report> taking = new ArrayList<>();
    read.visit(
        Question.ofKey(Decision.KIND, ref),
        row ->
            (row instanceof Result.Log all ? all.reports().stream() : Stream.<Report>empty())
                .filter(one -> Stream.ofNullable(parsed(one)).anyMatch(Decision::tookStock))
                .forEach(taking::add));
    return taking;
  }

  private @Nullable Report chosen(List<Report> decisions, long self, Names names) {
    List<Report> own = decisions.stream().filter(one -> one.id().unit() == self).toList();
    if (own.isEmpty() && decisions.size() > 1) {
      List<String> units = decisions.stream().map(one -> names.unit(one.id().unit())).toList();
      throw new RefusedException(
          "%s has taken stock at several units: %s.".formatted(ref, String.join(", ", units)),
          "Nothing was written. Cancel it at the unit that you mean.");
    }
    return Stream.concat(own.stream(), decisions.stream()).findFirst().orElse(null);
  }

  private static @Nullable Decision parsed(Report record) {
    return Decision.parse(record.content().value().toArray());
  }
}
