package muster.lab.sim;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import muster.lab.timed.MemoryShareDisk;
import muster.proof.crypto.Hash;
import muster.proof.roster.Roster;
import muster.protocol.attach.AttachmentHost;
import muster.protocol.attach.AttachmentNode;
import muster.protocol.node.Event;
import muster.protocol.share.Attached;
import muster.protocol.view.HubView;
import muster.protocol.wire.AttachmentMessage;
import muster.protocol.wire.Lane;
import org.jspecify.annotations.Nullable;

/**
 * A simulated hub's real {@link AttachmentNode}, on that hub's links and its view of the roster.
 */
final class SimShares implements AttachmentHost {
  private static final long TICK_MICROS = 100_000;

  private final SimHub hub;
  private final List<String> warnings = new ArrayList<>();
  private MemoryShareDisk disk = new MemoryShareDisk();
  private @Nullable AttachmentNode node;
  private @Nullable Roster roster;

  SimShares(SimHub hub) {
    this.hub = hub;
  }

  MemoryShareDisk disk() {
    return disk;
  }

  void poweredOn() {
    if (hub.world.attachments.isOn()) {
      node = null;
      disk.cutPower(hub.world.random);
      tick();
    }
  }

  void emptyDisk() {
    disk = new MemoryShareDisk();
  }

  /** Whether it runs with that roster, and would tell {@code submit} that the hand-over is done. */
  boolean callsDone(Roster wanted) {
    return hub.running() && node != null && wanted.equals(roster) && node.awaitedHubs().isEmpty();
  }

  List<Integer> awaitedHubs() {
    return node == null ? List.of() : node.awaitedHubs();
  }

  /** Whether its log has named the file since the last change of hubs. */
  boolean hasWarnedOf(Hash file) {
    return warnings.stream().anyMatch(warning -> warning.contains(file.hex()));
  }

  /** Does nothing while the hub is off, frozen or not yet enrolled. */
  void run(Consumer<AttachmentNode> input) {
    HubView view = hub.view();
    if (!hub.world.attachments.isOn() || !hub.responsive() || view == null || !view.enrolled()) {
      return;
    }
    AttachmentNode live = node;
    if (live == null || roster == null || !view.roster().hasPrefix(roster.entry())) {
      if (live != null) {
        live.end();
      }
      live =
          new AttachmentNode(
              new AttachmentNode.Setup(view.hub(), hub.key(), disk, this, hub.world.random.split()),
              view.roster());
    }
    if (roster != null && !roster.quorum().equals(view.roster().quorum())) {
      warnings.clear();
    }
    node = live;
    roster = view.roster();
    live.see(view.roster(), hub.now().millis());
    input.accept(live);
    for (boolean busy = true; busy; ) {
      busy = live.work() == 0;
    }
  }

  @Override
  public void send(int peer, AttachmentMessage message) {
    hub.links.toPeers(List.of(peer), Lane.BULK, message);
  }

  @Override
  public boolean reaches(int peer) {
    return hub.links.reaches(peer);
  }

  /** The simulated files have no records. */
  @Override
  public boolean holds(Attached attached) {
    return true;
  }

  @Override
  public int diskLosses() {
    return Objects.requireNonNull(hub.view()).diskLosses();
  }

  @Override
  public long freeBytes() {
    return Long.MAX_VALUE;
  }

  @Override
  public long recordBytes() {
    return 0;
  }

  @Override
  public void callRetiredHubs() {
    hub.post(new Event.RetiredHubsWanted());
  }

  @Override
  public void warn(String problem) {
    warnings.add(problem);
    hub.world.log(null, hub + ": " + problem);
  }

  private void tick() {
    run(_ -> {});
    hub.later(TICK_MICROS, this::tick);
  }
}
