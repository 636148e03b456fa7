package muster.hub.index;

/** Where a record lies, in the index's own terms. */
record RecordAddress(int segment, long position) {}
