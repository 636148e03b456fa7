package muster.cli.read;

import static muster.cli.read.RunningCluster.eventually;
import static muster.cli.read.RunningCluster.muster;
import static muster.cli.read.RunningCluster.withLongerWaits;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import muster.cli.read.RunningCluster.Ran;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BacklogOnItsWayTest {
  private static final String ROAD = "{'kind':'road','key':'%s','op':'set','value':'open'}\n";
  private static final String NAMED = "Written, but not in this answer yet: u2 #0-1";

  @Test
  void everyAnswerNamesTheUnsavedRecordsThatItLeavesOut(@TempDir Path temp) throws Exception {
    try (RunningCluster cluster = new RunningCluster(temp)) {
      cluster.save(0, ROAD.formatted("R1"));
      cluster.holdBackRecordsOf(2);
      cluster.hub(0).close();
      cluster.hub(1).close();
      String lines = (ROAD.formatted("R2") + ROAD.formatted("R3")).replace('\'', '"');
      Path far = cluster.folder.unit(2);
      muster("append", far, Files.writeString(temp.resolve("backlog.jsonl"), lines), "--wait=0");
      withLongerWaits(
          wait -> muster("flush", far, wait).out(), out -> out.contains("(seq 0 to 1) accepted"));
      cluster.hub(2).close();
      for (int hub = 0; hub < 3; hub++) {
        cluster.start(hub, UnaryOperator.identity());
      }
      Path near = cluster.folder.hub(0);

      Ran answer =
          eventually(
              () -> muster("query", near, "--kind=road", "--fresh=60s"),
              ran -> (ran.out() + ran.err()).contains(NAMED));
      Path desk = cluster.folder.unit(1);
      Ran go = muster("decide", desk, "--hub", near, "--require=road:R1:=open", "--ref=T1");
      Ran stored = muster("query", near, "--kind=decision", "--fresh=60s", "--json");

      assertThat(answer.exitedWith(0).out()).contains("R1").doesNotContain("R2");
      assertThat(go.exitedWith(0).out()).contains(NAMED);
      assertThat(stored.json().findValue("unheard").path("unoffered").toString())
          .isEqualTo("[\"u2 #0-1\"]");
      for (String options :
          List.of(
              "--kind=road --key=R2",
              "--kind=road --key=R1 --history",
              "--kind=road --count",
              "--kind=road --contested",
              "--kind=road --format=csv",
              "--kind=road -o " + temp.resolve("confirmed"),
              "--kind=road --short -o " + temp.resolve("short"),
              "--kind=unused",
              "--unit=u2")) {
        Ran other =
            muster(
                Stream.concat(Stream.of("query", near), Stream.of(options.split(" "))).toArray());
        assertThat(other.exitedWith(0).out() + other.err()).as(options).contains("u2 #0-1");
      }
    }
  }
}
