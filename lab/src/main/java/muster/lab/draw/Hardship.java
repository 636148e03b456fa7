package muster.lab.draw;

/** Something that a draw has only if it is asked for. */
public enum Hardship {
  /** All traffic between two regions shares one link. */
  BOTTLENECK,
  /** The widest uplinks shrink for a while, and a thin one widens. */
  RESIZING,
  /** Some units have tens of kbit/s, and round trips of over a second. */
  THIN_UNITS,
  /** Many units come back with backlogs, and can reach only one thin hub. */
  RETURNING_UNITS,
  /** The outage leaves exactly as many hubs as a proof needs. */
  BARE_QUORUM
}
