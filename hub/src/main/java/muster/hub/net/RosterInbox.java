package muster.hub.net;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.BiConsumer;
import muster.proof.crypto.VerifyingKey;
import muster.proof.log.Head;
import muster.proof.log.Run;
import muster.proof.roster.Roster;
import muster.proof.tree.Peaks;
import muster.protocol.wire.HubMessage.Refused;
import org.jspecify.annotations.Nullable;

/**
 * Takes a roster from a key that this hub may not know. The caller shows the authority's head
 * first, and is told by a ping to send the records if the hub lacks them. So a stranger can make it
 * hold only what the authority has signed, and only once at a time.
 */
final class RosterInbox {
  /** Beyond this the oldest goes, so that idle strangers cannot keep a hub out. */
  private static final int MAX_CALLERS = 16;

  private final BiConsumer<VerifyingKey, List<Run>> brought;
  private final SequencedSet<TlsConnection> callers = new LinkedHashSet<>();
  private @Nullable TlsConnection sending;

  RosterInbox(BiConsumer<VerifyingKey, List<Run>> brought) {
    this.brought = brought;
  }

  void open(TlsConnection connection, VerifyingKey key, Roster own) {
    if (callers.size() == MAX_CALLERS) {
      callers.getFirst().close("too many callers at once");
    }
    callers.add(connection);
    connection.adopt(new Call(key, own), Purpose.ROSTER);
  }

  private final class Call implements TlsConnection.Owner {
    private final VerifyingKey key;
    private final Roster own;
    private final List<Run> runs = new ArrayList<>();
    private @Nullable Head head;
    private Peaks peaks = Peaks.EMPTY;

    Call(VerifyingKey key, Roster own) {
      this.key = key;
      this.own = own;
    }

    @Override
    public void rosterCame(TlsConnection connection, Run run) {
      if (head == null) {
        consider(connection, run.head());
        return;
      }
      Peaks after = run.head().equals(head) ? run.sealedAfter(peaks) : null;
      if (after == null || run.records().isEmpty()) {
        connection.refuseMalformed("those are not the roster's next records");
        return;
      }
      runs.add(run);
      peaks = after;
      if (after.size() == run.head().size()) {
        brought.accept(key, runs);
        connection.close("the roster has come");
      }
    }

    private void consider(TlsConnection connection, Head shown) {
      if (!own.admits(shown)) {
        connection.refuse(
            new Refused(Refused.Cause.NOT_ENROLLED, "that is not this cluster's roster"));
        return;
      }
      if (sending != null || own.hasPrefix(shown.entry())) {
        connection.close("that roster is not needed");
        return;
      }
      head = shown;
      sending = connection;
      connection.allowLargeFrames();
      connection.ping();
    }

    @Override
    public void ended(TlsConnection connection, String reason, boolean refused) {
      callers.remove(connection);
      sending = connection.equals(sending) ? null : sending;
    }
  }
}
