package muster.cli.phone;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import muster.api.secret.Encrypter;
import muster.merge.Candidate;
import muster.merge.Keys;
import muster.merge.Merge;
import muster.merge.Page;
import muster.merge.Query;
import muster.merge.Result;
import muster.proof.crypto.Hash;
import muster.proof.crypto.SigningKey;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Frontier;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange.Genesis;
import muster.proof.roster.RosterChange.NewHub;
import muster.proof.tree.Peaks;
import org.junit.jupiter.api.Test;

/**
 * Seeded phones report, edit and send through two units, while a dispatcher settles keys. The model
 * knows the true order, and the merge of the gateway's records must never lose a phone's latest.
 */
class PhoneReportsModelTest {
  private static final Roster ROSTER = roster();
  private static final List<String> ROADS = List.of("R1", "R2");
  private static final List<String> STATES = List.of("1", "2", "3", "4", "5", "6");

  /** These phones send in any order. */
  private static final List<Long> CLOCK_ERRORS = List.of(0L, -5000L, 5000L);

  /** This one sends in order, with a clock that is set anew for each report. */
  private static final int JUMPING = CLOCK_ERRORS.size();

  @Test
  void eachPhonesLatestReportIsACandidateUntilItIsSettled() {
    for (int seed = 0; seed < 200; seed++) {
      Field field = new Field(seed);
      for (int step = 0; step < 60; step++) {
        field.step();
      }
    }
  }

  @Test
  void phonesThatAllReportAgainEndTheirDispute() {
    for (int seed = 200; seed < 250; seed++) {
      Field field = new Field(seed);
      field.phones = JUMPING;
      for (int step = 0; step < 40; step++) {
        field.step();
      }
      for (int i = 0; i < 2 * JUMPING; i++) {
        field.send(field.version(new Submission(i / 2, i % 2, ++field.now), "R1", "0"));
      }
      assertThat(field.states("R1")).as("seed %d", seed).containsOnly("0");
    }
  }

  private static Roster roster() {
    var key = SigningKey.fromSeed(Hash.of("a".getBytes(UTF_8)).toArray()).verifyingKey();
    NewHub hub =
        new NewHub(
            "h",
            "north",
            SigningKey.fromSeed(Hash.of("h".getBytes(UTF_8)).toArray()).verifyingKey(),
            "localhost",
            1);
    return Roster.of(List.of(new Genesis(key, Hash.ZERO, 30_000, List.of(hub), 0, 0).toRecord(0)));
  }

  private static final class Submission {
    final int phone;
    final int unit;
    final long madeAt;
    final List<SubmissionNote> notes = new ArrayList<>();
    String road = "";
    String state = "";
    long changedAt;
    boolean settled;

    Submission(int phone, int unit, long madeAt) {
      this.phone = phone;
      this.unit = unit;
      this.madeAt = madeAt;
    }
  }

  private record Version(Submission of, long at, long clock, String road, String state) {
    boolean isEdit() {
      return at != of.madeAt;
    }
  }

  private static final class Field {
    final int seed;
    final Random random;
    final Encrypter writer = new Encrypter(SigningKey.fromSeed(new byte[32]));
    final List<List<FieldRecord>> logs = List.of(new ArrayList<>(), new ArrayList<>());
    final List<Version> unsent = new ArrayList<>();
    final List<Submission> arrived = new ArrayList<>();
    int phones = JUMPING + 1;
    long now = 100_000;

    Field(int seed) {
      this.seed = seed;
      this.random = new Random(seed);
    }

    void step() {
      now++;
      int draw = random.nextInt(20);
      if (draw == 0) {
        settle(any(ROADS));
      } else if (draw < 9 && !unsent.isEmpty()) {
        send(unsent.remove(random.nextInt(unsent.size())));
        ROADS.forEach(this::check);
      } else if (draw < 14 && !arrived.isEmpty() && unsent.stream().noneMatch(Version::isEdit)) {
        unsent.add(version(any(arrived), any(ROADS), any(STATES)));
      } else {
        Submission made = new Submission(random.nextInt(phones), random.nextInt(4) / 3, now);
        unsent.add(version(made, any(ROADS), any(STATES)));
      }
      if (!unsent.isEmpty() && unsent.getLast().of.phone == JUMPING) {
        send(unsent.removeLast());
        ROADS.forEach(this::check);
      }
    }

    Version version(Submission of, String road, String state) {
      long error = of.phone == JUMPING ? random.nextInt(-99, 99) : CLOCK_ERRORS.get(of.phone);
      return new Version(of, now, now + error, road, state);
    }

    void send(Version sent) {
      Submission of = sent.of;
      String id = "uuid:" + sent.at;
      List<FormRules.Fact> facts =
          Stream.of(Op.SET, Op.LOG)
              .map(op ->
                  new FormRules.Fact("road", sent.road, op, "", sent.clock, sent.state, List.of()))
              .toList();
      var given = new SubmissionNote.Original(id, Math.min(sent.clock, now), sent.clock);
      var original = of.notes.isEmpty() ? given : of.notes.getFirst().original();
      var tags = SubmissionNote.tagsOf(facts, original, sent.clock, Map.of(), writer);
      SubmissionNote note =
          SubmissionNote.after(of.notes, id, original, 0, Map.of(), facts.size(), tags);
      var sender =
          new SubmissionRecords.Sender("p", of.phone + 1, 0, sent.isEdit() ? sent.clock : null);
      for (FieldRecord record : SubmissionRecords.of(facts, note, sender, Map.of())) {
        note.add(record, append(of.unit, record), tags);
      }
      of.notes.add(note);
      if (!sent.isEdit()) {
        arrived.add(of);
      }
      if (!of.road.equals(sent.road) || !of.state.equals(sent.state)) {
        of.road = sent.road;
        of.state = sent.state;
        of.changedAt = sent.at;
        of.settled = false;
      }
    }

    void settle(String road) {
      List<RecordId> seen = candidates(road).map(Candidate::id).toList();
      append(0, FieldRecord.of("road", road, Op.SET, now, "", seen, new byte[] {'0'}, new byte[0]));
      arrived.stream().filter(one -> one.road.equals(road)).forEach(one -> one.settled = true);
      assertThat(states(road)).as("seed %d", seed).containsExactly("0");
    }

    void check(String road) {
      List<String> shown = states(road);
      List<Submission> onRoad = arrived.stream().filter(one -> one.road.equals(road)).toList();
      assertThat(shown)
          .as("seed %d", seed)
          .isSubsetOf(
              Stream.concat(Stream.of("0"), onRoad.stream().map(one -> one.state)).toList());
      for (Submission any : onRoad) {
        Comparator<Submission> changed = Comparator.comparingLong(one -> one.changedAt);
        Comparator<Submission> made = Comparator.comparingLong(one -> one.madeAt);
        for (var order : any.phone == JUMPING ? List.of(changed) : List.of(changed, made)) {
          onRoad.stream()
              .filter(one -> one.phone == any.phone)
              .max(order)
              .filter(latest -> !latest.settled)
              .ifPresent(latest -> assertThat(shown).as("seed %d", seed).contains(latest.state));
        }
      }
    }

    List<String> states(String road) {
      return candidates(road).map(one -> one.content().valueText()).toList();
    }

    Stream<Candidate> candidates(String road) {
      List<Entry> ends = List.of(end(0), end(1));
      Query query = new Query.Values(Keys.all("road"), Page.FIRST);
      Merge merge = new Merge(query, Frontier.of(ends), ROSTER);
      for (int unit : List.of(0, 1)) {
        logs.get(unit).forEach(record -> merge.add(ends.get(unit), record));
      }
      return merge.finish().results().stream()
          .filter(row -> row.series().key().equals(road))
          .flatMap(
              row -> row instanceof Result.Latest set ? set.candidates().stream() : Stream.empty());
    }

    RecordId append(int unit, FieldRecord record) {
      logs.get(unit).add(record);
      Entry end = end(unit);
      return new RecordId(end.unit(), end.size() - 1, end.root());
    }

    Entry end(int unit) {
      Hash root = Peaks.EMPTY.appendAll(FieldRecord.leafHashes(logs.get(unit))).root();
      return new Entry((unit + 1L) << 32, logs.get(unit).size(), root);
    }

    <T> T any(List<T> items) {
      return items.get(random.nextInt(items.size()));
    }
  }
}
