package muster.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongConsumer;
import muster.api.ClusterToken;
import muster.api.PrivateJson;
import muster.api.TokenGrant;
import muster.api.mirror.MirrorRequest;
import muster.api.mirror.MirrorScope;
import muster.api.pouch.Homecoming;
import muster.api.pouch.MirrorOrder;
import muster.api.pouch.Parcel;
import muster.api.pouch.ParcelReply;
import muster.client.attach.AttachmentFolder;
import muster.client.input.RecordJson;
import muster.client.input.RefusedException;
import muster.client.outbox.GivenOut;
import muster.client.read.ApiAccess;
import muster.client.read.ApiException;
import muster.client.read.ClusterHubs;
import muster.client.unit.Unit;
import muster.client.unit.UnitOptions;
import muster.client.unit.UnitRevokedException;
import muster.client.unit.UnitStatus;
import muster.depot.mirror.Edition;
import muster.depot.mirror.Mirror;
import muster.depot.mirror.MirrorSettings;
import muster.depot.pouch.Courier;
import muster.depot.pouch.Packer;
import muster.depot.pouch.Pouch;
import muster.depot.pouch.Unpacker;
import muster.io.disk.Disk;
import muster.io.folder.NodeFolder;
import muster.io.transfer.SignedRoster;
import muster.proof.codec.Decoder;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.crypto.SigningKey;
import muster.proof.log.Attachment;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Head;
import muster.proof.merge.QueryVersion;
import muster.proof.roster.ErasedKey;
import muster.proof.roster.KeyArea;
import muster.proof.roster.ReleaseLevel;
import muster.proof.roster.RosterChange;
import muster.proof.roster.WriteGrant;
import muster.proof.tree.Peaks;
import muster.protocol.share.Attached;
import muster.protocol.unit.Progress;
import muster.protocol.wire.HubMessage;
import muster.testkit.MemoryDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A record that a pouch calls saved survives the loss of any {@code f} hubs, whatever {@code b}
 * hubs, the carrier and the disks do. What has left in one is never rewritten, and the carrier
 * reads none of it.
 */
class PouchModelTest {
  private static final int FIRST_SEED = Integer.getInteger("muster.firstSeed", 0);
  private static final int SEEDS = Integer.getInteger("muster.seeds", 30);
  private static final int STEPS = 60;
  private static final int CRASHES = 1;
  private static final String WORDS = "PRIVATE WORDS";

  @TempDir private Path temp;

  private final Set<String> reached = new TreeSet<>();

  @Test
  void whatAPouchCallsSavedIsSaved() throws IOException {
    for (int seed = FIRST_SEED; seed < FIRST_SEED + SEEDS; seed++) {
      try (Trips trips = new Trips(seed)) {
        for (int step = 0; step < STEPS; step++) {
          trips.when = "seed " + seed + ", step " + step;
          trips.step();
        }
        trips.finishCalmly();
      }
    }
    assertThat(String.join("\n", reached))
        .contains(
            "records saved", "a file saved", "an edition", "DAMAGED", "do not count", "revoked")
        .contains("did not ask for it", "encrypted late", "left plain", "a disk failed");
  }

  @Test
  void aFileThatDoesNotFitIsLeftOutAndAFullStickIsDelivered() throws IOException {
    try (Trips trips = new Trips(0)) {
      trips.hubs.calm = true;
      Trips.Device device = trips.devices.getFirst();
      device.append(new byte[2_000_000]);
      device.append(new byte[300_000]);
      trips.stick.setFreeBytes(1_000_000);
      assertThat(device.put().leftOut()).singleElement().asString().contains("no room");
      trips.stick.setFreeBytes(1_000);
      var roster = SignedRoster.sign(trips.cluster.roster(), MemoryCluster.key("authority"), 0);

      new Courier(new Pouch(trips.stick), trips.hubs::deliver, () -> List.of(roster))
          .deliver(_ -> {});

      device.take();
      assertThat(device.unit.status().unsaved()).isZero();
      assertThat(device.unit.status().unsavedAttachments()).isOne();
    }
  }

  @Test
  void aHubThatCannotSaveIsStillGivenEveryParcel() throws IOException {
    try (Trips trips = new Trips(0)) {
      for (Trips.Device device : trips.devices) {
        device.append(true);
        device.put();
      }
      List<Parcel> given = new ArrayList<>();

      trips.deliver(
          trips.stick,
          (parcel, _) -> {
            given.add(parcel);
            throw new ApiException(503, "The hub got only 1 of 2 receipts in time.");
          });

      assertThat(given).as("each unit's records, file and order").hasSize(6);
    }
  }

  @Test
  void aDeliveryThatIsCutShortAnywhereLeavesNoDamage() throws IOException {
    for (int calls = 0; calls < 60; calls++) {
      try (Trips trips = new Trips(100 + calls)) {
        trips.hubs.calm = true;
        trips.devices.getFirst().append(false);
        trips.devices.getFirst().put();
        trips.stick.failCall(trips.stick.calls() + calls);
        try {
          trips.deliver(trips.stick, trips.hubs::deliver);
        } catch (IOException _) {
          // The next delivery goes on.
        }
        trips.stick.failCalls();
        trips.deliver();
      }
    }
    assertThat(String.join("\n", reached)).doesNotContain("DAMAGED");
  }

  @Test
  void aHubThatIsBehindLeavesTheNewerRosterInThePouch() throws IOException {
    try (Trips trips = new Trips(0)) {
      var older = SignedRoster.sign(trips.cluster.roster(), MemoryCluster.key("authority"), 0);
      trips.cluster.change(ForgedStory.sealingRoads());
      trips.deliver();

      new Courier(new Pouch(trips.stick), trips.hubs::deliver, () -> List.of(older))
          .deliver(_ -> {});

      trips.devices.getFirst().take();
      assertThat(trips.devices.getFirst().unit.roster().protection("road")).isNotNull();
    }
  }

  @Test
  void aBusyHubIsAskedAgain() throws IOException {
    try (Trips trips = new Trips(0)) {
      trips.hubs.calm = true;
      Trips.Device device = trips.devices.getFirst();
      device.append(false);
      device.put();
      AtomicInteger tries = new AtomicInteger();

      trips.deliver(
          trips.stick,
          (parcel, good) ->
              tries.incrementAndGet() < 3
                  ? new ParcelReply.Declined(HubMessage.Refused.WASTEFUL.text())
                  : trips.hubs.deliver(parcel, good));

      device.take();
      assertThat(device.unit.status().unsaved()).isZero();
    }
  }

  @Test
  void aStickWithNoRoomForNamesCarriesAllInTurnAndALockedOneDelivers() throws IOException {
    try (Trips trips = new Trips(0)) {
      trips.hubs.calm = true;
      Trips.Device device = trips.devices.getFirst();
      for (int i = 0; i < 4; i++) {
        device.append(new byte[600_000 + i]);
      }
      for (int trip = 0; trip < 4; trip++) {
        Disk cramped = withNames(trips.stick, 5);
        Packer packer = new Packer(device.unit.folder(), new Pouch(cramped));
        packer.putRecords(device.unit.offline().protectQueue(), device.unit.offline()::giveOut);
        packer.putRest(device.mirror);
        trips.deliver(cramped, trips.hubs::deliver);
        device.take();
      }
      assertThat(device.unit.status().unsavedAttachments()).isZero();

      device.append(false);
      device.put();
      trips.cluster.change(ForgedStory.sealingRoads());
      assertThatThrownBy(() -> trips.deliver(withNames(trips.stick, 0), trips.hubs::deliver))
          .hasMessageContaining("did not take the roster");
      trips.assertSurvives(device.unit.entry());
    }
  }

  /** It takes no new name past that number. With none, it cannot be written at all. */
  private static Disk withNames(Disk disk, int names) {
    InvocationHandler handler =
        (_, method, arguments) -> {
          boolean adds =
              method.getName().equals("replace")
                  || (method.getName().equals("open")
                      && !disk.list().contains((String) arguments[0]));
          if ((adds && disk.list().size() >= names)
              || (names == 0 && method.getName().matches("openExisting|delete|rename"))) {
            throw new IOException("No space left on device");
          }
          try {
            return method.invoke(disk, arguments);
          } catch (InvocationTargetException e) {
            throw e.getCause();
          }
        };
    return (Disk)
        Proxy.newProxyInstance(Disk.class.getClassLoader(), new Class<?>[] {Disk.class}, handler);
  }

  @Test
  void aCopyOfAUnitLeavesTheOthersReceipts() throws IOException {
    try (Trips trips = new Trips(0)) {
      trips.hubs.calm = true;
      Trips.Device device = trips.devices.getFirst();
      MemoryDisk copy = device.disk.afterPowerCut();
      device.append(false);
      device.put();
      trips.deliver();
      MemoryDisk writer = device.disk.afterPowerCut();

      device.restart(copy);
      device.take();
      device.append(false);
      device.take();
      device.restart(writer);
      device.take();

      assertThat(device.unit.status().saved()).isOne();
      assertThat(trips.stick.list()).noneMatch(name -> name.endsWith(".reply"));
    }
  }

  @Test
  void aUnitWithAFullDiskFillsAPouch() throws IOException {
    try (Trips trips = new Trips(0)) {
      Trips.Device device = trips.devices.getFirst();
      device.append(false);
      for (int puts = 0; puts < 3; puts++) {
        device.disk.setFreeBytes(0);

        assertThat(device.put().records()).isOne();
      }
    }
  }

  private final class Trips implements AutoCloseable {
    private final Random random;
    private final MemoryCluster cluster;
    private final ReceivingHubs hubs;
    private final List<Device> devices = new ArrayList<>();

    /** Every file that the carrier has ever had in hand. */
    private final List<Map.Entry<String, byte[]>> carried = new ArrayList<>();

    private MemoryDisk stick;
    private MemoryDisk failing;
    private String when = "";

    Trips(int seed) throws IOException {
      random = new Random(new Random(seed).nextLong());
      cluster = new MemoryCluster(temp.resolve("cluster"), ReleaseLevel.NEWEST, 1);
      hubs = new ReceivingHubs(cluster, random);
      stick = new MemoryDisk(seed);
      changeHubs(List.of());
      for (int i = 0; i < 2; i++) {
        devices.add(new Device(temp.resolve(seed + "-" + i), cluster.enrol("u" + i)));
      }
    }

    void step() throws IOException {
      cluster.pass(60_000);
      Device device = devices.get(random.nextInt(devices.size()));
      int draw = random.nextInt(20);
      if (draw < 14) {
        boolean fails = random.nextInt(7) == 0;
        if (fails) {
          failing = random.nextBoolean() ? stick : device.disk;
          LongConsumer fault = random.nextBoolean() ? failing::failCall : failing::dieAtCall;
          fault.accept(failing.calls() + random.nextInt(30));
        }
        try {
          work(draw, device);
        } catch (IOException | UncheckedIOException | RefusedException e) {
          assertThat(fails).as("%s: %s", when, e).isTrue();
          reached.add("a disk failed");
        }
        if (fails) {
          stick = stick.afterPowerCut();
          device.restart(null);
        }
      } else {
        switch (draw) {
          case 14, 15 -> meddle(device);
          case 16, 17 -> changeRoster(device);
          case 18 -> device.restart(null);
          default -> device.dieAndBeRestored();
        }
      }
      check();
    }

    private void work(int draw, Device device) throws IOException {
      switch (draw) {
        case 0, 1, 2, 3 -> device.append(random.nextInt(5) == 0);
        case 4, 5, 6, 7 -> device.put();
        case 8, 9 -> deliver();
        case 10 -> {
          device.append(true);
          device.put();
          forgeReceipts(device);
          device.take();
        }
        default -> device.take();
      }
    }

    private void deliver() throws IOException {
      Map<String, Parcel> before = parcels();
      // Its copy is made by a power cut, which can bring back a parcel that the carrier deleted.
      before.keySet().retainAll(stick.list());
      var roster = SignedRoster.sign(cluster.roster(), MemoryCluster.key("authority"), 0);
      try {
        new Courier(new Pouch(stick), hubs::deliver, () -> List.of(roster))
            .deliver(done -> reached.addAll(done.left()));
      } finally {
        stick = stick.afterPowerCut();
        before.keySet().removeAll(stick.list());
        for (Parcel wiped : before.values()) {
          if (wiped.label() instanceof Parcel.Records(Head head)) {
            assertSurvives(head.entry());
          }
        }
      }
    }

    void deliver(Disk on, Courier.Post post) throws IOException {
      var roster = SignedRoster.sign(cluster.roster(), MemoryCluster.key("authority"), 0);
      new Courier(new Pouch(on), post, () -> List.of(roster)).deliver(_ -> {});
    }

    private void meddle(Device device) throws IOException {
      List<String> names = stick.list();
      switch (names.isEmpty() ? 0 : random.nextInt(7)) {
        case 0 -> stick = new MemoryDisk(random.nextLong());
        case 1 -> stick.delete(names.get(random.nextInt(names.size())));
        case 2 -> stick.rot();
        case 3 -> {
          for (var old :
              carried.stream().filter(file -> file.getKey().endsWith(".reply")).toList()) {
            stick.replace(old.getKey(), old.getValue());
          }
        }
        case 4 -> forgeEdition(device);
        default -> {
          for (int i = 0; i < 4; i++) {
            var old = carried.get(random.nextInt(carried.size()));
            stick.replace(old.getKey(), old.getValue());
          }
        }
      }
    }

    /** The liar's own replies, which no courier's command would have put there. */
    private void forgeReceipts(Device device) throws IOException {
      for (Parcel parcel : parcels().values()) {
        try {
          if (parcel.unit() == device.unit.id()) {
            stick.replace(
                "%016x-1-%x.reply".formatted(parcel.unit(), random.nextInt()),
                hubs.deliver(parcel, _ -> true).toBytes());
          }
        } catch (IOException | MalformedException _) {
          // That one is of no use to it.
        }
      }
    }

    /** Anybody can seal to a unit, and have hubs follow a challenge of their own. */
    private void forgeEdition(Device device) throws IOException {
      SigningKey key = MemoryCluster.key("h0");
      var request =
          new MirrorRequest(
              MirrorScope.parse(List.of("road")),
              device.unit.id(),
              device.unit.roster().entry(),
              Hash.ZERO,
              null,
              QueryVersion.LATEST);
      MirrorOrder order =
          MirrorOrder.sign(request, device.token, key, key, cluster.roster().cluster());
      stick.replace(
          "%016x-3.reply".formatted(device.unit.id()),
          hubs.edition(order).sealedTo(device.unit.folder().key().verifyingKey()).toBytes());
    }

    private void changeRoster(Device device) {
      switch (random.nextInt(8)) {
        case 0 -> cluster.revoke(device.enrolled, 0);
        case 1 ->
            cluster.grant(
                device.enrolled,
                new WriteGrant(
                    List.of(new KeyArea("road", "")), List.of(), List.of(), WriteGrant.NO_QUOTA));
        case 2 ->
            cluster.change(new RosterChange.Erase(List.of(ErasedKey.of("road", "R1")), List.of()));
        case 3 -> changeHubs(List.of(cluster.roster().quorum().hubs().get(1)));
        case 4 -> cluster.change(ForgedStory.sealingRoads());
        default -> cluster.change(RosterChange.ProtectKind.erasable("road", List.of()));
      }
    }

    private void changeHubs(List<Integer> retired) {
      int id = cluster.roster().hubs().size();
      var hub =
          new RosterChange.NewHub(
              "h" + id, "", MemoryCluster.key("h" + id).verifyingKey(), "localhost", id + 1);
      cluster.change(new RosterChange.ChangeHubs(List.of(hub), retired, CRASHES, 1, false));
      retired.forEach(old -> hubs.handOver(old, id));
    }

    private void check() throws IOException {
      for (String name : stick.list()) {
        byte[] bytes = stick.readAll(name);
        assertThat(new String(bytes, StandardCharsets.ISO_8859_1).contains(WORDS))
            .as(when)
            .isFalse();
        carried.add(Map.entry(name, bytes));
      }
      for (Device device : devices) {
        device.check();
      }
    }

    void finishCalmly() throws IOException {
      hubs.calm = true;
      for (Device device : devices) {
        device.put();
      }
      deliver();
      for (Device device : devices) {
        device.take();
        UnitStatus status = device.unit.status();
        // A restore may leave the file of a record that it has lost.
        boolean filesSaved =
            new AttachmentFolder(device.folder)
                .notes().stream()
                    .noneMatch(note -> note.isOf(device.unit.id(), 0, status.queued()));
        assertThat(status.revoked() || (status.unsaved() == 0 && filesSaved))
            .as("%s: %s", when, status)
            .isTrue();
      }
      check();
    }

    private void assertSurvives(Object thing) {
      assertThat(hubs.holders(thing))
          .as("%s: honest holders of %s", when, thing)
          .isGreaterThan(CRASHES);
    }

    private Map<String, Parcel> parcels() throws IOException {
      Map<String, Parcel> all = new TreeMap<>();
      MemoryDisk copy = stick.afterPowerCut();
      for (String name : copy.list()) {
        try {
          if (name.endsWith(".parcel")) {
            Parcel parcel = Decoder.whole(copy.readAll(name), Parcel::read);
            var _ = parcel.sender(cluster.roster());
            all.put(name, parcel);
          }
        } catch (MalformedException _) {
          // The carrier has damaged it.
        }
      }
      return all;
    }

    @Override
    public void close() throws IOException {
      for (Device device : devices) {
        device.unit.abort();
      }
    }

    private final class Device {
      private final Path folder;
      private final MemoryUnit enrolled;
      private final ClusterToken token;
      private final Mirror mirror;

      /** The heads that have left this copy of the unit. */
      private final Set<Entry> left = new HashSet<>();

      private MemoryDisk disk = new MemoryDisk(random.nextLong());
      private Unit unit;
      private long saidSaved;
      private long mirroredMillis;

      Device(Path folder, MemoryUnit enrolled) throws IOException {
        this.folder = folder;
        this.enrolled = enrolled;
        Hash id = cluster.roster().cluster();
        SigningKey authority = MemoryCluster.key("authority");
        NodeFolder.create(
            folder,
            enrolled.log().key(),
            id,
            SignedRoster.sign(cluster.roster(), authority, 0).whole());
        SigningKey secret = MemoryCluster.key("token");
        token =
            ClusterToken.sign(
                new TokenGrant("t", secret.verifyingKey(), 0, TokenGrant.Use.READ, null, null),
                id,
                authority);
        Path file = folder.resolve("token");
        PrivateJson.replace(
            file,
            new ApiAccess(
                "", token.textWith(secret), null, null, ClusterHubs.of(cluster.roster())));
        mirror =
            new Mirror(
                new MemoryDisk(0),
                id,
                () -> () -> {},
                () -> Instant.ofEpochMilli(cluster.peekMillis()));
        mirror.configure(
            MirrorSettings.of(file, MirrorScope.parse(List.of("road")), Duration.ofMinutes(1)));
        open();
      }

      private void open() throws IOException {
        unit = Unit.open(folder, UnitOptions.defaults().withDisk(disk).withHubs(List.of()));
      }

      void restart(MemoryDisk other) throws IOException {
        MemoryDisk found = (other == null ? disk : other).afterPowerCut();
        unit.abort();
        disk = found;
        open();
      }

      /** Receipts may then be on their way for other records at the same positions. */
      void dieAndBeRestored() throws IOException {
        MemoryDisk backup = disk.afterPowerCut();
        append(false);
        put();
        deliver();
        left.clear();
        restart(backup);
        append(false);
      }

      void append(byte[] photo) throws IOException {
        FieldRecord record = RecordJson.parse(ForgedStory.OPEN.replace('\'', '"'));
        Attachment file = unit.attachments().add(new ByteArrayInputStream(photo), null);
        unit.append(record.with(record.details().withAttachments(List.of(file))));
      }

      void append(boolean withFile) throws IOException {
        FieldRecord record =
            RecordJson.parse(
                "{\"kind\":\"road\",\"key\":\"R%d\",\"op\":\"set\",\"value\":\"%s %d\"}"
                    .formatted(random.nextInt(3), WORDS, random.nextInt()),
                cluster.nowMillis());
        if (withFile) {
          String photo = (WORDS + random.nextInt()).repeat(random.nextInt(8) == 0 ? 30_000 : 1);
          Attachment file =
              unit.attachments().add(new ByteArrayInputStream(photo.getBytes(UTF_8)), null);
          record = record.with(record.details().withAttachments(List.of(file)));
        }
        try {
          unit.append(record);
        } catch (RefusedException | UnitRevokedException _) {
          // It has heard that the key is erased, or that it is revoked.
        }
      }

      Packer.Packed put() throws IOException {
        Pouch pouch = new Pouch(stick);
        unit.offline()
            .take(new Homecoming(Unpacker.rosterIn(pouch, unit.folder(), _ -> {}), List.of()));
        Entry before = unit.entry();
        Entry noted = GivenOut.noted(disk);
        long size = unit.offline().protectQueue();
        reached.add(before.equals(unit.entry()) ? "" : "encrypted late");
        long fresh = Math.max(unit.progress().saved(), noted == null ? 0 : noted.size());
        unit.offline()
            .kept()
            .read(
                0,
                size,
                (log, record, _) -> {
                  if (unit.roster().protection("road") != null && !record.isProtected()) {
                    assertThat(log.size() < fresh).as("%s: a plain record leaves", when).isTrue();
                    reached.add("left plain");
                  }
                });
        Packer packer = new Packer(unit.folder(), pouch);
        try {
          packer.putRecords(
              size,
              end -> {
                unit.offline().giveOut(end);
                left.add(end);
              });
        } finally {
          if (failing != disk && !left.contains(unit.entry())) {
            assertThat(GivenOut.noted(disk)).as("%s: nothing has left", when).isEqualTo(noted);
          }
        }
        Packer.Packed packed = packer.putRest(mirror);
        if (packed.records() > 0 && packed.leftOut().isEmpty()) {
          assertThat(left).as("%s: the unit is told of all that went", when).contains(unit.entry());
        }
        return packed;
      }

      void take() throws IOException {
        List<Attached> before = new ArrayList<>(new AttachmentFolder(folder).unsaved().files());
        long savedBefore = unit.progress().saved();
        reached.addAll(
            Unpacker.unpack(new Pouch(stick), unit.folder(), unit.offline()::take, mirror)
                .unused());
        saidSaved = unit.progress().saved();
        reached.add(saidSaved > savedBefore ? "records saved" : "");
        before.removeAll(new AttachmentFolder(folder).unsaved().files());
        for (Attached gone : before) {
          if (!gone.isErasedBy(cluster.roster().erasures())) {
            assertSurvives(gone.file().hash());
            reached.add("a file saved");
          }
        }
      }

      void check() throws IOException {
        Progress progress = unit.progress();
        assertThat(progress.saved()).as(when).isGreaterThanOrEqualTo(saidSaved);
        if (progress.saved() > 0) {
          assertSurvives(new Entry(unit.id(), progress.saved(), progress.savedRoot()));
        }
        Set<Entry> own = new HashSet<>(List.of(Entry.of(unit.id(), Peaks.EMPTY)));
        unit.offline()
            .kept()
            .read(0, Long.MAX_VALUE, (_, _, log) -> own.add(Entry.of(unit.id(), log)));
        assertThat(own.containsAll(left)).as("%s: what has left is not rewritten", when).isTrue();
        Entry noted = GivenOut.noted(disk);
        long fixed = Math.max(progress.saved(), noted == null ? 0 : noted.size());
        assertThat(left)
            .as("%s: nor can it be after a restart", when)
            .allMatch(head -> head.size() <= fixed);
        Edition edition = mirror.edition();
        if (edition != null) {
          assertThat(edition.asOfMillis()).as(when).isGreaterThanOrEqualTo(mirroredMillis);
          assertThat(edition.proof().witnesses().anchor().nonceParts())
              .as(when)
              .doesNotContain(Hash.ZERO);
          mirroredMillis = edition.asOfMillis();
          reached.add("an edition");
        }
      }
    }
  }
}
