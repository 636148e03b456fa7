package muster.cli.admin;

import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Objects;
import java.util.stream.Stream;
import muster.cli.cluster.ClusterFolder;
import muster.cli.shell.CommandFailure;
import muster.cli.source.TransferFiles;
import muster.client.unit.Unit;
import muster.client.unit.UnitBusyException;
import muster.client.unit.UnitFolder;
import muster.client.unit.UnitStatus;
import muster.io.disk.FolderLock;
import muster.io.folder.Invitation;
import muster.io.folder.NodeFolder;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.SigningKey;
import muster.protocol.wire.InvitationMessage;
import org.apache.commons.io.file.PathUtils;
import org.jspecify.annotations.Nullable;

/** Makes a unit's folder of an invitation. */
final class InvitedDevice {
  private InvitedDevice() {}

  /** Doing it again with the same invitation changes nothing. */
  static Joining.Joined join(Path dir, Path file) throws IOException {
    Invitation invitation = setUp(dir, file);
    String name = invitation.excerpt().unit().name();
    String trouble = present(dir);
    if (trouble != null && isFinal(trouble)) {
      throw CommandFailure.failed(
          "%s cannot be %s, since %s.".formatted(dir, name, trouble.split("\\. ", 2)[0]),
          "Ask for a new invitation, and join with that. If this folder has records, keep it and use a new one.");
    }
    return new Joining.Joined(
        name,
        "unit",
        UnitFolder.read(dir).roster().size(),
        null,
        trouble == null
            ? "A hub has let it in, so other copies of the invitation are of no more use."
            : "It must reach a hub before %s. So far, %s.".formatted(expiry(invitation), trouble),
        false);
  }

  private static Instant expiry(Invitation invitation) {
    return Instant.ofEpochMilli(invitation.expiresMillis()).truncatedTo(ChronoUnit.SECONDS);
  }

  static Invitation setUp(Path dir, Path file) throws IOException {
    Invitation invitation;
    try {
      invitation = Invitation.read(file);
    } catch (MalformedException e) {
      throw TransferFiles.unusable(file, e.getMessage());
    }
    Invitation kept = Invitation.in(dir);
    if (kept != null && kept.text().equals(invitation.text())) {
      return invitation;
    }
    boolean replaces = kept != null && isUnused(dir);
    if ((kept != null && !replaces) || NodeFolder.isEnrolled(dir) || !NodeFolder.hasKey(dir)) {
      ClusterFolder.requireEmpty(dir);
    }
    if (System.currentTimeMillis() >= invitation.expiresMillis()) {
      throw CommandFailure.failed(
          "%s expired at %s.".formatted(file, expiry(invitation)),
          "Ask for a new invitation. If that time is yet to come, set this device's clock.");
    }
    if (!NodeFolder.hasKey(dir)) {
      NodeFolder.writeKey(dir, SigningKey.generate(new SecureRandom()));
    }
    try (FolderLock lock = FolderLock.tryTake(dir)) {
      if (lock == null) {
        throw new UnitBusyException(dir);
      }
      if (replaces && isUnused(dir)) {
        PathUtils.delete(dir.resolve("data"));
      } else if (replaces) {
        ClusterFolder.requireEmpty(dir);
      }
      invitation.storeIn(dir);
    }
    return invitation;
  }

  /**
   * Whether no hub has let it in, and it has no records, so that it may take another invitation.
   */
  private static boolean isUnused(Path dir) throws IOException {
    UnitFolder unit = UnitFolder.read(dir);
    return unit.roster().isExcerpt() && UnitStatus.stored(unit).queued() == 0;
  }

  /** Whether that trouble is a hub's word that the invitation is of no use. */
  private static boolean isFinal(String trouble) {
    return Stream.of(InvitationMessage.USED, InvitationMessage.EXPIRED, InvitationMessage.REVOKED)
        .anyMatch(refusal -> trouble.endsWith(refusal.text()));
  }

  /** Gives hubs a few seconds to let the device in. Says why none has, or null if one has. */
  private static @Nullable String present(Path dir) throws IOException {
    try (Unit unit = Unit.open(dir)) {
      unit.awaitHubs();
      UnitStatus status = unit.status();
      return status.revoked()
          ? InvitationMessage.REVOKED.text()
          : status.hub() != null
              ? null
              : Objects.requireNonNullElse(status.trouble(), "none has answered");
    } catch (UnitBusyException _) {
      return "the unit is running, and finds a hub by itself";
    }
  }
}
