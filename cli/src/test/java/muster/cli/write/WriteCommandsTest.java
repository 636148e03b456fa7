package muster.cli.write;

import static java.nio.charset.StandardCharsets.UTF_8;
import static muster.cli.read.RunningCluster.eventually;
import static muster.cli.read.RunningCluster.muster;
import static muster.cli.read.RunningCluster.withLongerWaits;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.RandomAccessFile;
import java.io.Writer;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import muster.cli.Commands;
import muster.cli.Main;
import muster.cli.read.RunningCluster;
import muster.cli.read.RunningCluster.Ran;
import muster.cli.shell.Jvm;
import muster.client.input.RecordJson;
import muster.client.outbox.IdInUseException;
import muster.client.outbox.Lineage;
import muster.client.outbox.LogMovedException;
import muster.client.unit.Unit;
import muster.client.unit.UnitFolder;
import muster.client.unit.UnitOptions;
import muster.client.unit.UnitStatus;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The writing commands, against real hubs. */
class WriteCommandsTest {
  private static final String ONE = "{\"kind\":\"n\",\"key\":\"k\",\"op\":\"add\",\"value\":1}\n";

  @TempDir private Path temp;
  private RunningCluster cluster;
  private Path unit;

  @BeforeEach
  void start() throws IOException {
    cluster = new RunningCluster(temp);
    unit = cluster.folder.unit(0);
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void eachRecordGetsALineAndABadFileWritesNothing() throws IOException {
    Ran bad = muster("append", unit, file(ONE + "{}\n")).exitedWith(2);
    assertThat(bad.err()).contains("line 2: \"kind\" is missing", "Nothing was written");
    assertThat(muster("append", unit, file(ONE), "--via", "h9").exitedWith(2).err())
        .contains("h0, h1, h2");
    muster("append", cluster.folder.hub(0), file(ONE)).exitedWith(2);

    assertThat(muster("append", unit, file(ONE + ONE), "--json").exitedWith(0).out().lines())
        .containsExactly(
            "{\"unit\": \"u0\", \"seq\": 0, \"state\": \"saved\", \"copies\": 2}",
            "{\"unit\": \"u0\", \"seq\": 1, \"state\": \"saved\", \"copies\": 2}");
  }

  @Test
  void anAppThatRemembersItsLastRecordLearnsThatARestoreLostIt() throws IOException {
    cluster.hub(1).close();
    cluster.hub(2).close();
    Object[] queue = {"append", unit, file(ONE), "--via=h1", "--wait=0", "--json", "--expect=none"};
    String first = muster(queue).exitedWith(3).json().path("expect").asText();
    Path backup = temp.resolve("backup");
    assertThat(muster("backup", unit, "-o", backup).exitedWith(0).out())
        .contains("1 records, of which 1 are not yet saved");
    muster("backup", unit, "-o", backup).exitedWith(2);
    queue[6] = "--expect=" + first;
    String second = muster(queue).exitedWith(3).json().path("expect").asText();

    queue[1] = backup;
    queue[6] = "--expect=" + second;
    assertThat(muster(queue).exitedWith(1).err())
        .contains("no longer has the expected one at seq 1");
    queue[6] = "--expect=" + first;
    assertThat(muster(queue).exitedWith(3).json().path("seq").asInt()).isEqualTo(1);
    queue[6] = "--expect=7";
    muster(queue).exitedWith(2);
  }

  @Test
  void whatIsNotSavedStaysInTheOutboxUntilItIsFlushed() throws Exception {
    cluster.hub(1).close();
    cluster.hub(2).close();
    Ran queued = muster("append", unit, file(ONE), "--via", "h1", "--wait", "0", "--json");
    assertThat(queued.exitedWith(3).json().path("state").asText()).isEqualTo("queued");
    assertThat(queued.err()).contains("h1 cannot be reached", "NOT SAVED: 0 of 2 copies");

    Ran accepted =
        withLongerWaits(
            wait -> muster("flush", unit, wait, "--json").exitedWith(3),
            ran ->
                ran.err().contains("NOT SAVED: 1 of 2 copies. Do not resend; run `muster flush`"));
    assertThat(accepted.json().path("state").asText()).isEqualTo("accepted");
    assertThat(muster("status", unit, "--json").json().path("unsaved").asInt()).isEqualTo(1);

    cluster.start(1, UnaryOperator.identity());
    muster("flush", unit, "--wait", "60s").exitedWith(0);
    assertThat(muster("status", unit).exitedWith(0).out()).contains("1 saved, 0 in the outbox");
    assertThat(total()).isEqualTo(1);
  }

  @Test
  void commandsThatWaitOnOneFolderAllGetToQueueTheirRecords() throws Exception {
    cluster.hub(1).close();
    cluster.hub(2).close();
    Path input = file(ONE);
    Callable<Ran> append = () -> muster("append", unit, input, "--json", "--wait", "5m");
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      List<Future<Ran>> running =
          Collections.nCopies(4, append).stream().map(threads::submit).toList();
      try {
        eventually(
            () -> muster("status", unit, "--json").json().path("queued").asInt(), n -> n == 4);
      } finally {
        cluster.start(1, UnaryOperator.identity());
      }
      List<Integer> positions = new ArrayList<>();
      for (Future<Ran> each : running) {
        positions.add(each.get().exitedWith(0).json().path("seq").asInt());
      }
      assertThat(positions).containsExactlyInAnyOrder(0, 1, 2, 3);
    }
    assertThat(total()).isEqualTo(4);
  }

  @Test
  void aRestoredUnitLosesNothingAndCountsNothingTwice() throws IOException {
    muster("append", unit, file(ONE.repeat(100))).exitedWith(0);
    Path online = copy(unit, "online");
    Path offline = copy(unit, "offline");
    muster("append", unit, file(ONE.repeat(50))).exitedWith(0);
    cluster.awaitCurrent(0);

    assertThat(
            muster("append", online, file(ONE), "--json").exitedWith(0).json().path("seq").asInt())
        .isEqualTo(150);

    cluster.hub(2).close();
    Ran forked = muster("append", offline, file(ONE), "--json", "--via", "h2", "--wait", "0");
    assertThat(forked.exitedWith(3).json().path("seq").asInt()).isEqualTo(100);
    muster("flush", offline, "--wait", "60s").exitedWith(0);
    assertThat(total()).isEqualTo(152);
  }

  @Test
  void aRunningUnitServesAppsAndOtherCommands() throws Exception {
    Process process = startUnit();
    try {
      UnitAccess access = UnitAccess.read(unit);
      assertThat(Files.getPosixFilePermissions(unit.resolve("api.json")))
          .isEqualTo(PosixFilePermissions.fromString("rw-------"));

      assertThat(post(access, "", "wrong", ONE).statusCode()).isEqualTo(401);
      HttpRequest lowerCase =
          HttpRequest.newBuilder(URI.create(access.url() + "/v1/status"))
              .header("Authorization", "bearer " + access.token())
              .build();
      try (HttpClient app = HttpClient.newHttpClient()) {
        assertThat(app.send(lowerCase, HttpResponse.BodyHandlers.discarding()).statusCode())
            .isEqualTo(200);
      }
      assertThat(post(access, "?wiat=1s", access.token(), ONE).statusCode()).isEqualTo(400);
      assertThat(post(access, "", access.token(), ONE + "{").body()).contains("line 2");
      HttpResponse<String> saved = post(access, "?wait=60s", access.token(), ONE);
      assertThat(saved.statusCode()).isEqualTo(200);
      assertThat(saved.body()).contains("\"seq\": 0, \"state\": \"saved\"");

      assertThat(muster("append", unit, file(ONE)).exitedWith(0).out()).contains("(seq 1) saved");
      assertThat(muster("status", unit).out()).contains("Running, using h");
      assertThat(muster("unit", unit).exitedWith(1).err()).contains("already running");
      muster("append", unit, file(ONE), "--via", "h1").exitedWith(2);

      cluster.hub(1).close();
      cluster.hub(2).close();
      assertThat(post(access, "?wait=0", access.token(), ONE).statusCode()).isEqualTo(202);
    } finally {
      process.destroyForcibly().waitFor();
    }
    cluster.start(1, UnaryOperator.identity());
    muster("append", unit, file(ONE), "--wait", "60s").exitedWith(0);
    assertThat(total()).isEqualTo(4);
  }

  @Test
  void aTokenFileOfAnotherVersionIsLeftAlone() throws IOException {
    String later = "{\"version\": 2, \"token\": \"sealed\"}";
    Path file = Files.writeString(unit.resolve("token.json"), later);

    assertThat(muster("unit", unit).exitedWith(1).err()).contains("another version");
    assertThat(file).hasContent(later);
  }

  @Test
  void anAppHearsWhyItsRecordsWereRefusedAndTheUnitGoesOn() throws Exception {
    // A limit on the size of files stands in for a full disk.
    List<String> command = new ArrayList<>(List.of("bash", "-c", "ulimit -f 32; exec \"$@\"", "-"));
    command.addAll(Jvm.forHub(Main.class));
    command.addAll(List.of("unit", unit.toString()));
    Path log = temp.resolve("unit.log");
    Process process = new ProcessBuilder(command).redirectError(log.toFile()).start();
    try {
      assertThat(process.inputReader(UTF_8).readLine()).contains("u0 serves POST");
      UnitAccess access = UnitAccess.read(unit);
      String large = ONE.replace("}", ",\"blob\":\"" + "AAAA".repeat(7_000) + "\"}");
      assertThat(post(access, "?wait=60s", access.token(), large).statusCode()).isEqualTo(200);

      // The first fits the spool and not the outbox; the second fits neither.
      for (String body : List.of(large, large + large)) {
        HttpResponse<String> refused = post(access, "", access.token(), body);
        assertThat(refused.statusCode()).isEqualTo(503);
        assertThat(refused.body()).contains(unit.toString(), "None of these records is queued");
      }
      assertThat(log).content().contains("Make room");
      HttpResponse<String> tooLong = post(access, "", access.token(), "x".repeat(30 << 20));
      assertThat(tooLong.statusCode()).isEqualTo(400);
      assertThat(tooLong.body()).contains("at most 1 MiB");

      assertThat(post(access, "?wait=60s", access.token(), ONE).body()).contains("\"seq\": 1,");
    } finally {
      process.destroyForcibly().waitFor();
    }
    assertThat(total()).isEqualTo(2);
  }

  @Test
  void aDifferentRecordUnderAUsedIdIsRefusedAtEveryWayIn() throws Exception {
    String first = ONE.replace("}", ",\"id\":\"w-881\"}");
    String other = first.replace(":1,", ":-90,");
    assertThat(muster("append", unit, file(first + other)).exitedWith(2).err())
        .contains("Record 2 has the id \"w-881\", and so has record 1");
    muster("append", unit, file(other)).exitedWith(0);
    muster("append", unit, file(other)).exitedWith(0);
    assertThat(muster("append", unit, file(ONE + first)).exitedWith(2).err()).contains("seq 0");
    try (Unit client = Unit.open(unit)) {
      assertThatThrownBy(() -> client.submit(RecordJson.parse(first)))
          .isInstanceOf(IdInUseException.class);
    }
    Process process = startUnit();
    try {
      UnitAccess access = UnitAccess.read(unit);
      assertThat(post(access, "", access.token(), first).statusCode()).isEqualTo(409);
      muster("append", unit, file(first)).exitedWith(2);
    } finally {
      process.destroyForcibly().waitFor();
    }
    assertThat(total()).isEqualTo(-90);
  }

  @Test
  void appsThatHangUpLeaveTheUnitFree() throws Exception {
    cluster.hub(1).close();
    cluster.hub(2).close();
    Process process = startUnit();
    try {
      UnitAccess access = UnitAccess.read(unit);
      byte[] request =
          "GET /v1/status?size=1&wait=1h HTTP/1.1\r\nAuthorization: Bearer %s\r\n\r\n"
              .formatted(access.token())
              .getBytes(UTF_8);
      for (int i = 0; i < 1_100; i++) {
        try (Socket app =
            new Socket(InetAddress.ofLiteral("127.0.0.1"), URI.create(access.url()).getPort())) {
          app.getOutputStream().write(request);
        }
      }
      eventually(
          () -> post(access, "?wait=0", access.token(), ONE).statusCode(), code -> code == 202);
    } finally {
      process.destroyForcibly().waitFor();
    }
  }

  @Test
  void hugeAndEndlessInputIsRefused() throws IOException {
    Path huge = temp.resolve("huge.csv");
    try (RandomAccessFile sparse = new RandomAccessFile(huge.toFile(), "rw")) {
      sparse.setLength(1L << 31);
    }
    assertThat(muster("append", unit, huge).exitedWith(2).err()).contains("over 1 GiB");
    assertThat(
            muster("import", unit, huge, "--kind", "n", "--op", "log", "--key", "k")
                .exitedWith(2)
                .err())
        .contains("over 1 GiB");
    assertThat(muster("append", unit, file("\n".repeat(10_000_001))).exitedWith(2).err())
        .contains("10,000,000 lines");
    assertThat(muster("append", unit, "/dev/zero").exitedWith(2).err()).contains("at most 1 MiB");
    Files.move(
        huge,
        Files.createDirectories(unit.resolve("data")).resolve("roster"),
        StandardCopyOption.REPLACE_EXISTING);
    assertThat(muster("carry", unit, cluster.folder.unit(1)).exitedWith(2).err())
        .contains("no revocation");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void entriesArePlacedByRootAndAnAppendCanInsistOnTheEnd(boolean running) throws Exception {
    Process process = running ? startUnit() : null;
    try (Submitter submitter = new Submitter(unit, null, _ -> {});
        Spool one = new Spool(unit)) {
      one.add(addition());
      Entry empty = submitter.end();
      submitter.append(empty, one);
      Entry first = submitter.end();
      Entry rival = new Entry(first.unit(), 1, empty.root());

      assertThatThrownBy(() -> submitter.append(empty, one)).isInstanceOf(LogMovedException.class);
      assertThatThrownBy(() -> submitter.append(rival, one)).isInstanceOf(LogMovedException.class);
      assertThat(submitter.append(first, one).to()).isEqualTo(2);
      assertThat(submitter.place(empty)).isEqualTo(Lineage.ON_LOG);
      assertThat(submitter.place(first)).isEqualTo(Lineage.ON_LOG);
      assertThat(submitter.place(rival)).isEqualTo(Lineage.OFF_LOG);
      assertThat(submitter.place(new Entry(first.unit(), 3, first.root())))
          .isEqualTo(Lineage.BEYOND_END);
    } finally {
      if (process != null) {
        process.destroyForcibly().waitFor();
      }
    }
  }

  @Test
  void anAppendWhoseOutputIsLostStillSaysThatItSaved() throws IOException {
    PrintWriter closed = new PrintWriter(Writer.nullWriter());
    closed.close();
    PrintWriter err = new PrintWriter(Writer.nullWriter());
    String[] append = {"append", unit.toString(), file(ONE).toString(), "--wait", "60s"};

    assertThat(Main.run(Commands.product(), closed, err, append)).isZero();
    assertThat(Main.run(Commands.product(), closed, err, "status", unit.toString())).isOne();
  }

  @Test
  void recordsQueuedWithViaAreAwaitedThroughAUnitThatStartsMeanwhile() throws Exception {
    try (Submitter submitter = new Submitter(unit, "h0", _ -> {});
        Spool one = new Spool(unit)) {
      one.add(addition());
      submitter.append(one);
      submitter.close();
      Process process = startUnit();
      try {
        assertThat(submitter.await(0, 1, Duration.ofSeconds(60)).exitCode()).isZero();
        muster("flush", unit, "--wait", "60s").exitedWith(0);
      } finally {
        process.destroyForcibly().waitFor();
      }
    }
  }

  @Test
  void aDispatcherThatWaitsForAHubLetsOthersWriteAndThenSeesTheirRecords() throws Exception {
    try (Submitter submitter = new Submitter(unit, null, _ -> {});
        SubmitterLog log = new SubmitterLog(submitter)) {
      Entry before = log.end();

      muster("append", unit, file(ONE), "--wait", "60s").exitedWith(0);

      assertThatThrownBy(() -> log.append(before, List.of(addition())))
          .isInstanceOf(LogMovedException.class);
      assertThat(log.append(log.end(), List.of(addition())).to()).isEqualTo(2);
    }
  }

  @Test
  void aFlushThatReachesNoHubIsNotDone() {
    cluster.hub(1).close();

    assertThat(muster("flush", unit, "--via", "h1", "--wait", "1s").exitedWith(3).err())
        .contains("NOT DONE", "no hub has shown that it is current");
  }

  @Test
  void aProgramThatReadsItsOwnFolderKeepsTheLock() throws Exception {
    try (Unit _ = Unit.open(unit)) {
      copy(unit, "backup");
      List<String> command = new ArrayList<>(Jvm.forHub(Main.class));
      command.addAll(List.of("export", unit.toString(), "-o", temp.resolve("out").toString()));
      Process other = new ProcessBuilder(command).redirectErrorStream(true).start();

      assertThat(other.inputReader(UTF_8).readAllAsString()).contains("open in another program");
      assertThat(other.waitFor()).isOne();
    }
  }

  @Test
  void anInterruptedAppendIsQueuedAndHarmsNoOther() throws IOException {
    try (Unit open = Unit.open(unit)) {
      open.append(addition());
      Thread.currentThread().interrupt();
      try {
        assertThat(open.append(addition()).position()).isOne();
      } finally {
        assertThat(Thread.interrupted()).isTrue();
      }
      assertThat(open.append(addition()).position()).isEqualTo(2);
    }
  }

  @Test
  void appendsThatACloseCutsShortFailOnlyIfTheyLeaveNothing() throws Exception {
    UnitOptions offline = UnitOptions.defaults().withHubs(List.of());
    AtomicLong confirmed = new AtomicLong();
    for (int round = 0; round < 20; round++) {
      CountDownLatch going = new CountDownLatch(8);
      try (ExecutorService threads = Executors.newCachedThreadPool();
          Unit open = Unit.open(unit, offline)) {
        Callable<Void> writer =
            () -> {
              while (true) {
                open.append(addition());
                confirmed.incrementAndGet();
                going.countDown();
              }
            };
        var _ = Collections.nCopies(4, writer).stream().map(threads::submit).toList();
        going.await();
      }
      assertThat(UnitStatus.stored(UnitFolder.read(unit, offline)).queued())
          .isEqualTo(confirmed.get());
    }
  }

  private static FieldRecord addition() {
    return FieldRecord.of("n", "k", Op.ADD, 0, "", List.of(), new byte[] {'1'}, new byte[0]);
  }

  @Test
  void theJavaExampleCompilesAndRuns() throws Exception {
    Process example =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                Path.of(System.getProperty("muster.root"), "examples", "ReportRoad.java")
                    .toString(),
                unit.toString(),
                cluster.folder.hub(2).toString())
            .redirectErrorStream(true)
            .start();

    assertThat(example.inputReader(UTF_8).readAllLines())
        .containsSubsequence(
            "saved at position 0", "R12 is {\"state\":\"closed\"}", "this copy is complete");
    assertThat(example.waitFor()).isZero();
  }

  private Process startUnit() throws IOException {
    List<String> command = new ArrayList<>(Jvm.forHub(Main.class));
    command.addAll(List.of("unit", unit.toString()));
    Process process =
        new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
    assertThat(process.inputReader(UTF_8).readLine()).contains("u0 serves POST");
    return process;
  }

  private int total() {
    Ran read = muster("query", cluster.folder.hub(0), "--kind", "n", "--fresh", "60s", "--json");
    return read.exitedWith(0).json().at("/results/0/value").asInt();
  }

  private Path file(String text) throws IOException {
    return Files.writeString(Files.createTempFile(temp, "", ".jsonl"), text);
  }

  private Path copy(Path folder, String name) throws IOException {
    Path target = temp.resolve(name);
    try (Stream<Path> paths = Files.walk(folder)) {
      for (Path path : paths.toList()) {
        Files.copy(path, target.resolve(folder.relativize(path)));
      }
    }
    return target;
  }

  private static HttpResponse<String> post(UnitAccess to, String query, String token, String body)
      throws IOException, InterruptedException {
    try (HttpClient client = HttpClient.newHttpClient()) {
      return client.send(
          HttpRequest.newBuilder(URI.create(to.url() + "/v1/append" + query))
              .header("Authorization", "Bearer " + token)
              .POST(BodyPublishers.ofString(body))
              .build(),
          BodyHandlers.ofString());
    }
  }
}
