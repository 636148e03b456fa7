package muster.cli.admin;

import static muster.cli.read.RunningCluster.muster;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HexFormat;
import java.util.List;
import muster.cli.read.RunningCluster.Ran;
import muster.io.folder.KeyFile;
import muster.io.folder.NodeFolder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.OS;

class PassphraseTest extends OnAFreshCluster {
  @Test
  void aLockedKeySignsOnlyWithItsPassphraseAndShowsItsRosterWithout() throws IOException {
    String seed = HexFormat.of().formatHex(NodeFolder.readKey(site.authority).seed());
    Path key = site.authority.resolve("key");
    lock(file("first", "caf\u00e9 by the river\r\nremark")).exitedWith(0);
    assertThat(key).content().doesNotContain(seed);
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(key)))
        .isEqualTo("rw-------");
    String before = muster("roster", "show", site.authority).exitedWith(0).out();
    muster("token", "list", site.authority).exitedWith(0);

    assertThat(site.sign("set", "u0", "--region=x").exitedWith(2).err()).contains("no terminal");
    String wrong = "--passphrase-file=" + file("wrong", "cafe by the river");
    assertThat(site.sign("set", "u0", "--region=x", wrong).exitedWith(2).err())
        .contains("not the passphrase");
    muster("token", "add", site.authority, "--name=desk", wrong).exitedWith(2);
    muster("roster", "passphrase", site.authority, "--none", wrong).exitedWith(2);
    assertThat(muster("roster", "show", site.authority).out()).isEqualTo(before);

    String right = "--passphrase-file=" + file("right", "cafe\u0301 by the river");
    site.sign("kind", "casualty", "--seal=u1", right).exitedWith(0);
    muster("token", "add", site.authority, "--name=desk", right).exitedWith(0);
    muster("roster", "update", site.authority, "--seen", site.change, right).exitedWith(0);
    assertThat(KeyFile.in(site.authority).hasPassphrase()).isTrue();
    muster("roster", "passphrase", site.authority, "--none", right).exitedWith(0);
    assertThat(key).content().contains(seed);
  }

  @Test
  void anInvitedUnitsKeyTakesNone() throws IOException {
    Path invitations = root.resolve("invitations");
    muster("roster", "invite", site.authority, "--name=late", "-o", invitations).exitedWith(0);
    Path unit = site.dir("late");
    muster("join", unit, "--invite", invitations.resolve("late.invite")).exitedWith(0);

    String secret = "--new-passphrase-file=" + file("secret", "five or six random words");
    muster("roster", "passphrase", unit, secret).exitedWith(2);

    assertThat(KeyFile.in(unit).hasPassphrase()).isFalse();
  }

  @Test
  void aByteOrderMarkIsNoPartOfIt() throws IOException {
    String secret = "--new-passphrase-file=" + file("secret", "\uFEFFfive or six random words");
    muster("roster", "passphrase", site.authority, secret).exitedWith(0);

    assertThat(KeyFile.in(site.authority).open("five or six random words").verifyingKey())
        .isEqualTo(NodeFolder.rosterIn(site.authority).authority());
  }

  @Test
  void aNewClustersKeyIsNeverWrittenInTheClear() throws IOException {
    Path other = root.resolve("other");
    String secret = "--new-passphrase-file=" + file("secret", "five or six random words");
    Path nodes = site.csv(List.of("h3"));
    muster(
            "roster",
            "create",
            other,
            nodes,
            "--crashes=0",
            "--liars=0",
            secret,
            "-o",
            root.resolve("c"))
        .exitedWith(0);
    assertThat(KeyFile.in(other).open("five or six random words").verifyingKey())
        .isEqualTo(NodeFolder.rosterIn(other).authority());
  }

  @Test
  void norIsARecoveryKey() throws IOException {
    Path safe = root.resolve("safe");
    Path request = root.resolve("safe.request");
    String secret = "--new-passphrase-file=" + file("secret", "five or six random words");

    muster("keygen", safe, "-o", request, secret).exitedWith(0);
    muster("keygen", safe, "-o", request).exitedWith(0);

    assertThat(KeyFile.in(safe).hasPassphrase()).isTrue();
    site.sign("rotate", "--recovery", request).exitedWith(0);
    muster("keygen", site.dir("u0"), "-o", root.resolve("other"), secret).exitedWith(2);
  }

  @Test
  void thePlainFileIsOverwrittenUnlessItIsAlsoABackup() throws IOException {
    Path key = site.authority.resolve("key");
    Path secret = file("secret", "five or six random words");
    try (InputStream plain = Files.newInputStream(key)) {
      lock(secret).exitedWith(0);
      assertThat(plain.readAllBytes()).containsOnly(0);
    }
    String locked = Files.readString(key);
    Path backup = Files.createLink(root.resolve("backup"), key);

    muster("roster", "passphrase", site.authority, "--none", "--passphrase-file", secret)
        .exitedWith(0);

    assertThat(backup).hasContent(locked);
  }

  @Test
  void itIsAskedForAtATerminalThoughTheOutputIsKept() throws Exception {
    Path script = Path.of("/usr/bin/script");
    assumeTrue(OS.LINUX.isCurrentOs() && Files.isExecutable(script), "it needs util-linux");
    lock(file("secret", "five or six random words")).exitedWith(0);
    String command =
        "%s/bin/java -cp \"$PATHS\" muster.cli.Main roster set %s u0 --region=x -o %s | cat"
            .formatted(System.getProperty("java.home"), site.authority, root.resolve("signed"));
    ProcessBuilder builder = new ProcessBuilder(script.toString(), "-qc", command, "/dev/null");
    builder.environment().put("PATHS", System.getProperty("java.class.path"));
    Process terminal = builder.start();

    StringBuilder screen = new StringBuilder();
    for (int next; (next = terminal.getInputStream().read()) >= 0; ) {
      if (screen.append((char) next).toString().endsWith(site.authority + ": ")) {
        terminal.outputWriter().append("five or six random words\n").flush();
      }
    }

    assertThat(root.resolve("signed")).as("%s", screen).exists();
    assertThat(screen).doesNotContain("random words");
  }

  @Test
  void aKeyThatWasStoredWithAPassphraseStillOpens() throws IOException {
    Files.writeString(
        site.authority.resolve("key"),
        "muster-key-2 3b6a27bcceb6a42d62a3a8d02a6f0d73653215771de243a63ac048a18b59da29"
            + " 67d04c3b904b78536866caf80d3003ef162d68d52ab68fa36a504d37297bc2bc "
            + "f910c4ab002cfe9f6f50a28aac4e361eeabf5bbdd420754b"
            + "a25ac8ef6ee42d2ccf241b8b86c2bb3228eba5ebde8a585e\n");
    assertThat(KeyFile.in(site.authority).open("five or six random words").seed())
        .isEqualTo(new byte[32]);
  }

  @Test
  void aShortPassphraseAndANodesKeyAreRefused() throws IOException {
    assertThat(lock(file("short", "secret")).exitedWith(2).err()).contains("10 characters");
    lock(root.resolve("absent")).exitedWith(2);
    String secret = "--new-passphrase-file=" + file("secret", "five or six random words");
    muster("roster", "passphrase", site.dir("h0"), secret).exitedWith(2);
    assertThat(KeyFile.in(site.authority).hasPassphrase()).isFalse();
  }

  private Ran lock(Path file) {
    return muster("roster", "passphrase", site.authority, "--new-passphrase-file", file);
  }

  private Path file(String name, String text) throws IOException {
    return Files.writeString(root.resolve(name), text);
  }
}
