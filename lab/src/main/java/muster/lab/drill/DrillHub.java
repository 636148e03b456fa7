package muster.lab.drill;

import java.io.IOException;
import java.nio.file.Path;
import java.util.function.UnaryOperator;
import muster.cli.cluster.HubProcess;
import muster.hub.HubFolder;
import muster.hub.HubOptions;
import muster.hub.HubParts;
import muster.hub.net.LinkHooks;
import muster.hub.net.Remote;
import muster.lab.run.Child;
import muster.protocol.wire.Message;
import org.jspecify.annotations.Nullable;

/** The main class of a drill's hub. Its arguments are its folder and its {@link Conduct}. */
public final class DrillHub {
  private DrillHub() {}

  public static void main(String[] arguments) throws IOException, InterruptedException {
    HubFolder folder = HubFolder.open(Path.of(arguments[0]));
    Conduct conduct = Conduct.valueOf(arguments[1]);
    UnaryOperator<@Nullable Message> told =
        conduct.outgoing(folder.node().cluster(), folder.node().key());
    LinkHooks links =
        new LinkHooks() {
          @Override
          public @Nullable Message outgoing(Remote remote, Message message) {
            return told.apply(message);
          }
        };
    Child.obeyRunner(_ -> {});
    HubParts parts = HubParts.real(folder).withLinks(links).withNode(conduct::around);
    HubProcess.run(folder, HubOptions.DEFAULT, parts, _ -> {});
  }
}
