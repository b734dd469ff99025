package lockstep.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import lockstep.client.Delivery.Until;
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

    private final Transport transport;
    private CompletableFuture<?> askingTime = completedFuture(null);

    private LockstepClient(Transport transport) {
        this.transport = transport;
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
        var transport = new Transport(endpoints, ca, token);
        var failure = transport.describe().join();
        if (failure != null) throw new LockstepException.Refused(failure, Data.EMPTY);
        return new LockstepClient(transport);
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
        return send(operation, options.id(), options.deadlineMs(), Until.OUTCOME).thenApply(it -> it.answer().orThrow(it.id()));
    }

    /** Runs a call, and parses its result. If the parser throws, the call has committed all the same. */
    public <T> CompletableFuture<T> executeAsync(Call.Typed<T> call, RequestOptions options) {
        return executeAsync(call.call(), options).thenApply(Committed::result).thenApply(call.parse());
    }

    /** Completes as soon as the request is durable, and sure to run. With an id of yours it waits for the outcome. */
    public CompletableFuture<Void> saveAsync(Operation operation, RequestOptions options) {
        return send(operation, options.id(), options.deadlineMs(), Until.SAVED).thenAccept(it -> {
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
        var answer = await(new Delivery(transport, deadlineMs, Until.OUTCOME, ms -> new Copy("GET", target + ms, null)).send());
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

    /** Makes the code the current version of a module, and gives that version. It is sent only once. */
    public long deploy(String name, byte[] code) {
        var target = "/v1/modules/" + ESCAPES.formatHex(Data.of(name).bytes) + "?timeout_ms=";
        long deadlineMs = RequestOptions.DEFAULT.deadlineMs();
        var answer = await(new Delivery(transport, deadlineMs, Until.FIRST_DOUBT, ms -> new Copy("PUT", target + ms, code)).send());
        answer.orThrow(Data.EMPTY);
        return answer.body().get("modules").list(it -> it.get("version").number()).get(0);
    }

    /** It takes a connection of its own, until it is closed. */
    public Watch watch(Data... prefixes) {
        return new Watch(transport, Stream.of(prefixes).distinct().toList());
    }

    public Watch watch(String... prefixes) {
        return watch(Data.all(prefixes));
    }

    private record Sent(Answer answer, Data id) {}

    private CompletableFuture<Sent> send(Operation operation, Data given, long deadlineMs, Until until) {
        var ownKey = given == null ? operation.idKey() : null;
        var identified = ownKey == null
            ? completedFuture(given == null ? Data.EMPTY : given)
            : date((deadlineMs - Seen.nowMs()) / 2).thenApply(date -> Ids.fresh(ownKey, date));
        return identified.thenCompose(id -> new Delivery(transport, deadlineMs, until, timeoutMs -> {
            var json = new HashMap<String, Object>();
            json.put("id", id);
            json.put("id_is_random", ownKey != null);
            json.put("saved_only", until == Until.SAVED);
            json.put("timeout_ms", timeoutMs);
            operation.addFields(json, transport.seen.epoch());
            return new Copy("POST", operation.path(), new Json(json).toString().getBytes(UTF_8));
        }).send().thenCompose(answer -> {
            // No copy under that id has run or ever will, and the caller has not seen it.
            boolean startsAgain = ownKey != null && answer.isExpired() && Seen.nowMs() < deadlineMs;
            return startsAgain ? send(operation, null, deadlineMs, until) : completedFuture(new Sent(answer, id));
        }));
    }

    /** A recent log time, or 0 if none can be had. Those who need it at once share one question. */
    private CompletableFuture<Long> date(long patienceMs) {
        long maxAgeMs = Math.min(MAX_DATE_AGE_MS, transport.requestTtlMs / 4);
        long known = transport.seen.timeWithin(maxAgeMs);
        if (known > 0) return completedFuture(known);
        return askTime().thenApply(answer -> transport.seen.timeWithin(maxAgeMs)).completeOnTimeout(0L, patienceMs, TimeUnit.MILLISECONDS);
    }

    private synchronized CompletableFuture<?> askTime() {
        if (askingTime.isDone()) {
            long deadlineMs = Seen.nowMs() + 3 * DATE_TIMEOUT_MS;
            askingTime = new Delivery(transport, deadlineMs, Until.OUTCOME, ms -> new Copy("GET", "/readyz", null)).send();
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
