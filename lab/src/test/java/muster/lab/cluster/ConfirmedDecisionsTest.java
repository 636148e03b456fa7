package muster.lab.cluster;

import static muster.lab.cluster.Typed.done;
import static muster.lab.cluster.Typed.muster;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import muster.api.ApiJson;
import muster.cli.cluster.ClusterFolder;
import muster.cli.cluster.FreePorts;
import muster.cli.shell.Exit;
import muster.client.decision.Decision;
import muster.client.decision.DecisionRecord;
import muster.client.decision.Dispatcher;
import muster.client.decision.Ruling;
import muster.client.decision.Terms;
import muster.client.read.ConfirmationReply;
import muster.client.read.HubClient;
import muster.client.read.Question;
import muster.client.read.ReadOptions;
import muster.client.read.Reading;
import muster.client.read.ShortReply;
import muster.client.unit.Unit;
import muster.client.unit.UnitOptions;
import muster.hub.Hub;
import muster.hub.HubFolder;
import muster.hub.HubOptions;
import muster.hub.HubParts;
import muster.hub.api.ApiListener;
import muster.hub.net.LinkHooks;
import muster.hub.net.Remote;
import muster.hub.read.Reads;
import muster.io.folder.ClusterPlan;
import muster.io.folder.NodeFolder;
import muster.lab.lie.Liar;
import muster.lab.lie.Lies;
import muster.lab.lie.LyingReads;
import muster.lab.scenario.LieMode;
import muster.proof.codec.Bytes;
import muster.proof.log.Details;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.RecordRole;
import muster.proof.merge.Answer;
import muster.proof.merge.Page;
import muster.proof.merge.Part;
import muster.proof.merge.Report;
import muster.proof.merge.Result;
import muster.protocol.wire.ConfirmMessage;
import muster.protocol.wire.Message;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Five real hubs, of which one may be down and one may lie. The dispatcher is u0, and asks h0. */
class ConfirmedDecisionsTest {
  private static final int HUBS = 5;
  private static final String ROAD = "{'kind':'road','key':'R12','op':'set','value':'%s'}";
  private static final String WATER = "{'kind':'supply','key':'water','op':'add','value':%s}";
  private static final String NOTE = "{'kind':'note','key':'n','op':'log','value':1}";
  private static final String OPEN = "--require=road:R12:=open";

  @TempDir Path temp;
  private ClusterFolder cluster;
  private final Hub[] hubs = new Hub[HUBS];
  private final Liar[] liars = new Liar[HUBS];

  /** Loses all that h0 sends of some logs, as a backlog that never ends would hold it up. */
  private Liar backlog;

  private volatile Set<Integer> mute = Set.of();
  private volatile boolean hidesNewest;
  private volatile long addsToNewest;
  private volatile boolean saysNoneIsDue;

  @BeforeEach
  void start() throws IOException {
    var addresses = ClusterPlan.loopback(HUBS, FreePorts.consecutive(HUBS));
    cluster = ClusterFolder.create(temp.resolve("c"), ClusterPlan.of(addresses, 3, 1, 1));
    for (int hub = 0; hub < HUBS; hub++) {
      HubFolder folder = HubFolder.open(cluster.hub(hub));
      liars[hub] = new Liar(folder.node().cluster(), folder.node().key());
      backlog = hub == 0 ? new Liar(folder.node().cluster(), folder.node().key()) : backlog;
      start(hub);
    }
    save(1, ROAD.formatted("open"), WATER.formatted(50));
    save(0, NOTE);
  }

  @AfterEach
  void stop() {
    Arrays.stream(hubs).forEach(Hub::close);
  }

  @Test
  void aGoAndAQuerysFileAreConfirmedAndVerifyOffline() throws IOException {
    JsonNode go = decide(Exit.DONE, OPEN, "--take=supply:water=20");
    assertThat(go.path("confirmed_by").valueStream().map(JsonNode::asText))
        .hasSize(1)
        .doesNotContain("h0");

    JsonNode audit = audit();
    assertThat(audit.path("confirmed_by")).hasSize(1);
    assertThat(audit.at("/decisions/0/confirmed_by")).isEqualTo(go.path("confirmed_by"));

    Path file = temp.resolve("one.proof");
    done("query", cluster.hub(0), "--kind=road", "--fresh=60s", "--one-hub", "-o", file);
    assertThat(done("verify", file, "--trust", cluster.trust()).out()).contains("one hub's word");
    Path past = temp.resolve("past.proof");
    done("query", cluster.hub(2), "--kind=road", "--at", file, "-o", past);
    assertThat(done("verify", past, "--trust", cluster.trust()).out()).contains("confirmed by");
  }

  @Test
  void readsDoNotGoBackFromOneThatIsToBeConfirmed() throws IOException {
    HubClient hub = HubClient.open(cluster.hub(0));
    ReadOptions fresh = ReadOptions.RECENT.withFresh(Duration.ofSeconds(60));
    FieldRecord note =
        FieldRecord.of("note", "n", Op.LOG, 0, "", List.of(), new byte[] {'1'}, new byte[0]);
    try (Unit gate = Unit.open(cluster.unit(2))) {
      for (int round = 1; round <= 5; round++) {
        // The more readers share a proof, the longer it is kept.
        for (int read = 0; read < 300; read++) {
          hub.prove(ReadOptions.RECENT);
        }
        gate.append(note);
        gate.flush(Duration.ofSeconds(60));
        for (ReadOptions options : List.of(fresh.withConfirmable(true), ReadOptions.RECENT)) {
          assertThat(hub.query(Question.ofUnit("u2", 0), options).results()).hasSize(round);
        }
      }
    }
  }

  @Test
  void oneLyingHubGetsNoGoAndNoConfirmedFile() throws IOException {
    save(1, ROAD.formatted("closed"));
    lie(0);

    for (String terms : List.of(OPEN, "--take=supply:water=500")) {
      JsonNode unmet = decide(Exit.FAILED, terms).at("/unmet/0");
      assertThat(unmet.path("what").asText()).isEqualTo(Decision.A_CONFIRMATION);
      assertThat(unmet.path("why").asText()).contains("OTHER ANSWERS");
    }
    Typed query =
        muster("query", cluster.hub(0), "--kind=road", "--fresh=60s", "-o", temp.resolve("f"));
    assertThat(query.exitCode()).isEqualTo(Exit.NOT_YET);
    assertThat(query.err()).contains("one hub's word");
    assertThat(decide(Exit.DONE, OPEN, "--one-hub").path("one_hub").asBoolean()).isTrue();
  }

  @Test
  void aDeadASilentAndALyingPeerCostOnlyTime() throws IOException {
    hubs[1].close();
    mute = Set.of(2);
    lie(3);

    assertThat(decide(Exit.DONE, OPEN).path("confirmed_by").toString()).isEqualTo("[\"h4\"]");
  }

  @Test
  void withNoConfirmationItIsANoGoUnlessOneHubWillDo() throws IOException {
    done("query", cluster.hub(0), "--kind=road", "--fresh=60s");
    mute = Set.of(1, 2, 3, 4);

    assertThat(decide(Exit.FAILED, OPEN, "--fresh=10s").at("/unmet/0/why").asText())
        .contains("did not in time", "--one-hub");
    decide(Exit.DONE, OPEN, "--one-hub");
    done("query", cluster.hub(0), "--kind=road", "--fresh=60s");
    mute = Set.of();
    assertThat(audit().path("decisions").findValuesAsText("one_hub"))
        .containsExactly("false", "true");
  }

  @Test
  void aGoWhoseConfirmationsAreStrippedIsInvalidEvenIfItsUnitSignsItAgain() throws IOException {
    Terms terms = Terms.parse("T", List.of("road:R12:=open"), List.of(), List.of(), null);
    NodeFolder desk = NodeFolder.open(cluster.unit(0));
    try (Unit unit = Unit.open(cluster.unit(0))) {
      Ruling bare =
          new Dispatcher(cluster.unit(0), unit)
              .decide(
                  terms.withOneHub(true),
                  () -> HubClient.open(cluster.hub(0)),
                  Duration.ofSeconds(60))
              .ruling();
      ObjectNode value = ApiJson.MAPPER.valueToTree(bare.decision());
      Decision claimed = ApiJson.MAPPER.convertValue(value.put("one_hub", false), Decision.class);
      Ruling forged =
          new Ruling(claimed, bare.timeMillis(), bare.grounds(), List.of(), List.of(), List.of());
      unit.append(DecisionRecord.of(forged, unit.folder().roster(), desk.key()));
    }

    Typed verdict = muster("verify", decisions(), "--trust", cluster.trust());
    assertThat(verdict.out()).startsWith("INVALID").contains("does not follow from its own proof");
  }

  @Test
  void aSumThatKeepsGrowingGivesAGo() throws Exception {
    AtomicBoolean writing = new AtomicBoolean(true);
    try (Unit gate = Unit.open(cluster.unit(2));
        ExecutorService writer = Executors.newSingleThreadExecutor()) {
      Future<?> written =
          writer.submit(() -> {
            while (writing.get()) {
              gate.append(
                  FieldRecord.of(
                      "supply",
                      "water",
                      Op.ADD,
                      System.currentTimeMillis(),
                      "",
                      List.of(),
                      new byte[] {'1'},
                      new byte[0]));
              Thread.sleep(5);
            }
            return null;
          });
      try {
        for (int truck = 0; truck < 4; truck++) {
          assertThat(decide(Exit.DONE, "--require=supply:water:>=50").path("confirmed_by"))
              .hasSize(1);
        }
      } finally {
        writing.set(false);
      }
      written.get();
    }
  }

  @Test
  void anotherUnitsBacklogHoldsUpNoGoThoughTheHubListsIt() throws IOException {
    holdUp(2, NOTE, WATER.formatted(100));
    assertThat(decide(Exit.DONE, OPEN, "--require=supply:water:>=50").path("confirmed_by"))
        .hasSize(1);

    // After a restart it lists all that it holds.
    hubs[0].close();
    start(0);
    assertThat(decide(Exit.DONE, OPEN).path("confirmed_by")).hasSize(1);
    done("query", cluster.hub(0), "--kind=road", "-o", temp.resolve("plain.proof"));
  }

  @Test
  void butAClosureInItStopsOneAndItsDeliveryGivesNone() throws IOException {
    holdUp(2, ROAD.formatted("closed"), WATER.formatted(100));

    assertThat(decide(Exit.FAILED, OPEN).at("/unmet/0/why").asText()).contains("closed");
    assertThat(
            decide(Exit.FAILED, "--take=supply:water=150", "--fresh=10s")
                .at("/unmet/0/why")
                .asText())
        .contains("not saved");
  }

  @Test
  void theDispatchersOwnRecordsCountBehindABacklog() throws IOException {
    save(0, ROAD.formatted("closed"));
    holdUp(
        0,
        NOTE,
        WATER.formatted("100,'id':'waybill-7'"),
        WATER.formatted(10),
        ROAD.formatted("open"));

    JsonNode go = decide(Exit.NOT_YET, OPEN, "--take=supply:water=155", "--wait=0");
    assertThat(go.path("verdict").asText()).isEqualTo(Decision.GO);
    assertThat(go.path("confirmed_by")).hasSize(1);
    assertThat(
            decide(Exit.FAILED, "--ref=U", "--take=supply:water=6", "--wait=0")
                .at("/unmet/0/why")
                .asText())
        .isEqualTo("there are only 5");

    backlog.tell(Lies.NONE);
    assertThat(audit().path("decisions").findValuesAsText("verdict"))
        .containsExactly("go", "no-go");
  }

  @Test
  void butNotADeliveryThatAnotherUnitHasEnteredWhateverTheHubSays() throws IOException {
    String delivery = WATER.formatted("100,'id':'waybill-7'");
    save(1, delivery);
    holdUp(0, delivery);

    decide(Exit.FAILED, "--take=supply:water=250", "--wait=0", "--fresh=10s");
  }

  @Test
  void norOneWhoseWaybillItSpeltOtherwise() throws IOException {
    save(1, WATER.formatted("100,'name':'WB-7'"));
    holdUp(0, WATER.formatted("100,'name':'wb-7'"));
    hidesNewest = true;

    decide(Exit.FAILED, "--take=supply:water=150", "--wait=0", "--fresh=5s");
  }

  @Test
  void norATakeThatACountMayHaveSeen() throws IOException {
    holdUp(0, NOTE);
    decide(Exit.NOT_YET, "--take=supply:water=20", "--wait=0");
    count(1);
    hidesNewest = true;

    requireCrossedCount("--take=supply:water=5");
  }

  @Test
  void norAnAdditionThatACountPastTheFirstPageMayHaveSeen() throws IOException {
    save(1, Collections.nCopies(Page.MAX_LIMIT, WATER.formatted(0)).toArray(String[]::new));
    holdUp(0, WATER.formatted(100));
    decide(Exit.NOT_YET, "--require=supply:water:>=150", "--wait=0");
    count(1);
    hidesNewest = true;

    requireCrossedCount("--take=supply:water=100");
  }

  @Test
  void norATakeByAFastClockThatACountCovers() throws IOException {
    holdUpATakeByAFastClock();
    count(0);
    save(1, WATER.formatted(1));
    addsToNewest = -20;

    decide(Exit.FAILED, "--require=supply:water:<=90", "--wait=0", "--fresh=5s");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norOneThatAnEarlierCountIncludes(boolean byRequestId) throws IOException {
    Report take = holdUpATakeByAFastClock();
    count(1, "--includes=" + (byRequestId ? take.requestId() : take.id().text()));
    count(1);
    addsToNewest = -20;

    decide(Exit.FAILED, "--require=supply:water:<=90", "--wait=0", "--fresh=5s");
  }

  @Test
  void norSuchAnAdditionOnALongKey() throws IOException {
    save(1, Collections.nCopies(Page.MAX_LIMIT, WATER.formatted(0)).toArray(String[]::new));
    holdUp(0, WATER.formatted("100,'time':'2090-01-01'"));
    count(0);
    save(1, WATER.formatted(1));
    addsToNewest = 100;

    decide(Exit.FAILED, "--take=supply:water=200", "--wait=0", "--fresh=5s");
  }

  @Test
  void butAnAdditionCountsOnALongKeyThatAnotherUnitHasReportedOnSince() throws IOException {
    save(1, Collections.nCopies(Page.MAX_LIMIT, WATER.formatted(0)).toArray(String[]::new));
    count(1);
    holdUp(0, WATER.formatted(100));
    save(1, WATER.formatted(1));

    decide(Exit.NOT_YET, "--take=supply:water=201", "--wait=0");
  }

  @Test
  void butATakeCountsBehindABacklogAfterACountAndBeforeADelivery() throws IOException {
    count(1);
    holdUp(0, NOTE);
    decide(Exit.NOT_YET, "--take=supply:water=20", "--wait=0");
    decide(Exit.NOT_YET, "--ref=U", "--take=supply:water=20", "--wait=0");
    save(1, WATER.formatted(1));

    decide(Exit.NOT_YET, "--ref=V", "--take=supply:water=61", "--wait=0");
  }

  @Test
  void aHubCannotPassItsOwnWordForAConfirmedFile() {
    saysNoneIsDue = true;

    Typed query =
        muster("query", cluster.hub(0), "--kind=road", "--fresh=60s", "-o", temp.resolve("f"));
    assertThat(query.exitCode()).isEqualTo(Exit.NOT_YET);
    assertThat(query.err()).contains("one hub's word");
  }

  private void count(int hub, String... options) {
    List<Object> words =
        new ArrayList<>(List.of("count", cluster.unit(1), "--hub", cluster.hub(hub)));
    words.addAll(
        List.of("--kind=supply", "--key=water", "--value=100", "--fresh=60s", "--wait=60s"));
    words.addAll(List.of(options));
    done(words.toArray());
  }

  private Report holdUpATakeByAFastClock() throws IOException {
    holdUp(0, NOTE);
    try (Unit desk = Unit.open(cluster.unit(0), UnitOptions.defaults().withHubs(List.of(0)))) {
      desk.append(
          FieldRecord.of(
              "supply",
              "water",
              Op.ADD,
              System.currentTimeMillis() + Duration.ofHours(1).toMillis(),
              "take:1:1",
              List.of(),
              new byte[] {'-', '2', '0'},
              new byte[0],
              Details.NONE.withRole(RecordRole.TAKE)));
    }
    awaitAtFirstHub(0);
    Reading last =
        HubClient.open(cluster.hub(0))
            .query(
                Question.lastOfUnit("u0", 1), ReadOptions.RECENT.withFresh(Duration.ofSeconds(60)));
    return (Report) last.evidence().decoded().results().getFirst();
  }

  private void requireCrossedCount(String terms) throws IOException {
    JsonNode unmet = decide(Exit.FAILED, "--ref=U", terms, "--wait=0").path("unmet");
    assertThat(unmet.toString()).contains("came in after a count");
  }

  /** Reads whose replies to a request for confirmations are bent as the test says. */
  private Reads withBentConfirmations(Reads reads) {
    InvocationHandler bend =
        (_, method, arguments) -> {
          try {
            Object result = method.invoke(reads, arguments);
            if (result instanceof ShortReply(Reading label, ShortReply.Proved proved)) {
              List<Bytes> newest =
                  hidesNewest || proved.newest() == null
                      ? null
                      : proved.newest().stream()
                          .map(
                              one -> addsToNewest == 0 ? one : Bytes.of(withBentSum(one.toArray())))
                          .toList();
              return new ShortReply(
                  label, new ShortReply.Proved(proved.proof(), proved.laterRoster(), newest));
            }
            if (result instanceof ConfirmationReply reply && hidesNewest) {
              return new ConfirmationReply(
                  reply.signatures(), reply.reason(), reply.due(), reply.disputed(), null);
            }
            if (result instanceof ConfirmationReply reply
                && addsToNewest != 0
                && reply.newest() != null) {
              List<byte[]> bent = reply.newest().stream().map(this::withBentSum).toList();
              return new ConfirmationReply(
                  reply.signatures(), reply.reason(), reply.due(), reply.disputed(), bent);
            }
            return result instanceof ConfirmationReply && saysNoneIsDue
                ? new ConfirmationReply(List.of(), null, false, false, null)
                : result;
          } catch (InvocationTargetException e) {
            throw e.getCause();
          }
        };
    return (Reads)
        Proxy.newProxyInstance(Reads.class.getClassLoader(), new Class<?>[] {Reads.class}, bend);
  }

  private byte[] withBentSum(byte[] answer) {
    List<Result> rows = Answer.decode(answer).results();
    if (rows.isEmpty() || !(rows.getFirst() instanceof Result.Sum sum)) {
      return answer;
    }
    List<Part> parts = new ArrayList<>(sum.parts());
    parts.set(
        0,
        parts
            .getFirst()
            .plus(new Part(parts.getFirst().unit(), BigInteger.valueOf(addsToNewest), 1, 0, 0)));
    return new Answer(List.of(new Result.Sum(sum.series(), parts)), null).encode();
  }

  private void start(int hub) throws IOException {
    HubFolder folder = HubFolder.open(cluster.hub(hub));
    LinkHooks links =
        new LinkHooks() {
          @Override
          public @Nullable Message outgoing(Remote remote, Message message) {
            if (message instanceof ConfirmMessage && mute.contains(hub)) {
              return null;
            }
            return hub == 0 ? backlog.outgoing(message) : message;
          }
        };
    hubs[hub] =
        Hub.start(
            folder,
            new HubOptions(false, null, ApiListener.loopback(0)),
            HubParts.real(folder)
                .withLinks(links)
                .withNode(liars[hub]::around)
                .withReads(reads -> withBentConfirmations(new LyingReads(reads, liars[hub]))));
  }

  private void lie(int hub) {
    liars[hub].tell(new Lies(Set.of(LieMode.WRONG_ANSWER), Set.of()));
  }

  private void save(int unit, String... lines) throws IOException {
    done("append", cluster.unit(unit), input(lines), "--wait=60s");
  }

  /** Returns once h0, and no other hub, holds these records. */
  private void holdUp(int unit, String... lines) throws IOException {
    done("flush", cluster.unit(unit), "--wait=60s");
    backlog.tell(new Lies(Set.of(LieMode.OMIT), Set.of(unit + 1)));
    muster("append", cluster.unit(unit), input(lines), "--via=h0", "--wait=0");
    awaitAtFirstHub(unit);
  }

  private void awaitAtFirstHub(int unit) throws IOException {
    try (Unit open = Unit.open(cluster.unit(unit), UnitOptions.defaults().withHubs(List.of(0)))) {
      ReadOptions all =
          ReadOptions.RECENT
              .withFresh(Duration.ofSeconds(60))
              .covering("u" + unit, open.end().size());
      assertThat(HubClient.open(cluster.hub(0)).prove(all).complete()).isTrue();
    }
  }

  private Path input(String... lines) throws IOException {
    return Files.writeString(temp.resolve("input"), String.join("\n", lines).replace('\'', '"'));
  }

  /** A later option takes the place of one of these. */
  private JsonNode decide(int exitCode, String... options) throws IOException {
    Map<String, String> defaults = new HashMap<>();
    Stream.of("--ref=T", "--fresh=60s", "--wait=60s", "--via=h0")
        .forEach(option -> defaults.put(option.substring(0, option.indexOf('=')), option));
    Stream.of(options).forEach(option -> defaults.keySet().removeIf(option::startsWith));
    List<Object> words =
        new ArrayList<>(List.of("decide", cluster.unit(0), "--hub", cluster.hub(0), "--json"));
    words.addAll(defaults.values());
    words.addAll(List.of(options));
    Typed typed = muster(words.toArray());
    assertThat(typed.exitCode()).as(typed.toString()).isEqualTo(exitCode);
    return typed.json();
  }

  private Path decisions() {
    done("flush", cluster.unit(0), "--wait=60s");
    Path file = temp.resolve("decisions.proof");
    done("query", cluster.hub(4), "--kind=decision", "--fresh=60s", "-o", file);
    return file;
  }

  private JsonNode audit() throws IOException {
    return done(
            "verify",
            decisions(),
            "--trust",
            cluster.trust(),
            "--audit",
            cluster.hub(4),
            "--full",
            "--json")
        .json();
  }
}
