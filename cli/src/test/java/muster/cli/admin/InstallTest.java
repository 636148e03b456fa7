package muster.cli.admin;

import static muster.cli.read.RunningCluster.muster;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import muster.cli.read.RunningCluster.Ran;
import muster.cli.shell.Passphrase;
import muster.io.folder.NodeFolder;
import muster.proof.log.Entry;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InstallTest {
  @TempDir Path root;

  private Ran create(int crashes, String... addresses) throws IOException {
    List<String> rows = new ArrayList<>(List.of("role,name,region,address"));
    for (int i = 0; i < addresses.length; i++) {
      rows.add("hub,h%d,r%d,%s".formatted(i, i, addresses[i]));
    }
    Path csv = Files.write(root.resolve("hubs.csv"), rows);
    return muster(
        "roster",
        "create",
        root.resolve("auth"),
        csv,
        "--crashes",
        crashes,
        "--liars",
        0,
        "-o",
        root.resolve("change"));
  }

  @Test
  void theBudgetAllowsForTheHubsThatOthersDependOn() throws IOException {
    create(1, "none", "lan:10.0.0.2:7400", "none").exitedWith(2);
    assertThat(root.resolve("h0.hubkey")).doesNotExist();
    assertThat(
            create(1, "a.example.org:7400", "none", "lan:10.0.0.2:7400", "", "192.168.1.2:7400")
                .exitedWith(0)
                .out())
        .contains("saving goes on with 0 down and proving with 0 down", "that is 3 and 1");
    muster("roster", "invite", root.resolve("auth"), "--count", 1, "--region", "r2", "-o", root)
        .exitedWith(0);
    assertThat(muster("roster", "show", root.resolve("auth")).out())
        .contains("homes h2 h0", "lan:10.0.0.2:7400", " none");
  }

  @Test
  void aUnitThatMovesOrIsReplacedHasTheHubOfItsDistrictAsItsFirstHome() throws IOException {
    create(0, "a.example.org:7400", "lan:10.0.0.2:7400").exitedWith(0);
    Path auth = root.resolve("auth");
    Path change = root.resolve("change");
    assertThat(
            muster("roster", "invite", auth, "--name=u7", "-o", root.resolve("first"))
                .exitedWith(0)
                .out())
        .contains("No unit has h1 as a home");

    assertThat(muster("roster", "set", auth, "u7", "--region=r1", "-o", change).exitedWith(0).out())
        .doesNotContain("No unit has");
    try (Authority authority = Authority.open(auth, new Passphrase())) {
      Roster roster = authority.roster();
      var revocation = new RosterChange.Revoke(Entry.empty(roster.units().getFirst().id()));
      authority.adopt(authority.sign(Authority.changed(roster, List.of(revocation))));
    }
    muster("roster", "invite", auth, "--name=u7", "-o", root.resolve("second")).exitedWith(0);

    assertThat(NodeFolder.rosterIn(auth).units())
        .hasSize(2)
        .allMatch(unit -> unit.region().equals("r1") && unit.homes().equals(List.of(1, 0)));
  }

  @Test
  void anInstallDeletesNothingOfTheOperatorsAndTakesADiskOnData() throws IOException {
    Assumptions.assumeTrue(Files.isExecutable(Path.of("/usr/bin/systemd-sysusers")));
    System.setProperty("muster.home", System.getProperty("muster.root", ".."));
    create(0, "127.0.0.1:443").exitedWith(0);
    Path machine = root.resolve("machine");
    Files.createDirectories(machine.resolve("var/lib/muster/hub/data/lost+found"));
    List<String> kept =
        List.of(
            "opt/muster/monday.export",
            "opt/muster/conf/key.pem",
            "opt/muster/docs/ours.md",
            "opt/muster.old/x",
            "opt/muster.new/x",
            "usr/local/bin/muster");
    for (String name :
        Stream.concat(kept.stream(), Stream.of("opt/muster/deploy/muster-hub.service")).toList()) {
      Files.createDirectories(machine.resolve(name).getParent());
      Files.writeString(machine.resolve(name), name);
    }

    muster("install", "hub", "--root", machine, "--invite", root.resolve("h0.hubkey"))
        .exitedWith(0);
    muster("install", "hub", "--root", machine).exitedWith(0);

    kept.forEach(name -> assertThat(machine.resolve(name)).hasContent(name));
    assertThat(machine.resolve("etc/systemd/system/muster-hub.service"))
        .content()
        .contains("RequiresMountsFor=/var/lib/muster/hub/data", "CAP_NET_BIND_SERVICE");
  }

  @Test
  void oneCommandInstallsAServiceAndASecondKeepsItsDataAndSettings() throws IOException {
    Assumptions.assumeTrue(Files.isExecutable(Path.of("/usr/bin/systemd-sysusers")));
    System.setProperty("muster.home", System.getProperty("muster.root", ".."));
    create(0, "127.0.0.1:1").exitedWith(0);
    muster("roster", "invite", root.resolve("auth"), "--count", 1, "-o", root).exitedWith(0);
    Path machine = root.resolve("machine");
    Path key = root.resolve("h0.hubkey");

    muster("install", "unit", "--root", machine, "--invite", key).exitedWith(2);
    muster("install", "hub", "--root", machine).exitedWith(2);
    muster("install", "hub", "--root", machine, "--invite", key, "--", "--no-such").exitedWith(2);
    muster("install", "hub", "--root", machine, "--invite", key, "--", "--api-key", "a\"b")
        .exitedWith(2);
    muster("install", "hub", "--root", machine, "--invite", key, "--", "--restored").exitedWith(2);
    Path invite = root.resolve("u0.invite");
    muster("install", "unit", "--root", machine, "--invite", invite, "--", "--hub=desk.json")
        .exitedWith(2);
    assertThat(machine).doesNotExist();

    muster(
            "install",
            "hub",
            "--root",
            machine,
            "--invite",
            key,
            "--",
            "--api-listen",
            "127.0.0.1:7500")
        .exitedWith(0);
    Path settings = machine.resolve("etc/default/muster");
    Files.writeString(settings, "MUSTER_JAVA_OPTIONS=-Xmx2g\n", StandardOpenOption.APPEND);
    muster("install", "unit", "--root", machine, "--invite", root.resolve("u0.invite"))
        .exitedWith(0);
    muster("install", "hub", "--root", machine).exitedWith(0);
    Path token = machine.resolve("etc/desk.json");
    muster("token", "add", root.resolve("auth"), "--name=desk", "-o", token).exitedWith(0);
    Object[] withDesk = {"install", "unit", "--root", machine, "--", "--hub=/etc/desk.json"};
    assertThat(muster(withDesk).exitedWith(2).err()).contains("chown");
    assertThat(
            muster("mirror", machine.resolve("var/lib/muster/unit"), "--hub", token, "--scope=road")
                .exitedWith(2)
                .err())
        .contains("chown");
    Files.setOwner(token, Files.getOwner(machine.resolve("var/lib/muster")));
    Files.setPosixFilePermissions(
        machine.resolve("etc"), PosixFilePermissions.fromString("rwxr-----"));
    assertThat(muster(withDesk).exitedWith(2).err()).contains("may enter");
    Files.setPosixFilePermissions(
        machine.resolve("etc"), PosixFilePermissions.fromString("rwxr-xr-x"));
    muster(withDesk).exitedWith(0);
    muster("install", "unit", "--root", machine, "--", "--hub=/etc/none.json").exitedWith(2);

    assertThat(settings)
        .content()
        .contains("OPTIONS=\"--api-listen 127.0.0.1:7500\"", "-Xmx2g")
        .containsOnlyOnce("JAVA_HOME=");
    assertThat(machine.resolve("etc/passwd")).content().containsOnlyOnce("muster:x:");
    for (String role : List.of("hub", "unit")) {
      assertThat(
              machine.resolve(
                  "etc/systemd/system/multi-user.target.wants/muster-" + role + ".service"))
          .isSymbolicLink();
      assertThat(Files.getOwner(machine.resolve("var/lib/muster/" + role + "/key")).getName())
          .isNotEqualTo("root");
    }
  }
}
