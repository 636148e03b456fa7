package muster.transport.flow;

/** Decides whether a hub takes pushes. Nobody else decides that for it. */
public final class FeedingChoice {
  /** Pushes could not wait in memory until pulls had closed a gap of this many records. */
  private static final long FAR_RECORDS = 60_000;

  /** Nor for longer than this, however few records a thin link has to bring. */
  private static final long FAR_MILLIS = 20_000;

  /** A catch-up needs a few spells to gather pace. */
  private static final int SLOW_SPELLS = 4;

  /** Fewer than this may be one lost bundle. */
  private static final long FEW_RECORDS = 1_000;

  /**
   * Over the queue at which the cluster slows down. While the queue that sets the pace is long too,
   * the cluster is still slowing, and this hub waits for that.
   */
  private static final int OUTRUN_QUEUE_MILLIS = 140;

  /** Longer than a burst or a pause takes to clear. Progress is judged over spells this long. */
  private static final long SPELL_MILLIS = 1_000;

  /**
   * Pulls alone leave a hub about so far behind, beyond a round trip: they wait for inventories,
   * for each log's turn, and for what live records leave of the donors' uplinks.
   */
  private static final long NEAR_MILLIS = 2_500;

  /** The gap grows for a moment when pushes resume, and must not then be far. */
  private static final long MAX_NEAR_RECORDS = FAR_RECORDS * 2 / 3;

  /**
   * Only trying pushes shows whether a hub can bear them. If it stops them again within this time,
   * it pulls for twice as long as before, up to as long as this.
   */
  private static final long TRIAL_MILLIS = 16_000;

  private Feeding feeding = Feeding.PUSHED;
  private long keptUpAtMillis;
  private long overfullAtMillis = Long.MIN_VALUE / 2;
  private long queuedAtMillis = Long.MIN_VALUE / 2;
  private long changedAtMillis = Long.MIN_VALUE / 2;
  private long restMillis;
  private Progress spellStart;
  private double newRecordsPerMilli;
  private boolean gaining;
  private int losingSpells;
  private int slowSpells;

  /**
   * Where a hub stands.
   *
   * @param storedRecords all that the hub has stored since it started
   * @param behindRecords how many records the peers in its reach hold that it lacks
   * @param writable whether its disk takes writes
   */
  public record Progress(long storedRecords, long behindRecords, boolean writable, long atMillis) {}

  public FeedingChoice(long nowMillis) {
    this.keptUpAtMillis = nowMillis;
    this.spellStart = new Progress(0, 0, true, nowMillis);
  }

  public Feeding feeding() {
    return feeding;
  }

  /** Call it several times a second. */
  public void review(LinkState links, int spareHubs, long roundTripMillis, Progress now) {
    if (now.atMillis - spellStart.atMillis >= SPELL_MILLIS) {
      endSpell(now);
    }
    if (!now.writable) {
      stopPushes(Feeding.CATCHING_UP, now);
      return;
    }
    int linkMillis = links.own().linkMillis();
    queuedAtMillis = linkMillis > PullWindow.QUEUE_MILLIS ? now.atMillis : queuedAtMillis;
    overfullAtMillis =
        linkMillis > bearableMillis(links, spareHubs) ? now.atMillis : overfullAtMillis;
    if (feeding == Feeding.PUSHED) {
      if (isOutrun(links, spareHubs, now.atMillis) && links.mayBeOutrun() > 0) {
        stopPushes(Feeding.OUTRUN, now);
      } else if (now.behindRecords > FAR_RECORDS || slowSpells >= SLOW_SPELLS) {
        stopPushes(Feeding.CATCHING_UP, now);
      }
      return;
    }
    double nearRecords =
        Math.min(MAX_NEAR_RECORDS, newRecordsPerMilli * (NEAR_MILLIS + roundTripMillis));
    // Even a few records take a thin link many seconds, for which pushes would leave no room.
    double fewRecords = now.atMillis - queuedAtMillis > SPELL_MILLIS ? FEW_RECORDS : 0;
    // On a link that overflows, the inventories that would show a gap are lost too.
    if (gaining
        && now.atMillis - changedAtMillis >= restMillis
        && now.behindRecords <= Math.max(fewRecords, nearRecords)
        && now.atMillis - overfullAtMillis > SPELL_MILLIS) {
      feeding = Feeding.PUSHED;
      changedAtMillis = now.atMillis;
      // Pushes now meet the last answers to pulls, which makes a queue for a moment.
      keptUpAtMillis = now.atMillis + SPELL_MILLIS;
    }
  }

  /**
   * Pushes cost more than pulls, in bytes and in signatures, and are of no use beyond a gap. So a
   * hub that keeps storing less than half of the new records does better without them.
   */
  private boolean isOutrun(LinkState links, int spareHubs, long nowMillis) {
    HubLoad own = links.own();
    if (Math.max(own.linkMillis(), own.intakeMillis() / HubLoad.LAG_FOR_EACH_QUEUE_MILLI)
        <= bearableMillis(links, spareHubs)) {
      keptUpAtMillis = Math.max(keptUpAtMillis, nowMillis);
    }
    return nowMillis - keptUpAtMillis > SPELL_MILLIS || losingSpells > 1;
  }

  private static int bearableMillis(LinkState links, int spareHubs) {
    return Math.max(OUTRUN_QUEUE_MILLIS, 3 * links.paceQueueMillis(spareHubs) / 2);
  }

  private void stopPushes(Feeding why, Progress now) {
    if (feeding == Feeding.PUSHED) {
      boolean again = now.atMillis - changedAtMillis < TRIAL_MILLIS;
      restMillis = again ? Math.clamp(2 * restMillis, 4 * SPELL_MILLIS, TRIAL_MILLIS) : 0;
      changedAtMillis = now.atMillis;
    }
    feeding = why;
    gaining = false;
    losingSpells = 0;
    slowSpells = 0;
    spellStart = now;
  }

  private void endSpell(Progress now) {
    long stored = now.storedRecords - spellStart.storedRecords;
    long lost = now.behindRecords - spellStart.behindRecords;
    long spellMillis = now.atMillis - spellStart.atMillis;
    newRecordsPerMilli = (double) (stored + lost) / spellMillis;
    boolean slow = now.behindRecords > Math.max(FEW_RECORDS, stored * FAR_MILLIS / spellMillis);
    slowSpells = slow ? slowSpells + 1 : 0;
    gaining = lost <= 0;
    losingSpells = lost > stored && now.behindRecords > FEW_RECORDS ? losingSpells + 1 : 0;
    spellStart = now;
  }
}
