package muster.cli.phone;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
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
   * @param replaced the records of an earlier version of the submission
   */
  static List<FieldRecord> of(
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
              .filter(i -> old.isInSeriesOf(all.get(i)) && old.name().equals(names.get(i)))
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
