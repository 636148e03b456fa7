package muster.lab.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.stream.Stream;
import muster.cli.shell.Exit;
import muster.lab.LabMain;

/** A command as a user would type it, and what came back. */
record Typed(int exitCode, String out, String err) {
  private static final ObjectMapper JSON = new ObjectMapper();

  static Typed muster(Object... words) {
    StringWriter out = new StringWriter();
    StringWriter err = new StringWriter();
    String[] arguments = Stream.of(words).map(String::valueOf).toArray(String[]::new);
    int exitCode =
        muster.cli.Main.run(
            LabMain.commands(), new PrintWriter(out), new PrintWriter(err), arguments);
    return new Typed(exitCode, out.toString(), err.toString());
  }

  /** A command that must succeed. */
  static Typed done(Object... words) {
    Typed typed = muster(words);
    assertThat(typed.exitCode()).as(typed.toString()).isEqualTo(Exit.DONE);
    return typed;
  }

  JsonNode json() throws IOException {
    return JSON.readTree(out);
  }
}
