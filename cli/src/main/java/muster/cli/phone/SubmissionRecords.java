package muster.cli.phone;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import muster.proof.log.Attachment;
import muster.proof.log.Details;
import muster.proof.log.Device;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import org.jspecify.annotations.Nullable;

/** The one place where a phone's answers become records. */
final class SubmissionRecords {
  private SubmissionRecords() {}

  /**
   * Who sent a version of a submission.
   *
   * @param missingFiles how many of its files have not come
   * @param editedMillis when an edit was finished, by the phone's clock
   */
  record Sender(String phone, int number, int missingFiles, @Nullable Long editedMillis) {}

  /** {@code files} are those that have come. */
  static List<FieldRecord> of(
      List<FormRules.Fact> facts,
      SubmissionNote note,
      Sender sender,
      Map<String, Attachment> files) {
    SubmissionNote.Original original = note.original();
    Set<FormRules.Target> kept =
        note.kept().stream().map(SubmissionNote.Written::target).collect(Collectors.toSet());
    List<FormRules.Fact> all = new ArrayList<>(facts);
    all.removeIf(fact -> kept.contains(fact.target()));
    String version = note.id() + (sender.missingFiles == 0 ? "" : "/lacks-" + sender.missingFiles);
    // A `set` is in doubt once a namesake is superseded, so one that replaces it needs a new name.
    boolean setsHaveFiles =
        all.stream().anyMatch(one -> one.op() == Op.SET && !one.files().isEmpty());
    String setName = setsHaveFiles ? version : note.id();
    List<String> names = new ArrayList<>();
    Map<FormRules.Target, Integer> turns = new HashMap<>();
    for (FormRules.Fact fact : all) {
      String name = fact.op() == Op.SET ? setName : original.id();
      // Two turns of a repeat on one key would count once if they had one name.
      int turn = turns.merge(fact.target(), 1, Integer::sum);
      names.add(fact.name().isEmpty() ? name + (turn == 1 ? "" : "/" + turn) : fact.name());
    }
    Map<Integer, List<RecordId>> supersedes = new HashMap<>();
    for (SubmissionNote.Written old : note.replaced()) {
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
                old.kind(), old.key(), Op.ADD, "", facts.getFirst().timeMillis(), "0", List.of()));
        names.add(old.name());
      }
      supersedes
          .computeIfAbsent(Math.max(heir, 0), _ -> new ArrayList<>())
          .add(RecordId.parse(old.id()));
    }
    long finishedMillis = Objects.requireNonNullElse(sender.editedMillis, original.clockMillis());
    List<FieldRecord> records = new ArrayList<>();
    for (int i = 0; i < all.size(); i++) {
      FormRules.Fact fact = all.get(i);
      List<Attachment> attached =
          fact.files().stream().map(files::get).filter(Objects::nonNull).distinct().toList();
      Details details = Details.NONE.withName(names.get(i)).withAttachments(attached);
      long clockMillis = original.clockOf(fact, finishedMillis);
      Device device = new Device(sender.number, clockMillis, sender.editedMillis);
      records.add(
          FieldRecord.of(
                  fact.kind(),
                  fact.key(),
                  fact.op(),
                  original.dated(fact, finishedMillis).timeMillis(),
                  "phone/" + sender.phone + "/" + version + "/" + (i + 1),
                  supersedes.getOrDefault(i, List.of()),
                  fact.value().getBytes(UTF_8),
                  new byte[0])
              .with(fact.op() == Op.SET ? details.withDevice(device) : details));
    }
    return records;
  }
}
