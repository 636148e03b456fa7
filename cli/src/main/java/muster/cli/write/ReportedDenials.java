package muster.cli.write;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import muster.client.unit.UnitStatus;
import muster.io.disk.FolderDisk;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;

/** How many of a unit's denied records a command has failed for. A lost note only repeats that. */
record ReportedDenials(Path folder) {
  private static final String FILE = "denials-reported";

  /** How many more this status has. */
  long newIn(UnitStatus status) {
    UnitStatus.Limits grant = status.grant();
    if (grant == null) {
      return 0;
    }
    try {
      Decoder in = new Decoder(Files.readAllBytes(folder.resolve(FILE)));
      long count = in.varint();
      long judged = in.varint();
      // A wider grant may have lowered the count since.
      return Math.max(grant.count() - count, grant.denied().listedIn(judged, Long.MAX_VALUE));
    } catch (IOException | MalformedException _) {
      return grant.count();
    }
  }

  void note(UnitStatus status) {
    UnitStatus.Limits grant = status.grant();
    try {
      if (grant != null) {
        FolderDisk.at(folder)
            .replace(
                FILE, new Encoder().varint(grant.count()).varint(grant.judged()).toByteArray());
      }
    } catch (IOException _) {
      // The next flush reports them again.
    }
  }
}
