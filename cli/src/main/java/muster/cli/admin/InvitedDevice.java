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
import muster.client.unit.UnitStatus;
import muster.io.folder.Invitation;
import muster.io.folder.NodeFolder;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.SigningKey;
import muster.protocol.wire.InvitationMessage;
import org.jspecify.annotations.Nullable;

/** Makes a unit's folder of an invitation. */
final class InvitedDevice {
  private InvitedDevice() {}

  /** Doing it again with the same invitation changes nothing. */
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
    if (kept != null || NodeFolder.isEnrolled(dir) || !NodeFolder.hasKey(dir)) {
      ClusterFolder.requireEmpty(dir);
    }
    if (System.currentTimeMillis() >= invitation.expiresMillis()) {
      throw CommandFailure.failed(
          "%s expired at %s."
              .formatted(file, Instant.ofEpochMilli(invitation.expiresMillis()).truncatedTo(ChronoUnit.SECONDS)),
          "Ask for a new invitation. If that time is yet to come, set this device's clock.");
    }
    if (!NodeFolder.hasKey(dir)) {
      NodeFolder.writeKey(dir, SigningKey.generate(new SecureRandom()));
    }
    invitation.storeIn(dir);
    return invitation;
  }

  /** Whether that trouble is a hub's word that the invitation is of no use. */
  static boolean isFinal(String trouble) {
    return Stream.of(InvitationMessage.USED, InvitationMessage.EXPIRED, InvitationMessage.REVOKED)
        .anyMatch(refusal -> trouble.endsWith(refusal.text()));
  }

  /** Gives hubs a few seconds to let the device in. Says why none has, or null if one has. */
  static @Nullable String present(Path dir) throws IOException {
    try (Unit unit = Unit.open(dir)) {
      unit.awaitHubs();
      UnitStatus status = unit.status();
      return status.hub() != null ? null : Objects.requireNonNullElse(status.trouble(), "");
    } catch (UnitBusyException _) {
      return "the unit is running, and finds a hub by itself";
    }
  }
}
