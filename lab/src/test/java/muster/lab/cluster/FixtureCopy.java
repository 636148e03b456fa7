package muster.lab.cluster;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import muster.cli.cluster.FreePorts;
import muster.hub.Hub;
import muster.hub.HubFolder;
import muster.hub.HubOptions;
import muster.hub.HubParts;
import muster.hub.api.ApiListener;
import muster.testkit.DiskCopies;

/**
 * A folder of {@code src/test/fixtures} that a test may change.
 *
 * @param port for its hubs, since the one on the roster may be taken on this machine
 */
record FixtureCopy(Path folder, int port) {
  static final String HOST = "127.0.0.1";

  static FixtureCopy of(String name, Path temp) throws IOException {
    Path copy = temp.resolve("files");
    DiskCopies.copy(
        Path.of(System.getProperty("muster.root"), "lab/src/test/fixtures", name), copy);
    return new FixtureCopy(copy, FreePorts.consecutive(1));
  }

  Path resolve(String name) {
    return folder.resolve(name);
  }

  Hub start(String name) throws IOException {
    HubFolder hub = HubFolder.open(resolve(name));
    InetSocketAddress address = new InetSocketAddress(InetAddress.ofLiteral(HOST), port);
    return Hub.start(
        hub, new HubOptions(false, address, ApiListener.loopback(0)), HubParts.real(hub));
  }
}
