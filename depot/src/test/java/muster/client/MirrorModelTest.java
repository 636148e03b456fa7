package muster.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import muster.api.ClusterToken;
import muster.api.Finding;
import muster.api.TokenGrant;
import muster.api.mirror.BytePatch;
import muster.api.mirror.MirrorRequest;
import muster.api.mirror.MirrorScope;
import muster.api.print.ResultJson;
import muster.client.outbox.KeptLog;
import muster.client.read.KeyDoubt;
import muster.client.read.Names;
import muster.client.read.ShortReply;
import muster.client.read.ShortRequest;
import muster.depot.mirror.Edition;
import muster.depot.mirror.Mirror;
import muster.depot.mirror.MirrorAnswer;
import muster.depot.mirror.MirrorReader;
import muster.depot.mirror.MirrorSettings;
import muster.proof.check.ShortVerdict;
import muster.proof.check.Trust;
import muster.proof.codec.Bytes;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.file.Answers;
import muster.proof.file.ShortProof;
import muster.proof.file.ShortReads;
import muster.proof.log.FieldRecord;
import muster.proof.log.RecordId;
import muster.proof.merge.Answer;
import muster.proof.merge.Keys;
import muster.proof.merge.Page;
import muster.proof.merge.Query;
import muster.proof.merge.QueryVersion;
import muster.proof.merge.Result;
import muster.proof.merge.Series;
import muster.proof.roster.RosterChange;
import muster.proof.roster.UnitInfo;
import muster.testkit.MemoryDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Whatever {@code b} hubs, the network and the disk do, a mirror's answer is byte for byte the
 * merge's at its frontier, and that frontier has all that was saved before its time.
 */
class MirrorModelTest {
  private static final int FIRST_SEED = Integer.getInteger("muster.firstSeed", 0);
  private static final int SEEDS = Integer.getInteger("muster.seeds", 30);
  private static final int STEPS = 14;
  private static final MirrorScope SCOPE = MirrorScope.parse(List.of("road:R", "supply"));
  private static final List<Keys> ASKED =
      List.of(
          Keys.one("road", "R12"),
          Keys.one("road", "R7"),
          Keys.one("road", "r12"),
          Keys.all("road"),
          Keys.prefix("road", "R1"),
          Keys.one("supply", "water"),
          Keys.all("supply"),
          Keys.all("casualty"));

  @TempDir private Path temp;

  private final Set<String> reached = new TreeSet<>();

  @Test
  void everyAnswerIsTheMergesAndNoneGoesBack() throws IOException {
    for (int seed = FIRST_SEED; seed < FIRST_SEED + SEEDS; seed++) {
      Depot depot = new Depot(seed);
      for (int step = 0; step < STEPS; step++) {
        depot.drawEvent();
        depot.renew();
        depot.check("seed " + seed + ", step " + step);
      }
    }
    assertThat(String.join("\n", reached))
        .contains(
            "answers other questions",
            "leaves out an answer",
            "follow the challenge",
            "lacks records of")
        .contains(
            "older than the mirror", "does not go on", "a forger's was true", "the disk failed")
        .contains("a doubt", "unmerged", "cannot tell", "ciphertext", "token", "a patch");
  }

  @Test
  void hubsWhoseClocksWereFastDoNotFreezeIt() throws IOException {
    Depot depot = new Depot(0);
    depot.cluster.pass(86_400_000);
    Edition ahead = depot.renewHonestly();
    depot.cluster.pass(-86_400_000);
    assertThatThrownBy(depot::renewHonestly).hasMessageContaining("older than the mirror");

    depot.unit.save(ForgedStory.WATER);

    assertThat(depot.renewHonestly().asOfMillis()).isLessThan(ahead.asOfMillis());
  }

  @Test
  void norDoHubsWhoseClocksAreSlow() throws IOException {
    Depot depot = new Depot(0);
    Edition first = depot.renewHonestly();
    depot.unit.save(ForgedStory.WATER);
    depot.witnessesSlowMillis = 3 * 86_400_000L;

    assertThat(depot.renewHonestly().asOfMillis()).isLessThan(first.asOfMillis());
  }

  @Test
  void norDoesAnUnsavedRecordThatIsLostForGood() throws IOException {
    Depot depot = new Depot(0);
    MemoryUnit drowned = depot.cluster.enrol("drowned");
    drowned.queue(ForgedStory.WATER);
    depot.renewAt(depot.cluster.hub.view().with(drowned.log()));
    depot.cluster.pass(86_400_000);
    depot.unit.save(ForgedStory.OPEN.replace("R12", "R99").replace("open", "closed"));

    assertThat(depot.renewHonestly().lists(Keys.one("road", "R99"))).isTrue();
  }

  @Test
  void whatItsUnitHasSinceWithdrawnIsNamed() throws IOException {
    OverrideStory story = new OverrideStory(temp, 0);
    String road = "{'kind':'road','key':'%s','op':'set','value':'open'%s}";
    RecordId wrong = story.desk.save(road.formatted("north/R1", ""));
    story.renewMirror();
    RecordId right = story.desk.queue(road.formatted("R21", ",'supersedes':['" + wrong + "']"));
    RecordId alike = story.desk.queue(road.formatted("North/r1", ""));
    story.desk.queue(
        "{'kind':'secret','key':'S','op':'log','value':1,'supersedes':['" + alike + "']}");

    MirrorAnswer answer =
        new MirrorReader(Mirror.of(story.desk.folder()), KeptLog.of(story.desk.outbox()))
            .read(OverrideStory.ROAD, story.desk.folder(), Instant.EPOCH);

    assertThat(answer.unmerged().stream().map(one -> one.path("record_id").asText()))
        .containsExactly(right.text(), alike.text());
    assertThat(answer.withdrawn()).containsExactly(wrong.text(), alike.text());
    assertThat(answer.reading().reasons()).anyMatch(reason -> reason.contains("WITHDRAWN"));
  }

  @Test
  void oneThatCannotBeReadIsUnknownUntilARenewalMendsIt() throws IOException {
    Depot depot = new Depot(0);
    depot.renewHonestly();
    depot.open(depot.disk.afterPowerCut());
    depot.disk.spoil("mirror.proof", 0);
    Keys road = Keys.one("road", "R12");
    assertThat(depot.mirror.editionOn(road, depot.cluster.roster()))
        .isInstanceOf(Finding.Unknown.class);

    depot.renewHonestly();

    assertThat(depot.mirror.editionOn(road, depot.cluster.roster()))
        .isInstanceOf(Finding.Found.class);
  }

  @Test
  void oneFailedCallOfTheDiskLetsNoOlderEditionIn() throws IOException {
    for (int call = 0; call < 16; call++) {
      Depot depot = new Depot(0);
      Mirror.Fetched late = depot.fetchAt(depot.cluster.hub.view());
      depot.unit.save(ForgedStory.WATER);
      Hash newest = depot.renewHonestly().proof().stateRoot();
      depot.disk.failCall(depot.disk.calls() + call);
      try {
        assertThat(depot.mirror.install(late)).isFalse();
      } catch (IOException _) {
        // That refuses it too.
      }
      depot.open(depot.disk.afterPowerCut());
      assertThat(depot.mirror.edition().proof().stateRoot()).isEqualTo(newest);
    }
  }

  private final class Depot {
    private final ForgedStory story;
    private final MemoryCluster cluster;
    private final Random random;
    private final Map<Hash, MemoryHub.View> signedByHonestHubs = new HashMap<>();
    private final TokenGrant grant;
    private MemoryUnit unit;
    private MemoryUnit backup;
    private MemoryDisk disk;
    private Mirror mirror;
    private MirrorReader reader;
    private MemoryHub.View shown;
    private MemoryHub.View savedWhenShown;
    private long shownMillis;
    private long promisedMillis;
    private long witnessesSlowMillis;
    private final List<Mirror.Fetched> checked = new ArrayList<>();

    Depot(int seed) throws IOException {
      story = new ForgedStory(temp, seed);
      cluster = story.cluster;
      random = story.random;
      unit = story.desk;
      unit.knowOnly(story.knownAtDesk);
      backup = unit.backup();
      grant =
          new TokenGrant(
              "depot",
              MemoryCluster.key("token").verifyingKey(),
              0,
              TokenGrant.Use.READ,
              List.of("road", "supply"),
              null);
      open(new MemoryDisk(seed));
      String token =
          ClusterToken.sign(grant, cluster.roster().cluster(), MemoryCluster.key("authority"))
              .text();
      mirror.configure(new MirrorSettings("hub", SCOPE.texts(), 60_000, token));
    }

    private void open(MemoryDisk found) {
      disk = found;
      mirror =
          new Mirror(
              disk,
              cluster.roster().cluster(),
              () -> () -> {},
              () -> Instant.ofEpochMilli(cluster.peekMillis()));
      long id = unit.log().unit();
      reader =
          new MirrorReader(
              mirror,
              random.nextBoolean()
                  ? KeptLog.of(unit.outbox())
                  : KeptLog.on(unit.folder().disk(), id));
    }

    void drawEvent() throws IOException {
      cluster.pass(60_000);
      switch (random.nextInt(12)) {
        case 0, 1, 2 ->
            unit.queue(
                story.any(
                    List.of(
                        ForgedStory.OPEN,
                        ForgedStory.WATER,
                        ForgedStory.OPEN.replace("R12", "X1"))));
        case 3 -> unit.flush();
        case 4 -> backup = unit.backup();
        case 5 -> {
          unit.save(ForgedStory.WATER);
          unit = backup.backup();
          unit.queue(ForgedStory.OPEN);
          unit.knowOnly(story.knownAtDesk);
          open(disk.afterPowerCut());
        }
        case 6 -> unit.knowOnly(cluster.roster());
        case 7 -> {
          if (story.seldom()) {
            cluster.change(new RosterChange.RevokeTokens(List.of(grant.id()), 0));
          }
        }
        default -> story.goOn();
      }
      story.notePast();
    }

    void renew() throws IOException {
      story.pasts.forEach(
          past -> signedByHonestHubs.put(past.view().frontier().root(), past.view()));
      boolean lies = random.nextInt(5) < 3;
      for (int tries = lies ? 4 : 1; tries > 0; tries--) {
        try {
          Mirror.Fetched next =
              mirror.fetch(
                  SCOPE,
                  unit.folder(),
                  (request, check) -> check.apply(lies ? lie(request) : truth(request)));
          assertIncludes(
              signedByHonestHubs.get(next.edition().proof().stateRoot()),
              cluster.hub.view(),
              "when it asked");
          reached.add(lies ? "a forger's was true" : "");
          install(next);
        } catch (MalformedException e) {
          reached.add(e.getMessage());
          // Only a record that is not saved can keep an honest hub's edition out.
          assertThat(lies || e.getMessage().contains("lacks records of"))
              .as(e.getMessage())
              .isTrue();
        }
      }
    }

    Edition renewHonestly() throws IOException {
      return renewAt(cluster.hub.view());
    }

    Edition renewAt(MemoryHub.View view) throws IOException {
      Mirror.Fetched next = fetchAt(view);
      assertThat(mirror.install(next)).isTrue();
      return next.edition();
    }

    Mirror.Fetched fetchAt(MemoryHub.View view) throws IOException {
      return mirror.fetch(
          SCOPE,
          unit.folder(),
          (request, check) ->
              check.apply(
                  patch(
                      request,
                      honest(request, view, request.challenge(), questions(SCOPE, view)))));
    }

    /** Another program's renewal may end after a later one. */
    private void install(Mirror.Fetched fetched) throws IOException {
      checked.add(fetched);
      Mirror.Fetched next = story.seldom() ? story.any(checked) : fetched;
      boolean fails = story.seldom();
      if (fails && random.nextBoolean()) {
        disk.failCall(disk.calls() + random.nextInt(16));
      } else if (fails) {
        disk.dieAtCall(disk.calls() + random.nextInt(16));
      }
      try {
        mirror.install(next);
      } catch (IOException _) {
        reached.add("the disk failed");
      }
      if (fails) {
        open(disk.afterPowerCut());
      }
    }

    /** Its signers may hold a record that is not saved. */
    private byte[] truth(MirrorRequest request) throws IOException {
      MemoryHub.View view = cluster.hub.view();
      if (story.seldom()) {
        MemoryUnit team = story.any(story.teams);
        team.queue(ForgedStory.WATER);
        view = view.with(team.log());
      }
      return patch(request, honest(request, view, request.challenge(), questions(SCOPE, view)));
    }

    private byte[] lie(MirrorRequest request) {
      MemoryHub.View now = cluster.hub.view();
      MemoryHub.View old = story.any(story.pasts).view();
      ShortReply.Proved reply =
          switch (random.nextInt(7)) {
            case 0 -> honest(request, now, request.challenge(), easier(now));
            case 1 -> honest(request, old, Hash.random(random), questions(SCOPE, old));
            case 3 ->
                signedByLiars(
                    honest(request, now, request.challenge(), questions(SCOPE, now)), old);
            case 2 -> withSlowWitnesses(request, now);
            default ->
                story.new Forger()
                    .forged(
                        new ShortRequest(
                            List.of(), request.roster(), List.of(request.unit()), true, false),
                        view -> questions(SCOPE, view),
                        request.challenge());
          };
      byte[] patch = patch(request, reply);
      if (story.seldom()) {
        patch[random.nextInt(patch.length)] ^= (byte) (1 << random.nextInt(8));
      }
      return patch;
    }

    /** True witnesses, with old answers that only stolen keys have signed. */
    private ShortReply.Proved signedByLiars(ShortReply.Proved truth, MemoryHub.View old) {
      ShortProof proof = truth.proof();
      ShortReads reads = readsAt(SCOPE, old);
      Hash digest =
          proof.claim().digest(Hash.ZERO, Answers.hashing(reads.queries(), reads.answers()));
      List<Integer> liars =
          story.stolen.stream().filter(cluster.roster().quorum()::contains).toList();
      return new ShortReply.Proved(
          new ShortProof(
              proof.hubs(),
              proof.witnesses(),
              proof.claim(),
              proof.frontier(),
              reads,
              MemorySigners.sign(cluster.roster().cluster(), liars, digest)),
          truth.laterRoster(),
          null);
    }

    private ShortReply.Proved withSlowWitnesses(MirrorRequest request, MemoryHub.View now) {
      cluster.pass(-3_600_000);
      try {
        return honest(request, now, request.challenge(), questions(SCOPE, now));
      } finally {
        cluster.pass(3_600_000);
      }
    }

    /** Honest hubs sign the true answers to whatever a liar asks. */
    private List<Bytes> easier(MemoryHub.View view) {
      List<Bytes> all = new ArrayList<>(questions(SCOPE, view));
      switch (random.nextInt(3)) {
        case 0 -> all.remove(random.nextInt(all.size()));
        case 1 -> all.add(Bytes.of(new Query.Values(Keys.all("casualty"), Page.FIRST).encode()));
        default -> all = questions(MirrorScope.parse(List.of("road:R7", "supply")), view);
      }
      return all;
    }

    private ShortReply.Proved honest(
        MirrorRequest request, MemoryHub.View view, Hash challenge, List<Bytes> queries) {
      signedByHonestHubs.put(view.frontier().root(), view);
      long nowMillis = cluster.peekMillis();
      // An old view was current only in its own day.
      long thenMillis =
          story.pasts.stream()
              .filter(past -> !includes(view, past.view()))
              .mapToLong(past -> past.timeMillis() - 30_000)
              .min()
              .orElse(nowMillis);
      thenMillis -= witnessesSlowMillis;
      cluster.pass(thenMillis - nowMillis);
      ForgedStory.Past witnessed = story.witnessed(view, challenge);
      cluster.pass(nowMillis - thenMillis);
      return MemorySigners.edition(view, witnessed, queries, request);
    }

    private byte[] patch(MirrorRequest request, ShortReply.Proved reply) {
      MemoryHub.View held =
          request.held() == null ? null : signedByHonestHubs.get(request.held().stateRoot());
      byte[] base = held == null ? new byte[0] : readsAt(SCOPE, held).toBytes();
      byte[] patch = BytePatch.between(base, reply.toBytes());
      reached.add(
          patch.length < BytePatch.between(new byte[0], reply.toBytes()).length ? "a patch" : "");
      return patch;
    }

    void check(String when) throws IOException {
      Edition edition = mirror.edition();
      if (edition == null) {
        assertThat(shown).as(when).isNull();
        return;
      }
      ShortProof proof = edition.proof();
      MemoryHub.View view = signedByHonestHubs.get(proof.stateRoot());
      assertThat(view).as(when).isNotNull();
      assertThat(proof.reads()).as(when).isEqualTo(readsAt(SCOPE, view));
      // Slow clocks may date a newer edition earlier, but it keeps what every earlier time
      // promised.
      promisedMillis = Math.max(promisedMillis, edition.asOfMillis());
      story.pasts.stream()
          .filter(past -> past.timeMillis() < promisedMillis)
          .forEach(past -> assertIncludes(view, past.view(), when));
      if (shown == null || includes(shown, view)) {
        assertThat(edition.asOfMillis()).as(when).isGreaterThanOrEqualTo(shownMillis);
      }
      if (shown != null) {
        assertThat(view.roster().hasPrefix(shown.roster().entry())).as(when).isTrue();
        // MirrorLossTest checks what becomes of the unsaved records that it then goes on without.
        boolean hasWaited = edition.asOfMillis() - shownMillis >= 600_000;
        for (UnitInfo one : view.roster().units()) {
          long due =
              hasWaited
                  ? Math.min(
                      shown.frontier().sizeOf(one.id()), savedWhenShown.frontier().sizeOf(one.id()))
                  : shown.frontier().sizeOf(one.id());
          assertThat(one.revoked() || view.frontier().sizeOf(one.id()) >= due).as(when).isTrue();
        }
      }
      if (shown == null || !shown.frontier().root().equals(proof.stateRoot())) {
        savedWhenShown = cluster.hub.view();
      }
      shown = view;
      shownMillis = edition.asOfMillis();
      checkHoldsNoKey(view, when);
      for (Keys keys : ASKED) {
        if (grant.isRevokedIn(unit.folder().roster())) {
          assertThatThrownBy(() -> reader.read(keys, unit.folder(), Instant.EPOCH))
              .hasMessageContaining("revoked");
          reached.add("token");
        } else {
          checkAnswer(
              reader.read(keys, unit.folder(), Instant.EPOCH), keys, view, when + ", " + keys);
        }
      }
    }

    private void checkAnswer(MirrorAnswer answer, Keys keys, MemoryHub.View view, String when) {
      List<Result> rows =
          view.answer(new Query.Values(keys, Page.FIRST)).results().stream()
              .filter(row -> SCOPE.contains(row.series()))
              .toList();
      Names names = new Names(unit.folder().roster());
      assertThat(answer.reading().results())
          .as(when)
          .isEqualTo(new ResultJson(names, false).of(new Answer(rows, null)));
      assertThat(answer.reading().provisional() && answer.reading().evidence() == null)
          .as(when)
          .isTrue();
      assertThat(answer.unknown()).as(when).isEqualTo(rows.isEmpty());
      for (Result row : rows) {
        Keys key = Keys.one(keys.kind(), row.series().key());
        for (KeyDoubt doubt :
            KeyDoubt.in(view.answer(new Query.Doubts(key, Page.FIRST)), key, names)) {
          assertThat(answer.reading().doubts()).as(when).contains(doubt);
          reached.add("a doubt");
        }
      }
      if (!rows.isEmpty()) {
        ShortProof cut = ShortProof.fromBytes(answer.proof().toBytes());
        assertThat(
                ShortVerdict.of(cut, new Trust(cluster.roster().cluster(), null)).proof().answers())
            .as(when)
            .isNotEmpty()
            .isEqualTo(view.answers(cut.queries()));
      }
      if (answer.proof() != null) {
        assertThat(view.answers(answer.proof().queries()))
            .flatMap(bytes -> Answer.decode(bytes.toArray()).results())
            .filteredOn(row -> !(row instanceof Result.Doubt))
            .as(when + ": its proof shows no value that was not asked for")
            .allMatch(row -> keys.contains(row.series()) || keys.resembles(row.series()));
      }
      checkUnmerged(answer, keys, view, when);
    }

    private void checkUnmerged(MirrorAnswer answer, Keys keys, MemoryHub.View view, String when) {
      Set<RecordId> merged =
          view.branches().stream().flatMap(log -> log.ids().stream()).collect(Collectors.toSet());
      List<String> due = new ArrayList<>();
      for (RecordId id : unit.log().ids()) {
        Series series = Series.of(unit.log().records().get((int) id.position()));
        if (!merged.contains(id)
            && keys.contains(series)
            && SCOPE.contains(series)
            && unit.outbox().keptFrom(id.position()) == id.position()) {
          due.add(id.text());
          reached.add("unmerged");
        }
      }
      List<String> listed =
          answer.unmerged().stream().map(one -> one.path("record_id").asText()).toList();
      if (String.join(" ", answer.reading().reasons()).contains("cannot tell")) {
        assertThat(listed).as(when).containsAll(due);
        reached.add("cannot tell");
      } else {
        assertThat(listed).as(when).isEqualTo(due);
      }
    }

    private void checkHoldsNoKey(MemoryHub.View view, String when) throws IOException {
      StringBuilder stored = new StringBuilder();
      for (String name : disk.list()) {
        stored.append(HexFormat.of().formatHex(disk.readAll(name)));
      }
      for (FieldRecord record :
          view.branches().stream().flatMap(log -> log.records().stream()).toList()) {
        if (record.recordKey() != null) {
          assertThat(stored.indexOf(HexFormat.of().formatHex(record.recordKey().toArray())))
              .as(when)
              .isNegative();
          reached.add("ciphertext");
        }
      }
    }
  }

  private static ShortReads readsAt(MirrorScope scope, MemoryHub.View view) {
    return scope.answeredBy(QueryVersion.LATEST, query -> view.answers(List.of(query)).getFirst());
  }

  private static List<Bytes> questions(MirrorScope scope, MemoryHub.View view) {
    return readsAt(scope, view).queries();
  }

  private static void assertIncludes(MemoryHub.View view, MemoryHub.View saved, String when) {
    assertThat(view != null && includes(view, saved))
        .as("it has all that was saved, %s", when)
        .isTrue();
  }

  private static boolean includes(MemoryHub.View view, MemoryHub.View other) {
    return other.logs().stream()
        .allMatch(log -> view.logs().stream().anyMatch(held -> held.includes(log)));
  }
}
