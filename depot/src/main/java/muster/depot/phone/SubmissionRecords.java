package muster.depot.phone;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import muster.depot.phone.FormRules.Fact;
import muster.depot.phone.FormRules.Target;
import muster.proof.log.Attachment;
import muster.proof.log.Details;
import muster.proof.log.Device;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.roster.Grants;
import org.jspecify.annotations.Nullable;

/** The one place where a phone's answers become records. */
public final class SubmissionRecords {
  public static final String UNCHANGED = "phone-unchanged";

  private static final String WITHDRAWAL = "phone-withdrawal";
  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();
  private static final long HOUR_MILLIS = Duration.ofHours(1).toMillis();

  private record Draft(
      Target target,
      long timeMillis,
      String value,
      Details details,
      boolean isCarrier,
      List<RecordId> supersedes) {}

  private final SentVersion sent;
  private final DeviceNumbers numbers;
  private final PhoneLog log;
  private final SubmissionNote.Original original;
  private final int writtenBefore;
  private final List<NotedRecord> carriedZeros;
  private final List<Draft> drafts = new ArrayList<>();

  /** The amounts that take the place of none so far. */
  private final Set<Draft> newAmounts = Collections.newSetFromMap(new IdentityHashMap<>());

  private SubmissionRecords(SentVersion sent, DeviceNumbers numbers, PhoneLog log) {
    this.sent = sent;
    this.log = log;
    this.numbers = numbers;
    original = sent.note().original();
    List<NotedRecord> own = sent.note().writtenBy(sent.number(), sent.number());
    writtenBefore = own.stream().mapToInt(NotedRecord::index).reduce(own.size(), Math::max);
    carriedZeros =
        sent.note().standing(sent.number()).stream()
            .filter(old -> old.origin() != null && old.statesZero())
            .toList();
  }

  static List<FieldRecord> of(
      SentVersion sent,
      Revision revision,
      List<StrayRecords.Stray> strays,
      DeviceNumbers numbers,
      PhoneLog log)
      throws IOException {
    SubmissionRecords records = new SubmissionRecords(sent, numbers, log);
    for (Revision.Slot slot : revision.changed()) {
      records.state(slot);
    }
    revision
        .withNewFiles()
        .forEach(fact -> records.carry(fact, fact.target().ofCarrier(), sent.filesOf(fact)));
    records.withdraw(revision);
    strays.forEach(records::replace);
    if (records.drafts.isEmpty() && sent.earlier() == null) {
      records.mark();
    }
    return records.finish(revision.missingFiles());
  }

  private void state(Revision.Slot slot) throws IOException {
    Fact fact = slot.fact();
    Details details = Details.NONE.withAttachments(sent.filesOf(fact));
    String id = original.id();
    if (fact.op() == Op.SET) {
      // A `set` is in doubt once a namesake is superseded, so one that replaces it needs a new
      // name.
      id = sent.form().id() + (writtenBefore == 0 ? "" : "/after-" + writtenBefore);
      details = details.withDevice(deviceOf(fact, slot.old()));
    }
    drafts.add(
        new Draft(
            fact.target(),
            original.recordMillis(fact, fact.op()),
            requireNonNull(fact.value()),
            details.withName(Revision.nameOf(fact, slot.turn(), id)),
            false,
            new ArrayList<>()));
    if (slot.old() != null) {
      supersede(drafts.getLast(), slot.old());
    }
    for (NotedRecord zero : carriedZeros) {
      if (!zero.equals(slot.old()) && wouldDispute(zero.target(), drafts.getLast())) {
        supersede(drafts.getLast(), zero);
      }
    }
    if (fact.op() == Op.ADD && (slot.old() == null || slot.old().addsNothing())) {
      newAmounts.add(drafts.getLast());
    }
  }

  /** Adds a record with a fact's time that changes no value. */
  private Draft carry(Fact fact, Target target, List<Attachment> files) {
    return carry(original.recordMillis(fact, target.op()), target, files);
  }

  private Draft carry(long timeMillis, Target target, List<Attachment> files) {
    String name =
        sent.form().id()
            + "/"
            + (writtenBefore + drafts.size() + 1)
            + PhoneRequestId.CARRIER_ENDING;
    drafts.add(
        new Draft(
            target,
            timeMillis,
            target.nothing(),
            Details.NONE.withName(name).withAttachments(files),
            true,
            new ArrayList<>()));
    return drafts.getLast();
  }

  private void withdraw(Revision revision) {
    List<NotedRecord> others = new ArrayList<>();
    List<NotedRecord> denied = new ArrayList<>();
    // An amount that stays on its key chooses its heir before one that moves there.
    Set<Target> gaining = newAmounts.stream().map(Draft::target).collect(Collectors.toSet());
    List<NotedRecord> dropped = new ArrayList<>(revision.dropped());
    dropped.sort(Comparator.comparing(old -> !gaining.contains(old.target())));
    for (NotedRecord old : dropped) {
      if (revision.isDenied(old)) {
        denied.add(old);
      } else if (old.target().op() == Op.ADD) {
        linkToHeir(old);
        // An amount is withdrawn only from its own key.
        Details named = Details.NONE.withName(old.name());
        drafts.add(new Draft(old.target(), old.timeMillis(), "0", named, false, new ArrayList<>()));
        supersede(drafts.getLast(), old);
      } else {
        others.add(old);
      }
    }
    if (!others.isEmpty()) {
      Draft bearer = bearerFor(revision);
      others.forEach(old -> supersede(bearer, old));
    }
    if (!denied.isEmpty()) {
      // A wider grant would make them count. Until then, whatever lists them is denied in part.
      Fact any = sent.form().facts().getLast();
      Draft bearer = carry(any, any.target().ofCarrier(), List.of());
      denied.forEach(old -> supersede(bearer, old));
    }
  }

  /** A copy is also listed by its origin, which is all that is left of its id at the next carry. */
  private void supersede(Draft draft, NotedRecord old) {
    draft.supersedes.add(RecordId.parse(old.id()));
    if (old.origin() != null) {
      RecordId origin = RecordId.parse(old.origin());
      if (origin.unit() == log.id()
          || (isGranted(draft.target, true) && isGranted(old.target(), true))) {
        draft.supersedes.add(origin);
      }
    }
  }

  /**
   * Has the amount that seems to be a dropped one, under another name or key, supersede that. A
   * count then knows it, its old name is free, and a denial of the move shows where it came from.
   */
  private void linkToHeir(NotedRecord old) {
    drafts.stream()
        .filter(draft -> !draft.value.equals("0"))
        .filter(draft -> draft.target.equals(old.target()) || newAmounts.contains(draft))
        .min(
            Comparator.comparing((Draft draft) -> !newAmounts.contains(draft))
                .thenComparing(draft -> !draft.target.equals(old.target()))
                .thenComparing(draft -> draft.timeMillis != old.timeMillis())
                .thenComparing(draft -> !NotedRecord.hashOf(draft.value).equals(old.valueSha256())))
        .ifPresent(heir -> {
          supersede(heir, old);
          newAmounts.remove(heir);
        });
  }

  /**
   * The record that is to list withdrawn ones. One with no device would pass for someone's settling
   * of its key, so it should not be of a withdrawn report's kind.
   */
  private Draft bearerFor(Revision revision) {
    Set<String> reportKinds =
        revision.dropped().stream()
            .map(NotedRecord::target)
            .filter(target -> target.op() == Op.SET)
            .map(Target::kind)
            .collect(Collectors.toSet());
    for (Draft draft : drafts) {
      if (draft.target.op() == Op.SET || !reportKinds.contains(draft.target.kind())) {
        return draft;
      }
    }
    Fact fact =
        Collections.min(
            sent.form().facts(), Comparator.comparing(each -> reportKinds.contains(each.kind())));
    // A grant may keep the unit to the form's own keys.
    boolean hasGrant = log.roster().grants(log.id()) != null;
    Target apart = new Target(WITHDRAWAL, sent.form().phone(), Op.LOG);
    return carry(fact, hasGrant ? fact.target().ofCarrier() : apart, List.of());
  }

  /** A stray of an earlier version goes with the record beside which it stands. */
  private void replace(StrayRecords.Stray stray) {
    List<NotedRecord> written = sent.note().writtenBy(0, sent.number());
    Set<String> known =
        NotedRecord.namesIn(
            written.stream()
                .flatMap(old ->
                    Stream.concat(Stream.of(old.id(), old.origin()), old.supersedes().stream()))
                .filter(Objects::nonNull));
    if (stray.number() >= sent.number() || NotedRecord.isAmong(stray.id(), known)) {
      return;
    }
    List<RecordId> beside =
        written.stream().filter(stray::standsBeside).map(old -> RecordId.parse(old.id())).toList();
    RecordId id = RecordId.parse(stray.id());
    drafts.stream()
        .filter(draft ->
            !Collections.disjoint(draft.supersedes, beside)
                || (stray.isZero() && wouldDispute(stray.target(), draft)))
        .filter(draft -> id.unit() == log.id() || isGranted(draft.target, true))
        .forEach(draft -> draft.supersedes.add(id));
  }

  /** An earlier key's 0 passes for another unit's word against an amount that has come back. */
  private static boolean wouldDispute(Target ofZero, Draft draft) {
    return draft.target.equals(ofZero) && !draft.value.equals("0");
  }

  /** The next edit names only this version, so a restored unit must find it in the log. */
  private void mark() {
    Target target = new Target(UNCHANGED, sent.form().phone(), Op.LOG);
    if (isGranted(target, false)) {
      carry(original.timeMillis(), target, List.of());
    }
  }

  private boolean isGranted(Target target, boolean overrules) {
    Grants grants = log.roster().grants(log.id());
    return grants == null
        || grants.present().allows(target.op(), target.kind(), target.key(), overrules);
  }

  /** Only a {@code set} shows a restored unit the original's clock. With none, an edit's tells. */
  private boolean isClockAhead() {
    return original.isAhead()
        || (sent.note().writtenBy(0, 0).stream().noneMatch(old -> old.target().op() == Op.SET)
            && sent.form().asOriginal().isAhead());
  }

  private Device deviceOf(Fact fact, @Nullable NotedRecord old) throws IOException {
    SentVersion.Form form = sent.form();
    int number = numbers.of(form.phone(), isClockAhead());
    if (form.finishedMillis() == null && fact.time() == null) {
      // It was made at any time up to now, so it ends no report, and only a later one ends it.
      return new Device(number, 0, form.arrivedMillis());
    }
    if (fact.isUnanswered()) {
      // Its fixed content may be a closure, or say nothing. So it is heard, and ends no report.
      return new Device(number, 0, form.clockMillis());
    }
    long clockMillis = original.madeMillis(fact);
    if (fact.time() != null && fact.time().isDate() && form.finishedMillis() != null) {
      clockMillis += withinDay(original.clockMillis() - clockMillis);
    }
    if (old != null && old.valueSha256() == null && old.files() > 0) {
      // Perhaps only its files differ, so it must end no report that the old record did not.
      clockMillis = Math.min(clockMillis, earliestChangeSince(old, number));
    }
    return new Device(number, clockMillis, form.editOf().isEmpty() ? null : form.clockMillis());
  }

  /**
   * Of that phone's later reports on the record's key, by its clock, which may have been set back.
   */
  private long earliestChangeSince(NotedRecord old, int number) throws IOException {
    LongSummaryStatistics changes = new LongSummaryStatistics();
    log.follow(
        old.position() + 1,
        (record, _) -> {
          Device device = record.details().device();
          if (device != null
              && device.number() == number
              && old.target().equals(new Target(record.kind(), record.key(), record.op()))) {
            long madeMillis = device.clockMillis();
            changes.accept(
                Math.max(
                    madeMillis, Objects.requireNonNullElse(device.editedMillis(), madeMillis)));
          }
        });
    return changes.getMin();
  }

  /** Orders the reports of one date by their finish. Those of later days share its last hour. */
  private static long withinDay(long finishedAfterMillis) {
    long lateMillis = Math.max(0, finishedAfterMillis - (DAY_MILLIS - HOUR_MILLIS));
    return finishedAfterMillis - lateMillis + Math.min(lateMillis / 1000, HOUR_MILLIS - 1);
  }

  private List<FieldRecord> finish(int missingFiles) {
    List<FieldRecord> records = new ArrayList<>();
    for (Draft draft : drafts) {
      var id =
          new PhoneRequestId(
              sent.form().phone(),
              sent.form().id(),
              sent.note().key(),
              sent.number(),
              sent.form().rules(),
              missingFiles,
              writtenBefore + records.size() + 1,
              draft.isCarrier);
      records.add(
          FieldRecord.of(
                  draft.target.kind(),
                  draft.target.key(),
                  draft.target.op(),
                  draft.timeMillis,
                  id.text(),
                  draft.supersedes,
                  draft.value.getBytes(UTF_8),
                  new byte[0])
              .with(draft.details));
    }
    return records;
  }
}
