package muster.protocol.save;

import java.io.ByteArrayOutputStream;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import muster.proof.codec.MalformedException;
import muster.proof.log.FieldRecord;
import muster.proof.log.Run;
import muster.proof.roster.ReleaseLevel;
import muster.protocol.wire.HubMessage;
import muster.protocol.wire.HubMessage.Refused.Cause;
import muster.protocol.wire.Message;
import muster.protocol.wire.UnitMessage.Append;
import muster.protocol.wire.UnitMessage.AppendParts;
import muster.protocol.wire.UnitMessage.Hello;
import muster.protocol.wire.UnitMessage.Part;
import org.jspecify.annotations.Nullable;

/**
 * Joins the parts of large records. Each unit's latest outlives its link, within one budget, so
 * that the unit's next link goes on from there. The head's signature checks the joined record.
 */
final class PartialRecords {
  /** Beyond this, those that have waited longest go with their links. */
  static final long MAX_BYTES = 16 << 20;

  /** The start of one record. Its buffer may be up to twice as large. */
  static final class Partial {
    private final long id;
    private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();

    private Partial(long id) {
      this.id = id;
    }
  }

  private final SequencedMap<Long, Partial> byUnit = new LinkedHashMap<>();
  private long keptBytes;

  /** Takes any message from a unit, and returns what is to be served in its place, if anything. */
  @Nullable Message join(UnitSession session, Message message) {
    try {
      return switch (message) {
        case Hello hello when hello.level().includes(ReleaseLevel.V0_5) -> {
          resume(session);
          yield hello;
        }
        case Part part -> {
          add(session, part);
          yield null;
        }
        case AppendParts last -> finish(session, last);
        default -> message;
      };
    } catch (MalformedException e) {
      forget(session.unit);
      session.refuse(Cause.MALFORMED, "the parts make no record: " + e.getMessage());
      return null;
    }
  }

  long keptBytes() {
    return keptBytes;
  }

  private void resume(UnitSession session) {
    Partial partial = byUnit.getOrDefault(session.unit, session.partial);
    session.partial = partial;
    if (partial != null) {
      session.send(new HubMessage.PartsHeld(partial.id, partial.bytes.size()));
    }
  }

  /** The unit's last link may still be bringing the same parts. */
  private void add(UnitSession session, Part part) {
    Partial partial = session.partial;
    if (partial == null || partial.id != part.id()) {
      partial = new Partial(part.id());
      session.partial = partial;
    }
    int repeated = partial.bytes.size() - part.offset();
    MalformedException.require(repeated >= 0, "one is missing");
    forget(session.unit);
    if (repeated < part.bytes().length()) {
      partial.bytes.write(part.bytes().toArray(), repeated, part.bytes().length() - repeated);
    }
    byUnit.put(session.unit, partial);
    keptBytes += partial.bytes.size();
    while (keptBytes > MAX_BYTES) {
      forget(byUnit.firstEntry().getKey());
    }
  }

  private Append finish(UnitSession session, AppendParts last) {
    Partial partial = session.partial;
    if (partial == null) {
      throw new MalformedException("none has come");
    }
    session.partial = null;
    forget(session.unit);
    byte[] whole = partial.bytes.toByteArray();
    List<FieldRecord> records = List.of(FieldRecord.inPlaceWithKey(whole, 0, whole.length));
    Run run = new Run(last.before().size(), last.before(), records, last.seal());
    return new Append(run, last.wantsReceipts(), last.behind());
  }

  private void forget(long unit) {
    Partial partial = byUnit.remove(unit);
    keptBytes -= partial == null ? 0 : partial.bytes.size();
  }
}
