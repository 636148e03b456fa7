package muster.protocol.save;

import muster.protocol.save.LogCursor.Flight;
import muster.protocol.save.LogCursor.State;

/** What always holds of a {@link LogSender}. Tests and simulators check it; real hubs do not. */
final class SendingRules {
  private SendingRules() {}

  /** Returns true or throws, so that it can stand in an {@code assert}. */
  static boolean hold(LogSender sender, LogTurns turns) {
    long flyingBytes = 0;
    int queued = 0;
    int heavy = 0;
    for (LogCursor log : sender.cursors.all()) {
      long end = 0;
      for (Flight flight : log.flights) {
        require(flight.end() > end, "a log is sent oldest first, and nothing twice at once");
        end = flight.end();
        flyingBytes += flight.bytes();
      }
      require(end <= log.next, "what is under way lies before the cursor");
      require(log.state != State.ENDED, "a log that has ended has no cursor");
      require(log.state != State.SENT || !log.hasUnsent(), "a log with more to send gets a turn");
      queued += log.state == State.QUEUED ? 1 : 0;
      heavy += log.state == State.QUEUED && log.heavy ? 1 : 0;
    }
    require(flyingBytes == sender.window.flyingBytes(), "the window counts what is under way");
    require(queued == turns.size() && heavy == turns.heavyLogs(), "each log is in line once");
    return true;
  }

  private static void require(boolean holds, String rule) {
    if (!holds) {
      throw new IllegalStateException("broken: " + rule);
    }
  }
}
