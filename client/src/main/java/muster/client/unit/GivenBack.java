package muster.client.unit;

import java.io.IOException;
import muster.client.outbox.KeptRecords;
import muster.io.disk.Disk;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.log.Entry;
import muster.proof.log.RecordId;
import muster.proof.roster.Roster;
import muster.protocol.share.ShareName;

/**
 * How much of a unit's log hubs are known to have since the last forced change, which may have lost
 * saved records. On a link the hub asks for those, but a pouch must bring them unasked.
 */
public final class GivenBack {
  /** Hubs have all that the unit calls saved. */
  public static final long ALL = Long.MAX_VALUE;

  private static final String FILE_NAME = "given-back";

  private GivenBack() {}

  public static long size(UnitFolder unit) throws IOException {
    Roster roster = unit.roster();
    if (roster.lastForcedEpoch() == 0) {
      return ALL;
    }
    long size = noted(unit.disk(), roster);
    for (Entry expected : roster.expected()) {
      if (expected.unit() == unit.self().id() && expected.size() > size) {
        RecordId own = KeptRecords.idAt(unit.disk(), expected.unit(), expected.size() - 1);
        size = own == null || own.root().equals(expected.root()) ? expected.size() : size;
      }
    }
    return size;
  }

  /** For receipts that count under that roster. If it fails, a pouch takes the records again. */
  static void raise(Disk disk, Roster roster, long size) {
    try {
      if (roster.lastForcedEpoch() > 0 && size > noted(disk, roster)) {
        disk.replace(FILE_NAME, new Encoder().i64(lossIn(roster)).i64(size).toByteArray());
      }
    } catch (IOException _) {
      // Nothing counts twice.
    }
  }

  private static long noted(Disk disk, Roster roster) throws IOException {
    try {
      Decoder in =
          new Decoder(disk.list().contains(FILE_NAME) ? disk.readAll(FILE_NAME) : new byte[0]);
      return in.i64() == lossIn(roster) ? in.i64() : 0;
    } catch (MalformedException _) {
      return 0;
    }
  }

  private static long lossIn(Roster roster) {
    return ShareName.lineageOf(roster, roster.lastForcedEpoch());
  }
}
