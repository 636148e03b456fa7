package muster.client.count;

import java.util.List;
import muster.proof.log.RecordId;

/**
 * The outcome of a count or a resolution, whose records {@code [from, to)} are queued.
 *
 * @param complete false if it rests on a provisional read, so that a report may yet cross it
 */
public record Settled(long from, long to, boolean complete, List<RecordId> superseded) {}
