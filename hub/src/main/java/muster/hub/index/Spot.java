package muster.hub.index;

/** Where a record lies, in the index's own terms. */
record Spot(int strand, long position) {}
