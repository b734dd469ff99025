package lockstep.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.http.HttpResponse;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Flow;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/**
 * The rows under some prefixes, and then their changes. It outlasts failures of the proxy and of nodes.
 * One thread reads it, and any may close it.
 */
public final class Watch implements AutoCloseable {
    private static final int SILENCE_MS = 2000;
    private static final int MAX_PAUSE_MS = 400;

    private final Transport transport;
    private final Transport.Copy request;
    /** The prefixes whose last update was not a stale one. */
    private final Set<Data> current = new LinkedHashSet<>();
    private volatile Events events;
    private volatile boolean isClosed;
    private int pauseMs;

    Watch(Transport transport, List<Data> prefixes) {
        this.transport = transport;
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
            if (events == null) {
                Thread.sleep(pauseMs);
                events = new Events();
            }
            var json = events.next();
            if (json.has("prefix") && !json.has("ended")) return update(json);
            transport.leave(events.turn);
            events.cancel();
            events = null;
            pauseMs = ThreadLocalRandom.current().nextInt(MAX_PAUSE_MS);
            // It is the event `end`, or the end of one prefix, or the refusal of the call.
            var reason = Reason.parse(json.has("code") ? json : json.get(json.has("ended") ? "ended" : "reason"));
            if (!reason.code().isEmpty() && !reason.retryable()) throw new LockstepException.Refused(reason, Data.EMPTY);
        }
        close();
        return null;
    }

    private WatchUpdate update(Json json) {
        var update = new WatchUpdate(Data.parse(json.get("prefix")), json.get("epoch").number(), json.get("fresh").flag(),
            json.get("stale").flag(), json.get("rows").list(Row::parse), json.get("deleted").list(Data::parse));
        if (update.stale()) current.remove(update.prefix());
        else current.add(update.prefix());
        transport.seen.hearEpoch(update.epoch());
        return update;
    }

    @Override
    public void close() {
        isClosed = true;
        var open = events;
        if (open != null) open.cancel();
    }

    /** One stream of server-sent events. It reads a line only when that is wanted. */
    private final class Events implements Flow.Subscriber<String> {
        final int turn = transport.turn();
        /** An empty one is the end. */
        private final BlockingQueue<Optional<String>> lines = new LinkedBlockingQueue<>();
        private final CompletableFuture<Flow.Subscription> subscription = new CompletableFuture<>();
        private final CompletableFuture<?> sent = transport.http.sendAsync(
            transport.request(transport.addressAt(turn), request).build(), HttpResponse.BodyHandlers.fromLineSubscriber(this));

        Events() {
            sent.whenComplete((response, error) -> onComplete());
        }

        /** The next event, or the answer that refuses the call, or nothing if the stream has failed. */
        Json next() throws InterruptedException {
            while (true) {
                subscription.thenAccept(it -> it.request(1));
                var line = lines.poll(SILENCE_MS, TimeUnit.MILLISECONDS);
                if (line == null || line.isEmpty()) return Json.NONE;
                var text = line.get();
                try {
                    if (text.startsWith("data:") || text.startsWith("{")) return Json.parse(text.substring(text.indexOf('{')));
                } catch (IllegalArgumentException | IndexOutOfBoundsException notJson) {
                    return Json.NONE;
                }
            }
        }

        void cancel() {
            subscription.thenAccept(Flow.Subscription::cancel);
            sent.cancel(true);
        }

        @Override
        public void onSubscribe(Flow.Subscription opened) {
            subscription.complete(opened);
        }

        @Override
        public void onNext(String line) {
            lines.add(Optional.of(line));
        }

        @Override
        public void onError(Throwable error) {
            onComplete();
        }

        @Override
        public void onComplete() {
            lines.add(Optional.empty());
        }
    }
}
