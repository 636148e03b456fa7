package muster.hub;

import java.io.IOException;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import muster.hub.net.LinkHooks;
import muster.hub.read.Reads;
import muster.io.disk.Disk;
import muster.protocol.Moment;
import muster.protocol.node.Node;

/**
 * The seams at which a test can replace or wrap a part of a hub.
 *
 * @param disk the hub's {@code data/} folder
 * @param clock is read from several threads
 */
public record HubParts(
    Disk disk,
    Supplier<Moment> clock,
    LinkHooks links,
    UnaryOperator<Node> node,
    UnaryOperator<Reads> reads) {

  /** The real disk and clock, with nothing wrapped. */
  public static HubParts real(HubFolder folder) throws IOException {
    return new HubParts(
        FirstStart.openData(folder.node()),
        () -> new Moment(System.nanoTime(), System.currentTimeMillis()),
        LinkHooks.NONE,
        UnaryOperator.identity(),
        UnaryOperator.identity());
  }

  public HubParts withDisk(Disk other) {
    return new HubParts(other, clock, links, node, reads);
  }

  public HubParts withClock(Supplier<Moment> other) {
    return new HubParts(disk, other, links, node, reads);
  }

  public HubParts withLinks(LinkHooks other) {
    return new HubParts(disk, clock, other, node, reads);
  }

  public HubParts withNode(UnaryOperator<Node> wrap) {
    return new HubParts(disk, clock, links, wrap, reads);
  }

  public HubParts withReads(UnaryOperator<Reads> wrap) {
    return new HubParts(disk, clock, links, node, wrap);
  }
}
