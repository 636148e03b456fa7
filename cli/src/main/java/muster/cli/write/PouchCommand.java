package muster.cli.write;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import muster.api.Words;
import muster.cli.shell.CommandFailure;
import muster.cli.shell.Exit;
import muster.cli.shell.Output;
import muster.cli.source.Hubs;
import muster.client.read.HubClient;
import muster.client.unit.GivenBack;
import muster.client.unit.UnitFolder;
import muster.client.unit.UnitStatus;
import muster.depot.mirror.Mirror;
import muster.depot.pouch.Courier;
import muster.depot.pouch.KnownMounts;
import muster.depot.pouch.Packer;
import muster.depot.pouch.Pouch;
import muster.depot.pouch.Unpacker;
import muster.io.disk.FolderDisk;
import muster.io.transfer.SignedRoster;
import muster.proof.crypto.Hash;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code muster pouch}. */
@Command(name = "pouch", description = "Carry records to a hub by hand, and their receipts back.")
public final class PouchCommand {
  private static final String UNIT = "The unit's folder. The unit may be running.";
  private static final String STICK = "A folder on the stick. One serves many units.";

  private record Taken(
      String unit,
      long savedRecords,
      long savedFiles,
      long unsaved,
      long unsavedAttachments,
      @Nullable String mirrorAsOf,
      List<String> unused) {}

  @Command(
      name = "put",
      description = "Copy a unit's unsaved records and files to a stick, encrypted to the hubs.")
  int put(
      @Parameters(paramLabel = "UNITDIR", description = UNIT) Path folder,
      @Parameters(paramLabel = "DIR", description = STICK) Path stick,
      @Mixin Output output)
      throws IOException {
    UnitFolder unit = UnitFolder.read(folder);
    if (!Files.isDirectory(stick)
        && (Files.exists(stick)
            || !Files.isDirectory(stick.toAbsolutePath().resolveSibling(".")))) {
      throw noFolder(stick);
    }
    if (KnownMounts.check(unit.disk(), folder, stick)) {
      output.progress(
          stick + " is on the unit's own disk. If it should be a stick, mount that and put again.");
    }
    Pouch pouch = new Pouch(FolderDisk.untrusted(Pouch.folderIn(stick, unit.roster().cluster())));
    Packer packer;
    try (Submitter submitter = Submitter.offline(folder, output::progress)) {
      // It may protect a kind whose records are about to leave.
      submitter.takeRoster(Unpacker.rosterIn(pouch, unit, _ -> {}));
      requireMaySend(unit.readAgain());
      long size = submitter.handle().protectQueue();
      packer = new Packer(unit.readAgain(), pouch);
      packer.putRecords(size, submitter.handle()::giveOut);
    }
    Packer.Packed packed = packer.putRest(Mirror.of(unit));
    output.result(
        packed,
        "%s: put %s and %s in the pouch%s."
                .formatted(
                    unit.self().name(),
                    Words.count(packed.records(), "record"),
                    Words.count(packed.files(), "file"),
                    packed.mirror() ? ", and asked for a mirror" : "")
            + (packed.records() + packed.files() == 0
                ? ""
                : "\nThey are NOT SAVED until it is back, and the unit keeps them."));
    packed.leftOut().forEach(why -> output.progress("warning: " + why));
    return packed.leftOut().isEmpty() ? Exit.DONE : Exit.NOT_YET;
  }

  @Command(
      name = "deliver",
      description = "Give a pouch to a hub, and fill it with receipts, the roster and mirrors.")
  int deliver(
      @Parameters(paramLabel = "DIR", description = STICK) Path stick,
      @Option(
              names = "--hub",
              required = true,
              paramLabel = "HUB",
              description = Hubs.DESCRIPTION + " The role courier will do.")
          Path hub,
      @Mixin Output output)
      throws IOException {
    if (!Files.isDirectory(stick)) {
      throw noFolder(stick);
    }
    HubClient client = Hubs.open(hub);
    Deque<List<SignedRoster>> first = new ArrayDeque<>(List.of(client.roster()));
    Pouch pouch = existing(stick, first.element().getFirst().roster().cluster());
    List<Courier.Delivered> all = new ArrayList<>();
    new Courier(
            pouch,
            tellingProgress(client, output),
            () -> first.isEmpty() ? client.roster() : first.remove())
        .deliver(done -> {
          all.add(done);
          output.result(done, describe(done));
          output.out().flush();
        });

    if (all.isEmpty()) {
      output.progress("The pouch has nothing to deliver. It has the hub's roster now.");
    }
    return all.stream().anyMatch(Courier.Delivered::damaged)
        ? Exit.FAILED
        : all.stream().allMatch(done -> done.left().isEmpty()) ? Exit.DONE : Exit.NOT_YET;
  }

  @Command(
      name = "take",
      description = "Check what a pouch has brought back, and mark the unit's records saved.")
  int take(
      @Parameters(paramLabel = "UNITDIR", description = UNIT) Path folder,
      @Parameters(paramLabel = "DIR", description = STICK) Path stick,
      @Mixin Output output)
      throws IOException {
    try (Submitter submitter = Submitter.offline(folder, output::progress)) {
      UnitFolder unit = submitter.folder();
      Pouch pouch = existing(stick, unit.roster().cluster());
      UnitHandle handle = submitter.handle();
      UnitStatus before = handle.awaitSaved(0, Duration.ZERO);
      Unpacker.Unpacked found = Unpacker.unpack(pouch, unit, handle::take, Mirror.of(unit));
      UnitStatus after = handle.awaitSaved(0, Duration.ZERO);
      Taken taken =
          new Taken(
              after.unit(),
              after.saved() - before.saved(),
              Math.max(0, before.unsavedAttachments() - after.unsavedAttachments()),
              after.unsaved(),
              after.unsavedAttachments(),
              found.edition() == null ? null : Words.second(found.edition().asOfMillis()),
              found.unused());
      output.result(taken, describe(taken, found.replies()));
      found.unused().forEach(why -> output.progress("warning: " + why));
      int code = exitCode(after, output);
      UnitFolder now = unit.readAgain();
      if (now.undoneAdvice() != null) {
        output.progress("warning: " + now.undoneAdvice());
      }
      long held = GivenBack.size(now);
      if (held < after.saved() && code != Exit.FAILED) {
        output.progress(
            "NOT SAVED: a forced change of hubs may have lost its records from seq %d on. `muster pouch put` gives them back."
                .formatted(held));
        return Exit.NOT_YET;
      }
      return code;
    }
  }

  private static Courier.Post tellingProgress(HubClient client, Output output) {
    AtomicLong bytes = new AtomicLong();
    return (parcel, good) -> {
      output.progressEvery(10, () -> "Sent " + Words.megabytes(bytes.get()) + " so far.");
      bytes.addAndGet(parcel.content().ciphertext().length());
      return client.deliver(parcel, good);
    };
  }

  private static void requireMaySend(UnitFolder unit) {
    if (unit.self().revoked()) {
      throw CommandFailure.failed(
          unit.self().name() + " has been revoked, so hubs take no more of its records.",
          "Enrol a new key, and run `muster carry`.");
    }
    if (unit.roster().isExcerpt()) {
      throw new CommandFailure(
          Exit.NOT_YET,
          unit.self().name()
              + " has only its invitation, and sends nothing until it has the roster.",
          "Have this pouch delivered, which adds the roster, and then put again.");
    }
  }

  private static int exitCode(UnitStatus status, Output output) {
    if (status.revoked()) {
      output.progress(
          "REVOKED: hubs take no more records of "
              + status.unit()
              + ", and those past its cut-off do not count.");
      return Exit.FAILED;
    }
    if (status.awaitsRuling()) {
      output.progress(
          "NOT DONE: Only a link can tell whether this unit's grant allows its saved records. Run `muster flush` once there is one.");
    }
    if (status.unsaved() + status.unsavedAttachments() > 0) {
      output.progress(
          "NOT SAVED: %s and %s. Do not resend; `muster pouch put` copies them."
              .formatted(
                  Words.count(status.unsaved(), "record"),
                  Words.count(status.unsavedAttachments(), "file")));
      return Exit.NOT_YET;
    }
    return status.awaitsRuling() ? Exit.NOT_YET : Exit.DONE;
  }

  private static String describe(Courier.Delivered done) {
    List<String> parts = new ArrayList<>();
    if (done.savedRecords() > 0) {
      parts.add("records saved up to seq " + (done.savedRecords() - 1));
    }
    if (done.savedFiles() > 0) {
      parts.add(Words.count(done.savedFiles(), "file") + " saved");
    }
    if (done.erasedFiles() > 0) {
      parts.add(Words.count(done.erasedFiles(), "erased file") + " wiped");
    }
    if (done.mirror()) {
      parts.add("a mirror added");
    }
    return done.unit()
        + ": "
        + (parts.isEmpty() ? "nothing delivered" : String.join(", ", parts))
        + done.left().stream().map(why -> "\n  " + Words.plain(why)).collect(Collectors.joining());
  }

  private static String describe(Taken taken, int replies) {
    return replies == 0
        ? taken.unit + ": the pouch has brought no receipts and no mirror."
        : "%s: %s and %s saved.%s"
            .formatted(
                taken.unit,
                Words.count(taken.savedRecords, "record"),
                Words.count(taken.savedFiles, "file"),
                taken.mirrorAsOf == null
                    ? ""
                    : " Its mirror has everything saved before " + taken.mirrorAsOf + ".");
  }

  private static Pouch existing(Path stick, Hash cluster) throws IOException {
    Path folder = Pouch.folderIn(stick, cluster);
    if (!Files.isDirectory(folder)) {
      throw CommandFailure.badInput(
          stick + " has no pouch of this cluster.",
          "Name the folder that `muster pouch put` was given.");
    }
    return new Pouch(FolderDisk.untrusted(folder));
  }

  private static CommandFailure noFolder(Path stick) {
    return CommandFailure.badInput(
        stick + " is not a folder.", "Check the path, and that the stick is mounted.");
  }
}
