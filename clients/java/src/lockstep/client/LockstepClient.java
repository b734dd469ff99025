package lockstep.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import lockstep.client.Delivery.Kind;
import lockstep.client.Transport.Copy;

/**
 * A client of {@code lockstep proxy}, or of a cluster itself. All threads may share one.
 * Every write has an id, under which it is sent again until it has an outcome or its time is up.
 * Whatever does not commit fails with a {@link LockstepException}. Cancelling a future does not withdraw its request.
 */
public final class LockstepClient {
    private static final int MAX_DATE_AGE_MS = 60_000;
    private static final int DATE_TIMEOUT_MS = 1000;
    private static final int DELETED_ROWS = 1000;
    private static final HexFormat ESCAPES = HexFormat.of().withPrefix("%");

    private final Links links;
    private final Seen seen;
    private CompletableFuture<?> askingTime = completedFuture(null);

    private LockstepClient(Links links) {
        this.links = links;
        seen = links.transport.seen;
    }

    /** Takes {@code HOST:PORT} of a proxy or of any node, or several joined by commas. It reads LOCKSTEP_CA and LOCKSTEP_TOKEN. */
    public static LockstepClient connect(String endpoints) {
        var ca = System.getenv().getOrDefault("LOCKSTEP_CA", "");
        return connect(endpoints, ca.isEmpty() ? null : Path.of(ca), System.getenv().getOrDefault("LOCKSTEP_TOKEN", ""));
    }

    /**
     * The CA is a secure cluster's ca.pem. For a proxy or an open cluster it is null, and the token is then not sent.
     *
     * @throws LockstepException.Refused if no endpoint answers, or the token is refused
     */
    public static LockstepClient connect(String endpoints, Path ca, String token) {
        var links = new Links(new Transport(ca, token), endpoints);
        var failure = links.connect().join();
        if (failure != null) throw new LockstepException.Refused(failure, Data.EMPTY);
        return new LockstepClient(links);
    }

    public Committed execute(Operation operation) {
        return execute(operation, RequestOptions.DEFAULT);
    }

    public Committed execute(Operation operation, RequestOptions options) {
        return await(executeAsync(operation, options));
    }

    public <T> T execute(Call.Typed<T> call, RequestOptions options) {
        return await(executeAsync(call, options));
    }

    public CompletableFuture<Committed> executeAsync(Operation operation, RequestOptions options) {
        return send(operation, options.id(), options.deadlineMs(), false).thenApply(it -> it.answer().orThrow(it.id()));
    }

    /** Runs a call, and parses its result. If the parser throws, the call has committed all the same. */
    public <T> CompletableFuture<T> executeAsync(Call.Typed<T> call, RequestOptions options) {
        return executeAsync(call.call(), options).thenApply(Committed::result).thenApply(call.parse());
    }

    /** Completes as soon as the request is durable, and sure to run. With an id of yours it waits for the outcome. */
    public CompletableFuture<Void> saveAsync(Operation operation, RequestOptions options) {
        return send(operation, options.id(), options.deadlineMs(), true).thenAccept(it -> {
            if (!it.answer().is("saved")) it.answer().orThrow(it.id());
        });
    }

    public Optional<Data> get(String key) {
        return execute(new Read().keys(key)).rows().stream().findFirst().map(Row::value);
    }

    /** A fresh id beside the key, to store with an order before it is sent. It can run for ten minutes by default. */
    public Data newId(Data key) {
        return Ids.fresh(key, date(DATE_TIMEOUT_MS).join());
    }

    /**
     * The first answer to an id, or nothing if it has not run so far.
     *
     * @throws LockstepException.Aborted if that was an abort
     */
    public Optional<Committed> lookUp(Data id) {
        var target = "/v1/requests/" + ESCAPES.formatHex(id.bytes) + "?timeout_ms=";
        long deadlineMs = RequestOptions.withId(id).deadlineMs();
        var answer = await(new Delivery(links, deadlineMs, Kind.READ, (link, ms) -> new Copy("GET", target + ms, null)).send());
        answer.orThrow(id);
        return Optional.of(answer.body()).filter(it -> it.has("found")).map(it -> new Answer(it.get("found")).orThrow(id));
    }

    /** Deletes a prefix of any size, and gives the number of its rows. The whole is not atomic. */
    public long deletePrefix(Data prefix) {
        long deleted = 0;
        for (int rows = DELETED_ROWS; ; ) {
            try {
                long count = execute(new Update().deleteFirst(prefix, rows)).result().toLong();
                deleted += count;
                if (count < rows) return deleted;
            } catch (LockstepException error) {
                if (error.reason().code().equals("too_large") && (rows /= 2) > 0) continue;
                if (deleted == 0) throw error;
                var partly = Reason.passing("partly_deleted", deleted + " rows are gone, and then: " + error.getMessage());
                throw new LockstepException.Unknown(partly, Data.EMPTY);
            }
        }
    }

    /** Makes the code the current version of a module, unless it is that already, and gives that version. */
    public long deploy(String name, byte[] code) {
        // A deploy names its version, so that a late copy undoes no newer one.
        long current = unlessInDoubt(modules(Kind.READ, "GET", "?", null)).stream()
            .filter(it -> it.get("name").text().equals(name)).mapToLong(it -> it.get("version").number()).findAny().orElse(0);
        var target = "/" + ESCAPES.formatHex(Data.of(name).bytes) + "?version=";
        // The current version is tried first, since that commits only if it has this very code.
        long version = Math.max(1, current);
        var answer = modules(Kind.WRITE, "PUT", target + version + "&", code);
        if (answer.is("aborted")) modules(Kind.WRITE, "PUT", target + ++version + "&", code).orThrow(Data.EMPTY);
        else if (current > 0) unlessInDoubt(answer);
        else answer.orThrow(Data.EMPTY);
        return version;
    }

    private Answer modules(Kind kind, String method, String target, byte[] body) {
        long deadlineMs = RequestOptions.DEFAULT.deadlineMs();
        return await(new Delivery(links, deadlineMs, kind, (link, ms) -> new Copy(method, "/v1/modules" + target + "timeout_ms=" + ms, body)).send());
    }

    /** The modules in the answer to a step of a deploy that changes nothing. If that has no outcome, the change is never sent. */
    private static List<Json> unlessInDoubt(Answer answer) {
        var unread = Reason.passing("catalog_unavailable", "the module's current version could not be read in time: try again");
        (answer.is("unknown") || answer.is("saved") ? new Answer("refused", unread) : answer).orThrow(Data.EMPTY);
        return answer.body().get("modules").list(it -> it);
    }

    /** It takes a connection of its own, until it is closed. */
    public Watch watch(Data... prefixes) {
        return new Watch(links, Stream.of(prefixes).distinct().toList());
    }

    public Watch watch(String... prefixes) {
        return watch(Data.all(prefixes));
    }

    private record Sent(Answer answer, Data id) {}

    private CompletableFuture<Sent> send(Operation operation, Data given, long deadlineMs, boolean savedOnly) {
        var ownKey = given == null ? operation.idKey() : null;
        var identified = ownKey == null
            ? completedFuture(given == null ? Data.EMPTY : given)
            : date((deadlineMs - Seen.nowMs()) / 2).thenApply(date -> Ids.fresh(ownKey, date));
        var kind = savedOnly ? Kind.WRITE_UNTIL_SAVED : given == null && ownKey == null ? Kind.READ : Kind.WRITE;
        return identified.thenCompose(id -> new Delivery(links, deadlineMs, kind, (link, timeoutMs) -> {
            var json = new HashMap<String, Object>();
            json.put("id", id);
            json.put("id_is_random", ownKey != null);
            json.put("saved_only", savedOnly);
            json.put("timeout_ms", timeoutMs);
            operation.addFields(json, seen.epoch());
            // A cluster of the last release gives a strict answer, which keeps every bound.
            if (!link.hasBoundedReads()) json.keySet().removeAll(List.of("max_age_ms", "min_epoch"));
            return new Copy("POST", operation.path(), new Json(json).toString().getBytes(UTF_8));
        }).send().thenCompose(answer -> {
            // No copy under that id has run or ever will, and the caller has not seen it.
            boolean startsAgain = ownKey != null && answer.isExpired() && Seen.nowMs() < deadlineMs;
            return startsAgain ? send(operation, null, deadlineMs, savedOnly) : completedFuture(new Sent(answer, id));
        }));
    }

    /** A recent log time, or 0 if none can be had. Those who need it at once share one question. */
    private CompletableFuture<Long> date(long patienceMs) {
        long maxAgeMs = Math.min(MAX_DATE_AGE_MS, links.requestTtlMs() / 4);
        long known = seen.timeWithin(maxAgeMs);
        if (known > 0) return completedFuture(known);
        return askTime().thenApply(answer -> seen.timeWithin(maxAgeMs)).completeOnTimeout(0L, patienceMs, TimeUnit.MILLISECONDS);
    }

    private synchronized CompletableFuture<?> askTime() {
        if (askingTime.isDone()) {
            long deadlineMs = Seen.nowMs() + 3 * DATE_TIMEOUT_MS;
            askingTime = new Delivery(links, deadlineMs, Kind.READ, (link, ms) -> new Copy("GET", "/readyz", null)).send();
        }
        return askingTime;
    }

    /** An interrupt does not cut it short, since the caller would never learn the request's id. */
    private static <T> T await(CompletableFuture<T> future) {
        try {
            return future.join();
        } catch (CompletionException wrapped) {
            throw wrapped.getCause() instanceof RuntimeException cause ? cause : wrapped;
        }
    }
}
