package muster.hub.index;

import java.util.Set;
import java.util.concurrent.Executor;
import muster.hub.index.kv.StoreHome;
import org.jspecify.annotations.Nullable;

/**
 * What the tables of one opening of the index are made from.
 *
 * @param storedUnits those of which the index had records when it opened
 */
record TableSources(
    StoreHome home,
    BufferedStore store,
    SavedTables saved,
    Set<Long> storedUnits,
    @Nullable Executor prefetchers) {}
