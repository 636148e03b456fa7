package muster.lab.cluster;

import static muster.lab.cluster.Typed.muster;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import muster.api.Words;
import muster.cli.shell.Durations;
import muster.cli.shell.Exit;
import org.junit.jupiter.api.Test;

class CommandFrameTest {
  @Test
  void everyListedCommandHasHelp() {
    List<String> commands =
        muster("--help")
            .out()
            .lines()
            .filter(line -> line.matches("  [a-z]+  .*"))
            .map(line -> line.strip().split(" ", 2)[0])
            .toList();

    assertThat(commands).contains("demo", "init", "up", "down", "hub", "append", "query");
    for (String command : commands) {
      Typed help = muster(command, "--help");
      assertThat(help.exitCode()).as(command).isEqualTo(Exit.DONE);
      assertThat(help.out()).startsWith("Usage: muster " + command);
    }
  }

  @Test
  void badUsageNamesTheCauseAndTheWayOut() {
    assertThat(muster().exitCode()).isEqualTo(Exit.BAD_INPUT);
    assertThat(muster("quary").err()).contains("quary", "muster query");

    Typed missing = muster("init", "somewhere");
    assertThat(missing.exitCode()).isEqualTo(Exit.BAD_INPUT);
    assertThat(missing.out()).isEmpty();
    assertThat(missing.err()).contains("--hubs", "muster init --help").doesNotContain("Exception");
  }

  @Test
  void durationsNeedAUnit() {
    assertThat(Durations.parse("250ms")).isEqualTo(Duration.ofMillis(250));
    assertThat(Durations.parse("1.5s")).isEqualTo(Duration.ofMillis(1_500));
    assertThat(Durations.parse("30d")).isEqualTo(Duration.ofDays(30));
    assertThat(Durations.parse("0")).isZero();
    for (String bad : List.of("30", "-1s", "s", "1e3s", "99999999999999999999d", "")) {
      assertThatThrownBy(() -> Durations.parse(bad)).hasMessageContaining("not a duration");
    }
  }

  @Test
  void textCannotSteerTheTerminal() {
    assertThat(Words.plain("R12 \033[2J\nopen é")).isEqualTo("R12 \\u001b[2J\\u000aopen é");
  }
}
