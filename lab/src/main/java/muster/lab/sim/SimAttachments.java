package muster.lab.sim;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import muster.lab.timed.MemoryShareDisk;
import muster.proof.crypto.Hash;
import muster.proof.log.Attachment;
import muster.proof.roster.Roster;
import muster.protocol.attach.Uploader;
import muster.protocol.share.Attached;
import muster.protocol.share.Keepers;
import muster.protocol.share.ShareName;
import muster.protocol.view.HubView;
import muster.protocol.wire.AttachmentMessage;
import org.jspecify.annotations.Nullable;

/**
 * Sends files to random hubs with a real {@link Uploader}, fails the disks of shares, and checks
 * that the present hubs can rebuild whatever was called saved.
 */
final class SimAttachments implements Uploader.Source {
  private static final int TICK_MILLIS = 100;

  private final SimWorld world;
  private final Map<Hash, byte[]> files = new HashMap<>();
  private final List<Attached> unsaved = new ArrayList<>();
  private final List<Attached> saved = new ArrayList<>();

  /** Shares outlive the branch that they were coded for, even if the authority mislays it. */
  private final Set<Roster> rosters = new HashSet<>();

  private @Nullable Uploader uploader;
  private @Nullable SimHub home;
  private long link;
  private boolean forked;

  SimAttachments(SimWorld world) {
    this.world = world;
  }

  void turnOn() {
    Uploader sender = new Uploader(this, world.random.split());
    uploader = sender;
    leave(link);
    world.hubs.forEach(hub -> hub.shares.poweredOn());
    world.scheduler.every(
        TICK_MILLIS,
        () -> {
          forked |= world.authority.tips().size() > 1;
          rosters.addAll(world.authority.tips());
          sender.advance(link, world.scheduler.millis());
        });
  }

  boolean isOn() {
    return uploader != null;
  }

  void attachAny() {
    byte[] bytes = new byte[world.random.nextInt(1, 3_000)];
    world.random.nextBytes(bytes);
    Attachment file = new Attachment(Hash.of(bytes), bytes.length, "image/jpeg");
    files.put(file.hash(), bytes);
    unsaved.add(new Attached(world.units.getFirst().id, files.size(), "road", file));
    if (world.random.nextInt(3) == 0) {
      leave(link);
    }
  }

  /** This loses nothing, so it is outside the budget. */
  void failAnyDisk() {
    MemoryShareDisk disk = world.anyHub().shares.disk();
    disk.setFailing(
        world.random.nextBoolean(), world.random.nextBoolean(), world.random.nextBoolean());
    world.scheduler.after(world.random.nextInt(6_000), () -> disk.setFailing(false, false, false));
  }

  /** Whether any honest hub would say that retired hubs may be stopped, as far as shares go. */
  boolean areHandedOver() {
    return !isOn()
        || honestSurvivors().stream()
            .anyMatch(hub -> hub.shares.callsDone(world.authority.roster()));
  }

  /**
   * Whether some honest hub would say so, but for retired hubs that can never answer, and for hubs
   * that wait for their shares.
   */
  boolean awaitOnlyDestroyedHubs() {
    Roster roster = world.authority.roster();
    return honestSurvivors().stream()
        .map(hub ->
            hub.shares.awaitedHubs().stream()
                .map(id -> world.hubOf(Objects.requireNonNull(roster.hub(id))))
                .filter(awaited -> world.isDestroyed(awaited) || !namesAShortFile(awaited))
                .toList())
        .anyMatch(rest ->
            !rest.isEmpty()
                && rest.stream()
                    .allMatch(hub -> world.isDestroyed(hub) && !world.serving().contains(hub)));
  }

  /** For when the retired hubs are gone. A declared loss or an abandoned branch may lose files. */
  void checkKept() {
    Roster roster = world.authority.roster();
    if (roster.lastForcedEpoch() > 0 || forked || !world.lossesAreWithinTheBudget()) {
      return;
    }
    for (Attached attached : saved) {
      world.rarePaths.reach("a saved attachment was looked for");
      if (IntStream.rangeClosed(0, roster.quorum().epoch())
          .noneMatch(epoch -> canBeRebuilt(attached, roster, epoch))) {
        throw new BrokenPromise(
            "too few shares are left of the saved file " + attached.file().hash());
      }
    }
  }

  @Override
  public Iterable<Attached> ready() {
    return unsaved;
  }

  @Override
  public byte[] read(Attachment file, long offset, int length) {
    return Arrays.copyOfRange(
        Objects.requireNonNull(files.get(file.hash())), (int) offset, (int) offset + length);
  }

  @Override
  public void saved(Attached attached) {
    unsaved.remove(attached);
    saved.add(attached);
  }

  @Override
  public void send(long used, AttachmentMessage message) {
    SimHub hub = Objects.requireNonNull(home);
    long unit = world.units.getFirst().id;
    hub.later(
        1_000,
        () ->
            hub.shares.run(node ->
                node.fromUnit(
                    unit, (AttachmentMessage.OfUnit) message, reply -> answer(hub, used, reply))));
  }

  @Override
  public void leave(long used) {
    home = world.anyHub();
    link++;
  }

  /** The sender goes by its hub's roster, as a unit does. */
  private void answer(SimHub hub, long used, AttachmentMessage reply) {
    HubView view = Objects.requireNonNull(hub.view());
    world.scheduler.after(
        1,
        () -> {
          if (used == link) {
            Objects.requireNonNull(uploader)
                .receive(reply, view.roster(), world.scheduler.millis());
          }
        });
  }

  /** Whether it has a share that too few others are left to complete, and its log has said so. */
  private boolean namesAShortFile(SimHub hub) {
    return hub.shares.disk().shares(ShareName.LEAST, Integer.MAX_VALUE).names().stream()
        .anyMatch(name -> hub.shares.hasWarnedOf(name.hash()) && isShort(name));
  }

  private boolean isShort(ShareName name) {
    long left =
        world.authority.roster().hubs().stream()
            .map(world::hubOf)
            .filter(hub -> !world.isDestroyed(hub) && hub.shares.disk().has(name))
            .count();
    return rosters.stream()
        .filter(name::isOn)
        .anyMatch(branch -> left < Keepers.of(branch, name.epoch()).needed());
  }

  private boolean canBeRebuilt(Attached attached, Roster roster, int epoch) {
    ShareName name = attached.name(epoch, ShareName.lineageOf(roster, epoch));
    return honestSurvivors().stream().filter(hub -> hub.shares.disk().has(name)).count()
        >= Keepers.of(roster, epoch).needed();
  }

  private List<SimHub> honestSurvivors() {
    return world.serving().stream()
        .filter(hub -> !world.isDestroyed(hub) && !world.isDishonest(hub))
        .toList();
  }
}
