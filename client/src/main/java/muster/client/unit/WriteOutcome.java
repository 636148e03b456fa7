package muster.client.unit;

import java.util.List;

/**
 * How some records of a unit stood when the wait for them ended.
 *
 * @param lostFilesAt the positions of those that are known to list a lost file, whatever the state
 */
public record WriteOutcome(WriteState state, List<Long> lostFilesAt) {}
