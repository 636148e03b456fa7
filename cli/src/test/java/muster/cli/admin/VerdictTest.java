package muster.cli.admin;

import static muster.cli.read.RunningCluster.eventually;
import static muster.cli.read.RunningCluster.muster;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import muster.io.folder.TrustFile;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An honest file is never called invalid, and a pin is as strong as it says. */
class VerdictTest extends OnAFreshCluster {
  private Path old;

  @BeforeEach
  void start() throws IOException {
    site.start("h0", "h1", "h2");
    site.add("u0", "60s", 5).exitedWith(0);
    old = prove("h2", "old");
  }

  @Test
  void aReadAtAnEarlierFrontierPassesALaterPin() {
    Path again = root.resolve("again");
    muster("prove", site.dir("h2"), "--at", old, "-o", again).exitedWith(0);
    site.sign("set", "u1", "--region", "north").exitedWith(0);
    site.submit("h2").exitedWith(0);
    muster("verify", prove("h2", "now"), "--trust", site.trust, "--pin").exitedWith(0);

    muster("prove", site.dir("h2"), "--at", old, "-o", again).exitedWith(0);

    muster("verify", again, "--trust", site.trust).exitedWith(0);
  }

  @Test
  void aPinGoesThroughALinkAndKeepsTheModeButNotTheVersion() throws IOException {
    Files.setPosixFilePermissions(site.trust, PosixFilePermissions.fromString("rw-r--r--"));
    Path link = Files.createSymbolicLink(root.resolve("link.json"), site.trust);

    muster("verify", old, "--trust", link, "--pin").exitedWith(0);

    assertThat(TrustFile.readTrust(site.trust).roster()).isNotNull();
    assertThat(site.trust).content().contains("\"version\":2");
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(site.trust)))
        .isEqualTo("rw-r--r--");
  }

  @Test
  void aSignerThatTheAuditShowsRetiredPinsNothing() throws IOException {
    site.sign("retire-hub", "h2").exitedWith(0);
    site.submit("h0").exitedWith(0);
    prove("h0", "now");

    muster("verify", old, "--trust", site.trust, "--audit", site.dir("h0"), "--pin").exitedWith(1);

    assertThat(TrustFile.readTrust(site.trust).roster()).isNull();
  }

  @Test
  void anAuditOfAHubThatIsDownSaysNothingAgainstTheFile() {
    site.stop("h2");

    assertThat(
            muster("verify", old, "--trust", site.trust, "--audit", site.dir("h2"), "--full")
                .exitedWith(3)
                .out())
        .startsWith("Valid")
        .contains("COULD NOT CHECK the hub's records");
  }

  @Test
  void aHubThatIsBehindAnotherHubsProofDoesNotMakeItInvalid() throws IOException {
    site.stop("h0");
    site.add("u0", "60s", 7).exitedWith(0);
    prove("h2", "newer");
    site.stop("h1", "h2");
    site.start("h0");

    assertThat(
            muster(
                    "verify",
                    root.resolve("newer"),
                    "--trust",
                    site.trust,
                    "--audit",
                    site.dir("h0"),
                    "--full")
                .exitedWith(3)
                .out())
        .contains("h0 is behind the file");
  }

  @Test
  void aHubThatIsBehindThePinDoesNotMakeAProofInvalid() throws IOException {
    site.stop("h0");
    site.sign("set", "u1", "--region", "north").exitedWith(0);
    site.submit("h2").exitedWith(0);
    Path newer = prove("h2", "newer");
    muster("verify", newer, "--trust", site.trust, "--pin").exitedWith(0);
    site.stop("h1", "h2");
    site.start("h0");

    muster("verify", newer, "--trust", site.trust, "--audit", site.dir("h0")).exitedWith(3);
  }

  @Test
  void aHubThatHasOnlyALongerBranchDoesNotMakeAProofInvalid() throws IOException {
    site.copy("u0", "restored");
    site.add("u0", "60s", 2).exitedWith(0);
    prove("h0", "longer");
    site.stop("h0", "h1", "h2");
    site.add("restored", "0s", 1).exitedWith(3);
    site.start("h1", "h2");
    muster("flush", site.dir("restored"), "--wait", "60s");
    Path forked = prove("h2", "forked");
    site.stop("h1", "h2");
    site.start("h0");

    assertThat(
            muster("verify", forked, "--trust", site.trust, "--audit", site.dir("h0"), "--full")
                .exitedWith(3)
                .out())
        .contains("h0 is behind the file");
  }

  @Test
  void anAuditOfAHubThatIsCutOffCouldNotCheckThatItIsCurrent() {
    site.stop("h0", "h1");

    assertThat(
            muster("verify", old, "--trust", site.trust, "--audit", site.dir("h2"))
                .exitedWith(3)
                .out())
        .startsWith("Valid")
        .contains("COULD NOT CHECK that the hub is current");
  }

  @Test
  void contestedKeysAtAFrontierAreHistoricalAtAHubWithNoWitness() throws Exception {
    site.stop("h0", "h1", "h2");
    site.start("h2");
    eventually(
        () -> muster("query", site.dir("h2"), "--kind=supply", "--json").json(),
        answer -> !answer.path("results").isEmpty());

    muster("query", site.dir("h2"), "--contested", "--at", old, "-o", root.resolve("again"))
        .exitedWith(0);
  }

  @Test
  void theRecordsOfAForkedLogAreGivenOnlyAsABound() throws IOException {
    site.copy("u0", "restored");
    site.add("u0", "60s", 1).exitedWith(0);
    site.stop("h0", "h1", "h2");
    site.add("restored", "0s", 2).exitedWith(3);
    site.start("h0", "h1");
    muster("flush", site.dir("restored"), "--wait", "60s");

    JsonNode verdict = muster("verify", prove("h0", "now"), "--trust", site.trust, "--json").json();

    assertThat(verdict.has("records")).isFalse();
    assertThat(verdict.path("records_at_most").asInt()).isEqualTo(4);
  }

  private Path prove(String hub, String name) {
    Path file = root.resolve(name);
    muster("prove", site.dir(hub), "--fresh=60s", "-o", file).exitedWith(0);
    return file;
  }
}
