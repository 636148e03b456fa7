package muster.hub.net;

import java.util.ArrayDeque;

/** Frames that wait for room in a socket. Those without records leave first. */
final class SendQueue {
  /** Each line takes frames while it holds less than this, so the largest frame fits too. */
  static final int MAX_LINE_BYTES = 2 << 20;

  /** A fast link takes this many records, so that a short pause at its other end loses none. */
  static final int MAX_BURST_BYTES = 8 << 20;

  /** Records that have waited longer than this show a slow link, not a pause. */
  private static final long BURST_MILLIS = 1_500;

  private final Line control = new Line();
  private final Line records = new Line();
  private long nowMillis;

  private record Waiting(Frame frame, long sinceMillis) {}

  /** False if there is no room. */
  boolean offer(Frame frame) {
    boolean burst = frame.carriesRecords() && records.waitedMillis(nowMillis) < BURST_MILLIS;
    return (frame.carriesRecords() ? records : control)
        .offer(new Waiting(frame, nowMillis), burst ? MAX_BURST_BYTES : MAX_LINE_BYTES);
  }

  void age(int millis) {
    nowMillis += millis;
  }

  Frame remove() {
    return (control.bytes > 0 ? control : records).remove();
  }

  boolean isEmpty() {
    return control.bytes == 0 && records.bytes == 0;
  }

  private static final class Line {
    private final ArrayDeque<Waiting> frames = new ArrayDeque<>(0);
    private int bytes;

    long waitedMillis(long nowMillis) {
      return frames.isEmpty() ? 0 : nowMillis - frames.getFirst().sinceMillis();
    }

    boolean offer(Waiting waiting, int maxBytes) {
      if (bytes >= maxBytes) {
        return false;
      }
      bytes += waiting.frame().size();
      return frames.add(waiting);
    }

    Frame remove() {
      Frame frame = frames.remove().frame();
      bytes -= frame.size();
      return frame;
    }
  }
}
