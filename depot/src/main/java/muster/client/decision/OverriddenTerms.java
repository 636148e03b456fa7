package muster.client.decision;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import muster.api.secret.RecordOpener;
import muster.client.read.Question;
import muster.proof.codec.Bytes;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.log.SheetRow;
import muster.proof.merge.Answer;
import muster.proof.merge.FrontierRecords;
import muster.proof.merge.Merge;
import muster.proof.merge.Page;
import muster.proof.merge.PlacedRecord;
import muster.proof.merge.Query;
import muster.proof.merge.QueryVersion;
import muster.proof.merge.Series;
import muster.proof.merge.SummedAdds;
import muster.proof.roster.UnitInfo;
import org.jspecify.annotations.Nullable;

/** The terms of a recorded decision, which can be judged again from other records. */
public final class OverriddenTerms {
  /**
   * What some records make of the terms.
   *
   * @param failed each term that is unmet, by itself
   * @param obstacle why some term cannot be judged, if all the others are met; else null
   */
  public record Judgment(
      List<Decision.Unmet> unmet, List<OverriddenTerms> failed, @Nullable String obstacle) {}

  private final Terms terms;
  private final Decision decision;
  private final Occasion occasion;
  private final Set<RecordId> ownLater;

  OverriddenTerms(Terms recorded, Ruling ruling) {
    Grounds grounds = ruling.grounds();
    terms = recorded.only(recorded.requirements(), recorded.takes());
    decision = ruling.decision().withoutWords();
    Occasion then = new Occasion(Occasion.LATEST_VERSION, ruling.timeMillis());
    occasion = new Occasion(then.version(), Terms.latestKnownTime(then, grounds));
    ownLater =
        grounds == null
            ? Set.of()
            : grounds.later().records().stream()
                .map(LaterRecords.Later::id)
                .collect(Collectors.toSet());
  }

  private OverriddenTerms(OverriddenTerms all, Terms one) {
    terms = one;
    decision = all.decision;
    occasion = all.occasion;
    ownLater = all.ownLater;
  }

  /** Without its wording, or its list of silent units. */
  public Decision decision() {
    return decision;
  }

  /** The records must have been held for these. */
  public Stream<Query> queries() {
    return terms.judged().stream().map(item -> new Query.Doubts(item.keys(), Page.FIRST));
  }

  /** The fields that they ask of a kind's reports. */
  public List<String> fieldsOf(String kind) {
    return terms.requirements().stream()
        .filter(one -> !one.limitsAge() && one.item().keys().kind().equals(kind))
        .map(one -> one.comparison().field())
        .toList();
  }

  /** The dispatcher's own records, which the decision added to its proof. */
  public Set<RecordId> ownLater() {
    return ownLater;
  }

  /** As {@code decide} would now, given a complete and confirmed read of just these records. */
  public Judgment judge(FrontierRecords records, RecordOpener opener) throws IOException {
    Grounds merged = merged(records, opener);
    List<Decision.Unmet> unmet = new ArrayList<>();
    List<OverriddenTerms> failed = new ArrayList<>();
    String obstacle = null;
    for (Terms one : terms.eachAlone()) {
      try {
        if (unmet.addAll(one.unmetIn(merged, occasion))) {
          failed.add(new OverriddenTerms(this, one));
        }
      } catch (OpenedReports.OutOfReach e) {
        obstacle = e.getMessage();
      } catch (UncheckedIOException e) {
        throw e.getCause();
      }
    }
    return new Judgment(unmet, failed, unmet.isEmpty() ? obstacle : null);
  }

  private Grounds merged(FrontierRecords records, RecordOpener opener) throws IOException {
    DecisionQuestions questions = new DecisionQuestions(terms);
    Map<Question, Item> first = questions.first(occasion.timeMillis());
    SequencedMap<Question, Item> left = new LinkedHashMap<>(first);
    List<Bytes> queries = new ArrayList<>();
    List<Bytes> answers = new ArrayList<>();
    while (!left.isEmpty()) {
      Map.Entry<Question, Item> next = left.pollFirstEntry();
      Query query = questions.queryOf(next.getKey(), QueryVersion.latestAt(records.roster()));
      Answer answer = Merge.answer(query, records);
      queries.add(Bytes.of(query.encode()));
      answers.add(Bytes.of(answer.encode()));
      questions
          .following(next.getKey(), answer, next.getValue(), first)
          .forEach(more -> left.put(more, next.getValue()));
    }
    List<Long> lackedCutOffs =
        records.roster().revoked().stream()
            .filter(unit ->
                records
                    .unit(unit.id())
                    .startingWith(Objects.requireNonNull(unit.cutOff()))
                    .isEmpty())
            .map(UnitInfo::id)
            .toList();
    return Grounds.unsigned(
        queries, answers, records.roster(), lackedCutOffs, OpenedReports.requiringAll(opener));
  }

  /** Those that bear on it, and that {@link #bearingRecords} of an abridged frontier leaves out. */
  public SummedAdds summedIn(FrontierRecords records) {
    return records.summed(queries().flatMap(records::seriesFor).distinct());
  }

  /**
   * The records on its keys and on their other spellings, those on other keys that supersede them,
   * and the versions of the sheets of which they are rows.
   */
  public Stream<PlacedRecord> bearingRecords(FrontierRecords records) {
    Set<Series> own =
        queries().flatMap(records::seriesFor).collect(Collectors.toCollection(TreeSet::new));
    Set<Series> sheets = new TreeSet<>();
    Map<RecordId, PlacedRecord> elsewhere = new LinkedHashMap<>();
    own.stream()
        .flatMap(records::of)
        .forEach(record -> {
          SheetRow row = record.record().details().row();
          if (row != null) {
            sheets.add(new Series(record.series().kind(), row.sheet(), Op.SHEET));
          }
          records
              .superseding(record.id())
              .filter(by -> !own.contains(by.series()))
              .forEach(by -> elsewhere.put(by.id(), by));
        });
    own.addAll(sheets);
    return Stream.concat(
        own.stream().flatMap(records::of),
        elsewhere.values().stream().filter(by -> !sheets.contains(by.series())));
  }
}
