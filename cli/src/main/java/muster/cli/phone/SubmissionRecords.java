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
    List<FieldRecord> records = own(dated, original.id(), requestId, files, note.replaced());
    others.values().forEach(other -> records.add(restated(other, requestId)));
    return records;
  }

  /** A unit's last {@code set} is its value, so another phone's newer one must be said again. */
  private static FieldRecord restated(SubmissionNote.Written report, String cause) {
    String requestId =
        report.requestId() + "/again-" + Long.toHexString(Hash.of(cause.getBytes(UTF_8)).w0());
    return FieldRecord.of(
            report.kind(),
            report.key(),
            Op.SET,
            report.timeMillis(),
            requestId,
            List.of(),
            report.value().getBytes(UTF_8),
            new byte[0])
        .with(Details.NONE.withName(report.name()));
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
