package muster.lab.draw;

import java.util.Locale;

/** What a small draw has to get over. */
public enum FaultFamily {
  /** One of a partition, a pause, a kill, a fade and silent units, with load for 110 s. */
  BASIC,
  /** All hubs lose power, or all but one. */
  POWER_CUT,
  /** Links of hubs or units get very thin, or long and lossy. */
  FADE,
  /** All hubs but two can reach only those two. */
  NAT,
  /** Most of some hundreds of units come back at once, with backlogs. */
  CROWD,
  /** Hubs have a part of a core each, through a partition or a cold start. */
  CPU,
  /** Disks take up to two seconds for each sync. */
  SYNC,
  /** The busiest unit goes back to an old disk, and writes on before it reaches a hub. */
  FORK,
  /** One hub lies. */
  LIAR,
  /** The load is two to four times what the links carry. */
  OVERLOAD;

  /** The families take turns. */
  public static FaultFamily ofSeed(long seed) {
    return values()[Math.floorMod(seed, values().length)];
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
