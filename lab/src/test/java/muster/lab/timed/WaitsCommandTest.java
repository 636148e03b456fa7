package muster.lab.timed;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import muster.cli.shell.Exit;
import muster.lab.LabMain;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WaitsCommandTest {
  private final ObjectMapper json = new ObjectMapper();
  private final StringWriter printed = new StringWriter();

  @Test
  void aSeedHasOneVerdictWhetherOrNotItsRunIsKept(@TempDir Path out) throws IOException {
    int exit = run("sim", "waits", "6", "--json");
    JsonNode waits = json.readTree(printed.toString()).get("waits");

    assertThat(run("sim", "waits", "6", "--out", out.toString())).isEqualTo(exit);

    assertThat(exit)
        .isEqualTo(waits.findValuesAsText("too_long").contains("true") ? Exit.FAILED : Exit.DONE);
    assertThat(waits.findValuesAsText("kind")).contains("stall", "accepting");
    assertThat(json.readTree(out.resolve("sync-6/report.json").toFile()).get("waits"))
        .isEqualTo(waits);
    assertThat(printed.toString()).containsPattern("\nsync +1 ");
  }

  @Test
  void badInputIsRefused() {
    assertThat(run("sim", "waits", "5..1")).isEqualTo(Exit.BAD_INPUT);
    assertThat(run("sim", "waits", "1", "--family", "flood")).isEqualTo(Exit.BAD_INPUT);
    assertThat(run("sim", "waits", "1", "--jobs", "0")).isEqualTo(Exit.BAD_INPUT);
  }

  private int run(String... arguments) {
    PrintWriter writer = new PrintWriter(printed);
    return muster.cli.Main.run(LabMain.commands(), writer, writer, arguments);
  }
}
