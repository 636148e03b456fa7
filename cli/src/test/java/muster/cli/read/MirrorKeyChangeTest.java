package muster.cli.read;

import static muster.cli.read.RunningCluster.muster;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A mirror, while the authority replaces its key, recovers it, or gives up a branch. */
class MirrorKeyChangeTest {
  @TempDir Path temp;

  private RunningCluster cluster;
  private Path hub;
  private Path unit;
  private Path authority;
  private Path change;
  private Path next;

  @BeforeEach
  void start() throws IOException {
    cluster = new RunningCluster(temp);
    hub = cluster.folder.hub(0);
    unit = cluster.folder.unit(1);
    authority = cluster.folder.authority();
    change = temp.resolve("change");
    next = temp.resolve("next");
    cluster.save(0, "{'kind':'road','key':'R1','op':'set','value':'closed'}");
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void itLeavesAThiefsRosterThatIsLongerThanTheRecoveredOne() {
    int honest = nameARecoveryKey();
    muster("roster", "revoke", authority, "u0", "--keep=0", "--hub", hub, "-o", change)
        .exitedWith(0);
    for (int i = 0; i < 3; i++) {
      muster("roster", "set", authority, "u2", "--region=r" + i, "-o", change).exitedWith(0);
    }
    publish();
    muster("mirror", unit, "--hub", hub, "--scope=road").exitedWith(0);
    assertThat(roads().exitedWith(3).out()).doesNotContain("R1 closed");

    recover(honest);

    muster("mirror", unit).exitedWith(0);
    assertThat(roads().exitedWith(3).out()).contains("R1 closed");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void itLeavesALongerBranchThatTheAuthorityGivesUp(boolean sawItsTip) throws IOException {
    Path copy = Files.createDirectory(temp.resolve("copy"));
    for (String name : List.of("key", "roster", "trust.json")) {
      Files.copy(authority.resolve(name), copy.resolve(name), StandardCopyOption.COPY_ATTRIBUTES);
    }
    for (int i = 0; i < 4; i++) {
      muster("roster", "set", authority, "u2", "--region=r" + i, "-o", change).exitedWith(0);
    }
    publish();
    muster("mirror", unit, "--hub", hub, "--scope=road").exitedWith(0);

    if (!sawItsTip) {
      muster("roster", "set", authority, "u2", "--region=last", "-o", change).exitedWith(0);
      publish();
    }

    Path other = temp.resolve("other");
    var signed = muster("roster", "set", copy, "u2", "--region=x", "-o", other, "--json");
    String keep = "--keep=" + signed.json().path("root").asText();
    muster("roster", "resolve-fork", authority, "--seen", other, keep, "-o", change).exitedWith(0);
    publish();

    muster("mirror", unit).exitedWith(0);
  }

  @Test
  void aPlannedChangeOfKeysEndsOnlyItsRenewal() throws IOException {
    keepWithTokenOf(authority, "old");
    muster("roster", "rotate", authority, "--to", next, "-o", change).exitedWith(0);
    publish();
    cluster.save(0, "{'kind':'road','key':'R2','op':'set','value':'closed'}");

    assertThat(muster("mirror", unit).exitedWith(2).err()).contains("replaced");
    assertThat(roads().exitedWith(3).out())
        .contains("R1 closed", "NO LONGER RENEWED")
        .doesNotContain("R2");

    muster("roster", "revoke-token", next, "--all", "-o", change).exitedWith(0);
    publish();
    assertThat(roads().exitedWith(1).err()).contains("revoked");

    keepWithTokenOf(next, "new");
    assertThat(roads().exitedWith(3).out()).contains("R2 closed").doesNotContain("RENEWED");
  }

  @Test
  void itStopsAnsweringOnceItsUnitHearsOfARecovery() {
    int honest = nameARecoveryKey();
    muster("roster", "set", authority, "u2", "--region=thief", "-o", change).exitedWith(0);
    publish();
    keepWithTokenOf(authority, "old");
    recover(honest);
    Path last = temp.resolve("last");
    muster("roster", "rotate", next, "--to", last, "-o", change).exitedWith(0);
    publish();

    assertThat(roads().exitedWith(1).err()).contains("replaced");

    Path token = temp.resolve("new.json");
    muster("token", "add", last, "--name=new", "--kind=road", "-o", token).exitedWith(0);
    cluster.close();
    muster("mirror", unit, "--hub", token).exitedWith(3);
    assertThat(roads().exitedWith(3).out()).contains("R1 closed", "MAY BE A THIEF'S");
  }

  @Test
  void itsClosuresStillStopATruckOnceItsTokenHasEnded() {
    int honest = nameARecoveryKey();
    keepWithTokenOf(authority, "old");
    recover(honest);
    roads().exitedWith(1);

    var decided =
        muster("decide", unit, "--ref=T1", "--require=road:R1:=open", "--override=no link");

    assertThat(decided.exitedWith(1).out()).contains("mirror", "--despite");
  }

  @Test
  void itWarnsOnlyOfRevocationsThatItHasNotAllowedFor() {
    muster("roster", "revoke", authority, "u0", "--keep=1", "--hub", hub, "-o", change)
        .exitedWith(0);
    publish();
    muster("mirror", unit, "--hub", hub, "--scope=road").exitedWith(0);
    muster("roster", "set", authority, "u2", "--region=x", "-o", change).exitedWith(0);
    publish();
    assertThat(roads().exitedWith(3).out()).contains("R1 closed").doesNotContain("NO LONGER");

    muster("roster", "revoke", authority, "u0", "--keep=0", "--hub", hub, "-o", change)
        .exitedWith(0);
    publish();
    assertThat(roads().exitedWith(3).out()).contains("u0 here MAY NO LONGER COUNT");
  }

  /** Returns the roster's size. */
  private int nameARecoveryKey() {
    Path request = temp.resolve("safe.request");
    muster("keygen", temp.resolve("safe"), "-o", request).exitedWith(0);
    muster("roster", "rotate", authority, "--recovery", request, "-o", change).exitedWith(0);
    publish();
    return muster("roster", "show", authority, "--json").json().path("roster_size").asInt();
  }

  private void recover(int keep) {
    muster(
            "roster",
            "recover",
            temp.resolve("safe"),
            "--to=" + next,
            "--trust=" + cluster.folder.trust(),
            "--hub=" + hub,
            "--keep=" + keep,
            "--output=" + change)
        .exitedWith(0);
    publish();
  }

  private void keepWithTokenOf(Path issuer, String name) {
    Path token = temp.resolve(name + ".json");
    muster("token", "add", issuer, "--name", name, "--kind=road", "-o", token).exitedWith(0);
    muster("mirror", unit, "--hub", token, "--scope=road").exitedWith(0);
  }

  private void publish() {
    muster("roster", "submit", hub, change).exitedWith(0);
    muster("flush", unit, "--wait=60s").exitedWith(0);
  }

  private RunningCluster.Ran roads() {
    return muster("query", unit, "--kind=road");
  }
}
