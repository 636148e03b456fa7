package muster.lab.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import muster.cli.shell.Exit;
import muster.lab.LabMain;
import muster.lab.history.History;
import muster.lab.history.HistoryFile;
import muster.lab.history.Observation;
import muster.lab.history.Observation.Opened;
import muster.lab.history.Observation.Tip;
import muster.lab.run.FaultPlays;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every event that can befall a unit, against real hubs. */
class UnitFaultsTest {
  /** u0 loses its disk while it hears no hub, and then writes, so it must fork. */
  private static final String SCENARIO =
      """
      {"version": 1, "name": "unit faults", "seed": 5, "duration_s": 8, "settle_s": 120,
       "hubs": 3, "hub_cores": 2, "units": 8, "reach": 2, "rate": [[0, 80]],
       "kinds": [{"name": "supply", "op": "add", "share": 0.5, "bytes": [9, 99], "keys": 3},
                 {"name": "road", "op": "set", "share": 0.5, "bytes": [9, 99], "keys": 3}],
       "reads": [{"type": "cover", "per_s": 2}, {"type": "query", "per_s": 3, "kind": "road"},
                 {"type": "author", "per_s": 3}, {"type": "compare", "per_s": 1, "age_s": 1}],
       "preload": [{"records": 400, "units": "u*", "hubs": "h*"}],
       "events": [
        {"at_s": 1, "do": "kill", "on": "u1", "for_s": 1, "every_s": 2, "times": 3},
        {"at_s": 1, "do": "pause", "on": "u2", "for_s": 2},
        {"at_s": 1, "do": "clock", "on": "u3", "offset_s": 300000000, "for_s": 3},
        {"at_s": 2, "do": "burst", "on": "u4", "records": 300},
        {"at_s": 2, "do": "move", "on": "u4", "to": "h2"},
        {"at_s": 2, "do": "disk_full", "on": "u5", "for_s": 1},
        {"at_s": 3, "do": "destroy", "on": "u6"},
        {"at_s": 3, "do": "restart", "on": "u7", "disk": 1},
        {"at_s": 4, "do": "silent", "on": "u0", "for_s": 3},
        {"at_s": 4, "do": "restart", "on": "u0", "disk": "empty"}]}
      """;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noPromiseBreaksAndTheForkIsKept(boolean lean, @TempDir Path folder) throws IOException {
    Path out = folder.resolve("out");
    FaultPlays.untilEffective(
        SCENARIO,
        out,
        scenario -> keepsEveryPromise(scenario, lean, out),
        () -> showsTheFaults(out));
  }

  private static void keepsEveryPromise(String scenario, boolean lean, Path out)
      throws IOException {
    String file = Files.writeString(out.resolveSibling("faults.json"), scenario).toString();
    StringWriter printed = new StringWriter();
    PrintWriter writer = new PrintWriter(printed);
    String[] command = {
      "scenario", "run", file, "--out", out.toString(), "--crashes=1", "--liars=0", "--lean=" + lean
    };

    int exitCode = muster.cli.Main.run(LabMain.commands(), writer, writer, command);

    assertThat(exitCode).as("%s", printed).isEqualTo(Exit.DONE);
  }

  private static void showsTheFaults(Path out) throws IOException {
    History history = HistoryFile.read(Files.readAllBytes(HistoryFile.in(out).getFirst()));
    assertThat(history.all(Opened.class)).filteredOn(start -> start.unit() == 1).hasSize(4);
    assertThat(history.all(Opened.class))
        .filteredOn(Opened::restored)
        .extracting(Opened::unit)
        .containsExactlyInAnyOrder(0, 7);
    assertThat(history.all(Observation.Proved.class).getLast().named())
        .extracting(Tip::unit)
        .containsSequence(0, 0);
  }
}
