package muster.cli.admin;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import muster.cli.shell.CommandFailure;
import muster.client.input.NewFile;
import muster.depot.phone.QrCode;
import muster.io.folder.Invitation;
import muster.io.transfer.SignedRoster;
import muster.proof.crypto.SigningKey;
import muster.proof.log.UnitId;
import muster.proof.roster.HubInfo;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange;
import muster.proof.roster.RosterExcerpt;
import muster.proof.roster.UnitInfo;
import muster.protocol.unit.HubOrder;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code muster roster invite}. */
@Command(
    name = "invite",
    description = {
      "Enrol units ahead, and write an invitation and a QR code for each into the folder of -o.",
      "A device then needs only `muster join DIR --invite FILE`."
    })
final class RosterInvite extends SigningCommand {
  private static final int MAX_COUNT = 20_000;

  /** Enough that one is still there when the device comes, and few enough for a QR code. */
  private static final int HUBS_NAMED = 8;

  @Option(names = "--count", paramLabel = "N", description = "How many units to invite.")
  private @Nullable Integer count;

  @Option(
      names = "--prefix",
      paramLabel = "TEXT",
      description = "What their names have before the next free numbers (default: u).")
  private String prefix = "u";

  @Option(
      names = "--name",
      paramLabel = "NAME",
      split = ",",
      description = "In place of --count: their names.")
  private List<String> names = new ArrayList<>();

  @Option(
      names = "--expires",
      paramLabel = "D",
      defaultValue = "30d",
      description = "How long a device has to reach a hub (default: ${DEFAULT-VALUE}).")
  private Duration expires;

  @Mixin private RegionOptions place;
  @Mixin private GrantFlags grant;

  private final List<SigningKey> keys = new ArrayList<>();
  private Path folder = Path.of("");

  @Override
  public Integer call() throws IOException {
    if (file == null && !dryRun) {
      throw CommandFailure.badInput(
          "There is nowhere to write the invitations.", "Give -o DIR, or --dry-run to only look.");
    }
    if (file != null && Files.exists(file) && !Files.isDirectory(file)) {
      throw CommandFailure.badInput(
          file + " is not a folder.", "Give -o a folder, which may be new.");
    }
    if (file != null) {
      folder = file;
      file = folder.resolve("change");
    }
    return super.call();
  }

  @Override
  Draft draft(Roster own, List<Roster> tips) throws IOException {
    CommandFailure.requireWithin(
        "--expires, in days,", Math.ceilDiv(expires.toSeconds(), 86_400), 1, 3_650);
    Enrolment units = new Enrolment();
    List<Long> ids = new ArrayList<>();
    for (String name : chosenNames(own)) {
      keys.add(SigningKey.generate(new SecureRandom()));
      units.addUnit(name, place.region, keys.getLast().verifyingKey(), place.homes, grant.words());
      ids.add(UnitId.of(own.units().size() + keys.size(), keys.getLast().verifyingKey()));
      if (Files.exists(folder.resolve(name + ".invite"))) {
        throw CommandFailure.badInput(
            folder + " has an invitation for " + name + " already.", "Give -o another folder.");
      }
    }
    List<RosterChange> changes = new ArrayList<>();
    changes.add(new RosterChange.Invite(ids, System.currentTimeMillis() + expires.toMillis()));
    changes.addAll(units.unitChanges(own));
    if (Authority.changed(own, changes).size() > own.size() && !dryRun) {
      Files.createDirectories(
          folder,
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    }
    return new Draft(own, changes, List.of());
  }

  private List<String> chosenNames(Roster own) {
    if (names.isEmpty() == (count == null)) {
      throw CommandFailure.badInput(
          "It is not clear whom to invite.", "Give either --count N, or --name NAME,….");
    }
    if (count == null) {
      return names;
    }
    CommandFailure.requireWithin("--count", count, 1, MAX_COUNT);
    return IntStream.iterate(0, number -> number + 1)
        .mapToObj(number -> prefix + number)
        .filter(name -> own.unitNamed(name) == null && own.hubNamed(name) == null)
        .limit(count)
        .toList();
  }

  /** After the change is signed, so that no device can ever join as a unit that does not exist. */
  @Override
  List<String> handOut(SignedRoster signed) {
    List<String> notes = new ArrayList<>();
    notes.add(
        "%s has NAME.invite and NAME.png for each. Keep them secret, and give each to one device, for: muster join DIR --invite FILE"
            .formatted(folder));
    try {
      if (keys.parallelStream().filter(key -> !write(key, signed.roster())).count() > 0) {
        notes.add("Some have no QR code, since their grant and protections are too long for one.");
      }
    } catch (UncheckedIOException e) {
      throw CommandFailure.failed(
          "The change is signed, but not every invitation could be written: "
              + e.getMessage()
              + ".",
          "Submit %s all the same, and invite more. `roster revoke --unused` withdraws those left over."
              .formatted(file));
    }
    return notes;
  }

  /** Says whether it has a QR code too. */
  private boolean write(SigningKey key, Roster roster) {
    UnitInfo unit = Objects.requireNonNull(roster.unitWithKey(key.verifyingKey()));
    List<HubInfo> hubs = HubOrder.of(roster, unit.id(), null).stream().limit(HUBS_NAMED).toList();
    long expiresMillis = Objects.requireNonNull(roster.invitedUntil(unit.id()));
    String text = new Invitation(key, expiresMillis, RosterExcerpt.of(roster, unit, hubs)).text();
    try {
      NewFile.write(folder.resolve(unit.name() + ".invite"), (text + "\n").getBytes(US_ASCII));
      if (text.length() <= QrCode.MAX_BYTES) {
        NewFile.write(folder.resolve(unit.name() + ".png"), QrCode.png(text));
      }
      return text.length() <= QrCode.MAX_BYTES;
    } catch (IOException e) {
      throw new UncheckedIOException(e.getMessage(), e);
    }
  }
}
