package muster.lab.demo;

import java.io.IOException;
import java.nio.file.Path;
import muster.cli.cluster.HubProcess;
import muster.hub.HubFolder;
import muster.hub.HubOptions;
import muster.hub.HubParts;
import muster.lab.run.Child;

/**
 * A hub process whose {@link HubLinkSwitch} the demo can pull, by a line "true" on its standard
 * input. It ends with that input, so it cannot outlive the demo.
 */
public final class DemoHub {

  private DemoHub() {}

  /** The one argument is the hub's folder. It prints a line once it serves, and for each order. */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    HubFolder folder = HubFolder.open(Path.of(arguments[0]));
    HubLinkSwitch cable = new HubLinkSwitch();
    Child.obeyRunner(cut -> {
      cable.setCut(Boolean.parseBoolean(cut));
      System.out.println("obeyed");
    });
    HubParts parts = HubParts.real(folder).withLinks(cable);
    HubProcess.run(
        folder, HubOptions.DEFAULT, parts, hub -> System.out.println(hub.access().url()));
  }
}
