package muster.hub.net;

import java.util.BitSet;
import muster.protocol.wire.LineMessage;
import muster.protocol.wire.Wire;

/** Numbers the lines of a hub's units. Only the units' loop uses it. */
final class LineNumbers {
  private final BitSet taken = new BitSet();

  /** A number that no hub and no other line has, or -1 if there is none left. */
  int take() {
    int number = taken.nextClearBit(Wire.MAX_HUBS + 1);
    if (number > LineMessage.MAX_NUMBER) {
      return -1;
    }
    taken.set(number);
    return number;
  }

  void free(int number) {
    taken.clear(number);
  }
}
