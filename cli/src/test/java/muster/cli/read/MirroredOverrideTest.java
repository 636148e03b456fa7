package muster.cli.read;

import static muster.cli.read.RunningCluster.muster;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An override that reads no hub heeds the unit's mirror, which is never renewed here. */
class MirroredOverrideTest {
  private static final String ROAD = "{'kind':'road','key':'%s','op':'set','value':{'state':'%s'}}";
  private static final String ADD = "{'kind':'supply','key':'%s','op':'add','value':%d}";
  private static final int NO_GO = 1;
  private static final int OVERRIDE = 4;

  @TempDir static Path temp;
  private static RunningCluster cluster;
  private static Path unit;

  @BeforeAll
  static void start() throws IOException {
    cluster = new RunningCluster(temp);
    unit = cluster.folder.unit(1);
    cluster.save(1, ROAD.formatted("own", "closed"), ROAD.formatted("contested", "open"));
    cluster.save(
        0,
        Stream.of("closed", "contested", "SPELT", "reopened", "settled")
            .map(key -> ROAD.formatted(key, "closed"))
            .toArray(String[]::new));
    cluster.save(0, ROAD.formatted("open", "open"), ADD.formatted("water", 100));
    muster("mirror", unit, "--hub", cluster.folder.hub(0), "--scope=road", "--scope=supply")
        .exitedWith(0);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"closed", "contested", "spelt"})
  void aClosureStopsTheTruckUnlessItIsNamed(String key) {
    String open = "road:" + key + ":state=open";

    assertThat(override(key, "--require=" + open).exitedWith(NO_GO).out()).contains("mirror");
    override(key, "--require=" + open, "--despite=" + open).exitedWith(OVERRIDE);

    assertThat(
            muster(
                    "audit",
                    cluster.folder.hub(0),
                    "--decisions",
                    "--no-review",
                    "--trust",
                    cluster.folder.trust())
                .out())
        .contains("0 invalid");
  }

  @Test
  void whatItCannotKnowIsWaived() {
    override(
            "T1",
            "--require=road:open:state=open",
            "--require=road:open:@age<=1ms",
            "--require=road:unlisted:state=open",
            "--take=supply:unlisted=5")
        .exitedWith(OVERRIDE);
  }

  @Test
  void theUnitsLaterWordReplacesOnlyItsOwnOrWhatItSettles() throws IOException {
    cluster.save(1, ROAD.formatted("own", "open"), ROAD.formatted("settled", "open"));
    override("T2", "--require=road:own:state=open").exitedWith(OVERRIDE);
    override("T3", "--require=road:settled:state=open").exitedWith(NO_GO);

    muster(
            "resolve",
            unit,
            "--hub",
            cluster.folder.hub(0),
            "--fresh=60s",
            "--kind=road",
            "--key=settled",
            "--value={\"state\":\"open\"}")
        .exitedWith(0);

    override("T3", "--require=road:settled:state=open").exitedWith(OVERRIDE);
  }

  @Test
  void aHubsLaterStateOutranksIt() throws IOException {
    cluster.save(0, ROAD.formatted("reopened", "open"));

    override(
            "T4",
            "--hub=" + cluster.folder.hub(0),
            "--fresh=60s",
            "--require=road:reopened:state=open",
            "--require=road:unlisted:state=open")
        .exitedWith(OVERRIDE);
  }

  @Test
  void stockRunsOutByTheUnitsOwnTakes() throws IOException {
    override("W1", "--take=supply:water=101").exitedWith(NO_GO);
    override("W1", "--take=supply:water=60").exitedWith(OVERRIDE);
    override("W2", "--take=supply:water=60").exitedWith(NO_GO);
    muster("decide", unit, "--cancel=W1", "--override=it never left").exitedWith(0);
    cluster.save(1, ADD.formatted("water", 20));
    override("W2", "--take=supply:water=120").exitedWith(OVERRIDE);
  }

  private static RunningCluster.Ran override(String ref, String... terms) {
    Stream<Object> command = Stream.of("decide", unit, "--ref=" + ref, "--override=no link");
    return muster(Stream.concat(command, Stream.of(terms)).toArray());
  }
}
