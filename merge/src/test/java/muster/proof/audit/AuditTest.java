package muster.proof.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import muster.proof.TestCluster;
import muster.proof.TestLog;
import muster.proof.check.CheckerCase;
import muster.proof.check.Findings;
import muster.proof.check.RecordProof;
import muster.proof.check.Verdict;
import muster.proof.file.Attested;
import muster.proof.file.Label;
import muster.proof.file.Proof;
import muster.proof.file.ProofFile;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.merge.Answer;
import muster.proof.merge.Keys;
import muster.proof.merge.Merge;
import muster.proof.merge.Page;
import muster.proof.merge.Query;
import muster.proof.roster.Roster;
import muster.proof.scratch.Scratch;
import muster.proof.tree.Peaks;
import org.junit.jupiter.api.Test;

class AuditTest extends CheckerCase {
  private static final Query WATER = new Query.Values(Keys.one("supply", "water"), Page.FIRST);

  /**
   * A hub that serves two records at a time, and has {@code substitute} in place of one, or null.
   */
  private record Source(List<TestLog> logs, FieldRecord lacked, FieldRecord substitute, Link link)
      implements AuditSource {
    interface Link {
      void cross() throws IOException;
    }

    Source(List<TestLog> logs, FieldRecord lacked, FieldRecord substitute) {
      this(logs, lacked, substitute, () -> {});
    }

    static Source honest(List<TestLog> logs) {
      return new Source(logs, null, null);
    }

    @Override
    public RecordProof sample(Entry entry, long position) throws IOException {
      link.cross();
      FieldRecord record = at(entry, position);
      return record == null
          ? null
          : RecordProof.of(record, log(entry).tree(), position, entry.size());
    }

    @Override
    public List<FieldRecord> records(Entry entry, long from, long to) {
      if (logs.stream().noneMatch(log -> log.entry().equals(entry))) {
        return List.of();
      }
      return LongStream.range(from, Math.min(to, from + 2))
          .mapToObj(position -> at(entry, position))
          .takeWhile(Objects::nonNull)
          .toList();
    }

    @Override
    public Peaks peaks(Entry entry, long size) {
      return Peaks.of(log(entry).tree(), size);
    }

    private FieldRecord at(Entry entry, long position) {
      FieldRecord record = log(entry).records().get((int) position);
      return record.equals(lacked) ? substitute : record;
    }

    private TestLog log(Entry entry) {
      return logs.stream().filter(log -> log.entry().equals(entry)).findFirst().orElseThrow();
    }
  }

  private ProofFile file(List<TestLog> held, Answer answer) {
    Proof proof = cluster.proof(held, cluster.witnesses(4, held), null);
    return new ProofFile(proof, List.of(signed(proof, Label.COMPLETE, WATER, answer)));
  }

  private Verdict full(ProofFile file, Source source) throws IOException {
    return Audit.full(valid(checker.check(file)), file, source, Scratch.HEAP);
  }

  private Verdict since(List<TestLog> audited, Source source) throws IOException {
    Proof proof = cluster.proof(logs, cluster.witnesses(4, logs), null);
    return since(cluster.attest(proof, Label.COMPLETE), audited, source);
  }

  private Verdict since(ProofFile file, List<TestLog> audited, Source source) throws IOException {
    return Audit.since(
        valid(checker.check(file)),
        file,
        source,
        Scratch.HEAP,
        TestCluster.frontier(audited),
        List.of());
  }

  @Test
  void aFullAuditRecomputesTheAnswerOverEveryBranch() throws IOException {
    List<TestLog> held = List.of(roster, u0, u0.prefix(2).plus(-1), u1, u2);
    Verdict.Valid verdict = valid(full(file(held, merged(WATER, held)), Source.honest(held)));
    assertThat(verdict.audit()).isEqualTo(new Findings.Full(12, 0, 1, Set.of()));
    assertThat(verdict.answerRecomputed()).isTrue();
  }

  @Test
  void aFullAuditFindsAPrefixAmongBranchesThatTheProofDoesNotCompare() throws IOException {
    List<TestLog> held = new ArrayList<>(logs);
    LongStream.range(-4, 0).forEach(amount -> held.add(1, u0.prefix(1).plus(amount)));
    valid(full(file(held, merged(WATER, held)), Source.honest(held)));

    held.add(1, u0.prefix(3));
    assertThat(reason(full(file(held, merged(WATER, held)), Source.honest(held))))
        .contains("a prefix of another");
  }

  @Test
  void aFullAuditShowsThatEveryRecordIsThereUnaltered() throws IOException {
    ProofFile file = file(logs, merged(WATER, logs));
    for (TestLog log : logs) {
      for (FieldRecord record : log.records()) {
        assertThat(reason(full(file, new Source(logs, record, null))))
            .contains("did not serve record " + log.records().indexOf(record));
        assertThat(reason(full(file, new Source(logs, record, TestLog.water(99)))))
            .contains("not those");
      }
    }
  }

  @Test
  void aSignedWrongAnswerPassesOfflineAndFailsAFullAudit() throws IOException {
    ProofFile file = file(logs, merged(WATER, List.of(roster, u0.prefix(4), u1, u2)));
    assertThat(reason(full(file, Source.honest(logs)))).contains("another answer");
  }

  @Test
  void anAuditSinceAFrontierStillRecomputesTheAnswer() throws IOException {
    List<TestLog> audited = List.of(roster, u0.prefix(3), u1, u2);
    ProofFile wrong = file(logs, merged(WATER, audited));
    assertThat(reason(since(wrong, audited, Source.honest(logs)))).contains("another answer");
    ProofFile right = file(logs, merged(WATER, logs));
    assertThat(valid(since(right, audited, Source.honest(logs))).answerRecomputed()).isTrue();
  }

  @Test
  void anAuditSinceAFrontierReadsOnlyWhatIsNewIfThereIsNoAnswer() throws IOException {
    List<TestLog> audited = List.of(roster, u0.prefix(3), u1, u2);
    Verdict.Valid verdict = valid(since(audited, Source.honest(logs)));
    assertThat(verdict.audit()).isEqualTo(new Findings.Full(2, 7, 0, Set.of()));
    assertThat(verdict.answerRecomputed()).isFalse();
    assertThat(reason(since(audited, new Source(logs, u0.records().get(3), null))))
        .contains("record 3 of u0");
  }

  @Test
  void anAuditOfAnotherBranchExcusesNothing() throws IOException {
    List<TestLog> audited = List.of(roster, u0.prefix(2).plus(-1), u1, u2);
    assertThat(reason(since(audited, new Source(logs, u0.records().get(2), null))))
        .contains("record 2 of u0");
  }

  @Test
  void aSpotAuditOfASmallStoreAsksForEverything() throws IOException {
    Verdict.Valid checked = valid(check(logs, List.of(), Label.PROVISIONAL));
    Random random = new Random(6);
    assertThat(valid(Audit.spot(checked, Source.honest(logs), 9, random)).audit())
        .isEqualTo(new Findings.Spot(9, 0));
    Source altered = new Source(logs, u1.records().getLast(), TestLog.water(99));
    assertThat(reason(Audit.spot(checked, altered, 9, random))).contains("record 1 of u1");
  }

  @Test
  void aSpotAuditDoesNotWaitForOneSampleBeforeAskingForTheNext() throws IOException {
    Verdict.Valid checked = valid(check(logs, List.of(), Label.PROVISIONAL));
    AtomicInteger asked = new AtomicInteger();
    CompletableFuture<Boolean> allAsked =
        new CompletableFuture<Boolean>().orTimeout(60, TimeUnit.SECONDS);
    Source.Link slow =
        () -> {
          if (asked.incrementAndGet() == 9) {
            allAsked.complete(true);
          }
          allAsked.join();
        };
    assertThat(
            valid(Audit.spot(checked, new Source(logs, null, null, slow), 9, new Random(6)))
                .audit())
        .isEqualTo(new Findings.Spot(9, 0));
  }

  @Test
  void aSpotAuditOverABrokenLinkHasNoVerdict() {
    Verdict.Valid checked = valid(check(logs, List.of(), Label.PROVISIONAL));
    Source.Link broken =
        () -> {
          throw new IOException("cut");
        };
    assertThatIOException()
        .isThrownBy(
            () -> Audit.spot(checked, new Source(logs, null, null, broken), 9, new Random(6)))
        .withMessage("cut");
  }

  @Test
  void aSpotAuditCatchesTheShareThatItReports() throws IOException {
    // One record in ten is the same one, which the hub lacks.
    TestLog big = u2.plus(LongStream.range(0, 991).map(i -> i < 100 ? -7 : 100 + i).toArray());
    List<TestLog> held = List.of(roster, u0, u1, big);
    Verdict.Valid checked = valid(check(held, List.of(), Label.PROVISIONAL));
    Random random = new Random(7);
    Findings findings = valid(Audit.spot(checked, Source.honest(held), 44, random)).audit();
    assertThat(((Findings.Spot) findings).caughtShare()).isBetween(0.099, 0.1);
    Source lacking = new Source(held, TestLog.water(-7), null);
    int missed = 0;
    for (int trial = 0; trial < 2_000; trial++) {
      missed += Audit.spot(checked, lacking, 44, random) instanceof Verdict.Valid ? 1 : 0;
    }
    assertThat(missed).isBetween(5, 40);
  }

  @Test
  void anEnclosedFileWithARecordThatWasLostIsPassedOverAndTheOthersAreNot() throws IOException {
    ProofFile file = file(logs, merged(WATER, logs));
    List<Audit.Enclosed> enclosed = new ArrayList<>();
    for (TestLog read :
        List.of(u0.prefix(3), u0.plus(7), u0.prefix(2).plus(-1), u0.prefix(4).plus(-1))) {
      List<TestLog> held = List.of(roster, read, u1, u2);
      ProofFile inner = file(held, merged(WATER, held));
      enclosed.add(new Audit.Enclosed("inner", inner, valid(checker.check(inner))));
    }

    Verdict.Valid verdict =
        valid(
            Audit.since(
                valid(checker.check(file)),
                file,
                Source.honest(logs),
                Scratch.HEAP,
                TestCluster.frontier(List.of()),
                enclosed));

    assertThat(verdict.answerRecomputed()).isTrue();
    assertThat(enclosed)
        .extracting(inner -> verdict.auditLacked(inner.verdict()))
        .containsExactly(false, true, true, true);
  }

  @Test
  void aForkTakesNoSamplesFromOtherLogs() throws IOException {
    TestLog shared = u2.plus(LongStream.range(0, 1_000).toArray());
    List<TestLog> held = List.of(roster, u0, u1, shared.plus(1), shared.plus(2));
    Verdict.Valid checked = valid(check(held, List.of(), Label.PROVISIONAL));

    Findings.Spot spot =
        (Findings.Spot) valid(Audit.spot(checked, Source.honest(held), 44, new Random(1))).audit();

    assertThat(spot.records()).isEqualTo(88);
    assertThat(spot.caughtShare()).isBetween(0.099, 0.103);
  }

  private Answer merged(Query query, List<TestLog> held) {
    Merge merge =
        new Merge(query, TestCluster.frontier(held), Roster.of(held.getFirst().records()));
    held.forEach(log -> log.records().forEach(record -> merge.add(log.entry(), record)));
    return merge.finish();
  }

  private Attested signed(Proof proof, Label label, Query query, Answer answer) {
    return cluster.answer(proof, label, query.encode(), answer.encode());
  }
}
