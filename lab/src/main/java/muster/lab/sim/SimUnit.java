package muster.lab.sim;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import muster.client.outbox.IdInUseException;
import muster.client.outbox.Outbox;
import muster.proof.crypto.SigningKey;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Run;
import muster.proof.log.Seal;
import muster.proof.roster.Erasures;
import muster.proof.roster.Roster;
import muster.proof.tree.Peaks;
import muster.protocol.runner.UnitHost;
import muster.protocol.runner.UnitRunner;
import muster.protocol.unit.Progress;
import muster.protocol.unit.SharedChecks;
import muster.protocol.unit.UnitEffect;
import muster.protocol.unit.UnitEvent;
import muster.protocol.unit.UnitNode;
import muster.protocol.wire.Lane;
import muster.protocol.wire.Message;
import muster.protocol.wire.Wire;
import muster.testkit.MemoryDisk;
import org.jspecify.annotations.Nullable;

/** A unit: the real node and outbox, on a simulated machine. A clone is a second one of these. */
final class SimUnit extends Machine implements UnitHost {
  private record Program(Outbox outbox, UnitNode node, UnitRunner runner) {}

  final long id;
  private final SigningKey key;
  private long keptBytes;
  private Roster roster;
  private MemoryDisk disk;
  private Seal rosterSeal;
  private Erasures wiped = Erasures.NONE;
  private boolean dying;
  private List<Integer> homes;
  private @Nullable Program program;
  private @Nullable Entry queued;

  SimUnit(
      SimWorld world, String name, long id, SigningKey key, Roster roster, List<Integer> homes) {
    super(world, name);
    this.id = id;
    this.key = key;
    this.roster = roster;
    this.homes = homes;
    this.rosterSeal = world.authority.signed(roster).seal();
    this.disk = new MemoryDisk(world.random.nextLong());
    this.keptBytes = world.random.nextBoolean() ? 0 : 1 << 20;
  }

  MemoryDisk disk() {
    return disk;
  }

  SimUnit cloned(List<Integer> otherHomes) {
    SimUnit clone = new SimUnit(world, name + "'", id, key, roster, otherHomes);
    clone.disk = disk.afterPowerCut();
    world.truth.copied(id);
    return clone;
  }

  void restore(MemoryDisk backup) {
    cutPower();
    disk = backup.afterPowerCut();
    queued = null;
    world.truth.copied(id);
  }

  /** Takes effect at the next start. */
  void setKeptBytes(long bytes) {
    keptBytes = bytes;
  }

  /** A unit that an abandoned branch of the roster enrolled refuses to start. */
  void start() {
    if (!running() && roster.unit(id) != null) {
      poweredOn();
      try {
        Outbox outbox = Outbox.open(disk, id, keptBytes);
        UnitNode node = new UnitNode(key, roster, outbox, new SharedChecks());
        program = new Program(outbox, node, new UnitRunner(node, this));
        program.node().rosterSealedBy(rosterSeal);
        wiped = Erasures.NONE;
        wipeSoon();
        if (queued != null
            && !world.truth.prefixes(Entry.of(id, outbox.queued())).contains(queued)) {
          throw new BrokenPromise(name + " has come back without " + queued + ", which was queued");
        }
      } catch (IOException e) {
        diskFailed(e);
      }
      handle(new UnitEvent.UseHubs(homes));
    }
  }

  void cutPower() {
    disk = disk.afterPowerCut();
    dying = false;
    if (running()) {
      poweredOff();
      program = null;
    }
  }

  /** Makes the disk fail from a few calls on, as when the power goes in the middle of a write. */
  void losePowerAtCall(int later) {
    dying = true;
    disk.dieAtCall(disk.calls() + later);
  }

  void move(List<Integer> newHomes) {
    homes = newHomes;
    perform(() -> handle(new UnitEvent.UseHubs(newHomes)));
  }

  Roster roster() {
    return roster;
  }

  /** Runs {@code join} again. */
  void rejoin(Roster newer) {
    cutPower();
    roster = newer;
    rosterSeal = world.authority.signed(newer).seal();
  }

  /** How many of its records are not yet saved. */
  long unsaved() {
    return program == null ? 1 : program.outbox().appended().size() - program.outbox().saved();
  }

  Progress progress() {
    return Objects.requireNonNull(program).node().progress();
  }

  UnitNode node() {
    return Objects.requireNonNull(program).node();
  }

  SigningKey key() {
    return key;
  }

  String trouble() {
    return program == null ? "off" : program.node().progress() + " " + program.node().trouble();
  }

  void append(List<FieldRecord> records) {
    Program live = program;
    if (live == null || !responsive()) {
      return;
    }
    try {
      Peaks before = live.outbox().appended();
      world.truth.wrote(id, before, records);
      live.outbox().append(records.iterator(), null);
      later(world.random.nextLong(200, 8_000), this::sync);
    } catch (IdInUseException e) {
      // Ids then clash only where a unit cannot know, as after a restore.
      world.rarePaths.reach("an id was refused");
      append(records.stream().map(SimUnit::withoutId).toList());
    } catch (IOException e) {
      diskFailed(e);
    }
  }

  private static FieldRecord withoutId(FieldRecord old) {
    return FieldRecord.of(
        old.kind(),
        old.key(),
        old.op(),
        old.timeMillis(),
        "",
        old.supersedes(),
        old.value(),
        old.blob());
  }

  private void sync() {
    try {
      Outbox outbox = Objects.requireNonNull(program).outbox();
      outbox.sync();
      queued = Entry.of(id, outbox.queued());
      handle(new UnitEvent.Tick());
    } catch (IOException e) {
      diskFailed(e);
    }
  }

  boolean hasWiped() {
    return program == null || roster.orders().stream().allMatch(wiped::includes);
  }

  private void wipeSoon() {
    if (!roster.orders().isEmpty()) {
      later(world.random.nextLong(200, 20_000), this::wipeKeys);
    }
  }

  private void wipeKeys() {
    try {
      Objects.requireNonNull(program).outbox().wipe(roster.erasures());
      wiped = roster.erasures();
      world.erasures.checkWiped(this, disk, wiped);
    } catch (IOException e) {
      diskFailed(e);
    }
  }

  private void diskFailed(IOException e) {
    if (!dying) {
      throw new BrokenPromise(name + " cannot go on with a sound disk: " + e.getMessage());
    }
    cutPower();
  }

  private void handle(UnitEvent event) {
    if (program != null) {
      program.runner().accept(event);
    }
  }

  @Override
  public Connection dial(UnitEffect.Dial dial) {
    HubCall call = new HubCall(dial);
    later(world.random.nextLong(5_000, 150_000), call::connect);
    return call;
  }

  @Override
  public void storeRoster(Run run) {
    roster = Roster.of(run.records());
    rosterSeal = run.seal();
    wipeSoon();
  }

  @Override
  public void report(Progress progress) {
    world.promises.saved(new Entry(id, progress.saved(), progress.savedRoot()));
  }

  @Override
  public void wakeAt(long millis) {
    wakeAt(
        Math.min(millis, now().millis() + 60_000) * 1_000_000, () -> handle(new UnitEvent.Tick()));
  }

  private final class HubCall implements Connection {
    private final UnitEffect.Dial dial;
    private final List<Message> early = new ArrayList<>();
    private @Nullable SimConnection connection;
    private boolean hungUp;

    HubCall(UnitEffect.Dial dial) {
      this.dial = dial;
    }

    @Override
    public void send(Message message) {
      if (connection == null) {
        early.add(message);
      } else {
        connection.send(SimUnit.this, Lane.LIVE, Wire.encode(message));
      }
    }

    @Override
    public void close() {
      hungUp = true;
      if (connection != null) {
        connection.close(SimUnit.this);
      }
    }

    void connect() {
      if (hungUp) {
        return;
      }
      SimHub hub = world.hubOf(dial.hub());
      Runnable closed = () -> handle(new UnitEvent.Closed(dial.link(), "closed"));
      SimConnection.End end =
          new SimConnection.End(
              SimUnit.this,
              message -> handle(new UnitEvent.Received(dial.link(), message)),
              closed);
      connection = world.network.canConnect(SimUnit.this, hub) ? hub.links.accept(id, end) : null;
      if (connection == null) {
        closed.run();
      } else {
        early.forEach(this::send);
      }
    }
  }
}
