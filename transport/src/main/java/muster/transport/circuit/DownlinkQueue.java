package muster.transport.circuit;

/**
 * How long packets wait on their way in: in the link, or for this node to read them. A full link
 * delivers at its one rate. So a delay that stays level while much less arrives is no queue, but a
 * longer path.
 */
final class DownlinkQueue {
  /** An older measure says nothing of the link now. */
  private static final long MEMORY_MICROS = 600_000;

  /** Above what jitter leaves in the lower quartile of paths. */
  private static final int QUEUE_MILLIS = 25;

  /** Rates are compared over spells of this length, which hold several bundles of each peer. */
  private static final long SPELL_MICROS = 300_000;

  private static final double MUCH_LESS = 0.7;

  /** One path cannot tell this link's queue from its own. */
  private static final int MIN_PATHS = 2;

  private static final int ENOUGH_PATHS = 3;

  private final Runnable lengthened;
  private final SharedQueue queue = new SharedQueue();
  private final RecentPeak senders = new RecentPeak(MEMORY_MICROS);
  private double unitMillis;
  private int millis;
  private long measuredAtMicros;

  /** The delay that has stood since the spells began, and the most that one of them brought. */
  private int levelMillis;

  private double levelBytesPerMicro;
  private long spellSinceMicros;
  private long spellBytes;

  /**
   * @param lengthened is told that the paths have grown longer
   */
  DownlinkQueue(Runnable lengthened, long nowMicros) {
    this.lengthened = lengthened;

    this.measuredAtMicros = nowMicros;
    this.spellSinceMicros = nowMicros;
  }

  int millis(long nowMicros) {
    return nowMicros - measuredAtMicros > MEMORY_MICROS ? 0 : millis;
  }

  int unitMillis() {
    return (int) unitMillis;
  }

  /**
   * The part of the queue that the packets of units do not meet. So it lies in the uplinks of the
   * other hubs, unless the units have a link of their own.
   */
  int sendersMillis(long nowMicros) {
    return senders.millis(nowMicros);
  }

  /** Takes the queue that a unit's packet has met. */
  void sampleUnit(int pathQueueMillis) {
    unitMillis += (pathQueueMillis - unitMillis) / 8;
  }

  void received(int bytes) {
    spellBytes += bytes;
  }

  /** Takes the queue that a packet has met, on one of so many paths from hubs. */
  void sample(SharedQueue.Slot slot, int pathQueueMillis, int paths, long nowMicros) {

    queue.sample(slot, pathQueueMillis, nowMicros);
    if (!queue.isTelling(Math.clamp(paths, MIN_PATHS, ENOUGH_PATHS), nowMicros)) {
      return;
    }

    millis = queue.endRound();
    measuredAtMicros = nowMicros;

    senders.sample(Math.max(0, millis - unitMillis()), nowMicros);
    if (millis <= QUEUE_MILLIS || 8 * Math.abs(millis - levelMillis) > levelMillis) {
      levelMillis = millis;
      levelBytesPerMicro = 0;
      beginSpell(nowMicros);
    } else if (nowMicros - spellSinceMicros >= SPELL_MICROS) {
      double bytesPerMicro = (double) spellBytes / (nowMicros - spellSinceMicros);
      if (bytesPerMicro < MUCH_LESS * levelBytesPerMicro) {
        lengthened.run();
        millis = 0;
      }
      levelBytesPerMicro = Math.max(levelBytesPerMicro, bytesPerMicro);
      beginSpell(nowMicros);
    }
  }

  private void beginSpell(long nowMicros) {
    spellSinceMicros = nowMicros;
    spellBytes = 0;
  }
}
