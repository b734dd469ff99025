package lockstep.client;

import java.util.List;

/**
 * Apply a prefix's updates in order. After each, you have exactly its rows at the end of {@code epoch}.
 *
 * @param prefix the prefix that this is for
 * @param epoch 0 if {@code stale}
 * @param fresh {@code rows} are all the rows, so forget those that you had
 * @param stale changes are being missed, and the next update is a fresh one
 * @param rows the rows that were written, with their new values
 * @param deleted the keys that no longer exist
 */
public record WatchUpdate(Data prefix, long epoch, boolean fresh, boolean stale, List<Row> rows, List<Data> deleted) {}
