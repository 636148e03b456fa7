package muster.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import muster.api.secret.Encrypter;
import muster.api.secret.OpeningKey;
import muster.api.secret.RecordOpener;
import muster.client.decision.Decision;
import muster.client.decision.DecisionRecord;
import muster.client.decision.Dispatcher;
import muster.client.decision.Grounds;
import muster.client.decision.ProofParts;
import muster.client.decision.Ruling;
import muster.client.decision.Terms;
import muster.client.input.RecordJson;
import muster.client.read.ConfirmationReply;
import muster.client.read.HubReads;
import muster.client.read.Question;
import muster.client.read.ReadOptions;
import muster.client.read.Reading;
import muster.client.read.RecentIntake;
import muster.client.read.ShortReply;
import muster.client.read.ShortRequest;
import muster.client.read.ShownRecord;
import muster.proof.check.Checker;
import muster.proof.check.ShortVerdict;
import muster.proof.codec.Bytes;
import muster.proof.crypto.Hash;
import muster.proof.crypto.VerifyingKey;
import muster.proof.file.Anchor;
import muster.proof.file.Answers;
import muster.proof.file.Confirmation;
import muster.proof.file.Proof;
import muster.proof.file.ProofFile;
import muster.proof.file.ShortClaim;
import muster.proof.file.ShortFacts;
import muster.proof.file.ShortProof;
import muster.proof.file.ShortReads;
import muster.proof.file.ShortWitnesses;
import muster.proof.file.Witness;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.RecordId;
import muster.proof.log.UnitId;
import muster.proof.merge.Report;
import muster.proof.roster.ErasedKey;
import muster.proof.roster.KeyArea;
import muster.proof.roster.KindReader;
import muster.proof.roster.Quorum;
import muster.proof.roster.ReleaseLevel;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange;
import muster.proof.roster.WriteGrant;
import muster.protocol.prove.ShortDraft;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A short proof is accepted only if the full proof and the merge at its frontier give the same
 * verdict. The forger is the hub that is asked. It has {@code b} keys in service, {@code b} retired
 * ones, and all that any hub has ever signed.
 */
class ShortProofModelTest {
  private static final int FIRST_SEED = Integer.getInteger("muster.firstSeed", 0);
  private static final int SEEDS = Integer.getInteger("muster.seeds", 120);
  private static final int FORGERIES = 12;
  private static final String OPEN = "{'kind':'road','key':'R12','op':'set','value':'open'}";
  private static final String WATER = "{'kind':'supply','key':'water','op':'add','value':500}";
  private static final Terms TERMS =
      Terms.parse(
          "T",
          List.of("road:R12:!=closed", "road:R12:@age<=1h"),
          List.of("road:R7"),
          List.of("supply:water=400"),
          null);

  /** What honest hubs signed at some time. */
  private record Past(MemoryHub.View view, Anchor anchor, List<Witness> witnesses) {}

  @TempDir private Path temp;

  @Test
  void noForgeryChangesAVerdict() throws IOException {
    Map<String, Integer> ends = new TreeMap<>();
    for (int seed = FIRST_SEED; seed < FIRST_SEED + SEEDS; seed++) {
      Story story = new Story(seed);
      Ruling truth = story.byFullProof();
      for (int i = 0; i < FORGERIES; i++) {
        Ruling forged = story.dryRun(story.new Forger());
        if (forged.grounds() != null) {
          assertThat(essence(forged)).as("seed %d", seed).isEqualTo(essence(truth));
        }
        ends.merge(
            forged.grounds() != null ? "accepted" : forged.decision().unmet().getFirst().why(),
            1,
            Integer::sum);
      }
    }
    assertThat(String.join("\n", ends.keySet()))
        .contains("accepted", "witnesses after its anchor", "did not sign for its anchor")
        .contains("is no witness of these hubs", "not of these answers", "signatures")
        .contains("the authority did not sign its roster", "follow the challenge");
  }

  @Test
  void anHonestOneGivesTheFullProofsVerdictAndIsAuditedAfterMoreForks() throws Exception {
    Set<String> verdicts = new HashSet<>();
    for (int seed = FIRST_SEED; seed < FIRST_SEED + SEEDS; seed++) {
      Story story = new Story(seed);
      Ruling truth = story.byFullProof();
      MemoryHub.View then = story.cluster.hub.view();
      Ruling ruling = story.dryRun(story.cluster.hub);
      assertThat(essence(ruling)).as("seed %d", seed).isEqualTo(essence(truth));
      verdicts.add(truth.decision().verdict());

      var stored = DecisionRecord.of(ruling, then.roster(), story.desk.log().key());
      story.desk.append(null, stored);
      RecordId id = story.desk.log().ids().getLast();
      story.goOn();
      Roster later = story.cluster.roster();
      Grounds audited =
          DecisionRecord.check(
                  Report.of(id, stored.getFirst(), true, Report.Status.COUNTED, false),
                  new ProofParts(List.of()),
                  List.of(later),
                  new Checker(later.cluster()),
                  RecordOpener.NONE)
              .ruling()
              .grounds();
      assertThat(((ShortVerdict.WithRoster) audited.verdict()).frontierIn(story::rootsAt))
          .as("seed %d", seed)
          .isEqualTo(then.frontier());
      assertThat(audited.file().answers()).isEqualTo(then.answers(audited.file().queries()));
    }
    assertThat(verdicts).containsExactlyInAnyOrder(Decision.GO, Decision.NO_GO);
  }

  @Test
  void allOfADecisionsQuestionsGoInOneRequest() throws IOException {
    MemoryCluster cluster = new MemoryCluster(temp, ReleaseLevel.NEWEST, 1);
    MemoryUnit desk = cluster.enrol("desk");
    desk.save(OPEN, WATER);

    Ruling ruling = new Dispatcher(temp, desk).dryRun(TERMS, () -> cluster.hub, Duration.ZERO);
    assertThat(ruling.decision().verdict()).isEqualTo(Decision.GO);
    assertThat(ruling.grounds().file()).isInstanceOf(ShortProof.class);
    assertThat(cluster.hub.shortRequests()).isOne();
  }

  private static List<Object> essence(Ruling ruling) {
    Decision made = ruling.decision();
    return List.of(
        made.verdict(),
        made.root(),
        ruling.grounds().verdict().roster(),
        ruling.grounds().verdict().currency().lackedCutOffs(),
        made.unmet().stream().map(one -> one.why().replaceAll("reported .* ago", "")).toList());
  }

  private final class Story {
    private final Random random;
    private final int liars;
    private final MemoryCluster cluster;
    private final MemoryUnit desk;
    private final List<MemoryUnit> teams = new ArrayList<>();
    private final List<RecordId> reports = new ArrayList<>();
    private final List<Past> pasts = new ArrayList<>();
    private final Set<Integer> stolen = new TreeSet<>();
    private final Path folder;
    private final Roster knownAtDesk;

    Story(int seed) throws IOException {
      random = new Random(new Random(seed).nextLong());
      liars = seed % 4 == 0 ? 2 : 1;
      folder = temp.resolve("b" + liars);
      cluster = new MemoryCluster(folder, ReleaseLevel.NEWEST, liars);
      IntStream.range(0, liars).forEach(stolen::add);
      desk = cluster.enrol("desk");
      teams.add(cluster.enrol("team"));
      reports.add(teams.getFirst().save(OPEN));
      teams.getFirst().save(WATER);
      notePast();
      goOn();
      knownAtDesk = (random.nextBoolean() ? pasts.getFirst() : any(pasts)).view.roster();
    }

    void goOn() throws IOException {
      for (int left = 1 + random.nextInt(7); left > 0; left--) {
        cluster.pass(60_000);
        MemoryUnit team = any(teams);
        switch (random.nextInt(12)) {
          case 0, 1 -> report(team);
          case 2 -> team.save(WATER.replace("500", any(List.of("-300", "-500", "50"))));
          case 3 -> teams.add(cluster.enrol("team" + teams.size()));
          case 4, 5 -> fork(team);
          case 6 -> revoke(team);
          case 7 -> narrow(team);
          case 8 -> protect();
          default -> retire();
        }
        notePast();
      }
    }

    private void report(MemoryUnit team) throws IOException {
      String line =
          OPEN.replace("R12", any(List.of("R12", "R12", "r12", "R7")))
              .replace("open", any(List.of("open", "closed")))
              .replace("}", any(List.of("}", ",'supersedes':['%s']}".formatted(any(reports)))));
      FieldRecord record = RecordJson.parse(line.replace('\'', '"'), cluster.nowMillis());
      RosterChange.ProtectKind rule = cluster.roster().protection("road");
      team.append(
          null,
          List.of(rule == null ? record : new Encrypter(team.log().key()).encrypt(record, rule)));
      team.flush();
      reports.add(team.log().ids().getLast());
    }

    /** The new branch may part anywhere, and outgrows the old one. */
    private void fork(MemoryUnit team) {
      WholeLog branch = team.log().prefix(random.nextInt(team.log().size() + 1));
      while (branch.size() <= team.log().size()) {
        String line = any(List.of(OPEN, WATER)).replace('\'', '"');
        branch = branch.plus(List.of(RecordJson.parse(line, cluster.nowMillis())));
      }
      cluster.hub.take(branch);
    }

    /** Half the time at a record that no hub has. */
    private void revoke(MemoryUnit team) {
      WholeLog log = team.log();
      Entry cutOff =
          random.nextBoolean()
              ? log.prefix(random.nextInt(log.size() + 1)).entry()
              : new Entry(log.unit(), log.size() + 5L, Hash.random(random));
      cluster.change(new RosterChange.Revoke(cutOff));
    }

    private void narrow(MemoryUnit team) {
      List<KeyArea> areas = List.of(new KeyArea(any(List.of("road", "supply")), ""));
      cluster.grant(team, WriteGrant.UNLIMITED);
      cluster.grant(team, new WriteGrant(areas, areas, areas, WriteGrant.NO_QUOTA));
    }

    private void protect() {
      VerifyingKey reader = MemoryCluster.key("reader").verifyingKey();
      OpeningKey kindKey = OpeningKey.of(MemoryCluster.key("road"));
      cluster.change(
          any(
              List.of(
                  RosterChange.ProtectKind.erasable("road", List.of()),
                  new RosterChange.ProtectKind(
                      "road",
                      List.of(),
                      kindKey.sealingKey(),
                      List.of(new KindReader("reader", reader)),
                      List.of(kindKey.wrappedFor(OpeningKey.sealingKeyOf(reader)))),
                  new RosterChange.Erase(List.of(ErasedKey.of("road", "R12")), List.of()))));
    }

    /** The forger finds the key of each hub that is replaced. */
    private void retire() {
      int next = cluster.roster().hubs().size();
      if (stolen.size() < 2 * liars) {
        var hub =
            new RosterChange.NewHub(
                "h" + next, "", MemoryCluster.key("h" + next).verifyingKey(), "localhost", next);
        cluster.change(
            new RosterChange.ChangeHubs(List.of(hub), List.of(stolen.size()), 0, liars, false));
        stolen.add(stolen.size());
      }
    }

    private void notePast() {
      pasts.add(witnessed(Hash.random(random)));
    }

    private Past witnessed(Hash challenge) {
      MemoryHub.View view = cluster.hub.view();
      long nowMillis = cluster.nowMillis();
      Anchor anchor = MemorySigners.anchor(view, challenge, nowMillis);
      return new Past(
          view,
          anchor,
          view.roster().quorum().hubs().stream()
              .map(hub -> MemorySigners.witness(hub, view, anchor, nowMillis))
              .toList());
    }

    List<Hash> rootsAt(long unit, long size) {
      return cluster.hub.view().branches().stream()
          .filter(log -> log.unit() == unit && log.size() >= size)
          .map(log -> log.prefix((int) size).entry().root())
          .distinct()
          .toList();
    }

    Ruling byFullProof() throws IOException {
      cluster.hub.giveShortProofs(false);
      Ruling ruling = dryRun(cluster.hub);
      cluster.hub.giveShortProofs(true);
      assertThat(ruling.grounds().file()).isInstanceOf(ProofFile.class);
      return ruling;
    }

    Ruling dryRun(HubReads hub) throws IOException {
      desk.knowOnly(knownAtDesk);
      return new Dispatcher(folder, desk).dryRun(TERMS, () -> hub, Duration.ZERO);
    }

    private <T> T any(List<T> choices) {
      return choices.get(random.nextInt(choices.size()));
    }

    private boolean seldom() {
      return random.nextInt(6) == 0;
    }

    /**
     * It picks each part of its reply from the present, from the past, or from what it can sign.
     */
    private final class Forger implements HubReads {
      @Override
      public ShortReply proveShort(ShortRequest request, ReadOptions options, Duration wait)
          throws IOException {
        Past now = witnessed(options.challenge());
        Past shown = random.nextInt(3) == 0 ? now : any(pasts);
        Proof proof = MemorySigners.proof(shown.view, shown.witnesses, shown.anchor);
        ShortDraft honest =
            MemorySigners.draft(now.view, shown.view.frontier(), proof, request.logs());
        List<Bytes> queries = request.queries();
        Hash honestDigest = honest.digest(Answers.hashing(queries, shown.view.answers(queries)));

        MemoryHub.View view = seldom() ? withOwnHubs(shown.view) : shown.view;
        Anchor anchor = anchor(shown, now, view);
        boolean honestSign = view.equals(shown.view) && random.nextBoolean();
        ShortClaim claim =
            honestSign && !seldom() ? honest.claim() : altered(honest.claim(), view, anchor);
        List<Bytes> answers = (seldom() ? any(pasts) : shown).view.answers(queries);
        Hash digest = claim.digest(honest.hubs(), Answers.hashing(queries, answers));

        Quorum quorum = view.roster().quorum();
        Hash id = view.roster().cluster();
        List<Confirmation> signatures = new ArrayList<>();
        for (int hub : seldom() ? List.copyOf(stolen) : quorum.hubs()) {
          if (stolen.contains(hub)) {
            signatures.addAll(MemorySigners.sign(id, List.of(hub), digest));
          } else if (honestSign) {
            signatures.addAll(MemorySigners.sign(id, List.of(hub), honestDigest));
          }
        }
        var forged =
            new ShortProof(
                null,
                new ShortWitnesses(witnesses(shown, now, view, anchor), anchor),
                claim,
                honest.frontier(),
                ShortReads.of(queries, answers),
                signatures);
        return new ShortReply(
            cluster.hub.prove(ReadOptions.RECENT),
            new ShortReply.Proved(
                ShortProof.fromBytes(forged.toBytes()),
                MemorySigners.rosterPast(request.roster(), view.rosterLog(), id),
                null));
      }

      /** A roster that goes on, under its own signature, to leave only itself in service. */
      private MemoryHub.View withOwnHubs(MemoryHub.View view) {
        List<Integer> others = view.roster().quorum().hubs().stream().skip(1).toList();
        FieldRecord change =
            new RosterChange.ChangeHubs(List.of(), others, 0, 0, false).toRecord(0);
        WholeLog log =
            WholeLog.empty(UnitId.ROSTER, MemoryCluster.key("h0"))
                .plus(view.rosterLog().records())
                .plus(List.of(change));
        return new MemoryHub.View(log, view.roster().apply(change), view.branches());
      }

      private Anchor anchor(Past shown, Past now, MemoryHub.View view) {
        List<Hash> challenge = now.anchor.nonceParts();
        return switch (random.nextInt(8)) {
          case 0 -> shown.anchor;
          case 1 -> new Anchor(challenge, shown.anchor.chain());
          case 2, 3, 4 -> now.anchor;
          default -> MemorySigners.anchor(view, challenge.getFirst(), cluster.nowMillis());
        };
      }

      private List<Witness> witnesses(Past shown, Past now, MemoryHub.View view, Anchor anchor) {
        List<Witness> honest = (random.nextBoolean() ? now : shown).witnesses;
        List<Witness> all = new ArrayList<>();
        for (int hub : view.roster().quorum().hubs()) {
          if (stolen.contains(hub)) {
            all.add(MemorySigners.witness(hub, view, anchor, cluster.nowMillis()));
          } else {
            honest.stream().filter(one -> one.inventory().hub() == hub).forEach(all::add);
          }
        }
        return all;
      }

      private ShortClaim altered(ShortClaim claim, MemoryHub.View view, Anchor anchor) {
        ShortFacts facts = claim.facts();
        return new ShortClaim(
            claim.stateRoot(),
            0,
            0,
            claim.names(),
            new ShortFacts(
                0,
                0,
                0,
                anchor.nonce(),
                view.roster().entry(),
                facts.hubs(),
                facts.sizes(),
                List.of(),
                facts.logs()));
      }

      @Override
      public Reading query(Question question, ReadOptions options) throws IOException {
        throw new IOException("It gives no full proof.");
      }

      @Override
      public Reading prove(ReadOptions options) {
        throw new UnsupportedOperationException();
      }

      @Override
      public ConfirmationReply confirm(ProofFile file, Duration wait, boolean withNewest) {
        throw new UnsupportedOperationException();
      }

      @Override
      public List<ShownRecord> records(Hash proof, List<ShownRecord.Sought> asked) {
        throw new UnsupportedOperationException();
      }

      @Override
      public List<String> allKinds(ReadOptions options) {
        throw new UnsupportedOperationException();
      }

      @Override
      public RecentIntake intake(Duration within) {
        throw new UnsupportedOperationException();
      }

      @Override
      public void ping() {}
    }
  }
}
