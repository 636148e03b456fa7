package muster.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static muster.cli.read.RunningCluster.muster;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.SequencedSet;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import muster.client.unit.Unit;
import muster.client.unit.UnitOptions;
import muster.hub.net.LinkHooks;
import muster.hub.net.Remote;
import muster.proof.crypto.SigningKey;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.protocol.invite.DeviceClaim;
import muster.protocol.invite.InvitationUses.Use;
import muster.protocol.wire.InvitationMessage.TellUses;
import muster.protocol.wire.Message;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The invariant of invitations. Once the running hubs have heard of an invitation's device, none
 * takes a record from another device with it, and the first is never refused. However often one is
 * used, no record is lost or queued in the clear, and every hub tells the operator.
 */
class RandomInvitationsTest extends OnAFreshCluster {
  private static final List<String> HUBS = List.of("h0", "h1", "h2");
  private static final List<String> UNITS = List.of("u2", "u3", "u4");
  private static final String SECRET = "A SECRET NAME";
  private static final int STEPS = 14;
  private static final UnitOptions NO_LINK = UnitOptions.defaults().withHubs(List.of());

  /** Each writes one power of two, so that a total says whose records count. */
  private record Device(String folder, String unit, int amount) {}

  /** Each strikes once in a run, and draws nothing that would change the other steps. */
  private interface Fault {
    void strike() throws IOException;
  }

  private final List<Device> admitted = new ArrayList<>();
  private final List<Device> refused = new ArrayList<>();
  private final Set<String> revoked = new HashSet<>();
  private final Set<Integer> hasWrittenOffline = new HashSet<>();
  private final SequencedSet<Integer> erased = new LinkedHashSet<>();

  /** What the units of the rare faults have had saved. */
  private int sideTotal;

  private Random random;
  private int devices;
  private int changes;

  static LongStream seeds() {
    return LongStream.range(Long.getLong("from", 0), Long.getLong("seeds", 2));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void onlyTheFirstDeviceGetsInAndNoRecordIsLost(long seed) throws IOException {
    random = new Random(new SplittableRandom(seed).nextLong());
    site.sign("kind", "casualty", "--seal", site.keygen("medic")).exitedWith(0);
    muster(
            "roster",
            "invite",
            site.authority,
            "--count",
            3,
            "--writes",
            "supply,casualty",
            "-o",
            root)
        .exitedWith(0);
    for (String hub : HUBS) {
      start(hub);
    }
    site.submit("h0").exitedWith(0);
    useTwiceInAPartition();
    List<Fault> rare =
        new ArrayList<>(
            List.of(
                this::replaceAuthority,
                this::narrowGrant,
                this::forkDevice,
                this::failDevicesDisk,
                this::restoreHub));
    Random when = new Random(~seed);
    Collections.shuffle(rare, when);

    for (int step = 0; step < STEPS; step++) {
      if (when.nextInt(STEPS - step) < rare.size()) {
        rare.removeLast().strike();
      }
      switch (random.nextInt(10)) {
        case 0, 1, 2, 3 -> use(pick(UNITS));
        case 4 -> restart(pick(HUBS));
        case 5 -> restoreDevice();
        case 6 -> changeRoster();
        case 7 -> forkRoster();
        case 8 -> erase();
        default -> revoke(pick(UNITS));
      }
    }
    use("u2");
    int total = sideTotal + admitted.stream().mapToInt(Device::amount).sum();
    assertThat(site.total(pick(HUBS))).isEqualTo(total);
    for (Device device : admitted) {
      if (!revoked.contains(device.unit)) {
        site.add(device.folder, "60s", 0).exitedWith(0);
      }
    }
    for (Device device : refused) {
      Path export = root.resolve(device.folder + ".export");
      muster("export", site.dir(device.folder), "-o", export).exitedWith(0);
      muster("ingest", site.dir("h0"), export).exitedWith(0);
      total += revoked.contains(device.unit) ? 0 : device.amount;
    }
    assertThat(site.total("h0")).isEqualTo(total);
    HUBS.forEach(site::stop);
    assertNoFileHas(SECRET, root);
  }

  private void useTwiceInAPartition() throws IOException {
    if (random.nextBoolean()) {
      awaitAtEveryHub("/invitations/unused", "u4");
      HUBS.forEach(site::stop);
      for (String hub : List.of("h0", "h1")) {
        start(hub);
        Device device = joinAndWrite("u4");
        await(() ->
            site.view(hub).holdings().frontier().entries().getLast().size() > 0
                || flush(device, "1s") == 0);
        admitted.add(device);
        site.stop(hub);
      }
      for (String hub : HUBS) {
        start(hub);
      }
      admitted.forEach(device -> assertThat(flush(device, "60s")).isZero());
      awaitAtEveryHub("/invitations/shared", "u4");
    }
  }

  private void use(String unit) throws IOException {
    boolean isFirst =
        !revoked.contains(unit) && admitted.stream().noneMatch(d -> d.unit.equals(unit));
    Device device = joinAndWrite(unit);
    if (isFirst) {
      assertThat(flush(device, "60s")).isZero();
      admitted.add(device);
      await(() -> HUBS.stream().allMatch(hub -> knowsADeviceOf(unit, hub)));
    } else {
      assertThat(flush(device, "500ms")).isNotZero();
      refused.add(device);
      if (!revoked.contains(unit)) {
        awaitAtEveryHub("/invitations/used_twice", unit);
      }
    }
  }

  private Device joinAndWrite(String unit) throws IOException {
    Device device = new Device("device" + devices, unit, 1 << devices++);
    Path invitation = root.resolve(unit + ".invite");
    if (random.nextBoolean()) {
      muster("join", site.dir(device.folder), "--invite", invitation);
    } else {
      writeOfflineAndDie(device, invitation);
    }
    site.append(
        device.folder,
        "0s",
        "{'kind':'casualty','key':'%s','op':'set','value':'%s'}".formatted(device.folder, SECRET),
        "{'kind':'supply','key':'water','op':'add','value':%d}".formatted(device.amount));
    Files.delete(root.resolve("input"));
    return device;
  }

  private void writeOfflineAndDie(Device device, Path invitation) throws IOException {
    InvitedDevice.setUp(site.dir(device.folder), invitation);
    Unit unit = Unit.open(site.dir(device.folder), NO_LINK);
    byte[] value = ('"' + SECRET + '"').getBytes(UTF_8);
    unit.append(
        FieldRecord.of("casualty", device.folder, Op.SET, 1, "", List.of(), value, new byte[0]));
    unit.abort();
    hasWrittenOffline.add(device.amount);
  }

  /** It may name the records of a device that no hub has let in. */
  private void erase() {
    if (!admitted.isEmpty()
        && erased.add(pick(Stream.concat(admitted.stream(), refused.stream()).toList()).amount)) {
      String key = "device" + Integer.numberOfTrailingZeros(erased.getLast());
      muster("erase", site.authority, "--kind", "casualty", "--key", key, "-o", site.change)
          .exitedWith(0);
      site.submit(pick(HUBS)).exitedWith(0);
    }
  }

  private int flush(Device device, String wait) {
    return muster("flush", site.dir(device.folder), "--wait", wait).exitCode();
  }

  /** The hub comes back with its list of devices as it was, lost, damaged or unwritable. */
  private void restart(String hub) throws IOException {
    site.stop(hub);
    Path list = site.dir(hub).resolve("invitations");
    switch (random.nextInt(5)) {
      case 0 -> Files.deleteIfExists(list);
      case 1 -> Files.write(list, new byte[] {1, 2, 3});
      case 2 -> Files.createDirectories(site.dir(hub).resolve("invitations.tmp/in-the-way"));
      case 3 -> {
        Files.deleteIfExists(list);
        PathUtils.deleteDirectory(site.dir(hub).resolve("data"));
      }
      default -> {}
    }
    start(hub);
    await(() ->
        status(hub).path("status").asText().equals("complete")
            && admitted.stream().allMatch(device -> knowsADeviceOf(device.unit, hub)));
  }

  /** With what it tells, h2 names devices of its own, and calls admitted ones refused. */
  private void start(String hub) throws IOException {
    SigningKey own = SigningKey.generate(random);
    site.startWithLinks(
        hub,
        new LinkHooks() {
          @Override
          public Message outgoing(Remote remote, Message message) {
            if (!hub.equals("h2") || !(message instanceof TellUses(List<Use> uses))) {
              return message;
            }
            DeviceClaim claim = uses.getFirst().claim();
            Use forged =
                new Use(new DeviceClaim(claim.unit(), own.verifyingKey(), claim.signature()), true);
            return new TellUses(
                Stream.concat(uses.stream(), Stream.of(new Use(claim, false), forged)).toList());
          }
        });
  }

  private void restoreDevice() throws IOException {
    List<Device> working = admitted.stream().filter(d -> !revoked.contains(d.unit)).toList();
    if (!working.isEmpty()) {
      Device old = pick(working);
      Device restored = new Device(old.folder + "-restored", old.unit, old.amount);
      muster("backup", site.dir(old.folder), "-o", site.dir(restored.folder)).exitedWith(0);
      admitted.set(admitted.indexOf(old), restored);
    }
  }

  private void changeRoster() {
    switch (random.nextInt(3)) {
      case 0 -> site.sign("kind", "casualty", "--rotate").exitedWith(0);
      case 1 -> site.sign("set", "u0", "--region", "r" + changes++).exitedWith(0);
      default -> site.sign("kind", "kind" + changes++, "--erasable").exitedWith(0);
    }
    site.submit(pick(HUBS)).exitedWith(0);
  }

  /** A unit that only the abandoned branch invited must stay an invited one. */
  private void forkRoster() throws IOException {
    String name = "forked" + changes++;
    Path other = site.copy(site.authority.getFileName().toString(), name + "-authority");
    Path folder = root.resolve(name);
    muster("roster", "invite", other, "--name", name, "-o", folder).exitedWith(0);
    site.sign("set", "u1", "--region", name).exitedWith(0);
    String kept = ChangeFile.read(site.change).roster().entry().root().hex();
    site.sign("resolve-fork", "--seen", folder.resolve("change"), "--keep", kept).exitedWith(0);
    site.submit(pick(HUBS)).exitedWith(0);
    awaitAtEveryHub("/invitations/unused", name);
    muster("join", site.dir(name + "-device"), "--invite", folder.resolve(name + ".invite"))
        .exitedWith(0);
    site.add(name + "-device", "60s", 0).exitedWith(0);
  }

  private void revoke(String unit) {
    long writers = admitted.stream().filter(device -> device.unit.equals(unit)).count();
    if (!unit.equals("u2") && writers < 2 && revoked.add(unit)) {
      long records =
          admitted.stream()
              .filter(device -> device.unit.equals(unit))
              .mapToLong(device -> hasWrittenOffline.contains(device.amount) ? 3 : 2)
              .sum();
      site.sign("revoke", unit, "--keep", records, "--hub", site.dir("h0")).exitedWith(0);
      site.submit("h0").exitedWith(0);
      await(() -> HUBS.stream().allMatch(hub -> site.view(hub).roster().unitNamed(unit).revoked()));
    }
  }

  /** The invitations still seal to the old key. */
  private void replaceAuthority() throws IOException {
    Path invitation = invite("away");
    Path replaced = site.copy("authority", "replaced");
    site.sign("rotate", "--to", site.dir("next")).exitedWith(0);
    site.authority = site.dir("next");
    publish();
    writeOfflineAndDie(new Device("away", "away", 0), invitation);
    muster("flush", site.dir("away"), "--wait=60s").exitedWith(0);
    Function<Path, String> readAs =
        reader ->
            muster(
                    "query",
                    site.dir("h0"),
                    "--kind=casualty",
                    "--key=away",
                    "--fresh=60s",
                    "--reader",
                    reader)
                .out();
    assertThat(readAs.apply(site.authority)).contains(SECRET);
    assertThat(readAs.apply(replaced)).doesNotContain(SECRET);
  }

  /** The device knows only the grant in its invitation. */
  private void narrowGrant() throws IOException {
    InvitedDevice.setUp(site.dir("narrowed"), invite("narrowed"));
    try (Unit unit = Unit.open(site.dir("narrowed"), NO_LINK)) {
      unit.append(addition(1 << 20));
    }
    site.sign("set", "narrowed", "--writes=road", "--keep=0").exitedWith(0);
    publish();
    assertThat(muster("flush", site.dir("narrowed"), "--wait=60s").exitedWith(1).err())
        .contains("DENIED");
  }

  /** A copy of the whole folder is the same device, so hubs keep both branches. */
  private void forkDevice() throws IOException {
    muster("join", site.dir("twin"), "--invite", invite("twin")).exitedWith(0);
    site.add("twin", "60s", 0).exitedWith(0);
    muster("backup", site.dir("twin"), "-o", site.dir("other-twin")).exitedWith(0);
    try (Unit unit = Unit.open(site.dir("other-twin"), NO_LINK)) {
      unit.append(addition(1 << 21));
    }
    site.add("twin", "60s", 1 << 22).exitedWith(0);
    muster("flush", site.dir("other-twin"), "--wait=60s").exitedWith(0);
    sideTotal += 3 << 21;
  }

  /** The first try leaves a key and no invitation, and the second cannot store the roster. */
  private void failDevicesDisk() throws IOException {
    Path invitation = invite("failing");
    Path folder = site.dir("failing");
    site.keygen("failing");
    for (String draft : List.of("invitation.tmp", "data/roster.tmp")) {
      Files.createDirectories(folder.resolve(draft).resolve("in-the-way"));
      muster("join", folder, "--invite", invitation);
      PathUtils.deleteDirectory(folder.resolve(draft));
    }
    muster("join", folder, "--invite", invitation).exitedWith(0);
    site.add("failing", "60s", 1 << 23).exitedWith(0);
    sideTotal += 1 << 23;
  }

  /** Its old folder has not heard of the first device. */
  private void restoreHub() throws IOException {
    Path invitation = invite("forgotten");
    site.stop("h1");
    Path old = site.copy("h1", "old-h1");
    start("h1");
    muster("join", site.dir("forgotten"), "--invite", invitation).exitedWith(0);
    await(() ->
        HUBS.stream()
            .noneMatch(
                hub -> status(hub).at("/invitations/unused").toString().contains("forgotten")));
    site.stop("h1");
    PathUtils.deleteDirectory(site.dir("h1"));
    Files.move(old, site.dir("h1"));
    site.startRestored("h1");
    await(() ->
        status("h1").path("status").asText().equals("complete")
            && !status("h1").at("/invitations/unused").toString().contains("forgotten"));
    muster("join", site.dir("second"), "--invite", invitation).exitedWith(1);
  }

  private Path invite(String name) throws IOException {
    Path folder = root.resolve(name + "-invitation");
    muster("roster", "invite", site.authority, "--name", name, "-o", folder).exitedWith(0);
    Files.copy(folder.resolve("change"), site.change, StandardCopyOption.REPLACE_EXISTING);
    publish();
    return folder.resolve(name + ".invite");
  }

  private void publish() {
    HUBS.forEach(hub -> site.submit(hub).exitedWith(0));
  }

  private static FieldRecord addition(int amount) {
    byte[] value = Integer.toString(amount).getBytes(UTF_8);
    return FieldRecord.of("supply", "water", Op.ADD, 1, "", List.of(), value, new byte[0]);
  }

  private boolean knowsADeviceOf(String unit, String hub) {
    return site.hub(hub)
            .invitationUses()
            .admitted(site.view(hub).roster().unitNamed(unit).id())
            .size()
        == admitted.stream().filter(device -> device.unit.equals(unit)).count();
  }

  private void awaitAtEveryHub(String list, String unit) {
    await(() -> HUBS.stream().allMatch(hub -> status(hub).at(list).toString().contains(unit)));
  }

  private JsonNode status(String hub) {
    return muster("status", site.dir(hub), "--json").exitedWith(0).json();
  }

  private <T> T pick(List<T> all) {
    return all.get(random.nextInt(all.size()));
  }

  static void await(BooleanSupplier condition) {
    for (int tries = 0; !condition.getAsBoolean(); tries++) {
      assertThat(tries).as("tries").isLessThan(1_200);
      LockSupport.parkNanos(50_000_000);
    }
  }

  static void assertNoFileHas(String text, Path folder) throws IOException {
    try (Stream<Path> all = Files.walk(folder)) {
      for (Path file : all.filter(Files::isRegularFile).toList()) {
        assertThat(new String(Files.readAllBytes(file), StandardCharsets.ISO_8859_1).contains(text))
            .as("%s", file)
            .isFalse();
      }
    }
  }
}
