package muster.cli.shell;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import muster.client.input.NewFile;
import muster.io.disk.NodeOwner;

/** A node's place on a machine with systemd: the program, a user, a service and its settings. */
public final class SystemService {
  private static final String USER = "muster";
  private static final String SYSCTL = "etc/sysctl.d/60-muster.conf";

  /** What systemd passes on from a file of settings as it stands. */
  private static final Pattern PLAIN = Pattern.compile("[^\\s\\p{Cntrl}\"'\\\\$`]+");

  private final String role;
  private final Path root;
  private final Path release = Path.of(System.getProperty("muster.home", "."));
  private final String javaHome = System.getProperty("java.home");

  public SystemService(String role, Path root) {
    this.role = role;
    this.root = root.toAbsolutePath().normalize();
  }

  public String name() {
    return "muster-" + role;
  }

  public Path folder() {
    return root.resolve("var/lib/muster").resolve(role);
  }

  /** Refuses, before anything is written, what would fail half-way or at the service's start. */
  public void requirePossible(List<String> options) {
    if (isThisMachine() && !NodeOwner.IS_ROOT) {
      throw CommandFailure.badInput("Only root can install a service.", "Run it with sudo.");
    }
    for (String word : Stream.concat(Stream.of(javaHome), options.stream()).toList()) {
      requireInReach(word);
      if (!PLAIN.matcher(word).matches()) {
        throw CommandFailure.badInput(
            "The service could not use " + word + ".", "Use a name with no space, quote or $.");
      }
    }
    if (Stream.of(System.getenv("PATH").split(":"))
        .noneMatch(dir -> Files.isExecutable(Path.of(dir, "systemd-sysusers")))) {
      throw CommandFailure.failed(
          "This machine has no systemd.",
          "Use `muster join`, and run `muster %s DIR` under another supervisor.".formatted(role));
    }
  }

  /** Each step may be repeated, so an install that was cut short is finished by the next. */
  public void install(List<String> options, List<Path> files)
      throws IOException, InterruptedException {
    Path users = write("etc/sysusers.d/muster.conf", "u " + USER + " - Muster /var/lib/muster\n");
    run("systemd-sysusers", "--root=" + root, users.toString());
    setMode(folder().resolveSibling(""), "rwx------");
    if (NodeOwner.IS_ROOT) {
      // Only what root has made, so that a link which the user has planted wins it nothing.
      String[] user = user();
      run(
          "chown",
          "-R",
          "-P",
          "--from=0",
          user[2] + ":" + user[3],
          folder().resolveSibling("").toString());
      for (Path file : files) {
        requireReadable(file);
      }
    }
    Path program = copyRelease();
    Path link = made("usr/local/bin").resolve("muster");
    if (Files.isSymbolicLink(link) || Files.notExists(link)) {
      Files.deleteIfExists(link);
      Files.createSymbolicLink(link, Path.of("../../../opt/muster/bin/muster"));
    }
    write("etc/default/muster", settings(options));
    write(SYSCTL, Files.readString(program.resolve("deploy/60-muster.conf")));
    String unit = name() + ".service";
    write("etc/systemd/system/" + unit, Files.readString(program.resolve("deploy").resolve(unit)));
    run("systemctl", "--root=" + root, "enable", unit);
    // A power cut must not leave a service whose program is empty.
    run("sync", "-f", program.toString(), folder().toString(), users.toString());
  }

  /** Says whether it did. It does not under another root, or where systemd is not running. */
  public boolean start(Consumer<String> warnings) throws IOException, InterruptedException {
    if (!isThisMachine() || !Files.isDirectory(Path.of("/run/systemd/system"))) {
      return false;
    }
    try {
      run("sysctl", "-q", "-p", root.resolve(SYSCTL).toString());
    } catch (IOException | CommandFailure e) {
      warnings.accept("warning: Busy links will be slower. " + e.getMessage());
    }
    run("systemctl", "daemon-reload");
    run("systemctl", "restart", name());
    Thread.sleep(Duration.ofSeconds(3));
    run("systemctl", "is-active", name());
    return true;
  }

  private boolean isThisMachine() {
    return root.getNameCount() == 0;
  }

  /**
   * The operator may keep anything in that folder, so only the release's own files are replaced.
   * They are renamed into place once all are on the disk, since a running node has some open.
   */
  private Path copyRelease() throws IOException, InterruptedException {
    Path program = made("opt/muster");
    if (Files.isSameFile(program, release)) {
      return program;
    }
    Map<Path, Path> drafts = new LinkedHashMap<>();
    for (String part : List.of("docs", "spec", "deploy", "conf", "lib", "bin")) {
      if (Files.exists(release.resolve(part))) {
        try (Stream<Path> files = Files.walk(release.resolve(part), FileVisitOption.FOLLOW_LINKS)) {
          for (Path file : files.filter(Files::isRegularFile).toList()) {
            Path folder = made("opt/muster/" + release.relativize(file.getParent()));
            Path draft = folder.resolve("." + file.getFileName() + ".installing");
            Files.copy(file, draft, StandardCopyOption.REPLACE_EXISTING);
            setMode(draft, Files.isExecutable(file) ? "rwxr-xr-x" : "rw-r--r--");
            // A start-up archive is used only if it has the jar's time stamp.
            Files.setLastModifiedTime(draft, Files.getLastModifiedTime(file));
            drafts.put(draft, folder.resolve(file.getFileName()));
          }
        }
      }
    }
    run("sync", "-f", program.toString());
    for (var draft : drafts.entrySet()) {
      Files.move(draft.getKey(), draft.getValue(), StandardCopyOption.ATOMIC_MOVE);
    }
    return program;
  }

  /** The operator's other lines stay, and so do the options if no new ones are given. */
  private String settings(List<String> options) throws IOException {
    Path file = root.resolve("etc/default/muster");
    List<String> lines = new ArrayList<>(Files.exists(file) ? Files.readAllLines(file) : List.of());
    lines.removeIf(line -> line.startsWith("JAVA_HOME="));
    lines.add("JAVA_HOME=" + javaHome);
    if (!options.isEmpty()) {
      String start = "MUSTER_" + role.toUpperCase(Locale.ROOT) + "_OPTIONS=";
      lines.removeIf(line -> line.startsWith(start));
      lines.add(start + '"' + String.join(" ", options) + '"');
    }
    return String.join("\n", lines) + "\n";
  }

  /** If the folder is that of an installed unit, refuses a file that its service could not read. */
  public static void requireUsableBy(Path unitFolder, Path file)
      throws IOException, InterruptedException {
    Path folder = unitFolder.toRealPath();
    var service = new SystemService("unit", folder.resolve("../../../.."));
    if (NodeOwner.IS_ROOT
        && service.folder().equals(folder)
        && Files.exists(service.root.resolve("etc/systemd/system/muster-unit.service"))) {
      Path named = Path.of("/" + service.root.relativize(file.toAbsolutePath()));
      service.requireInReach(named.toString());
      service.requireReadable(named);
    }
  }

  private void requireInReach(String word) {
    if (isThisMachine() && word.matches("(.*=)?/(home|root|tmp)/.*")) {
      throw CommandFailure.badInput(
          "The service could not use " + word + ".",
          "Keep Java and the service's files outside /home, /root and /tmp.");
    }
  }

  /** Has the service's user try it. */
  private void requireReadable(Path file) throws IOException, InterruptedException {
    String[] user = user();
    String groups =
        entriesOf("group")
            .filter(fields -> List.of(fields[3].split(",", -1)).contains(USER))
            .map(fields -> "," + fields[2])
            .collect(Collectors.joining("", "--groups=" + user[3], ""));
    var reading =
        new ProcessBuilder(
            "setpriv",
            "--reuid=" + user[2],
            "--regid=" + user[3],
            groups,
            "test",
            "-r",
            "." + file);
    if (reading.directory(root.toFile()).start().waitFor() != 0) {
      throw CommandFailure.badInput(
          "The service could not read " + file + ".",
          "Check that it exists, in a folder that the user %1$s may enter. Then run `chown %1$s %2$s`, and try again."
              .formatted(USER, file));
    }
  }

  /** Its line of the password file, or else its name for both of its ids. */
  private String[] user() throws IOException {
    return entriesOf("passwd")
        .filter(fields -> fields[0].equals(USER))
        .findFirst()
        .orElse(new String[] {USER, "", USER, USER});
  }

  private Stream<String[]> entriesOf(String table) throws IOException {
    return Files.readAllLines(root.resolve("etc").resolve(table)).stream()
        .map(line -> line.split(":", -1))
        .filter(fields -> fields.length > 3);
  }

  private Path write(String name, String text) throws IOException {
    Path file = root.resolve(name);
    made(root.relativize(file.resolveSibling("")).toString());
    NewFile.write(file, text.getBytes(UTF_8));
    setMode(file, "rw-r--r--");
    return file;
  }

  /** The service's user must be able to enter it, whatever root's umask. */
  private Path made(String folder) throws IOException {
    Path path = root;
    for (Path part : Path.of(folder)) {
      path = path.resolve(part);
      if (Files.notExists(path)) {
        setMode(Files.createDirectories(path), "rwxr-xr-x");
      }
    }
    return path;
  }

  private static void setMode(Path path, String mode) throws IOException {
    Files.setPosixFilePermissions(path, PosixFilePermissions.fromString(mode));
  }

  private void run(String... command) throws IOException, InterruptedException {
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String said = new String(process.getInputStream().readAllBytes(), UTF_8).strip();
    if (process.waitFor() != 0) {
      throw CommandFailure.failed(
          "`%s` failed: %s".formatted(String.join(" ", command), said),
          "Mend that, and install again. `journalctl -u %s` has the service's log."
              .formatted(name()));
    }
  }
}
