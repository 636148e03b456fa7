package muster.hub.index.table;

/** Where a key's doubts may be. */
public enum DoubtSearch {
  NOWHERE,
  OWN_SERIES,
  ALL_SPELLINGS
}
