package muster.cli.phone;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import muster.proof.crypto.Hash;
import muster.proof.log.Attachment;
import muster.proof.log.Details;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.RecordId;

/** The one place where a phone's answers become records. */
final class SubmissionRecords {
  private SubmissionRecords() {}

  /**
   * @param requestId names the phone, and is numbered for each record. In a value, the phone would
   *     make equal reports differ.
   * @param files those that have come
   */
  static List<FieldRecord> of(
      List<FormRules.Fact> facts,
      SubmissionNote note,
      String requestId,
      Map<String, Attachment> files,
      SubmissionNotes notes)
      throws IOException {
    SubmissionNote.Original original = note.original();
    Map<FormRules.Target, SubmissionNote.Written> others = new LinkedHashMap<>();
    for (FormRules.Target target :
        Stream.concat(
                facts.stream().map(FormRules.Fact::target),
                note.replaced().stream().map(SubmissionNote.Written::target))
            .filter(each -> each.op() == Op.SET)
            .distinct()
            .toList()) {
      SubmissionNote.Written other = notes.newestOther(target, original);
      if (other != null) {
        others.put(target, other);
      }
    }
    List<FormRules.Fact> dated = new ArrayList<>();
    for (FormRules.Fact each : facts) {
      FormRules.Fact fact = each.noLaterThan(original.timeMillis());
      SubmissionNote.Written other = others.get(fact.target());
      if (other != null && (original.clockAhead() || other.timeMillis() <= fact.timeMillis())) {
        others.remove(fact.target());
      }
      // If nobody knows which is newer, this one is last but older, which puts the key in doubt.
      dated.add(
          other != null && original.clockAhead() ? fact.noLaterThan(other.timeMillis() - 1) : fact);
    }
    List<FieldRecord> records = disputes(dated, others, note, requestId, notes);
    records.addAll(own(dated, original.id(), requestId, files, note.replaced()));
    others.values().forEach(other -> records.add(restated(other, requestId)));
    return records;
  }

  /**
   * A report that is dated before another may yet be newer: it is an edit, or its clock is slow. If
   * they disagree, a copy of it is dated just after the other. That is then the unit's newest
   * record but not its last, which puts the key in doubt until a later report.
   *
   * @param newer the reports that will be restated after these facts
   */
  private static List<FieldRecord> disputes(
      List<FormRules.Fact> facts,
      Map<FormRules.Target, SubmissionNote.Written> newer,
      SubmissionNote note,
      String requestId,
      SubmissionNotes notes)
      throws IOException {
    Map<FormRules.Target, FormRules.Fact> lasts = new LinkedHashMap<>();
    facts.stream()
        .filter(fact -> fact.op() == Op.SET)
        .forEach(fact -> lasts.put(fact.target(), fact));
    List<FieldRecord> records = new ArrayList<>();
    Map<FormRules.Target, Long> standingTimes = new LinkedHashMap<>();
    newer.forEach((target, other) -> standingTimes.put(target, other.timeMillis()));
    for (FormRules.Fact fact : lasts.values()) {
      SubmissionNote.Written other = newer.get(fact.target());
      if (other == null) {
        standingTimes.put(fact.target(), fact.timeMillis());
      } else if (!other.value().equals(fact.value()) && !wasOvertaken(fact, other, note)) {
        long time = other.timeMillis() + 1;
        String suffix = "/" + records.size() + "-" + time + SubmissionNote.Written.DISPUTE;
        records.add(
            set(
                fact.target(),
                time,
                requestId + suffix,
                note.original().id() + suffix,
                fact.value()));
      }
    }
    if (!note.replaced().isEmpty()) {
      // Superseding a record settles all before it, so disputes that are still open are said again.
      for (Map.Entry<FormRules.Target, Long> standing : standingTimes.entrySet()) {
        notes.otherDisputes(standing.getKey(), note.original()).stream()
            .filter(dispute -> dispute.timeMillis() > standing.getValue())
            .distinct()
            .forEach(dispute -> records.add(restated(dispute, requestId)));
      }
    }
    return records;
  }

  /** Whether the last version said the same, and the other report both came and is dated later. */
  private static boolean wasOvertaken(
      FormRules.Fact fact, SubmissionNote.Written other, SubmissionNote note) {
    List<SubmissionNote.Written> before =
        note.replaced().stream().filter(old -> old.target().equals(fact.target())).toList();
    // The last version's records are listed before those of earlier ones.
    Map<String, String> lastValues = new HashMap<>();
    before.stream()
        .filter(old -> !old.isDispute())
        .forEach(old -> lastValues.putIfAbsent(old.name(), old.value()));
    return !lastValues.isEmpty()
        && lastValues.values().stream().allMatch(fact.value()::equals)
        && before.stream().allMatch(old -> old.timeMillis() <= other.timeMillis());
  }

  /** A unit's last {@code set} is its value, so another phone's newer one must be said again. */
  private static FieldRecord restated(SubmissionNote.Written report, String cause) {
    String requestId =
        report.requestId() + "/again-" + Long.toHexString(Hash.of(cause.getBytes(UTF_8)).w0());
    return set(report.target(), report.timeMillis(), requestId, report.name(), report.value());
  }

  private static FieldRecord set(
      FormRules.Target target, long timeMillis, String requestId, String name, String value) {
    return FieldRecord.of(
            target.kind(),
            target.key(),
            Op.SET,
            timeMillis,
            requestId,
            List.of(),
            value.getBytes(UTF_8),
            new byte[0])
        .with(Details.NONE.withName(name));
  }

  private static List<FieldRecord> own(
      List<FormRules.Fact> facts,
      String name,
      String requestId,
      Map<String, Attachment> files,
      List<SubmissionNote.Written> replaced) {
    List<FormRules.Fact> all = new ArrayList<>(facts);
    List<String> names = new ArrayList<>();
    Map<List<?>, Integer> turns = new HashMap<>();
    for (FormRules.Fact fact : facts) {
      // Two turns of a repeat on one key would count once if they had one name.
      int turn = turns.merge(List.of(fact.kind(), fact.key(), fact.op()), 1, Integer::sum);
      names.add(turn == 1 ? name : name + "/" + turn);
    }
    Map<Integer, List<RecordId>> supersedes = new HashMap<>();
    for (SubmissionNote.Written old : replaced) {
      int heir =
          IntStream.range(0, all.size())
              .filter(
                  i -> old.target().equals(all.get(i).target()) && old.name().equals(names.get(i)))
              .findFirst()
              .orElse(-1);
      if (heir < 0 && old.op() == Op.ADD) {
        // An amount is withdrawn only from its own key.
        heir = all.size();
        all.add(
            new FormRules.Fact(
                old.kind(), old.key(), Op.ADD, facts.getFirst().timeMillis(), "0", List.of()));
        names.add(old.name());
      }
      supersedes
          .computeIfAbsent(Math.max(heir, 0), _ -> new ArrayList<>())
          .add(RecordId.parse(old.id()));
    }
    List<FieldRecord> records = new ArrayList<>();
    for (int i = 0; i < all.size(); i++) {
      FormRules.Fact fact = all.get(i);
      List<Attachment> attached =
          fact.files().stream().map(files::get).filter(Objects::nonNull).distinct().toList();
      records.add(
          FieldRecord.of(
                  fact.kind(),
                  fact.key(),
                  fact.op(),
                  fact.timeMillis(),
                  requestId + "/" + (i + 1),
                  supersedes.getOrDefault(i, List.of()),
                  fact.value().getBytes(UTF_8),
                  new byte[0])
              .with(Details.NONE.withName(names.get(i)).withAttachments(attached)));
    }
    return records;
  }
}
