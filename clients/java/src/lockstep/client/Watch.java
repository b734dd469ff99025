package lockstep.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;

/**
 * The rows under some prefixes, and then their changes. It outlasts failures of the proxy and of nodes.
 * One thread reads it, and any may close it.
 */
public final class Watch implements AutoCloseable {
    private static final int MAX_PAUSE_MS = 400;

    private final Links links;
    private final Transport.Copy request;
    /** The prefixes whose last update was not a stale one. */
    private final Set<Data> current = new LinkedHashSet<>();
    private volatile Events events;
    private volatile boolean isClosed;
    private int pauseMs;
    private long heardAtMs = Seen.nowMs();

    Watch(Links links, List<Data> prefixes) {
        this.links = links;
        request = new Transport.Copy("POST", "/v1/watch", new Json(Map.of("prefixes", prefixes)).toString().getBytes(UTF_8));
    }

    /**
     * Waits for the next update. It is null once the watch is closed.
     *
     * @throws LockstepException.Refused if a prefix cannot be watched
     */
    public WatchUpdate next() throws InterruptedException {
        while (!isClosed) {
            if (events == null && !current.isEmpty()) {
                var prefix = current.iterator().next();
                current.remove(prefix);
                return new WatchUpdate(prefix, 0, false, true, List.of(), List.of());
            }
            if (events == null && !open()) continue;
            var json = events.next();
            boolean isUpdate = json.has("prefix") && !json.has("ended");
            if (isUpdate && links.transport.seen.hearMark(json.get("history").text(), events.presented)) return update(json);
            // It is the event `end`, or the end of one prefix, or the refusal of the call.
            var reason = Reason.parse(json.has("code") ? json : json.get(json.has("ended") ? "ended" : "reason"));
            // A replica has only its own partition, and one node may still run the last release.
            boolean isAstray = reason.code().equals("wrong_partition") || (events.isUnknownCall() && links.hasWatches())
                || events.link.mayBeMistaken(reason, heardAtMs);
            if (!isClosed) links.leave(events.link, events.wasSilent);
            events.cancel();
            events = null;
            pauseMs = ThreadLocalRandom.current().nextInt(MAX_PAUSE_MS);
            if (!reason.code().isEmpty() && !reason.retryable() && !isAstray) throw new LockstepException.Refused(reason, Data.EMPTY);
        }
        close();
        return null;
    }

    /** Opens a stream, or else waits a moment for a link. */
    private boolean open() throws InterruptedException {
        Thread.sleep(pauseMs);
        pauseMs = 0;
        var link = links.current();
        if (link != null) {
            events = new Events(links.transport, link, request);
            return true;
        }
        var failure = links.change().join();
        if (failure != null && !failure.retryable()) throw new LockstepException.Refused(failure, Data.EMPTY);
        return false;
    }

    private WatchUpdate update(Json json) {
        var update = new WatchUpdate(Data.parse(json.get("prefix")), json.get("epoch").number(), json.get("fresh").flag(),
            json.get("stale").flag(), json.get("rows").list(Row::parse), json.get("deleted").list(Data::parse));
        if (update.stale()) current.remove(update.prefix());
        else current.add(update.prefix());
        heardAtMs = Seen.nowMs();
        links.transport.seen.hearEpoch(update.epoch());
        return update;
    }

    @Override
    public void close() {
        isClosed = true;
        var open = events;
        if (open != null) open.cancel();
    }
}
