package muster.lab.demo;

import java.io.IOException;
import java.nio.file.Path;
import muster.cli.cluster.HubProcess;
import muster.cli.shell.Exit;
import muster.hub.HubFolder;
import muster.hub.HubOptions;
import muster.hub.HubParts;

/**
 * A hub process whose {@link HubLinkSwitch} the demo can pull, by a byte on its standard input. It
 * ends with that input, so it cannot outlive the demo.
 */
public final class DemoHub {
  static final int CUT = 'c';
  static final int HEAL = 'h';

  private DemoHub() {}

  /** The one argument is the hub's folder. It prints a line once it serves, and for each order. */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    HubFolder folder = HubFolder.open(Path.of(arguments[0]));
    HubLinkSwitch cable = new HubLinkSwitch();
    Thread.ofPlatform().name("cable").daemon().start(() -> obey(cable));
    HubParts parts = HubParts.real(folder).withLinks(cable);
    HubProcess.run(
        folder, HubOptions.DEFAULT, parts, hub -> System.out.println(hub.access().url()));
  }

  private static void obey(HubLinkSwitch cable) {
    try {
      for (int order = System.in.read(); order >= 0; order = System.in.read()) {
        cable.setCut(order == CUT);
        System.out.println("obeyed");
      }
    } catch (IOException _) {
      System.exit(Exit.FAILED);
    }
    System.exit(Exit.DONE);
  }
}
