package muster.cli.read;

import static java.nio.charset.StandardCharsets.UTF_8;
import static muster.cli.read.RunningCluster.muster;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import muster.cli.read.RunningCluster.Ran;
import muster.client.decision.Decision;
import muster.client.decision.Dispatcher;
import muster.client.decision.OwnLog;
import muster.client.decision.Terms;
import muster.client.outbox.Lineage;
import muster.client.outbox.Outbox;
import muster.client.unit.Unit;
import muster.client.unit.UnitFolder;
import muster.hub.Hub;
import muster.hub.HubFolder;
import muster.hub.HubOptions;
import muster.hub.HubParts;
import muster.hub.api.ApiListener;
import muster.proof.crypto.Hash;
import muster.proof.log.Details;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.RecordRole;
import muster.protocol.Moment;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Decisions and resolutions of a unit whose own records are queued, restored or forked. */
class OwnRecordsTest {
  private static final String ROAD = "{'kind':'road','key':'%s','op':'set','value':'%s'}";
  private static final String WATER = "{'kind':'supply','key':'water','op':'add','value':%s}";
  private static final String OPEN = "--require=road:R12:=open";
  private static final String TAKE = "--take=supply:water=100";

  /** The only hub that the unit may then write to is down. */
  private static final String STUCK = "--via=h2 --wait=0";

  @TempDir Path temp;
  private RunningCluster cluster;
  private Path desk;

  @BeforeEach
  void start() throws IOException {
    cluster = new RunningCluster(temp);
    cluster.hub(2).close();
    desk = cluster.folder.unit(0);
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void aQueuedClosureStopsAGoAndAQueuedNoteDoesNot() throws IOException {
    cluster.save(0, ROAD.formatted("R12", "open"));
    queue(ROAD.formatted("R13", "closed"));
    assertThat(verdict(decide("T1", "60s", OPEN, STUCK))).isEqualTo("go");

    queue(ROAD.formatted("R12", "closed"));
    assertThat(verdict(decide("T2", "2s", OPEN, STUCK))).isEqualTo("no-go");
    assertThat(decide("T3", "60s", OPEN).exitedWith(1).out()).contains("says \\\"closed");
  }

  @Test
  void aQueuedWithdrawalStopsAGoOnlyIfItWithdrawsWhatWasRead() throws IOException {
    cluster.save(0, ROAD.formatted("R12", "open"), ROAD.formatted("R13", "open"));
    String report = seen("road", "R13").substring("--seen=".length());
    queue("{'kind':'note','key':'n','op':'log','value':1,'supersedes':['" + report + "']}");

    assertThat(verdict(decide("T1", "60s", OPEN, STUCK))).isEqualTo("go");
    assertThat(decide("T2", "2s", "--require=road:R13:=open", STUCK).exitedWith(1).out())
        .contains("no-go");
    resolve("road", "R12", "\"slow\"", STUCK).exitedWith(3);
  }

  @Test
  void aLongerBranchDoesNotStandInForQueuedTakes() throws IOException {
    cluster.save(0, WATER.formatted(100));
    Path backup = copy(desk);
    cluster.save(0, Collections.nCopies(9, ROAD.formatted("R1", "open")).toArray(String[]::new));
    desk = backup;

    assertThat(verdict(decide("T1", "60s", TAKE, STUCK))).isEqualTo("go");
    assertThat(verdict(decide("T2", "4s", TAKE, STUCK))).isEqualTo("no-go");
    assertThat(decide("T3", "60s", TAKE).exitedWith(1).out()).contains("there are only 0");
  }

  @Test
  void aRefTakesOnceWhateverIsRestoredAndARetryIsNeverANoGo() throws IOException {
    cluster.save(1, WATER.formatted(150));
    Path backup = copy(desk);
    decide("T1", "60s", TAKE).exitedWith(0);
    assertThat(decide("T1", "60s", TAKE).exitedWith(2).err()).contains("already gone ahead");

    desk = backup;
    assertThat(decide("T1", "60s", TAKE).exitedWith(2).err()).contains("already gone ahead");
    List<Object> withNoLink = List.of("decide", desk, "--ref=T1", TAKE, "--override=no hub");
    assertThat(run(withNoLink, STUCK).exitedWith(2).err()).contains("already gone ahead");
    assertThat(water().at("/results/0/value").asInt()).isEqualTo(50);
  }

  @Test
  void norInAnOverrideThatReadsNoHubIfTheUnitHasALink() throws IOException {
    cluster.save(1, WATER.formatted(150));
    Path backup = copy(desk);
    decide("T1", "60s", TAKE).exitedWith(0);

    assertThat(muster("decide", backup, "--ref=T1", TAKE, "--override=urgent").exitedWith(2).err())
        .contains("already gone ahead");
  }

  @Test
  void norWithNoLinkOnceTheRestoredUnitIsFlushed() throws IOException {
    cluster.save(1, WATER.formatted(150));
    Path backup = copy(desk);
    decide("T1", "60s", TAKE).exitedWith(0);
    muster("flush", backup, "--wait=60s").exitedWith(0);

    List<Object> withNoLink = List.of("decide", backup, "--ref=t1", TAKE, "--override=no hub");

    assertThat(run(withNoLink, STUCK).exitedWith(2).err()).contains("already gone ahead");
  }

  @Test
  void norWithATokenThatMayNotReadDecisions() throws IOException {
    cluster.save(1, WATER.formatted(500));
    Path access = temp.resolve("access.json");
    muster("token", "add", hub(), "--name=desk", "--kind=supply", "-o", access).exitedWith(0);
    Path backup = copy(desk);
    Object[] terms = {"--hub", access, "--ref=T", "--fresh=60s", "--wait=60s", TAKE};

    for (Path unit : List.of(desk, backup)) {
      muster(Stream.concat(Stream.of("decide", unit), Stream.of(terms)).toArray())
          .exitedWith(unit.equals(desk) ? 0 : 2);
    }
  }

  @Test
  void norFromAnotherKindThatSuchATokenMayRead() throws IOException {
    cluster.save(1, WATER.formatted(500), "{'kind':'fuel','key':'diesel','op':'add','value':90}");
    Path access = temp.resolve("access.json");
    muster("token", "add", hub(), "--name=desk", "--kind=supply", "--kind=fuel", "-o", access)
        .exitedWith(0);
    Path backup = copy(desk);
    String diesel = "--take=fuel:diesel=9";

    muster("decide", desk, "--hub", access, "--ref=T", "--fresh=60s", "--wait=60s", TAKE)
        .exitedWith(0);
    muster("decide", backup, "--hub", access, "--ref=T", "--fresh=60s", diesel).exitedWith(2);
    muster("decide", backup, "--hub", access, "--ref=U", "--fresh=60s", "--wait=60s", diesel)
        .exitedWith(0);
  }

  @Test
  void afterATakeFromAKindThatSuchATokenMayNotReadBothSumsAreRightAndTheRefIsInDoubt()
      throws IOException {
    cluster.save(1, WATER.formatted(500), "{'kind':'fuel','key':'diesel','op':'add','value':90}");
    Path access = temp.resolve("access.json");
    muster("token", "add", hub(), "--name=desk", "--kind=supply", "-o", access).exitedWith(0);
    Path backup = copy(desk);
    decide("T", "60s", "--take=fuel:diesel=9", "--wait=60s").exitedWith(0);
    desk = backup;
    assertThat(decideWithNoLink("--hub", access, "--ref=T", "--fresh=60s", TAKE)).isEqualTo("go");

    assertThat(water().at("/results/0/value").asInt()).isEqualTo(400);
    assertThat(
            muster("query", hub(), "--kind=fuel", "--json").json().at("/results/0/value").asInt())
        .isEqualTo(81);
    assertThat(muster("query", hub(), "--kind=decision", "--key=T", "--json").out())
        .contains("reused_id");
  }

  @Test
  void norIfTheReleaseBeforeMadeTheFirstTake() throws IOException {
    cluster.save(1, WATER.formatted(500));
    Path access = temp.resolve("access.json");
    muster("token", "add", hub(), "--name=desk", "--kind=supply", "-o", access).exitedWith(0);
    Path backup = copy(desk);
    String id = "take:" + Hash.of("T".getBytes(StandardCharsets.UTF_8)).hex();
    cluster.saveInVersion1(
        0,
        "{'kind':'decision','key':'T','op':'log','value':{},'time':1700000000000,'id':'"
            + id
            + "'}",
        WATER.formatted("-100,'time':1700000000000"));

    muster("decide", backup, "--hub", access, "--ref=T", "--fresh=60s", TAKE).exitedWith(2);
    muster("decide", backup, "--hub", access, "--ref=U", "--fresh=60s", "--wait=60s", TAKE)
        .exitedWith(0);
  }

  @Test
  void aSupersededReportDoesNotDateARoad() throws IOException {
    cluster.save(1, ROAD.formatted("R13", "open"));
    cluster.save(
        1,
        "{'kind':'road','key':'R13','op':'set','value':'open','time':'2021-03-01','supersedes':['%s']}"
            .formatted(seen("road", "R13").substring("--seen=".length())));

    assertThat(decide("T1", "60s", "--require=road:R13:@age<=6h").exitedWith(1).out())
        .contains("days ago");
  }

  @Test
  void anOverrideThatTakesSuchARefsStockAgainPutsTheSumInDoubt() throws IOException {
    cluster.save(1, WATER.formatted(500));
    Path backup = copy(desk);
    String id = "take:" + Hash.of("T".getBytes(StandardCharsets.UTF_8)).hex();
    cluster.saveInVersion1(
        0,
        "{'kind':'decision','key':'T','op':'log','value':{},'time':1700000000000,'id':'"
            + id
            + "'}",
        WATER.formatted("-100,'time':1700000000000"));
    desk = backup;

    assertThat(decideWithNoLink("--ref=T", TAKE, "--override=no hub", "--despite=supply:water=100"))
        .isEqualTo("override");
    assertThat(water().at("/doubts/0/cause").asText()).isEqualTo("entered_twice");
    resolve("supply", "water", "400").exitedWith(0);
    decide("U", "60s", "--take=supply:water=400").exitedWith(0);
  }

  @Test
  void aReportThatIsSentAgainWithItsTrueDateIsAsOldAsThat() throws IOException {
    cluster.save(1, ROAD.formatted("R12", "open"));
    cluster.save(1, "{'kind':'road','key':'R12','op':'set','value':'open','time':'2021-03-01'}");

    assertThat(decide("T1", "60s", "--require=road:R12:@age<=6h").exitedWith(1).out())
        .contains("days ago");
  }

  @Test
  void aLateSheetThatAgreesLeavesARoadAsYoungAsItWas(@TempDir Path desk) throws IOException {
    String late = "{'kind':'road','key':'R13','op':'set','value':'open','time':'2021-03-01',";
    cluster.save(1, ROAD.formatted("R12", "open"), ROAD.formatted("R13", "open"));
    String mistake = seen("road", "R13").substring("--seen=".length());
    cluster.save(1, late + "'supersedes':['" + mistake + "']}");
    Path survey = Files.writeString(desk.resolve("survey.csv"), "k,v,t\nR12,open,2021-03-01");
    for (String older : List.of("--json", "--older=skip")) {
      muster(
              "import",
              cluster.folder.unit(1),
              survey,
              "--kind=road",
              "--op=set",
              "--key=k",
              "--value=v",
              "--time=t",
              "--zone=UTC",
              older)
          .exitedWith(older.equals("--json") ? 2 : 0);
    }

    decide("T1", "60s", "--require=road:R12:@age<=6h").exitedWith(0);
    assertThat(decide("T2", "60s", "--require=road:R13:@age<=6h").exitedWith(1).out())
        .contains("days ago");
  }

  @Test
  void takesWaitForASilentHubSideBySide() throws Exception {
    int takes = 3;
    CountDownLatch waiting = new CountDownLatch(takes);
    Dispatcher.HubOpener silent =
        () -> {
          waiting.countDown();
          try {
            assertThat(waiting.await(RunningCluster.PATIENCE.toSeconds(), TimeUnit.SECONDS))
                .isTrue();
          } catch (InterruptedException e) {
            throw new AssertionError(e);
          }
          throw new IOException("No answer.");
        };
    try (Unit unit = Unit.open(desk);
        ExecutorService apps = Executors.newFixedThreadPool(takes)) {
      Dispatcher dispatcher = new Dispatcher(desk, unit);
      List<Callable<Dispatcher.Recorded>> requests = new ArrayList<>();
      for (int i = 0; i < takes; i++) {
        Terms terms =
            Terms.parse("T" + i, List.of(), List.of(), List.of("supply:water=1"), "urgent");
        requests.add(() -> dispatcher.decide(terms, silent, Duration.ZERO));
      }

      for (Future<Dispatcher.Recorded> made : apps.invokeAll(requests)) {
        assertThat(made.get().ruling().decision().verdict()).isEqualTo(Decision.OVERRIDE);
      }
    }
  }

  @Test
  void aTakeThatLandsDuringTheReadIsCounted() throws IOException {
    cluster.save(1, WATER.formatted(100));
    try (Unit unit = Unit.open(desk)) {
      OwnLog real = OwnLog.of(unit);
      Queue<FieldRecord> late = new ArrayDeque<>();
      late.add(
          FieldRecord.of(
              "supply",
              "water",
              Op.ADD,
              0,
              "take:killed",
              List.of(),
              "-100".getBytes(UTF_8),
              new byte[0],
              Details.NONE.withRole(RecordRole.TAKE)));
      OwnLog overtaken =
          new OwnLog() {
            @Override
            public UnitFolder folder() throws IOException {
              return real.folder();
            }

            @Override
            public Entry end() throws IOException {
              return real.end();
            }

            @Override
            public Lineage place(Entry entry) throws IOException {
              return real.place(entry);
            }

            @Override
            public Outbox.Span append(Entry after, List<FieldRecord> records) throws IOException {
              if (!late.isEmpty()) {
                unit.append(late.remove());
              }
              return real.append(after, records);
            }
          };
      Terms terms = Terms.parse("T", List.of(), List.of(), List.of("supply:water=100"), null);

      Decision made =
          new Dispatcher(desk, overtaken)
              .decide(terms, () -> cluster.client(0), RunningCluster.PATIENCE)
              .ruling()
              .decision();

      assertThat(made.unmet()).extracting(Decision.Unmet::why).containsExactly("there are only 0");
    }
  }

  @Test
  void aRevokedUnitGivesNoGoThoughOnlyItsReadShowsThat() throws IOException {
    cluster.save(1, WATER.formatted(100));
    revoke("u0");

    assertThat(decide("T", "60s", TAKE, STUCK).exitedWith(1).out()).contains("u0 has been revoked");
  }

  @Test
  void aTakeLeavesACountAsOldAsItWas() throws IOException {
    cluster.save(1, WATER.formatted("500,'time':'2021-03-01T00:00:00Z'"));
    decide("T1", "60s", TAKE).exitedWith(0);

    assertThat(decide("T2", "60s", "--require=supply:water:@age<=6h").exitedWith(1).out())
        .contains("days ago");
  }

  @Test
  void norDoesATakeKeepTheTimeOfAReportThatIsExcluded() throws IOException {
    cluster.save(1, WATER.formatted("500,'time':'2021-03-01T00:00:00Z'"));
    cluster.save(2, WATER.formatted(1));
    decide("T1", "60s", TAKE).exitedWith(0);
    revoke("u2");

    assertThat(decide("T2", "60s", "--require=supply:water:@age<=6h").exitedWith(1).out())
        .contains("days ago");
  }

  @Test
  void anUnreadTakeLeavesACountAsYoungAsItWasAndFollowsAnEarlierStocktake() throws IOException {
    cluster.save(0, WATER.formatted(100), "{'kind':'supply','key':'rice','op':'add','value':500}");
    cluster.save(1, "{'kind':'supply','key':'water','op':'set','value':100}");
    muster(
            "decide",
            desk,
            "--ref=T1",
            TAKE,
            "--take=supply:rice=1",
            "--override=no hub",
            "--wait=60s")
        .exitedWith(4);

    decide("T2", "60s", "--require=supply:rice:@age<=6h").exitedWith(0);
    decide("T3", "60s", "--require=supply:water:>=100").exitedWith(1);
  }

  @Test
  void aResolutionDoesNotBuryTheUnitsOwnQueuedReport() throws IOException {
    cluster.save(1, ROAD.formatted("R12", "slow"));
    String seen = seen("road", "R12");
    queue(ROAD.formatted("R12", "closed"));

    assertThat(resolve("road", "R12", "\"open\"", seen).exitedWith(2).err())
        .contains("not among those seen");
  }

  @Test
  void whatMovesWhileAResolutionWaitsForItsHubIsAddedToTheCount() throws IOException {
    cluster.save(1, WATER.formatted("9,'time':'" + Instant.now().plusSeconds(3600) + "'"));

    resolveWhile(
            WATER.formatted(-60), WATER.formatted(5), WATER.formatted(5).replace("water", "Water"))
        .exitedWith(0);

    assertThat(water().at("/results/0/value").asInt()).isEqualTo(50);
  }

  /** Resolves the water to 100, at a hub that answers only once u1 has saved these lines. */
  private Ran resolveWhile(String... lines) throws IOException {
    AtomicBoolean waited = new AtomicBoolean();
    ForwardingReads.bendQueries(
        cluster,
        (honest, question, options) -> {
          if (!waited.getAndSet(true)) {
            assertThatNoException().isThrownBy(() -> cluster.save(1, lines));
          }
          return honest.query(question, options);
        });
    return resolve("supply", "water", "100");
  }

  @Test
  void aWithdrawnLogEntryAndAReversedTakeBlockNothing() throws IOException {
    cluster.save(1, "{'kind':'supply','key':'water','op':'log','value':'stray'}");
    String stray = seen("supply", "water").substring("--seen=".length());
    cluster.save(
        1, "{'kind':'supply','key':'water','op':'set','value':500,'supersedes':['" + stray + "']}");
    decide("T1", "60s", TAKE, "--override=counted").exitedWith(4);
    cluster.save(0, WATER.formatted(100));
    decide("T2", "60s", "--require=supply:water:>=100").exitedWith(1);

    resolve("supply", "water", "400").exitedWith(0);
    decide("T3", "60s", "--require=supply:water:>=100").exitedWith(0);
  }

  @Test
  void aKeyThatTheTokenMayNotReadBlocksNothingIfItIsOnlyForTheRecord() throws IOException {
    cluster.save(1, ROAD.formatted("R12", "open"));
    Path access = temp.resolve("access.json");
    muster("token", "add", hub(), "--name=desk", "--kind=road", "-o", access).exitedWith(0);

    Ran made =
        muster(
            "decide",
            desk,
            "--hub",
            access,
            "--ref=T",
            "--fresh=60s",
            "--wait=60s",
            OPEN,
            "--read=weather:R12");

    assertThat(made.exitedWith(0).err()).contains("may not read weather:R12");
  }

  @Test
  void aReportIsAsOldAsTheLatestWitnessSays() throws IOException {
    cluster.save(1, ROAD.formatted("R12", "open"));
    cluster.hub(1).close();
    HubFolder ahead = HubFolder.open(cluster.folder.hub(1));
    HubParts parts =
        HubParts.real(ahead)
            .withClock(() ->
                new Moment(
                    System.nanoTime(), System.currentTimeMillis() + Duration.ofDays(1).toMillis()));

    try (Hub _ = Hub.start(ahead, new HubOptions(false, null, ApiListener.loopback(0)), parts)) {
      assertThat(decide("T", "60s", "--require=road:R12:@age<=6h").exitedWith(1).out())
          .contains("last reported");
      cluster.save(1, WATER.formatted("1,'time':'" + Instant.now().plus(Duration.ofDays(1)) + "'"));
      decide("T", "60s", "--require=supply:water:@age<=6h").exitedWith(0);
    }
  }

  @Test
  void aClosureThatAThiefMayHaveSupersededGivesNoGo() throws Exception {
    cluster.save(1, ROAD.formatted("R12", "closed"));
    String closure = seen("road", "R12").substring("--seen=".length());
    cluster.save(2, ROAD.formatted("R12", "open"));
    cluster.save(2, ROAD.formatted("R13", "open"));
    cluster.save(3, ROAD.formatted("R13", "closed"));
    String own =
        muster("query", hub(), "--unit=u3", "--fresh=60s", "--json")
            .json()
            .at("/results/0/record_id")
            .asText();
    Path owner = copy(cluster.folder.unit(3));
    cluster.save(
        3,
        "{'kind':'note','key':'n','op':'set','value':1,'supersedes':['"
            + closure
            + "','"
            + own
            + "']}");
    cluster.hub(0).close();
    cluster.hub(1).close();
    cluster.start(2, UnaryOperator.identity());
    Path notes =
        Files.writeString(
            temp.resolve("notes"), (WATER.formatted(1).replace('\'', '"') + "\n").repeat(3));
    muster("append", owner, notes, "--via=h2", "--wait=0").exitedWith(3);
    RunningCluster.withLongerWaits(
        wait -> muster("flush", owner, "--via=h2", wait), ran -> ran.out().contains("accepted"));
    Path change = temp.resolve("change");
    muster(
            "roster",
            "revoke",
            cluster.folder.authority(),
            "u3",
            "--keep=4",
            "--hub",
            cluster.folder.hub(2),
            "--unsaved",
            "-o",
            change)
        .exitedWith(0);
    cluster.hub(2).close();
    cluster.start(0, UnaryOperator.identity());
    cluster.start(1, UnaryOperator.identity());
    muster("roster", "submit", hub(), change, "--wait=60s").exitedWith(0);

    assertThat(decide("T", "60s", OPEN).exitedWith(1).out()).contains("a thief may have");
    assertThat(decide("T", "60s", "--require=road:R13:=open").exitedWith(1).out())
        .contains("a thief may have");
    resolve("road", "R13", "\"open\"").exitedWith(0);
    decide("T", "60s", "--require=road:R13:=open").exitedWith(0);
  }

  private void revoke(String unit) {
    Path change = temp.resolve("change");
    muster(
            "roster",
            "revoke",
            cluster.folder.authority(),
            unit,
            "--keep=0",
            "--hub",
            hub(),
            "-o",
            change)
        .exitedWith(0);
    muster("roster", "submit", hub(), change, "--wait=60s").exitedWith(0);
  }

  private Path hub() {
    return cluster.folder.hub(0);
  }

  private void queue(String line) throws IOException {
    Path file = Files.writeString(temp.resolve("queued"), line.replace('\'', '"'));
    run(List.of("append", desk, file), STUCK).exitedWith(3);
  }

  private Ran decide(String ref, String fresh, String... options) {
    return run(
        List.of("decide", desk, "--hub", hub(), "--ref", ref, "--fresh", fresh, "--json"), options);
  }

  /**
   * The verdict of a desk that has moved up by an append, and then has no link to learn its ids
   * over. It is saved later.
   */
  private String decideWithNoLink(Object... terms) throws IOException {
    Path note =
        Files.writeString(temp.resolve("note"), ROAD.formatted("R0", "open").replace('\'', '"'));
    muster("append", desk, note, "--wait=60s").exitedWith(0);
    Ran decided =
        run(Stream.concat(Stream.of("decide", desk, "--json"), Stream.of(terms)).toList(), STUCK);
    muster("flush", desk, "--wait=60s").exitedWith(0);
    return verdict(decided);
  }

  private Ran resolve(String kind, String key, String value, String... options) {
    return run(
        List.of(
            "resolve",
            desk,
            "--hub",
            hub(),
            "--kind",
            kind,
            "--key",
            key,
            "--value",
            value,
            "--fresh=60s"),
        options);
  }

  private static Ran run(List<Object> command, String... options) {
    Stream<String> words = Stream.of(options).flatMap(option -> Stream.of(option.split(" ")));
    return muster(Stream.concat(command.stream(), words).toArray());
  }

  private static String verdict(Ran decided) {
    return decided.json().path("verdict").asText();
  }

  private String seen(String kind, String key) {
    Ran history =
        muster("query", hub(), "--kind", kind, "--key", key, "--history", "--fresh=60s", "--json");
    return "--seen="
        + String.join(" --seen=", history.exitedWith(0).json().findValuesAsText("record_id"));
  }

  private JsonNode water() {
    return muster("query", hub(), "--kind=supply", "--key=water", "--fresh=60s", "--json")
        .exitedWith(0)
        .json();
  }

  private Path copy(Path unit) throws IOException {
    return Backups.copy(unit, temp.resolve("backup"));
  }
}
