package muster.lab.cluster;

import static muster.lab.cluster.Typed.muster;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import muster.cli.cluster.ClusterFolder;
import muster.cli.cluster.FreePorts;
import muster.cli.shell.Exit;
import muster.client.read.HubClient;
import muster.client.read.Question;
import muster.client.read.ReadOptions;
import muster.client.unit.TlsConnector;
import muster.client.unit.Unit;
import muster.hub.Hub;
import muster.hub.HubFolder;
import muster.hub.HubOptions;
import muster.hub.HubParts;
import muster.io.folder.ClusterPlan;
import muster.io.folder.NodeFolder;
import muster.io.transfer.Introduction;
import muster.lab.demo.HubLinkSwitch;
import muster.proof.crypto.Hash;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Head;
import muster.proof.log.Op;
import muster.proof.log.Run;
import muster.proof.log.Seal;
import muster.proof.roster.HubInfo;
import muster.proof.roster.Roster;
import muster.proof.tree.Merkle;
import muster.proof.tree.Peaks;
import muster.protocol.Moment;
import muster.protocol.node.Event;
import muster.protocol.view.SyncStatus;
import muster.protocol.wire.HubMessage.Refused;
import muster.protocol.wire.Message;
import muster.protocol.wire.UnitMessage;
import muster.protocol.wire.Wire;
import muster.testkit.DiskCopies;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Six hubs on real sockets and disks. One may crash and one may lie: W is 4 and R is 4. */
class RunningHubsTest {
  static final String ROAD_CLOSED =
      "{\"kind\": \"road\", \"key\": \"R12\", \"op\": \"set\", \"value\": {\"state\":"
          + " \"closed\"}}\n";

  private static final int HUBS = 6;

  /** Longer than a test may take. */
  private static final long MAX_AGE_MILLIS = 3_600_000;

  @TempDir Path temp;
  private final Map<Integer, Hub> running = new HashMap<>();
  private ClusterPlan plan;
  private ClusterFolder cluster;
  private Path record;

  @BeforeEach
  void makeCluster() throws IOException {
    plan =
        ClusterPlan.of(ClusterPlan.loopback(HUBS, FreePorts.consecutive(HUBS)), 10, 1, 1)
            .withMaxAgeMillis(MAX_AGE_MILLIS);
    cluster = ClusterFolder.create(temp.resolve("cluster"), plan);
    record = Files.writeString(temp.resolve("record"), ROAD_CLOSED);
  }

  @AfterEach
  void stopHubs() {
    running.values().forEach(Hub::close);
  }

  @Test
  void aRecordIsAcceptedButNotSavedUntilEnoughHubsRun() throws IOException {
    // A new hub gives no receipt until it has met enough others.
    start(0, 1, 2, 3);
    save(1);
    running.remove(3).close();
    Typed early = muster("append", cluster.unit(0), record, "--wait=1s");
    for (int seconds = 2; !early.err().contains("3 of 4 copies"); seconds++) {
      assertThat(early.exitCode()).isEqualTo(Exit.NOT_YET);
      early = muster("flush", cluster.unit(0), "--wait=" + seconds + "s");
    }
    assertThat(early.out()).contains("accepted");

    start(3);

    assertThat(muster("flush", cluster.unit(0), "--wait=60s").exitCode()).isEqualTo(Exit.DONE);
  }

  @Test
  void aUnitSavesWhileItsProgramKeepsEveryCarrierOfVirtualThreadsBusy() throws Exception {
    start(0, 1, 2, 3, 4, 5);
    FieldRecord note =
        FieldRecord.of("road", "R99", Op.SET, 0, "", List.of(), new byte[] {'1'}, new byte[0]);
    AtomicBoolean done = new AtomicBoolean();
    CountDownLatch spinning = new CountDownLatch(Runtime.getRuntime().availableProcessors());
    try (Unit unit = Unit.open(cluster.unit(0))) {
      unit.append(note);
      unit.flush(Duration.ofSeconds(60));
      try {
        for (long left = spinning.getCount(); left > 0; left--) {
          Thread.startVirtualThread(() -> {
            spinning.countDown();
            while (!done.get()) {
              Thread.onSpinWait();
            }
          });
        }
        spinning.await();

        unit.append(note);

        assertThat(unit.flush(Duration.ofSeconds(60)).saved()).isEqualTo(2);
      } finally {
        done.set(true);
      }
    }
  }

  @Test
  void withAHubGoneAndUnitsSilentEveryHubProvesTheSameRoot() throws IOException {
    start(0, 1, 2, 3, 4, 5);
    save(0);
    running.remove(1).close();
    save(1);

    Set<String> roots = new HashSet<>();
    for (int hub : running.keySet()) {
      roots.add(proveFresh(hub).path("root").asText());
    }
    assertThat(roots).hasSize(1);
    assertThat(verify("--audit", cluster.hub(5), "--full").exitCode()).isEqualTo(Exit.DONE);
  }

  @Test
  void aHubThatIsCutOffIsCompleteUntilMaxAgeAndProvisionalAfter() throws Exception {
    HubLinkSwitch cable = new HubLinkSwitch();
    AtomicLong aheadMillis = new AtomicLong();
    Supplier<Moment> clock = () -> ahead(aheadMillis.get());
    start(1, 2, 3, 4);
    start(0, parts -> parts.withLinks(cable).withClock(clock));
    save(1);
    proveFresh(0);
    cable.setCut(true);
    while (Objects.requireNonNull(running.get(0).view()).sync().peers().stream()
        .anyMatch(peer -> peer.reach() != SyncStatus.Reach.NONE)) {
      Thread.sleep(10);
    }

    aheadMillis.set(MAX_AGE_MILLIS / 2);
    assertThat(muster("prove", cluster.hub(0), "-o", proof()).exitCode()).isEqualTo(Exit.DONE);
    assertThat(verify().exitCode()).isEqualTo(Exit.DONE);

    aheadMillis.set(MAX_AGE_MILLIS + 1);
    Typed late = muster("query", cluster.hub(0), "--kind=road", "--json");
    assertThat(late.exitCode()).isEqualTo(Exit.NOT_YET);
    assertThat(late.json().path("status").asText()).isEqualTo("provisional");
    assertThat(late.json().path("results")).hasSize(1);

    cable.setCut(false);
    proveFresh(0);
  }

  /**
   * With the clocks stopped no timer sends anything, so any message would be a read's doing. They
   * are ahead, and each read has a new client, since a reader that sees a clock fall behind asks
   * for a fresh proof.
   */
  @Test
  void plainReadsSendNothingBetweenHubs() throws Exception {
    AtomicReference<Moment> stopped = new AtomicReference<>();
    List<Semaphore> ticks = new ArrayList<>();
    for (int hub = 0; hub < 4; hub++) {
      Semaphore ticked = new Semaphore(0);
      ticks.add(ticked);
      start(
          hub,
          parts ->
              parts
                  .withClock(unless(stopped, () -> ahead(MAX_AGE_MILLIS)))
                  .withNode(node ->
                      (Event event, Moment now) -> {
                        ticked.release(event instanceof Event.Tick ? 1 : 0);
                        return node.handle(event, now);
                      }));
    }
    save(0);
    proveFresh(0);
    stopped.set(ahead(MAX_AGE_MILLIS));
    long before;
    do {
      before = messagesSent();
      Thread.sleep(1_000);
      // A hub that has had no processor is silent too, so each must have run meanwhile.
      ticks.forEach(Semaphore::drainPermits);
      for (Semaphore ticked : ticks) {
        ticked.acquire(20);
      }
    } while (messagesSent() != before);

    for (int i = 0; i < 100; i++) {
      HubClient client = HubClient.open(cluster.hub(0));
      assertThat(client.query(Question.ofKey("road", "R12"), ReadOptions.RECENT).complete())
          .isTrue();
    }
    assertThat(muster("query", cluster.hub(0), "--kind=road").out()).contains("R12");

    assertThat(messagesSent()).isEqualTo(before);
  }

  @Test
  void aBadSignatureIsRefusedAndDisturbsNobodyElse() throws IOException {
    start(0, 1, 2, 3);
    Roster roster = NodeFolder.open(cluster.unit(0)).roster();
    long unit = roster.unitNamed("u0").id();
    FieldRecord forged =
        FieldRecord.of("road", "R99", Op.SET, 0, "", List.of(), new byte[] {'1'}, new byte[0]);
    Hash root = Peaks.EMPTY.append(forged.leafHash()).root();
    Head head = Head.sign(roster.cluster(), plan.keyOf("u1"), new Entry(unit, 1, root), 0);

    try (var link =
        new TlsConnector()
            .connect(roster.hub(0), InetAddress.getLoopbackAddress(), plan.keyOf("u0"))) {
      link.send(
          List.of(
              Wire.encode(
                  new UnitMessage.Hello(roster.entry(), new Entry(unit, 0, Merkle.EMPTY), false)),
              Wire.encode(
                  new UnitMessage.Append(
                      new Run(0, Peaks.EMPTY, List.of(forged), Seal.of(head)), true))));
      Message reply;
      do {
        reply = Wire.decode(link.receive());
      } while (!(reply instanceof Refused));
      assertThat(((Refused) reply).cause()).isEqualTo(Refused.Cause.BAD_SIGNATURE);
    }

    save(0);
    assertThat(muster("query", cluster.hub(0), "--kind=road", "--fresh=60s").out())
        .contains("R12")
        .doesNotContain("R99");
  }

  @Test
  void aUnitOfAnotherClusterIsToldThatTheKeyIsWrong() throws IOException {
    start(0);
    ClusterFolder other =
        ClusterFolder.create(temp.resolve("other"), ClusterPlan.of(plan.hubs(), 1, 1, 1));

    Typed refused = muster("append", other.unit(0), record, "--via=h0", "--wait=0");
    for (int seconds = 1; !refused.err().contains("wrong key"); seconds++) {
      assertThat(refused.exitCode()).isEqualTo(Exit.NOT_YET);
      refused = muster("flush", other.unit(0), "--via=h0", "--wait=" + seconds + "s");
    }
    assertThat(refused.out()).contains("queued");
  }

  @Test
  void onlyAnEnrolledKeyIsToldTheRoster() throws IOException {
    start(0);
    Roster roster = NodeFolder.open(cluster.unit(0)).roster();
    HubInfo hub = roster.hub(0);

    assertThatThrownBy(() ->
            Introduction.ask(hub.host(), hub.port(), plan.keyOf("stranger"), roster.cluster()))
        .isInstanceOf(Introduction.RefusedException.class)
        .hasMessageContaining("not on its roster");
    Introduction told =
        Introduction.ask(hub.host(), hub.port(), plan.keyOf("u0"), roster.cluster());
    assertThat(told.roster().roster()).isEqualTo(roster);
  }

  @Test
  void onlyAFirstStartMayHaveAnEmptyDisk() throws IOException {
    start(0);
    assertThat(running.get(0).view().standing().lost()).isFalse();
    assertThatThrownBy(() -> start(0)).hasMessageContaining("already running");
    running.remove(0).close();
    start(0);
    assertThat(running.get(0).view().standing().lost()).isFalse();
    running.remove(0).close();

    DiskCopies.delete(cluster.hub(0).resolve("data"));
    start(0);

    assertThat(running.get(0).view().standing().lost()).isTrue();
  }

  @Test
  void aNodeThatThrowsIsReportedAndHandlesNothingMore() throws Exception {
    AtomicBoolean broken = new AtomicBoolean();
    AtomicLong callsWhileBroken = new AtomicLong();
    start(
        0,
        parts ->
            parts.withNode(node ->
                (Event event, Moment now) -> {
                  if (broken.get()) {
                    throw new IllegalStateException("bug " + callsWhileBroken.incrementAndGet());
                  }
                  return node.handle(event, now);
                }));
    broken.set(true);

    assertThat(running.get(0).awaitFailure()).hasMessage("bug 1");
    running.remove(0).close();
    assertThat(callsWhileBroken).hasValue(1);
  }

  private void start(int... hubs) throws IOException {
    for (int hub : hubs) {
      start(hub, UnaryOperator.identity());
    }
  }

  private void start(int hub, UnaryOperator<HubParts> change) throws IOException {
    HubFolder folder = HubFolder.open(cluster.hub(hub));
    running.put(hub, Hub.start(folder, HubOptions.DEFAULT, change.apply(HubParts.real(folder))));
  }

  private void save(int unit) {
    Typed appended = muster("append", cluster.unit(unit), record, "--wait=60s");
    assertThat(appended.exitCode()).as(appended.toString()).isEqualTo(Exit.DONE);
  }

  private JsonNode proveFresh(int hub) throws IOException {
    Typed proved = muster("prove", cluster.hub(hub), "--fresh=60s", "-o", proof(), "--json");
    assertThat(proved.exitCode()).as(proved.toString()).isEqualTo(Exit.DONE);
    return proved.json();
  }

  private Typed verify(Object... more) {
    List<Object> words = new ArrayList<>(List.of("verify", proof(), "--trust", cluster.trust()));
    words.addAll(List.of(more));
    return muster(words.toArray());
  }

  private Path proof() {
    return temp.resolve("proof");
  }

  private long messagesSent() {
    return running.values().stream()
        .mapToLong(hub -> hub.network().hubTraffic().messagesSent())
        .sum();
  }

  private static Moment ahead(long millis) {
    return new Moment(System.nanoTime(), System.currentTimeMillis() + millis);
  }

  private static Supplier<Moment> unless(AtomicReference<Moment> stopped, Supplier<Moment> real) {
    return () -> stopped.get() == null ? real.get() : stopped.get();
  }
}
