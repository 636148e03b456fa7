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
    Path safe = temp.resolve("safe");
    Path request = temp.resolve("safe.request");
    muster("keygen", safe, "-o", request).exitedWith(0);
    muster("roster", "rotate", authority, "--recovery", request, "-o", change).exitedWith(0);
    int honest = muster("roster", "show", authority, "--json").json().path("roster_size").asInt();
    publish();
    muster("roster", "revoke", authority, "u0", "--keep=0", "--hub", hub, "-o", change)
        .exitedWith(0);
    for (int i = 0; i < 3; i++) {
      muster("roster", "set", authority, "u2", "--region=r" + i, "-o", change).exitedWith(0);
    }
    publish();
    muster("mirror", unit, "--hub", hub, "--scope=road").exitedWith(0);
    assertThat(roads().exitedWith(3).out()).doesNotContain("R1 closed");

    Path trust = cluster.folder.trust();
    String keep = "--keep=" + honest;
    muster(
            "roster", "recover", safe, "--to", next, "--trust", trust, "--hub", hub, keep, "-o",
            change)
        .exitedWith(0);
    publish();

    muster("mirror", unit).exitedWith(0);
    assertThat(roads().exitedWith(3).out()).contains("R1 closed");
  }

  @Test
  void itLeavesALongerBranchThatTheAuthorityGivesUp() throws IOException {
    Path copy = Files.createDirectory(temp.resolve("copy"));
    for (String name : List.of("key", "roster", "trust.json")) {
      Files.copy(authority.resolve(name), copy.resolve(name), StandardCopyOption.COPY_ATTRIBUTES);
    }
    for (int i = 0; i < 4; i++) {
      muster("roster", "set", authority, "u2", "--region=r" + i, "-o", change).exitedWith(0);
    }
    publish();
    muster("mirror", unit, "--hub", hub, "--scope=road").exitedWith(0);

    Path other = temp.resolve("other");
    var signed = muster("roster", "set", copy, "u2", "--region=x", "-o", other, "--json");
    String keep = "--keep=" + signed.json().path("root").asText();
    muster("roster", "resolve-fork", authority, "--seen", other, keep, "-o", change).exitedWith(0);
    publish();

    muster("mirror", unit).exitedWith(0);
  }

  @Test
  void itStopsAnsweringOnceItsUnitHearsThatItsTokensKeyIsReplaced() {
    keepWithTokenOf(authority, "old");
    muster("roster", "rotate", authority, "--to", next, "-o", change).exitedWith(0);
    publish();
    assertThat(roads().exitedWith(1).err()).contains("replaced");

    keepWithTokenOf(next, "new");
    assertThat(roads().exitedWith(3).out()).contains("R1 closed");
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
