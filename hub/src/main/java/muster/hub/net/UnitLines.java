package muster.hub.net;

import java.util.BitSet;
import muster.protocol.wire.LineMessage;
import muster.protocol.wire.Wire;

/** Numbers the lines of a hub's units. Only the units' loop uses it. */
final class UnitLines {
  private final BitSet numbers = new BitSet();

  /** A number that no hub and no other line has, or -1 if there is none left. */
  int takeNumber() {
    int number = numbers.nextClearBit(Wire.MAX_HUBS + 1);
    if (number > LineMessage.MAX_NUMBER) {
      return -1;
    }
    numbers.set(number);
    return number;
  }

  void free(int number) {
    numbers.clear(number);
  }
}
