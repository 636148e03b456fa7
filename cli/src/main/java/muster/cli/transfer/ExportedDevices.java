package muster.cli.transfer;

import java.io.IOException;
import java.net.HttpURLConnection;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import muster.api.DeviceClaims;
import muster.cli.source.ExportedAttachments;
import muster.client.read.ApiException;
import muster.client.read.HubClient;
import muster.io.disk.FolderDisk;
import muster.proof.codec.Decoder;
import muster.proof.codec.MalformedException;
import muster.protocol.invite.DeviceClaim;

/** The list, in the folder beside an export, of the devices that have used their invitations. */
record ExportedDevices(Path folder) {
  private static final String NAME = "devices";

  static ExportedDevices beside(Path export) throws IOException {
    return new ExportedDevices(ExportedAttachments.folderOf(export));
  }

  /** It keeps those of an export that is replaced, which an emptied hub may not know yet. */
  void takeFrom(HubClient hub) throws IOException {
    Set<DeviceClaim> all = new LinkedHashSet<>();
    try {
      all.addAll(read());
    } catch (MalformedException _) {
      // This is how a damaged list is mended.
    }
    try {
      all.addAll(hub.admittedDevices().all());
    } catch (ApiException e) {
      // A hub of 0.5.0 has no such list to give or take.
      e.rethrowUnless(HttpURLConnection.HTTP_NOT_FOUND);
    }
    if (!all.isEmpty()) {
      FolderDisk.at(folder).replace(NAME, new DeviceClaims(List.copyOf(all)).toBytes());
    }
  }

  /** False if the list is damaged. */
  boolean giveTo(HubClient hub) throws IOException {
    try {
      List<DeviceClaim> all = read();
      if (!all.isEmpty()) {
        hub.admitDevices(new DeviceClaims(all));
      }
    } catch (ApiException e) {
      e.rethrowUnless(HttpURLConnection.HTTP_NOT_FOUND);
    } catch (MalformedException _) {
      return false;
    }
    return true;
  }

  Path file() {
    return folder.resolve(NAME);
  }

  private List<DeviceClaim> read() throws IOException {
    return Files.exists(file())
        ? Decoder.whole(Files.readAllBytes(file()), DeviceClaims::read).all()
        : List.of();
  }
}
