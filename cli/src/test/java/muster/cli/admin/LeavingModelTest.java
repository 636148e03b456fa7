package muster.cli.admin;

import static muster.cli.read.RunningCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.FutureTask;
import muster.api.pouch.Homecoming;
import muster.cli.source.TransferFiles;
import muster.client.input.RecordJson;
import muster.client.outbox.GivenOut;
import muster.client.unit.Connector;
import muster.client.unit.TlsConnector;
import muster.client.unit.Unit;
import muster.client.unit.UnitFolder;
import muster.client.unit.UnitOptions;
import muster.depot.pouch.Packer;
import muster.depot.pouch.Pouch;
import muster.io.transfer.SignedRoster;
import muster.proof.log.Entry;
import muster.proof.log.Run;
import muster.proof.roster.HubInfo;
import muster.testkit.ByteSearch;
import muster.testkit.MemoryDisk;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A unit queues a record, and then its kind is protected or its readers change. Whatever happens to
 * its links, its power and its sticks, the record stays as it is if it has left, and only then.
 */
class LeavingModelTest extends OnAFreshCluster {
  private static final int SEED = Integer.getInteger("muster.firstSeed", 0);
  private static final int ROUNDS = Integer.getInteger("muster.seeds", 1);
  private static final Duration WAIT = Duration.ofSeconds(60);

  private enum Mishap {
    /** The link comes back, and delivers what it held before it brings any news. */
    LINK_REVIVES,
    /** The unit has closed it and saved a copy by then. */
    CLOSED_LINK_DELIVERS,
    /** The roster comes by hand while the dead link is still the one in use. */
    ROSTER_BY_POUCH,
    STICK_FAILS,
    STICK_TAKES_IT,
    POWER_CUT_ONCE_TOLD,
    POWER_CUT_UNASKED
  }

  private final HoldingLinks links = new HoldingLinks();
  private final Random random = new Random(SEED);
  private MemoryDisk disk = new MemoryDisk(SEED);
  private Unit unit;

  @Test
  void onlyWhatHasLeftStaysAsItIs() throws Exception {
    site.start("h0", "h1", "h2").total("h0");
    List<Mishap> mishaps = new ArrayList<>();
    for (int round = 0; round < ROUNDS; round++) {
      mishaps.addAll(List.of(Mishap.values()));
    }
    Collections.shuffle(mishaps, random);
    open(List.of(0, 1, 2));
    try {
      for (int i = 0; i < mishaps.size(); i++) {
        play(mishaps.get(i), "kind" + i);
      }
    } finally {
      unit.abort();
    }
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/resealed-report-revives-older-one.md",
      withExceptions = AssertionError.class)
  void aLogDoesNotForkThoughAHubsAnswerIsLost() throws Exception {
    site.start("h0", "h1", "h2").total("h0");
    site.sign("kind", "casualty", "--seal=u1").exitedWith(0);
    open(List.of(0));
    try {
      append("road", "open");
      unit.flush(WAIT);
      links.cut();
      append("casualty", "a name");
      eventually(links::holdsRecords, holds -> holds);
      cutPower();
      links.heal();
      bringRoster();
      submit();
      unit.useHubs(List.of(0));
      unit.flush(WAIT);
      site.total("h0");

      assertThat(site.view("h0").holdings().branches(unit.id())).hasSize(1);
    } finally {
      unit.abort();
    }
  }

  private void play(Mishap mishap, String kind) throws Exception {
    boolean dropsReader = random.nextInt(3) == 0;
    if (dropsReader) {
      site.sign("kind", kind, "--seal=u0", "--seal=u1").exitedWith(0);
      submit();
      eventually(() -> unit.roster().protection(kind), rule -> rule != null);
    }
    append("road", "open");
    assertThat(unit.flush(WAIT).unsaved()).isZero();
    String change = random.nextBoolean() ? "--seal=u1" : "--erasable";
    site.sign("kind", kind, dropsReader ? "--drop-reader=u0" : change).exitedWith(0);
    String name = "MARKED-" + kind + "-NAME";

    boolean isAccepted = mishap.name().startsWith("POWER_CUT");
    links.withholdReceipts(isAccepted);
    if (!isAccepted) {
      links.cut();
    }
    Entry original = append(kind, name);
    if (isAccepted) {
      eventually(
          () ->
              mishap == Mishap.POWER_CUT_ONCE_TOLD
                  ? unit.status().accepted() == original.size()
                  : original.equals(GivenOut.noted(disk.afterPowerCut())),
          known -> known);
    } else {
      eventually(links::holdsRecords, holds -> holds);
    }
    switch (mishap) {
      case LINK_REVIVES -> submit();
      case CLOSED_LINK_DELIVERS -> {
        submit();
        links.dialAgain();
        assertThat(unit.flush(WAIT).unsaved()).isZero();
      }
      case ROSTER_BY_POUCH -> {
        bringRoster();
        submit();
      }
      case STICK_FAILS, STICK_TAKES_IT -> {
        put(mishap == Mishap.STICK_FAILS);
        cutPower();
        submit();
      }
      case POWER_CUT_ONCE_TOLD, POWER_CUT_UNASKED -> {
        cutPower();
        bringRoster();
        submit();
      }
    }
    links.withholdReceipts(false);
    links.heal();
    unit.useHubs(List.of(0, 1, 2));
    assertThat(unit.flush(WAIT).unsaved()).as("%s", mishap).isZero();

    boolean hasLeft = isAccepted || mishap == Mishap.STICK_TAKES_IT;
    assertThat(unit.entry().equals(original))
        .as("%s: the original stands", mishap)
        .isEqualTo(hasLeft);
    for (String hub : List.of("h0", "h1", "h2")) {
      site.total(hub);
      assertThat(site.view(hub).holdings().branches(unit.id())).as("%s", mishap).hasSize(1);
      if (!hasLeft) {
        assertThat(ByteSearch.filesWith(name, site.dir(hub))).as("%s", mishap).isEmpty();
      }
    }
  }

  private void put(boolean fails) throws IOException {
    MemoryDisk stick = new MemoryDisk(random.nextLong());
    if (fails && random.nextBoolean()) {
      stick.setFreeBytes(1_000);
    } else {
      stick.setSyncsFail(fails);
    }
    long size = unit.offline().protectQueue();
    try {
      new Packer(unit.folder(), new Pouch(stick)).putRecords(size, unit.offline()::giveOut);
    } catch (IOException e) {
      assertThat(fails).as("%s", e).isTrue();
    }
    assertThat(stick.list().isEmpty()).isEqualTo(fails);
  }

  private void bringRoster() throws IOException {
    List<Run> runs = TransferFiles.rosters(site.change).stream().map(SignedRoster::whole).toList();
    unit.offline().take(new Homecoming(runs, List.of()));
    unit.offline().protectQueue();
  }

  private void submit() {
    site.submit("h0").exitedWith(0);
    List.of("h0", "h1", "h2").forEach(site::total);
  }

  private Entry append(String kind, String value) throws IOException {
    unit.append(
        RecordJson.parse(
            "{\"kind\":\"%s\",\"key\":\"K\",\"op\":\"set\",\"value\":\"%s\"}"
                .formatted(kind, value)));
    return unit.entry();
  }

  private void cutPower() throws IOException {
    disk = disk.afterPowerCut();
    unit.abort();
    open(List.of());
  }

  private void open(List<Integer> hubs) throws IOException {
    unit =
        Unit.open(
            site.dir("u0"),
            UnitOptions.defaults().withDisk(disk).withConnector(links).withHubs(hubs));
  }

  @Test
  void aClosedLinkIsResetSoThatTheSystemSendsNoMoreOfIt() throws Exception {
    site.start("h0");
    UnitFolder folder = UnitFolder.read(site.dir("u0"));
    HubInfo hub = folder.roster().hub(0);
    InetAddress here = InetAddress.getLoopbackAddress();
    try (ServerSocket relay = new ServerSocket(0, 1, here);
        Socket fromUnit = new Socket(here, relay.getLocalPort());
        Socket near = relay.accept();
        Socket far = new Socket(here, hub.port())) {
      Thread.ofVirtual()
          .start(new FutureTask<>(() -> far.getInputStream().transferTo(near.getOutputStream())));
      FutureTask<Long> upward =
          new FutureTask<>(() -> near.getInputStream().transferTo(far.getOutputStream()));
      Thread.ofVirtual().start(upward);
      Connector.Link link = TlsConnector.secure(fromUnit, folder.key(), hub.key());

      assertThat(fromUnit.getSoLinger()).as("also when the process is killed").isZero();
      link.close();

      assertThatThrownBy(upward::get).hasCauseInstanceOf(SocketException.class);
    }
  }
}
