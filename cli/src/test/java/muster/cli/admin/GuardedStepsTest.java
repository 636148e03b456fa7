package muster.cli.admin;

import static muster.cli.read.RunningCluster.muster;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import muster.cli.read.RunningCluster.Ran;
import muster.io.folder.NodeFolder;
import muster.proof.roster.Roster;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Hubs h0 and h1 save something that h2 misses, and that each step must heed. The step is then run
 * with each of its requests failing in turn, with random ones failing, with no read waiting for the
 * hub, and at h2 alone. It does what it would with full knowledge, or it writes nothing.
 */
class GuardedStepsTest extends OnAFreshCluster {
  private static final int DRAWS = Integer.getInteger("guards.draws", 2);

  private final SplittableRandom random = new SplittableRandom(Long.getLong("guards.seed", 1));
  private int copies;

  /** Runs one command against that hub, and asserts that it did no harm. */
  private interface Step {
    void runAt(Path hub) throws IOException;
  }

  @BeforeEach
  void start() throws IOException {
    site.sign("rotate", "--recovery", site.keygen("safe")).exitedWith(0);
    site.sign("kind", "patient", "--erasable").exitedWith(0);
    Path folder = root.resolve("invitations");
    muster("roster", "invite", site.authority, "--count=2", "-o", folder).exitedWith(0);
    site.start("h0", "h1", "h2");
    muster("roster", "submit", site.dir("h0"), folder.resolve("change"), "--wait=60s")
        .exitedWith(0);
    site.append("u0", "60s", "{'kind':'patient','key':'C-1','op':'set','value':1}").exitedWith(0);
    site.add("u1", "60s", 1).exitedWith(0);
    site.total("h2");
  }

  @Test
  void noStepUndoesARevocationThatItsHubHasMissed() throws IOException {
    Path stale = site.copy("authority", "stale");
    Path recovery = root.resolve("recovery");
    Path rotation = root.resolve("rotation");
    recover(site.dir("h0"), site.dir("next"), recovery).exitedWith(0);
    muster(
            "roster",
            "rotate",
            site.copy("stale", "rotated"),
            "--to",
            site.dir("other"),
            "-o",
            rotation)
        .exitedWith(0);
    site.stop("h2");
    site.sign("revoke", "u1", "--keep=0", "--hub", site.dir("h0")).exitedWith(0);
    site.submit("h0").exitedWith(0);

    play(
        hub -> refused(muster("roster", "submit", hub, recovery, "--wait=0s")),
        hub -> refused(muster("roster", "submit", hub, rotation, "--wait=0s")),
        hub -> refused(muster("ingest", hub, recovery)),
        hub -> {
          Path next = root.resolve("recovered" + copies++);
          Ran ran = recover(hub, next, root.resolve("change" + copies));
          assertThat(Files.exists(next)).isEqualTo(ran.exitCode() == 0);
          if (ran.exitCode() == 0) {
            assertThat(NodeFolder.rosterIn(next).revoked()).hasSize(1);
          }
        },
        hub -> {
          Path copy = site.copy(stale.getFileName().toString(), "copy" + copies++);
          if (muster("roster", "update", copy, "--hub", hub).exitCode() == 0) {
            assertThat(NodeFolder.rosterIn(copy).revoked()).hasSize(1);
          }
        });
  }

  @Test
  void noStepCutsOffRecordsThatItsHubHasMissed() throws IOException {
    Path unused = root.resolve("unused");
    site.sign("revoke", "--unused", "--hub", site.dir("h0")).exitedWith(0);
    Path early = site.copy("authority", "early");
    muster("roster", "revoke", early, "--unused", "--hub", site.dir("h0"), "-o", unused)
        .exitedWith(0);

    site.stop("h2");
    muster("join", site.dir("late"), "--invite", root.resolve("invitations/u2.invite"))
        .exitedWith(0);
    site.add("late", "60s", 7).exitedWith(0);
    site.add("u1", "60s", 2).exitedWith(0);
    site.append("u0", "60s", "{'kind':'patient','key':'c-1','op':'set','value':2}").exitedWith(0);

    play(
        hub -> refused(muster("roster", "submit", hub, unused, "--wait=0s")),
        hub -> refused(muster("ingest", hub, unused)),
        signing(
            List.of("roster", "revoke"),
            List.of("--unused"),
            signed -> assertThat(signed.unitNamed("u2").revoked()).isFalse()),
        signing(
            List.of("roster", "set"),
            List.of("u1", "--writes=road"),
            signed ->
                assertThat(signed.grants(signed.unitNamed("u1").id()).ended())
                    .extracting(ended -> ended.cutOff().size())
                    .containsExactly(2L)),
        signing(
            List.of("erase"),
            List.of("--kind=patient", "--key=C-1"),
            signed -> assertThat(signed.orders()).isEmpty()));
  }

  private Step signing(List<String> command, List<String> options, Consumer<Roster> check) {
    return hub -> {
      Path copy = site.copy("authority", "copy" + copies++);
      List<Object> places = List.of("--hub", hub, "-o", root.resolve("change" + copies));
      Ran ran =
          muster(
              Stream.of(command, List.of(copy), options, places).flatMap(List::stream).toArray());
      if (ran.exitCode() == 0) {
        check.accept(NodeFolder.rosterIn(copy));
      } else {
        assertThat(NodeFolder.rosterIn(copy)).isEqualTo(NodeFolder.rosterIn(site.authority));
      }
    };
  }

  private void play(Step... steps) throws IOException {
    for (Step step : steps) {
      int requests = runThroughProxy(step, "h0", _ -> false, true);
      for (int nth = 0; nth < requests; nth++) {
        int failing = nth;
        runThroughProxy(step, "h0", at -> at == failing, true);
      }
      for (int draw = 0; draw < DRAWS; draw++) {
        runThroughProxy(step, "h0", _ -> random.nextInt(4) == 0, false);
      }
    }
    site.stop("h0", "h1");
    site.start("h2");
    for (Step step : steps) {
      runThroughProxy(step, "h2", _ -> false, false);
    }
  }

  /** Returns how many requests the step made. */
  private int runThroughProxy(Step step, String hub, IntPredicate fails, boolean waits)
      throws IOException {
    List<Roster> before = site.view(hub).holdings().everyRosterBranch();
    AtomicInteger requests = new AtomicInteger();
    ApiProxy.Route route =
        new ApiProxy.Route() {
          @Override
          public Path hubFor(URI request) {
            return site.dir(hub);
          }

          @Override
          public String passedOn(URI request) {
            if (fails.test(requests.getAndIncrement())) {
              return "/v1/nothing";
            }
            return waits
                ? request.toString()
                : request.toString().replaceAll("fresh_ms=\\d+", "fresh_ms=1");
          }
        };
    try (var proxy = new ApiProxy(root, route)) {
      step.runAt(proxy.access);
    }
    assertThat(site.view(hub).holdings().everyRosterBranch()).isEqualTo(before);
    return requests.get();
  }

  private static void refused(Ran ran) {
    assertThat(ran.exitCode()).as(ran.out() + ran.err()).isIn(1, 2);
  }

  private Ran recover(Path hub, Path next, Path change) {
    return muster(
        "roster",
        "recover",
        site.dir("safe"),
        "--to",
        next,
        "--trust",
        site.trust,
        "--hub",
        hub,
        "-o",
        change);
  }
}
