package muster.lab.timed;

import java.util.function.Consumer;
import muster.lab.load.Alarm;
import muster.proof.roster.Roster;
import muster.protocol.attach.AttachmentHost;
import muster.protocol.attach.AttachmentNode;
import muster.protocol.attach.ShareDisk;
import muster.protocol.share.Attached;
import muster.protocol.view.HubView;
import muster.protocol.wire.AttachmentMessage;
import org.jspecify.annotations.Nullable;

/** A hub's real {@link AttachmentNode}, in place of {@code hub.attach}. Its work takes no time. */
final class VirtualShares implements AttachmentHost {
  private final Computer computer;
  private final Roster roster;
  private final HubLinks links;
  private final AttachmentNode node;
  private final Alarm timer;
  private @Nullable HubView view;

  VirtualShares(Computer computer, Setting setting, HubLinks links, ShareDisk disk) {
    this.computer = computer;
    this.roster = setting.roster();
    this.links = links;
    this.node =
        new AttachmentNode(
            new AttachmentNode.Setup(
                computer.id.index(),
                setting.keyOf(computer.id),
                disk,
                this,
                computer.random.split()),
            roster);
    this.timer = new Alarm(computer, () -> run(_ -> {}));
  }

  void see(HubView next) {
    view = next;
  }

  void run(Consumer<AttachmentNode> input) {
    node.see(roster, computer.now().millis());
    input.accept(node);
    timer.set(computer.nanos() + node.work() * Computer.MILLI);
  }

  @Override
  public void send(int hub, AttachmentMessage message) {
    links.sendAboutShares(hub, message);
  }

  @Override
  public boolean reaches(int hub) {
    return links.reaches(hub);
  }

  @Override
  public boolean holds(Attached attached) {
    return view != null && attached.isIn(view.holdings());
  }

  @Override
  public long freeBytes() {
    return Long.MAX_VALUE;
  }

  @Override
  public long recordBytes() {
    return 0;
  }

  /** No scenario changes the roster. */
  @Override
  public void callRetiredHubs() {}
}
