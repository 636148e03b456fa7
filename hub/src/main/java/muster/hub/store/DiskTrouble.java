package muster.hub.store;

/** Why a store refuses writes, if it does. */
public enum DiskTrouble {
  NONE,
  /** It lacks only room, and reads go on. */
  FULL,
  /** Reads or writes fail, or files have been deleted. */
  FAILING
}
