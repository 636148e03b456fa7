package muster.lab.load;

import java.io.IOException;
import java.nio.file.Path;
import java.util.function.IntFunction;
import muster.client.unit.UnitOptions;
import muster.lab.scenario.NodeState;

/** Units as an app opens them, each with its own folder, threads and sockets. */
public final class WholeUnits implements UnitDevices {
  /** A unit that kept saved records could send them again, and so hide a loss. */
  private final UnitOptions options = UnitOptions.defaults().withKeptBytes(0);

  private final IntFunction<Path> folders;
  private final Script script;
  private final ObservationSink notebook;

  public WholeUnits(IntFunction<Path> folders, Script script, ObservationSink notebook) {
    this.folders = folders;
    this.script = script;
    this.notebook = notebook;
  }

  @Override
  public boolean haveOwnThreads() {
    return true;
  }

  @Override
  public UnitDevice device(int unit) {
    UnitData data = new UnitData(folders.apply(unit));
    return new UnitDevice() {
      @Override
      public boolean wasStarted() {
        return data.wasStarted();
      }

      @Override
      public void backUp(long atMillis) throws IOException {
        data.backUp(atMillis);
      }

      @Override
      public RunningUnit start(NodeState state) throws IOException {
        return new LiveUnit(unit, data, state, options, script, notebook);
      }
    };
  }
}
