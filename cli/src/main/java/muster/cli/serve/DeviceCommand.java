package muster.cli.serve;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import muster.cli.shell.CommandFailure;
import muster.cli.shell.Exit;
import muster.cli.shell.Output;
import muster.cli.source.Replaceable;
import muster.cli.write.SendOptions;
import muster.cli.write.Spool;
import muster.cli.write.Submitter;
import muster.client.input.NewFile;
import muster.client.input.RefusedException;
import muster.client.outbox.Outbox.Span;
import muster.client.unit.UnitFolder;
import muster.depot.phone.Devices;
import muster.depot.phone.Gateway;
import muster.depot.phone.SettingsCode;
import muster.proof.log.FieldRecord;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code muster device}. It changes the unit's folder, and a running unit follows at once. */
@Command(name = "device", description = "Add, list or revoke the phones that report to a unit.")
public final class DeviceCommand {
  @Command(name = "add", description = "Give a phone a password, and a QR code of its settings.")
  int add(
      @Parameters(paramLabel = "UNITDIR", description = "The unit's folder.") Path folder,
      @Option(
              names = "--name",
              required = true,
              paramLabel = "N",
              description = "The phone's name, which its records carry.")
          String name,
      @Option(
              names = "--url",
              paramLabel = "URL",
              description =
                  "Where phones reach the unit (default: what `muster unit --listen` last printed).")
          @Nullable String givenUrl,
      @Option(
              names = "--qr",
              paramLabel = "PNG",
              description = "Where to write the code (default: N.png).")
          @Nullable Path givenFile,
      @Mixin Output output)
      throws IOException {
    String unit = UnitFolder.read(folder).self().name();
    Devices devices = new Devices(folder);
    if (!Devices.NAME.matcher(name).matches()) {
      throw CommandFailure.badInput(
          name + " cannot name a phone.",
          "Use up to 64 small letters, digits, dots, dashes and underscores.");
    }
    if (devices.names().contains(name)) {
      throw CommandFailure.badInput(
          "The name " + name + " is taken.", "Choose another, or revoke that phone first.");
    }
    String url = (givenUrl == null ? Gateway.lastUrl(folder) : givenUrl).replaceFirst("/$", "");
    if (!url.matches("https://[^/\\s]+")) {
      throw CommandFailure.badInput(
          "The phone needs the unit's address.",
          "Give one like --url https://unit7.example.org:8443.");
    }
    Path file = givenFile == null ? Path.of(name + ".png") : givenFile;
    Replaceable.QR_CODE.require(file);
    try (NewFile code = new NewFile(file)) {
      String password = Devices.newPassword();
      SettingsCode.writePng(unit, url, name, password, code.out());
      code.commit();
      devices.add(name, password);
      output.result(
          Map.of("name", name, "password", password, "url", url, "qr", file.toString()),
          "Scan %s in Collect, and then delete it. Or type in:\nURL       %s\nUsername  %s\nPassword  %s"
              .formatted(file, url, name, password));
    }
    return Exit.DONE;
  }

  @Command(name = "list", description = "List the phones.")
  int list(
      @Parameters(paramLabel = "UNITDIR", description = "The unit's folder.") Path folder,
      @Mixin Output output)
      throws IOException {
    devicesOf(folder).names().forEach(name -> output.result(Map.of("name", name), name));
    return Exit.DONE;
  }

  @Command(name = "revoke", description = "End a phone's password. Its records stay.")
  int revoke(
      @Parameters(paramLabel = "UNITDIR", description = "The unit's folder.") Path folder,
      @Option(names = "--name", required = true, paramLabel = "N", description = "Which phone.")
          String name,
      @Mixin SendOptions sending,
      @Mixin Output output)
      throws IOException {
    Devices devices = devicesOf(folder);
    if (!devices.names().contains(name)) {
      throw CommandFailure.badInput(
          "No phone is named " + name + ".", "`muster device list` names them.");
    }
    try (Submitter submitter = sending.submitter(folder, output)) {
      FieldRecord revocation = devices.revocationOf(name, System.currentTimeMillis());
      devices.revoke(name);
      String obstacle = save(revocation, submitter, sending);
      if (obstacle != null) {
        output.progress(
            "warning: If the unit is restored from a backup, revoke the phone again. " + obstacle);
      }
      output.result(Map.of("revoked", name, "saved", obstacle == null), "Revoked " + name + ".");
    }
    return Exit.DONE;
  }

  /** Says why hubs do not have the record yet, or null if they have. */
  private static @Nullable String save(
      FieldRecord record, Submitter submitter, SendOptions sending) {
    try (Spool spool = submitter.newSpool()) {
      spool.add(record);
      Span span = submitter.append(spool);
      return sending.await(submitter, span.from(), span.to()).status().saved() >= span.to()
          ? null
          : "That is needless once the unit has reached a hub.";
    } catch (IOException | RefusedException | CommandFailure e) {
      return "The revocation could not be put in its log. " + e.getMessage();
    }
  }

  private static Devices devicesOf(Path folder) throws IOException {
    return new Devices(UnitFolder.read(folder).path());
  }
}
