package muster.hub.index.format;

/** Where a record lies, in the index's own terms. */
public record RecordAddress(int segment, long position) {}
