package muster.hub.index.table;

import java.util.Set;
import java.util.concurrent.Executor;
import muster.hub.index.kv.StoreHome;
import muster.hub.index.store.BufferedStore;
import org.jspecify.annotations.Nullable;

/**
 * What the tables of one opening of the index are made from.
 *
 * @param storedUnits those of which the index had records when it opened
 */
public record TableSources(
    StoreHome home,
    BufferedStore store,
    SavedTables saved,
    Set<Long> storedUnits,
    @Nullable Executor prefetchers,
    Executor parsers) {}
